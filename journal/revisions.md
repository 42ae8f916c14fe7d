# Revisions: versions side by side, and one entry that switches them

## The problem

To mend one rule took an empty data folder. A change has to take effect at one cut for the whole graph, or a diamond would show one arm under the new rules and
the other under the old. It must not hold up the diffs meanwhile, and a bad network must be refused before anybody has seen it.

## The options

| | switch within each program's stream, as Materialize's replacement views do | versions side by side, as Nix builds a generation |
|---|---|---|
| what is rebuilt | the edited programs | those, and all that is downstream |
| the work downstream | after the switch, while tenants wait | before it |
| a rule that explodes downstream | is in the history already | is refused |
| a program's node | has two evaluators, and its inputs change in mid-stream | stays a pure function of fixed inputs |

The second was chosen, for the last two rows. Its price is the first: in the reference network, `routing.dl` rebuilds 280 of 400 programs.

## Decisions within that

- **The catalog is one value, replaced by compare-and-swap,** and not a log of changes. It has every revision from the floor on, so a node needs only the latest and may skip any.
  To the registry it is opaque, so a new field is no new format of the logs.
- **Two ways in.** The registry's *stream* says at which cut a revision takes effect. The catalog, which comes through each host's supervisor at any time, only says what that
  revision is. No answer depends on when a catalog comes.
- **The cut log's leader drives the rollout,** as it has every node's report and the floor. It keeps no state that matters, so neither the command nor its gateway has to survive.
- **A replaced version stops at the revision's first cut.** It could have run until the floor was there, which would make a rollback free, but would double the work of 280 programs for ten minutes.
  A rollback is therefore a rebuild.
- **A version's id is counted, and is no digest of its rules.** A rollback gets new ids, as the old version's stream has ended.

## What the simulation found

With `--revisions`, up to two operators stage random changes and rollbacks during the faults. Three supervisors run the real protocol and are killed and paused, and each node hears
of a catalog at a time of its own. The oracle judges each cut by the revision that the catalog gives it. The first 6,000 seeds or so found all of these, and no wrong row:

| what went wrong | why | now |
|---|---|---|
| An event named the wrong revision, and so the wrong sources. | A slow reader was within it when the floor passed, and the evaluator had forgotten that revision. | It keeps the ids. |
| `apply` printed a later cut than the true one. | All evaluators restarted above the cut before it was recorded. | They hold the floor until it is. |
| No epoch began after `trust-disk`. | A staged source's log had never had a leader, and was waited for. | A log of which no cut has anything is not. |
| Replaced workers never stopped. | One cannot stop alone, as a peer that restarts needs it. | They tell one another, and stop together. |
| Evaluators stopped again and again after a restore of the logs' disks. | A replaced version follows no input, and so kept an undone branch. | The cut log's leader tells it the branches. |
| The same, after a gap. | It did not hear of the floor either, and waited for a gap that had been forgotten. | The leader tells it that too. |
| A replaced version never came to its last cut. | Its gap ended beyond where its inputs had stopped, and it loaded there. | A stream goes through its whole gap first. |
| A gap never ended, though a copy had been restarted with more memory. | It made a trial only once an input changed. | A copy that has not itself failed makes one. |
| Workers stood still. | Only some knew of a gap that the floor had passed. | They start again. |

The next 9,761 seeds had three failures, of these two kinds:

| what went wrong | why | now |
|---|---|---|
| A replaced copy stayed failed. | It had gone beyond its last cut, and run away there. | It evaluates no later one. |
| Workers stood still. | One loaded within a gap that had ended, by an old notice. | It waits for a notice of that cut. |

