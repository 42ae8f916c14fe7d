# Bug 1172: a large round integer became a double

**Found by** an independent test of the fixes to the clients and commands.

**How it showed.** Python read 10^23 in a `json` column as a `float` that was not equal to it. TypeScript read a `number` that it then refused to write.

**The cause.** The canonical form is `1e+23`. Both clients asked only whether a double prints as that text.

**The fix.** In a source's rows, Python reads an integer as a `float` only if that has its very value. TypeScript reads every number from 2^53 on as a `bigint` or a `LongNumber`, however it is spelt. A first version did so in a `meta` too, and the test of bug 303 caught that: a `meta` is not made canonical, so an exponent there means a double.

**The cost.** A double such as `1e23` that a program has written to a `json` column comes back as an `int` or a `LongNumber`, as the text does not say which was meant.

**The test.** `tests/system/clients/test_a_large_round_integer_is_read_as_it_was_written.py`.
