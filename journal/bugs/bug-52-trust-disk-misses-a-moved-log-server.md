# Bug 52: `trust-disk` missed a log server that had moved

**Found by.** The review of 0.2.0.

**How it showed.** After a drain it refused the log server on its new host, and reported success on the one that it had left.

**The cause.** It went by the first layout, in `cluster.json`.

**The fix.** It goes by the host's latest catalog. Its help, its output and the page now also say that it is needed for each survivor that has restarted.
The test then failed one time in three. Since [tenures](bug-10-replaced-host-returns-and-splits-the-log.md), a start looked for the trust file twice, and one that came between was used up without effect. It now looks once.

**The cost.** None.

**The test.** `tests/bugs/052_…py`.
