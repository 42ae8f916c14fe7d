# A snapshot is not asked for faster than the reader takes it.
inputs old new early=true
begin old cut=3
begin new cut=6
rows old cut=3 insert=a kib=4096
rows old cut=3 insert=b kib=64
---
waiting for the snapshot of old and new
holding old back

release_early
---
early +old(a)
early +old(b)
waiting for the snapshot of old and new

# The deltas up to the first release leave as they are, and later ones stay.
rows old cut=4 delete=a kib=4096
rows old cut=7 insert=c kib=64
rows new cut=6 insert=x kib=64
release_early
---
early -old(a)
early +new(x)
waiting for the snapshot of new

# One input fails over within its snapshot, so both begin anew.
rewind new
---
withdraw old
withdraw new
waiting for the snapshot of old and new

begin old cut=6
begin new cut=6
rows old cut=6 insert=b kib=64
progress old cut=6
progress new cut=6
---
release cut=6 +old(b)
waiting for old and new at cut 7

# Nor is a later cut gathered whole while the reader is busy.
rows old cut=7 insert=c kib=4096
rows old cut=7 insert=d kib=64
---
waiting for old and new at cut 7
holding old back
