# The tests that changed in version 0.7

Each change was read by someone who had not made it.

| test | what was wrong | now |
|---|---|---|
| `test_saved_files.py`, `files/src/tests.rs` | They asserted bugs 312 and 335. | They assert the refusals. |
| `test_loading.py` | Three tests replaced a relation from the doubtful line of bug 313, by the way. | Their file has a header. |
| `subscriptions/test_sinks.py` | It asserted the wrong record of bug 311. | It asserts the right one. |
| `causes/test_alone.py` | It filled the backlog by bug 329. | It fills it within the limit. The review found that no single write was refused any more, so that was added. |
| the tests, model, faults and two planted bugs of pairs | [Pairs](pairs.md) are gone. | The cases of safety are in `log/tests/logs/absence.rs`. |
| five tests that restart two log hosts beside a dead one | That now [waits](hosts-as-witnesses.md). | They run `do-without`, and assert what they did. |
| `a_watch_within_an_event_waits_for_a_busy_copy_but_not_for_ever` | Its event of 0.8 MB had come to fit the window of 1 MiB, so the copy could send all of it before the pause. It failed under 12 of 24 schedules of 0.6.0. A first guess, that the other copy was sending, was wrong. | The window is a quarter of that. It passes under 48 of 48. |
| `cut_off_beside_a_failure`, in `sim/src/edges.rs` | It needed a standby to answer before the leader found it silent, which nothing promises. It failed under 2 of 48 schedules of 0.6.0. | It waits for the answer, as it did with small buffers, and still needs the gap to begin after that. It passes under 48 of 48. |
| the reproduction of bug 263 | It raced with the rotation of the write-ahead log, and the new witnesses masked the bug. | It deletes their files, repeats after a rotation, and needs the log to be called damaged, as its review asked. That last form has not been reviewed. |

## With the fixes of the stops and the cursors

Each was judged by a tester who had not written it, unless that is said.

| test | change | verdict |
|---|---|---|
| the gateway's `…resumed_from_but_not_acknowledged`, and `sim/src/promises.rs` | An acknowledgement beyond `history` must succeed. | Stricter. The old form asserted bug 175. |
| `query/tests/query/registry.rs` | Two setups also stall the early evaluation. | As strict. |
| the registry's tests in `log` and `query` | They send `AcknowledgeCursor`. | They no longer exercise the old entry, which is still replayed. |
| `sim/src/supervisors.rs` | Misled spare hosts start afresh (bug 399). | As strict. The old form was wrong. |
| `sim/src/failures.rs`, `hunt/partial.py` | They excuse less. | Stricter. |
| `other_gaps.story`, `compacted.story` | One more subscription before the stop. | As strict. |
| `test_postgres_continuity.py` | Another trigger, as the old one was bug 408. | As strict. |
| `test_alone.py`, `test_stored_data.py`, `signal_host`, the test of bug 263 | As above. | As strict. That of 263 passed on 0.6.0 in 2 runs of 7, on a starved machine. |
| the engine's cross-check of tenants | The reference gets the query's own text, after seed 700951. | As strict. The old form compared another order of declarations. |
| `files/src/tests.rs` | Under `--header` a near name is an error again, and a second header in other letters warns. | Stricter. |
| `test_a_process_limit_a_held_floor_and_a_final_failure_are_served` | Its program overflows in place of running away, as a runaway is no longer replayed (bug 370). The assertions are the same. | As strict, but it no longer reaches a final failure through a replay. |

## With the fixes of the leads

| test | change | verdict |
|---|---|---|
| `test_columns_are_those_at_the_cursor.py` | It demanded `410`, and failed now and then on a right `200`. It takes either, and its two cursors have unlike columns. | The old form was wrong. The new one is stricter on the columns. |
| the control of bug 442 | It times the turn apart from the reload that follows. | The old form was wrong. As strict on the turn, and looser on the reload. |
| `engine/tests/language.rs`, and the audit's translation of ranges | They had bug 495. | As strict. |
| the test of bug 398, `sim/src/rebuilds.rs`, and that of bug 417's report | They follow the fixes of 398, 333 and 458. | As strict, or stricter. |
| `subsumption.rs` | It has its first limit again. | Stricter. |
| `the_join_from_one_row_is_shared_among_threads` | It compares CPU times within one run. | The old form was unsound under load. The new one is slightly weaker: threads that waste time would pass. |
| `hunt/consumers.py` | Its fault and check of pairs are gone. | Less strict, as that promise was withdrawn. |