Six of the eleven come from stopping a replaced version early. Letting it run on would have been simpler. After those were mended, 4,892 seeds passed, and 6,548 more at a later commit.
Then [50,000 passed](checks-of-version-0.2.md#the-simulation).
The 50,000 that were aimed at were not run: a seed takes about half a second of a core. Runs with `--hosts`, which has revisions too, went on to find rarer failures.

## At the full load

On 32 cores, at aa6d7d2, with `bench/run --batch 1000 --seconds 72 --no-oracle -- --revisions one,largest,shared`. No write was refused, and every check held. In the first and
the last run the machine's host withheld some of its processors' time.

| seed | `one` | p99 meanwhile | `largest` | p99 | `shared` | p99 |
|---|---|---|---|---|---|---|
| 794696 | 0.8 s | 46 ms | 18.4 s | 886 ms | 25.0 s | 1,200 ms |
| 933345 | 0.8 s | 43 ms | 12.3 s | 918 ms | 20.3 s | 820 ms |
| 995943 | 0.8 s | 44 ms | 13.1 s | 896 ms | 24.1 s | 1,300 ms |

The aims were 10 s for one program, 60 s for `shared`, and a p99 of 1 s. Both misses involve the largest tenant, and the median stayed below 0.1 s.

### Where the time went

A first guess, from the code alone, was that inlets fold every snapshot into a tally on their node's own thread. Since bc82c21 a snapshot that no delta follows is passed on as it is, and
a difference was meant to get its large cuts unfolded. The second half did nothing: an inlet that resumes made its multiplexer anew, and so lost the setting. No test had looked.

Temporary log lines showed that, in two runs on a shared machine. Nothing was changed in the programs, so their times probably differ by the other work on that machine.

| for `largest` | at d8a8f00 | afterwards |
|---|---|---|
| the new programs load, one hop after another | 7.7 s | 3.2 s |
| the largest tenant's evaluator folds on its own thread, and its shard gets no diffs | 1.9 s at a time, up to twice | no turn of 0.12 s or more |
| it counts 4.5 million rows, old and new, on another thread | 3.6 and 3.8 s | 0.8 and 1.0 s |
| from the last straggler to the catalog with the revision's cut | 0.2 s | 0.1 s |
| `apply` | 16.1 s | 4.5 s |

So the second guess, that the time was spent waiting for starts, standbys or reports, was wrong too. The setting is now kept. And a large delta is first divided by its rows' hashes into parts of 256 KiB,
in each of which the two versions cancel out within the processor's cache. That takes no further thread.

With that, 600 seeds of `--revisions` passed under cramped limits, where small cuts take these ways too.

Three things were seen and left. A staged program whose input has deltas after its snapshot still folds that on its own thread, for 1.6 s, which delays only the revision. The 550 or so nodes of `shared` start
20 ms apart, which is 11 of its 17 s. And just after that commit, evaluators had one turn of 0.3 s.

### Timed again

On 32 cores, at 02d5347, with `--seconds 90` and `--revisions one,largest,shared,network`. After `largest`, `shared` leaves the largest tenant's own region as it is, so `network` was added, which takes
the rule back everywhere. No write was refused, and every check but the oracle's was made and held. "Waited" is how long the machine's processors waited for its host's, in all, in runs of 158 and 159 s.

| seed | waited | `one` | p99 | `largest` | p99 | `shared` | p99 | `network` | p99 |
|---|---|---|---|---|---|---|---|---|---|
| 618300 | 508 s | 0.8 s | 73 ms | 9.7 s | 167 ms | 21.1 s | 1,520 ms | 18.2 s | 1,320 ms |
| 618301 | 252 s | 0.8 s | 72 ms | 6.1 s | 135 ms | 16.3 s | 657 ms | 16.2 s | 555 ms |

A third run, of seed 618302, was cut off by a limit of 160 s on the whole command, and gave no figures.

One program now meets its 10 s, once narrowly. The p99 during `shared` still missed 1 s in the first run, in which acknowledgements had a p99 of 636 ms. That points to a shortage of CPU while
hundreds of nodes start, and not to the evaluators, but it was not looked into. The p99 during `one` was 43 to 46 ms before, and the rise is unexplained.

## The cases that the design foresaw

The cluster tests are in `crates/cli/tests/cluster/revisions.rs`. "Simulation" is `seeds_with_revisions_keep_every_promise`.

| | case | test |
|---|---|---|
| 1 | A view outruns the registry's stream, or passes over the revision's cut. | simulation; the planted bug `taking-a-view-beyond-the-registry` |
| 2 | Both arms of a diamond change under load. | simulation; `a_program_is_given_workers_…`, whose view `torn` must stay empty; the audit's revision `arms` |
| 3 | All derived data is lost, with the floor before two switches and a discarded revision. | `a_changed_rule_comes_as_one_diff_…` |
| 4 | An acknowledged cursor precedes a switch that the floor has passed. | `an_acknowledged_cursor_and_a_paused_evaluator_…` |
| 5 | An evaluator is paused across the switch and the collection. | the same |
| 6 | A view has a row twice, and loses one producer. | `an_open_watch_follows_its_view_…` |
| 7 | A revision adds a source to an open watch. | the same; the planted bug `naming-the-sources-of-the-first-revision` |
| 8 | Power fails just after writes to a new source. | simulation; `a_source_that_is_added_…` kills all; in `formats.rs`, records of an unknown log are left alone |
| 9 | A peer hears of a new log first. | simulation |
| 10 | `.decl` lines are reordered. | `a_source_that_is_added_…`; simulation |
| 11 | A staged program is slow, or runs away. | `a_revision_that_runs_away_…`; `a_staged_version_has_no_write_refused_…` in `cutter/health.rs` |
| 12 | A query at a stale gateway races the removal of its view. | `a_query_is_either_found_by_the_revision_…` in `log/tests/logs/registry.rs`; simulation |
| 13 | Two applies race, a commit is sent again, the command is killed. | `an_apply_that_is_killed_…`; the test of case 12; simulation |
| 14 | A public view becomes private. | `a_public_view_that_becomes_private_…`; simulation |
| 15 | A removed source returns. | `a_source_that_is_added_…`; simulation |
| 17 | A host misses several revisions, and restarts with its old file. | `a_host_that_has_missed_revisions_…`; simulation |

A mended rule ends a gap in `a_mended_rule_ends_the_gap_…` of `failures.rs`, and in half of the simulation's runs with failures.
