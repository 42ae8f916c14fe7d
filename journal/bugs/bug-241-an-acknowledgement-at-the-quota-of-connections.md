# Bug 241: `cutwater watch --ack` ended when its tenant was at `connections` for a moment

**How it showed.** The event was printed and not acknowledged, and the command exited with 1.

**Found by.** A tester of the clients.

**The cause.** An acknowledgement needs a second connection, and only the quota `requests` was waited out.

**The fix.** Both are.

**The cost.** None.

**The test.** `test_the_command_waits_out_a_quota_to_acknowledge` in `tests/test_catching_up.py`, and `tests/bugs/by-hand/241_*.py`.

**A fault of that fix.** A tester found that the command then waited for ever, without a word, if streams held all of the connections. After 3 s it now closes its own stream, and resumes it once it has acknowledged.
Another tester found that it then took only one event in 3 s, and so fell behind the retention. So it now goes on for 3 s without acknowledging. See `tests/bugs/241_*.py`, and `by-hand/241_a_watch_keeps_up_*.py`.
