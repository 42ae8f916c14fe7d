# Trying to break founding and recovery with an operator's mistakes

[Explicit founding](founding.md), [seals and the roll call](history-never-goes-back.md) and [`recover`](recover.md) promise that no folder, be it old, empty, copied or swapped, loses a confirmed write unnoticed.
A tester who had written none of them tried for an hour, on real processes, by reading the code, by directed cases, and by a random driver, `tests/hunt/mistakes.py`.

## What was found

The usual setting was the least that can lose a write: one host of three is down, the other two confirm a write, and then something happens to those two.

| bug | what happened | effect | the cause | now |
|---|---|---|---|---|
| 255 | One byte of a write-ahead log is flipped, or its file deleted, and a second disk is lost or damaged too. | 15 of 21 writes lost, and positions confirmed again | A seal spoke for a folder, and not for the files in it. | A folder that is known to lack entries does not count as sealed. |
| 256 | The copies that were taken before the upgrade are put back. Or the originals come back, after a move to new disks and `reseal`. | the last write lost | Both are sealed for ever, though the third server knew that they had since run elsewhere. | A folder records its own tenure, and is outdated if a mate knows a later one. |
| 257 | All processes are killed during the very first start. | the new cluster waited for `reseal`, in 3 runs of 12 | The first seal and the mark of an empty folder, side by side, were read as a copy. | They are a seal. |
| 258 | The right folders are moved or mounted into place while the servers wait on copies. Or copies take the place of folders in use. | the last write lost, and the right folders overwritten; or all rows and queries lost | Seals were read and renewed by path, while the logs stayed in memory. | A server stops when the seals at its path are not its own. |
| 259 | `recover` runs on old copies, or is given one folder twice. | it said "nothing is known to be lost" | It counted every folder with entries as a replica. | It counts sealed and undamaged ones, one for each seat. |
| 260 | `recover` is given an earlier network, in which a public view reads a relation that has since become private. | it did not refuse | Only the audiences of views were compared. | Their relations and rules are too. |
| | The first hosts go back by snapshots to before a drain, while the host that took the last replica of the cut log runs on. | the last write lost | The lower id dials, so the only witness was never heard. | A host listens for later moves before it starts its log servers. |
| | A founding on a slow disk. | a false alarm in the log | Sealing took over a second. | Founders that have yet to run raise none. |

The tests are `tests/system/history/test_mistakes.py`, `tests/system/restore/test_recover_reports.py` and, for the drain, `tests/system/hosts/test_two_histories.py`.

## What stays

- If the server that has moved since the snapshots is a source's, and has the highest id of its set, nobody dials it and nobody announces it. The others went on without the later writes, though it ran. Its host [now tells them](founding.md#wrong-guesses).
  That was half of a fix, and [the rest](bugs/bug-261-a-moved-server-is-no-witness.md) came later.
- Gateways and evaluators that run on are no witnesses either, when snapshots take all log servers back. They rebuild, and `history` answers `410`.
- If one host's disk is full to the last byte when all restart, its log waits until there is room. 0.5.0 does so too.

## What held

The driver ran 102 seeds of about two minutes, on several builds as the fixes came, and grew meanwhile. 4 failed, all for bug 259 and before its fix. They confirmed 85,148 writes, and checked 43,716 answers and 1,716 uses of `history`.
They had 455 cases of one wrong folder, which all caught up unaided; 403 of two or three, of which 304 waited; 127 moves to new disks; and 57 recoveries with losses, beside restarts, drains, revisions and upgrades.

Directed cases that held: swapped and cloned folders, which `up` refuses; folders of another cluster; a permit beside two lost disks; two copied, snapshotted or empty folders while the third host runs on behind a partition; a host that was left, beside a snapshot and an empty disk; a joined host that loses its disk while all are down;
a lost disk within a founding, a restore or the upgrade; an upgrade that is given up and made again; damaged archives and snapshots; `reseal` by another user, and through symbolic links; `restore` killed at 14 moments;
and `recover` with forks, with a hold, twice in a row, with servers that have moved, from read-only disks and from folders of 0.5.0.

Not tried here: other partitions, two machines under one name, a true loss of power, read errors, programs, and file systems without birth times.

## What it taught

The driver found only bug 259. All losses came from reading the code and asking what a seal does *not* say: whether the files beside it are whole, whether the folder is the latest of its seat, and whether it is the folder that the process has read.
The driver had been given only the mistakes that the design had in mind, and it stopped the hosts before it touched their folders, as no hurried operator does. It is kept for the opposite fault, since each of these fixes gives a sound cluster one more reason to wait.

