# Bug 1301: a common document let one tenant fail a program for all

**Found by** an independent test of the fixes. That case came with the fix of [1049](bug-1049-a-document-was-parsed-for-each-row.md), and was never released. A search for the same mistake found another, which 0.8.0 has.

**How it showed.** A program had the rule `sev(t, s) :- finding(t, c), advisory(c, d), s = json_text(d, "/sev")`. One tenant's page then outgrew the memory in another rule. The program failed as a whole, where only that tenant should have waited.

**The cause.** The rewrite added `#documents(c, d) :- finding(_, c), advisory(c, d)`, which drops the tenant. The engine could then not follow the tenants' columns through the rewritten plan, and gave none to any added relation.
So the rows that the page made in one of those were nobody's.

The other case is `sev(t, c) :- finding(t, c), affects(c, k), exploited(k)`, whose intermediate relation is semijoined with `finding(_, c)`.

**The fix.** The rewrite of documents is undone, as for [1300](bug-1300-two-arrays-of-a-document-were-multiplied.md).
And where one added relation drops the tenant, each of the others now has the column into which its rule copies one. That bears only on who is blamed, and changes no plan.

**The cost.** 1049 and 1050 were open again, until they were mended [below the rules](../joins-on-computed-values.md).

**The tests.** `test_a_common_document_lets_no_tenant_fail_a_program.py` and `test_a_common_intermediate_lets_no_tenant_fail_a_program.py`, in `tests/system/programs`.
