# Bug 331: snapshots from a running set's last second went unnoticed

**Found by** the simulation, in 3 of 400 runs. It was then made to wait 2 s before it took a set back.

**How it showed.** The cut log's volumes went back by less than a second, the other log servers were killed too, and cut numbers were used again.

**The cause.** A server without the cut log saved its latest cut only once a second, and so forgot the later ones when it was killed.

**The first fix.** It appends each cut to a file before it acts on that. [Gateways note theirs](../hosts-as-witnesses.md) on another thread. The simulation no longer waits.
The tests are `roll_back_one_set` in `crates/sim/src/restore.rs`, and the case `killed` in `tests/system/history/test_hosts_as_witnesses.py`.

## Witnesses that lose power

Those files were synced once a second. A host's had three more faults. It was synced only along with a later cut, so the last ones before the logs stopped never were. Its name was not synced.
And it was overwritten in place, so one torn write erased all that the witness knew: position 3 was confirmed again after seven writes.

**The fix.** Each cut is synced at once, on a thread that nothing waits for. A host's file has one slot that gets each cut, and two that are written and synced in turn. A log server has two files that take turns, and the file that it rewrote every second is gone.

**The cost.** Up to one sync for each batch of cuts, at each gateway and each server without the cut log, with one under way at most. No diff waits for them, but they may share a disk with a log. That was not measured.

**The tests.** `tests/system/history/test_a_witness_that_loses_power.py`, and `a_set_that_loses_power_still_knows_the_cuts_of_its_last_second` in `crates/log/tests/logs/history.rs`. They fail without the fix.

## A loss of power within that sync

A gateway still answered before its sync had ended. With sound disks, a loss of power just after the answer erased its note, and a revert of the log's volumes then went unnoticed.
No check at a start can find that, as every disk is as after a loss of power at the time of the snapshots.

**The fix.** A gateway holds the answer to a write until its note is synced. So a confirmed write is on the disks of two replicas, and known to that of the host which confirmed it. A cluster of one host does not wait, as its notes would go back with its logs.
No answer waits while a note has been unsynced for half a second, and the gateway logs that.

**The cost.** With several hosts, each write takes a further sync in turn, and may wait for the end of one that is under way. Writes share those syncs. One producer on three hosts of one busy machine had a median of 3.2 to 4.0 ms for a write, against 2.0 to 2.2 ms before, in three runs of debug builds.
A disk that hangs delays its gateway's writes once, by half a second. One that is only slow delays each by up to that.

**The test.** `test_a_host_has_synced_its_note_of_a_write_when_it_answers` in `tests/system/history/test_writes_that_no_cut_names.py` failed before the fix.

## What is left

The confirming host's disk has hung, is full or has taken over half a second, that host loses power, and all others that knew are reverted or lose power within their syncs. `test_no_write_is_lost_though_the_power_fails_within_that_sync` is expected to fail.

Any fix must break the promise that two of three replicas suffice, so that one slow or hung disk stops no write (B1, I4d, H1). Take three hosts, of which the first has a disk that hangs.

1. By that promise a write is confirmed, whichever gateway takes it. Only the disks of the second and the third can have any trace of it.
2. Those two are reverted, and the first loses power. Every disk is now as after a loss of power before the write, and from that a cluster goes on by itself (H25).

So in what is left, every disk that knew of the write has gone back. To have a gateway refuse writes while its disk hangs would only send them through the other two, and `test_no_write_and_no_start_of_a_source_waits_for_a_witness` forbids it.

**What is left is outside [the fault model](../../docs/guarantees.md#the-fault-model),** which states it once for bugs 213, 331 and 356. Each needs two of a log's three disks to have gone back, and every witness to be gone. Its test stays, and is expected to fail.
