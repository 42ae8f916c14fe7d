# Bug 74: one `why` took the examiner to gigabytes

**Found by.** The review of 0.2.0.

**How it showed.** A tenant with 16 MiB asked about a rule that negates wide atoms of one long symbol, or about one that copies a view into 600 tables.

**Cause.** Inputs were loaded without the meter. The search for a step took the quota of *work* for a bound on memory, which by default is 500 MB before any copy.

**Fix.** All that a question holds is charged to its tenant's `memory`: the rows of its views as they come, their tables a piece at a time, each row before it is
encoded, and in the search each index, computed symbol, remembered aggregate and copied value (`datalog/src/provenance/allowance.rs`). The rows of views get up to 64 MiB
beyond the quota, as an evaluator shares them and an examiner cannot. The tree is cut off at a quarter of the quota, counted as JSON. Reading a long symbol is work.

**Cost.** A tenant's question about views that outgrow its `memory` by more than that gets `429`. The operator can still ask it. A small quota gives a shorter tree, which can be continued.

**Test.** `whatever_an_explanation_would_hold_is_charged_to_its_tenants_memory_first` in `cli/tests/cluster/inside.rs`.
