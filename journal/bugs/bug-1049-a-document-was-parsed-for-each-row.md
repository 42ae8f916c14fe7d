# Bug 1049: a document was parsed again for each row that joined it

**Found by** an independent test of the language.

**How it showed.** `placed(v, r) :- account(a, d), vm(a, v), r = json_text(d, "/Region")`, with one document of 400 kB. A write of 10,000 machines took 700 million units of work, and a query with that rule failed for `work`.

**The cause.** The compiler gives the parsed document a variable, so it is parsed once for each binding. The join from a change of `vm` has a binding for each machine.

**The options.**

1. Reuse the last result while the bindings have the same document. The work would then depend on the order of rows and on the batches, which differ between copies. Accounts that alternate would defeat it.
2. Parse every document of the atom into a relation. A query that looks at one document of a public view would copy them all.
3. **The same, but only the documents that a join from scratch reaches.** **Taken,** as a rewrite in the engine's planner, so plans and workers' keys are as they were.

`#documents` has the rows of the atom that the literals before the parse lead to. It is left out if the join begins at that atom. `#parsed` has all that follows from such a row alone: members, elements, and any part of an expression that needs no other atom.
A rule is rewritten only if another positive atom has a variable that the document's atom lacks.

**The cost.** One or two more tables for such a rule, with a row for each document or element. If a pointer comes from another atom, the parsed document itself is kept, which is somewhat larger than its text.
A malformed value is counted once for its document, and not for each row that joins it.

**What is left.** The rewrite passes over a rule of more than 160 terms, a document that is made of the columns of two atoms, and a query that reaches its document by way of another public view. The rest of that rule would search the view by another key, and might copy more of it.

**The tests.** `tests/system/language/test_a_rule_parses_a_document_once_however_many_rows_join_it.py`, and `crates/engine/tests/delta/documents.rs`, which counts the work of seven rules, and has a planted bug.