## Bug 263: a write-ahead log that was cut short

It had no marker beyond the damage, and so passed for a torn one. With a second disk lost and the third behind, 20 of 21 writes were lost. Nothing within a file can say that its end is gone, so the options were these. They were weighed, not timed.

| option | what goes unnoticed | cost for each batch |
|---|---|---|
| The seal names the length. | 3 s, even after a mere `kill` | none |
| A file must end in its padding. | an end that is zeroed, as XFS leaves it; a cut at an earlier end of the padding | none |
| An empty file is renamed to the length. | what a loss of power undoes | a rename, under the folder's lock |
| A second file is synced with each batch. | nothing | a second fsync |
| **A second file is appended to with each batch, and synced twice a second.** | after a loss of power, half a second and one fsync; otherwise nothing | a write of about 12 bytes to the page cache |

The length is appended after the fsync and before any acknowledgement, so it never claims too much, and a sound folder gains no reason to wait. Damage to both files still goes unnoticed.
The first draft would have raised a false alarm: a start removes a file that only repeats the one before it, and its length then spoke of a file that was gone. A file with a length is no longer taken for a repeat.

### The half second that was left

After a loss of power the second file is behind, so a log that was then cut short by a little still passed, as did two files that were both cut short. These options too were weighed, not timed.

| option | why not, or its cost |
|---|---|
| The log grows in steps, and the second file records each step durably. | A second fsync at each step, and two files that are both cut short still pass. |
| A file may not end within a record. | A header has no checksum of its own, so noise in a torn one would announce any length, and a mere loss of power could stop a set. |
| A file must end in zeros. | A row may consist of zeros. |
| **The log grows ahead, and records each durable extent in itself, before any byte beyond the last extent.** | The growth is a hole, and shares a batch's fsync. Only a batch that outgrows the room (at least 128 KiB, and twice the batch before) takes a second. |

Wherever the file is cut, the last extent that survives lies beyond the cut. A cut within the first record is the exception. So a file gets that record as a draft, in the background, and one without it counts as damaged if it has a file of lengths, as those of earlier formats have not.
The record goes after its batch's marker: before it, a torn record and a whole marker would pass for damage. The file of lengths stays, for an end that is zeroed. What it misses there is bit for bit an earlier loss of power, so it was [later synced with each batch](bugs/bug-263-a-zeroed-end-passed-for-a-torn-batch.md).
Two faults of the draft were caught by tests. A real vote in term 0 was read as an extent. And a start cut a file short at a block that a failed writeback had lost, so a disk that had refused writes for 2 s now stopped its cluster. It punches a hole there instead.

## Bug 264: a clone as a second seal

A snapshot of one server's folder passed for another's if its `label` was deleted too. The fix that suggested itself, to count two answers with one folder id once, is wrong twice.
A clone that has caught up keeps the id, so the set would wait at its next lost disk. And a clone whose original is lost meets no equal.
So the file `branches` now names the server that last ran in the folder, and another server that starts there counts as damaged until it has caught up. Ids are compared only for folders of earlier formats, which have no such file.

## A remainder of bug 256

The test of copies from before an upgrade failed once in a full run, and the cluster went on without the last write. Such a copy counted as outdated only beside a mate that had marked their branch as taken, which happens at a tick after its
first commit. A mate that was killed before that tick was no witness. It now is as soon as it has an entry beyond the branch's start, as for forks. Side by side on a busy machine, the test failed in 3 of 24 runs before, and in none of 64 after.
A mate that stops before it has any entry of the new version [can now tell too](bugs/bug-256-copies-from-before-an-upgrade.md).

## A fault of the fix of bug 261

An empty replacement waited for ever if a leftover of an undone history said that it had succeeded its log server. A host with a catalog visits such a caller, refuses its history, and goes on. An empty one visited only callers that hear a
majority. It now also visits the one that keeps it waiting. Nothing was lost. Side by side, `test_an_empty_host_follows_no_lone_leftover_of_the_other_history` failed in 6 of 24 runs before, and in none of 24 after.
That wait has [since gone](bugs/bug-261-a-moved-server-is-no-witness.md).

## Bug 268: a copy that came within a renewal was sealed

The test of bug 258 failed once on a busy machine. A renewal checked that the seals were its own, and then made the new one by path, so a folder that was swapped in between got it. Now the draft is made first, and the check comes between that and the rename:
a folder that comes earlier fails the check, and one that comes later has no such draft. A renewal also removes only its own seals, and no longer takes for its own whatever it lists afterwards. A unit test swaps the folder at every call.
What stays: a folder that is swapped within a start, after the logs have been read and before the seal is.
