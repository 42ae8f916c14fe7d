# Bug 1100: two saved answers at one cut stopped a reader for good

**Found by** an independent test of subscriptions.

**How it showed.** A partial reader acknowledged the last cut before a second gap, while a tenant was behind. Once the quota `history` had taken its diffs, every attempt to resume got `503` after 30 s.

**Cause.** That cut has two saved answers: the acknowledged one, with a prefix that names who is behind, and the wait's. The registry gives the first whenever it has it. If that had been fetched before the second was saved, the evaluator asked again, and refused the bytes for their size without end.

**Fix.** `Query::set_fetched` tells by the size which of the two has come. The acknowledged one serves for both, and a wait's only for itself. It costs nothing.

**Tests.** `system/cursors/test_a_cursor_acknowledged_just_before_a_second_gap_resumes.py`.
