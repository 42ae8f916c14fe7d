# Diffs that outlive the process

**The problem.** An evaluator emptied its disk at each start, and replayed from the floor: 1.1 s when young, 36 s after twelve minutes. Its spool had 40 bytes of memory for each block, and with many queries a block
was one diff. That came to 3 GB an hour at 25,000 diffs a second.

| where the diffs go | why not, or why |
|---|---|
| One log in the order of cuts, or one for each tenant | A resume wants a few queries of a tenant that may have a million |
| A chain of blocks for each query, with skip pointers | Nothing is merged. But each diff is a random read, nothing compresses, and reclaiming trimmed diffs rewrites every pointer |
| An embedded database | Its threads and files would be outside the simulation |
| **Sorted runs, merged with their neighbours in time** | One pointer in memory for 512 blocks. The floor removes whole files. A diff is written three or four times |

The quota `history` needs each query's size up to any cut, and a floor that rises must not read the disk for a million queries. So a query has a few *spans* in memory, and sizes within one are interpolated.

Blocks first had 16 kB, and an allocation for each entry. Ten thousand watches that were seconds behind then caught up at only 12,000 diffs a second on starved cores. One change to 400,000 answers took 21 s in place of 3, 85% of it in decoding blocks.
They now have 4 kB or 32 entries, which share one buffer. That left 11.7 s on a busy machine. We guessed, without a profile, that the rest was the search of a storm's many runs, and had each query remember its latest flush.
Two single runs then took 9.6 s and about 4.6 s, under other loads, so that gain is not established, and **the 3 s of version 0.5.0 are not reached.** The profile is now flat: looking up queries, and decompressing and decoding a block for each diff.
What is left to try is not to flush a burst while watches are still sending it.

**The manifest's cut.** A cut for each tenant would spare the others when one is slow, but each would need the views at its own cut. So there is one, which all have passed. Nothing is stopped for it:
what a tenant knew at that cut is worked out from what it knows now. That fails only for a query that has come out of a gap since, and then the next checkpoint is taken instead.

**No digests.** The plan had a digest of each answer, to catch files that are whole but wrong. That would hash every diff on the way to its subscriber, and a mismatch would show only after old diffs had been sent.
Runs have random names and checksums, so the wrong files left are those of another history or of other gaps. The manifest is checked for those two directly.

**What is easy to miss.** A query's `since` used to be no earlier than its start, so a read at `since` waited for its tenant to load. With kept diffs it would have read an empty answer. A query that has failed has lost its diffs,
so no manifest is written until the registry has logged that. And a flush is now a job, so with a disk that hangs the node goes on sending heartbeats. A tenant that waited for the flush would never have been left for the other copy, so it waits half a second at most.

**Not done.** A copy without a disk replays, and does not copy its sibling's runs.
