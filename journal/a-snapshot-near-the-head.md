# A stream's snapshot near its head

**The problem.** A stream's one snapshot was at the floor. A program that restarted was sent every delta since, and opening a stream read every byte of it. With a million facts a copy was back in 3.2 s when young,
and in 18 s after twelve minutes. The index of the blocks was in memory too: about 150 bytes for 32 kB, so 800 MB for a day at 2 MB/s.

| option | why not, or why |
|---|---|
| A second snapshot, near the head | Twice the disk for rows, and twice the folding |
| Images of a program's memory | They depend on the build, and take twice the bytes of its chunks |
| The publisher folds a snapshot for each reader that starts lower | The reader waits in silence, and each takes a snapshot's room |
| **One snapshot at any cut, and negated deltas below it** | Raising the floor only removes files. A reader from the floor is sent the retention twice |

The cut log's stream keeps its base at the floor, since all its readers start there.

**Finding the files.** We first wanted footers alone, with no manifest. But a start must know that the deltas reach back to the floor, and the block that says where the floor is may be lost with the power while the removal of old
segments is not. A manifest that is synced before anything is removed settles that. Streams of up to 4 MiB are not synced and are read whole, as hundreds of them may share a disk with the logs.
The price is that damage in an old segment is found only when it is read. The node then discards its stream and restarts.

**What nearly went wrong.** The workers of a copy agree on their cut only after each has subscribed. One that had asked for its own head would have had a snapshot later than the cut of a worker without a disk.
So `Begin` also says how early the snapshot could have been, and such a worker subscribes again.

**When to fold.**

| rule | what it cost |
|---|---|
| At a sixteenth of the snapshot, as first planned | Not built: 16 bytes written for each of a delta |
| At a quarter, at once (4898f8f4) | A fold began within a second of a storm. The deep storm's restore took 13 to 16 CPU seconds in place of 9 to 10 |
| **At deletes of a quarter, or a doubling; 20 s later, at a low priority** | A start reads up to half a snapshot of deltas, and 20 s of traffic. A storm's fold is still paid for, but later |

The old fold held the deltas' whole net effect in memory, which for a bulk load is every row. It now goes from the newest chunk to the oldest and holds only deletes, and so does a program that loads.

**A rebuilding reader that exited.** The guess had been that a fold replaced its snapshot. Tests showed two causes, both about the deltas after it: a reader that took over 10 s to load lost its hold on them,
and one whose copy stalled for 0.2 s turned to a copy that it knew to lack them.
