# Bug 187: a second backup made a slow one fail

**How it showed.** A backup that took longer than the retention failed if another was taken meanwhile. Nothing wrong was saved.

**Found by.** A tester of the operator's tools.

**The cause.** A backup pins each cut that it tries. As it began to read, the leader dropped all earlier pins, and so those of other backups too.

**The fix.** A backup pins the cut that it has chosen a second time, and only pins that are not chosen are dropped. Two backups at one cut have a pin each. No message changes.

**The cost.** One more round to the leaders. The pins of an abandoned backup keep their files for 30 minutes, though another backup is taken meanwhile, unless four more come.

**The test.** `tests/bugs/187_a_second_backup_spares_a_slow_one.py`.

## More ways to lose a pin

A later tester of the operator's tools found two. A fifth backup at once took the pin of one that was under way. And a reader that stalled for 30 s lost its pin, as making the state had used up the files.
By reading, the pins of the logs that a backup had yet to read ended after 30 minutes.

A leader now keeps 32 pins, of which four may be only tried. A pin keeps its files while its state is made, and makes that again after a stall. And the gateway renews the later logs' pins every five minutes.

**The cost.** Abandoned backups hold more files for their 30 minutes, and each backup that is under way holds its state in the leader's memory. No message changes.

**The tests** are `187_five_slow_backups_at_once.py` and `187_a_stalled_backup_goes_on.py`. The renewal has none, as it would take half an hour.

A tester of that found one more: each page dropped the pins that were only tried, also that of a backup which was between its two requests. Those now go after 30 s. The test is `187_two_backups_begin_at_one_cut.py`.
