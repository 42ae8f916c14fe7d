# Bug 1335: each name in a view was a whole tenant

**Found by** an independent test of the dearest inputs. 0.8.0 has it too.

**How it showed.** A tenant wrote 99,000 rows that named as many made-up peers in a view's `tenant_column`, and replaced them with others. Each evaluator took a gigabyte, and aborted under that `ulimit`.

**The cause.** An evaluator made a tenant of 5 kB, with an engine and a task, for the first row of any name.

**The fix.** A name without a query is *dormant* while it has at most 4 KiB of each view: the evaluator keeps only the net list of its rows. A query or more rows make it a tenant, whose engine starts with those lists staged.
A tenant without queries that has come down to 32 rows becomes dormant again, or names could be grown and shrunk one after the other.

To keep every name without a query dormant was not built. A large one would have its repeated texts in each row, and its first query would wait for all its rows to be loaded.

**The cost.** The rows of dormant tenants are netted on the evaluator's own thread, up to 4 KiB for each that a cut changes. In one run of the test's writes, in a build for debugging, an evaluator kept 17 MiB for 99,000 names, and took 106 MiB more than at rest while they were replaced.

**The tests.** `tests/system/memory/test_a_tenant_that_names_many_peers_kills_no_evaluator.py`, and `a_first_query_finds_the_rows_of_a_tenant_that_was_dormant` in `crates/query/tests/query/cuts.rs`, with a planted bug.
