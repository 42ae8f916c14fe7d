# The promises and the changed tests, after the rewrites since d6bc2756

This check is model-made, by a reviewer that wrote none of that code. It used release builds on a machine with a load of 12 to 300, so it judged no latency.

## Records held to [the promises](../tests/promises.md)

The audits had `--faults all,corrupt --hosts 3 --batch 100`, their storms, and retentions of 15 to 60 s. Where there were relays, one was killed and one paused.

| check | seed on f79674fd | seed on c81bdc63 |
|---|---|---|
| audit, `tessellate` at 0.04, with three revisions | 270001 held | 280001 held |
| audit, `estate` at 0.005, for a sample of tenants | 270002 held | 280002 held |
| audit, `ledger` at 0.02 | 270003 held | 280003 held |
| audit, `metering` and `certificates` at 0.03 | 270004 and 270005 held | |
| `hunt.py --hosts 3 --relays --pipelines --batches` | 270011 held | 280011 held |
| `hunt.py --bulk 1000 --relays --pipelines` | 270013 held | |
| `record.py --changes --big --failures --clients` | **270012: bug 270** | 270012 held |
| the same with `--workers 2` for `--clients` | | 280012 held |
| `record.py --disks`, with losses of power, failing disks and a drain | **270015: bug 270** | 280015 held |
| `changes.py` and `undo.py` | 270014 and 270016 held | 280014 and 280016 held |
| `workers.py`, `races.py` and the probe | 270017, 270018 and all 35 cases held | |
| the simulation, in all eight modes by turns: 200 seeds from each thousand of 28000000 to 28017000 | | all 3,600 held |

Clingo judged 176 cuts on the first commit, and 57 on the second. There the hunts judged 900,000 events, among 1,233 faults.

- **[Bug 270](bugs/bug-270-a-restart-makes-a-query-younger.md):** an acknowledged cursor got `410` after evaluators had resumed from their manifests.
- **Bug 271** came from asking what three replaced tests had guarded. A query that ran away within a gap was not ended. In 391 s its tenant's backlog took 325 MB of the evaluator's disk, for a view of 200 rows. On c81bdc63 it is ended, as on d6bc2756.

## Changed tests

Old and new were read side by side. The authors' counts of how often an old test failed were not repeated.

| change | verdict |
|---|---|
| three tests of a rebuild's bound on work were replaced | **Weaker: bug 271.** They are back |
| the test that reads back a compressed snapshot of several blocks was deleted | **Weaker,** as upgrades still read those. Its like is written, and passes |
| two stories of a gap restart evaluators without their disks | **Narrower,** and the old ones were not wrong. They now run both ways, and pass |
| other restarts that now lose the disk | Right: they are about the replay, and `restarts.rs` and `random.rs` keep the disk |
| the simulation's `may_be_trimmed` | It follows the contract of bug 175: it excuses more merged diffs, whose rows are still judged, and no refused watch. `record.py` still excused those, and no longer does |
| `a_long_rebuild_waits_for_no_other` has finite rebuilds for runaways | Its limit is tighter. But no test now has many runaways in rebuilds at once |
| an evaluator's disk need not end empty, only its spool or its diffs | Slightly weaker: another kind of file could be left |
| a leaver is killed first; a write-ahead log's last byte; a slow reader's dropped diffs; the client's `at_least`; an event without its first piece | The old ones rested on timing, or misread an event. The new ones are as strict |
| larger or incompressible rows in tests of quotas and disks; 1,101 queries that all change | The old inputs no longer met the limits. The assertions are the same |
| the new `failover.rs` turned off small steps after it had failed | Fair, as only the simulation has those. So it says nothing of a failure during a storm |
| the clients' fallback from a cursor of `progress` | It moved to the gateway, with its tests |
| the audit's list of cuts, relays in the simulations, golden snapshots, placement, groups of queries | As strict or stricter. `--faults all` strikes no relay by itself |

## Gaps in the checkers

- No checker under faults wrote in a pipeline, and the hunt's network was too small for relays. It now has both. The simulation has no pipelines, and no checker under faults sends `unchanged_since`.
- Of twelve new or moved planted bugs that were run, `progress-from-a-watermark-before-the-watch` got through. A new test of the gateway catches it.
