# Bug 421: a refused relation returned with `recover`

**Found by** an independent test of the operator's tools, in five of six random runs.

**How it showed.** After `recover`, a relation that only a refused revision had had could not be declared with other columns.

**The cause.** A source's log keeps the declaration of a staged relation. `recover` took all that a log has declared for lasting, unless its own network redefined it.

**The fix.** It also frees a relation without rows that neither its network nor any revision in force has had, by the latest catalog.

**The cost.** None.

**The test.** `tests/system/restore/test_a_refused_relation_does_not_return.py`.

**A test of the fix** found two more cases. A held source was passed over, and now counts if the relation has no rows before the hold or after it. A later revision in force counted the refused relation's hole among its own, and now a hole frees the name.
Both cases of `test_a_refused_relation_does_not_return_later.py` failed before that.
