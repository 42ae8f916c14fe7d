# Bug 438: TypeScript could not read a row with millions of escapes

**Found by** an independent test of the fix of bug 411.

**How it showed.** An answer with one row of six million quotes made the client throw.

**The cause.** The regular expression that found rows kept a place to backtrack to for each escape, and V8 limits that stack.

**The fix.** A plain loop finds the rows.

**The cost.** None that is known. Its speed was not measured.

**The test.** `tests/system/clients/test_typescript_reads_a_row_with_many_escapes.py`. It fails without the fix.
