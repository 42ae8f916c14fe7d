# Bug 1102: the release of a merged diff freed larger diffs

**Found by** an independent test of subscriptions.

**How it showed.** A producer cleared 1,000 rows and wrote them again, with ten more. The merged diff of ten rows was released. A second reader then got the delete of 1,000, and so did the same reader from evaluators that had the single diffs again.
A release also reached back over all plain diffs that its reader had had, so that their sum could come with no notice.

**Cause.** A release was a range of cuts, and every event within it went. But a merged diff shows only a net change.

**Fix.** A release names one diff. That may begin earlier only by cuts at which its reader had nothing but progress, so it has the same rows. Only a cursor of no held diff still releases a range.
For the released diff to reach a reader that resumes, the evaluator makes its events fit. A merged diff stops where a released one begins, and a reader at the beginning of a released merged diff gets that, though its parts are there.

| option | why not |
|---|---|
| Keep the range, and let no more rows go than were shown | A part with fewer rows is still another diff: 900 deletes within a merged diff of 1,000 inserts. |
| Let the diff go with up to `hold_above` more rows, for what its reader had had | More goes than was shown, and a count does not say which rows those are. |
| Only the exact ends, with no stop before them | A reader that had not acknowledged one small diff is held again. |

Only the chosen design was built.

**Cost.** Format 13 has the action `ReleaseOnly`. Stored releases keep their ranges. The stop before a released diff may take one more recomputation, and if the floor has passed that cut, the longer diff is held and needs its own release.
Releases in a row no longer join into one range, so a replay over more than eight is held again at the earliest.

**Tests.** `system/subscriptions/test_a_release_frees_only_the_diff_that_it_names.py`; the unit tests of `registry/src/holds.rs`; the simulation's `nothing_gets_round_a_hold_in_a_replay`.
