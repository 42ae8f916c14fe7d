# Bug 179: a host that was replaced by `restore` never found a cluster whose log servers had moved

**How it showed.** A cluster that began with a backup may have a host replaced by restoring that backup again. After both other log servers had moved, such a host waited for good. Three of them founded a second cluster, which served the backup's rows and acknowledged writes.

**Found by.** A tester of the operator's tools.

**The cause.** The fix of bug 167 was only for empty folders. A restored one did not listen, and followed no call, as it has entries.

**The fix.** It listens too, for a cluster that began with the same backup. If that runs, or lacks this very host, the backup is set aside and the logs begin empty. If only a leftover calls, `up` waits, and says why. A restored host that has no cluster yet also follows a later call.

**The cost.** A restore starts a second later. To restore a backup a second time, the hosts of its first restore have to be stopped. Three restored hosts that hear no call still begin a cluster, as in [bug 167](bug-167-replaced-first-hosts-found-a-second-cluster.md).

**The test.** `tests/bugs/179_host_replaced_by_restore_rejoins.py`. Its `MODE=all` was run by hand.

**Ended** in 0.6.0 by [explicit founding](../founding.md). What is told above is how it was until then.
