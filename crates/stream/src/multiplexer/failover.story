# A copy dies within its snapshot. The other has compacted further, and nothing of the first is kept.
inputs source
begin source cut=1
rows source cut=1 insert=stale
rewind source
begin source cut=2
rows source cut=2 insert=a
progress source cut=2
---
release cut=2 +source(a)
waiting for source at cut 3

# That copy dies within cut 4. Cut 3 is whole, and stays.
rows source cut=3 insert=b
rows source cut=4 insert=c
rewind source
---
release cut=3 +source(b)
waiting for source at cut 4

# The next copy sends all of cut 4, divided in its own way.
rows source cut=4 insert=d insert=c
progress source cut=4
---
release cut=4 +source(d) +source(c)
waiting for source at cut 5

# While snapshots are being folded, an unfinished cut is left out, as it may yet be sent again.
inputs source start=2
begin source cut=0
progress source cut=0
rows source cut=1 insert=a
rows source cut=2 insert=b
---
waiting for source at cut 2

rewind source
rows source cut=2 insert=b
progress source cut=2
---
release cut=2 +source(a) +source(b)
waiting for source at cut 3
