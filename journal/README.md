# The journal

Each entry records one decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry says what was
true when it was written, and is not kept up to date, except that one whose design has been replaced says so at its top. For what is true now, read [the documents](../README.md#where-to-go-next).

Some early entries cite the *first design*, a plan on paper, and small *prototypes* that were written before Cutwater. Neither is in this repository.

## Records of runs

- [Every timed run on one machine, up to 0eeeddd](benchmark-runs.md)
- [Batches and storms, timed in turn with 0eeeddd](in-turn-with-0eeeddd.md)
- [Load and the storms, in turn with 0eeeddd again](in-turn-again.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [The new engine, storage and path, in turn with 0.5.0](in-turn-with-0.5.md)
- [Both storms, in turn with 0.5.0 again](the-storms-in-turn-with-0.5.md)
- [The release, in turn with 0.5.0](the-release-in-turn.md)
- [Many machines](many-machines.md)
- [The wait on 102 small hosts, again](small-hosts-again.md)
- [The checks, their runs and the gaps that they found, up to 0eeeddd](checks-and-their-runs.md)
- [An independent check of batches, encrypted links and keys](an-independent-check.md)
- [A review of every change to a test since 3f52bfe](changed-tests.md)
- [An independent check of revisions, moves, backups and explanations together](checking-changes-together.md)
- [Checks of version 0.2](checks-of-version-0.2.md)
- [Checks of version 0.6](checks-of-version-0.6.md)
- [The storms in turn with 0.7.0](the-storms-in-turn-with-0.7.md)
- [The reference in turn with 0.7.0](the-reference-in-turn-with-0.7.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Checks of version 0.8](checks-of-version-0.8.md)
- [Checks before the release of 0.8.0](checks-before-the-release-of-0.8.md)
- [Three questions for real machines](the-three-questions.md)
- [The release of 0.8.0, in turn with 0.7.0](the-release-of-0.8-in-turn.md)
- [A check of seals, the roll call and histories](a-check-of-seals-and-histories.md)
- [A review of the tests that changed in version 0.6](changed-tests-of-version-0.6.md)
- [Seven planted bugs that got through](planted-bugs-that-got-through.md)
- [Trying to break added columns, partial watches and the last fixes](breaking-columns-and-partial-watches.md)
- [The promises and the changed tests, after the rewrites since d6bc2756](checks-after-the-rewrites.md)
- [Trying to break founding and recovery with an operator's mistakes](an-operators-mistakes.md)
- [An audit that can judge 200 million facts, and waits of a few milliseconds](the-audit-at-scale.md)
- [What failures cost at the full load](failures-at-full-load.md)
- [What showed on 400 machines, and what would limit 1,000](a-thousand-machines.md)
- [Scaling from 102 machines to 399](scaling-runs.md)
- [The operator's procedures, followed to the letter](procedures-followed.md)

## Mechanism in detail

- [The argument in full](the-argument-in-full.md)
- [How the limits are counted](how-limits-are-counted.md)
- [The rules of placement and failover](rules-of-placement-and-failover.md)

## Logs and cuts

- [How a log server lays out its disk](log-storage.md) (partly replaced)
- [The recovery rule over real links, and the way out of it](recovery-over-links.md) (partly replaced)
- [Fencing a log replica that has moved](fencing-a-moved-replica.md)
- [Elections back off](elections-on-slow-disks.md)
- [Producers are never forgotten](producers-are-never-forgotten.md)
- [A gateway asks whether its epoch is over](confirming-the-epoch.md) (partly replaced)
- [A cursor names its history, and an answer is never behind one that was served](cursors-name-their-history.md) (partly replaced)
- [A fixed pace of cuts, set by the size of the network](pace-of-cuts.md) (replaced)
- [The pace follows the wait for CPU](adaptive-pace.md)
- [A beat, and a pace by the load](a-beat-and-a-pace-by-load.md) (partly replaced)
- [What batches cost, and how many servers a machine gets](the-write-path-with-batches.md)
- [The run-up to a cut, and what made the tail](the-run-up.md) (partly replaced)
- [When writes are refused](overload.md) (partly replaced)
- [A program that cannot finish a cut](gaps.md)
- [Room for snapshots](room-for-snapshots.md) (replaced)
- [Saved answers](saved-answers.md) (partly replaced)
- [Fixed quotas, one low watermark, and cursors that expire](quotas-and-the-low-watermark.md)
- [Revisions: versions side by side, and one entry that switches them](revisions.md)
- [A backup is each log's snapshot at one cut](backups.md)
- [Data and peers of another format](formats.md) (partly replaced)
- [Upgrading one host at a time](rolling-upgrades.md) (partly replaced)
- [An acknowledged cursor, while a gateway replays](acked-cursors-during-a-replay.md)
- [Feeding a source: holds, keys, and a feed that keeps nothing](feeds.md)
- [Feeding a source from Kafka](kafka.md)

## Evaluating rules

- [Delta rules that are fast enough for storms](delta-rules.md) (partly replaced)
- [Programs run on delta rules](programs-on-delta-rules.md)
- [The two evaluators beside the rules by hand](evaluators-side-by-side.md) (partly replaced)
- [Programs of other shapes](other-shapes.md)
- [Middles, and forks and windows for queries](planner-cliffs.md)
- [Storms: overlap the hops, and spread the reading](storms.md) (partly replaced)
- [Wide storms: one queue of turns, and who gets the cores](wide-storms.md)
- [A storm is no failure](a-storm-is-no-failure.md)
- [Chunks of one tenant](chunks-of-one-tenant.md)
- [Large diffs into Postgres](large-diffs-into-postgres.md)
- [Guards read their views in place](views-in-place.md)
- [What is left of the engine's time in a storm](engine-in-storms.md)
- [An interval index reads its small groups](small-groups-of-intervals.md)
- [Standby copies wait for an idle host](deferring-standbys.md)
- [A tenant stages large views ahead of the others](staging-ahead.md)
- [A large step writes in parallel, to tables that are not partitioned](parallel-writes.md) (replaced)
- [Joins a batch at a time](batch-joins.md)
- [Packed tables, and no long pause](packed-tables.md)
- [Join orders from measured sizes](join-orders.md)
- [A large result is compressed, and divided by shard, where it is made](compressed-results.md) (partly replaced)
- [An aggregate reads one relation, and what that costs inside a recursion](aggregates-over-one-relation.md)
- [Subsumption: candidates, chosen rows, and ranks](subsumption.md)
- [`min` and `max` keep lazy heaps](min-and-max.md)
- [`cidr_contains` is an equality join on prefixes](joining-on-addresses.md)
- [The dataflow keeps distincts and aggregates in tables, and joins and loops in differential dataflow](dataflow-operators.md) (replaced)
- [The dataflow holds every value as one word, counted where it is born](dataflow-words.md) (replaced)
- [A copy of a program on several machines](workers.md) (replaced)

## Streams, nodes and hosts

- [Every node is one state machine on one thread](roles-as-state-machines.md)
- [When a reader changes copy, and what it does with half a cut](changing-copies.md)
- [What the stores of blocks share, and the two ways to choose a copy](one-store-and-one-rule.md)
- [Links that stand still for a moment](stalled-links.md)
- [Leaving a node that is slow](slow-nodes.md)
- [Being woken is the cost](wake-ups.md) (partly replaced)
- [Mailboxes in shared memory, and what else a cut cost](mailboxes.md)
- [What 800 small processes keep, and whom a fan-in waits for](memory.md)
- [Where the evaluators' bytes are](table-memory.md) (partly replaced)
- [What each saving of wake-ups still buys](wake-ups-again.md)
- [Programs are pinned again, and huge ones leave the C library's lock](pinning-and-the-allocator.md)
- [How `up` starts, stops and is found](supervising-nodes.md)
- [A node unpacks the network, and does not check it](nodes-get-a-packed-network.md)
- [Placement is greedy, and logs go first](placement.md) (partly replaced)
- [Scaling out: fewer messages for each host, and placement by cost](scaling-out.md)
- [Moving nodes: joining, draining, dead hosts and shards](moving-nodes.md) (partly replaced)
- [Producers and leaders move to the same zone, and waits grow with the round trip](zones-and-round-trips.md)
- [What redirects and the leader's move buy once producers batch](redirects-with-batches.md)
- [A Unix socket takes no files from strangers](files-from-strangers.md)

## Queries and gateways

- [Each tenant at its own cut, and where its work runs](tenants-at-their-own-pace.md)
- [A public view is held once, and each tenant copies only what it searches for](public-views.md)
- [Explanations and previews are evaluated again, on an examiner](explanations.md)
- [Why a row is absent](why-not.md)
- [Reads: fresh, solved from their arguments, and in pages](reads.md)
- [One spool for backlogs and histories](the-spool.md) (partly replaced)
- [What a gateway keeps of a watch](gateways-keep-nothing.md)
- [The gateway's threads, and who goes first on them](gateway-threads.md)
- [Tokens from a provider, the audit log, and metrics that Prometheus accepts](authentication-and-monitoring.md)
- [A console that agrees with `status`, and shows a tenant's queries](a-console-that-agrees-with-status.md)
- [One drawing for 7 parts and for 495](console-layout.md)
- [A manual that says each thing once, and the console at a million queries](a-shorter-manual.md)
- [A client for browsers: origins, redirects and 64-bit numbers](browsers.md)

## Limits

- [One rule for limits: what was given up, and every test that went with it](one-rule-for-limits.md)
- [One verdict for a costly cut: why it was not built](one-verdict-for-a-costly-cut.md)
- [A query that fails has a gap](a-query-has-a-gap.md)
- [What may end a query](evaluator-quotas.md) (partly replaced)
- [What a budget counts, and who fails](query-budgets.md) (partly replaced)
- [Whether two copies charge a query the same](work-at-two-copies.md)
- [A tenant's requests are paced, and not counted](pacing-tenants.md)
- [Too many connections](too-many-connections.md) (partly replaced)
- [Weighing connections](weighing-connections.md) (replaced)
- [What one token can hoard](what-one-token-can-hoard.md) (partly replaced)
- [A long row stops no node](long-rows.md)
- [Rows travel in parts](rows-in-parts.md)

## Security

- [Encrypting the links between hosts](encrypted-links.md)
- [Changing the secret without stopping](changing-the-secret.md)

## Testing

- [The simulation: what it is made of, and what it found](simulation.md)
- [How the language and its evaluators were checked](checking-the-language.md)
- [Judging large writes and cuts with a small model](large-trial.md)
- [Testing rules, and profiling them](tests-and-profiles.md)
- [The audit applies revisions](auditing-revisions.md)
- [Planting every case](planting-every-case.md)

## The code

- [The crates, and the names that cross them](crates-and-names.md), with a table of the old names

## Version 0.6: removing the roots

- [The clients guess at no retry](clients-guess-no-retry.md)
- [Debezium's and Kafka Connect's records](debezium.md)
- [A sum that does not fit is an error, and errors are rows](errors-are-rows.md)
- [History never goes back within one cluster](history-never-goes-back.md)
- [Connecting to Postgres with libpq](libpq.md)
- [A negated range](negated-ranges.md)
- [One reader for users' files](one-reader-for-files.md)
- [One spoken format, with tagged fields](one-spoken-format.md)
- [Positions name their history](positions-name-their-history.md)
- [Postgres as people have it](postgres-as-people-have-it.md)
- [Three things that were passed over in silence](unknown-parameters-and-two-instances.md)
- [Six crates for the engine and the evaluators](crates-of-engine-and-queries.md)
- [A source's log declares its relations](declared-relations.md)
- [Added columns: rows are stored short, and fitted to each reader](added-columns.md)
- [Founding a cluster, and what an empty host believes](founding.md)
- [Checks side by side, each in its own namespaces](parallel-tests.md)
- [`recover` makes a backup from what is left](recover.md)
- [The first copy from Postgres](the-first-copy.md)
- [What the fixes of 0.6.0 cost](cost-of-version-0.6.md)
- [Which test holds each of bugs 1 to 110](tests-of-the-first-bugs.md)

## Version 0.6: speed and size

- [A stream's snapshot near its head](a-snapshot-near-the-head.md)
- [Many rows travel as dictionary-coded columns](columnar-chunks.md)
- [Compressed responses](compressed-responses.md)
- [Diffs that outlive the process](diffs-that-outlive-the-process.md)
- [Faster hand-over](faster-hand-over.md)
- [Renaming, removing and freeing files on other threads](files-off-the-roles-thread.md)
- [One plan for the queries of a shape](one-plan-for-a-shape.md)
- [One rule for rebuilds](one-rule-for-rebuilds.md) (partly replaced)
- [Several writes of a producer in flight](pipelined-writes.md)
- [Placement by the graph](placement-by-the-graph.md)
- [Sending diffs and progress](sending-diffs.md)
- [What holds up writes during the wide storm](writes-in-a-wide-storm.md)
- [Trying to break rows in files, lasting diffs, shared plans and relays](breaking-files-shapes-and-relays.md)
- [Cuts on demand, and no rests](cuts-on-demand.md) (partly replaced)
- [The floor and the tail](the-floor-and-the-tail.md)
- [A reader keeps its link to the copy that it leaves](kept-links.md)
- [The pace and the balancer on many hosts](pace-and-balance-on-many-hosts.md)
- [Bare progress goes through a relay, and rows do not](relays.md)
- [Fewer turns, since a turn cannot be made much thinner](fewer-turns.md)
- [A source's rows in files, and logs that start near the head](rows-on-disk.md)
- [Growing from one host](growing-from-one-host.md)
- [Asking once, and previewing a write](previewing-a-write.md)
- [Probes, and a host that hands over](probes-and-stopping.md)
- [Revoking tokens](revoking-tokens.md)
- [Time in rules](time-in-rules.md)
- [Workers that exchange nothing](workers-in-parts.md)
- [A cut of its own](a-cut-of-its-own.md)
- [The first k of each group](the-first-k.md)
- [An overflow in any expression is an error](overflowing-expressions.md)
- [Sources that fall silent](silent-sources.md)
- [Pairs: two replicas go on through their own restarts](pairs.md) (replaced)
- [Sinks](sinks.md) (partly replaced)
- [Subscriptions as a sequence of watches](subscriptions.md)
- [One tenant waits alone](tenants-apart.md)
- [A program's large step on several cores](threads-within-a-program.md)
- [Bursts of diffs](bursts-of-diffs.md)
- [What the wide storm costs the queries](fetching-public-rows.md)
- [The promises after subscriptions, causes, parts and pairs](checks-of-subscriptions-and-parts.md)
- [The promises after added columns, partial watches and forked programs](checks-of-columns-and-partial-watches.md)
- [Half the bare acknowledgements](bare-acknowledgements.md)
- [The benchmarks before the release](figures-before-the-release.md)
- [Programs are forked, so that they share their addresses](forked-programs.md)
- [Why `ledger` is slow outside its storms](ledger-outside-its-storms.md)
- [Memory, restarts and loads at forty million facts](many-facts.md)
- [The operator goes on while a tenant waits](partial-watches.md)
- [102 small hosts, with clocks that agree](small-hosts-with-one-clock.md)
- [`estate` at scale 5](the-target-at-full-size.md)
- [The timeline of a storm](the-timeline-of-a-storm.md)
- [No thread cache in front of mimalloc](thread-cache.md)

## Version 0.7: only fixes

- [The tests that changed in version 0.7](changed-tests-of-version-0.7.md)
- [Comparing the replicas' rows](comparing-replicas.md)
- [Hosts as witnesses](hosts-as-witnesses.md) (partly replaced)
- [A restart beside a dead mate](resuming-by-a-note.md)
- [Dead hosts retire](retiring-hosts.md)
- [The Postgres sink stages an event before it writes](sink-staging.md)
- [The thresholds of storage](thresholds-of-storage.md)
- [What the fixes of version 0.7 cost](cost-of-the-fixes-of-0.7.md)
- [Leads about programs that are no bugs](leads-about-programs.md)
- [One rule for the cursors of watches and subscriptions](one-rule-for-cursors.md)
- [Permits for heavy cuts](permits.md)
- [Three leads in the language](three-leads-in-the-language.md)
- [The thresholds of queries, and names that are spelt like data](thresholds-of-queries.md)
- [Leads about feeds and sinks](leads-about-feeds-and-sinks.md)
- [Leads about queries that are no bugs](leads-about-queries.md)
- [Leads about the logs that were no bugs](leads-about-the-logs.md)
- [Leads about readers and restarts](leads-about-readers-and-restarts.md)

## Version 0.8

- [One suite for four clients, and a client in Go](one-suite-for-four-clients.md)
- [Following the manual as it is written](following-the-runbooks.md)
- [Large events in parts](large-events-in-parts.md)
- [Connectors for other people's software](connectors-for-other-software.md)
- [Breaking the fixes of 0.8](breaking-the-fixes-of-0.8.md)
- [The tests that changed in version 0.8](changed-tests-of-version-0.8.md)
- [Handicaps, and a gate that waits for no disk](handicaps.md)
- [Opening format 12](opening-format-12.md)
- [Pins: one rule for every past answer](pins.md)
- [Images: a restart costs what has changed](images.md)
- [Audits: tables from an image are soon replaced](audits.md)
- [The restart of everything](the-restart-of-everything.md)
- [Handovers: a move copies, and a revision keeps its tables](handovers.md)
- [The archive is the logs' own entries, in a chain of objects](the-archive.md)
- [Rules read real values](real-values.md)
- [Clearing and reading one account's facts](one-accounts-facts.md)
- [Tenants write their own facts](tenants-own-facts.md)
- [Throttling the sources of an overload](throttling-sources.md) (partly replaced)
- [Idle logs](idle-logs.md)
- [Moving a log to other servers](moving-logs.md)
- [The pace of a full machine](the-pace-of-a-full-machine.md)
- [The tail of the reference: a shorter pace, and a throttle that outlasted its load](the-tail-of-the-reference.md)
- [Storms on idle cores](storms-on-idle-cores.md)
- [Should a tenant wait only for the producers that can have its rows?](tenants-and-producers.md)
- [A starved standby held the floor](a-starved-standby.md)
- [Breaking images, the archive, tenants' writes and moving logs](breaking-images-archives-and-moves.md)
- [Breaking queries' gaps, why not, and audits](breaking-gaps-why-not-and-audits.md)
- [Checks of images, the archive and scoped clears](checks-of-images-and-the-archive.md)
- [Beside its peers](beside-its-peers.md)
- [The benchmarks on the way to 0.8.0](figures-on-the-way-to-0.8.md)
- [The manual, from its invariants](the-manual-from-its-invariants.md)

## Version 0.9: only fixes

- [A request is judged again](judging-again.md)
- [The ids of webhooks](webhook-ids.md)
- [Temporary producers](temporary-producers.md)
- [What a fork has served stands](forks-and-verdicts.md)
- [Each cut has a steady time](steady-time.md)
- [Faults as values](faults-as-values.md)
- [A tally that spills](a-tally-that-spills.md)
- [Testing the fixes](testing-the-fixes.md)
- [Where the time goes on twelve hosts](twelve-hosts.md)
- [Placing for storms](placing-for-storms.md)
- [The streams between two processes share one connection](trunks.md)
- [Windows are lent to those that read](lending-windows.md)
- [No false alarms](no-false-alarms.md)
- [One cut on its way](one-cut-on-its-way.md)
- [Cold tenants](cold-tenants.md)
- [Storms on four cores](storms-on-four-cores.md)
- [A linear roll call](a-linear-roll-call.md)
- [Coming back to the logs](coming-back-to-the-logs.md)
- [Outlasting a loss of power](outlasting-a-loss-of-power.md)
- [Joins on computed values](joins-on-computed-values.md)
- [Whose are the rows that tenants share](shared-rows.md)
- [Hosts for log servers](hosts-for-log-servers.md)
- [Cursors name their cluster's predecessors](cursors-name-their-predecessors.md)
- [The dearest inputs of each route](dearest-inputs.md)
- [A network keeps its plans packed](packed-plans.md)

## Bugs

[The bugs](bugs/README.md) have an index of their own.

Unsteady tests, and their causes: [of the servers](unsteady-tests-of-the-servers.md), and [of the readers](unsteady-tests-of-the-readers.md).
