# Checks of version 0.2

Each was run once, on new seeds, on a machine that was busy with other work. So none judges latency.

## The simulation
At 22c59dc, with no failure:

| | seeds | faults | revisions | discarded | rollbacks | moves of nodes |
|---|---|---|---|---|---|---|
| `--revisions` | 30,000, from 100000 | 412,624 | 109,516 | 20,625 | 13,843 | |
| `--hosts` | 20,000, from 200000 | 290,742 | 26,756 | 4,849 | 3,044 | 158,442 |

The test suite then failed twice with the feature `cramped`. A slow host was [never left](moving-nodes.md), which was the system's fault, and is mended.
And the check of explanations had 1,895 rows after its 64 seeds, where it wants 2,000. It found nothing wrong with them. A first change let it take up to twice the seeds, which a review found weaker.
Now only the cramped form has eight more, and needs 1,850 rows without them.

**A later seed found wrong rows** (`--hosts 302830`, at e4e5b26). One copy of a replaced version had finished its last cut and then moved, and the other failed
at that cut, so a gap was logged there. An evaluator had read the view from the first copy and its difference from the second, and took the old rows away twice.
It ended with a broken invariant, but rows that were left over instead would have reached a tenant. A view now switches only if both inlets agree on whether that cut is
within a gap, and else the evaluator starts again. With only that change, the seed stops there and passes. One seed in some 29,000 had it, so 50,000 clean ones prove less than they seem to.

**Another stopped for good** (`--hosts 304909`, of the same 6,000). A drain moved a log server to a host that had died 2.3 s before, and still counted as heard. Then both
other replicas restarted, and waited for it. A log server now waits 3 s after a change of the catalog, so it goes only to a host that has been heard since. A host that dies
just as it is chosen cannot be told in time, and stays a known limit. The story of a registry that loses power as a replica moves had relied on a move to such a host.
It now kills the supervisors 2.5 s later, and asserts that the replica has yet to move, as a review asked. It still fails when no catalog is passed on.
5,000 seeds of `--revisions` and 5,000 of `--hosts` passed at 464a8f5, between the two fixes, and 1,500 of `--hosts` after both.

## From outside
At f68f5f2, all passed:

| | seeds | |
|---|---|---|
| the audit at scale 0.02, with `--faults all,corrupt --hosts 3 --batch 100` | 2711, 2712, and 2713 with four revisions | 21 faults each; 56, 41 and 51 cuts judged by the oracle |
| the hunt, with `--hosts 3 --batches` | 2714 | 1,073 faults, 413,247 events |
| [changes together](checking-changes-together.md) | 2715, 2716 with `--bulk 500`, 2717 with three restores | 1,509 faults, 1.1 million events |

## Loss of power
At 5b71fb1, on three machines of two cores, with the reference workload at scale 0.1 and `--batch 100` for 130 s. [As before](many-machines.md#loss-of-power),
one host lost power; then that one was cut off, and the other two lost power 0.6 s apart; then all three did at once. None of 122,184 acknowledged writes was lost.
Every check held, and the oracle judged the final cut. No revision or move was under way, and the control without syncing was not repeated.

## A soak with revisions
`bench/soak --minutes 18` at 17dd0ca: scale 0.1, a retention of a minute, and 36 revisions. No write was refused, every check held, and the oracle judged 73 cuts.

| median up to minute | memory, MiB | disk, MiB | open files | processes |
|---|---|---|---|---|
| 3 | 1,584 | 297 | 23,430 | 429 |
| 6 | 1,950 | 299 | 25,412 | 535 |
| 9 | 2,042 | 298 | 25,175 | 535 |
| 12 | 2,074 | 300 | 25,450 | 535 |
| 15 | 2,031 | 296 | 25,308 | 535 |
| 18 | 2,050 | 297 | 25,571 | 535 |

A replaced version keeps its processes until the floor has passed it, which is what the first minutes add. The full half hour has yet to be run.
