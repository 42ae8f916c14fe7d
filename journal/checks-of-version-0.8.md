# Checks of version 0.8

A model that had written none of the product held it to [its promises](../tests/promises.md), while the code changed. **No acknowledged write was lost, and no event or read had a wrong row.**
It found four other wrong answers. All are fixed, and the runs that showed them now pass.

## The method

Clients record what they send and get while nodes fail, and a model judges the record. Two [hunts](../tests/hunt/README.md) are new, for what no checker had met since 0.7.0.

| hunt | what it holds to the model | how it is seen to fail |
|---|---|---|
| `resumes.py` | Readers that keep only their rows and their last id, stay away beyond the retention, and replay from `acked`, with and without `replay`. Held diffs, orders, replaced queries, revocations, inserts that race the removal of their source, and an upgrade from 0.7.0 after a kill under load. | With `replay=false` its readers keep stale rows, as in bug 552. |
| `reads.py` | Freshness and pages, at gateways that are paused or cut off together with their log server, while a view moves between sources. One query is costly enough for its list to be kept. | With `stale`, 248 of 6,286 reads missed a write. |

The builds had debug assertions, and several clusters shared four cores of a busy machine. So no time was judged: in the audits a diff took up to two minutes.

## What it found

| bug | what | found by |
|---|---|---|
| 720 | While a query was replaced, 13 of 2,956 requests for it got `404`. It needs no fault. | `resumes.py`, once a watch read a query that was replaced |
| 721 | A preview counted a waiting query's whole answer as inserts. It came with [pins](pins.md): 0.7.0 passes the same run. | `previews.py 1 16`, which nobody had run since |
| 722 | After overlapping failures, a quota ended a query that had hardly grown. 0.7.0 has it too. | `previews.py 3 60` |
| 723 | Once the floor has passed a gap's start, a preview that cannot tell whom `rows` ends may list as `broken` queries that then live. It names all that do end. | `previews.py 5 15 --retention 2s` |

None of them came from a random fault. Two came from a hunt that is not in the gate, on its first seeds.

## The runs with faults

| build | runs | faults | checkers |
|---|---|---|---|
| 0e374977, the start | 13 | 863 | resumes, consumers, partial, record, hunt, races, undo, audit |
| 4735cf4e | 5 | 335 | changes, sources, mistakes, edges, workers |
| 8f0084cf, 8b0059b2 and 16d602e6: provisional diffs, and then reads | 12 | 331 | resumes, partial, consumers, reads |
| reads and the log servers' notes, before they were merged | 6 | 728 | reads; hunt, record with a dead host, mistakes, undo |
| e00c084d and 72ac62d6: notes, retiring hosts, storms, the beat, fewer turns | 13 | 1,329 | all of the first row but undo; reads, changes, hunt `--bulk`, record `--disks` and `--big` |
| **39ff96b5, the last change of behaviour** | **7** | **533** | resumes, reads, consumers, partial, record, hunt, audit |
| all | 56 | 4,119 | |

Eight runs failed: five with bug 720, and the others only where the checker was wrong, as below. All seven on the last build passed.
The audit had `--faults all,corrupt --hosts 3` at scale 0.02, with seeds 101 to 103, each on another build. Six runs began on 0.7.0, and in five of those its hosts were killed under load.

Besides those, `previews.py` ran on five seeds and `rules.py` on two. A script tried kept lists through a moved view, two gaps, a revision that mends a program, a large write and `clear`. All were right.

## Where a checker was wrong

| checker | what it assumed | the change |
|---|---|---|
| `consumers.py`, X6 | `ask` at an event's id gives that id back. It gives the cut's cursor, and an id of `progress` now has a suffix. | It compares the cut, and the id up to its `~`. |
| `races.py`, R2 | An `apply` that fails was refused. One had only had `503`s, and came into force. | That outcome is in doubt. |
| `previews.py` | Whatever ends is `broken`. The manual also has `undecided`. | It reads both lists. |
| `resumes.py`, U10 | A large diff needs a release of its own cursor. But a release covers a range, within which a replay may merge. | A merged diff may end within what was had or released. |

Someone else has read the first three changes, but for a last line of `previews.py` that skips an undecided query without counts. Nothing checks that `undecided` is used only where it must be.

## The tests that others changed

| verdict | tests |
|---|---|
| as strict, or stricter | A folder in place of `/dev/full`. The filter in the test of `/stoppable`. Three tests in TypeScript. `replay=false` for readers that go back to `acked`. The limits of two stories about saved answers. Tests that demand a wait, and now lose the log server's note for that. The simulation's replays count a provisional diff as had. A test of logging first has the first copy read. |
| as strict on answers | A subscription's story goes on beyond 60 s if its readers have seen too little, where it failed. |
| changed with the promise | Three stories of moves: gateways leave a dead host, and a log server may share a zone. |

**Promises that are weaker than in 0.7.0.** A witness that has [retired, or is a bystander](retiring-hosts.md), is no longer awaited. Cuts rise along a stream but for the snapshot after a provisional diff. `answer` and `ask` wait while a source has no leader.
A reader that breaks off within a replay, and goes on from its own id without `replay=true`, can still keep a stale row; [bug 552](bugs/bug-552-a-merged-diff-left-a-stale-row.md) has that.

## The slow tier and the planted bugs

The slow tier ran once, on 0e374977: 144 tests passed, one failed as its known issue says, and three failed. One of those lacked a built TypeScript client.
The other two ran out of time in long evaluations: the return of a tenant with 150,000 rows, and a `reshard` beside twelve costly queries. With a release build of that commit, all three passed in one further run.
That points to the load, but does not prove it. The tier has not run on the later code.

Of 158 planted bugs, 20 were tried on 0e374977, and all were caught: the 15 that were new or changed since 0.7.0, and five of the controller. There was no CPU for the rest.

## Not covered

Any time. Feeds, sinks into Postgres and `strains.py`. Identity providers. Wrong clocks, but for `mistakes.py`. Upgrades from before 0.7.0. Full size, and real machines. Reads in a tenant's gap under faults.
