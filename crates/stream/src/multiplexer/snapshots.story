# The inputs have compacted to different cuts. The one at cut 3 cannot be released as it is.
inputs old new
begin old cut=3
rows old cut=3 insert=a insert=b
progress old cut=3
---
waiting for the snapshot of new

begin new cut=6
rows new cut=6 insert=x
progress new cut=6
---
waiting for old at cut 4

# Its deltas up to cut 6 are folded in, so a row that came and went is never seen. Later ones follow one by one.
rows old cut=4 delete=a insert=c
rows old cut=6 delete=c insert=d
rows old cut=7 delete=b
progress old cut=7
progress new cut=7
---
release cut=6 +old(b) +old(d) +new(x)
release cut=7 -old(b)
waiting for old and new at cut 8

# A node that resumes at cut 5 starts there, though its input could start earlier.
inputs only start=5
begin only cut=2
rows only cut=2 insert=a
progress only cut=4
---
waiting for only at cut 5

rows only cut=5 insert=b
rows only cut=6 insert=c
progress only cut=6
---
release cut=5 +only(a) +only(b)
release cut=6 +only(c)
waiting for only at cut 7
