# Bug 498: `show` printed a symbol that was read back as another

**Found by** an independent test of the operator's tools.

**How it showed.** `show` and then `write --replace` dropped a U+FEFF from the start of the first symbol.

**The cause.** At the start of a file that is a byte order mark. At the start of a later line it is refused.

**The fix.** `show` refuses such a row and points to `--json`, as it does for a tab.

**The cost.** None.

**The test.** `tests/system/files/test_show_prints_no_symbol_that_reads_as_another.py`. It failed before the fix, and passes with it.
