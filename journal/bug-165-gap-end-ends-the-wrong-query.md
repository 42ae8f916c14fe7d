# Bug 165: the end of a gap ended a query that had not grown

**How it showed.** Under `rows = 1000`, a query of 600 rows waited for a failed program, while another grew from 100 rows to 700. When the program was mended, the first was ended.

**Found by.** A tester of the fixes of queries.

**The cause.** A suspended query counted for nothing, so others could take its room. When it came back, all of it counted as growth.

**Two fixes, which were undone.** 05f6771 kept reserved what a query had needed when it left. A tester found that this could end a third query which had not changed, that previews knew nothing of it, and that texts were not reserved.
fbee767 and 940e86f mended those. A second tester then found that texts which two queries share counted twice, so that a tenant *within* its quotas lost a query, and three wrong previews.

The old bug ends the wrong query only of a tenant that is beyond its quota, and so must lose one. That is less, so all three commits are undone, and **the bug is open**.
A sound fix needs a record in the registry of what each query had, and a rule for what queries share.

**The cost.** None.

**The test.** `tests/bugs/open/165_*.py` are expected to fail. `tests/bugs/165_end_of_a_gap_starves_a_steady_query.py` guards against the first of those attempts.
