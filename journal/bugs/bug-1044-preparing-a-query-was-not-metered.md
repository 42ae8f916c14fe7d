# Bug 1044: preparing a query was not metered

**Found by** an independent test of quotas.

**How it showed.** A query of 13 kB with a parameter stalled both copies of its shard for 3 to 7 s. One of 26 kB took over 20 s and 450 MB in the gateway and in each evaluator, before it failed for its 16 MiB.

**Cause.** `Goals::of` copies a rule for each set of known columns, and orders each copy in quadratic time. That came before any charge, and so ran to its end on the shared thread, in trials, and in the gateway for a warning.

**Fix.** It charges each copy's memory and each step of ordering before it makes them. Evaluators, trials and examiners pass the query's meter, so the shared thread gives up after its usual fuel. The gateway looks for its warning within 1,000,000 of work.
The goals are the same as before, and a stored query is rebuilt without a quota of work, like any other.

**Cost.** A new query with parameters may fail for a small `work`. A very large one may get no warning of a scan.

**Tests.** `preparing_a_query_is_charged_as_it_goes`, in `crates/engine/tests/delta/reads.rs`; `system/quotas/test_preparing_a_query_is_charged.py`.
