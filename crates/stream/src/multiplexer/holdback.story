inputs fast slow
begin fast cut=0
progress fast cut=0
begin slow cut=0
progress slow cut=0
---
release cut=0
waiting for fast and slow at cut 1

# The fast arm may run a window ahead.
rows fast cut=1 insert=a kib=200
progress fast cut=1
---
waiting for slow at cut 1

# Beyond that, its backlog stays with its producer, even in the midst of a cut.
rows fast cut=2 insert=b kib=300
---
waiting for slow at cut 1
holding fast back

# Once that cut is the next, all of it is wanted, however large it is.
progress slow cut=1
---
release cut=1 +fast(a)
waiting for fast and slow at cut 2

rows fast cut=2 insert=c kib=900
rows slow cut=2 insert=x kib=900
---
waiting for fast and slow at cut 2

# An arm that has finished the cut is held back until the other has.
progress fast cut=2
---
waiting for slow at cut 2
holding fast back

progress slow cut=2
---
release cut=2 +fast(b) +fast(c) +slow(x)
waiting for fast and slow at cut 3
