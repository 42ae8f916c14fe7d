# Bug 84: the floor overtook a reader that resumed from an acknowledged cursor

**Found by.** The review of 0.2.0.

**How it showed.** A client that needed more than a tenth of the retention for its merged diff was cut off, and the id of that diff answered `410`.

**The cause.** The merged diff ends at the floor. The floor's next step dropped the diffs after it at the evaluator, and their cuts at the gateway.

**The fix.** Both keep what an open watch has yet to send: the evaluator its diffs, and the gateway its cuts and revisions. The floor itself is not held, so a slow reader
delays nobody. If the history is at its quota, and so loses its oldest diffs every second, the merged diff ends at the present instead.

**The cost.** Disk at the evaluator, within the tenant's `history`, where these diffs go first; and at the gateway, up to 2²⁰ cuts. Below the floor such a watch
lives only as long as its stream and its copy of the evaluator. After that the client resumes from the acknowledged cursor again.

**The test.** `the_floor_does_not_overtake_a_reader_that_takes_long_over_its_merged_diff` in `crates/gateway/tests/gateway/cursors.rs`.

**A later attack on the fix** found that a client which acknowledges each event was still stranded: the stream goes on below the floor, but its ids answer `410`.
`cutwater watch --ack` ended there, and the quarantine agent skipped to a snapshot. Both now go on until an id is taken, as `tests/test_catching_up.py` shows.

**The second fix.** Such an id could not be acknowledged, nor resumed from by a new stream. To take it unsaved would put a cursor that one restart loses in place of a good one. To save it
first would write the whole answer for each event. So the floor is now held for such a reader (`log/src/cutter/floor.rs`). Its gateway asks the cut log's leader for a hold, and the merged diff ends
at that cut, which no seal has passed. For `tenant_lag` its reports renew the hold at each event that it sends. A hold lasts one retention, so these ids last as long as those of a live stream.

A hold begins where the floor is due, and not where it is. Otherwise readers that overlap would hold it for good or, under a common limit, the later ones would get no time.

**Its cost.** Format 8, and one more request when such a watch opens. The floor may trail by two retentions and `tenant_lag`, with the disk and the longer replay that this takes.
A reader that is still behind after that has ids that are older than the retention, and goes on by the first fix. So does one whose hold is lost with the cut log's leader in the second before the gateway's next report.

**Its tests.** `a_merged_diff_that_took_long_to_read_can_be_acknowledged`, and the three after it.

**A later attack on the second fix**, by a tester of the fixes of evaluators, restarted the log servers, all at once or one by one. The id of a merged diff then answered `410` after half a retention.
Holds were only in memory, while the cuts' ages were recovered from disk, so the floor jumped. And a gateway reported each hold once, so a replica that was down never heard of it.

**The third fix.** Holds are in the file of the ages and run by its clock, and that file is synced for them on another thread. A gateway reports a new hold at once, and each of its reports repeats the earliest one with the time
that it has left. The replicas report their earliest too, in case the gateway has restarted. A repetition renews no hold, so the floor's bound is as before, but for up to four seconds by which they overlap.

**Its cost.** A sync about once a second for each gateway, while a subscriber catches up. `Reply::FloorHeld` and the file gain a field and a record, in format 8. Time for which a log server is down does not count against a hold.
The report of a new hold is sent before the merged diff is asked for, but that does not wait for the replicas to have synced it.

**Its tests.** `tests/bugs/084_restart_of_the_logs_voids_a_merged_diff.py`, and the three that use `check_that_a_hold_outlasts`.

**A reviewer** saw that the leader ignores a replica's hold which the floor has passed, as one may have that was down for long, and that such a hold hid the replica's later ones. It now reports the earliest that the floor
has not passed. That matters only if the leader has missed the later hold, its gateway has restarted, and the third replica is away. The test is `a_hold_that_the_floor_has_passed_does_not_hide_a_later_one`.
