# Planting every case

**The problem.** Each case under "Where it would go wrong" had a test named for it, but 15 of the 20 rows had no patch, so
those tests had never been seen to fail. A test that passes with its rule and without says nothing.

**The options.** Switches in the product would put every bug into the code that people read. Mutating at random, as
cargo-mutants does, was not tried: it costs a build for each function, and knows nothing of a rule that spans two. The
simulation already had patches, so all rules now have them, and each patch's header names what must catch it.

**What the patches found.** Most were caught at once, by the test that the table named. These were not:

| rule | why its test passed without it | now |
|---|---|---|
| The floor's age is by monotonic clocks. | The calendar jumped at the very cut that the test watched. The floor leapt to just before that cut, and the test did not look there. | It also jumps 5 s later, either way. |
| A new epoch replaces derived data. | Every reader was subscribed when the epoch ended, and was ended along with the producer's run. The epoch in a subscription was never needed. | A test of a reader that was away. |
| Old cursors answer `410`. | Our own first test. The cursor was also below the new epoch's floor, and gone for that reason. | The disks go back, so that the new epoch has a cut of the same number. |
| A query starts at exactly its cut. | One of its views always lagged, and held the tenant while the query was compiled. | `no_tenant_is_ahead_of_the_registry` has that case. |

Some rules had no test at all: budgets, the limits on what is in flight, the read index at a leader that is replaying, an
epoch begun by a source's disk alone, a program that falls silent while it is overwhelmed, and a batch without readers.

**A wrong guess.** We took "budgets count work, never time" to hold because the meter has no clock. But a commit that ran out
of fuel started its query from scratch on one cut's budget, and whether a commit gets little fuel depends on how the cuts
fall into turns. With a budget of 1,000,000 and cuts of 120,000 each, a query lived through all 60 cuts on plenty of fuel, and
was given up at the ninth on 50,000. The allowance for evaluating afresh (`Effort`) mends that, and `budgeting-a-restart`
takes it away.
