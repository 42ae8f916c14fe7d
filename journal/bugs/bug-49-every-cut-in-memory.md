# Bug 49: while the floor was held, every cut stayed in memory

**Found by.** The review of 0.2.0.

**How it showed.** With both copies of one program paused, each cut left 0.8 to 2 KB in a log server and 0.6 KB in a gateway.

**Cause.** Five things grew from the floor on: each cut's time and positions, in both; and in a log server, for each log, where each cut ends, which entries did not take
exactly one position, and a block of the archive's index for each checkpoint; and two samples a second of the cuts' ages.

**Fix.** The first three are a `PagedQueue` (`runtime/src/paged.rs`), whose ends are in memory and whose middle is in compressed pages on disk. Small records of an archive
share one block of its index, up to 32 KiB. There are at most 2,048 samples. To slow the cuts was no way out, as one a second is promised, and that is still without bound.

What still grows is the index of what is on disk: 40 bytes for 128 cuts, and about as much for each block of an archive or a stream. While a disk is full, pages stay in memory.

**Cost.** A gateway writes to its disk, without a sync, once in 128 cuts. A cut that is more than 1,024 behind takes a read of a page, and a search for a position there a few.
A log has up to four more open files once 256 cuts above the floor have moved it. No stored format or message changes.

**Tests.** `the_cuts_above_a_floor_that_is_held…` in `log/tests/logs/floor.rs`, `few_boundaries_are_in_memory…`, `the_records_of_many_checkpoints…`,
`a_long_retention_has_few_samples`, and those of `paged.rs`, which compare it with a plain queue. A cramped simulation has pages of two items.
