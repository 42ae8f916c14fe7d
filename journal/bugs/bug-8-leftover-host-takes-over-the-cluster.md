# Bug 8: a forgotten machine of an earlier cluster took the present one over

**Found by.** The review of 0.2.0.

**How it showed.** A trial's host was still running when the real cluster restarted. The real hosts took its catalog, and ran the trial's network on their logs.

**The cause.** A recovering replica asked any supervisor for a later catalog, and passed it on. A supervisor took any catalog, unless one of the two clusters had been restored.

**The fix.** A host keeps with its catalog the [id of the cluster](bug-7-folder-of-an-earlier-cluster-overwrites-the-logs.md) that sent it, and names that when it follows. A replica asks only supervisors of its own cluster, and tells each its id.
A host takes only catalogs of the cluster that its logs name; without logs, of that which most replicas name. Where there is no id yet, as during the upgrade, the digest must be the same on both ways, unless the host's logs are empty.

**The cost.** An id follows each `Follow`, and the catalog in `DIR/catalog`. Earlier builds read neither. There is one new notice, only for supervisors that have sent an id.

**The tests.** The three stories of catalogs in `sim/src/impostors/tests.rs`.

**A later attack on the fix found** a way round it. `up --join`, started again, saved a gateway's catalog over the folder's, and a gateway names no cluster. So a folder of another cluster with the
same digest lost its catalog, and a folder of the right one lost its id. The host now leaves that to the registry's replicas, unless two of them have moved while it was down: then it has only the digest
to go by. The test is in `cli/src/up/joining.rs`.
