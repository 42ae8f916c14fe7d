# Bug 1370: a reboot beside a dead host stops a log (open)

**Found by** following the runbooks. It was long listed without a number.

**How it shows.** One of a log's hosts is dead, and a second reboots before the first one's server has moved. On three hosts it never moves. The log takes no write until the first is back, or an empty machine has its name.
If the second stays down too, there is no majority, and some writes may be on no disk that is left.

**The cause.** A reboot erases the [note](../resuming-by-a-note.md), so the server needs both mates.

**No rule is safe.** Let A and C commit a write while B is cut off. A's volume goes back, A reboots, and C falls silent. One disk has gone back, which must lose nothing. To A and B this is a reboot beside a dead C, bit for bit. So they must wait in both runs.

| tried | result |
|---|---|
| The arbiter of [bug 1061](bug-1061-a-note-named-the-mate-that-died.md) vouches for the folder. | It does not know how far that should reach. The model loses the write in five steps. It would have to hear of each batch before that is acknowledged, which makes it a fourth replica, and three hosts have none. |
| A clean stop leaves the note on disk. | A snapshot of the volume then counts as one with the memory, which [loses a write](../resuming-by-a-note.md#why-no-note-outlasts-a-boot) beside a machine that was replaced under its name. An arbiter is no help, as a start beside both mates does not pass it. Nor would it cover a loss of power. |
| A and B agree to shut C out. | That was [pairs](../pairs.md). B and C could then not go on without A. |

**The tests.** `tests/system/hosts/test_a_reboot_beside_a_dead_host.py` is expected to fail. `a_server_that_has_rebooted_may_not_go_on_by_the_word_of_one_mate` in `log/tests/fence_model.rs` is the counterexample.
