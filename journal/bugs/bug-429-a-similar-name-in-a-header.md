# Bug 429: a header with `done` was refused as a misspelling of `zone`

**Found by** an independent test of the clients and connectors.

**How it showed.** No flag loaded a file that lacked a column with a default, and had another of a similar name.

**The cause.** The guess of bug 335 could not be overruled.

**The fix.** `--header --other-column done` settles it, and the error says so. No measure of likeness tells `rank` from a misspelt `rack`.
At first `--header` alone did. That gave a true misspelling the default in silence, which was bug 335 again.

**The cost.** One more flag.

**The test.** `tests/system/files/test_header_lets_no_markup_replace_a_relation.py`. It fails without the fix.
