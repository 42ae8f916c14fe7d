# A large result is compressed, and divided by shard, where it is made

> **Partly replaced.** Large results now travel as [dictionary-coded columns](columnar-chunks.md).

## The problem
Once [large steps wrote in parallel](parallel-writes.md), the deep storm still took 1.5 s and its restore 2.0 s, at scale 0.05 with the bank at full size.
Samples of every process showed each program's own thread busy for 0.25 to 0.4 s at each hop. It wrote 85 MB to its disk, read that back for each reader that
had fallen behind, checksummed it and sent it, to as many as three. The last program also sieved every row once for each shard. The profile was copies,
checksums and socket buffers, and none of them was more than a fifth.

## The options
- **Fewer copies** in the shell: perhaps a third of that thread's time, going by the profile. Not built.
- **Rows that refer to the row before** would shrink the bytes, but a list could no longer be split or filtered anywhere. Not built.
- **LZ4 for each chunk**, made and undone on the evaluator's threads. All that the node's own thread does shrinks together, and so do the disk and the network.
  Built. The same pass divides a view's rows by shard and labels each chunk, so the sieve has nothing to read. Small results stay plain, and pay one byte.

## What was measured
`bench/run --batch 1000 --storm` at scale 1 for 14 s, on 32 idle cores, without the oracle. One run each, on one workload; the first two were under `perf`.

| | storm / restore | p99 of other tenants meanwhile | peak MiB |
|---|---|---|---|
| compressed, with credit counted in plain bytes | 1.45 / 1.93 s | 53 ms | 8,278 |
| credit in compressed bytes; longer turns of decoding; spare copies and evaluators as changed for the wide storm | 1.25 / 1.51 s | 42 ms | 8,333 |
| the same, with the last changes to the engine | 1.39 / 1.58 s | 43 ms | 8,694 |

The second line has several changes, which were not timed apart. 0eeeddd took 1.6 / 2.4 to 2.9 s in earlier runs; its run in turn with the last line did not finish
in the time allowed. A zone's own thread went from about 470 to 200 ms in the restore.

## What failed
A block of deltas was first weighed by its length on disk when deciding whether to compact. Deleting a whole snapshot can compress to less than a sixteenth of it, and
the snapshot then stayed for ever. A test of compaction caught that. A block now records the plain size of its rows.

## What is left
- The restore has little slack against a quarter of the peer's storm, 1.6 s. No stage stands out: each program adds 0.2 to 0.3 s, the tenant's turn 0.35 s, and the diff's
  way to the client 0.2 s.
- A query evaluator decompresses on its own thread. Logs, compacted snapshots and the dataflow evaluator's results are not compressed.
- The first part of a step that a small input starts runs on the node's own thread, and so at full priority in a spare copy too.
