# Bug 3: a file that could not be read stopped every start

**Found by.** The review of 0.2.0.

**How it showed.** With a bad sector in one archive, that log server died at each start with a bare `Input/output error`, and was never refilled. A volume's outage left such files at all three.

**The cause.** Only a wrong checksum counted as damage.

**The fix.** To take the error for damage at once would be worse: it may pass, and may strike all three replicas, which would then all go on without their tails.
So the server changes nothing, and runs as `Salvage`. It asks the other replicas of the affected logs whether they have doubts about their own data. Once none has, it sets the file aside, keeps
as much of it as can be read, and is refilled. Until it has caught up it has doubts itself, so two replicas never give up their data on each other's word. If the file can be read meanwhile, it is used.
If two replicas have lasting errors in one log, they wait and name the files, and `trust-disk` is the way on. What an outage leaves is dealt with by [the fix of bug 2](bug-2-failed-writeback-loses-writes.md).

**The cost.** A new service between log servers, `Doubts`. Version 0.2.0 does not answer it, so during an upgrade such a server waits as it did before. Files that were set aside stay until the operator removes them.

**The test.** `a_replica_that_cannot_read_a_file_is_refilled_and_keeps_the_file`, `an_error_that_strikes_every_replica_and_passes_loses_nothing` and the two beside them, in `log/tests/logs/files.rs`.

**A later attack on the fix** found three flaws, each of which has a test in `files.rs`:

- A server's word counted for ever. If it lost its disk before the third replica answered, a file whose error would have passed was set aside, and writes were lost. All must now vouch in one round.
- A bad sector in a draft or a cache, such as `cut-ages`, counted as one in every log, and at two servers stopped them all. Those files are passed over.
- The copy of a file's readable part could fill the disk for good. It now has the name of the draft that the next start replaces.
