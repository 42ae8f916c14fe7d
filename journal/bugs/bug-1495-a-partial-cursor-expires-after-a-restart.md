# Bug 1495: an acknowledged partial cursor expires after a restart (open)

**Found by** an independent test of the fixes to evaluators.

**How it shows.** Programs were paused and failed, evaluators were killed, and the quota `history` was 1 KiB. An acknowledged cursor with `partial=ok` got `410` within seconds of an evaluator's restart, in two runs of three on 61cbd21b and one of three on d3c8a43f.

**The cause** is not known. It may be that of [bug 1493](bug-1493-a-late-start-lost-an-older-partial-cursor.md). No directed test has shown it.
