# Bug 1271: a release took the pin of the diff before

**Found by** random releases, pauses and restarts, in the search for [bug 1270](bug-1270-a-test-read-the-diff-that-it-waited-to-lose.md).

**How it showed.** A reader acknowledged a released diff over a retention late, and got `410`, as a later diff had been released meanwhile. A higher `hold_above` did the same.

**The cause.** A subscription kept the pins of only the last diff that it had let go, since each pin takes room in `saved_answers` from acknowledged cursors.

**The fix.** It keeps those of the last eight, as many as it remembers releases. All but the last are *spare*: when an answer does not fit its tenant's quota or the logs, they go first, the earliest first. So they cost no other cursor its answer.

**The cost.** A reader that never acknowledges has up to seven more answers of each query saved. Holds are logged by a new action, so that those of format 12 keep their effect.

**The tests.** `tests/system/subscriptions/test_a_released_diff_can_be_acknowledged_after_later_releases.py`, and `the_answers_of_earlier_released_diffs_give_way_to_any_other`, which has a planted bug.
