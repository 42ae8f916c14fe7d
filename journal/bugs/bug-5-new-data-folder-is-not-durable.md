# Bug 5: the name of a new data folder was not durable

**Found by.** The review of 0.2.0.

**How it showed.** A trace of `restore` into a new folder showed no sync of that folder's parent. A loss of power could have left nothing, and `up` would have started an empty cluster.

**The cause.** `DataDir::make` only made the folders. A log server syncs three of its folder's parents, which is too few for `--data a/b/c`, and `restore` starts none.

**The fix.** `DataDir::make` syncs every folder above the data folder on the same file system, for `restore` and for `up`.

**The cost.** A few syncs at the start of either command.

**The test.** `tests/bugs/005_…py`, which traces the command.
