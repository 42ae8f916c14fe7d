# Bug 177: one first host with its old disk and two with new ones ran a second cluster

**How it showed.** The log servers had moved to later hosts. The three first hosts came back by their own commands, one with its disk and two with empty ones. They acknowledged a write at a used position and answered without acknowledged rows, for good, while the real cluster called them.

**Found by.** A tester of the fixes of bug 167, one of which had brought it.

**The cause.** Only the founder listened for calls before it started. The two empty log servers took the cluster's id and entries from the stale one. Each host then heard a majority of the registry that it knew, and so followed no call.

**The fix.** Every host that has only the first layout to go by listens before it starts any node: one whose log servers have no data, or one without log servers at its first start. If it is called, it waits for a majority of some registry. A lone replica's catalog will do only if no caller knew of later moves, as a stale host answers and calls too.

**The cost.** Such a host starts a second later, or three if it is given by name. A new cluster does not, as its founder waited already. One that is called waits while most of the moved registry is down, unless that needs it.

**The test.** `tests/bugs/177_one_old_and_two_new_disks_rejoin.py`.
