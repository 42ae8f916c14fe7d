# The promises after added columns, partial watches and forked programs

This check is model-made, by a reviewer that wrote none of that code. It used release builds on a machine with a load of 40 to 200, so it judged no latency.
No run lost an acknowledged write or gave a wrong row. Five failures are open, and three of them are not explained.

## Runs

| commit | held | did not |
|---|---|---|
| 273706c4 | the audits of the storm 410001, of an added column 410002 and of `estate` 410003; the slow tier; `rules.py` 410004; `undo.py` 410005; `hunt.py` 410010, and with `--bulk` 410018; `record.py` 410011, with `--disks` 410015 and `--clocks` 410019; `consumers.py` 410013; `changes.py` 410014; `previews.py` 410016 | `sources.py` 410017, which was obsolete |
| 34b578af | the audit of `ledger` 410050; the probe; `partial.py` 410025 and 410061 to 410063; `sources.py` 410017; `workers.py` 410051; `races.py` 410052; `mistakes.py` 410053 | an earlier form of `partial.py` at 410062 |
| 171123c3 | the audit of the storm 410112; `partial.py` 410101; `edges.py` 410102; `mistakes.py` from 0.5.0, 410104; five cases of `strains.py`, 410105 to 410108 and 410110; `changes.py` 410113; `record.py` 410114 | `consumers.py` 410111: **290**; the case `strangers` 410109, which was obsolete |
| 2eff499f | `rules.py` 410201; `workers.py` 410202; `hunt.py --bulk` 410203; `strangers` 410109; `feeds.py` 410103, on a debug build with Kafka | `previews.py` 410204: **291** |
| adae8d8e | the audits of the storm 410301, of an added column 410302 and of `estate` 410303; the slow tier; `hunt.py` 410318; `record.py` 410313; `consumers.py` 410315; `undo.py` 410312; `sources.py` 410316; `races.py` 410317; the probe | `partial.py` 410319: **290**; `changes.py` 410311; `record.py --disks` 410314 |

Each audit had `--faults all,corrupt --hosts 3` and clingo, with 21 to 23 faults, at a scale of 0.005 to 0.03. Those of the storm also had three revisions, and faults of relays. The slow tier has 37 tests. The probe ran without `budgets`.

The simulation ran 13,400 new seeds, a hundred at a time in each of its eleven modes in turn. **The aim of 100,000 was missed,** for lack of CPU. One failed.

| commit | seeds, counted up from 41000000, 42000000, 43000000 and 44000000 |
|---|---|
| 273706c4 | 2,500 |
| 34b578af | 2,000 |
| 171123c3 | 1,800 |
| 2eff499f | 1,400 |
| adae8d8e | 5,700 |

## What is open

- **[Bug 290](bugs/bug-290-a-mended-tenant-waits-again.md):** a mended tenant waits again at a revision, and gets a second merged diff.
- **Bug 291:** a revision halved a tenant's quota `rows`, and pointed two views elsewhere, so that four of its queries grew alike. Only one could stay. The preview kept the oldest, and the evaluators the second.
  It is of bug 281's kind, without a failed program. Probably the two break the tie differently. The cause was not traced, and no older build was tried.
- **Seed 43000287 of `--tenants`,** on adae8d8e: "a revision neither comes into force nor is discarded". A log server ran on another cluster's disk just after the founding. Two hosts that had yet to join then said that the cluster has no host of their name,
  and never took the next catalog, for which the simulation waits at every host. The cluster itself went on taking cuts. That looks like the simulation's fault, but it was only read from the trace, and nothing was changed.
- **`changes.py` 410311,** on adae8d8e: a reader got a diff from cut 4355 to 4356 that was marked as merged, though nothing of its tenant's had failed between them. Its rows were exact. A tenant's gap began at cut 4357,
  so it may have been served from the answers that are saved before a gap. That was not traced.
- **`record.py --disks` 410314,** on adae8d8e: in `troubled_drain`, all hosts lost power twice and the new host was replaced. `cutwater drain` then exited with 1, also when it was run again (H4).
  The cluster recovered, and all 16,092 writes and 101,374 events held. Why the command failed is not known.

Neither hunt was run again.

## A host that is lost while nodes move

The cramped simulation failed seed 29 of `--hosts`, on a branch whose timing differed: "a lost host cannot be drained". A log server was moving, unasked, away from a sibling, and the third replica's host was lost.
A scripted story then lost either staying replica at 16 moments after the mark, in three networks.

| the loss comes after | a drain | an empty machine under its name |
|---|---|---|
| 0 to 0.2 s | works | works |
| 0.3 to 1.1 s | cannot be recorded, as the leaver is shut out and no quorum is left | works |
| 1.3 to 3 s | works | works |

None of the 192 replacements lost a write. [The known limits](../docs/known-limits.md#hosts) exclude that window, and the runbook asks for the empty machine, so the test demanded what was never promised.
To close the window would take a move that adds the new replica before it removes the old.

The simulated operator now replaces the host if a sibling is moving, and seed 29 passes with the same loss at the same instant. `lost_in_a_move.rs` demands the replacement within the window, and the drain at both its ends.

Commits e2002263 and 481652e5 let that operator drain a dead host to which a gateway had just moved. That is right: no mover can know of a death within a second, and gateways leave only when drained.
But the excuse has no bound in time, so it would also hide a mover that chose a host which it knows to be silent. A third story now forbids that, and fails if the mover ignores `can_take_nodes`.

## The checkers' own faults

Nothing from outside held `partial=ok` or added columns to a model at every event, so `partial.py` is new. With `SABOTAGE=1` it fails. Its rule for merged diffs was wrong three times.

- It demanded that an earlier event had named the tenant as behind, but a short gap can fall between two events (seeds 410024, 410025, 410033, 410040 and 410041, on a debug build).
- It forbade other tenants' changes in a merged diff, though they were of that very cut (410062). It now lists the cuts.
- It excused bug 290, until `consumers.py` met that too.

It ran on builds that had [bug 286](bugs/bug-286-a-view-is-opened-too-late.md), and did not meet it. Nor did any run here meet 287 or 289. Others found those three.

Two hunts were older than the product. `sources.py` gave `recover` the first network, which that has refused since cd885cfa, and now gives it the latest that it takes. The case `strangers` demanded that an empty host
with another network file serves nothing, but since 05fee51a it takes the cluster's. It must now serve, and only exact answers. [The changed tests](changed-tests.md) have another reviewer's verdicts.

## Not checked

- Promise 4, any large scale, and new seeds of the cramped simulation.
- A write's `previous`, the diffs before a query's failure, and a pair whose third has only greeted. Each has its tests, but no record under random faults here aimed at them.
