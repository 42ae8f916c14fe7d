# The checks, their runs and the gaps that they found, up to 0eeeddd

This was the page of guarantees until that commit, and is kept as it stood. The promises have been reworded since, and many of the limits and tests
that it names have been replaced by [fixed quotas](../docs/limits.md). [docs/guarantees.md](../docs/guarantees.md) says what holds now.

What a user may rely on, under which faults that was tried, which test would notice a breach, and what nothing checks. The
list was drawn from the interface (`docs/interface.md`), the README and these documents, and not from the code.

## The checks

| | what it is | its faults |
|---|---|---|
| **trial** | [`tests/cluster/promises`](../crates/cli/tests/cluster/promises/mod.rs). Real processes, with a retention of 2 s. 28 clients record all that they send and get, and *every* event and answer is held to a model written by hand. | Two at once, on one node, on all copies of one, or on all derived nodes: pause, kill, and an empty, old, damaged or full disk. All nodes killed together. Overlapping pauses of 100 to 500 ms. A log left with one replica that may count. `trust-disk`. |
| **large trial** | The same clients and judge, while one tenant's rows come in [1,200 or 4,000 copies](../crates/cli/tests/cluster/promises/lanes.rs). Writes have 2.5 or 8 MB, with a producer and without. Cuts go through a diamond with recursion, negation and aggregates. | Aimed at the middle of a write or a cut, at each hop from log to gateway: the sender is paused, killed, wiped or damaged, and often a receiver too. In the long form, then those of the trial but for full disks. |
| **simulation** | [The real roles in one thread](../crates/sim/README.md), against the reference evaluator. | Those, and: partitions, late and broken links, clock jumps, loss of power with torn writes, a failed fsync. |
| **audit** | `tests/audit`: the reference workload against real processes, judged by clingo at some of the cuts. Its **probe** tries the interface on a healthy cluster. | One at a time: kill, pause, a lagging arm, empty, old and corrupt disks, partitions both ways and one way. |
| **power** | [Separate machines](many-machines.md) under load. | Real loss of power. |

Other names below are tests of the crates: `cargo test NAME` runs one.

    scripts/test promises                                   # the short trials, with all the lints
    CUTWATER_SEEDS=100..108 unshare -rm cargo test -p cutwater --test cluster promises -- --nocapture

The second is the long form, about ten minutes for eight seeds on eight cores. Each seed has 150 s of faults, and 32 aimed ones and 30 s more
in the large trial. With an odd seed every node of the trial has a small file system of its own, which it fills. Every fourth
seed has one copy of each program and evaluator, and in the large trial every eighth has `--engine dataflow`.

## The seven promises

