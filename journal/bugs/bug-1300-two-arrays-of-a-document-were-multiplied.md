# Bug 1300: two arrays of a document were multiplied

**Found by** an independent test of the fixes. It came with the fix of [1049](bug-1049-a-document-was-parsed-for-each-row.md), and was never released.

**How it showed.** `o(t, u, g) :- page(t, d), u = json_text(json_each(d, "/Users"), "/id"), flagged(t, u, g), g = json_text(json_each(d, "/Groups"), "/id")`, with 4,000 users, 4,000 groups and one row of `flagged`.
A query that 0.8.0 served failed for a quota, and a program for `memory`.

**The cause.** The rewrite put every generator that follows from the document's row into one relation, also those that the join reaches only behind another atom. That made 16 million rows.

**The fix.** The rewrite is undone. One relation for each array would have mended this case, but would still store elements that the join only passes through.

**The cost.** 1049 and 1050 were open again, until they were mended [below the rules](../joins-on-computed-values.md).

**The test.** `tests/system/language/test_two_arrays_of_a_document_are_not_multiplied.py`.
