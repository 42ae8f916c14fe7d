# Chunks of one tenant

## The problem
A recursion makes its rows with the tenants mixed. Each was coded into a chunk, coded again when the program divided that by shard, and once more, or made plain, when the evaluator divided it by tenant.
That dividing lies on the path of a storm: no tenant can begin before it has ended.

## What was tried
- **Grouping.** A program sorts a large result by the column of its view's tenant, and ends each chunk with that tenant's rows. As few as 32 are then worth a chunk. Both divisions are copies.
  A result whose tenants are already in long runs is left as it is, and so is one that no view shows.
- **Sampling.** A list is compressed only if four samples of it shrink by a quarter. This is in 0a16fc59, and e3f14109 removes it.

These are CPU seconds on one thread, for the storm and its restore, at a quarter of each workload's size. The four variants ran side by side, once, on a busy machine, so differences under a quarter mean little. All outputs and answers had equal digests.

| | before | sampling | **grouping** | both |
|---|---|---|---|---|
| `freight`: programs | 1.14, 0.72 | 1.01, 0.55 | 0.89, 0.74 | 0.80, 0.44 |
| unpacking and dividing | 0.73, 0.19 | 0.43, 0.14 | 0.16, 0.08 | 0.08, 0.03 |
| MB sent | 76 | 100 | 69 | 89 |
| `ledger`: programs | 0.47, 0.42 | 0.53, 0.38 | 0.62, 0.45 | 0.42, 0.32 |
| unpacking and dividing | 0.07, 0.06 | 0.07, 0.06 | 0.04, 0.02 | 0.03, 0.02 |
| MB sent | 8 | 13 | 9 | 12 |
| `estate`: programs | 0.48, 0.37 | 0.53, 0.47 | 0.54, 0.41 | 0.63, 0.49 |
| unpacking and dividing | 0.10, 0.12 | 0.11, 0.13 | 0.05, 0.05 | 0.05, 0.07 |
| MB sent | 22 | 26 | 15 | 19 |

Grouping at least halves the dividing. The programs of `ledger` and `estate` may pay for that with a tenth to a third more, but they run side by side, and the dividing waits for the last of them.
Sampling gains only where names are long and random, and has a fifth to three fifths more bytes cross the network and reach the disk.

## Not built
Dividing and staging a view's chunks as they come. What is left to overlap is under 0.1 s for each evaluator at full size, by these figures, on up to eight threads.
