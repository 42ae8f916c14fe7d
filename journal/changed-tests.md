# A review of every change to a test, from 3f52bfe to e7262d2

Gaps, workers, revisions and moves each changed what the older tests may expect. A reviewer who wrote none of that read every
change to an existing test, checker, nemesis and planted bug, and asked two things: was the old form wrong or obsolete, and is the new one as strict?

## Weaker than before, and mended

| change | what it lost | now |
|---|---|---|
| Where copies are short of memory, the simulation skipped all of promise 3's check of cursors. | Also those of queries that read no program. | Only queries that read one are spared. What they may lose is among the known limits. |
| The simulation's operator drained lost hosts along with any other, after a seed had hung. | The wait is by design, but a drain that waits no longer met any fault. | They are drained at a phase's end, and only if a log server has yet to leave. |
| The test of damaged snapshots went on writing them uncompressed. | The format in force was cut off at one place, of twelve. | It damages both formats. |
| The dataflow's test of leaked symbols went to three workers, with the old bound for each. | Two thirds of the bound. | The bound is on their sum. |
| `program_failure_cut` was excused from the test that each documented metric is served. | No test saw it. | One does. |

All pass in the stricter form. The fix of a trial that read an earlier epoch had no test. Forty seeds with four forced epochs each did not catch that
bug, so it has a story: a replica stays in the old epoch, and the program's next trial reads it.

## What the seeds then showed

Of 800 seeds with hosts, two failed as a healthy cluster moved an evaluator, and so ended a watch. A copy that has been seen to trail counts as
trailing for 5 s, and with the simulation's `--move-after` of 2 s a host was left after 4. So one sighting was enough, and each move, by its catching up,
brought the next. The fault was the system's: slowness must now last 10 s at least. The default is unchanged.

On c0b23f7 these pass: 3,000 seeds with hosts, 1,500 with revisions and 1,000 with workers. So did 1,500 with failures, with the stricter checker, just before it.

The story also showed that a replica which runs on in an old epoch has its readers restart several times a second, until it hears its peers. That is a known limit.

## Found sound

- **The simulation's exemptions.** A merged diff is excused only where the oracle finds a failed cut, and a failed query only where a revision was allowed to break it.
  An outage is not judged if a replica moved meanwhile, and a cut's revision is unknown only where an epoch began during a rollout. Neither happens in a run of the older kinds.
- **The simulation's engines.** A quarter of all copies used to run on dataflow. That now needs workers, so a long run must include `--workers`.
- **The audit** lets a diff come where no source moved only at a revision's first cut, and the oracle must judge both sides of that cut.
- **The logs' tests** pad with random bytes, as zeros now take no room. Sizes, limits and seeds are the same. The fence's test of a loss of power has 20 seeds
  and waits for the woken leader to step down, without which it passed whatever the fence did.
- **The large trial** has workers on the seeds that had `--engine dataflow`. Changing the secret draws its writes anew for each host, with the same checks.
- **The quota of an explanation** is tested with a query that can skip no rows, under the same limit.
- **The hunt** was divided into hooks for a run with changes, with the same checks. That run lets a first `up --join` be refused during a fault, as promise 4 does, and starts it again.
- **Counts** of nodes, gateways and requests follow the design. The format left the fingerprint, and has a test of its negotiation.
- **Planted bugs.** None of the 33 was dropped. Three were rewritten to fit the code, and two new ones were aimed at another test. Each of those five was
  planted again and caught, as were the fence's and the trial's.

## The review's own changes, and those up to e7262d2

A second reviewer, who wrote none of them, read these. None was run again for this.

| change | verdict |
|---|---|
| bd7a0ec: lost hosts are drained at a phase's end | Stricter: a drain that waits now meets faults, and one that hangs for any other reason still fails. But the simulation now drains a lost host only in a healed cluster. The hunt does so under faults. |
| c0b23f7: promise 3 under erratic failures | Stricter: fewer cursors are spared, and the checks on the rest are the same. |
| d36b780: snapshots, symbols, the failure's metric | Stricter: every earlier case is still there, at the same sizes, and a bound on a sum implies that on each term. |
| 90d25ed, 445458e, 8450458: the hunt's hooks | As strict. The rule for merged diffs is the same expression, negated. Threads that cause faults are still joined. It also checks that a cut has one revision. |
| e88906a: a first join may be refused | The old form was wrong, by promise 4. Only a host whose whole log is that refusal is excused, and it must still join in time. |
| 94dbc0a: a producer that a backup lacks | Stricter: the checker crashed there, and now requires a 404. |
| 94dbc0a: a drained host may be refused for its format | The old form was wrong. The excuse is a little wider than it need be, as it holds from the start of the drain, when the host still has nodes. That a silent node holds the format back has a test and a planted bug of its own. |
| e7262d2: more calms with a failed program | It only adds. |

## Two-step moves, cluster ids and tenures (93cb680, a98b5ff, d64064d, aa1aea3)

A reviewer who wrote none of these read their changes to existing tests. Each planted bug that is named here was planted again and caught.

| change | verdict |
|---|---|
| The planted bugs `answering-a-newcomer-without-a-witness` and `keeping-moves-to-oneself` were dropped | **Weaker, and mended.** Tenures hide both rules, which still hold beside a build before format 7, so no test of the code needed them. Both are back, with tests in `consensus/peers.rs` whose peers greet as such a build does. |
| `old_disk.story` no longer comes to the guards of recovery | As strict, for the two guards that it had: `recovering-on-one-report` and `voting-while-recovering` are caught by the test that kills the leader at each step. The story's steps and outcomes are the same. |
| `a_deposed_leader_gains_no_majority…`, which was not changed | **Weaker, and mended.** It too has a replica hear one mate and then the other. With guard 3 of recovery broken, every test of the logs passed. `a_replica_learns_the_term…` now fails, and `recovering-without-the-term` is planted. |
| `keeping-the-answer-of-a-moved-replica`, `forgetting-a-move-with-the-power` and `keeping-a-catalog-at-its-supervisor` were aimed anew | As strict. So are the three new ones, of ids and tenures. |
| `counting-a-report-of-an-earlier-incarnation` names a unit test | Sound: that test had never met the bug, and catches it. The story that it named has gained an assertion, and lost none. |
| `the_registry_goes_on_if_power_fails…` waits for the mark, and not for 2.5 s | As strict. The old time came before the mark, after which nothing would have moved. It still asserts that the replica has yet to move, and catches its planted bug. |
| The seeds and the hunt lose disks during drains | Stricter: only exemptions went. But the hunt could put a copy from before a move on the new host, whose [label](bugs/bug-9-swapped-folders.md) is rightly refused. It now takes the label off such a copy, so the fault stays. |

A run of `changes.py` for this review failed by a fault of the hunt. Since d5ec7fb a reader registered its queries past the rule that lets a spy be refused a view that is not published to it.
That rule applies again, as it did before.

## Replacements, and the explanations' floor (2ceac62, e729832)

A reviewer who wrote neither change read and ran both.

