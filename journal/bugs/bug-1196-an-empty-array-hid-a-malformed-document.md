# Bug 1196: an empty array hid a malformed document from a negation

**Found by** an independent test of the fixes to the language.

**How it showed.** `json_each(a, "/x") != json_each(b, "/x")` held where `b` was cut off, if the array of `a` was empty.

**The cause.** One count looked for the faults of all generators, over their product. That has no way if one is empty, and each way has only its first fault. The interpreter of the tests took the same product.

**The fix.** Each operand gets a count of its own, and so does each of several arguments that generate. What is within a `coalesce` is still judged by the value of that. The interpreter now looks at every part.

**The cost.** A count for each such part.

**The test.** `tests/system/language/test_a_negation_sees_a_malformed_document_beside_an_empty_one.py`, and `engine/tests/delta/syntax/`.