| | promise | checked by | not covered |
|---|---|---|---|
| 1 | A write is acknowledged only once it is on two disks of three. | trial, simulation, audit, power; `what_is_acknowledged_survives_the_loss_of_all_power_at_that_instant` | A disk that lies about fsync. The trial and the audit cannot tell a synced write from a cached one. |
| | It is never lost, and reaches every query that depends on its source. | trial, simulation, audit, power | Two replicas of one log that lose data before either has caught up: that does lose writes. |
| | It is never applied twice, with a producer or without. | trial (each write without one adds a new row, so at every event their count must be the position), simulation, audit; `a_retry_is_known_after_any_number_of_other_producers` | The price: a producer's name is [never forgotten](producers-are-never-forgotten.md), and keeps about 60 bytes at each replica. |
| 2 | After every event the answers are those from scratch at the positions that it names. No half transaction, no single arm of a diamond, no progress ahead of a diff. | trial, simulation, audit; `cross_check` for the evaluators on random rules | Every event is judged only on small networks. At full size the audit judges some cuts. |
| | The same for a cut of many megabytes, which is counted while it comes and sent before it is whole. | large trial; `a_reader_leaves_a_copy_that_dies_pauses_or_is_cut_off_within_a_large_cut` | Large cuts of public views, or for the operator. A partition in the middle of one. |
| | The same for `/answer`, for public views, and for the operator's queries. | trial; `the_operator_sees_every_row_of_the_views_that_it_asks_for` | |
| 3 | Positions never go back. A resume, at any gateway, repeats and skips nothing. | trial, simulation, audit | Across `trust-disk`, which voids all cursors. |
| 4 | When all is healthy, 99% of diffs arrive within 2 s. | audit; [the benchmarks](benchmark-runs.md) | No test asserts a speed. |
| | A fault delays or answers `503`, and never gives a wrong result. | trial, simulation, audit | How long the delay is: the audit only reports it. |
| 5 | A log replica that has started counts only once it has heard both others and caught up. | trial (with B away and A back on an old, empty, damaged or sound disk, A and C acknowledge no write and look up no query), simulation, `crates/log/tests/logs/recovery.rs` | |
| | Any other node rebuilds what is damaged, and all of them may lose their disks at once. | trial, simulation, audit; `whatever_is_recovered_from_damaged_files_is_right`, `a_damaged_backlog_is_rebuilt_and_never_applied` | Damage that keeps its CRC-32C. Faulty memory. |
| 6 | A tenant sees no other's rows or queries. | trial, simulation, audit, probe | What timing gives away. |
| | A token is good for its own subject alone, and until it expires. | probe; `every_bad_request_gets_its_problem`, `a_stream_ends_when_its_token_expires` | Not tried under faults; a gateway needs no other node to check one. |
| | Nodes serve one another only on proof of the secret. No input on any port kills or stalls a node. | probe; `a_stranger_gets_nothing_and_harms_nothing`, `crates/datalog/tests/hostile.rs` | A peer that has the secret and lies. Someone who can read or alter traffic between nodes, which is not encrypted. Floods of packets. |
| | Another user of the host cannot reach a node's Unix socket, and so cannot [send it a file](files-from-strangers.md) that is slow to close. | `a_socket_is_only_ever_in_a_folder_that_no_other_user_can_enter` | The test looks at the folder's mode. A real second user was tried by hand. |
| | No write leads to a row that is too long for a program to send. | `no_symbol_is_written_that_a_wide_output_could_repeat_beyond_a_record` | A row at the limit was [tried by hand](long-rows.md#a-programs-row), and took 6 GiB. Constants of megabytes in the operator's own rules. |
| | More connections than a node has files for, from strangers or from one tenant, lock nobody else out. | `crates/cutwater/tests/cluster/floods.rs`; [by hand](#the-last-check) | The test runs with 512 files, without TLS, and with floods that end. **It does not hold** for far clients with TLS that [cannot be told from a flood](#known-gaps). |
| | What strangers, a tenant or a source make a gateway hold is bounded, and beyond the bound they lose only their own connections. No source has all the room for large bodies. | `whoever_makes_a_gateway_hold_too_much_displaces_only_itself`, `a_source_that_has_used_up_its_part_keeps_only_itself_waiting` | The memory was [measured by hand](weighing-connections.md#measured): 15,000 hostile connections took at most 1.2 GiB, or 1.7 with TLS, and 0.5 GiB of the kernel. |
| | A full gateway resets no stream to let a newcomer in. Any other connection that it ends is reset, so part of an answer never passes for all. | `a_tenant_that_fills_a_gateway_displaces_only_itself`; by hand, with TLS and kills | |
| | A large transaction goes through its log in slices, between other sources' writes, and is applied whole or not at all. | large trial (also that it reads back as sent, across compactions and refilled replicas); `another_sources_write_waits_behind_only_a_little_of_a_large_one`, `a_large_write_whose_leader_fails_half_way_…`, `no_snapshot_ends_within_a_large_write_…` | The simulation's writes are too small to be sliced. A full disk, a loss of power or `trust-disk` in the middle of one. Faults with writes above 8 MB. |
| 7 | A runaway query is ended within two minutes, and reads as `409` until it is deleted. | trial (under load, with every evaluator killed and then wiped), simulation, probe | Many tenants that each stay just within their budget can together exhaust a machine. |
| | A tenant that cannot keep up does not hold the floor for ever. | `a_tenant_that_keeps_falling_behind_loses_its_busiest_query_…`, `a_tenant_that_gains_on_its_backlog_loses_nothing_…` | It was not tried on real processes. |
| | Tenants' diffs do not fill an evaluator's disk, however small. A tenant with more than there is room for is held back, and after 80 s loses a query. | `a_query_whose_diffs_would_fill_the_disk_is_given_up_…`, `many_tenants_do_not_fill_the_disk_together_…`, `a_disk_smaller_than_the_budget_…`, `the_diffs_of_deleted_queries_do_not_stay_…`, `a_disk_that_something_else_has_filled_costs_time_and_no_query` | On real processes it was [tried by hand](query-budgets.md#diffs-that-fill-the-disk). The simulation's histories are too short to be held back. It has [gaps](#known-gaps). |
| | A tenant keeps at most 640 MiB of texts and 1.5 GiB of saved answers in the registry, and all tenants 4 GiB of answers. Thirty that take all they can leave room for a modest one. | `a_tenants_saved_answers_have_a_budget_together`, `tenants_that_take_all_they_can_…` | The tests' answers only claim to be that large. |
| | A full log disk costs time and no acknowledged cursor: an answer is saved if it fits beside the writes, and else the floor waits. Only an answer beyond its tenant's share, which goes by the disks' size, costs its query. Neither stops a server. | `only_an_answer_that_is_too_large_…`, `one_log_disk_that_something_else_has_filled_…`, `an_answer_within_its_share_is_saved_…`, `a_disk_that_fills_in_the_middle_of_an_answer_…`, `a_tenant_that_saves_and_deletes_in_turn_…`, `a_full_disk_takes_a_small_answer_…` | On real processes it was [tried by hand](saved-answers.md#a-full-disk). It has [gaps](#known-gaps). |
| | A source that fills the log disks is refused in time, and stops no server. | `new_rows_are_refused_while_their_snapshots_will_still_fit` | On real processes it was [tried by hand](room-for-snapshots.md). |
| | Saving an answer, or dropping it, delays no other tenant by much. | [by hand](saved-answers.md#what-was-measured): at most 0.2 s with 850 MiB, on a busy machine | |
| | On a full disk, one tenant's acknowledgements leave the reserve to the others. | `one_tenants_acknowledgements_leave_…` | Four to eight tenants together can still use up the half that all share. |
| | Other tenants go on meanwhile. A slow reader delays only itself. | probe; `a_runaway_moves_aside_and_fails_ahead_of_any_progress`, `a_slow_reader_holds_little_and_delays_no_other` | Under faults, the others' answers are checked, but not their delay. |
| | A gateway lets in 4,000 requests a second of one tenant. Up to 20,000 more wait their turn, and beyond that comes `429`. | trial (12,000 requests at once while nodes fail: none comes early or is lost); `a_flood_is_spread_out_and_then_refused_and_delays_nobody_else` | The `429` is tested on the pacer alone; a flood that large was [tried by hand](pacing-tenants.md). |
| | A long request counts as one more for each 512 bytes. A tenant fetches four pages of listings at a time, and its streams at one gateway name at most 200,000 queries together. | `a_tenants_requests_are_paced_by_their_size_too`, `a_tenant_fetches_a_few_pages_at_a_time_…`, `a_tenants_streams_together_name_only_so_many_queries` | What others feel of such floods was [measured by hand](pacing-tenants.md#requests-are-not-all-alike). Each gateway counts for itself. |
| | What waits for a reader at a gateway does not depend on the length of a row or a transaction, and no reader is refused for another that has stopped. | `readers_that_stop_within_a_long_row_…`, `readers_that_stop_within_a_long_transaction_…`, `a_subjects_windows_shrink_…`; for rows that are cut anywhere, the simulation and `an_event_is_the_same_however_it_is_cut_…` | The tests have 200 readers. [By hand](rows-in-parts.md), one tenant's 10,000 unread streams and 5,000 unread answers took 661 MiB. |
| | No row beyond the limit is encoded, and queries that wait to start have a budget. | `too_long_a_row_is_never_encoded`, `queries_that_wait_to_start_are_held_…` | The memory itself was [measured by hand](what-one-token-can-hoard.md). |
| | New queries start, and light cuts go on, beside any number of runaways. | `no_number_of_runaways_keeps_another_tenant_waiting` | Runaways of hundreds of tenants at one evaluator take longer than two minutes to end. |
| | One tenant's runaways end together in little more than three budgets of work, however they fall into cuts. | `a_crowd_of_runaways_…`, `runaways_that_queue_at_cuts_of_their_own_…` | Its new queries that waited behind them [have less work](query-budgets.md#within-two-minutes). |
| | A runaway with slow steps is ended after 90 s of processor time, and one tenant's crowd of them after about 100. | `a_query_with_slow_steps_is_ended_by_its_time_…`, `a_trial_from_scratch_is_timed_too`, `a_crowd_of_runaways_shares_its_time_…` | The tests move the clock themselves. The real one was [tried by hand](query-budgets.md#within-two-minutes). |
| | A restart gives up no query that was running, however slowly it has grown. | `a_query_that_grew_slowly_past_the_work_of_one_cut_outlives_a_restart`, `a_query_that_grows_slowly_can_be_restored_…` | Rules that [cost far more from scratch](query-budgets.md#what-is-left-open) than all the cuts that grew them. |
| | A tenant may have 10,000 queries and as many streams, beyond which comes `429`, and 10 million derived rows, beyond which a query is given up. | probe; the long trial for the rows | An *answer* of 10 million rows: the trial's query derives them, and answers their count. |

## The rest of the interface

| promise | checked by |
|---|---|
| Once a `PUT` or `DELETE` of a query is answered, every gateway honours it or answers `503`. | trial: it asks all three gateways straight after each, during faults too |
| `PUT` answers `201`, `200` for the same text and `409` for another. A query's name has its rule, and a token needs its `exp`. An error is a problem document with a stable `code`. | probe; `every_bad_request_gets_its_problem`. A `414` or `431` comes from the HTTP library, and was not checked for a document. |
| An older acknowledgement changes nothing, and `after=acked` answers `409` unless all its queries have the same one. | probe; `an_acknowledgement_moves_all_its_queries_or_none_and_never_back` |
| A deleted query's watches end. Its name can be used again, and the old cursors then answer `410`. | trial, simulation |
| A cut names one vector and one time, and time never goes back. `positions` names every source depended on. | trial, simulation (with clock jumps), audit |
| One `diff` for each cut that changes an answer, with no row inserted twice or deleted in vain. | trial, simulation, audit |
| `follows` keeps a write out of every cut that lacks what it names. `at_least` is met. | trial, simulation, audit; the probe for the `503` after 30 s |
| A `seq` sent again answers its first position; any other reuse answers `409`. | trial (the first), simulation, probe |
| Within the retention no cursor and no log is gone, and no diff is merged. The log reads back as sent. | trial, simulation, audit |
| An acknowledged cursor lasts until its query is deleted or given up, and its merged diff is exact. | trial (also after every derived disk and a log's are lost, and all is restarted), simulation |
| After any faults the floor rises again, and follows the slowest copy, so disks do not grow for ever. | trial, large trial, simulation; `the_floor_follows_a_copy_that_stays_more_than_a_retention_behind_…`, `disks_stay_level_under_churn_of_names_that_are_never_used_again` |
| A full disk refuses writes and new queries, later acknowledgements too, and loses nothing. | the long trial, simulation; `new_queries_do_not_use_up_the_reserve_of_a_full_disk`, `acknowledgements_and_vain_deletions_leave_half_…` |
| `trust-disk` ends the outage and voids every cursor and acknowledgement. If the disk was current, no write is lost. | trial, simulation; `a_trusted_disk_starts_a_new_epoch_…` for a disk that was not |
| From the new epoch's first cut on, a gateway that has yet to hear of it opens no watch and confirms no acknowledgement: it answers `503`. | trial (for an acknowledgement); `a_gateway_in_an_ended_epoch_serves_nothing_of_it_though_the_registry_answers` |
| A new secret voids all tokens and cursors, but `after=acked` still works. | trial |
| A `307` changed nothing, and a producer that follows it gets on whatever is broken. | the tests in `crates/gateway/src/http/tour.rs`; one run of the audit, below |
| A cut comes at least once a second, and an idle stream carries a comment every 5 s. | audit, probe; `cuts_come_every_second_when_idle_…` |
| A refusal other than `503` changed nothing; deletes apply first; one bad row rejects all; a body may be 64 MiB. | probe; `crates/gateway/tests/gateway/api.rs`, `crates/log/tests/logs/writes.rs` |
| The language means what [the reference](../docs/language.md) says. | probe; `crates/datalog/tests/golden.rs`, `crates/engine/tests/cross_check.rs` |
| `up` restarts what dies, leaves nothing behind, continues where it was, and refuses another network. | probe; `crates/cutwater/tests/cluster/supervision.rs` |
| `up` refuses data of another format, and changes none of it. Nodes of different formats refuse one another. | `data_of_another_format_is_refused_and_left_as_it_is`, `the_fingerprint_is_not_that_of_a_version_…`; [by hand](formats.md), with an older build |
| `nodes.json` is current and agrees with `plan`. `check` and `eval` say what is wrong, and where. | probe; `the_nodes_are_those_of_the_plan_…`, `eval_reads_facts_and_names_each_bad_line` |
| Replicas and copies are on different hosts and zones, so the cluster outlives any one zone. An empty machine can replace a host. | `siblings_are_as_far_apart_as_hosts_and_zones_allow`; [separate machines](many-machines.md#faults) |
| Logs never move, and `up` refuses flags that would move one. | `other_choices_and_further_hosts_leave_the_logs_where_they_are`, `data_belongs_to_one_up_…` |
| Clocks need not agree for answers to be right. | simulation; [separate machines](many-machines.md#faults) |
| A gateway that is cut off fails `/readyz` and closes its streams within about 3 s. | `a_gateway_that_hears_no_cuts_sends_its_clients_away_until_it_does` |
| `progress` comes when the cut has advanced and the watch has been quiet for `progress_ms`. | `progress_comes_when_the_cut_has_advanced_…` |
| With a certificate, a gateway serves HTTPS alone. | `a_gateway_with_tls_serves_no_plain_http_…` |
| `/v1/status` names whoever holds the floor back, and not those who only wait for them. | `status_names_whoever_holds_the_floor_back_…`, `a_copy_is_named_as_holding_the_floor_only_if_…` |
| The Python client writes nothing twice, and resumes at another gateway. The example agent acts on each diff exactly once. | `tests/test_client.py`, `tests/test_quarantine.py` |
| The commands in the README and the tutorial do what they show. | `tests/test_documents.py` |

**Covered by nothing:** a partition between clients and some gateways; TLS under faults other than kills; what else `/v1/status` and `/metrics` say
during faults; a disk that hangs on real processes; a change of encoding that leaves the number of the format as it was; a `307` for a write without a
producer; adding hosts under load. The trial has no partitions, and the audit has only one fault at a time, so a partition *together with*
another fault is tried only in the simulation.

## What the trial has found

31 seeds of the long form (100 to 114 and 116 to 131) broke no promise. A seed is 50 to 75 faults, 15,000 to 30,000 writes,
over 10,000 streams and answers, and 50,000 to 90,000 diffs.

The trial of `trust-disk` found two bugs, both mended. The command was silently lost if it came while the server was starting.
And the new epoch compacted the logs at once, so that they answered `410` within the retention, just when their writers would
want to see what was lost.

The large trial found one bug, now mended: [a copy that stayed behind stopped the floor](large-trial.md), and every disk grew.
With the product as of a8eb393, the whole long form passes on seeds 400 to 407, which were chosen beforehand and run once. A seed
of the large trial is 83 to 97 faults, 12,000 to 17,000 writes and about 40,000 diffs. Over 100 of its writes are large.

A redirect needs zones that are 5 ms apart, which one machine does not have. So the audit ran once on a build that takes every
client to be far: `--faults all,corrupt` on three hosts in three zones, at scale 0.02 with seed 3101. It passed, with 604
redirects among 37,166 writes and 21 faults.

Five of the simulation's planted bugs were tried on the short form, and it failed on each: `progress-ahead-of-a-diff` and
`resuming-one-cut-late` by a wrong event, `releasing-a-cut-with-one-input-missing` by a node's own assertion, and
`recovering-on-one-report` and `compacting-past-an-acknowledgement` by a wait that never ended.

## Where it would go wrong

The cases that the first design found on paper. *Planted* names the patches that removed the rule. [A shorter list](planting-every-case.md#a-list-in-place-of-the-patches) has replaced them.
The header of each names the tests that must then fail.

    planted/run                  # every patch, in a copy of the working tree
    planted/run floor seal       # those with one of these in their names
    BY=test planted/run          # without the simulation, which needs an optimised build for each

| case | planted | caught by |
|---|---|---|
| A cut is the maximum with the one before. | `cutting-at-older-positions`, `cutting-at-an-earlier-time` | `a_cut_is_the_maximum_of_what_was_observed_and_the_cut_…`, `time_does_not_go_back_with_a_leader_whose_clock_is_behind` |
| It is published only once committed. | `publishing-an-uncommitted-cut` | `no_cut_is_published_before_it_is_committed` |
| A deposed leader holds other rows at the same positions. | `serving-a-deposed-leaders-entries` | `a_deposed_leader_publishes_no_cut_from_its_own_entries`, simulation |
| `follows` waits for a committed cut. The other source's commit is not enough. | `ignoring-follows`, `following-any-cut`, `following-a-commit` | `a_write_follows_only_what_a_committed_cut_holds`, simulation |
| Trusting a disk starts a new epoch. | `trusting-a-disk-within-the-epoch`, `trusting-a-sources-disk-within-the-epoch` | `a_trusted_disk_starts_a_new_epoch_in_which_a_replica_…`, `a_trusted_disk_that_holds_only_sources_starts_a_new_…` |
| Derived data then goes, and old cursors answer `410`. | `reading-on-into-a-new-epoch`, `honouring-a-cursor-of-an-ended-epoch` | `a_reader_that_was_away_when_the_epoch_ended_gets_no_…`, `a_cursor_is_good_only_for_its_own_cut_history_and_secret` |
| A truncated segment is damage, and not "no change". | `reading-over-a-truncated-segment`, `reading-over-a-lost-first-segment`, `recovering-half-a-cut`, `recovering-half-a-snapshot` | `whatever_is_recovered_from_damaged_files_is_right` |
| A reader changes copy within a cut. (It takes the cut anew, so copies need not share an order.) | `keeping-half-a-cut-of-the-last-copy` | `a_reader_leaves_a_copy_that_dies_pauses_or_is_cut_off_…`, `a_change_of_copy_repeats_and_skips_nothing` |
| The floor's age is by monotonic clocks. | `ageing-the-floor-by-the-calendar` | `the_floor_is_one_retention_old_by_the_monotonic_clock_…` |
| A rebuilding copy or a silent program holds it. | `raising-the-floor-past-a-rebuilding-copy`, `raising-the-floor-past-a-silent-program` | `a_copy_that_is_rebuilding_holds_the_floor_for_as_long_…`, `a_program_that_is_silent_rebuilding_or_stalled_holds_…` |
| A copy that returns below it discards its stream and rebuilds. | `compacting-past-a-reader`, `keeping-a-stream-from-below-the-floor` | `a_reader_that_the_floor_has_passed_starts_afresh`, simulation |
| An acknowledgement races it: seal, save, and only then publish. | `acknowledging-below-the-seal`, `saving-no-answer`, `saving-half-an-answer`, `compacting-past-an-acknowledgement` | `the_floor_passes_an_acknowledged_cut_only_once_its_…`, `an_acknowledged_answer_is_saved_in_pages_so_that_the_…`, simulation |
| The only Raft snapshot is at the floor. | `snapshotting-the-current-rows` | `replacing_all_three_disks_in_turn_loses_no_history_…` |
| Writes are refused at a high-water mark, and the reserve lets the floor rise. | `leaving-no-reserve`, `filling-a-followers-disk`, `refusing-the-seal-on-a-full-disk` | `any_replicas_full_disk_refuses_writes_until_there_is_…`, `the_floor_rises_while_a_full_disk_refuses_writes` |
| They are refused while a program's lag grows. | `writing-on-while-lag-grows` | `writes_are_refused_while_a_running_programs_lag_keeps_…` |
| But not for one that is busy with a large cut, held back, or silent. | `refusing-writes-for-one-large-cut`, `refusing-writes-for-a-program-that-waits`, `refusing-writes-for-a-silent-program` | `no_write_is_delayed_for_a_program_that_is_silent_held_…`, `writes_are_taken_again_once_an_overwhelmed_program_…` |
| A query is known by its registration, in streams, acknowledgements and failures. | `resuming-a-query-by-its-name`, `acknowledging-a-query-by-its-name`, `failing-a-query-by-its-name` | `a_cursor_is_refused_if_it_is_older_than_a_query_or_of_…`, `an_acknowledgement_moves_all_its_queries_or_none_and_…`, `a_query_is_known_by_its_registration_and_belongs_to_…` |
| A gateway catches up with the registry's read index, or answers `503`. | `reading-at-a-deposed-leader`, `reading-below-the-read-index`, `watching-ahead-of-the-registry` | `a_leader_that_has_been_deposed_unawares_answers_no_lookup`, `a_leader_that_is_still_replaying_answers_no_lookup`, `a_query_that_is_made_or_deleted_at_one_gateway_is_…`, simulation |
| No view, public ones included, is applied beyond its tenant's cut. | `applying-a-view-beyond-its-tenants-cut`, `applying-a-public-view-beyond-its-tenants-cut`, `applying-a-view-beyond-the-registry` | `a_lagging_view_holds_back_the_tenants_that_read_it_…`, `no_tenant_is_ahead_of_the_registry` |
| A query starts with each of its views at exactly its cut. | `starting-a-query-before-its-views`, `starting-a-query-after-its-cut` | `a_query_starts_with_each_of_its_views_at_exactly_its_cut`, `no_tenant_is_ahead_of_the_registry` |
| Giving up is told, ahead of any progress. | `giving-up-in-silence`, `giving-up-behind-progress` | `a_runaway_moves_aside_and_fails_ahead_of_any_progress` |
| It is logged, and a replay skips the query. | `giving-up-without-logging-it`, `replaying-a-failed-query` | `a_query_that_is_given_up_is_logged_as_failed`, `a_replay_skips_a_query_whose_failure_was_logged` |
| Budgets count work, never the time that passes. | `budgeting-a-querys-time`, `budgeting-a-turns-time`, `budgeting-a-restart` | `a_budget_of_work_is_exact_to_the_step`, `no_query_is_given_up_for_the_time_that_it_takes`, `running_out_of_fuel_fails_no_query_whose_every_cut_is_…` |
| A gateway that hears no cut for 3 s fails `/readyz` and closes its streams. | `staying-ready-without-cuts`, `keeping-streams-without-cuts` | `a_gateway_that_hears_no_cuts_sends_its_clients_away_…` |

Rules that came later:

| case | planted | caught by |
|---|---|---|
| Writes are refused while too many are in flight, at a log or at its client. | `taking-any-number-of-requests`, `sending-any-number-of-requests` | `a_log_with_too_much_in_flight_refuses_writes_until_…`, `a_client_with_too_much_unanswered_refuses_more_until_…` |
| Reads are refused while many pages wait for their client. | `queueing-any-number-of-pages` | `a_flood_of_reads_is_refused_once_many_pages_wait_for_…` |
| An election ends however slow the disks are, and two sound replicas wait for no third. | `hurrying-a-slow-election`, `waiting-for-a-hung-disk`, `taking-a-disk-for-slow-for-ever` | `a_leader_is_elected_however_long_the_votes_take_to_save`, `a_disk_that_hangs_is_not_waited_for_once_the_third_…`, `a_disk_counts_as_slow_only_for_as_long_as_it_is` |
| A reader waits twice as long after each change of copy that brought no cut. | `changing-copies-for-ever` | `copies_that_both_take_long_over_a_cut_are_in_the_end_…` |
| A batch that is due and has no readers keeps no producer awake. | `spinning-on-a-batch-without-readers` | `a_batch_whose_readers_have_left_keeps_no_producer_awake` |
| A damaged backlog is rebuilt, and never applied. | `skipping-a-damaged-backlog` | `a_damaged_backlog_is_rebuilt_and_never_applied` |
| A copy that stays behind holds the floor back, but does not stop it. | `waiting-for-a-copy-that-stays-behind` | `the_floor_follows_a_copy_that_stays_more_than_a_…` |
| A new leader voids the slices before it, and no cut names one. | `keeping-the-slices-of-a-lost-leader`, `naming-a-slice-in-a-cut` | `a_large_write_whose_leader_fails_half_way_…`, large trial |
| Part of a large cut is never taken for all of it, and what is sent anew is withdrawn first. | `ending-a-cut-with-its-first-rows`, `losing-a-piece-of-a-large-diff`, `counting-withdrawn-rows` | large trial |
| A gateway has the cut log confirm its epoch. | `confirming-any-epoch` | `a_gateway_that_has_slept_through_trusting_a_disk_…` |
| A cursor depends on the secret. | `signing-cursors-without-the-secret` | `a_new_secret_voids_tokens_and_cursors_but_no_…` |
| Diffs do not fill the disk, and a moment's lack of room costs no query. | `keeping-any-history`, `filling-a-small-disk`, `sweeping-no-segment`, `giving-up-for-a-moments-full-disk` | `a_query_whose_diffs_would_fill_the_disk_is_given_up_…`, `a_disk_smaller_than_the_budget_…`, `the_diffs_of_deleted_queries_…`, `a_disk_that_something_else_has_filled_…` |
| One tenant's runaways share their work across cuts, but not with cuts that never waited for them. | `forgiving-runaways-at-each-cut`, `never-forgiving-a-busy-tenant` | `runaways_that_queue_at_cuts_of_their_own_…`, `a_tenant_that_never_rests_…` |
| A tenant's saved answers have a budget together. | `saving-any-answer` | `a_tenants_saved_answers_have_a_budget_together` |
| An answer is saved only as far as the disks have room, and judged only by their size. | `saving-on-any-disk`, `saving-to-the-last-byte`, `blaming-a-query-for-a-full-disk` | `only_an_answer_that_is_too_large_…`, `the_pieces_of_an_answer_stop_short_…`, `one_log_disk_that_something_else_has_filled_…` |
| Writes leave room for answers, and for the snapshots as they will be. | `setting-nothing-aside`, `keeping-no-room-for-new-rows` | `an_answer_within_its_share_is_saved_…`, `new_rows_are_refused_while_their_snapshots_…` |
| A dropped answer counts until it has left the disks, and it does leave them. | `forgetting-dropped-answers`, `keeping-a-dropped-answer-in-the-snapshot` | `a_tenant_that_saves_and_deletes_in_turn_…`, `an_answer_that_is_dropped_leaves_the_disk_…` |
| Any copy can go on saving an answer where another has stopped. | `saving-an-answer-in-any-order`, `saving-a-piece-twice` | the simulation |
| Each tenant has a ration of a full disk's reserve. | `rationing-no-tenant` | `one_tenants_acknowledgements_leave_…` |
| The plans of queries that wait to start have a budget. | `planning-any-number-of-queries` | `queries_that_wait_to_start_are_held_…` |
| Acknowledgements leave half of a full disk's reserve. | `acknowledging-to-the-last-byte` | `acknowledgements_and_vain_deletions_leave_half_…` |
| Only so much waits for readers that have stopped. | `parting-no-row`, `parting-no-transaction` | `readers_that_stop_within_a_long_row_…`, `readers_that_stop_within_a_long_transaction_…` |
| The parts of a row or a transaction fit together, and nothing comes between them. | `parting-a-row-a-byte-late`, `parting-a-transaction-a-byte-early`, `parting-two-transactions-as-one`, `parting-a-string-with-a-comment` | simulation; `long_rows_come_in_parts_…`, `pages_have_the_size_that_is_asked_for_…`, `a_reader_within_a_transaction_that_is_lost_…`, `an_event_is_the_same_however_…` |
| Connections hold only so much. | `weighing-no-request`, `buffering-much-of-a-response` | `whoever_makes_a_gateway_hold_too_much_…`, `little_more_of_a_response_is_made_…` |
| A long request is paced as many. | `pacing-no-body` | `a_tenants_requests_are_paced_by_their_size_too` |
| A tenant's requests are paced. | `pacing-no-tenant` | `a_tenants_flood_is_spread_out_and_costs_it_no_right_…` |

No test reaches the third limit on what is in flight, the 256 MiB that may wait for a log server's disk.

## The runs

All on one machine, which was overloaded by running them side by side, so their latencies say nothing.
[Loss of power](many-machines.md#loss-of-power) was tried on separate machines.

**The audit under every fault:** `audit run --faults all,corrupt --hosts 3`, on the reference workload at scale 0.05 with 300 s of
traffic and `--storm`. The seeds were chosen beforehand, and each is that of the workload too. A run has 21 to 23 faults, about 140,000
writes and about 30,000 diffs. No run failed, and none was left out.

| flags | at 9e00480 (less two fixes), and at e08cca6 | at a8eb393 |
|---|---|---|
| | 1101 to 1105 pass | 1201 to 1205 pass |
| `--retention 20s` | 1106 and 1107 pass | 1206 and 1207 pass |
| `--replicas 1` | 1108 passes | 1208 passes |

Also passed: seed 100 at f8cb29d, 1121 to 1123 at 7cbd7a6, and 1201 at 3886723. At bad328c, 1231 to 1233 passed, as did 1204 to 1208 with
the flags above, and the long form of the trials on seeds 500 to 507.

**The simulation:** seeds 0 to 99,999 pass at 7cbd7a6, a8eb393 and bad328c, with 1.4 million faults, 6.4 million writes and 2.5 million diffs among them.
Seeds 0 to 49,999 pass at cb544f9, and 0 to 29,999 at 65ce92a. Later commits change only the HTTP server, which is not simulated.
Two earlier long runs were stopped after they had failed, on five seeds and on three.
[The journal](simulation.md) has the three bugs. At 7d7ebcd all 91 planted bugs were caught.

**Thirty minutes of churn** at scale 0.1 with `--retention 1m`, at 7d7ebcd. Every check held; latency was not judged.

| | after 10 minutes | after 30 |
|---|---|---|
| memory of all nodes | 1,484 MiB | 1,489 MiB |
| disk | 274 MiB | 274 MiB |

At a8eb393 the same run ended with 9% more memory and 2% more disk. Its memory was level until the 27th minute. Then writes stalled for 10 s, as did another cluster's on the same disk, and the log servers
grew by 120 MiB that they had not given back by the end. On a build of about 9e00480 it ended with 4% less memory and 3% more disk.

## The last check

**The last commit that changes behaviour is b6136f5.** It and those in the tables were each checked by someone who wrote none of them, on new seeds, each run once and on
an overloaded machine. No event was wrong and no write was lost. Promises 6 and 7 [hold only in part](#known-gaps).

| | at 9dbc0a1 | at b6136f5 |
|---|---|---|
| the probe | 34 of 34 | 34 of 34 |
| the audit under every fault; with `--retention 20s`; with `--replicas 1` | 1691 to 1693; 1694; 1695 pass | 1721 to 1723; 1724; 1725 pass |
| … and its p99, faults included | 273 to 337 s, on a starved host | 23 to 25 s |
| the long form of the trials | 670 to 677 pass | 680 to 687 pass |
| the audit with a flood and kills; under short pauses; TLS with a flood and kills | 1701; 1702; 1703 pass | 1731; 1732; 1733 pass |
| what attacks by hand found | the format had not been raised; one answer [stopped all writes](saved-answers.md#an-answer-that-fits-and-stops-the-writes); shares that cost a cursor | two ways to [hold the floor](#known-gaps) on a nearly full disk |

The [full load](benchmark-runs.md#the-full-load) passes three times at b6136f5. The checks before that:

| | at 7d7ebcd | at 65ce92a | at e290bc4 | at 4af3bec |
|---|---|---|---|---|
| the probe | 34 of 34 | 34 of 34 | 34 of 34 | 34 of 34 |
| the audit under every fault | 1601 to 1603 and 1606 pass | 1631 to 1633 pass | 1651 to 1653 pass | 1671 to 1673 pass |
| … with `--retention 20s`; with `--replicas 1` | 1604; 1605 pass | 1634; 1635 pass | 1654; 1655 pass | 1674; 1675 pass |
| the long form of the trials | 630 to 637 pass | stopped unfinished | 650 to 657 pass | 660 to 667 pass |
| the audit with a flood and kills | 1611 passes | 1641 passes | 1661 passes | 1681 passes |
| the audit under short pauses; TLS with a flood and kills | 1612; 1613 pass | stopped unfinished | 1662; 1663 pass | 1682; 1683 pass |
| what attacks by hand found, which the next commit fixed | honest [readers of long rows](what-one-token-can-hoard.md#long-rows-and-pages) cut one another off; an index cost a query its budget | one tenant could take any amount of a gateway's memory | a stopped stream kept its room; over HTTP/1.0, part of a log passed for all | nothing |

The [full load](benchmark-runs.md#the-full-load) passes three times at 4af3bec. Real loss of power lost 0 of 65,793 acknowledged writes at 9a984c8.

### Earlier checks
These twice found that a tenant that filled a gateway, with a lasting flood of silent connections,
[locked out new clients](too-many-connections.md): any at eab4f3b, and far ones with TLS at cb544f9.

| | at eab4f3b | at cb544f9 | at 20d1c3b |
|---|---|---|---|
| the audit under every fault, as above | 1411 to 1413 pass | 1441 to 1443 pass | 1541 to 1543 pass |
| the probe | passes | all 34 cases pass | all 34 pass |
| the long form of the trials | 600 to 607 pass, but the large trial of 605 was stopped unfinished | 605 to 612 pass, and so does the trial of 600 short pauses | 620 to 627 pass, and so does that of short pauses |
| the audit with a storm, under pauses of 100 to 500 ms; latency was not judged | 1421 passes, with 5,748 | 1451 passes, with 3,937; the oracle judged only the final cut | 1551 and 1552 pass, with 3,874 and 4,141 |
| the audit with 1,024 files, a flood of connections, and kills of gateways and log servers | 1431 passes, with 19 kills | 1461 passes, with 150,000 connections and 22 kills | 1561 passes, with 150,000 and 24 |
| TLS with 512 files, a flood and 11 kills, every event judged | passes | passes | passes |
| a tenant's 10,000 streams, at limits of 15,200 and 20,000 files | pass | all get their diff | all get their diff |
| twelve writes to a gateway that a tenant has filled, with 1,024 files and 600 silent connections a second | **nine get no answer in 30 s** | each takes under 50 ms | under 50 ms |
| the same with 20,000 files and 6,000 a second | **up to 21 s** | under 50 ms | under 50 ms |
| the same with 1,024 files and 600 a second of half heads, no tokens, bad tokens or TLS hellos | not run | under 50 ms | under 50 ms, but up to 0.6 s with hellos |
| the same with pipelined requests | not run | under 50 ms | all are answered, in **up to 8.4 s** at a load average of about 150 on 32 cores; under 50 ms in a second run, at about 60 |
| the same with TLS and a far writer: 1,024 files and 600 a second at 150 ms, or 3,000 at 30 ms | not run | **all are reset** | all are answered |
| the same with 20,000 files and 6,000 a second, at 300 ms | not run | **four are reset** | all are answered |
| the same with a faster flood, a farther writer, or a tenant that holds streams too | not run | not run | **all can be [reset](#known-gaps)** |
| real loss of power | 0 of 65,793 acknowledged writes lost | not run | not run |

The runs with floods, and the audit under pauses, were driven by hand, with scripts that are not kept here. The [full load](benchmark-runs.md#the-full-load) passes three times at 20d1c3b.

## Known gaps

No wrong answer or lost write is known. The last check held these to be breaches of the interface as it is worded, and the rest to be limits that it allows: the share of saved answers,
an answer that holds the floor, histories given up for a full disk, the missing `error` event, a runaway's two minutes, waiting behind 32 tenants' runaways, and resets at a full gateway.

- A tenant that only just keeps up never works off a backlog, and holds the floor back by that much. One that keeps losing ground
  [loses its busiest queries](query-budgets.md#a-tenant-that-never-catches-up), and that verdict depends on the machine's speed.
- The simulation does not run the [mailboxes](mailboxes.md). Every run on real processes does.
- Requests without a valid token, and those of a source, are not paced.
- **A full gateway can reset far clients that it cannot tell from a flood.** With TLS a token comes a round trip after its connection, and until then the gateway
  knows only the address, and whether a hello has come. It [resets those of whom it has most](too-many-connections.md#telling-a-flood-from-a-client). The room for
  strangers is all that others leave free, and at least a sixteenth of the capacity. A lone client outlasts any flood that was tried from other networks. These did not,
  with 1,024 files, on a gateway that was full or nearly so:

  | | reset |
  |---|---|
  | 2,000 hellos a second from the writer's own address, as behind a proxy; a round trip of 300 ms | 12 of 12 |
  | a flood from many addresses of the writer's own /24 | 12 of 12 |
  | 30 connections at once from one client, against a flood from eight networks; 60, against one | 24 of 30; 32 of 60 |
  | no flood: 200 writers from one address at once, at 300 ms, when 32 tenants have filled it; when one has, with 600 streams | 136 of 200; 48 of 200 |

  One tenant leaves newcomers a sixth of the capacity, for 2 s each: 150 at once with 1,024 files, and 3,300 with 20,000.

- A flood without any token can take connections from an honest subject that has more than one in 256 of the capacity. The quietest go first, even in the middle of a
  request, but never a stream. With 1,024 files, a source lost 294 of its 700 idle connections (20d1c3b), and to 100 connections a second, two tenants lost 194 of their 900.
- A flood faster than the gateway can accept fills the kernel's backlog.
- **Beyond 512 MiB of long requests at once, a gateway resets connections** of whoever has most, even if that is an honest subject. Strangers count as one. Other long requests
  pause meanwhile, which took up to 2.5 s on a busy machine. The budget is fixed, and is meant for [4 GiB](../docs/sizing.md#open-files).
- Short requests count too if they are pipelined, since a socket that is left unread counts as full. That leaves room for about 1,000 such connections of tenants, or 4,600 of sources.
  Of 3,000 that each sent eight requests ahead, 896 were reset, while the gateway had 55 MiB.
- Two sources together can take all the room for bodies of over 256 KiB. A source's socket that waits for that room counts as 128 KiB, though the kernel may have let it
  grow to megabytes. Only the kernel's own limit, `tcp_mem`, bounds those.
- A tenant's readers that are in the middle of more than 512 MiB of *different* snapshots lose the oldest, and have to ask again.
- A stream carries no comment while it is within a row of over 1 KiB, as a line cannot break there. If its evaluator stalls just then, it is silent until that goes on or another copy answers.
- A stream that is within an event when its query is deleted or given up, or its token expires, ends without an `error` event. The next request gets the reason.
- A tenant's readers that have stopped slow its own new ones at that gateway, whose windows are smaller: beside 5,000 unread answers, one of 116 MiB took 13 s instead of 0.4.
- Over HTTP/1.0, which has no chunks, a gateway that is killed closes as if its response were whole. A log may then end early, even within a line.
- Each subject's first few unread responses may hold [1.25 MiB each](rows-in-parts.md#what-is-left) at a gateway, and any unread listing 64 KiB. Many subjects' add up.
- A runaway's two minutes are [reckoned in processor time](query-budgets.md#within-two-minutes), so they are longer on a machine that has no core to spare: there, 1,000 slow ones took 127 s. A query that is being restored is not timed,
  nor is a runaway that came just before `trust-disk`: either may take twelve budgets of work, which is 15 minutes with the slowest steps found. So may the verdict on a tenant that never catches up.
- That clock does not know an honest query from a runaway. One that needs over 90 s for a cut, or to be evaluated afresh, is given up, and whether it does depends on the machine.
  One that waits behind its own tenant's runaways has only what they left of 100 s.
- Some limits are not in the interface: 200,000 queries named by a tenant's streams at one gateway, so 10,000 streams of 21 do not all fit; [the length of a request](../docs/operations.md); and
  [that of a symbol](long-rows.md#a-programs-row) which may reach an output with more than 32 columns of symbols.
- Several tenants together can take all the room for streams. A tenant's 10,000 fit only while the others leave it
  [enough](../docs/sizing.md#open-files).
- What a small or full disk has no room for of an evaluator's diffs [waits in memory](query-budgets.md#a-small-disk), up to 2 GiB.
  If something else leaves one copy's disk nearly full for over 80 s, and the diffs come to more than 1 GiB, the longest histories are given up until the rest fit, for both copies.
- An acknowledged cursor lasts only while its answer is [within its tenant's share](saved-answers.md#sharing-the-room). **That breaks the interface's word,** by which it lasts as long as its query. A share
  shrinks as others save theirs: one neighbour can halve it, and so can the tenant's own previous answer. On disks of 600 MiB, either cost the query of an answer of 20 MiB. It goes by the smallest log disk, as large as its file system says: on ZFS, give each a reservation.
- On a log disk that something else has mostly filled, an answer may be within its share and yet not fit beside the writes. The floor then waits until room is added or the query is deleted,
  and in time writes are refused. **So there one tenant can harm the others.** With 345 MiB free, a tenant that had 40 MiB saved held the floor with an answer of one row, and
  deleting the large query did not help. With 520 MiB free and an answer of 110 MiB to save, other tenants' churn of queries took its room, and all writes were refused to the end of the run.
- A source's live rows can take all the room for writes, at about an eighth of a log disk. Deletions are then refused too, until room is added.
- A compaction does not wait for room. If something else takes the room that was kept for it, it stops its server until there is room again. So might
  several sources with different leaders that fill a small disk in the same two seconds, as each leader counts only its own writes until the next inspection.
- Ten million derived rows are allowed only within the budgets of work, time and bytes. A row costs more work for each index on its table beyond the eighth.
- A merged diff that takes longer to work out than a step of the floor, a tenth of the retention, may be begun again and again. With a retention of 3 s, one of an answer of 850 MiB came after a minute, or not in several.
  With 2 s, one of 3 million short rows took 38 s in one run and 513 s in another; with 20 s, it took 2 s.
- While 32 tenants of one evaluator have runaways, another tenant's cut that needs over 2 million steps of work waits in line with them.
- A transaction of 50 MB still delays other sources' writes by about a tenth of a second.
