# Pins: one rule for every past answer

## The problem
Cursors, saved answers, holds and partial watches had had 54 bugs, and seven were open. A past answer came from five places: the diffs, saved answers, gap answers, kept rows and recomputing.
Each reader chose among them by rules of its own: `merged.rs`, the partial watch, the last answers of failed queries, and two ways of saving. Readers stopped the floor through the registry's
unsaved cursors, through the evaluators' `needs`, and through holds. An evaluator had to ask the registry for a seal before it trimmed a query, and for a postponement before it let the floor pass.

## The options
1. **A trace with a base,** as in differential dataflow: each query's history is a list of batches, the first of which is the whole answer. Compaction adds neighbours up, but never across a pin. The registry archives
   all durable pins up to one `upper` for each shard, and the floor waits for that alone. This was the plan. Its model had one query, and no slow tenant.
2. **The same pins, with the base at the other end.** The engine has the present answer, so that and the diffs are already a trace. **Taken.**
3. Fix the seven bugs where they are. Each fix would have been one more rule.

A second model had two tenants with two queries each, two copies that lose their disks together, gaps of one tenant with acknowledged cursors inside them, a tenant that is slow at times, and subscribers that catch up.
It tracks only which answers can be had. Of 300 seeds:

| design | seeds that broke a promise |
|---|---|
| the floor waits for the `upper` without a bound | 198: one slow tenant stops everybody's floor |
| the same with a bound | 231: an acknowledged cursor is lost with the disks |
| the ids of a catch-up are pinned only at the evaluators | 292: an id expires early |
| a wait ends with its gap, whatever is acknowledged within | 294: an acknowledged partial cursor is lost |
| what was built | 0 |

So two things that the plan would have deleted are what keeps two promises, and they stay:

- **A slow tenant's rows.** If the floor is to pass a cut whose answers nobody can give yet, something of that cut must be kept, and only the inputs are at hand. See [bug 132](bugs/bug-132-a-slow-tenant-loses-its-cursor.md).
- **The floor's holds.** A subscriber that catches up gets ids that are a retention old, and each must last for another. That is a pin on every cut of a range. To archive it is to copy a retention of diffs into the registry.

A base on disk was not built or timed. It would write each answer when its query is registered, and again as the floor rises, for the sake of reads that are rare. Option 2 adds nothing to a diff's way.

## What was built
- **One archiver** (`query/src/archiver.rs`). A pin is an ack or a wait. It is due when a seal passes it, or when the quota is about to take its diffs. Its answer is read from its tenant or recomputed.
- **One number for the floor.** Each evaluator reports an `upper`. The registry no longer says whether a seal has settled, and an evaluator that stops waiting for a slow tenant asks nobody.
- **Waits are archived at the seal,** and no longer as the gap begins. A failure thus costs the registry nothing for a retention. That removed the lifetimes of gap answers, the rule for two copies that drop each other's
  (bug 244), and most of the rule for lack of room (bug 252). The price: if both copies lose their disks in that retention, and the tenant then takes over `tenant_lag` to rebuild, it skips the gap like any other cuts. That was [bug 580](bugs/bug-580-a-wait-was-archived-too-late.md), and a wait is now also archived while its gap is open.
- **No seals of single queries.** A quota waits for the pins that it finds, and a later one is recomputed.
- **One read** (`subscribe/watch/change.rs`). Every event but a plain diff is a combination of diffs and answers, which was the partial watch's own code. Either end may be in the history, archived or recomputed.
  So a released diff, the first event of a span and a failed query's last answer need no code of their own. The requests `Sum` and `Change` are gone.
- **The crate `history`,** which knows no engine.

That ended [323](bugs/bug-323-a-released-diff-was-held-again.md) and [549](bugs/bug-549-a-trimmed-partial-cursor.md), as any cut from the floor on can now be recomputed for any reader.

The registry hardly shrinks. An old entry must keep its effect, since a query's id is the position of its entry. So postponements and queries' seals are still applied, in `registry/src/earlier.rs`, and nothing writes them.
What formats 3 to 11 have stored needs no conversion: an evaluator sees an acknowledged cursor with or without its answer, and an answer at a wait.

## A client needs only its id
An id of `progress` expired with the retention, so a client had to keep its last other id too, and send it as `unchanged_since`. Either the archive could record for which cuts each answer holds, or the id could say so.
The first needs an entry whenever a pinned answer first changes, before the floor may pass that cut, and does not help with a retired secret. So the id says it, as some did already.
It also has a digest of its queries or its subscription. Otherwise an id that is taken to other queries would claim that those have not changed either, and lose their diffs. The `cursor` of an answer says nothing of the kind.

## What went wrong
- The floor rose up to a second later in an idle cluster, as the `upper` comes after the cut that has the seal. A test of the gateway noticed. A floor that can rise now has a cut taken.
- The first rule for the quota waited for every pin in its way. A slow reader that acknowledges once a second would have kept ahead of it for ever. That was seen before it was built.
- Reports that are sent early for an `upper` would have put off the evaluator's upkeep, which shared their timer.

## What was run
- 560 new seeds passed, about evenly over `--trimming`, `--failures`, `--tenants` and `--revisions`, at four commits of this change. So did 200 of `--packed`. The aim was 20,000, but these were debug builds on a busy machine.
- Eight planted bugs in pins, in the dropping of diffs and in the `upper` were caught. Three are new.
- `test_earlier_release.py` has 0.7.0 save an acknowledged answer and one before a failure, and resumes from both after the upgrade. No test has rows that 0.7.0 has kept for a slow tenant.
- Neither latency nor memory was measured.

## The time
48509a76 and a409062a, which has the pins and the other fixes up to there, ran in turn on an idle machine of 32 cores:
`bench/run --batch 1000 --seed 2027 --no-peer --no-oracle --scale 1 --seconds 30`.

| | before | after |
|---|---|---|
| a diff's median, ms | 22.6, 24.1, 18.7 | 19.6, 22.5, 23.5 |
| its p99, ms | 66.6, 74.3, 65.8 | 99.0, 82.4, 69.0 |
| cores | 16.8, 16.9, 16.8 | 16.6, 16.6, 16.2 |
| the evaluators' memory, MiB | 1,024, 1,040, 1,043 | 1,028, 1,040, 1,056 |
| the log servers' memory, MiB | 481, 439, 438 | 488, 491, 493 |

The p99 was worse in each pair, though the ranges overlap. Whether that is noise, the pins or another change has not been looked into.

## The lines
| | before | after |
|---|---|---|
| the evaluator, with its history | 12,075 | 12,004 |
| of that, `registry_client.rs` and `retention.rs` | 808 | 398 |
| the registry | 2,022 | 2,087 |
| the controller | 4,189 | 4,215 |

The plan had hoped for 1,500 fewer. What has gone is cases, and not lines: postponing, the seals of queries, two kinds of read, and each reader's own choice of a past answer.
