# Bug 221: a watch gave up though its last diff was acknowledged

**How it showed.** A subscriber acknowledged each diff, got a `progress` event, and was then out of reach for longer than the retention while its answer changed. The three clients and `cutwater watch --ack`
ended with `cursor_gone`, though `after=acked` worked. The quarantine agent threw its good cursor away for that, took a snapshot, and never heard of alarms that had come and gone within the retention.

**Found by.** A tester of the clients.

**The cause.** A watch resumes after its last event, and that was the `progress`. Only the acknowledged cursor outlasts the retention.

**The fix.** If a cursor that only progress has given is gone, each client tries that of its last snapshot or diff, or the one that the watch began with. The answers are the same there.
Progress that it has already passed is dropped, and a change among those cuts, which only a restore can bring, ends the watch with the first refusal.

A watch that began with `acked` and has had no diff does not fall back. Another subscriber may have acknowledged a later cursor meanwhile, and it would skip diffs. Its caller gets the refusal, and can ask for `acked` again.

**The cost.** One more request before a watch ends with `cursor_gone`.

**The test.** `tests/bugs/221_watch_outlasts_the_retention_after_progress.py` for Python, Rust and the agent, and the last one of TypeScript's `watch.test.ts`.

**A later attack.** A tester of the fix found that it missed a subscriber that acknowledges `progress` too, as `cutwater watch --ack --progress` does. A watch now also falls back to a later event that its own client has acknowledged
before it asked for the next. The test is `tests/bugs/221_watch_that_acknowledges_progress_goes_on.py`; Python's part has none.

**The fix had brought a wrong answer,** which another tester of the clients found. A watch also fell back from `progress` that a put-back had undone, so it raised nothing, and its positions went backwards.
A gateway now gives a cursor that has merely expired the `limit` `retention` or `history`, and a watch falls back only from such a one. So at a gateway of an earlier version it does not, as before.
The tests are `test_a_watch_goes_on_from_its_last_diff_…` in `tests/test_catching_up.py`, the last one of `watch.test.ts`, and `tests/bugs/by-hand/221_*.py`.

**What was left** was the watch that began with `acked`, and one whose `progress` is acknowledged later or by another client. The root is that a client guessed which cursor is acknowledged, which only the registry knows.

| option | why not |
|---|---|
| a response header that names the cursor for which `acked` stood | mends the first case alone, and keeps the logic in three clients |
| fall back to `acked` unless that is beyond the last event | wrong: if it is before the last diff, a merged diff repeats that one |
| **the client names the range in which its answers were the same, and the gateway falls back** | chosen. The clients lose their fallback and their record of acknowledgements, and it takes no second request |

That is the parameter `unchanged_since`. The gateway falls back only once both copies have refused the cursor, since a copy that has restarted may serve a cursor and lack the acknowledged answer before it.

**The agent.** A tester found that the quarantine agent then dropped its stored cursor though only later `progress` had been undone, and so could miss alarms. It now tries that cursor first:
`test_the_agent_keeps_its_cursor_if_only_later_progress_was_undone` in `tests/test_catching_up.py`.