| change | verdict |
|---|---|
| `test_files_are_loaded_or_replace…` kills the command once its `seq` is above 2, and not 1 | As strict. A replacement of that size now begins with one more empty transaction, so either form waits for the first part of the rows. The old one would now kill it before it had written any. |
| `every_step_holds_in_random_networks…` has 128 seeds and needs 4,000 rows, for 64 and 2,000 | As strict. It checks every step of the same 64 seeds and of 64 more, and needs as many rows for each seed. The cramped run's numbers are doubled likewise. The old floor was wrong, as unrelated commits gave from 1,828 to 2,204. One build gave 2,087 rows for 64 seeds and 4,644 for 128; a cramped one gave 4,186 for its floor of 3,700, and then 4,886. So the floor now catches a fall of about a seventh in the rows explained, and the old one could not tell a smaller fall from noise. |

## The tenant that is stuck in a task (bug 78)

`a_tenant_that_is_stuck_in_a_task_holds_the_floor_only_so_long_with_its_cursors` now has a write before the acknowledged cut, so that the tenant is stuck before that cut and not after it.
A reviewer who did not write the change read it.

- **The old form was wrong.** It required a cursor to expire although its tenant had reached the cut and its answer could be read, which is bug 78.
- **The new form is as strict.** Its queries, limits and times are the same, and so are its three checks: the floor is held at first, passes after `tenant_lag`, and no query fails.
- **The old case** is now that of `an_answer_is_saved_between_the_runaways_of_its_own_tenant`, which checks the saved bytes. What no test bounds any more is the floor's wait for a
  single run of a query that never ends. The quota `work` rules that out, and bug 78's entry records the wait as a cost.

## The limit of work, in 694eb0a

A reviewer who wrote none of these read them.

| change | verdict |
|---|---|
| `fails_at`, in `engine/tests/delta/memory.rs`, also sets a limit of work | It was weaker: it gave the step and the relation but not the reason, so a test of memory would have passed if work had ended the runaway. Those tests have no limit of work again, and the tests of work assert their reason. |
| The test `Dataflow` varies the size of its turns | Stricter. The order of turns is drawn as before, a third of the workers keep the usual size, and the others yield within a key or a range. |
| The simulation gives programs that may run away a small limit of work | As strict. No checker changed, and an honest cut that met the limit would break promise 9. The runaway that fills its memory still does, as each byte that it holds allows 16 units. |
| Half of the simulation's runaways take no memory | As strict for each run, and it draws no random number, so a seed keeps its network. But it takes twice the seeds to meet as many runaways of memory. |

## The explanations' faults, and `rules.py` (efaf4e1, 865a0f9)

A reviewer who wrote neither read these.

| change | verdict |
|---|---|
| The explanations' runs left out the fault `FailedWriteback` | Needless once they had twice the seeds, so it is back. Every answer holds under it, and they explain 4,782 rows of the 4,000 that they must, or when cramped 4,169 of 3,700. |
| `rules.py` counted a program that failed, where it used to report a stall | As strict in CI, by `--within-budget`. **Otherwise weaker, and mended:** such a program fails the run again, unless `--programs-may-fail` is given. |

The reviewer also changed `the_registry_goes_on_if_power_fails…`, which never ended when cramped. It stopped the other supervisors for good before some workers had moved,
so the catalog that the replica's move builds on reached nobody. They now hear each catalog but the one with that move. It still catches its planted bug.

## The record of an unknown log, in `formats.rs`

`sound_data_that_cannot_be_read_stops_its_server_and_is_left_as_it_is` had a write-ahead record of an unknown source, and now has one of a program. A reviewer who did not make the
change found the old form obsolete: to stop at such a source is [bug 12](bugs/bug-12-lost-catalog.md). The new one is as strict. It reaches the same refusal, and has the same checks of
the message and of the files. That an unknown source's records survive is checked by `crates/log/tests/logs/parking.rs`.

## Waits, the hunt and `rules.py` (6d90675, 9f7b938, f97a57f, 526f88a, 1a78c61)

A reviewer who wrote none of these read them, and ran none.

| change | verdict |
|---|---|
| `the_registry_goes_on_if_power_fails…` lets the other hosts hear earlier moves | As strict. Their supervisors are still down from before the replica's move, which it asserts at each round, until the power fails. Its seeds and its fault are the same. |
| `undo_in_the_registry`, in `folders.rs`, waits for the new epoch | As strict in its checks, and it now requires both gateways to refuse the old cursor. Its two tests no longer meet an `apply` that the epoch overtakes. |
| `a_source_that_a_restored_registry_has_lost…`, in 37284fd, reads the old note where it wrote a new one | Stricter in that the old row must show. **Weaker** in that it no longer checks that the source takes its next write at position 2. |
| The hunt's spy may be refused when it registers | As strict as before d5ec7fb, which had passed that rule by. The statuses are the same, and no other habit is excused. |
| The hunt takes the label off an old disk from before a move | As strict. The old logs are still put back, and no check changed. A copy from the same host keeps its label. |
| `rules.py` fails on a failed program unless `--programs-may-fail` is given | Stricter by default, and the same in CI, which does not give that flag. |

## The hunt from 8eb817c to 119e900, and `clients.py` since 4162ba9

A reviewer who wrote none of these read each line, and ran `changes.py` and `record.py --disks --changes`.

| change | verdict |
|---|---|
| The readers of `clients.py` and `record.py` change a query at its name's version | Stricter: a name is always used again, so the checks for `404`, `410` and a forgotten query no longer depend on a first attempt's luck. The statuses are the same but for `version_conflict`, after which the request is made again. Those readers send no plain `PUT` or `DELETE` from format 7 on; other clients of both checkers, and `rules.py`, still do. |
| `may_end` excuses no drained host for its `--max-format` | Stricter. |
| Every restart in `fleet.py` had `--max-format 1000` | **Weaker, and mended.** No host restarted without the flag, as the documents say to, and no drained host's hold outlasted a restart of another. A frozen host could also be failed for a hold that the hunt itself had ended. The flag is now given only once a host that held the format is gone, and no other holds it. |
| `record.py` passes over a `nodes.json` that does not parse | **Weaker, and mended:** only with `--disks`, where hosts lose power. |
| `drain` became `draining`, with the faults in a block | As strict: the same steps, times, random draws and checks. |
| `restart`, `random_fault`, the bomber and `is_waiting` | The same without `--disks` and `long_failure`, which only add faults and checks. A reader pauses for 0.1 s only once it has complained. |
| `swapped_folders` copies only plain files between file systems | As strict. What it leaves out are sockets. |
## The simulation's checkers and faults, from 4162ba9 to 119e900

A reviewer who wrote none of these read each changed line of `crates/sim`.

