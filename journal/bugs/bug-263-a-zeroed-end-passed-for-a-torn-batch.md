# Bug 263: a zeroed end passed for a torn batch

**Found by** a review of [an operator's mistakes](../an-operators-mistakes.md), which fixed most of it. An independent test of the known limits reproduced the rest.

**How it showed.** One replica was down. A second lost power just after five writes, and its disk returned zeros for them. The third lost its disk. The cluster went on, and confirmed those positions again.

**Cause.** Only the file of lengths tells such a log from one whose last batch was torn. It was synced twice a second, after the acknowledgements.

**Fix.** The length is synced before the batch counts as durable. The timer and its job are gone. A start records the new file's length before it removes the old files.

Something outside the zeroed bytes must be durable before the acknowledgement, or the disk is bit for bit one that lost power a moment earlier. The times are medians of 400 batches of 300 bytes,
from a small C program on ext4, while builds loaded the machine. They are rough.

| option | µs | why not |
|---|---|---|
| one sync, as before | 485 | loses the writes |
| The length is synced beside the batch. | not timed | If it lands first, a torn batch passes for damage. A loss of power at two busy servers would stop their set. |
| Any loss of power counts as damage once another disk is lost. | no second sync | A set would wait after ordinary faults that have lost nothing. |
| The batch goes to two files, which two threads sync. | 952 | It writes every byte twice, and saved little. |
| **The length is synced after the batch.** | 1,267 padded, 1,116 not | |

The file is padded as the log is, so that a sync seldom needs the file system's journal. That gained nothing in this measurement.

**Cost.** A second sync for each batch, so one more for a write and two more for a diff. The file of lengths takes 128 KiB. A disk that zeroes synced bytes of both files is still like an old disk.

**Tests.** `tests/system/disks/test_zeroed_end.py`, and `a_write_ahead_log_whose_end_is_zeroed_shows_after_a_loss_of_power` in the logs' tests.
An independent test found that the first had come to pass without the fix, as [the hosts' cuts](../hosts-as-witnesses.md) show the loss too, and that a checkpoint could leave it nothing to lose.
It now deletes those cuts, repeats the writes after a checkpoint, and demands that the log is called damaged.
