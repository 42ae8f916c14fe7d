# Bug 1049: a document was parsed again for each row that joined it

**Found by** an independent test of the language.

**How it showed.** `placed(v, r) :- account(a, d), vm(a, v), r = json_text(d, "/Region")`, with one document of 400 kB. A write of 10,000 machines took 700 million units of work, and a query with that rule failed for `work`.

**The cause.** The compiler gives the parsed document a variable, so it is parsed once for each binding. The join from a change of `vm` has a binding for each machine.
The same went for any long symbol that a functor makes, for the walk through an array in search of a constant, and for reads with parameters.

**A fix that was undone** (98ae0b14 and 1e341311) put the documents and all that follows from them into relations. It multiplied arrays ([1300](bug-1300-two-arrays-of-a-document-were-multiplied.md)), let one tenant fail a program for all
([1301](bug-1301-a-common-document-let-a-tenant-fail-a-program.md)), and made a query pay for a new index ([1302](bug-1302-a-rule-with-a-document-paid-for-a-public-index.md)).

**The fix** changes no plan and stores nothing. A join keeps a [memo](../joins-on-computed-values.md) of the costly symbols that it has made twice, and a sieve has the elements that pass their own tests. A read keeps each costly symbol from the first time.

**The cost.** A join may hold 16 MiB and a quarter of the free memory, which count against nothing. A cut that joins a document still parses it, up to twice for each join.

**The tests.** `tests/system/language/test_a_rule_parses_a_document_once_however_many_rows_join_it.py`, and `crates/engine/tests/delta/pairs.rs`.
