append first second cut=1 insert=a
---
subscribe to first from its snapshot
release cut=0
release cut=1 +a

# The first copy just manages cut 2 while it is taken for dead, and the second fails there.
append first cut=2 insert=b
open_gap second cut=2
close_gap second cut=3 insert=a insert=c
---
release cut=2 +b

# The second copy's cut 3 is no change from the cut 2 that the reader has. The reader starts afresh.
kill first
wait ms=2000
---
subscribe to second after cut 2
subscribe to second after cut 2
the reader stops: Cuts no longer has what comes next
subscribe to second from its snapshot
release cut=0
release cut=1 +a
release cut=2 -a in a gap
release cut=3 +a +c
