# Bug 242: an edited `memory` stopped a cluster in which a host had been replaced with `--join`

**How it showed.** The cluster had never been changed. One host was replaced with `--join`, and later all were restarted with another `memory` in the network file. The replacement was then a stranger to the others, and writes got `503`.

**Found by.** A tester of the operator's tools.

**The cause.** Until its first change a cluster goes by its hosts' files, which may be edited. A host that joins has none, and a join under a known name was no change.

**The fix.** The first join is a change in any case, so `up` refuses the edit and points to `apply`. If the registry does not answer in time, the gateway records it when it does.

**The cost.** After such a join, quotas and `memory` are changed only by `apply`, as after any other.

**What is left.** The join cannot wait for the registry, which may be waiting for that host. So nothing is recorded if the gateway ends before the registry has a leader again, or runs an earlier version. Undo the edit then, and `apply` it.

**The test.** `tests/bugs/242_*.py`, and `tests/bugs/open/242_*.py` for what is left.

**Since then.** The fix and the scripts that are named above were never released. They were dropped for the designs that remove this bug's root: one spoken format, explicit founding, and a history that never goes back.

**Ended** in 0.6.0 by [explicit founding](../founding.md). What is told above is how it was until then.
