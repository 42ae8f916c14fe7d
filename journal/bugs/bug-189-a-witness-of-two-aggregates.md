# Bug 189: The reference misdescribed a witness of two aggregates

**How it showed.** A query took the router of the longest prefix as the witness of a `max`, and then asked for a `min` of that router's uplinks. Its answer was empty unless
that router had the cheapest uplink of all. By the language reference, the router was grounded outside the `min`, and so its group.

**Found by.** A tester of the core.

**The cause.** The reference. The contract has rules mean what they do in Soufflé, but for three differences, and this is not one. Soufflé's `getWitnessVariables` replaces *all* aggregates
of a rule by variables before it asks what is grounded, so both take the router for a witness, as `check/scopes.rs` does. That was read in its source, and not run.

**The fix.** The reference says so, and shows the way to the other meaning: a relation for the first half. To change the meaning would break the contract, and change registered queries without a diff.
To refuse such rules would refuse a fair question, such as which routers are both the nearest and the cheapest. So the tester's query still has an empty answer.

**The cost.** None.

**The test.** A case in `crates/datalog/tests/golden/meaning.txt` has both forms. As no code has changed, it also passed before.
