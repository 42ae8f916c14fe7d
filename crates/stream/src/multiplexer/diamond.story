# Two arms of a diamond, both empty at cut 0.
inputs short long
begin short cut=0
progress short cut=0
begin long cut=0
progress long cut=0
---
release cut=0
waiting for short and long at cut 1

# The short arm is two cuts ahead. Nothing leaves until the long arm has spoken, even to say "no change".
rows short cut=1 insert=vm1
rows short cut=2 delete=vm1
progress short cut=2
---
waiting for long at cut 1

progress long cut=1
---
release cut=1 +short(vm1)
waiting for long at cut 2

# Rows alone do not end a cut, as more of them may follow.
rows long cut=2 insert=db1
---
waiting for long at cut 2

# Rows of a later cut do. The two arms' rows leave as one transaction.
rows long cut=2 insert=db2
rows long cut=5 insert=db3
---
release cut=2 -short(vm1) +long(db1) +long(db2)
waiting for short at cut 3

# Cuts that changed nothing are passed over, but the last one reached is always told.
progress short cut=9
progress long cut=8
---
release cut=5 +long(db3)
release cut=8
waiting for long at cut 9
