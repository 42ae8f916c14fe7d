# Bug 1064: a log server kept a mark of damage from before it had logs

**Found by.** The simulation, with seed 27011128393 and `--hosts --log-moves`, and then an independent test of the logs.

**How it showed.** A new server found its empty write-ahead log damaged. Much later the power failed and a mate lost its disk, and all log servers waited for good.

**Cause.** The marks `refilling.*` were removed only if some log was in doubt, and a server without logs has none. Each later start took the mark for damage to all the logs that it had by then. An outdated folder without logs got the same mark.

**Fix.** A server removes its marks whenever it has caught up, whoever left them.

**Cost.** One more listing of the folder at each start.

**Test.** `tests/system/hosts/test_a_log_server_that_was_damaged_without_logs_is_sound_later.py`.
