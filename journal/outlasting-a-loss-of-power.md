# Outlasting a loss of power

## The problem

Twelve hosts of four cores lost power for 5 s under 400 programs, and the longest diff took 76 s. For 25 of those, programs loaded and replayed. Only 68 of 202 large copies went on from their images. There were three causes:

- **Streams were written, and left to the kernel.** They had lost 33 s at the median. A copy goes on from its stream's last cut, so each replayed that much, and an image of a later cut was of no use.
- **A small stream's compaction removed the old files before the new ones were on the disk.** For half a minute after each, a loss of power could take the whole stream. This is from reading, and the simulation shows it.
- **Many copies had no image at that moment** ([bug 1255](bugs/bug-1255-an-image-was-renewed-after-it-was-lost.md)).

## The options

| option | |
|---|---|
| **each process sends its new pages within 3 s, and `up` syncs once for all, every 2 s** | chosen. A file costs the disk one write, and the host one commit of the journal. |
| each process syncs its own files | Each sync is a commit and a flush of the disk's cache, which the logs' syncs share. A host has 70 to 800 such processes. |
| `up` syncs the whole file system | It would also write spills, spools, other programs' files and a storm's output, all at once. Writeback is paced so that no log waits behind that. |
| send every file that has been dirty for 3 s | It needs no hint from the roles. But an idle program writes an empty block with each beat, and would wear the disk for ever. |

Only the first was built. In a small trial on ext4, with 200 files that each grew by 6 kB, it cost the disk 1.7 writes and 0.02 flushes for each file. A sync of each cost 4 writes and 2 flushes.

So a role says which files to *keep*: blocks with rows, the cuts of a program whose inputs had rows, tails, and the registry's stream. An idle program's cuts are left to the kernel, as they are replayed for nothing.
A thread that the process has anyway calls `sync_file_range`, for at most 512 KiB of a file in 100 ms. A small stream's compaction waits for that call before it renames its manifest.

**This is no promise.** It relies on a journal that commits all files together and names in order, as ext4's and XFS's do. Only ext4 was tried. Elsewhere a stream may lose more, which its checksums and headers show as before. An image is checked exactly as it was.

## Figures

`bench/blackout 36` shuts the file system down under the reference at scale 1, on one quiet machine of 32 cores whose logs and 800 programs share a disk. The power is off for 2 s. Three runs of each, in turn, without the oracle. Every other check held.
The later build also has the fixes of bugs 1092 and 1122 and the standby's change below, but not the fix of bug 1255.

| | before | after |
|---|---|---|
| the longest diff | 11.1, 10.3, 11.4 s | **9.3, 9.6, 9.9** |
| CPU seconds of programs in the 16 s after | 131, 124, 129 | 102, 100, 100 |
| calm acknowledgements: median | 10.4, 9.9, 10.3 ms | 10.7, 10.2, 10.2 |
| their p99 | 36, 29, 30 ms | 30, 31, 29 |
| calm cores of programs | 5.07, 5.12, 5.24 | 5.20, 5.11, 5.15 |

So **the logs' syncs show no cost** on a quick disk. At a tenth of that size, the disk did 3,431 writes and 1,601 flushes a second, against 3,380 and 1,634, and wrote 11% more bytes (one run each). A disk with few operations to spare was not tried.

On twelve hosts of four cores, the reference's longest diff after 5 s without power was **23.7 s** (one run, with other changes of that time, and without the fix of bug 1255). The workload of the 76 s was not run again.

| s | |
|---|---|
| 5.8 | no power |
| 6.4 | until the cut log and the registry have leaders. The log servers answer nobody for the first 4 of those. |
| 4 | until the last evaluators have the registry's stream at their manifest's cut. Two log servers were still following the cut log from the floor. |
| 7 | programs catch up, evaluators load, and both work off the writes that have waited |

## What was tried and left

- **Images from 256 KiB on,** in place of 4 MiB, so that small programs restore while the logs start. With the reference at scale 0.18 on four busy cores, 194 copies had one in place of 10. The longest diff was 9.8 and 9.5 s against 13.4 and 10.1.
  But programs took no less CPU for the restart, and in calm traffic the disk wrote a third more. Each would also be audited afterwards.
- **A standby evaluator that counts as loading until it has been rebuilt** (881c2a13, removed in 9e4fb8a4). After a restart of `estate` at scale 0.3 on four busy cores, gateways changed copy 48 times in 25 s. A standby with a watch no longer yields, and first copies and standbys took 14 and 13 CPU seconds side by side.
  With the change there were still 38, mostly for under a second, and the longest diff was 31.5 s against 33.1, in one run each. That is within the spread. What still moved the watches was not traced.
- **A quicker load of an evaluator.** Its profile is flat, and these overlap: planning 18%, compiling 10%, page faults 10%, inserting rows 9%, rewriting plans 10%. Four of the last ten compile a text again, only to quote its rules in errors. Planning is for each tenant's own tables, and cannot be shared as it is.

## What stands in the way

**The phases still follow one another.** A log server indexes all its sources' rows before it serves any stream, even the registry's, which is whole on its disk. Programs without an image and all evaluators wait for that: 4 of the 7.6 s on 32 cores.
Once streams are served earlier, an evaluator's manifest should be of a cut that is 6 s old, so that every stream has it after a loss of power. It is now 1 to 5 s old.

The full size was not run again. Its 97 s had 38 of the registry's replay.
