# Bug 1042: each `clear` read its whole group

**How it showed.** A relation had 300,000 rows that shared their first three columns. One write with 5,000 clears by four columns stopped its source for minutes, and again after a restart.

**Found by** an independent test of the logs.

**The cause.** The index has three columns, so each scope with more read and compared all rows that share those. A read by four columns did the same.

**The options.**

1. Gather the clears of one transaction, and read each group once. The same clears in a transaction or a write each, and the reads, would cost as before. Not built.
2. Index every column of every row. That takes memory from all sources for the sake of few. Not built.
3. **Refine a group when a scope first needs that.** Its rows get a further entry, for the three columns among which that scope ends, and keep it until the group is empty. **Taken.**

The index changes no result, as each row is still read and compared. So entries that are in a log keep their effect, and replicas need not have refined the same groups.
A source that 0.8.0 was stuck in, with 20,000 such clears, took a write 1.2 s after it was started with this build.

**The cost.** One more entry of 16 bytes in a tree, for each row of a refined group and each level. The first such scope after a start reads its group, as each did before.

**The tests.** `tests/system/reads/test_a_scope_costs_only_its_own_rows.py` counts the bytes that are read. `a_scope_of_any_length_reads_only_its_own_rows_while_they_change` compares with a set, and has a planted bug.
