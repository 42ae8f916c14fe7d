# Bug 1013: a part that the store refused with `409` counted as stored

**Found by.** An independent test of the archive.

**How it showed.** `status` showed a second of lag, and a restore failed with "the object parts/… is missing".

**The cause.** The library reports a `409` as "already exists", as it does a `412`. A part has a random name, so that was taken for an earlier attempt that had succeeded.

**The fix.** A creation that is refused looks whether the object is there, and fails if it is not. Before any object names its parts, each is looked up with its size.

Archives that have such a hole say so. An archiver that becomes active checks the parts of the latest backup, and of the records since (`archive/src/holes.rs`). Each record has the size of all so far,
so halving finds the few that can have parts without reading a day's 86,400. At a hole it logs the part, counts a gap, reports the lag from the last good record, and takes a backup.
The next record carries that finding, so it is counted once. Beginning a new run would have done the same with less code, but would drop good cuts if the part comes back, as it can after bug 1014.
Pruning keeps what is before a backup that is not whole. A hole before the latest whole backup shows only as the error of a command that reads that time.

**The cost.** One more request for each part of 8 MiB, and one for each record. A takeover waits for the check.

**The tests.** `tests/system/archive/test_holes.py`, which also upgrades an archive of 0.8.0, and those of `holes.rs`.

**Holes before the latest backup.** At first those were neither logged nor counted. An archive from before format 13 is now searched whole, once and beside the archiving, and a record says that this is done. It costs a request for each large record and part.
