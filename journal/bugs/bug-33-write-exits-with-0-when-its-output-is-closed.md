# Bug 33: `write` exited with 0 when its output was closed

**Found by.** The review of 0.2.0.

**How it showed.** `cutwater write … | head -1` exited with 0, with most of its input unwritten.

**Cause.** `main` took a broken pipe for success, whatever the command. So `test` or `apply` could also stop half way, with 0.

**Fix.** `write` goes on when nobody reads its positions. Only the commands that do nothing but print take a broken pipe for success; any other fails.

**Cost.** None.

**Test.** `test_all_of_the_input_is_written_though_nobody_reads_the_positions` in `tests/test_loading.py`.

A later attack on the fix found that where a position cannot be printed for another reason, such as a full disk, the error did not say that later transactions may be written too. It does now.
