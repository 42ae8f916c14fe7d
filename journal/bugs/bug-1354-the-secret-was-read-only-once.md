# Bug 1354: a command read its secret only once

**Found by** an independent test of the clients and connectors.

**How it showed.** From the third round of a change of the secret, an archiver logged `401` for ever, and nothing was archived. Sinks and feeds kept the old secret too.

**The cause.** A command read `--secret-file` at its start.

**The fix.** Every command reads it for each request, as it does `--token-file`. While the file is missing or empty, or if it is a pipe, the last secret counts.

**The cost.** One small read for each request.

**The test.** `tests/system/clients/test_a_command_outlasts_a_change_of_the_secret.py`.
