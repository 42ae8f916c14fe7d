# Bug 1103: a query that broke later ended a replay

**Found by** an independent test of subscriptions.

**How it showed.** A subscription with `hold_above` had a merged diff, and later a revision broke one of its queries. Every replay from `acked` ended with `cursor_gone`.

**Cause.** For any snapshot, the gateway passed over each span with a query that has since failed for good, and the evaluator refused those. So the snapshot in place of the merged diff was of a later cut.

**Fix.** Only a snapshot of the present does so. One at a cut is served wherever a diff to that cut is: up to the query's last answer. That answer is recomputed.

**Tests.** `system/subscriptions/test_a_replay_passes_a_merged_diff_before_a_broken_query.py`.
