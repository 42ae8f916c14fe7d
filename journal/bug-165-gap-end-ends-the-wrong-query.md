# Bug 165: the end of a gap ended a query that had not grown

**How it showed.** Under `rows = 1000`, a query of 600 rows waited for a failed program, while another grew from 100 rows to 700. When the program was mended, the first was ended.

**Found by.** A tester of the fixes of queries.

**The cause.** A suspended query counted for nothing, so others could take its room. When it came back, all of it counted as growth.

**The fix.** What it needed when it left stays reserved. The commit with which it comes back takes that off its growth, and has one verdict, after all such queries have run.
With a verdict after each, one that has grown would be ended before another had shown that it has shrunk.

**The cost.** During a gap a query is ended for room that a waiting one might not have needed again. An evaluator that starts within a gap does not know what was reserved. If both copies do, the
verdict is the old one. The tenant as a whole is beyond its quota in either case.

**The test.** `a_suspended_query_keeps_its_room…` and `the_end_of_a_gap_is_judged_as_one_step…` in `crates/engine/tests/delta/rebuilds.rs`.
