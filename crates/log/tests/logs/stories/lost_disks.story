# With one replica gone, the other two go on.
write
wait ms=1000
kill c
write
---
written at position 1
written at position 2
c is down

# If one of those two restarts, a note in its machine's memory shows that its disk is up to date.
restart b
write
---
written at position 3
c is down

# This is the price of the protocol. After a reboot it cannot know.
reboot b
write
---
the write times out
b is recovering
c is down

# An empty disk in the lost one's place ends that, and loses nothing.
# The write that timed out was in the log of a, and takes effect now: a timeout says nothing either way.
restart c disk=empty
wait ms=3000
read
---
the log ends at position 4
all have recovered

# Two copies may both be old, and a may be behind. So all wait, though these copies are the latest.
kill b
kill c
backup b
backup c
restart b disk=backup
restart c disk=backup
wait ms=30000
---
b is recovering
c is recovering

# The operator vouches for one of them. With that of a, two folders are sealed.
reseal b
wait ms=5000
write
---
written at position 5
all have recovered
