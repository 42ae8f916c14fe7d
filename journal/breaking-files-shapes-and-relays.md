# Trying to break rows in files, lasting diffs, shared plans and relays

A source's storage, streams, an evaluator's history, the engine and the path of progress were all rewritten at once. This is what came of reading that code, and then
aiming at it with real processes. The builds were debug builds from 50b1a72c to f79674fd, on a machine with a load of 120 to 430. The drivers were throwaway scripts on
`tests/harness`, and most runs took two to four minutes. So a rare race could have passed.

## What broke

**Bug 269: a start removed the last copy of confirmed writes.** Reading raised the question of what a start deletes once it has found damage.

- One replica lagged, one lost its disk, and the third had damage among old entries. Its later checkpoints were undamaged, but lay beyond the end of the shortened log, and were
  removed with their rows. `recover` reported positions 78 to 137 as lost.
- With a few kB of each replica's rows damaged, all three removed every file of rows, and then said "Nothing has been changed".

Neither loss was silent. With such files set aside, `recover` found the last position and the right number of rows in the first case, in 2 runs of 2. In the second the
files stay, but `recover` takes nothing from them. In the first, `/v1/status` had no `waiting`, before and after the fix, although a server logged that it waited for the operator.

**Bug 270: an acknowledged cursor got `410`,** "older than the query", after evaluators had resumed from their manifests. `record.py` showed it three times, for a tenant at its
quota `history` (seed 4102, `--big --disks --episodes blackouts,refusing_disks,failing_sync,troubled_drain`). Reading `Tenant::keep` had missed it. So had a driver with a small
`history`, probably because it wrote only between faults: the quota must trim beyond the manifest's cut before that is written.

## What held

| subject | tried | judged by |
|---|---|---|
| rows in files | SIGKILL of one to three log servers at a retention of 2 s, with keys, `clear` and holds. At one replica: rows damaged, missing, cut short or older; checkpoints, the snapshot or the streams' manifests missing; the index damaged. Five levels of a full disk. 55 rows of 1 MiB in a write, and each replica refilled. Faults around spilled cuts. Backup and restore | a model of the rows, and consecutive positions |
| `recover` | 25 times under load | its position and count of rows |
| upgrades | from format 9 during a hold, on a full disk, and then killed five times. With 17 programs, on one host and on three, among revisions that remove and add a source | the model, and an acknowledged cursor |
| lasting diffs | all evaluators or all programs killed, wiped, damaged or put back, around gaps, revisions, `workers`, reshards and queries registered again. Retentions of 8 s to 10 min, and writes of up to 4,000 rows | 15,000 diffs against a model; within the retention and the quota, the same cuts on each resume |
| shared plans | about 70 shapes, with constants at the ends of the numbers, symbols with long common prefixes, odd address blocks, negation, aggregates, recursion and subsumption. Members that come, go, run away and overflow | the earlier engine's `eval`, in 14 runs of 22 steps |
| | 13 shapes near the language's limits, with up to 15,000 literals | no crash; a bystander is served |
| chunks and gzip | 255 to 70,000 rows a write, through three workers, with NULs, extreme numbers, tenants with similar names, and a tenant with more streams than its `memory` covers | a model, over 470,000 rows |
| relays | a diamond of six arms, each three programs deep, of which a row passes one. Pauses from 20 ms, kills, wipes, gaps, revisions and reshards | 60,000 events, among 223 faults and changes; relays answered for programs 59,000 times |
| pipelines | 240 Python producers, most with a bad row, while log servers and gateways paused and died | the log has exactly each one's prefix, at the positions of its receipts |
| all | `record.py`, seed 4101, `--changes --big --failures --workers 2` | 337 faults, 78,754 events |

Once the gateways heard no cut for 4 s, and closed their streams, in a run without faults. The machine's load, 430 two minutes later, is the likely cause, but that was not shown. The driver then got
a client's resuming, and its next run, of half the length, needed none.

## Wrong guesses

A restored source seemed to lack writes, but they were held, and a backup leaves those out by design. A placeholder that collides with the symbol `"$0"`, a recomputation under the wrong
revision after a restart, and a relation of thousands of parameters all came to nothing.

## Not tried

Relays under partitions or loss of power: `hunt.py` has too few programs to get one. Pipelines in the Rust and TypeScript clients and the feeds. Sources beyond about 100 MB, a release build, and a
full disk at an evaluator alone. Followers that commit were dropped before they landed.
