# A tally that spills

## The problem
A fold, an audit and a recomputation each netted rows whole in memory ([1039](bugs/bug-1039-a-large-delete-killed-the-log-servers.md), [1045](bugs/bug-1045-an-audit-held-its-whole-input.md),
[1040](bugs/bug-1040-a-storm-killed-a-shard-for-good.md)). Only a program's load could spill.

## The options
1. **Give `Tally` itself a disk.** Most of its users look rows up one by one, are small, and cannot fail. All would have paid. Not built.
2. **Hold a hash of each delete.** That is not exact, and still grows with the rows. Not built.
3. **Fold in passes, each for some hashes.** It needs no room, but its time is the square of the deletes. It is kept for a disk without room, as a fold is what frees that.
4. **Move the load's buckets into `stream`, and take the fold's rows from their net effect.** Built first, and dropped before it was committed: rows came out in the order of their hashes, and the snapshot's chunks lost their dictionaries for good.
5. **The same, but a fold takes only a bit for each insert,** and reads its chunks again to filter them. **Taken.**

A snapshot of 10 million rows of three columns lost 5 million. These are the CPU times of a release build, in turn, with the files in memory, on a busy machine:

| | seconds | the new snapshot's rows, MB |
|---|---|---|
| all in memory, beside option 4 | 3.9, 3.9, 4.1 | 5.9 |
| option 4 | 4.3, 5.0, 4.0 | 38.4 |
| all in memory, beside option 5 | 3.4, 3.5, 3.6 | 5.9 |
| option 5 | 3.8, 3.9, 4.1 | 5.9 |

## What was built
`SpillingTally` holds lists as they come, and touches no row while they fit. Beyond its limit it divides them into 64 buckets in a file without a name, compressed.
The load had read a bucket that was too large several times over. It is now divided again, so the time grows with the logarithm.

Nothing on the way of an ordinary cut has changed, and a fold of up to 64 MiB of deletes does what it did.
