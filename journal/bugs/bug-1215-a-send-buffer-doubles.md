# Bug 1215: a leader's send buffer doubles beyond a small limit of memory

**Found by** the test of [bug 1120](bug-1120-a-backup-after-a-restore-killed-the-log-servers.md), under the handicap `late-replica`.

**How it showed.** Under `ulimit -d` of 300 MiB, a leader aborted while it loaded long rows beside a slow replica: in three runs of ten, with ten at once on four cores.

**The cause.** `Peers::flush` queues all frames before it looks at what is unsent, and the link's one buffer doubles to 128 MiB.

**Open.** No fix has been tried, and it has no test of its own.
