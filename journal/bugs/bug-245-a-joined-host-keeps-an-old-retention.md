# Bug 245: a joined host keeps an old retention

**How it showed.** All hosts were stopped, and the first was started with a longer `--retention`. Two joined hosts had started before it, and kept the old one. While one of them led the cut log, a cursor within the new retention got `410`.
No answer is wrong. Version 0.5.0 has it too.

**Found by.** A tester of the operator's tools.

**The cause.** The retention is a flag of each host. One that has joined asks a gateway for it only as it starts, and otherwise goes by its folder.

**The fix.** None has been tried, and **the bug is open**. To ask again later would not do, as a gateway tells the leader's value, and the leader may be such a host. The retention would have to be in the catalog, which takes a new format.
The way on is to give `--retention` to the joined hosts too, where it overrides what they are told.

**The cost.** None.

**The test.** `tests/bugs/open/245_a_joined_host_keeps_an_old_retention.py` is expected to fail.

**Ended** in 0.6.0 by [explicit founding](../founding.md). What is told above is how it was until then.
