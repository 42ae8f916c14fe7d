# Bug 1039: a large delete killed the log servers

**How it showed.** Under `ulimit -d` of 600 MiB, a source held 500 MB of rows in 35 MiB of memory. Half a minute after one `clear`, all three log servers aborted, and again 20 s after each start.

**Found by** an independent test of the logs.

**The cause.** A stream's fold goes from the newest chunk to the oldest, and held each delete whole until it met its insert. Nothing bounded that, and the fold was due again after each start.

**The fix.** A fold holds 64 MiB of deletes. Beyond that, the rest of the relation goes into a [tally that spills](../a-tally-that-spills.md), which a program's load now uses too. If the disk has no room for that, the fold takes several passes.
The first cut of a gap deletes a stream's rows by the same fold. A cluster that 0.8.0 had left in this loop came back by the upgrade alone, with 181 MiB in each log server at most.

**The cost.** A fold that spills takes 11 to 15% more CPU, and room on the disk while it runs. Its snapshot is the same.

**What is left.** These still net rows in memory: the difference of a revision (`query/src/ingest/difference.rs`), a return (`program/src/returns.rs`), a rejoin (`stream/src/rejoin.rs`), and a source's rows at an earlier cut (`Effects::undone`).

**The tests.** `tests/system/memory/test_a_large_delete_kills_no_log_server.py`, and those of `fold.rs` and `spilling.rs`. One has a planted bug.
