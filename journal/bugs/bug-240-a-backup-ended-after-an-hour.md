# Bug 240: a backup with the secret failed if it took over an hour

**How it showed.** It was broken off, and the command asked whether the cluster was up. Nothing wrong was saved.

**Found by.** A tester of the operator's tools, who set the command's clock back.

**The cause.** The command signed a token for one hour, and a response ends with its token.

**The fix.** A backup's token lasts a day. For a longer one, give `--token`.

**The cost.** That token of the operator is good for a day, should somebody read it on its way.

**The test.** `test_a_backup_signs_a_token_that_outlasts_hours_of_it` in `tests/test_doubt.py`, and `tests/bugs/by-hand/240_*.py`.
