# Bug 1301: a common document let one tenant fail a program for all

**Found by** an independent test of the fixes. It came with the fix of [1049](bug-1049-a-document-was-parsed-for-each-row.md), and was never released.

**How it showed.** A program had the rule `sev(t, s) :- finding(t, c), advisory(c, d), s = json_text(d, "/sev")`. One tenant's page then outgrew the memory in another rule. The program failed as a whole, where only that tenant should have waited.

**The cause.** The rewrite added `#documents(c, d) :- finding(_, c), advisory(c, d)`, which drops the tenant. The engine could then not follow the tenants' columns through the rewritten plan, and gave none to any added relation.
So the rows that the page made in one of those were nobody's.

**The fix.** The rewrite is undone, as for [1300](bug-1300-two-arrays-of-a-document-were-multiplied.md).

**The cost.** 1049 and 1050 are open again.

**The test.** `tests/system/programs/test_a_common_document_lets_no_tenant_fail_a_program.py`.
