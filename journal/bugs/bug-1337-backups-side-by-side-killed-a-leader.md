# Bug 1337: backups side by side killed a source's leader

**Found by** an independent test of the limits.

**How it showed.** Thirty backups at once, just after a write of 57 MB, made the leader abort under a limit of 2 GiB.

**The cause.** Each began its own replay at once, and each replay holds whole entries.

**The fix.** A log runs one replay for backups at a time. The others wait, as their gateways ask again anyway. The manual said that a 33rd backup is refused, and now says what happens: it takes the oldest one's pin.

**The cost.** Backups at once of a log without a recent checkpoint take their replays in turn.

**The test.** `tests/system/backups/test_backups_side_by_side_kill_no_log_server.py`.
