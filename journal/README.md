# The journal

Each entry records one decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry says what was
true when it was written, and is not kept up to date. For what is true now, read [the documents](../README.md#where-to-go-next).

Some early entries cite the *first design*, a plan on paper, and small *prototypes* that were written before Cutwater. Neither is in this repository.

## Records of runs

- [Every timed run on one machine, up to 0eeeddd](benchmark-runs.md)
- [Batches and storms, timed in turn with 0eeeddd](in-turn-with-0eeeddd.md)
- [Load and the storms, in turn with 0eeeddd again](in-turn-again.md)
- [Many machines](many-machines.md)
- [The checks, their runs and the gaps that they found, up to 0eeeddd](checks-and-their-runs.md)
- [An independent check of batches, encrypted links and keys](an-independent-check.md)
- [A review of every change to a test since 3f52bfe](changed-tests.md)
- [An independent check of revisions, moves, backups and explanations together](checking-changes-together.md)
- [Checks of version 0.2](checks-of-version-0.2.md)
- [What failures cost at the full load](failures-at-full-load.md)
- [What showed on 400 machines, and what would limit 1,000](a-thousand-machines.md)
- [Scaling from 102 machines to 399](scaling-runs.md)

## Logs and cuts

- [How a log server lays out its disk](log-storage.md)
- [The recovery rule over real links, and the way out of it](recovery-over-links.md)
- [Fencing a log replica that has moved](fencing-a-moved-replica.md)
- [Elections back off](elections-on-slow-disks.md)
- [Producers are never forgotten](producers-are-never-forgotten.md)
- [A gateway asks whether its epoch is over](confirming-the-epoch.md)
- [A cursor names its history, and an answer is never behind one that was served](cursors-name-their-history.md)
- [A fixed pace of cuts, set by the size of the network](pace-of-cuts.md)
- [The pace follows the wait for CPU](adaptive-pace.md)
- [What batches cost, and how many servers a machine gets](the-write-path-with-batches.md)
- [The run-up to a cut, and what made the tail](the-run-up.md)
- [When writes are refused](overload.md)
- [A program that cannot finish a cut](gaps.md)
- [Room for snapshots](room-for-snapshots.md)
- [Saved answers](saved-answers.md)
- [Fixed quotas, one low watermark, and cursors that expire](quotas-and-the-low-watermark.md)
- [Revisions: versions side by side, and one entry that switches them](revisions.md)
- [A backup is each log's snapshot at one cut](backups.md)
- [Data and peers of another format](formats.md)
- [Upgrading one host at a time](rolling-upgrades.md)
- [An acknowledged cursor, while a gateway replays](acked-cursors-during-a-replay.md)
- [Feeding a source: holds, keys, and a feed that keeps nothing](feeds.md)
- [Feeding a source from Kafka](kafka.md)

## Evaluating rules

- [Delta rules that are fast enough for storms](delta-rules.md)
- [Programs run on delta rules](programs-on-delta-rules.md)
- [The two evaluators beside the rules by hand](evaluators-side-by-side.md)
- [Programs of other shapes](other-shapes.md)
- [Middles, and forks and windows for queries](planner-cliffs.md)
- [Storms: overlap the hops, and spread the reading](storms.md)
- [Wide storms: one queue of turns, and who gets the cores](wide-storms.md)
- [Standby copies wait for an idle host](deferring-standbys.md)
- [A tenant stages large views ahead of the others](staging-ahead.md)
- [A large step writes in parallel, to tables that are not partitioned](parallel-writes.md)
- [A large result is compressed, and divided by shard, where it is made](compressed-results.md)
- [An aggregate reads one relation, and what that costs inside a recursion](aggregates-over-one-relation.md)
- [Subsumption: candidates, chosen rows, and ranks](subsumption.md)
- [`min` and `max` keep lazy heaps](min-and-max.md)
- [`cidr_contains` is an equality join on prefixes](joining-on-addresses.md)
- [The dataflow keeps distincts and aggregates in tables, and joins and loops in differential dataflow](dataflow-operators.md)
- [The dataflow holds every value as one word, counted where it is born](dataflow-words.md)
- [A copy of a program on several machines](workers.md)

## Streams, nodes and hosts

- [Every node is one state machine on one thread](roles-as-state-machines.md)
- [When a reader changes copy, and what it does with half a cut](changing-copies.md)
- [What the stores of blocks share, and the two ways to choose a copy](one-store-and-one-rule.md)
- [Links that stand still for a moment](stalled-links.md)
- [Leaving a node that is slow](slow-nodes.md)
- [Being woken is the cost](wake-ups.md)
- [Mailboxes in shared memory, and what else a cut cost](mailboxes.md)
- [What 800 small processes keep, and whom a fan-in waits for](memory.md)
- [Where the evaluators' bytes are](table-memory.md)
- [What each saving of wake-ups still buys](wake-ups-again.md)
- [Programs are pinned again, and huge ones leave the C library's lock](pinning-and-the-allocator.md)
- [How `up` starts, stops and is found](supervising-nodes.md)
- [A node unpacks the network, and does not check it](nodes-get-a-packed-network.md)
- [Placement is greedy, and logs go first](placement.md)
- [Scaling out: fewer messages for each host, and placement by cost](scaling-out.md)
- [Moving nodes: joining, draining, dead hosts and shards](moving-nodes.md)
- [Producers and leaders move to the same zone, and waits grow with the round trip](zones-and-round-trips.md)
- [What redirects and the leader's move buy once producers batch](redirects-with-batches.md)
- [A Unix socket takes no files from strangers](files-from-strangers.md)

## Queries and gateways

- [Each tenant at its own cut, and where its work runs](tenants-at-their-own-pace.md)
- [A public view is held once, and each tenant copies only what it searches for](public-views.md)
- [Explanations and previews are evaluated again, on an examiner](explanations.md)
- [One spool for backlogs and histories](the-spool.md)
- [What a gateway keeps of a watch](gateways-keep-nothing.md)
- [The gateway's threads, and who goes first on them](gateway-threads.md)
- [Tokens from a provider, the audit log, and metrics that Prometheus accepts](authentication-and-monitoring.md)
- [One drawing for 7 parts and for 495](console-layout.md)
- [A client for browsers: origins, redirects and 64-bit numbers](browsers.md)

## Limits

- [One rule for limits: what was given up, and every test that went with it](one-rule-for-limits.md)
- [What may end a query](evaluator-quotas.md)
- [What a budget counts, and who fails](query-budgets.md)
- [Whether two copies charge a query the same](work-at-two-copies.md)
- [A tenant's requests are paced, and not counted](pacing-tenants.md)
- [Too many connections](too-many-connections.md)
- [Weighing connections](weighing-connections.md)
- [What one token can hoard](what-one-token-can-hoard.md)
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
