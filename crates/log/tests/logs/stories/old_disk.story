# The second write is acknowledged by a and b, as c is cut off.
write
wait ms=1000
backup b
isolate c
write
---
written at position 1
written at position 2
all have recovered

# b goes back to a disk from before that write, and a dies. b and c are a majority, and neither has the write.
# Raft by itself would elect one of them. But b has not heard from a, so it does not vote.
kill a
restart b disk=backup
heal
write
---
the write times out
a is down
b is recovering

# Once a is back, b learns of the write.
restart a
wait ms=5000
read
---
the log ends at position 2
all have recovered

# The same again, but b reaches a just before a dies, and then c. It never has both at once, so it takes no part.
backup b
isolate c
write
restart b disk=backup
wait ms=500
kill a
heal
write
---
written at position 3
the write times out
a is down
b is recovering

restart a
wait ms=5000
read
---
the log ends at position 3
all have recovered
