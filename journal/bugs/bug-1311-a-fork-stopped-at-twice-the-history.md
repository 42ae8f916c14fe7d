# Bug 1311: a fork stopped at twice the quota `history`

**Found by** an independent test. 0.8.0 has it too.

**How it showed.** While a program was paused, a tenant's queries that did not read it stopped too, without a notice, once their diffs came to twice its quota `history`.

**The cause.** Only diffs up to the tenant's own cut were trimmed. So a fork was dropped when the history had no more room, and no new one was made.

**The fix.** The diffs that a fork has made ahead have the quota once more, and the oldest of them are trimmed. A cursor there is recomputed, as after any trim. So a query's history may now begin beyond its tenant's cut, which took three rules:

- A diff that has been trimmed is not recorded when the tenant, or a later fork, makes it again. A watch would follow some of those and miss the rest.
- A read that was waiting is served as of the tenant's cut, and not as of the history's beginning.
- The trim waits for no pin beyond the tenant's cut. That answer is recomputed.

**The cost.** A watch of both kinds of query gets one merged diff for such a lag, where it used to get every diff, and none of its snapshots is served until the lag ends. If the lag has also outlasted the retention, its cursor may expire unless it is acknowledged, as that of any reader beyond the quota.
A recomputation for the operator waits for the lag's end, and so does an operator's reader that has fallen behind the quota.

**The tests.** `tests/system/history/test_a_query_that_reads_no_lagging_view_goes_on_beyond_the_history.py`, two stories in `crates/query/tests/query/forks.rs`, and `the_same_holds_while_the_diffs_of_forks_are_trimmed` in `random.rs`, with two planted bugs.
