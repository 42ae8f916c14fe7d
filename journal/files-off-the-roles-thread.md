# Renaming, removing and freeing files on other threads

**The problem.** With ten million facts, each compaction stopped diffs for up to 1.7 s on a quiet disk, and 7.6 s on a shared one. Samples of the role's thread had it in `close` (3.9 s), `rename` (1 s), `unlink` and `fadvise` (0.5 s).
A preloaded library that closed files elsewhere had taken the longest wait from 8.6 s to 1.7 s.

| option | why not, or why |
|---|---|
| Each owner drops its files in a job | The log's compaction did that already. But the last holder of a file may be any reader, so every owner would have to get it right |
| Only the last `close` moves | `rename` and `unlink` still wait for the file system's journal |
| One thread for everything | A sync of the names, which a log needs for a new file, would wait behind a close of seconds |
| **Two threads in the disk: one for names, one for blocks** | No caller changes. The first holds a file open while it loses its name, so only the second frees blocks |

`list` shows queued changes at once, and `open` waits only if its own name is among them. A write that finds the disk full waits for both threads, and is tried once more.

**What it costs.** A kill can now undo a rename that was not synced. That needed no new case in the simulation, as its losses of power undo any subset of those. A change that fails can no longer be reported to its caller,
so every later sync fails, and the node starts again. We first meant to hand the error to the next sync alone. But that may be another thread's, and the caller would then take its rename for durable.

Creating a file and appending to it are still done on the role's thread. Snapshots of streams now have names of their own, so none is renamed over another, which made ext4 write it out at once.

**Turns.** Copies used to wait a random time of up to 3 s before compacting, which is less than a large compaction takes. A fixed delay for each copy would drift until they met. So each has a slot of the wall clock,
which grows with its snapshot. Clocks that disagree only make them overlap again.
