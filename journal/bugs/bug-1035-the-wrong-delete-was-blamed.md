# Bug 1035: `why --absent` blamed a delete that changed nothing

**Found by** an independent test of explanations.

**How it showed.** In one cut, one user deleted an absent row with a fact's key, and another deleted the fact. The first was named, with its `meta`.

**The cause.** The scan of the log matched deletes by the key alone.

**The fix.** A delete counts only if it has the very row. Two more faults of that scan are mended: an insert in a later cut wiped out what had been found, and an earlier window overruled a later one in which the fact had come back and gone again.

**The test.** `tests/system/causes/test_why_names_the_transaction_that_deleted_a_fact.py`.
