# Bug 445: arithmetic with a common relation counted as mixing tenants

**Found by** two independent tests of programs. 0.6.0 has it too.

**How it showed.** With `cost(t, i, n * p) :- usage(t, i, n), price(i, p).`, one tenant's overflow failed the program for all. `check` asked for what the rule had already.
It did so for `r(t, x) :- o(t, x), k(a), i = range(a, x), k(i + 5).` too.

**The cause.** The analysis looks at the plan, and held the rules that planning adds to the same standard as the author's. The rule of a suspicion drops the unused tenant.
Random rules then showed the same of an aggregate's demand, and of the guard of a long range.

**A fix that was undone.** Those only spare work, and the rule that they serve repeats their conditions. So the analysis let them drop any column.
An independent test found that such a program then asked its publisher for a tenant's column. If the publisher mixed tenants in that output, `with_tenant_columns` dropped all its columns. So a program that had kept tenants apart in 0.6.0 failed for all, and its earlier gaps voided other tenants' cursors.

**The fix.** The columns are first found as in 0.6.0. Then they are found again for just the programs that have none, and now those *prefilters* may drop the tenant (`topology/src/tenancy.rs`).
Such a program has had only gaps for all, so no earlier gap can widen.

| option | why not |
|---|---|
| One pass, with a publisher that keeps the columns which it can offer. | By reading, a publisher that can offer the new column breaks the upgrade too. That output would lack a tenant's rows in its earlier gaps, and a public view of it would have gaps at cuts that were served. |

**The cost.** Such a program now has turns and permits, like any other that keeps tenants apart. A network is analysed up to twice.

**The tests.** Three cases of `tests/system/programs/test_rules_that_keep_tenants_apart.py`, and `tests/system/upgrades/test_a_product_comes_to_keep_tenants_apart.py`.
That upgrades a stopped and a killed cluster of 0.6.0 in which a publisher of either kind has a tenant's gap. All were seen to fail with 350a23fa.

## A program that has some columns already

**How it showed.** Beside a rule that copied another program's output, the product still failed the program for all.

**The fix.** A third pass offers every program the columns that its readers want, and one that cannot have them keeps those that it has. That widens a program's earlier gaps, so a definition records whether it was made with that pass.
One that was stored before format 13 was not. Its programs gain their columns with the next revision, as new versions, which have no earlier gaps. A first attempt missed that a single host follows its network file, and the tenant of the upgrade test then waited for a view that it had been served.

**The cost.** That first revision rebuilds the programs that gain a column. A network is analysed up to three times.

**The tests.** `tests/system/programs/test_an_overflow_in_a_product_stops_only_its_tenant.py`, and `tests/system/upgrades/test_a_stored_program_gains_tenant_columns_by_a_revision.py`.
