# Bug 432: `reseal` failed on a host without log servers

**Found by** an independent test of the operator's tools.

**How it showed.** The procedure for moving all hosts says to run `cutwater reseal` on each copy. On a host without a log server that exited with 1.

**The cause.** A folder without logs was taken for a mistaken `--data`.

**The fix.** It succeeds, and says that nothing needs a seal, if the folder's own catalog gives its host no log server. Any other folder without logs is still refused. That costs nothing.

**The test.** `test_reseal_succeeds_on_a_host_that_has_no_log_server_but_not_on_one_that_has_lost_its_folder` in `tests/system/history/test_gone_back.py`. It failed before the fix.
