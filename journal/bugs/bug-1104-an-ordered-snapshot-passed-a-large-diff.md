# Bug 1104: an ordered snapshot passed a later large diff

**Found by** an independent test of subscriptions.

**How it showed.** A snapshot was ordered, a producer cleared 1,000 rows, and a revision broke another query. The reader got a snapshot without the rows, and no notice.

**Cause.** As in [bug 1103](bug-1103-a-broken-query-ended-a-replay.md), the snapshot was of a later cut. The gateway noticed that only in a replay. An order within a gap passed all that came until the gap's end, and one just above the floor all up to where that was held for its reader.

**Fix.** With `hold_above` the gateway passes on no snapshot of another cut than it has asked for, whatever the reason. The order then lapses: a reader with a cursor goes on with its diffs, and `after=resnapshot` is `410`. To refuse the first kind of reader too would have ended a valid cursor.
The fixes of bugs 1101 and 1103 let the snapshot be served at its cut in most such cases.

**Cost.** With `hold_above`, an order that comes while the subscription waits has to be repeated afterwards. Until a later cursor is acknowledged, each stream from before it has one snapshot computed in vain.

**Tests.** `system/subscriptions/test_an_ordered_snapshot_passes_no_later_large_diff.py`; the simulation's `nothing_gets_round_a_hold_in_a_replay`, with the planted bug `an-ordered-snapshot-of-a-later-cut`.
