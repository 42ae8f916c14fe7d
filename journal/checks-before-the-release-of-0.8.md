# Checks before the release of 0.8.0

A model that had written none of the last features held the product to [its promises](../tests/promises.md). **No acknowledged write was lost, and no event or read had a wrong row.**
Of the 50,000 new seeds that were wanted, 2,928 ran, and the slow tier did not run whole on the last build.

## What it found

| what | found by | outcome |
|---|---|---|
| One write of 50,000 rows to each of three inputs got no answer in 120 s, where 0.7.0 takes 15 s. With one more row in one input it took 0.1 s. | the slow tier, which had not run for two stages | [bug 860](bugs/bug-860-a-tie-of-late-tables.md), fixed |
| `explain = true` took a relation for shared, with only a note, though the program joined it on the tenant. One dead rule was enough. | 181 programs through `check` | refused now |
| An identity provider that withdrew its last key would have left that key good for ever. | reading | believed after 60 s |
| The rewritten manual had dropped, weakened or overstated statements in 24 places. The eleven promises were whole. | reading 19 pages beside their earlier texts | sent back to be restored |

Two promises are weaker by decision, as [a query now has a gap](a-query-has-a-gap.md): a small query may fail for another's texts, and one that waits for a program does not keep its room. Bug 910 came with that, and is open.

These were tried on real processes before they landed, and held:

- **Reading as a tenant,** with seven kinds of token, odd names, every route, and revocations.
- **Events in parts,** in all four clients, with 123 queries and rows of 600 KB that look like the end of an event.
- **Explanations for tenants.** For 36 programs, 540 answers were the same before and after another tenant's rows came.
- **Queries that come back,** for plain, late, acknowledging and subscribed readers, while evaluators were killed, paused and wiped, and across a restore. Not tried: `partial=ok`, revisions and parameters.
- **The audit of a copy,** with workers, storms and a retention of 2 s. No gap opened during one, and memory was not short.

## Planted bugs

All 198 were caught in the end, five of them only after a change of their test or their entry. They ran on f1daa300 (19), fb729b67 (those of the simulation) and 7fa1cf46 (the rest), and not on the release's commit.
A script planted each in an incremental build, in place of `planted/run`, and did not first run its test without the bug.

| bug | why it got through | what catches it now |
|---|---|---|
| `sleeping-through-a-silent-leader` | Both followers also find a paused leader slow, which wakes them. | A leader whose followers are both paused must step down. |
| `sealing-a-newcomer-that-has-run` | The roll call finds that folder outdated too, so the cluster waited as the test wanted. | The folder must also have no seal. |
| `moving-a-log-to-copies-that-lack-its-end` (new) | One seed of 30 caught it, as a copy catches up before the controller looks. Distant new servers alone did not help. | A story in which the old servers also stall at the seal. |
| `judging-a-tenants-write-by-its-last-row` (new) | No test in Rust had a tenant's write of another's row. | Another tenant is named at each place of a write. |
| `keeping-a-view-that-becomes-private` | Its caller had come to compare the audiences too, so it changed nothing. | It is planted there, and a test has each pair of audiences. |
| `a-later-failure-ends-a-wait-in-a-replay` | An overflow is now a verdict, and no longer the `failure` that its line reads. | The bug reads verdicts too. Whether the product's line should was not settled. |
| `taking-over-without-the-last-round` | No write came during an audit's last round. | The story writes without a pause until the audit. |

A third new one was given up: a replica that attests its log's end before it is sealed. No seed of 30 noticed, probably because the leader has stopped taking writes by then. Only the model of moves holds that rule.

## Tests that were wrong, or weak

| test | the change |
|---|---|
| The runaway's trial took 113 of 120 s on a busy machine. Twelve million rounds of one row take 18 CPU seconds, and rounds of 64 rows take 4. | The short form has 64 rows a round, with the same quota, faults and limits. It passed in 19 s at a load of 100. |
| A runaway beside a return no longer met its load, as the return had become cheap. | One more row brought it back, until the fix of bug 860. Now one table dwarfs the others. It passes on 0.7.0 too. |
| The audit forgave any build that refuses `replay`. | Only one with a format before 12. `bench/cost` ran on 0.7.0, at small scales. |
| Relays could stand anywhere beside programs with a large fan-in. | At most one, and only for eight programs of that host. |
| The stories of the pace wrote no rows in the cramped build. | That of a paused program does. **That of a queue still does not:** with rows it failed under 4 of 6 schedules, and under 2 of 4 with none during its delay. A stall for credit probably makes the lag look like an overload. |
| "Logs that have stayed" were counted in a run's last catalog, and so seen by luck. | They are counted in any. |
| The record's hunt accepted any `200` from a failed query. | The model judges each answer, a merged diff needs a cut without an end, and the query must return. |
| The hunt of changes expected `403` for a stranger's question about a program, and now got `404` for the query. | It expects both, the `403` with a query of its own. |
| The consumers' hunt took a sink's question, which the manual describes, for a repeated cut. It failed so on the last build. | Its receiver passes over an empty diff from its own cursor to that cursor. The same seed then passed. |

Nobody else has checked these replacements. The tests that others replaced were as strict, but for two assertions of the clients, which are back, and an exemption in the checker of explanations, which is gone.

## Earlier versions

568 of the tests of 0.7.0, with its clients and its manual's commands, ran against db82873b. Those that failed did so for a step that the changelog has, for a known issue that is fixed, for new metrics, or because `pip` had no network. One got `401` for a revoked token where it had wanted `503`.
The failures were sorted by their messages, and those of the sinks were not each followed up. Its tests of hosts, programs, quotas, previews, feeds and disks were not run.

## The runs

The last change of behaviour is 47b9330c or before. The builds had debug assertions, but for the simulation's, and the machine's load was 20 to 190 on 32 cores. So no time was judged: under faults the audits' p99 was 50, 62 and 86 s.

| build | what ran | result |
|---|---|---|
| f1daa300 | the slow tier | 147 of 149: bug 860, and the runaway beside a return |
| db82873b | record, changes, consumers, previews, edges, sinks, rules, the probe's `budgets` | held, but for the `403` above |
| the last | the audit with `--faults all,corrupt --hosts 3` at scale 0.02, with seeds 8611 to 8613, the third with revisions; one without faults at scale 0.1, with its storm and its oracle | held |
| the last | one seed each of changes, record, record `--disks`, accounts, consumers, resumes from a cluster of 0.7.0 that is killed under load, partial, previews, hunt, edges, reads, undo, mistakes, races, workers, feeds, sinks, sources, rules, strains `holds` and `overload`, and the probe's `budgets` | held, but for the sink's question above |
| the last | `tests/system/upgrades`: folders and backups from format 5 on, and upgrades from 0.7.0 under load | 56 passed |
| the last | five slow tests of tenants' returns, bug 860's among them | passed, one after its change above |
| the last | 2,928 new seeds of the simulation, of 14 kinds, from 86, 87, 88 and 89 million on | passed |

Not run on the last build: the rest of the slow tier, the other five cases of strains, seeds in the cramped build, and the oracle at full size. Formats 3 and 4 were left to the gate. The gate's five runs in a row were not tried.