| change | verdict |
|---|---|
| [Bug 129](bugs/bug-129-a-simulated-client-sleeps-on.md): a gateway that ends wakes the clients | The old form was wrong, as a closed socket wakes a real client. It only sets the flag by which waiting tasks look again. No deadline, limit or check changed, and it gives no reply, so a gateway that runs and is silent still fails the run. |
| `workers_evaluators_and_examiners_leave_a_dead_host…` lets a log server move | The old form demanded bug 55. Only a log server that began on the dead host may move. Every gateway and other log server must stay, as before, and a new story has one stay that has no host to go to. |
| `the_registry_goes_on_if_power_fails…` shares `move_a_replica_unheard` | As strict: the same steps and the same assertion. |
| Disks are lost in the same phases as drains; four new faults | Stricter, as two exemptions went. A run draws from 22 kinds of fault for 19, so each old one comes a little less often. |
| An outage is not judged if a twin ran meanwhile | As strict in every run that was possible before, which had no twins. A twin may hold the seat that is thought to be down. |
| `heal` follows the advice of a server that has stood aside | It wipes only the disk of a foreign cluster that the run has planted. But it removes a mark `replaced-…` from **any** folder, also where no twin ever ran. So a server that wrongly retired itself during a fault would be started again. No check from before is weaker, as the mark is new. [Since mended](#two-checkers-that-had-become-weaker). |
| A third of the lost hosts are replaced, and not drained | It adds a case. A loss for good, with the same checks, comes two thirds as often. |
| The recorder passes over the cuts of an ended epoch | As strict: `ended_epoch` is set only by the new restore of some logs, and until then every epoch is beyond it. |
| A subscriber registers and deletes at a version | Stricter: a query is excused for reappearing only if an unanswered attempt had no version. A conflict is retried, as the clients do, and one that never ends fails by the run's limit. |
| Supervisors report a build, a cluster and an unsaved catalog | They follow the real ones. The assertion that each catalog continues the last is the same, and a host is full only in one story. |
| Runaways, their limit of work, and the explanations' seeds | As found above. |
| `no_healthy_query_is_ended_for_its_work` is expected to fail | It is new, and excuses no other seed. |

The same reviewer changed the hunt's episode `dead_host`, which had three hosts and so demanded what promise 5 forbids. A spare host now joins, and the log server must leave for it
unasked before the others restart. Its checks of writes and readers are the same.
## The forks of tenants (6e257d5, 23a90fb)

A reviewer who wrote neither read these, and ran them.

| change | verdict |
|---|---|
| `deleting_the_query_that_reads_a_lagging_view_frees_its_tenant` gets its diff before the deletion | The old form asserted [bug 91](bugs/bug-91-failing-program-stops-other-queries.md). The new one is as strict: a fork is dropped only once its tenant has caught up, so the count of 0 and the next diff show that the tenant is free. It fails without forks. |
| The planted bug in which progress tells how far the registry has been read | The same fault on the moved line. Planted by hand, it fails seed 0 of its test. |
| The planted bug in which the floor drops diffs during a failure | The same fault on the moved line. Planted by hand, it fails its test. |

That reviewer also changed two checkers.

- The simulation allowed a merged diff only after an acknowledged cursor or across a gap of the watch's own queries. But gap answers are saved for all of a tenant's queries, and serve a cursor
  that would otherwise be refused, as in seed 9200043 of `--failures` at 93dccb5. Such a diff is now allowed if the cursor might have been refused, and a program has failed since it. Its rows are checked as before.
- The fake gateway of `crates/compute/tests/query` takes an empty merged diff, which the end of a gap brings. Those tests had no gaps before.
## The verdict on queries (1892640)

A reviewer who wrote none of these read and ran them.

| change | verdict |
|---|---|
| The simulation's `work` went from 20,000 to 200,000 ([bug 130](bugs/bug-130-small-query-ended-for-its-work.md)) | The old form was wrong for long symbols. A fetch copies and hashes each row, and is charged the unit for 32 bytes that searching and sending always cost. At the default that is 16 GB of text in one cut, so `memory` or the machine ends such a query first. **Weaker for the other nine runs in ten, and mended:** they have 20,000 and their old queries again. |
| `a_query_that_grows_slowly…` in `budgets.rs` no longer expects the query to be ended | The old form required bug 79. Stricter: the query now comes to 20 budgets, for 3, and is still restored. It fails without the further attempts. |
| `trial_rebuilds_change_no_diff…` calls for its rebuilds | As strict. There are no trials left to cause them, and the limits and diffs are the same. |
| The runaway of `the_symbols_of_a_runaway_are_freed…` stores its symbols | The old form required bug 79, as symbols that are only tested now take no memory. As strict: the budget, the full tenant and both outcomes are the same. |
| The evaluators' harness has a branch from cut 1 | Sound: a cut log has one, and subscriptions now name it. No check changed. But no test there starts an evaluator at the first cut of an epoch with queries registered. |
## Cursors that last (3953c24, ef29aa4)

A reviewer who wrote neither read these, and ran the planted bugs.

| change | verdict |
|---|---|
| A third of the simulation's runs had a tiny `history`, and skipped three checks | **Weaker, and mended.** Those seeds no longer checked that a cursor lasts the retention, nor where a merged diff ends. They do again, as the tiny `history` is now a kind of its own, `--trimming`, with 30 more seeds. |
| Of those, that a merged diff ends with its gap, which a seed had failed | By reading, the check is wrong for such runs: the quota may take diffs after the gap, so a watch that resumes from a gap answer has to merge further. The rows of that diff are still checked. |
| With a tiny `history`, a merged diff needed an acknowledgement or a gap of its own queries | A new seed failed that, and the check was wrong. A trimmed cursor is served from a gap answer also where only another query of the tenant has the gap. Such a diff is now allowed in those runs, if some program failed within it. |
| Half the runs with failures have faults during their long failure | Stricter in that the cursor must outlast them. That a healthy cluster never ends the watch is checked by the other half. |
| `a_slow_reader_delays_only_itself…` expects every line, and no `Stalled` | Stricter. The old end was bug 84. The disk must still be empty after the floor's next step, and `a_slow_reader_keeps_diffs_below_the_floor_only_within…` has the stall. |
| `an_answer_that_a_quota_keeps…` makes its trimmed answer too large to save as well | As strict. The old form asserted bug 86. The checks are the same. |
| `an_acknowledged_cursor_below_the_floor…` gives the floor in `not_before` | As strict. A gateway always has, and the evaluator now keeps an unsaved answer's diffs, so nothing else leads to the wait. What it expects is the same. |
| `resuming-from-another-cursors-answer`, `dropping-diffs-that-a-gap-will-merge` | As strict: the same faults at their new lines. Both are caught. |
| `dropping-gap-answers-within-the-gap` replaces `forgetting-a-short-gap-within-a-long-one` | It is caught. The old line is gone: one cut now bounds both diffs and gaps, and the entry above plants its bug there. |
## The margins of a program's memory (531759a)

A reviewer who did not write that change read and ran these.

| change | verdict |
|---|---|
| `Erratic` copies are short of memory only for new cuts | Stricter for cursors. **Weaker, and mended,** for answers: no run had a gap at a served cut any more, which a lowered `ulimit` still brings, and so does a format before 8. The old runs are back as `--starved`, with the old checks, and `cargo test` runs about as many of them as it did. |
| `no_more_of_an_input_is_taken_in_once_the_memory_is_full` allowed 3/2 of the memory, for 5/4 | **Weaker, and mended.** A load's quarter more is for its lists of touched rows, and was given for symbols too. It is now a quarter of what the symbols leave, and the bound is 5/4 again. |
| `all_restart_at_once_with_one_disk_empty_and_one_old` waited 100 ms more | The old form was wrong, and passed by luck. It failed with "cut 2 has changed". That cut had been committed 4 ms earlier by the two replicas whose disks the test then takes away, and the third had yet to write it. No protocol survives that. The test now waits for that one write and for no duration, and its checks are the same. |

## The relays of `stream/tests/streams/graph.rs`

A relay that takes rows early now says so when it makes its inlet (`taken_early`), as programs have done since bug 94. Without that, rows overtook those that had been folded, and two random tests failed.
`release_early` now refuses such an inlet. The seeds, faults and checks are the same.
## The checkers of cursors and gaps (7d0aceb, 2208920, 1f93a39, b6ccd9a, af81616)

A reviewer who wrote none of these read them as they stood at af81616, against 8eb817c, and ran none.

| change | verdict |
|---|---|
| `cursors_last` allows a merged diff where `may_precede_a_gap` (7d0aceb) | The old form was wrong: a gap answer serves every query of its tenant. **Weaker than it needed to be, and mended.** It took a failure of any program, at any cut up to the latest, whether or not that tenant read it and whether or not the merged diff reached it; under `Erratic` it took none at all. So in runs with failures, "an old cursor that was never acknowledged is not served merged" was all but unchecked, also for queries that read no program. Within the retention it is as strict, but for `--trimming`, and the rows are always checked. |
| `gaps_are_crossed_alike` allows a merged diff without a gap of its own queries (7d0aceb, b6ccd9a) | As strict on every old seed: it needs a tiny `history`, which only `--trimming` has. b6ccd9a narrowed it to a failure within the diff. That could still be of a program which the tenant does not read, and no longer can. |
| The same check skips where a merged diff ends, and `may_be_trimmed` excuses a young cursor | As strict on every old seed, since b6ccd9a took the tiny `history` out of them. Within `--trimming` any refusal of an unacknowledged cursor passes, whether or not the quota was reached. That is a loose new check, and no loss. An acknowledged cursor and one that waits for a gap are still held. |
| `outlast_a_failure` may resume, with faults or a tiny `history` | Stricter for the cursor. "A healthy cluster ends no waiting watch" is asserted as before, but by half as many seeds. [Since mended](#two-checkers-that-had-become-weaker). |
| `Erratic` no longer excuses a lost cursor; `Starved` does (af81616) | Stricter for `Erratic`, as far as refusals go. `Starved` has the old fault (`with_at_most`) and exactly the old excuse, so the old check is back, on 24 other seeds. |
| `was_waiting` | New, and stricter: a cursor that waits for a failed program may not be refused. |
| `work` is 20,000 again, and 200,000 with ballast for long symbols (1f93a39) | As strict as at 8eb817c for nine runs in ten. The tenth has ten times the quota, with ballast in one rule only; bug 130 explains why the old one was wrong. `restarts.rs` keeps its 20,000. The look-ahead draws from a clone, so no seed changes. Nothing asserts that it agrees with the clients' own draw. |
| The owners of the simulation's subscribers, and the count of forks (2208920) | As strict. Without `has_one_tenant` they and their draws are the same. |
| `random.rs` of the evaluator has gaps and a floor (2208920) | As strict for the two old tests: no draw is added without `has_gaps`, the floor stays 0 so no `Gone` is excused, and a `merged` event now fails them. Stricter by the count of forks. The new test excuses a `Gone` for any watch below the floor, an open one too, so it cannot see bug 84. |
| The fake gateway takes an empty merged diff | The old form was wrong, by promise 9. An empty plain diff is still refused. |
| `a_rebuild_may_take_the_square…` calls `long_rebuild().is_some()`; the test of a postponed answer is split in two | As strict: the same conditions, times and assertions. |
| `no_more_of_an_input_is_taken_in…` has 5/4 for 3/2 (af81616) | Stricter than before that commit. |
| `all_restart_at_once_with_one_disk_empty_and_one_old` waits for the third disk to grow, and not 100 ms | The same checks. The wait is needed, as the test takes both disks that hold the last cut. It assumes that the next write is that cut, and that it has not been written yet; if that changes, it fails or waits longer, and hides nothing. |
| `edges.rs`: `start_with`, `copies` | As strict: the old stories have `Failures::Never`, the default. |

Both checks now ask `may_be_from_a_gap_answer`. It wants a failure within the merged diff, of a program that some query of the same tenant has read. Under `Erratic`, where the oracle knows of no failure,
the tenant must have read some program. Only a merged diff that changes nothing may end before the failure: a gap answer serves every cut since its query last changed, and an evaluator that has restarted merges up to its floor.

af81616 also left three switches in `crates/compute/src/program/gap.rs` that turned its fixes off, which 91244a5 removed. Its subject says that a program which fails within its margin is named while a copy is silent.
That was not so at that commit, whose test of it was expected to fail.

## Merged diffs in `tests/hunt/changes.py`

Seed 91001 failed on two merged diffs for a reader that had acknowledged nothing and read no failed program. Its cursors were over two retentions old, and were served from the answers that had been saved before a gap of another
query of its tenant. The interface lets diffs "that are too old" come merged, and asks for `410` only where a cursor "can't be served exactly". It does not promise that a cursor expires at the retention.

The check was wrong, and is replaced. Such a cursor must be older than the retention, its tenant must read the program that fails, and a cycle must have been written within the merged diff, or after it if that is empty.
All else is as strict as before: within the retention there is no merged diff, and the rows are held to the model.

A reviewer who did not write that change read it, and found it as strict: the old form used the inlet as no program does, and the modes `Whole` and `Mixed` still cover the folding.

## The tests that the later fixes of 0.4.0 changed

Each was read, and not run, by a reviewer who did not write it.

| change | verdict |
|---|---|
| Bugs 79 and 80 (b42d25c, 6419898, d5d023a): three tests lose their marks, the harness answers `Tip`, and `…nobody_has_judged` is handed the recorded work | As strict. The last no longer covers a backup without such records. |
| Bugs 148 to 153 (6116ac4, b1c57c2, b4ef5b5): more cases, and simulated hosts that join do not know version 0 | As strict, or stricter. Random seeds report no free space, and so do not reach the rule of bug 151. |
| `may_merge` and `judge_merges` of the hunt (6956c7d) | The old form was wrong: the interface lets diffs that are too old come merged. The new one also passed a reader that had yet to acknowledge, which was looser than it needed to be. |
| `may_be_from_a_gap_answer` (e7b06f9) | Stricter. |
| Bug 85's test with `saved_answers = 0` expects `410` (37a64e0) | The old form was wrong by the interface's clause on that quota. Promise 9 does not repeat the clause, so this is a reading of the two together. |
| Two tests of the floor, which 2893613 had weakened | Put back, with the rule that they check. |

The fix of bug 126 replaced two tests of the Postgres feed. Another developer read both, and found them stricter.

## The stories of `sim/src/edges.rs`

d2d58ec gave three of them a pause, or another kind of limit. A reviewer who did not write it found that the original forms of two were then gone, in part or wholly. They are back, and those that fail are expected to, as what is left of bug 80.
Some of them had passed with d5d023a, whose guesses stopped healthy programs. The two in which the logs restart keep their cursors, and fail only as the evaluators restart themselves.

Three others had never run with the feature `cramped`, and could not pass with it: one write was larger than a cramped gateway takes, and one put at once what fits only in steps. With that feature alone they now write less at a time.
Without it they are as they were. The last section has a reviewer's verdict.

## The metrics of `tests/test_monitoring.py`

Four metrics that are served only during a failure, under a `ulimit`, or while the floor is held joined that test's list of such metrics. All others must still be both served and documented.

## The tests that the fixes of 0.5.0 changed, and the last of 0.4.0

A reviewer who wrote none of these read them as they stood at 5897664, and ran the stories of `edges.rs` and `waiting.rs`.

| change | verdict |
|---|---|
| Eight stories of bug 80, one test of bug 79 and one of the dataflow lose `should_panic` | Stricter. Their steps are the same. |
| `cut_off_beside_a_failure` waits for its answer, also if the failure is named first (b799568) | The old form was wrong with small buffers, as no promise orders the two. **Weaker than it needed to be, and mended:** without them it asserts that order again. 0512a04 only adds a message. |
| `a_load_that_fails_at_the_floor…` removes `cuts-finished` | The old form is obsolete: with that file the logs know of a copy with more memory, and must wait. **Weaker, and mended:** no story was left in which the logs restart with their files and a program must not wait. `under_a_ulimit_that_has_not_changed…` now has that case. |
| The three stories that had never run cramped (c273978), and a468f65 | As strict without that feature. With it, the load has its 30,000 rows again, and the other two only reach the same rows in steps. The reasons for an evaluator's end are a further check. |
| A feed's end in `hunt/feeds.py` (6a5d0f7) | Stricter: the excuse has two more conditions, and keeps its old ones. |
| Eleven scripts leave `tests/bugs/open` | Seven are unchanged. Those of bugs 145, 164, 167 and 172 keep their faults, sizes and checks, and gain a check each. |
| `judge_merges` exempts a reader that has acknowledged (283f3cc) | Stricter: only that habit acknowledges. |
| `waiting.rs` (37a64e0, c801df8, 0bb488d) | As strict. `tell` acknowledges the same query. The story in which gap answers are dropped also limits the logs' room, as the tenant's quota no longer shows them. The `410` at `saved_answers = 0` is the interface's, and must name that quota. |
| Four more metrics are excused in `test_monitoring.py` | The old form was wrong, as they are served only at times. `tests/bugs/174_…` sees each of them served, though not through `promtool`. |
| The script of bug 173 allows a `TypeError` (c273978) | The old form was wrong, as that refusal is the fix. The check of the rows is the same. |
| `files.rs`, `calls.rs`, `datagrams.rs`, `catalog_check.rs`, `supervisors.rs` and the dataflow's tests | One more case, or a new argument or name. No planted bug has changed, and each still applies. |
## The known issue of `sightings.rs`

`known_issue_a_host_that_was_put_back_follows_no_replica_that_has_moved_on_since` gave a host only a caller's latest move, from which nothing can be told. A call now has the earlier ones too (bug 167).
The test that replaces it makes both moves, and must pass. A reviewer has found it at least as strict.
## `sslmode=require` in `test_the_connection_that_reads_the_tables_checks_the_certificate_too`

It expected a feed with `sslmode=require` and `sslrootcert` to take a certificate of another authority, which psql refuses (bug 185). It now expects that to be refused, and one of the named authority to be taken. A reviewer has found it at least as strict.

`a_host_that_is_restored_among_those_of_the_old_cluster_stays_apart_from_them` took any file `catalog` for the other cluster's. It failed once on a machine so busy that it took 90 s, in which the old cluster may move nodes off a silent host, and so get a later catalog of its own.
The restored host must still have none. For the others it now reads whose the catalog is. A reviewer found it as strict, and so the next, and the replaced tests of `sightings.rs` and of `sslmode=require` stricter.

`an_evaluator_stays_ready_after_the_long_rebuild_of_one_of_a_tenants_queries` first looked 6 s after the restart, and expected the evaluator not to be ready yet, which is [bug 193](bugs/bug-193-a-rebuild-keeps-gateways-unready.md).
It now looks every half second from the first, for as long, and expects the same: first not ready, and then ready for good.

`a_quiet_log_gains_no_files_as_its_servers_restart` is unchanged. It came to fail with ten files, of which four were segments, as many as a recovery left. A recovery now leaves three.

The outside check found that two scripts fail on a busy machine, though the promise holds. In `063_full_gateway_dies_in_reshard.py` the gateway found itself slow, and sent watches away as documented, so the cluster now has a long `--round-trip`.
It also counted the comment lines that had come during the reshard against the diff, and now gives that 20 s from the write. `164_preview_holds_a_gaps_many_cuts_to_the_work_of_one.py` now waits until its last write is in a cut, as a preview is of the latest.

## The undone relation without rows

`113_empty_undone_relation_stops_no_server.py` knew that the registry had gone back by a server's forgetting the undone relation. That is now put back, so it waits for the first revision to be in force, and for the servers to recover. Putting back takes a version, so the undone history has one more `apply`. Its faults and its verdict are the same.
A server no longer goes by one mate that has given a relation up, so the test of `doubt.rs` has lost that case. `113_folder_of_an_undone_history_*` tests what is left of that protocol. A reviewer has found it at least as strict.

## The setting of `alone_beyond_its_memory`

Two stories of `sim/src/edges.rs` first give a copy that has just restarted as many rows as fitted another in small steps. In one write those fitted in only 5 of 12 seeds, and one more message at a log
server's start (bug 214) made seed 0 one of the others. They now come in the same steps, as they already did with `cramped`. The seed, the rows, the memory and the verdicts are the same. A reviewer has found it at least as strict.

## Two new scripts

`174_metrics_that_nodes_report_only_at_times.py` polled for a metric that lasts only until a gap is logged, and saw it in 4 of 8 tries. It failed once for that. With `--pace 1s` it saw it in 4 of 4. Its verdicts and limits are the same.
`141_producers_with_odd_names.py` no longer expects the producer `.` to be taken with gaps in its `seq`, as the Rust client [cannot do that safely](bugs/bug-141-producers-write-on-top-of-a-restore.md). A reviewer found the first as strict. The second is weaker by that case, which is now refused on purpose.

## A staged revision in a lost relation's way

A test in `topology/src/catalog/lost.rs` expected that nothing is put back while a staged revision has the lost relation's index. That was [bug 113](bugs/bug-113-relations-after-a-restored-registry.md)'s wrong answer.
It now expects that of a committed revision, and a new test expects the staged one to be discarded. Someone who did not write the change has read it, and found it as strict.

## The list of gateways in `record.py`

After a loss of power it read the hosts' lists before any had been written again, and its clients ended. It now waits for one. Someone who did not write the change has read it: no verdict is affected.

## Three scripts of bugs 182 and 207, as they left `tests/bugs/open`

The two `207_checkpoint_after_….py` now follow the advice of `Ambiguous`, and still demand the checkpoint. `182_retries_whose_spent_rows_are_not_seen.py` flushes before it looks at the rows.
Someone who did not write the change has run all three, and found them as strict on their promises.

## Two lost disks, and moves out of turn

Three tests expected two empty servers to be refilled without an operator, which is [bug 177](bugs/bug-177-one-old-and-two-new-disks.md#a-third-that-was-only-cut-off) as the third sees it. `178_replaced_hosts_follow_the_last_replica.py` now runs `trust-disk` once the
two hosts have followed the call, and expects the same write. `earlier/177_two_empty_hosts_beside_an_earlier_third.py` and the one in `identity.rs` expect the wait, and then the same as before.
The script of the third that was cut off ends at the warning that the two wait, as `177_one_old_and_two_new_disks_are_called_late.py` does, and not after 60 s.

Three tests in `moves.rs` expected an old or empty replica to believe two newcomers, which is [bug 213](bugs/bug-213-later-hosts-take-a-put-back-replica.md#moves-out-of-turn) as it sees it. They now give it the catalog, as its host would, and expect the same.
A fourth pauses the empty replica's mates for 60 s, and not for 2 s.

Someone who did not write the change has checked these. The script of bug 178 is weaker on purpose, and hides no promise, as two disks are lost. **Two of the tests in `moves.rs` are weaker, and hid a broken promise:**
beside a predecessor that runs, a real host may never get that catalog. Two scripts showed that, under bug 213. The others are as strict.

That stall has since been [mended](bugs/bug-213-later-hosts-take-a-put-back-replica.md#histories-are-told-apart-by-their-terms), and the two `tests/bugs/213_*_waits_beside_a_host_that_was_left.py` must now pass, with the same steps and limits.
The two tests in `moves.rs` cannot be as they were. They have no supervisors, and a log server that believed the newcomers by itself is the very bug. The scripts demand of whole hosts what those demanded of the servers.

## Two scripts whose fixes were undone (bugs 182 and 220)

`182_a_replacement_in_parts_with_new_wrappers.py` demanded a refusal between parts, which [holds the source](bugs/bug-182-more-retries-with-spent-rows.md). Its demand that the relation keep its rows is now `open/182_a_retry_in_parts_with_new_wrappers.py`.
Its other half is `182_rows_that_are_truly_empty_are_written.py`, with one case more. `kafka/220_a_plain_key_and_one_in_quotes.py` has moved to `kafka/open`, and demands the same.
Someone who did not write the change found the first weaker, and the added case one that demanded a loss. On that advice the first demands both rows again, and the case is gone.

## The script of bug 201 before format 10

It demanded that an `apply` is taken without the third server, which is the bug. It now lets that wait for the third, and demands the same answer. For a lost source it crashes that host, as it does in later formats.
Someone who did not write the change has run it, found it as strict on the answer, and seen it fail without the fix.

## Two new scripts of bug 187

`187_a_stalled_backup_goes_on.py` and `187_two_backups_begin_at_one_cut.py` pass if a backup fails after a change of leader, which the documents allow. Their finders' forms gave no verdict then. Such a run shows nothing.

## A client that leaves a paused gateway

`a_client_that_was_told_of_one_gateway_…` in `crates/cli/tests/cluster/gateways.rs` waited for a write to fail with "another gateway answers sooner", which is [bug 230](bugs/bug-230-a-request-ended-as-its-gateway-was-left.md).
It now waits for that write to succeed while the gateway is paused, and fails on that error.
Someone who did not write the change found the old test wrong, and the first new form weaker, as a timeout could turn the client for a later try. On that advice each try has a new client.

## Clients that outlived their tests

`test_a_user_signs_in_…` failed once, as the audit log began with somebody else's `401`. A Python client that an earlier test had left open still asked for `/v1/gateways` every 2 s, at the port that the next cluster had, with the old cluster's token.
Eight such clients make it fail each time, in the same words. `close_clients` in `tests/conftest.py` now closes all clients after each test, and then it passes with them. No assertion has changed.

## Two tests that read a cut too early

`show` and `--preview` are of the latest cut, which need not have a write or a query that has just been acknowledged. With a pace of 300 ms both of these failed, and they now pass. Their verdicts are the same.

- `test_a_relation_is_replaced_in_parts_that_appear_at_one_cut` in `test_client.py` read the routes straight after it wrote one, and so could put back too few. It failed once for that on a busy machine. It now reads them after a snapshot that has the write.
- `164_preview_of_a_mend_misjudges_queries_that_came_late.py` now waits until the latest cut has the queries that it has registered.

## A feed's log in `feedkit.py`

`Feed.log` moved the offset of a file that the feed was writing to, so lines could be lost: 1,544 of 5,000 in a tight loop. It now reads without that. No script is changed.

## Four tests that took a client to stay at its gateway

A client learns of the other gateways, and leaves one that stalls for 80 ms. These tests need it at the one that they name, so they now call that `localhost`, by which it learns of no other. Their clusters, limits and verdicts are the same.

- `a_watch_waits_for_its_positions_for_as_long_as_its_gateway_does` has no time to retry, and failed if its client moved twice in the 30 s. The move itself is tested by the script of [bug 230](bugs/bug-230-a-request-ended-as-its-gateway-was-left.md).
- `quotas_change_at_every_gateway_and_for_clients_that_are_connected` expects a second stream to be refused, which holds only at the gateway that has the first.
- The two `a_gateway_that_has_missed_…` in `inside.rs` watch at one gateway, and expect the other not to know the revision.

With the gateways paused in turn, the first two failed, and all four now pass. The last two were found by reading.

## Tests that the fixes of bugs 221, 231 and 236 have added to

The stand-in gateway in the last test of `watch.test.ts` now gives an expired cursor its `limit`, as a real one does. Its expectations are the same, and it has one case more.
`the_last_hold_is_not_drained_away_…` and `a_gateway_that_has_missed_a_revision_…` each have one assertion more.
Two scripts failed in the same way when gateways were paused for 250 ms at random, as a client whose timeout is over has only so many attempts. Both now pass that, and still fail without their fixes.

- The clients of `226_a_watch_waits_for_its_snapshot.py` now call one gateway, as `localhost`.
- In `230_a_request_goes_to_the_gateway_that_answers_sooner.py` the second gateway is now out of reach until the first hangs. So the command moves once, and only after its timeout.

## Five planted bugs that got through

None was dropped, and each is planted as before. Each time, a later guard kept the test from the planted line, which is still needed where that guard does not reach.

| planted | why it got through | the test now |
|---|---|---|
| `trusting-a-trial-of-an-earlier-epoch` | An inlet first surveys its copies, and passes over an earlier epoch. | The same story, in which only the stale replica answers the trial's survey. Its checks are the same. |
| `going-on-without-the-first-cut-of-a-forgotten-gap` | A copy takes in no cut while it loads, and the story stalled the load. So no cut was passed over. | The same story, which stalls the job after the load. It also asserts that the copy stops for that gap, so it cannot drift unseen. |
| `serving-a-stale-answer` | An evaluator puts off a subscription until its registry has the gateway's latest cut. So a stale answer takes a view that lags while the registry does not, and the even seeds no longer showed one. | A new story of that, in `sim/src/freshness.rs`. |
| `taking-another-clusters-disk-for-an-old-one` | A server takes no tenure before it has heard both mates, and stops if they have another cluster. So one foreign disk only stops writes, which the story does not judge. | The new `the_disks_of_three_clusters_make_no_log`, in which no server is outvoted. `the_disk_of_another_cluster_takes_no_part…` fails on it too. |
| `honouring-a-cursor-of-an-ended-epoch` | A cursor's MAC also has its cut's branch, and a new epoch has other branches. So `a_cursor_of_an_ended_epoch_is_gone…` passes without the epoch. That still matters for a cut without a branch. | Since 7fb00d2, `a_cursor_is_good_only_for_its_own_cut_history_and_secret`, which changes only the epoch. Neither test was changed. |

The tests that were named before all remain.

## Two checkers that had become weaker

- **"A healthy cluster ends no waiting watch"** is asserted by every seed with failures again, but for those with a tiny `history`, as before. A run that has had faults in `outlast_a_failure` does it once more without any.
  That is its last step, so all before it is drawn as it was.
- **`heal` fails the run if a server has stood aside as replaced,** unless its machine has a twin, or that seat was given up while it had one. It goes by the server's errors, so a wiped disk hides nothing.
  After a rightful retirement that machine stays excused, as an old disk or a loss of power may bring the mark back. It draws nothing. `healing_hides_no_server_that_has_retired_without_a_twin` shows it fail.

## A hold on the floor that was taken for lag

`recover` in `sim/src/scenario.rs` wanted every node's `needs` past a new cut within 120 s. In seed 8008249 with `--hosts` an evaluator had no lag, and no tenant behind. But the logs had had no room for its answers at cut 116, before
a second gap, so it held the floor there until those of the first gap were dropped. [That is documented](../docs/limits.md), and may take a retention, which was 600 s. So the old form was wrong.

It waits as before, and has the same limit. Only in the last 5 s does it let an evaluator pass whose `needs` is short, and only if all of this holds:

- Its streams are past the cut, and no tenant is behind them.
- `needs` is the very cut at which answers wait for room, no other answer is being saved, and no revision holds the floor. The report does not tell these apart, so `QueryEvaluator::hold_for_room` does, which only reads.
- The floor has yet to come to that cut, and the retention is longer than the limit.

So a run that caught up within 115 s is the same as before.

## A review of the changes from 7433a28 to 1f209ef

A reviewer who wrote none of them has read each.

| change | verdict |
|---|---|
| The stories of a trial of an earlier epoch, and of a forgotten gap | **Weaker, and mended.** The old forms were not wrong: they only missed the planted lines. With them went a program that hears all three replicas, and a load that outlasts a gap. Both stories are now told in both forms. |
| The three other planted bugs | As strict. Tests were only added, or named. |
| `heal`, and the healthy waiting watch | Stricter. |
| `recover` | The old form was wrong, as the hold is documented. The new one takes the evaluator's word for why it holds, but only with the retention of 600 s. The other seeds demand all that they did, and a story in `waiting.rs` that such a hold ends. |
| The two tests that read a cut too early, the four pinned clients, `Feed.log` and `close_clients` | The old forms were wrong, and no assertion is lost. |
| The scripts of bugs 226 and 230 | As strict. Version 0.5.0 fails both, in the words of their bugs. |
| `watch.test.ts`, the stand-in gateway of `test_catching_up.py`, and the tests of bugs 231 and 236 | Stricter. A `410` without a `limit`, which the first used to give, now means an undone cursor, and has its own case. |
| The four scripts of bugs 213 and 225 that have left `tests/bugs/open` | Their steps and limits are the same, and they must now pass. |
| The test of `datagrams.rs` | As strict. Only a type has changed. |

## A file system that aborted

`002_failed_writeback_then_reboot_loses_writes.py` failed in about one run of thirty. A reviewer found the cause: if the kernel wrote the blocks of the cluster's folders in place during the outage, the volume refused them too, and ext4 aborted for good.
That is not the fault that the script means, and no cluster recovers from it. The script now has those blocks written beforehand. If its own probe finds the file system aborted all the same, it begins again on a new volume, twice at most. Its verdicts are the same.

`Cluster.nodes` in `tests/bugs/kit.py` now takes a blank `nodes.json`, which is never synced, for a missing one. That reviewer found it as strict, and so too the producers that the scripts of bugs 248 to 250 now write with.

## A feed that was too fast to be killed halfway

`test_a_snapshot_and_a_large_transaction_each_appear_in_one_cut_though_the_feed_is_killed` killed the feed once two of its four parts had arrived, and then waited for the source to be held.
With [several writes in flight](pipelined-writes.md) the last part sometimes arrived before the kill. The source was then rightly not held, and the test waited for ever: in two of six full runs.
So the test was wrong, since it relied on a race. A proxy now keeps back the write that ends the transaction. The rows, the moment of the kill and the assertions are the same.

A reviewer who did not write it found the old form wrong, and the new one as strict. With the kill delayed by 8 s, the old form never ends, as the feed has rightly finished.
The new one then passes with the source held both times, so the feed finds no way around the proxy. It fails if the proxy strips `continued` from the parts, as a feed would that held nothing.
The kill can no longer cut a request off at the gateway, which the old form did only by chance, and did not assert.

## A token function with only two tokens

`test_a_watch_outlives_its_token_only_if_it_can_get_another` failed on a busy machine, as its function raised `StopIteration` at the third call. The client calls it for each attempt, as documented, so any retry failed the test.
It now gives the lasting token from the second call on.
A second reader found the old form wrong, and the new one as strict: the first token must still expire, and the watch go on.

## From 3bf7f07c to d4d0bad9

This review is model-made, by a reader that wrote none of the code. It covers every hunk that took a line from a test, a checker or a planted bug, and every test that is gone. Old forms were not run again.

| change | verdict |
|---|---|
| `budgets.rs`: the star of ten atoms has `bxor` for `+`. `subsumption.rs`: twice the work | **Weaker, and the old forms were right: bug 276.** Of 100 queries with arithmetic that fitted 10 MiB on 0.5.0 and on 3bf7f07c, the upgrade to e55e4b5f ended 56. Since bf5bbdfc none ends, and the first test is back. The second still has twice the work. |
| `exactness.rs` and `joins.rs` compare with naive evaluation | Obsolete, and stricter: the same seeds and sizes, and workers are judged too. Both oracles read the compiled plan, so only `cross_check.rs` doubts the planner. |
| `cross_check.rs`, `language.rs`, `ranges.rs` and two tests of `peaks.rs` use the new workers or delta rules | Obsolete, and as strict. The first also demands that a third of its programs divide. |
| The 29 tests of `dataflow`, seven of its groups and their exchange, and one planted bug are gone | Obsolete with their code. Delta rules have tests of their own for work, counts, ranges and symbols, and `system/workers` still runs the loads that had outgrown memory. |
| The floor's test of silent workers; the partitions' test | Obsolete. The first has four cases for two, and the second adds coded rows. |
| `Story::grown` writes 200 rows for each worker; the recursion of 3,000 rounds has a range | The old inputs no longer starved or overloaded anything. The assertions are the same. |
| `stalls.rs` and `restarts.rs` treat workers like any program; `cluster/workers.rs` stops the same partition | Stricter. The last would otherwise have passed without the rebuilt worker. |
| `verdicts.rs`: not all of 100 queries end | The old form was wrong, by bug 232. The new one is as exact, at more sizes. |
| Six expected failures must now pass | Stricter. |
| `meaning.dl`, the probe's `values`, a constant of `joins.rs`, the golden plans, and small numbers in `Case::without_errors` | Obsolete, as an overflow is now an error, which the probe and `language.rs` demand. The simulation's random programs no longer meet large numbers; those of `cross_check.rs` do. |
| `check_sum` takes "a sum" or "a number" | Looser by one word of the message. The rule must still be quoted. |
| `history.rs` and the golden `wal` pass over the zeros at the end | Obsolete: the damage would have struck padding. As strict. Only format 10's golden file changed. |
| The simulation judges no outage if the restarted server has a pair | Obsolete by promise 5. A little wider than need be, as it takes the server's word and spares one that failed to start. Even seeds are as before. |
| `--tenants`: the writer stops for both reckless tenants, they have no constant facts, and a gap behind another's may be open or not | The first forms were wrong: nothing could mend those runaways, or try such a tenant. The other modes judge as before. |
| `test_sinks.py` gives up on a write's attempt after 2 s | The first form was wrong, as its writer waited for a gateway that the test had paused. As strict. |
| The simulated subscriptions note their members every 1.5 s | As strict. It takes them from the registry itself, whereas `consumers.py` takes them from the requests. |
| `history/tests.rs` takes its model's lists from `DiffRows` | As strict, since it first holds their rows to the original ones. |
| `ranges.rs` has a bound that is known only after the join | Stricter: the first form passed without its fix. |
| `warnings.rs` counts only those of recursions; a fact's `cut` and `time`; the count of requests; two metrics that exist only at times | They follow the contract. No test sees `cutwater_subscription_held`. |
| The probe's new check of an overflow | **Wrong:** it indexed bytes, and had never been run. It now parses them, and passes. |
| Every harness passes `--shards 1`, and the documents may print any number of nodes | As strict for what they test. But few tests now run the default of a large machine. |
| `Cluster::wipe` accepts a folder that is not there; `test_of_two_replacements` keeps the last part back; `test_tenants_apart.py` reads `at_least` its first write | The old forms rested on races. The assertions are the same. |
| The long storm of `test_tenants_apart.py` has twice the size | It follows the raised limit on a tenant's turn, with the same assertions. |
| A channel in shared memory takes a second unread message; the test of restarts also writes the floor | Obsolete, and as strict: nothing may pass bytes on the socket, and the segments are counted as before. |
| With `--tenants`, a step that moves rows does not count as spinning | The old form was wrong: it took a runaway's cramped steps for a spin. The new one would miss a loop that keeps writing rows, in that mode alone. |
| Gaps are compared by tenant and view wherever a program keeps tenants apart | Obsolete, as promise 9 now gives each tenant its own. A little wider: there, two tenants' ends of a gap for all are no longer compared. |
| Types, signatures and paths in some twenty tests and a dozen planted bugs | The same assertions and the same bugs. |

Two changes to the hunts between d6bc2756 and 3bf7f07c had had no second reader:

| change | verdict |
|---|---|
| 356a64f5: `record.py` excuses no `410` within the retention | Stricter: it only takes excuses away. |
| 412b2bb8: `hunt.py` has `--relays` and `--pipelines` | Without those flags nothing changes. With `--pipelines`, a source of `--bulk` has no other producer, so it gets no batch and no `follows`. Run that both ways. |

The review's own changes are to `changes.py`, which the new contract had outdated three times. Its seed 310024 failed for each, and was kept.

| old | new |
|---|---|
| A tenant must get `403` from `/v1/ask` and `/v1/subscriptions`. | It is admitted, but must get `403` for `suppose`. |
| `status` must name the program as failed, and every reader of it is excused. | It must name the tenant. The program's nodes and all other tenants must keep up, without a merged diff. |
| No tenant has an answer while one has a cycle. | The others' answers are held to the model. |

A second reader found those old forms obsolete, and the new ones as strict or stricter. It also read the correction of the probe.

## Three tests that failed once in a full run

A model that had not written the changes read them on f630c8a3.

| change | verdict |
|---|---|
| The far link no longer refuses the retry of an empty transaction | The old form was wrong: a fence names no relation. As strict. |
| The thin volume is set up twelve times at most, not three | Its file system aborted in 3 of 10 set-ups, so the test could fail without having made its fault. As strict: the first set-up that does not abort still decides. |
| The stopped replacement's retries are dropped, and its stalled part is sent late | A retry could race the signal. Stricter: it shows [bug 284](bugs/bug-284-a-late-part-after-a-restore.md). |

## From 7f2135f5 on

A model that had written none of these changes read each as it landed.

| change | verdict |
|---|---|
| A late part after a restore must get `409`, and no longer `410` | It follows the contract's `previous`. As strict: the rows are still checked, and five more cases were added. |
| Bug 273's expected failure became a longer test | Stricter: it also has `added`, a gap, a revision, and starts with and without manifests. |
| That test passes over `program_failed` notices in a replay | Its first form was wrong: an evaluator that is still within the gap does wait, and may say so. Every event with an id is still compared, and so is the last notice. |
| Bug 278's test has lost the steps of the remedy | As strict. Its one assertion and its 20 s are the same. |
| The test that a gateway without an epoch takes no write went with that fix | It asserted what the contract forbids. |
| The simulated operator also drains a lost host to which a gateway has since been moved | The old form was wrong, as a gateway never leaves a dead host unasked, and a host can die just as one moves. Programs and evaluators must still leave by themselves. The seed does show that a host which has been silent for 2.5 s can still be chosen. |
| The audit and the simulation's oracle pad and narrow rows, and a workload's revision may add columns with defaults | They follow the contract. Without defaults they compare what they did. |
| The simulated subscriber leaves it to the gateway to find a query's views | As strict: that is what a real request does. |
| The pinned declaration of format 10 has two defaults; two planted bugs patch rewritten lines | The format is open, and the bugs are the same. |
| The audit's parts tell one another their acknowledgements | Stricter: such a run could not be judged. |
| The test of links also checks anchors | Stricter. |
| The simulated operator drains such a host also while it waits for the nodes to catch up | As the first: the move can come half a second after the loss. |
| It replaces, and does not drain, a host that is lost while a sibling replica moves | The old form demanded what the known limits exclude. As strict: the excuse is that window alone, the dice are drawn as before, and new stories demand the replacement within it and the drain at both its ends. |
| `--tenants` has partial watches, and a planted bug matches less of its line | Stricter, and the same bug. |
| The test of sharing a join has a heavier join, and allows the caller half the time, not three quarters | The old form timed mostly what no thread shares. As strict: an unshared join fails it, and the test of verdicts keeps the old rule. |
| The simulation's tests of failover join an event's pieces before they decode it | The old form was wrong, as a piece may end within a row. A little stricter: a wait now lasts until the last piece. The limits and seeds are the same. |
| `strains.py` demands that an empty host with another network file serves the cluster's answers | The old form contradicted the founding by `init`. As strict: those answers must be exact, and a host with another secret or placement must still serve nothing. |
| The unit tests of the pace | They follow its new rule. No promise rests on them. |
| `sources.py` recovers with the latest network that `recover` takes | The old form was wrong, and never got beyond its first put-back. It passes over only that one refusal, and its checks are the same. |
| `partial.py` allows another tenant's change in a merged diff, if no earlier cut had one | The old form was wrong, as that cut may have such a change. Stricter for the two steady tenants, whose missing diffs now show in any event. A little wider for the three that run away: only a replay would show that one's diff went into another's merged one. |

## Three checks that had become looser

| check | now |
|---|---|
| `subsumption.rs` | Still twice the work. With the first limit it fails at the first insert, which gives no diff, before any cycle is cut off. The limit was raised with the rules that find overflows. Counting to infinity exceeds either limit, but the higher cost of that query has not been measured or undone. |
| `partial.py` | A missing diff of a tenant that can run away shows again, in any event, up to the cut at which it fails. The first form stays wrong: the cut that ends one tenant's gap may change another's rows. |
| `gaps_are_crossed_alike` | Two watches may end a gap at different cuts only if a program that keeps tenants apart can itself run away, and the earlier is neither the operator's nor of a public view. The first form stays wrong, as tenants that were blamed return one by one. |
