# Bug 1043: slow reads filled the disk

**How it showed.** A source had 37 MB of rows, and a poller kept reloading one tenant's. Another tenant began a slow read of its own after each reload. Those kept over a gigabyte, and all writes got `503`.

**Found by** an independent test of the logs.

**The cause.** A read froze all of the heap's files, for as long as a page was asked for once a minute. Only the number of reads was limited.

**The fix.** A read keeps only the files that it has yet to read. That alone bounds nothing, as a tenant's rows lie among the others'. So once a second the server looks at what reads *pin*: the files that the heap has dropped.

- Together they may pin 64 MiB more than the largest. So one read of any size goes through, and the account that pins most loses its oldest read.
- Their lists of rows, in memory, may likewise come to 512 MiB more than the longest.
- A read pins no file after an hour, or while the disk is below its watermark.

To copy a slow read's rows aside was considered. That makes each smaller, but 256 of them would still need the limit.

**The cost.** A read can now be broken off for that, which its client sees as it does a change of leader. Of two slow reads that each pin another large copy of a source, one goes.

**The tests.** `tests/system/reads/test_a_slow_read_delays_only_itself.py`, the test of `row_reads.rs`, and `a_selection_pins_only_the_dropped_files_that_it_has_yet_to_read`.
