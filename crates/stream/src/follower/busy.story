append first second cut=1 insert=a
---
subscribe to first from its snapshot
release cut=0
release cut=1 +a

# A storm is no failure. The other copy is the first to finish cut 2, but the reader stays while its own says that it is busy.
append second cut=2 insert=b
busy first ms=900
append first cut=2 insert=b
---
release cut=2 +b

# A copy that is paused in mid-storm no longer says so, and is left.
append second cut=3 insert=c
busy first ms=300
pause first
wait ms=500
---
subscribe to second after cut 2
release cut=3 +c

resume first
append first cut=3 insert=c
wait ms=1000
---
subscribe to first after cut 3

# So is one that stays busy for far longer than the other has taken.
append second cut=4 insert=d
busy first ms=2500
---
subscribe to second after cut 3
release cut=4 +d
