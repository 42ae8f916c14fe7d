# Bug 17: a relation with the name of a test was never read

**Found by.** The review of 0.2.0.

**How it showed.** A program declared `contains` as an input and negated it. `check` found nothing, and the answer was that of the built-in test. A program of 0.1.0 with a relation `cidr_contains`
changed its answer at the upgrade, with no diff.

**The cause.** The parser made a test of every atom with one of those names, whatever was declared.

**The fix.** To let a relation hide the test would change the meaning of what clusters have stored, and a view that is added later would change that of queries. Soufflé reserves the two older names too.
So the mistake is refused wherever rules come in: by `check`, `eval`, `test`, `apply`, a preview, the first `up`, and the registration of a query. So is a view of such a name.

| what is stored already | it now |
|---|---|
| `contains` or `match` | stays the test, which it was in every version. `up` warns |
| a program's `cidr_contains`, from 0.1.0 | stays the relation |
| a program's `cidr_contains`, from 0.2.0 | is refused by `up`, which says to rename it under 0.2.0 first |
| a query's `cidr_contains` | ends the query with that error, since the registry does not say which version took it |

**The cost.** Those refusals. A query's text is parsed once more when it is registered.

**The test.** `new_rules_may_not_use_a_name_that_is_both_a_test_and_a_relation` and `stored_rules_with_such_a_name_keep_their_meaning_or_are_refused` in `cli/tests/cluster/names.rs`.

**A later attack on the fix** found that only a folder of 0.2.0 was refused. Its backup was restored with another answer, a host could join it with an empty folder, and during an upgrade
its gateway could take such rules for copies of both versions. `up` now refuses them wherever the catalog's format is below 7, and a program's copy does not start on them
(`rules_that_version_0_2_reads_otherwise…` in `cli/src/up/upgrade.rs`).
