# Bug 1049: a document was parsed again for each row that joined it

**Open.** A fix was tried and undone.

**Found by** an independent test of the language.

**How it showed.** `placed(v, r) :- account(a, d), vm(a, v), r = json_text(d, "/Region")`, with one document of 400 kB. A write of 10,000 machines took 700 million units of work, and a query with that rule failed for `work`.

**The cause.** The compiler gives the parsed document a variable, so it is parsed once for each binding. The join from a change of `vm` has a binding for each machine.

**The options.**

1. Reuse the last result while the bindings have the same document. The work would then depend on the order of rows and on the batches, which differ between copies. Accounts that alternate would defeat it.
2. Parse every document of the atom into a relation. A query that looks at one document of a public view would copy them all.
3. **The same, but only the documents that a join from scratch reaches.** **Tried,** as a rewrite in the engine's planner (98ae0b14 and 1e341311).

`#documents` had the rows of the atom that the literals before the parse lead to. `#parsed` had all that follows from such a row alone: members, elements, and any part of an expression that needs no other atom.
It mended this case and [1050](bug-1050-elements-were-paired-with-every-row.md).

**Why it was undone.** It multiplied the arrays of a document ([1300](bug-1300-two-arrays-of-a-document-were-multiplied.md)), and let one tenant fail a program for all ([1301](bug-1301-a-common-document-let-a-tenant-fail-a-program.md)).
It also made a query pay for a new index ([1302](bug-1302-a-rule-with-a-document-paid-for-a-public-index.md)).
The first two were worse than this bug, which the rule's author can avoid by taking the values out into a relation first.

A narrower rewrite, of one array at a time and only where the tenant's column is kept, would mend those two. But any such rewrite stores rows that 0.8.0 did not store: one for each document or element, however few of them are joined.
They count towards a tenant's quota and a program's memory, and the planner knows no sizes. So a rule that is served today could fail after the upgrade.
One did: with 20 pages of 100,000 numbers in a single array, of which one is joined, a program of 32 MiB answered on 0.8.0, and did not with the rewrite.

**What is left to try.** To parse each distinct document once within a step, and to store nothing beyond it. Its work must be counted alike in all copies, as under 1.

**The test.** `tests/system/language/test_a_rule_parses_a_document_once_however_many_rows_join_it.py`, which is expected to fail.
