# Bug 196: Workers of two versions never loaded

**How it showed.** A program with `workers` had a `range` over a relation with a negation or a count. In a rolling upgrade from 0.2.0 or 0.3.0, each copy with hosts of both versions
stayed `loading`. Once both copies had such hosts, there were no diffs and no answers.

**Found by.** A tester of the operator's tools.

**The cause.** 0.4.0 put an operator, `Consolidate`, before such a range. That shifted the numbers by which timely's messages name operators and channels, and nothing compared them.

**The fix.** `CircuitVersion::V0` is the wiring without that operator, and a group uses it while one of its workers is of a release before 0.4.0. Those send the same `Hello` as 0.4.0,
and `--max-format` can make their formats look alike too. But only since 0.4.0 does a handshake end with a claim about the catalog, whatever the format, so that tells them apart.

Since 0.4.0 only the fixes of bugs 159 and 188 have changed the graph, both in `V2` alone. What is in a packet has not changed since 0.2.0.

**The cost.** While a copy has such a worker, its load holds the rows before a range once for each rule, as it did in 0.3.0. A worker of 0.4.0 itself still cannot load beside an earlier one,
as neither can be changed, so the guide says to skip that release. If some hosts have it already, upgrading all of either kind to this one ends the stop.

**The test.** `each_version_of_the_circuit_keeps_its_graph` pins timely's operators and channels for thirteen programs in each version, so that a change of the wiring cannot pass unseen.
`both_ends_of_a_link_tell_a_release_before_format_8_…` is for the handshake. `tests/bugs/earlier/196_*.py` needs an earlier binary, and is run by hand: it holds from 0.2.0, 0.3.0 and 0.4.0.

**Since format 10** no earlier build is talked to, so this has ended, and its code and tests are gone: see [one spoken format](../one-spoken-format.md).
