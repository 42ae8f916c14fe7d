# Bug 56: admitted writes overflowed the logs' disks

**Found by.** The review of 0.2.0.

**How it showed.** A source was filled with rows that compress well, or three servers shared a disk, and the source was then cleared. The servers died of
full disks at every start, and no cut was taken again.

**The cause.** A server reserved twice what its logs stored. But a log's snapshot is compressed and a stream's is not, a `clear` of a few bytes writes every row to the
stream again, and each server on a disk counted the same free bytes as its own.

**The fix.** The reserve (`log/src/replica/reserve.rs`) goes by plain sizes, and has the effects that wait for a cut and the deletion of every live row. So a `clear`, a delete by key
or a replaced row needs no charge of its own. Servers tell one another their reserves and their volumes, and the cut log's servers add them up for those
that have no link (`log/src/admission/space.rs`). A leader counts what other leaders have lately sent it, and what waits for `follows`, as well as what it has admitted.
A compaction of a log or of a stream that finds no room is given up and tried again, where it used to stop the node.

**The cost.** Capacity. A byte of rows that do not compress needs five on each replica's disk where it needed four, and three servers on one disk need fifteen
where they needed eight. Servers on one disk also admit a third as much in two seconds. Format 8 has the messages `Usage` and `Neighbours`; until it is in force each counts only its own reserve.

**What it does not cover.** Programs and evaluators on the same disk reserve nothing. To the logs they are like anything else that fills it.

**The tests.** In `log/tests/logs/admission.rs`: `rows_that_compress_well_are_taken_only_while_they_can_be_compacted_and_cleared`,
`servers_on_one_volume_leave_room_for_one_another` and `a_compaction_without_room_is_put_off_until_there_is`.

**A later attack on the fix** measured the cost on one machine with 10 GB free, with the sources of the workloads at scale 1 and none of their programs. The reference's load left 10.1 of 10.7 GB available and `ledger`'s 8.9.
Each 30 s of their traffic took another 0.6 and 0.8 GB, so a whole default retention of it needs 12 to 16 GB. On 2 GB, the third `write --replace` of a 60 MB file within one retention
had to wait, and [did not say why](bug-139-a-load-waits-in-silence.md).
