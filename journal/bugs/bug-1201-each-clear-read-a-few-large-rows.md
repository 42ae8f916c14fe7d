# Bug 1201: each `clear` read a few large rows

**How it showed.** Sixteen rows of 1 MB shared their first three columns. One write with 20,000 clears by four columns, which matched none, stopped its source for minutes. With 17 such rows it took 0.1 s.
It is what remained of bug 1042.

**Found by** an independent test of that fix.

**The cause.** A group of up to 16 rows was never refined, whatever their size. So each scope read and checked all of them anew.

**The fix.** A group is also refined if the blocks of its rows come to more than 64 KiB. Their sizes are known without a read.

**The cost.** Such a group has the further entries of any refined one.

**The test.** `test_a_scope_does_not_pay_for_a_few_large_rows` in `tests/system/reads/test_a_scope_costs_only_its_own_rows.py` counts the bytes that are read.
