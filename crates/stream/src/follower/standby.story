# The reader is a standby copy.
append first second cut=1 insert=a
wait ms=200
---
subscribe to first from its snapshot, in batches
release cut=0
release cut=1 +a

# A first copy reads it for a moment, as during a stall.
read
wait ms=500
unread
wait ms=2000
---
nothing happens

# Now one stays. From then on no cut waits for a batch to end.
read
wait ms=2000
append first second cut=2 insert=b
append first second cut=3 insert=c
---
subscribe to first after cut 1
release cut=2 +b
release cut=3 +c

unread
append first second cut=4 insert=d
wait ms=200
---
subscribe to first after cut 3, in batches
release cut=4 +d
