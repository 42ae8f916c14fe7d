# Bug 1336: a network within the limits killed the gateway that checked it

**Found by** an independent test of the dearest inputs within the stated limits.

**How it showed.** Under 2 GiB, a gateway aborted on 9 kB of rules with many alternatives, on 12 MB of wrong rules, and on a network file with an array of 15 MB. 0.8.0 has all three. The same gateway took 45 s of CPU for a source of 100,000 relations.

**The cause.** A program's limits bounded time and the stack, at values that need tens of gigabytes, and nothing bounded the network file or the sum of the programs. Each list of the syntax tree had room for four items, and most have one. Relations and views were looked up by a scan, once for each.
Siblings: a long symbol in every alternative, which the encoded plan repeats; one `.decl` of many names and columns; many programs that list one large file; wildcards in many views; and an error kept for each bad byte of a network file.

**The fix.** The tree's lists are of their exact length, names are looked up in maps, and a long network file gets only its first syntax error. A new network has [limits of size](../../docs/limits.md#networks), each tested before the memory is taken, and each refusal names a place and a remedy. A stored network is held to none of them, and compiles to the same plans.

| in a debug build | a gateway's peak, MiB | its CPU time, s |
|---|---|---|
| a million facts, taken (1,060 MiB before) | 606 | 2.8 |
| 1.6 million facts, the most that are taken | 873 | 5.9 |
| 400,000 aggregates, taken | 1,039 | 5.4 |
| 50 rules of 16,384 alternatives, refused | 526 | 1.3 |
| 400,000 rules that may overflow, refused | 1,331 | 7.7 |
| an array of 15 MB, refused | 97 | 0.2 |
| a million dotted keys, refused | 1,345 | 2.1 |
| 100,000 relations, taken | 152 | 0.7 |
| 30,000 views of as many relations, taken (16.6 s with scans) | 109 | 0.5 |

**What it costs.** A network beyond those limits, which 0.8.0 took on a large enough machine, has to be made smaller by its next `apply`.

**The tests.** `tests/system/memory/test_no_network_within_the_limits_kills_a_gateway.py`, and `a_stored_network_opens_though_a_new_one_of_its_size_is_refused` in `topology`.
