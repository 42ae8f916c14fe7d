# Bug 419: `ask` at an earlier revision was refused

**Found by** an independent test of the operator's tools.

**How it showed.** `ask --at` and `suppose`, at a cursor within the retention, were refused if a later revision had removed the view, the source or the relation.

**The cause.** The gateway checked the question by the present network, though the examiner answers by that of the cut.

**The fix.** The operator's questions are checked by the cut's revision. The finder expected the same for tenants. Theirs are still refused, on purpose: an operator who removes or hides a view that leaks would otherwise leave it open to new queries for the whole retention.

**The cost.** None.

**The test.** `tests/system/revisions/test_ask_at_an_earlier_revision.py`.

**A test of the fix** found that a tenant could ask at an earlier cursor for all rows of a view that had since been given a `tenant_column`. That is now refused. It also found [bug 440](bug-440-suppose-omits-a-broken-query.md), which the fix had widened, and with whose fix `suppose` goes by the cut's network too.
