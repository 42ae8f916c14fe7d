append first second cut=1 insert=a
---
subscribe to first from its snapshot
release cut=0
release cut=1 +a

# The reader is cut off from both copies. Meanwhile the second goes on, and folds cuts 2 and 3 into its snapshot.
pause first
isolate second
append second cut=2 insert=b
append second cut=3 insert=c
compact second cut=3
---
nothing happens

# Cut 2 can no longer be had by itself. The reader does not skip it: it stops, and starts afresh from a snapshot.
kill first
heal
wait ms=2000
---
subscribe to second after cut 1
subscribe to second after cut 1
the reader stops: Cuts no longer has what comes next
subscribe to second from its snapshot
release cut=3 +c +b +a
