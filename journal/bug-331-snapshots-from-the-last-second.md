# Bug 331: snapshots from a running set's last second went unnoticed

**Found by** the simulation, in 3 of 400 runs. It was then made to wait 2 s before it took a set back.

**How it showed.** The cut log's volumes went back by less than a second, the other log servers were killed too, and cut numbers were used again.

**The cause.** A server without the cut log saved its latest cut only once a second, and so forgot the later ones when it was killed.

**The first fix.** It appends each cut to a file before it acts on that. [Gateways note theirs](hosts-as-witnesses.md) on another thread. The simulation no longer waits.
The tests are `roll_back_one_set` in `crates/sim/src/restore.rs`, and the case `killed` in `tests/system/history/test_hosts_as_witnesses.py`.

## Witnesses that lose power

Those files were synced once a second. A host's had three more faults. It was synced only along with a later cut, so the last ones before the logs stopped never were. Its name was not synced.
And it was overwritten in place, so one torn write erased all that the witness knew: position 3 was confirmed again after seven writes.

**The fix.** Each cut is synced at once, on a thread that nothing waits for. A host's file has one slot that gets each cut, and two that are written and synced in turn. A log server has two files that take turns, and the file that it rewrote every second is gone.

**The cost.** Up to one sync for each batch of cuts, at each gateway and each server without the cut log, with one under way at most. No write or diff waits for them, but they may share a disk with a log. That was not measured.

**The tests.** `tests/system/history/test_a_witness_that_loses_power.py`, and `a_set_that_loses_power_still_knows_the_cuts_of_its_last_second` in `crates/log/tests/logs/history.rs`. They fail without the fix.

**What is left** is a loss of power, at every witness, within that sync. `test_no_write_is_lost_though_the_power_fails_within_that_sync` is expected to fail.
A gateway could hold a diff until its sync has ended, but that would save no write: a write is confirmed before any cut names it, and may then be on two disks alone. To confirm it only after a witness's sync would make that witness one more replica,
and the same case would remain with its volume reverted too.

**No check at a start can find it.** Once the volumes are reverted and the unsynced notes are gone, every disk is as after a loss of power at the time of the snapshots. A cluster that waits then also waits after every loss of power.
The one thing left is that wait for the gateway's sync. It would turn this case into a wait for the operator, and bring no write back. Every write would take a second sync in turn, and a gateway whose disk hangs or is full could confirm none,
which `test_no_write_and_no_start_of_a_source_waits_for_a_witness` forbids. It was not built.
