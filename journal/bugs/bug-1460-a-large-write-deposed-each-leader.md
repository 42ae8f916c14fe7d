# Bug 1460: a large write over a slow link deposed each leader

**Found by** an independent test of the fix of [bug 1371](bug-1371-a-leader-that-nobody-could-dial.md), which caused it.

**How it showed.** A write of 40 MB from a gateway on a link of 40 Mbit/s got `503` at every attempt, while the log servers passed all their logs round.

**The cause.** A gateway's beats wait behind its writes, and only whole messages counted. So the leader alone missed that gateway, and gave way before the write had come.

**The fix.** A message that has grown since the last tick counts as a beat.

**The test.** `tests/system/hosts/test_a_large_write_over_a_slow_link_deposes_no_leader.py`.
