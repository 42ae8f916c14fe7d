# Bug 1302: a rule with a document paid for a public index

**Found by** an independent test of the fixes. It came with the fix of [1049](bug-1049-a-document-was-parsed-for-each-row.md), and was never released.

**How it showed.** `o(v) :- page(t, k, d), vm(t, v), known(json_text(json_each(d, "/n"), ""), k)`, with a public view `known` of 30,000 rows. The query had fitted a `memory` of 1 MiB, and now failed.

**The cause,** as inferred from the sizes. With the elements in a relation, the view was searched by both columns, and not by `k` alone. Such an index is charged for each row of the whole view.

**The fix.** The rewrite is undone, as for [1300](bug-1300-two-arrays-of-a-document-were-multiplied.md).

**The cost.** 1049 and 1050 were open again, until they were mended [below the rules](../joins-on-computed-values.md).

**The test.** `tests/system/language/test_a_rule_with_a_document_pays_for_no_public_index.py`.
