# Bug 293: a constant was taken for a placeholder

**Who found it.** An independent test of the queries.

**How it showed.** With no fault. Once four queries had one shape, a constant such as `"$0"` that they all shared became another of their constants. Rows vanished from live answers or, in a head, were invented.

**The cause.** A template had the symbol `"$N"` in hole N. A shared plan first filled in the constants that all members have in common, and then looked for the placeholders that were left.
A number's placeholder was a hash of the shape plus N, which a constant could equal too.

**The fix.** A placeholder is a variant of `Constant`, which no text can spell. The parser is told where the holes are. Marking the parameters before filling would have mended this one place, and left the
compiler free to compute with a placeholder as if it were a value. Now a test such as `0 <= w` proves nothing about a recursion in a template, so the special case for that is gone. It costs nothing.

**The same mistake elsewhere.** Whether a query follows the clock was decided by a search of its text, which did not skip U+FEFF as the lexer does. It now asks the lexer.
The names that planning gives have a `#`, and the clock's has parentheses, neither of which a declared name can have. The literals of a query are kept on separate lines, and the lexer lets none have a line break.

**The tests.** `test_a_constant_that_queries_have_in_common_means_itself` in `tests/system/quotas/test_shapes.py`. The cross-check of the evaluators also runs random programs whose symbols are spelt like all of those.
