# Bug 187: a second backup made a slow one fail

**How it showed.** A backup that took longer than the retention failed if another was taken meanwhile. Nothing wrong was saved.

**Found by.** A tester of the operator's tools.

**The cause.** A backup pins each cut that it tries. As it began to read, the leader dropped all earlier pins, and so those of other backups too.

**The fix.** A backup pins the cut that it has chosen a second time, and only pins that are not chosen are dropped. Two backups at one cut have a pin each. No message changes.

**The cost.** One more round to the leaders. The pins of an abandoned backup keep their files for 30 minutes, though another backup is taken meanwhile, unless four more come.

**The test.** `tests/bugs/187_a_second_backup_spares_a_slow_one.py`.
