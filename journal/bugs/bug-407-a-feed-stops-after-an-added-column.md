# Bug 407: a running Postgres feed stopped at its next reconnection after a column was added

**Found by** an independent test of the clients and connectors.

**How it showed.** A revision added a column that the table already had. The feed went on until Postgres restarted, and then exited with "table has changed".

**The cause.** Each session listed the relations anew, so its checksum had the new column and the checkpoint's had not.

**The fix.** The feed remembers how many columns of each relation it feeds. Each session takes as many more as the checkpoint has.
A feed that is started anew still asks for `--resnapshot`, as the rows would otherwise keep the default in silence.

**The cost.** None.

**The test.** `tests/system/feeds/test_a_feed_reconnects_after_a_column_was_added.py`. It fails without the fix.

**A test of the fix** found that a standby which had once fed still exited, as only a first session looked at the checkpoint's columns. `test_a_standby_that_once_fed_takes_an_added_column.py` fails with that first fix.
