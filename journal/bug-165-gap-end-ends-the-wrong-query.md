# Bug 165: the end of a gap ended a query that had not grown

**How it showed.** Under `rows = 1000`, a query of 600 rows waited for a failed program, while another grew from 100 rows to 700. When the program was mended, the first was ended.

**Found by.** A tester of the fixes of queries.

**The cause.** A suspended query counted for nothing, so others could take its room. When it came back, all of it counted as growth.

**The fix.** What it needed when it left stays reserved. The commit with which it comes back takes that off its growth, and has one verdict, after all such queries have run.
With a verdict after each, one that has grown would be ended before another had shown that it has shrunk.

**The cost.** During a gap a query is ended for room that a waiting one might not have needed again. An evaluator that starts within a gap does not know what was reserved. If both copies do, the
verdict is the old one. The tenant as a whole is beyond its quota in either case.

**The test.** `a_suspended_query_keeps_its_room…` and `the_end_of_a_gap_is_judged_as_one_step…` in `crates/engine/tests/delta/rebuilds.rs`.

**A later attack.** A tester of the fixes of evaluators found three faults. The first two came with the fix.

- With the verdict put off, two queries that had grown in the gap filled the meter's ceiling, and it stopped a third that had not changed. Now there is a verdict after each, in which those
  yet to run count for nothing. If the others are too much even so, the one of them that has grown most must end in any case. Growth is kept until the last has run.
- A preview knew nothing of reserved room, and gave the whole quota both to the queries that would resume and to the others. Now all of a tenant's queries are in one engine, each over its views
  as of its last answer, and those behind a failed program are suspended there. That costs the preview a load of them, and of the registry at the cut before the gap.
- The texts that a query had made were not reserved, as they were freed only by a later sweep. They are now counted when it leaves, at the cost of one pass over the tenant's tables.

The tests are `tests/bugs/165_*.py`.

**Still open**, each with a script in `tests/bugs/open/165_*.py`. In the first two the tenant is beyond its quota, and the wrong query is ended.

- Reservations are only in memory, so they are lost if both copies start within a gap. They would have to be recorded in the registry, as work is. That has not been tried.
- A query's copies of rows of public views are not reserved. They are evicted when the step ends, together with those that other queries have stopped reading, and nothing says whose each was.
- Once the cut before the gap is gone, a preview knows only the saved answer of a waiting query, and reserves its rows alone. It would need the same record.
