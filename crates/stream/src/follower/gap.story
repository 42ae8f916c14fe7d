append first second cut=1 insert=a insert=b
---
subscribe to first from its snapshot
release cut=0
release cut=1 +a +b

# The program fails at cut 2, when the first copy has already sent a row of it. The gap takes back that row too.
extend first cut=2 insert=c
open_gap first second cut=2
---
release cut=2 +c -c -a -b in a gap

# Cuts go on within the gap, so the floor does too. A snapshot there has nothing but the mark.
append first second cut=3
compact second cut=3
---
release cut=3 in a gap

# Both copies have the same at every cut, so the reader may change copy within the gap.
kill first
close_gap second cut=4 insert=a insert=d
---
subscribe to second after cut 3
release cut=4 +a +d
