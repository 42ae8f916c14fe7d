# Bugs

Each entry says how the bug showed, who found it, what caused it, how it was fixed and at what cost, and which test shows it. The open bugs are in [the known issues](../../docs/known-issues.md).

- [Bug 1: a quiet source used up the open files](bug-1-quiet-sources-use-up-open-files.md)
- [Bug 2: a failed writeback lost acknowledged writes at the next reboot](bug-2-failed-writeback-loses-writes.md)
- [Bug 3: a file that could not be read stopped every start](bug-3-unreadable-file-stops-every-start.md)
- [Bug 4: a backup saved as `DIR/backup` erased the logs](bug-4-backup-in-the-data-folder-erases-the-logs.md)
- [Bug 5: the name of a new data folder was not durable](bug-5-new-data-folder-is-not-durable.md)
- [Bug 6: a drain turned one lost disk into lost writes](bug-6-drain-and-one-lost-disk.md)
- [Bug 7: the folder of an earlier cluster overwrote the logs](bug-7-folder-of-an-earlier-cluster-overwrites-the-logs.md)
- [Bug 8: a forgotten machine of an earlier cluster took the present one over](bug-8-leftover-host-takes-over-the-cluster.md)
- [Bug 9: `up` took another host's folder](bug-9-swapped-folders.md)
- [Bug 10: a replaced host that returned split the log](bug-10-replaced-host-returns-and-splits-the-log.md)
- [Bug 11: The log servers' folders alone lost writes](bug-11-log-folders-alone.md)
- [Bug 12: Deleting a damaged catalog stopped the cluster for good](bug-12-lost-catalog.md)
- [Bug 13: Logs from before a source was added never started again](bug-13-logs-from-before-a-source.md)
- [Bug 14: Putting back only the sources' logs gave wrong answers](bug-14-restored-source-logs.md)
- [Bug 15: Putting back only the cut log stopped every query](bug-15-restored-cut-log.md)
- [Bug 16: a late `DELETE` or `PUT` undid a later request](bug-16-late-request-undoes-a-later-one.md)
- [Bug 17: a relation with the name of a test was never read](bug-17-relation-named-as-a-test.md)
- [Bug 18: `show` read a removed source in place of a program](bug-18-show-reads-a-removed-source.md)
- [Bug 19: a preview missed a query that `apply` then ended](bug-19-preview-misses-a-query-that-breaks.md)
- [Bug 20: a feed that ran through a restore skipped all that the restore undid](bug-20-feed-through-a-restore.md)
- [Bug 21: after a revision, a feed wrote rows into another relation](bug-21-rows-in-another-relation.md)
- [Bug 22: after a table was swapped, cuts held half of each transaction](bug-22-half-a-transaction-after-a-swap.md)
- [Bug 23: changes were lost while a table was out of the publication](bug-23-out-of-the-publication.md)
- [Bug 24: a rewrite, a renamed label and a spell as `UNLOGGED` were missed](bug-24-rewrites-and-labels.md)
- [Bug 25: going on without a table showed the half transaction that was held](bug-25-half-a-transaction-without-a-table.md)
- [Bug 26: a Postgres that was put back was taken for the same history](bug-26-postgres-put-back.md)
- [Bug 27: two text keys became one in a number column](bug-27-two-keys-become-one.md)
- [Bug 28: a cut held half of a Kafka transaction](bug-28-half-a-kafka-transaction.md)
- [Bug 29: a Kafka topic that was made anew was not noticed](bug-29-kafka-topic-made-anew.md)
- [Bug 30: the clients guessed a retry from equal content](bug-30-clients-guess-a-retry.md)
- [Bug 31: the refusal of a retry was taken for the outcome](bug-31-refusal-of-a-retry-is-taken-for-the-outcome.md)
- [Bug 32: `close` dropped what was sent during an outage](bug-32-close-drops-what-was-sent.md)
- [Bug 33: `write` exited with 0 when its output was closed](bug-33-write-exits-with-0-when-its-output-is-closed.md)
- [Bug 34: an unclosed quote swallowed the rest of a CSV file](bug-34-unclosed-quote-swallows-a-csv-file.md)
- [Bug 35: a file was read again after it was checked](bug-35-file-is-read-again-after-it-was-checked.md)
- [Bug 36: two `--replace`s mixed their files](bug-36-two-replacements-mix-their-files.md)
- [Bug 37: `write` dropped what was named twice](bug-37-names-given-twice-are-dropped.md)
- [Bug 38: `watch("a,b")` gave empty events](bug-38-watch-of-names-with-a-comma.md)
- [Bug 39: a database user could run code as the feed's user](bug-39-database-user-becomes-the-feed.md)
- [Bug 40: lasting errors of Postgres were retried for ever](bug-40-lasting-errors-of-postgres.md)
- [Bug 41: a standby feed stopped `VACUUM` and `CREATE INDEX CONCURRENTLY`](bug-41-standby-stops-vacuum.md)
- [Bug 42: an idle client never found gateways that had moved](bug-42-idle-client-never-finds-moved-gateways.md)
- [Bug 43: one row hangs a program for good](bug-43-a-row-hangs-a-program.md)
- [Bug 44: with workers, one hot key or `range` is a crash loop](bug-44-workers-ignore-memory-within-a-step.md)
- [Bug 45: with workers, a `range` runs on pairs of rows that never held together](bug-45-range-between-rows-that-never-held.md)
- [Bug 46: an evaluator waits for ever for a program that has been collected](bug-46-evaluator-waits-for-a-collected-program.md)
- [Bug 47: a failed program never tries again, if the rows that mend it were released early](bug-47-no-trial-after-early-rows.md)
- [Bug 48: evaluators kept every change of every public view while a tenant lagged](bug-48-public-versions-fill-the-evaluators.md)
- [Bug 49: while the floor was held, every cut stayed in memory](bug-49-every-cut-in-memory.md)
- [Bug 50: frequent restarts kept the floor from rising](bug-50-restarts-keep-the-floor-down.md)
- [Bug 51: a joined log host could not be replaced while the logs waited for it](bug-51-joined-log-host-cannot-be-replaced.md)
- [Bug 52: `trust-disk` missed a log server that had moved](bug-52-trust-disk-misses-a-moved-log-server.md)
- [Bug 53: No cut was taken after `trust-disk`, if a source had a backlog](bug-53-no-cuts-after-trust-disk.md)
- [Bug 54: The readers of a cut-off replica crashed again and again](bug-54-readers-of-a-cut-off-replica.md)
- [Bug 55: with one log host dead, however long, a restart of another stopped everything](bug-55-dead-log-host.md)
- [Bug 56: admitted writes overflowed the logs' disks](bug-56-admitted-writes-overflow-the-disk.md)
- [Bug 57: a held source filled the disk, and could not be released](bug-57-a-held-source-fills-the-disk.md)
- [Bug 58: a hold could never end](bug-58-a-hold-that-never-ends.md)
- [Bug 59: a leader whose fsync hung kept leading](bug-59-a-leader-whose-disk-hangs.md)
- [Bug 60: starts that failed filled the disk for good](bug-60-failed-starts-fill-the-disk.md)
- [Bug 61: an `apply` during an upgrade took down the hosts of the old version](bug-61-apply-during-an-upgrade.md)
- [Bug 62: a low `[quotas.default]` locked the operator out](bug-62-default-quota-locks-the-operator-out.md)
- [Bug 63: a full gateway ran out of files, and exited](bug-63-full-gateway-runs-out-of-files.md)
- [Bug 64: a port that another service had kept the whole host from restarting](bug-64-a-taken-port-kept-a-host-down.md)
- [Bug 65: a supervisor that had refused a catalog never asked that replica again](bug-65-refused-catalog-deafens-the-supervisor.md)
- [Bug 66: with a damaged `cluster.bin`, no node came back](bug-66-damaged-packed-catalog-keeps-nodes-down.md)
- [Bug 67: the drain of a host whose disk was full never returned](bug-67-drain-of-a-full-host.md)
- [Bug 68: workers abort 2^32 cuts after they have loaded](bug-68-workers-abort-after-four-billion-cuts.md)
- [Bug 69: a short query took an evaluator to gigabytes](bug-69-wide-answer-overshoots-the-quota.md)
- [Bug 70: the indexes of a public view were charged to nobody](bug-70-public-indexes-are-charged-to-nobody.md)
- [Bug 71: a tenant kept every row of a public view that it had looked up](bug-71-public-rows-pile-up-in-a-tenant.md)
- [Bug 72: one tenant's work froze the evaluator's own thread](bug-72-unmetered-work-on-the-shared-thread.md)
- [Bug 73: each `why` had the registry's leader send the whole catalog](bug-73-each-why-fetches-the-catalog.md)
- [Bug 74: one `why` took the examiner to gigabytes](bug-74-one-why-takes-gigabytes.md)
- [Bug 75: an expired token went on reading, and kept its streams](bug-75-expired-token-goes-on-reading.md)
- [Bug 76: a secret of two characters was accepted](bug-76-short-secret-is-accepted.md)
- [Bug 77: a key for encryption verified tokens, and a new key under an old id did not](bug-77-identity-providers-keys.md)
- [Bug 78: other tenants' runaways expired an acknowledged cursor](bug-78-runaways-expire-a-cursor.md)
- [Bug 79: a rebuild ended a healthy query](bug-79-rebuild-ends-a-healthy-query.md)
- [Bug 80: a restart fails a program that reports 2% of its `memory`](bug-80-restart-fails-a-healthy-program.md)
- [Bug 81: a lowered quota ended a query that never grew](bug-81-lowered-quota-ends-a-query.md)
- [Bug 82: garbage fails a program at 60% of its memory](bug-82-garbage-fails-a-program.md)
- [Bug 82: garbage ended a query at 40% of its quota](bug-82-garbage-ends-a-query.md)
- [Bug 83: `apply` removes a view that a query names in an unneeded rule](bug-83-view-in-an-unneeded-rule.md)
- [Bug 84: the floor overtook a reader that resumed from an acknowledged cursor](bug-84-the-floor-overtakes-a-resuming-reader.md)
- [Bug 85: a watch that waited for a failed program lost its cursor at a restart](bug-85-a-waiting-watch-loses-its-cursor.md)
- [Bug 86: the quota `history` expired an acknowledged cursor](bug-86-history-expires-an-acknowledged-cursor.md)
- [Bug 87: an acknowledgement within a gap replaced the good one](bug-87-an-acknowledgement-within-a-gap.md)
- [Bug 88: A held source began a second epoch at its release](bug-88-second-epoch-at-a-release.md)
- [Bug 89: symbols that no query needed ended a tenant's small queries](bug-89-symbols-end-small-queries.md)
- [Bug 90: the operator's evaluator kept every view that was ever queried](bug-90-operator-keeps-every-view.md)
- [Bug 91: a failing program stops its readers' unrelated queries](bug-91-failing-program-stops-other-queries.md)
- [Bug 92: a runaway rule comes into force untried behind a failed program, and a mending rule cannot be previewed](bug-92-untried-behind-a-failed-program.md)
- [Bug 93: a gateway that had missed a revision answered `400` to sound requests](bug-93-stale-gateway-answers-400.md)
- [Bug 94: a program's input is not held to its `memory`](bug-94-input-is-not-held-to-memory.md)
- [Bug 95: a quota `memory` of 8 EiB failed every query](bug-95-huge-memory-quota.md)
- [Bug 96: an acknowledgement that was in no cut yet got `410`](bug-96-an-acknowledgement-in-no-cut-yet.md)
- [Bug 97: `drain`, run again, returned before the log server had any data](bug-97-drain-run-again-returns-early.md)
- [Bug 98: after `restore`, `up` refused a network that was applied after the backup](bug-98-restore-refused-a-later-network.md)
- [Bug 99: the advice of an interrupted `rollback` undid it](bug-99-advice-of-a-rollback-undoes-it.md)
- [Bug 100: `--max-format` was lost when its host was down or drained](bug-100-max-format-is-lost.md)
- [Bug 101: a drain could leave two replicas of a log in one zone](bug-101-two-replicas-in-one-zone.md)
- [Bug 102: a retention after an `apply`, a host was refused the file that it had always run with](bug-102-own-network-file-refused.md)
- [Bug 103: after any move or change, `up` ignored an edited quota or `memory` in silence](bug-103-edited-settings-were-ignored.md)
- [Bug 104: a clock that was ahead for a moment set every lag to zero](bug-104-a-clock-that-was-ahead-hid-every-lag.md)
- [Bug 105: a gateway that could not serve said that it was ready](bug-105-a-gateway-that-could-not-serve-was-ready.md)
- [Bug 106: `nodes.json` stayed stale after one failed write](bug-106-list-of-nodes-stays-stale.md)
- [Bug 107: a retention after a restore, `after=acked` answered `409`](bug-107-acked-after-a-restore-is-409.md)
- [Bug 108: `why` does not always take the fewest steps](bug-108-why-takes-a-longer-way.md)
- [Bug 109: a `414` had no CORS header and no problem document](bug-109-bare-refusal-of-a-long-target.md)
- [Bug 110: small edges of the interface](bug-110-small-edges-of-the-interface.md)
- [Bug 111: one folder of an undone history made the replicas differ for good](bug-111-a-folder-of-an-undone-history.md)
- [Bug 112: the Rust client's `write_as_is` wrote twice](bug-112-write-as-is-retries-without-a-producer.md)
- [Bug 113: a new relation got the rows of one that a restore had undone](bug-113-relations-after-a-restored-registry.md)
- [Bug 114: rows became one where a table's key had a generated column](bug-114-generated-column-in-a-key.md)
- [Bug 115: a Kafka feed that had been away kept rows whose tombstones were gone](bug-115-kafka-missed-tombstones.md)
- [Bug 116: a Kafka partition that lost records and grew again was not noticed](bug-116-kafka-partition-lost-and-regrown.md)
- [Bug 117: a broker that was behind could hide a new partition or topic from the Kafka feed](bug-117-kafka-broker-with-stale-metadata.md)
- [Bug 118: one tenant's diffs outran the disk, and took an evaluator to 2 GiB](bug-118-diffs-outrun-the-disk.md)
- [Bug 119: a tenant's unread responses took a gateway to gigabytes](bug-119-unread-responses-outgrow-memory.md)
- [Bug 120: long requests took a gateway to 1 GiB](bug-120-long-heads-fill-a-gateway.md)
- [Bug 121: watches of thousands of queries froze the evaluator's own thread](bug-121-wide-watches-freeze-the-evaluator.md)
- [Bug 122: the indexes on a tenant's own views were charged to nobody](bug-122-indexes-of-own-views.md)
- [Bug 123: the texts of a tenant's queries were charged to nobody](bug-123-query-texts-are-charged-to-nobody.md)
- [Bug 124: a worker that had halted waited for ever for peers that had entered a gap](bug-124-halted-worker-waits-for-ever.md)
- [Bug 125: until format 7 was in force, a late request still undid a later one](bug-125-late-attempt-before-format-7.md)
- [Bug 126: a Postgres feed ran the functions in a table's indexes](bug-126-index-functions-run-as-the-feed.md)
- [Bug 127: the epoch after a restore named a position that was undone](bug-127-epoch-names-an-undone-position.md)
- [Bug 128: a disk that was lost just as a replica moved stopped the registry](bug-128-lost-disk-during-a-move-stops-the-registry.md)
- [Bug 129: a simulated client did not notice that its gateway had stopped](bug-129-a-simulated-client-sleeps-on.md)
- [Bug 130: the simulation ended a small query for its work](bug-130-small-query-ended-for-its-work.md)
- [Bug 131: a restore that was undone on two hosts lost both their folders](bug-131-a-restore-undone-on-two-hosts.md)
- [Bug 132: a tenant that was slow to reach an acknowledged cut lost the cursor](bug-132-a-slow-tenant-loses-its-cursor.md)
- [Bug 133: an `apply` waited for a host that could not save the catalog](bug-133-apply-waits-for-a-bad-disk.md)
- [Bug 134: a hung disk and one restart stopped a log](bug-134-a-hung-disk-and-one-restart.md)
- [Bug 135: a request that a deposed leader gave back timed out early](bug-135-a-returned-request-times-out-early.md)
- [Bug 136: a tenant that registered and deleted queries filled the logs' disks](bug-136-a-tenant-fills-the-logs-disks.md)
- [Bug 137: a source's small bodies were not bounded in a gateway's memory](bug-137-small-writes-in-a-gateways-memory.md)
- [Bug 138: a reload of Postgres's settings stopped a feed](bug-138-a-reload-of-postgres-stops-a-feed.md)
- [Bug 139: `cutwater write` waited for a full disk without a word](bug-139-a-load-waits-in-silence.md)
- [Bug 140: workers wait out a repeated trial though the bad row is gone](bug-140-workers-wait-out-a-repeated-trial.md)
- [Bug 141: the clients' producers wrote on top of a restored log](bug-141-producers-write-on-top-of-a-restore.md)
- [Bug 142: after a restore, a client confirmed a write that it had not made](bug-142-equal-write-confirmed-after-a-restore.md)
- [Bug 143: of an insert, a delete and an insert within one outage, the third was confirmed and dropped](bug-143-third-write-of-an-outage.md)
- [Bug 144: after a fork, a Python client gave one query's answer for another](bug-144-forked-python-client.md)
- [Bug 145: while the cluster was down, a feed kept Postgres from shutting down](bug-145-postgres-cannot-shut-down.md)
- [Bug 146: `options` in a connection string was ignored, and another schema's table was fed](bug-146-options-of-a-connection-string.md)
- [Bug 147: two Kafka keys that differed in a further field became one row](bug-147-two-kafka-keys-become-one.md)
- [Bug 148: hosts that could not work out version 0 stopped the cluster when the registry went back to it](bug-148-version-0-is-not-stored.md)
- [Bug 149: a source that was staged while a log server was down kept that from moving](bug-149-a-new-source-pins-a-dead-log-server.md)
- [Bug 150: a drain beside a hung disk stopped a source](bug-150-a-drain-beside-a-hung-disk.md)
- [Bug 151: a log server moved to a disk without room, and all writes were refused](bug-151-a-move-to-a-disk-without-room.md)
- [Bug 152: a follower whose syncs hung filled its disk with snapshots](bug-152-a-hung-disk-hoards-snapshots.md)
- [Bug 153: two sound replicas waited for an entry that only a hung leader's memory had](bug-153-a-hung-leader-and-two-restarts.md)
- [Bug 154: a feed whose machine died during a snapshot kept every other from taking over](bug-154-dead-feed-keeps-the-slot.md)
- [Bug 155: `cutwater answer` failed whenever the response took over 35 s](bug-155-long-answer-never-arrives.md)
- [Bug 156: the clients confirmed mistaken writes, as something else](bug-156-mistaken-writes-are-confirmed.md)
- [Bug 157: an abandoned attempt of `apply` brought rolled-back rules into force again](bug-157-late-apply-undoes-a-rollback.md)
- [Bug 158: with workers, a `sum` at 6% of its `memory` failed for good at a restart](bug-158-a-sum-on-workers-cannot-be-loaded.md)
- [Bug 159: with workers, a program at 88% of its `memory` never recovered from a bad row](bug-159-a-trial-on-workers-never-fits.md)
- [Bug 160: a preview refused a program with workers that `apply` took](bug-160-preview-of-a-program-with-workers.md)
- [Bug 161: one restore of some logs began two epochs](bug-161-one-restore-two-epochs.md)
- [Bug 162: an evaluator whose history was full never recovered](bug-162-full-evaluator-never-recovers.md)
- [Bug 163: a tenant in one long turn held the floor, and the slots of saves](bug-163-one-long-turn-holds-the-floor.md)
- [Bug 164: a preview called a healthy query broken](bug-164-preview-calls-a-healthy-query-broken.md)
- [Bug 165: the end of a gap ended a query that had not grown](bug-165-gap-end-ends-the-wrong-query.md)
- [Bug 166: a host that returned with an undone catalog served rows of the undone rules](bug-166-returning-host-runs-undone-rules.md)
- [Bug 167: replaced first hosts founded a second, empty cluster](bug-167-replaced-first-hosts-found-a-second-cluster.md)
- [Bug 168: a silent log server counted as caught up](bug-168-silent-log-server-counts-as-caught-up.md)
- [Bug 169: a second failure lost the cursors of those that waited](bug-169-second-failure-loses-the-cursor.md)
- [Bug 170: after the sources' logs were put back, the undone history was served for some seconds](bug-170-undone-history-is-served-for-seconds.md)
- [Bug 171: under a `ulimit` a program aborts again and again, and is never named](bug-171-a-program-aborts-under-a-ulimit.md)
- [Bug 172: a version that was staged at a runaway cut held the floor, and `status` named nobody](bug-172-a-staged-version-holds-the-floor-unnamed.md)
- [Bug 173: the retry of a `write` whose rows were an iterator emptied the relation](bug-173-retry-with-a-spent-iterator.md)
- [Bug 174: four documented metrics were never served](bug-174-four-metrics-were-never-served.md)
- [Bug 175: the quota `history` expires cursors within the retention](bug-175-history-expires-cursors-within-the-retention.md)
- [Bug 176: a host that had missed an `apply` stopped a source's writes while the cut log was down](bug-176-a-host-that-missed-an-apply-stops-writes.md)
- [Bug 177: one first host with its old disk and two with new ones ran a second cluster](bug-177-one-old-and-two-new-disks.md)
- [Bug 178: two replaced hosts ignored the one replica that was left](bug-178-replaced-hosts-ignore-the-last-replica.md)
- [Bug 179: a host that was replaced by `restore` never found a cluster whose log servers had moved](bug-179-host-replaced-by-restore.md)
- [Bug 180: a saved hold kept the floor for the old retention](bug-180-a-hold-outlasts-a-lower-retention.md)
- [Bug 181: TypeScript confirmed an equal `write` that it had dropped while the first was in flight](bug-181-an-attempt-in-flight.md)
- [Bug 182: more retries with spent rows emptied a relation](bug-182-more-retries-with-spent-rows.md)
- [Bug 183: TypeScript wrote an object with getters as no rows](bug-183-getters-are-written-as-no-rows.md)
- [Bug 184: one stray Kafka key stopped the feed for good](bug-184-a-stray-kafka-key.md)
- [Bug 185: the Postgres feed ignored three variables that protect a connection](bug-185-pgsslrootcert-is-ignored.md)
- [Bug 186: a passing `429` ended a watch that was resuming](bug-186-a-429-ends-a-resuming-watch.md)
- [Bug 187: a second backup made a slow one fail](bug-187-a-second-backup-ends-a-slow-one.md)
- [Bug 188: Counts of derivations wrap on workers](bug-188-counts-of-derivations-wrap-on-workers.md)
- [Bug 189: The reference misdescribed a witness of two aggregates](bug-189-a-witness-of-two-aggregates.md)
- [Bug 190: a TypeScript producer's own batch never arrived over a slow link](bug-190-a-batch-on-a-slow-link.md)
- [Bug 191: `cutwater write` confirmed lines that were JSON rows, and wrote nothing](bug-191-write-takes-a-row-for-a-transaction.md)
- [Bug 192: a tenant that had once skipped to the floor never caught up](bug-192-a-tenant-keeps-skipping.md)
- [Bug 193: one tenant's rebuild kept every gateway's `/readyz` at `503`](bug-193-a-rebuild-keeps-gateways-unready.md)
- [Bug 194: an overloaded program had writes refused only at a minute of lag](bug-194-overload-is-noticed-late.md)
- [Bug 195: a Postgres feed did not notice that its connections were lost in silence](bug-195-a-feed-misses-a-silent-loss.md)
- [Bug 196: Workers of two versions never loaded](bug-196-workers-of-two-versions-never-load.md)
- [Bug 197: A replaced host took the present network file for version 0](bug-197-a-replaced-host-takes-its-file-for-version-0.md)
- [Bug 198: Gateways went back to hosts that were drained and gone](bug-198-gateways-go-back-to-drained-hosts.md)
- [Bug 199: A source that was refused stopped backups](bug-199-a-refused-source-stops-backups.md)
- [Bug 200: An upgraded host that was replaced could not go back](bug-200-a-replaced-host-cannot-go-back.md)
- [Bug 201: sources that a restored registry had lost came back on other servers, and empty](bug-201-lost-sources-come-back-on-other-servers.md)
- [Bug 202: a drain or a backup dropped the sources that a restored registry had lost, and `follows` named the wrong one](bug-202-lost-sources-and-moves-backups-and-follows.md)
- [Bug 203: a Postgres feed began a large transaction anew for ever](bug-203-a-large-transaction-starts-over.md)
- [Bug 204: one bad row makes a program's process take nearly three times its `memory`](bug-204-a-runaway-takes-more-than-it-counts.md)
- [Bug 205: the end of a gap held an idle tenant to less than its highest quota](bug-205-idle-tenant-misses-its-highest-quota.md)
- [Bug 206: one checkpoint that was no string stopped a Python producer for good](bug-206-a-checkpoint-that-is-no-json.md)
- [Bug 207: an equal `write` was dropped though its checkpoint had been replaced](bug-207-an-equal-write-with-a-replaced-checkpoint.md)
- [Bug 208: a joined host that restarted waited 35 s for each gateway that hung](bug-208-a-joined-host-waits-for-hung-gateways.md)
- [Bug 209: a Kafka feed passed over committed records](bug-209-kafka-feed-passed-over-committed-records.md)
- [Bug 210: a cut had half of a Kafka transaction while a deposed leader still answered](bug-210-half-a-kafka-transaction-from-a-deposed-leader.md)
- [Bug 211: a Kafka feed exited if the brokers were away when it noticed a restore](bug-211-kafka-brokers-away-at-a-restore.md)
- [Bug 212: a passing `429` ended a feed](bug-212-a-429-ends-a-feed.md)
- [Bug 213: after a put-back to before two moves, the later hosts took the third replica](bug-213-later-hosts-take-a-put-back-replica.md)
- [Bug 214: a replaced host recorded its guess at version 0, and its log server stopped for good](bug-214-replaced-host-records-its-guess-at-version-0.md)
- [Bug 215: a log server wrote its host's undone catalog over the registry's](bug-215-undone-catalog-written-over-the-registrys.md)
- [Bug 216: a `range` was enumerated before the test that guards it](bug-216-a-range-is-enumerated-before-its-guard.md)
- [Bug 217: a bad Kafka record without a key left the earlier row in place](bug-217-a-bad-kafka-record-without-a-key.md)
- [Bug 218: a Postgres that ended while it checked the feed's password ended the feed](bug-218-postgres-ends-during-scram.md)
- [Bug 219: a cut log that is put back to before two moves never starts beside sources' servers that kept their folders](bug-219-a-put-back-cut-log-beside-later-sources.md)
- [Bug 220: a plain Kafka key and one in quotes became one row](bug-220-a-plain-kafka-key-and-one-in-quotes.md)
- [Bug 221: a watch gave up though its last diff was acknowledged](bug-221-watch-resumed-from-a-progress-cursor.md)
- [Bug 222: the commands ignored `--tenant` beside a token](bug-222-tenant-flag-beside-a-token.md)
- [Bug 223: a key without columns was listed as none, so a client confirmed a write that it dropped](bug-223-a-key-without-columns.md)
- [Bug 224: one write ended a query that fitted its quota before the cut and after it](bug-224-a-stratum-grows-before-another-shrinks.md)
- [Bug 225: a query was ended for the rows of a public view that it no longer searched for](bug-225-charged-for-a-key-that-it-leaves.md)
- [Bug 226: a watch gave a gateway only 7 s for its snapshot](bug-226-watch-gave-up-on-its-snapshot.md)
- [Bug 227: a restart or a small deletion ended longest paths that were far within their quotas](bug-227-longest-paths-keep-every-sweep.md)
- [Bug 228: the order of two recursive atoms decides whether a rule with an aggregate is refused](bug-228-order-of-atoms-decides-a-refusal.md)
- [Bug 229: a write's only request got `409` though it was written](bug-229-a-write-got-409-though-it-was-written.md)
- [Bug 230: a request ended because another gateway answered sooner](bug-230-a-request-ended-as-its-gateway-was-left.md)
- [Bug 231: a leader of another version forgot a drained host's `--max-format`](bug-231-a-drained-hold-is-forgotten-by-another-version.md)
- [Bug 232: what a public view gained was nobody's growth, so a bystander was ended](bug-232-what-a-public-view-gains-is-nobodys-growth.md)
- [Bug 233: a query was ended for an index that fitted, if the same cut freed the room](bug-233-an-index-is-judged-before-the-queries-run.md)
- [Bug 234: a restart ends a query for the size that a public view had once had](bug-234-copies-judge-an-index-at-different-cuts.md)
- [Bug 235: one `apply` came into force twice, and undid a `rollback`](bug-235-an-apply-that-its-gateway-sent-twice.md)
- [Bug 236: a feed left a relation out, as a gateway that was cut off listed the old ones](bug-236-a-stale-list-of-relations.md)
- [Bug 237: an acknowledgement got `404` though it had moved the cursors of its other queries](bug-237-an-acknowledgement-got-404-though-it-moved-cursors.md)
- [Bug 238: the quarantine agent kept an expired cursor until the next alarm](bug-238-the-agent-kept-an-expired-cursor.md)
- [Bug 239: a host that had joined, or was restored, did not start on a full disk](bug-239-a-joined-host-on-a-full-disk.md)
- [Bug 240: a backup with the secret failed if it took over an hour](bug-240-a-backup-ended-after-an-hour.md)
- [Bug 241: `cutwater watch --ack` ended when its tenant was at `connections` for a moment](bug-241-an-acknowledgement-at-the-quota-of-connections.md)
- [Bug 242: an edited `memory` stopped a cluster in which a host had been replaced with `--join`](bug-242-a-replacement-had-no-files.md)
- [Bug 243: a second put-back of the cut log made the sources' log servers panic](bug-243-a-second-put-back-panics-log-servers.md)
- [Bug 244: one evaluator dropped the gap answers that the other saved, and the floor stood still](bug-244-evaluators-drop-each-others-gap-answers.md)
- [Bug 245: a joined host keeps an old retention](bug-245-a-joined-host-keeps-an-old-retention.md)
- [Bug 246: the failure of a copy that had moved began a gap at a served cut](bug-246-a-copy-that-had-moved-began-a-gap.md)
- [Bug 247: Rust's `write_as_is` was `Refused` though it had written](bug-247-write-as-is-was-refused-though-written.md)
- [Bug 248: an old disk never caught up if its host had since been given another log server](bug-248-an-old-disk-whose-host-has-another-log-server.md)
- [Bug 249: an empty host began a second history with an old disk and a host that was left](bug-249-an-empty-host-joined-two-leftovers.md)
- [Bug 250: an old disk that has heard both hosts that were left takes itself for a put-back](bug-250-an-old-disk-takes-itself-for-a-put-back.md)
- [Bug 251: stalls of the cut log's leader keep a log server on a dead host](bug-251-stalls-keep-a-log-server-on-a-dead-host.md)
- [Bug 252: the floor and a gap's answers can wait for each other](bug-252-the-floor-and-a-gaps-answers-wait-for-each-other.md)
- [Bug 253: a replica whose disk hung spoiled the elections of the other two](bug-253-a-hung-disk-spoils-elections.md)
- [Bug 254: `status` called an evaluator healthy while it still rebuilt a large tenant](bug-254-healthy-while-rebuilding.md)
- [Bug 261: a server that has moved is no witness](bug-261-a-moved-server-is-no-witness.md)
- [Bug 270: a restart made a query younger than its cursors](bug-270-a-restart-makes-a-query-younger.md)
- [Bug 272: a folder that is swapped during a start](bug-272-a-folder-swapped-during-a-start.md)
- [Bug 274: a worker lacked a deadline](bug-274-a-worker-lacks-a-deadline.md)
- [Bug 278: a pair waits for a third that was briefly back](bug-278-a-pair-waits-for-a-third-that-was-briefly-back.md)
- [Bug 283: a refill kept missing its snapshot](bug-283-a-refill-misses-its-snapshot.md)
- [Bug 284: a late part ended another's transaction after a restore](bug-284-a-late-part-after-a-restore.md)
- [Bug 285: a stream lost its latest cuts when a second tenant failed](bug-285-a-stream-loses-its-tail.md)
- [Bug 286: after a rollback of an added column, a replay saw an empty view](bug-286-a-view-is-opened-too-late.md)
- [Bug 287: a query that failed while a tenant waited took earlier diffs with it](bug-287-a-failure-within-a-tenants-gap.md)
- [Bug 288: a rebuilt worker has an earlier gap, and its readers restart](bug-288-a-rebuilt-worker-has-an-earlier-gap.md)
- [Bug 290: a mended tenant waits again at a revision](bug-290-a-mended-tenant-waits-again.md)
- [Bug 289: an answer from before a burst of diffs was shared as the present one](bug-289-a-stale-answer-is-shared.md)
- [Bug 263: a zeroed end passed for a torn batch](bug-263-a-zeroed-end-passed-for-a-torn-batch.md)
- [Bug 291: the order of their runs chose which queries ended](bug-291-the-order-of-runs-chose-the-query-to-end.md)
- [Bug 256: copies from before an upgrade passed for sealed folders](bug-256-copies-from-before-an-upgrade.md)
- [Bug 282: a retry got another `history` than its write](bug-282-a-retry-with-another-history.md)
- [Bug 269: `recover` lost what three damaged replicas had between them](bug-269-three-damaged-replicas.md)
- [Bug 292: a checkpoint left a full segment open](bug-292-a-checkpoint-left-a-full-segment-open.md)
- [Bug 293: a constant was taken for a placeholder](bug-293-a-constant-taken-for-a-placeholder.md)
- [Bug 294: a pair that has gone back goes on without the third](bug-294-a-pair-that-has-gone-back.md)
- [Bug 295: hosts that had served later writes were no witnesses](bug-295-running-hosts-are-no-witnesses.md)
- [Bug 296: a gateway that had missed a revision ignored `alone`](bug-296-alone-at-an-old-gateway.md)
- [Bug 297: an overflow was lost between workers](bug-297-an-overflow-lost-between-workers.md)
- [Bug 298: a preview missed the deleted queries that are still charged](bug-298-a-preview-missed-deleted-queries.md)
- [Bug 299: a forgotten cut had today's columns](bug-299-columns-at-a-forgotten-cut.md)
- [Bug 300: a revoked token worked behind a partition](bug-300-revoked-behind-a-partition.md)
- [Bug 301: a gateway that returned from a pause served revoked tokens](bug-301-revoked-during-a-pause.md)
- [Bug 302: `recover` dropped every revocation](bug-302-recover-dropped-revocations.md)
- [Bug 303: a source's `meta` stops the Postgres sink](bug-303-meta-stops-a-sink.md)
- [Bug 304: deleting subscriptions stalled the log servers](bug-304-deleting-subscriptions-is-quadratic.md)
- [Bug 305: the streams of a subscription that grew escaped the quota](bug-305-streams-of-a-grown-subscription.md)
- [Bug 306: reading a large subscription got other tenants refused](bug-306-lookups-of-a-large-subscription.md)
- [Bug 307: the answer to an `ask` was rendered whole](bug-307-an-answer-was-rendered-whole.md)
- [Bug 308: a silent snapshot passes a held diff](bug-308-snapshot-passes-the-brake.md)
- [Bug 309: an unlogged table lacks rows while its cursor is current](bug-309-unlogged-sink-table.md)
- [Bug 310: the feed gives a generated column its default](bug-310-generated-column-default.md)
- [Bug 311: the table of changes gives a row that a query never had](bug-311-changes-of-a-replaced-query.md)
- [Bug 312: an export that printed nothing emptied a relation](bug-312-an-empty-export-empties-a-relation.md)
- [Bug 313: a doubtful line replaced a relation](bug-313-a-doubtful-line-replaces-a-relation.md)
- [Bug 314: broken UTF-16 made two rows one](bug-314-broken-utf-16.md)
- [Bug 315: a primary key stops the Postgres sink](bug-315-primary-key-stops-a-sink.md)
- [Bug 316: both sinks cut off a slow target](bug-316-slow-target-cut-off.md)
- [Bug 317: a sink looped on a query that a revision had broken](bug-317-columns-of-a-broken-query.md)
- [Bug 318: an ordinary trigger stops the Postgres sink](bug-318-trigger-stops-a-sink.md)
- [Bug 319: a webhook's standby resumes from an old `409`](bug-319-standby-remembers-a-conflict.md)
- [Bug 320: a sound majority waits for a pair](bug-320-a-sound-majority-waits-for-a-pair.md)
- [Bug 321: a tenant that was set aside never returned](bug-321-a-tenant-never-returns.md)
- [Bug 322: a snapshot was replaced while it loaded](bug-322-a-snapshot-was-replaced-while-it-loaded.md)
- [Bug 323: a released diff was held again](bug-323-a-released-diff-was-held-again.md)
- [Bug 324: a quiet subscription did not outlast a change of the secret](bug-324-a-quiet-subscription-did-not-outlast-a-change-of-the-secret.md)
- [Bug 325: another tenant's lag expired a subscription's cursor](bug-325-another-tenants-lag-expires-a-cursor.md)
- [Bug 326: a subscription's cursor did not outlast a program's failure](bug-326-a-subscriptions-cursor-did-not-outlast-a-programs-failure.md)
- [Bug 327: a subscription took an acknowledgement that it could not serve](bug-327-a-subscription-is-acknowledged-in-a-gap.md)
- [Bug 328: a gateway that lacked a revision stayed ready](bug-328-ready-without-a-revision.md)
- [Bug 329: one batch passed `alone_backlog` many times over](bug-329-one-batch-beyond-the-backlog.md)
- [Bug 330: `recover` dropped the network to roll back to](bug-330-recover-dropped-the-previous-network.md)
- [Bug 331: snapshots from a running set's last second went unnoticed](bug-331-snapshots-from-the-last-second.md)
- [Bug 332: short attempts hid a deadlock](bug-332-short-attempts-hid-a-deadlock.md)
- [Bug 333: readers exited when a stream lacked what comes next](bug-333-readers-exit-when-a-stream-lacks-what-comes-next.md)
- [Bug 334: tenants that failed a program stopped the others too](bug-334-bystanders-are-stopped.md)
- [Bug 335: what exports leave beside their values became rows](bug-335-files-are-misread.md)
- [Bug 340: a reader that had lost its lease got a new one](bug-340-a-lost-lease-is-taken-anew.md)
- [Bug 341: a Kafka source had a state that its topic never had](bug-341-a-commit-after-a-compacted-gap.md)
- [Bug 342: the Kafka feed ignored `alone`](bug-342-the-kafka-feed-ignores-alone.md)
- [Bug 343: a first `--null` did not bring back skipped Kafka records](bug-343-a-first-null-takes-no-snapshot.md)
- [Bug 344: a quota that was lowered at a restart ended queries](bug-344-a-quota-lowered-at-a-restart.md)
- [Bug 345: a memory that was lowered at a restart voided a cursor](bug-345-a-memory-that-was-lowered-at-a-restart-voided-a-cursor.md)
- [Bug 346: reshard switched to evaluators that were loading](bug-346-reshard-switched-to-evaluators-that-were-loading.md)
- [Bug 347: a host was stoppable though the others were cut apart](bug-347-a-host-was-stoppable-though-the-others-were-cut-apart.md)
- [Bug 348: one expired certificate ended clients for good](bug-348-one-expired-certificate.md)
- [Bug 349: `revoke` spares a token whose issuer's clock is ahead](bug-349-a-token-from-a-clock-that-is-ahead.md)
- [Bug 350: the first k of a group that a constant names were quadratic in a query](bug-350-a-rank-in-a-constant-group.md)
- [Bug 351: a limit on a count plus a constant is quadratic](bug-351-a-rank-plus-a-constant.md)
- [Bug 352: an interval with a computed bound was scanned](bug-352-an-interval-with-a-computed-bound.md)
- [Bug 353: `unchanged_since` was ignored beside `Last-Event-ID`](bug-353-unchanged-since-beside-last-event-id.md)
- [Bug 354: a replaced host without nodes could not join the cluster that waited for it](bug-354-a-replaced-host-without-nodes.md)
- [Bug 355: one restart during a move waited for the dead host](bug-355-a-restart-during-a-move.md)
- [Bug 356: a witness that no folder names](bug-356-a-witness-that-no-folder-names.md)
- [Bug 357: a client dropped the events that it had not read yet](bug-357-a-client-dropped-unread-events.md)
- [Bug 358: a gateway that was frozen with its clocks serves revoked tokens](bug-358-frozen-with-its-clocks.md)
- [Bug 359: a long response went on after `revoke`](bug-359-a-long-response-outlasted-revoke.md)
- [Bug 360: a standby's `--resnapshot` passes a later held diff](bug-360-standby-keeps-resnapshot.md)
- [Bug 361: a refused acknowledgement ends a Rust reader's stream](bug-361-refused-acknowledgement-ends-a-stream.md)
- [Bug 362: a proxy's `429` ends a feed or a sink](bug-362-proxys-429.md)
- [Bug 363: a sink without a password tries for ever](bug-363-sink-without-a-password.md)
- [Bug 364: a running sink writes a deleted cursor back](bug-364-deleted-cursor-returns.md)
- [Bug 365: a trigger makes a table differ from its answer in silence](bug-365-trigger-changes-rows.md)
- [Bug 366: the example's receiver keeps the ports of a removed query](bug-366-example-ignores-removed.md)
- [Bug 367: a running feed keeps a default after the table has gained that column](bug-367-table-gains-a-defaulted-column.md)
- [Bug 368: a table that is dropped under a running sink stops it](bug-368-dropped-table-stops-a-sink.md)
- [Bug 369: a row that names no tenant stopped all tenants](bug-369-a-row-of-no-tenant-stops-all.md)
- [Bug 370: a program took 2.7 times its `memory` as it failed](bug-370-a-lone-copy-takes-too-much-memory.md)
- [Bug 371: a runaway's trial kept other tenants from returning](bug-371-a-runaways-trial-keeps-others-waiting.md)
- [Bug 372: a program that waits for more memory kept its hosts from being stoppable](bug-372-a-starved-program-keeps-hosts-from-stopping.md)
- [Bug 373: a revision that failed for a tenant was refused only at its timeout](bug-373-a-revision-that-fails-for-a-tenant-is-not-refused.md)
- [Bug 375: a false warning of lost entries](bug-375-a-false-warning-of-lost-entries.md)
- [Bug 376: `drain` gave up in an outage](bug-376-drain-gave-up-in-an-outage.md)
- [Bug 377: both copies of a new node were on one host](bug-377-both-copies-of-a-new-node-on-one-host.md)
- [Bug 380: a recovery reported deleted queries](bug-380-a-recovery-reports-deleted-queries.md)
- [Bug 381: a subscription's acknowledgements escaped its tenant's share of the disk](bug-381-a-subscriptions-acknowledgements-escape-the-share-of-the-disk.md)
- [Bug 386: a preview counted from within a gap that had moved back](bug-386-a-preview-missed-a-gap-that-moved-back.md)
- [Bug 387: the files of a source called `names` were taken for the server's own](bug-387-a-source-called-names-was-not-parked.md)
- [Bug 393: a partial cursor's gap answers were dropped early](bug-393-a-partial-cursors-gap-answers-were-dropped-early.md)
- [Bug 394: a failed query voided a subscription's partial cursor](bug-394-a-failed-query-voided-a-partial-cursor.md)
- [Bug 395: a failure below the floor began a gap at a served cut](bug-395-a-failure-below-the-floor-began-a-gap.md)
- [Bug 396: two copies saved unlike answers as one](bug-396-two-copies-saved-unlike-answers-as-one.md)
- [Bug 397: a tenure went back with the clock](bug-397-a-tenure-went-back-with-the-clock.md)
- [Bug 398: a copy that had moved served the cuts of a gap](bug-398-a-moved-copy-served-the-cuts-of-a-gap.md)
- [Bug 399: the simulation's spare hosts kept a wrong name](bug-399-the-simulations-spare-hosts-kept-a-wrong-name.md)
- [Bug 403: a user's index makes a sink's large diff quadratic](bug-403-a-users-index-makes-a-sinks-diff-quadratic.md)
- [Bug 404: the table that a sink makes after a rename has no index](bug-404-a-table-made-after-a-rename-has-no-index.md)
- [Bug 405: a new table of changes does not add up](bug-405-a-new-table-of-changes-does-not-add-up.md)
- [Bug 406: a webhook's standby gives up without asking its receiver](bug-406-a-webhooks-standby-gives-up-unasked.md)
- [Bug 407: a running Postgres feed stopped at its next reconnection after a column was added](bug-407-a-feed-stops-after-an-added-column.md)
- [Bug 408: one character that UTF-8 lacks stopped a Postgres feed for good](bug-408-a-character-without-utf-8.md)
- [Bug 409: `--header` let an error page or a repeated header replace a relation](bug-409-header-turned-checks-off.md)
- [Bug 410: a sink exits when its own tables are dropped](bug-410-a-sink-exits-when-its-own-tables-are-dropped.md)
- [Bug 411: two readers took the lease from each other while they decoded a large diff](bug-411-decoding-lets-a-lease-lapse.md)
- [Bug 412: a broken TLS handshake counts as a wrong login](bug-412-a-broken-handshake-counts-as-a-wrong-login.md)
- [Bug 413: a sink changes the plans of the user's triggers](bug-413-a-sink-changes-the-plans-of-triggers.md)
- [Bug 414: a proxy's `429` ended a standby in Python and TypeScript](bug-414-proxys-429-ends-a-standby.md)
- [Bug 415: `--replace` split the output of `psql -At` at a comma](bug-415-a-bar-or-a-comma.md)
- [Bug 416: a Rust reader asked only one gateway about its lapsed lease](bug-416-a-lapsed-lease-at-one-gateway.md)
- [Bug 417: writes that no cut had named were lost in silence](bug-417-writes-that-no-cut-names.md)
- [Bug 418: a machine whose join had failed stopped the next restart](bug-418-a-failed-join.md)
- [Bug 419: `ask` at an earlier revision was refused](bug-419-ask-at-an-earlier-revision.md)
- [Bug 420: `recover` ignored what its own host knew](bug-420-recover-ignored-its-own-host.md)
- [Bug 421: a refused relation returned with `recover`](bug-421-a-refused-relation-returned.md)
- [Bug 422: SIGTERM leaves a sink's target ahead of its acknowledged cursor](bug-422-sigterm-leaves-a-target-ahead.md)
- [Bug 423: a sink does not acknowledge the cursor that it finds](bug-423-a-found-cursor-is-not-acknowledged.md)
- [Bug 426: a Rust reader handed out an event that had ended after its lease](bug-426-an-event-ends-after-its-lease.md)
- [Bug 427: a Postgres feed that was cut off from the cluster kept the slot from its standby](bug-427-a-cut-off-feed-keeps-the-slot.md)
- [Bug 428: a field beside Debezium's envelope made a plain row of it](bug-428-a-field-beside-debeziums-envelope.md)
- [Bug 429: a header with `done` was refused as a misspelling of `zone`](bug-429-a-similar-name-in-a-header.md)
- [Bug 430: progress ended a wait that went on](bug-430-progress-ended-a-wait.md)
- [Bug 431: a witness that has told nobody, and stays down](bug-431-a-witness-that-has-told-nobody.md)
- [Bug 432: `reseal` failed on a host without log servers](bug-432-reseal-on-a-host-without-log-servers.md)
- [Bug 434: a preview lacked a query that had just been registered](bug-434-a-preview-lacked-a-new-query.md)
- [Bug 435: a plain Kafka record was taken for a delete or a truncation](bug-435-a-plain-record-is-taken-for-a-delete.md)
- [Bug 436: in an outage, two feeds let Postgres refuse the application's updates](bug-436-two-feeds-leave-their-database-unprotected.md)
- [Bug 437: `--replace` refused what `cutwater show` had printed](bug-437-saved-facts-are-refused.md)
- [Bug 438: TypeScript could not read a row with millions of escapes](bug-438-many-escapes-overflow-typescripts-stack.md)
- [Bug 439: two keys of Postgres become one in UTF-8](bug-439-two-keys-become-one-in-utf-8.md)
- [Bug 440: `suppose` omitted a query that had broken since its cursor](bug-440-suppose-omits-a-broken-query.md)
- [Bug 441: a runaway during a trial stopped all tenants](bug-441-a-runaway-during-a-trial.md)
- [Bug 442: a tenant that had returned kept its longer turn](bug-442-a-returned-tenant-keeps-a-long-turn.md)
- [Bug 443: a gateway withheld its own metrics while it heard no cuts](bug-443-metrics-withheld-without-cuts.md)
- [Bug 444: a returning tenant failed the next program for all](bug-444-a-returning-tenant-failed-a-program-for-all.md)
- [Bug 445: arithmetic with a common relation counted as mixing tenants](bug-445-arithmetic-with-a-common-relation-mixes-tenants.md)
- [Bug 446: an aggregate without the tenant in its braces counted as mixing tenants](bug-446-an-aggregate-over-a-range-mixes-tenants.md)
- [Bug 447: a reader that waited for a starved program held up the restarts](bug-447-a-waiting-reader-holds-up-a-restart.md)
- [Bug 448: a restarted copy followed a runaway, and all tenants waited](bug-448-a-restarted-copy-follows-a-runaway.md)
- [Bug 450: a runaway at the cut of another tenant's return had no turn](bug-450-a-runaway-at-the-cut-of-a-return.md)
- [Bug 451: a runaway that every copy replays has no turn](bug-451-a-runaway-that-every-copy-replays.md)
- [Bug 453: a later write erased a witness's note](bug-453-a-later-write-erased-a-note.md)
- [Bug 454: a roll call under an old catalog passed over a source](bug-454-a-roll-call-under-an-old-catalog.md)
- [Bug 455: `recover` ignored the witnesses' notes](bug-455-recover-ignored-the-witnesses.md)
- [Bug 456: `recover` took a busy server's folder for damaged](bug-456-a-busy-folder-passed-for-damaged.md)
- [Bug 457: many small deletes by key were all in memory](bug-457-many-small-deletes-by-key.md)
- [Bug 458: the cut log's servers forgot the writes that they were told of](bug-458-told-writes-were-only-in-memory.md)
- [Bug 459: `recover` missed a repair after a refill](bug-459-recover-missed-a-repair.md)
- [Bug 465: an acknowledged cursor stood for one with other tenants behind](bug-465-a-cursor-stood-for-one-with-others-behind.md)
- [Bug 466: a released cut held the floor for ever, or not at all](bug-466-a-released-cut-and-the-floor.md)
- [Bug 475: two tenants were one to the Postgres sink](bug-475-two-tenants-are-one-to-the-sink.md)
- [Bug 476: a trimmed table of changes showed a deleted row as present](bug-476-a-lone-delete-counts-as-present.md)
- [Bug 477: a running Kafka feed took an added column after a restore](bug-477-a-kafka-feed-takes-an-added-column.md)
- [Bug 478: `write --meta` changed a `meta`](bug-478-the-command-line-changes-a-meta.md)
- [Bug 479: a pipelined write behind a refused one got `409`](bug-479-a-conflict-behind-a-refused-write.md)
- [Bug 480: a Postgres feed exited at the start of a snapshot](bug-480-a-slots-snapshot-ends-before-it-begins.md)
- [Bug 487: a Python subscriber stopped acknowledging](bug-487-a-python-subscriber-stops-acknowledging.md)
- [Bug 488: a webhook's restored receiver waited for the next diff](bug-488-a-restored-receiver-waits-for-a-diff.md)
- [Bug 489: on a slow link, clients neither wrote nor acknowledged](bug-489-a-slow-link-gets-no-write-through.md)
- [Bug 490: `revoke` failed while a disk was low](bug-490-revoke-fails-on-a-low-disk.md)
- [Bug 491: a revoked operator's token passed for a new one](bug-491-a-revoked-token-passes-for-a-new-one.md)
- [Bug 492: `revoke` locked its subject out after a clock had been ahead](bug-492-revoke-locks-a-subject-out.md)
- [Bug 493: `apply` put a new program on dead hosts](bug-493-a-new-program-on-dead-hosts.md)
- [Bug 494: the clock of `recover` became the cluster's time](bug-494-recover-sets-the-time.md)
- [Bug 495: a `range` made a row count twice](bug-495-a-range-counts-a-row-twice.md)
- [Bug 496: closing a client dropped acknowledgements](bug-496-closing-drops-acknowledgements.md)
- [Bug 497: `scale` removed the only live gateway](bug-497-scale-removes-the-live-gateway.md)
- [Bug 498: `show` printed a symbol that was read back as another](bug-498-show-prints-a-byte-order-mark.md)
- [Bug 499: `cutwater write` rounds the numbers of a `meta`](bug-499-write-rounds-a-meta.md)
- [Bug 500: a `null` claim confined a token](bug-500-a-null-claim-confines-a-token.md)
- [Bug 501: a host refused its network too soon](bug-501-a-host-refuses-its-network-too-soon.md)
- [Bug 502: an answer that was cut off ended a call](bug-502-an-answer-that-is-cut-off.md)
- [Bug 509: a retry with its `meta` in another order got `409`](bug-509-a-retry-with-its-meta-in-another-order.md)
- [Bug 510: a replacement by the same rows counted as a change](bug-510-an-equal-replacement-counts-as-a-change.md)
- [Bug 511: changes that row-level security hid were recorded twice](bug-511-hidden-changes-are-recorded-twice.md)
- [Bug 512: a sink wrote changes from before the first partition](bug-512-changes-before-the-first-partition.md)
- [Bug 513: a fetch could join the pieces of two saved answers](bug-513-pieces-of-two-saved-answers.md)
- [Bug 514: `recover` reported losses of a sound, busy cluster](bug-514-recover-reports-losses-of-a-busy-cluster.md)
- [Bug 515: a host failed its probes while its gateway took writes](bug-515-writes-crowd-out-the-probes.md)
- [Bug 516: a feed trusted a short page of the log](bug-516-a-feed-trusted-a-short-page.md)
- [Bug 517: `recover` took a starting server for one that serves](bug-517-recover-trusted-a-starting-server.md)
- [Bug 518: `status --json` exited with 0 while the cluster waited](bug-518-status-json-hid-a-wait.md)
- [Bug 519: a TypeScript reader with slow tokens never acknowledged](bug-519-slow-tokens-stopped-acknowledgements.md)
- [Bug 520: `recover` skipped the longest records of a damaged write-ahead log](bug-520-recover-skipped-long-records.md)
- [Bug 521: a diff that is released beyond the retention cannot be acknowledged](bug-521-a-diff-released-beyond-the-retention.md)
- [Bug 522: one reader's later hold hides another's earlier one](bug-522-a-later-hold-hides-an-earlier-one.md)
- [Bug 525: a fast gateway without a lease served a token that outlasted `revoke`](bug-525-an-early-token-without-a-lease.md)
- [Bug 526: nothing named the paused `up` that held up an `apply`](bug-526-nothing-named-a-paused-supervisor.md)
- [Bug 527: `status` gave the wrong advice for a full disk](bug-527-wrong-advice-for-a-full-disk.md)
- [Bug 528: a queued cut made fresh tokens seem early](bug-528-a-queued-cut-makes-tokens-early.md)
- [Bug 535: `revoke` printed only the last refusal](bug-535-revoke-prints-the-last-refusal.md)
- [Bug 545: a running feed merged transactions after its source had become `alone`](bug-545-a-running-feed-missed-alone.md)
- [Bug 546: a confirmed heartbeat was forgotten](bug-546-a-confirmed-heartbeat-was-forgotten.md)
- [Bug 547: a refused heartbeat made its source stale](bug-547-a-refused-heartbeat-counted.md)
- [Bug 548: a drain of the only gateway's host lost every client](bug-548-a-drain-of-the-only-gateway.md)
- [Bug 549: a trimmed partial cursor could not be acknowledged](bug-549-a-trimmed-partial-cursor.md)
- [Bug 550: a refused reader took a lease](bug-550-a-refused-reader-takes-a-lease.md)
- [Bug 551: a `meta` of 0.6.0 is beyond a double's range](bug-551-an-old-meta-beyond-a-double.md)
- [Bug 552: a merged diff left a stale row](bug-552-a-merged-diff-left-a-stale-row.md)
- [Bug 553: Debezium's placeholder became a value](bug-553-debeziums-placeholder-became-a-value.md)
- [Bug 554: a small event was not flushed](bug-554-a-small-event-was-not-flushed.md)
- [Bug 555: a backup replaced its destination](bug-555-a-backup-replaced-its-destination.md)
- [Bug 556: the table of changes hid a gap](bug-556-the-table-of-changes-hid-a-gap.md)
- [Bug 557: an apply dropped facts unasked](bug-557-an-apply-dropped-facts.md)
- [Bug 558: the console's Replace lost a query's subscriptions, and a stalled answer looked live](bug-558-replacing-a-query.md)
- [Bug 559: an accepted apply kept hosts from restarting](bug-559-an-apply-kept-hosts-from-restarting.md)
- [Bugs 560 to 565: sinks and other people's software](bugs-560-to-565-ordinary-receivers.md)
- [Bug 566: providers' keys with a leading zero or padding were refused](bug-566-keys-as-providers-write-them.md)
- [Bug 567: a closed pipe aborted a command](bug-567-a-closed-pipe-aborted-a-command.md)
- [Bug 568: a partial replay skipped diffs once a query had failed](bug-568-a-partial-replay-skipped-diffs.md)
- [Bug 569: a failed trial that nothing judged](bug-569-a-failed-trial-that-nothing-judged.md)
- [Bug 580: a wait was archived too late](bug-580-a-wait-was-archived-too-late.md)
- [Bug 615: a deletion changed an earlier verdict](bug-615-a-deletion-changed-an-earlier-verdict.md)
- [Bug 640: a revision that was staged before a repair](bug-640-a-revision-staged-before-a-repair.md)
- [Bug 641: messages in a backup](bug-641-messages-in-a-backup.md)
- [Bug 650: one tenant's runaway was charged to nobody](bug-650-a-merged-diff-without-a-reason.md)
- [Bug 651: a slow gateway sent a busy reader away](bug-651-a-slow-gateway-sent-a-busy-reader-away.md)
- [Bug 700: killed nodes kept `up` from starting](bug-700-killed-nodes-kept-up-from-starting.md)
- [Bug 721: a preview forgot a gap that had ended](bug-721-a-preview-forgot-a-gap-that-had-ended.md)
- [Bug 722: a query that had waited first seemed to have grown most](bug-722-a-query-that-waited-first-seemed-to-have-grown.md)
- [Bug 761: a preview missed a young query while the floor passed a gap](bug-761-a-preview-while-the-floor-passed.md)
- [Bug 770: a query that was out of its subscription left no gap](bug-770-a-query-out-of-its-subscription.md)
- [Bug 850: `status` passed though a source had no quorum](bug-850-status-passed-without-a-sources-quorum.md)
- [Bug 851: `status` hid a full disk](bug-851-status-hid-a-full-disk.md)
- [Bug 860: one row decided whether a large step was quadratic](bug-860-a-tie-of-late-tables.md)
- [Bug 900: a corrupt count outlasted restarts](../audits.md)
- [Bug 940: the console called a held cluster healthy](bug-940-the-console-called-a-held-cluster-healthy.md)
- [Bug 930: the Rust client took a refusal that was cut off for a proxy's](bug-930-a-refusal-that-was-cut-off.md)
- [Bug 910: a fork serves cuts that a verdict then voids](bug-910-a-fork-serves-cuts-that-a-verdict-voids.md)
- [The Go client sent a value's own text unchecked](go-sent-marshaled-text-unchecked.md)
- [Bug 1001: a forgotten producer passed for a new one](bug-1001-a-forgotten-producer-passed-for-a-new-one.md)
- [Bug 1002: half a transaction in a partial subscription](bug-1002-half-a-transaction-in-a-partial-subscription.md)
- [Bug 1003: a webhook got half a cut unasked](bug-1003-a-webhook-got-half-a-cut-unasked.md)
- [Bug 1004: all subscriptions had one `webhook-id` at a cut](bug-1004-one-webhook-id-for-all-subscriptions.md)
- [Bug 1005: after a replay and a takeover, new diffs had old ids](bug-1005-old-ids-after-a-takeover.md)
- [Bug 1006: an `ask` was stale after a revision](bug-1006-a-stale-ask-after-a-revision.md)
- [Bug 1007: a refused replacement held its source](bug-1007-a-refused-replacement-held-its-source.md)
- [Bug 1008: a producer was known by a weak hash of its name](bug-1008-a-producer-was-known-by-a-weak-hash.md)
- [Bug 1009: a gateway that had slept gave the rows of a closed view](bug-1009-a-closed-view-at-a-gateway-that-slept.md)
- [Bug 1010: a gateway that had slept let a tenant read a closed source](bug-1010-a-closed-source-at-a-gateway-that-slept.md)
- [Bug 1011: `why` showed a relation that was no longer public](bug-1011-why-showed-a-closed-relation.md)
- [Bug 1012: `revoke` spared a token if gateways differed on a provider's clock](bug-1012-gateways-differed-on-a-providers-clock.md)
- [Bug 1013: a part that the store refused with `409` counted as stored](bug-1013-a-refused-part-counted-as-stored.md)
- [Bug 1014: a backup was named though its parts lay under a mount](bug-1014-a-backup-was-named-without-its-parts.md)
- [Bug 1015: archiving stopped after a clock was set back, and the lag read 0](bug-1015-archiving-stopped-after-a-clock-was-set-back.md)
- [Bug 1016: a clock that was ahead for a moment ended the hold for an archive](bug-1016-a-clock-that-was-ahead-ended-the-hold.md)
- [Bug 1017: a restart of a host ended the hold for an archive](bug-1017-a-restart-ended-the-hold.md)
- [Bug 1018: `restore --at` fell short of its time without a word](bug-1018-a-restore-fell-short-of-its-time.md)
- [Bug 1019: a restored cluster was said to have lost writes](bug-1019-a-restored-cluster-was-said-to-have-lost-writes.md)
- [Bug 1020: no source was stale after a clock was set back](bug-1020-no-source-was-stale-after-a-clock-was-set-back.md)
- [Bug 1021: a read ignored its argument in an aggregate's target](bug-1021-a-parameter-in-a-target.md)
- [Bug 1022: `. param` hid a query's parameters, and `why` killed the examiners](bug-1022-a-spaced-param.md)
- [Bug 1023: a negated generator derived a row for a malformed value](bug-1023-a-negated-generator.md)
- [Bug 1024: `coalesce` lost a row for an empty fallback that it did not need](bug-1024-an-empty-fallback.md)
- [Bug 1025: a fallback that was not needed failed a rule, or tripled a sum](bug-1025-a-fallback-with-effects.md)
- [Bug 1026: `coalesce` did not pass over a sum that overflowed](bug-1026-coalesce-of-a-sum.md)
- [Bug 1027: a generator in the target of a sum counted equal elements apart](bug-1027-equal-elements-in-a-target.md)
- [Bug 1028: a tag whose key has a `/` vanished uncounted](bug-1028-a-key-with-a-slash.md)
- [Bug 1029: an empty table of changes got no gap](bug-1029-no-gap-in-an-empty-table.md)
- [Bug 1030: a query that left unrecorded got no gap](bug-1030-no-gap-for-a-query-that-left.md)
- [Bug 1031: decimals within arrays and structs stayed in base 64](bug-1031-nested-decimals-stayed-in-base-64.md)
- [Bug 1032: clients and commands rounded long numbers](bug-1032-clients-rounded-long-numbers.md)
- [Bug 1033: `eval` and `test` ignored a time's offset](bug-1033-eval-ignored-an-offset.md)
- [Bug 1034: an explanation that was cut off denied rows that exist](bug-1034-a-cut-off-denied-rows.md)
- [Bug 1035: `why --absent` blamed a delete that changed nothing](bug-1035-the-wrong-delete-was-blamed.md)
- [Bug 1036: `why --absent` gave a generator over a missing array the value 0](bug-1036-a-generator-with-the-value-0.md)
- [Bug 1037: the AWS example failed on ordinary accounts](bug-1037-the-aws-example-failed-on-ordinary-accounts.md)
- [Bug 1038: the console showed a read's rows under other arguments](bug-1038-a-reads-rows-under-other-arguments.md)
- [Bug 1039: a large delete killed the log servers](bug-1039-a-large-delete-killed-the-log-servers.md)
- [Bug 1040: a storm killed a shard for good](bug-1040-a-storm-killed-a-shard-for-good.md)
- [Bug 1041: small deletes read a large row again and again](bug-1041-small-deletes-read-large-rows.md)
- [Bug 1042: each `clear` read its whole group](bug-1042-each-clear-read-its-whole-group.md)
- [Bug 1043: slow reads filled the disk](bug-1043-slow-reads-filled-the-disk.md)
- [Bug 1044: preparing a query was not metered](bug-1044-preparing-a-query-was-not-metered.md)
- [Bug 1045: an audit held its whole input](bug-1045-an-audit-held-its-whole-input.md)
- [Bug 1046: two readers of large snapshots evicted each other for ever](bug-1046-large-snapshots-evicted-each-other.md)
- [Bug 1047: deadlines belonged to nobody](bug-1047-deadlines-belonged-to-nobody.md)
- [Bug 1048: `status` kept the first cause of a tenant's wait](bug-1048-status-kept-the-first-cause.md)
- [Bug 1049: a document was parsed again for each row that joined it](bug-1049-a-document-was-parsed-for-each-row.md)
- [Bug 1050: an array's elements were paired with every row of the tenant](bug-1050-elements-were-paired-with-every-row.md)
- [Bug 1051: `changes` stopped at a query's overflow, and followed a runaway without a limit](bug-1051-changes-stopped-at-a-querys-failure.md)
- [Bug 1052: a read with a long key escaped its work](bug-1052-a-read-escaped-its-work.md)
- [Bug 1053: a slow tenant held the floor for twice `tenant_lag`](bug-1053-a-slow-tenant-held-the-floor-twice.md)
- [Bug 1054: the rows of a removed relation counted against `facts` for ever](bug-1054-dropped-rows-count-against-facts.md)
- [Bug 1055: log servers ran out of open files](bug-1055-log-servers-ran-out-of-open-files.md)
- [Bug 1056: a hundred views of sixty sources never served](bug-1056-a-hundred-views-of-sixty-sources-never-served.md)
- [Bug 1057: a cut cost an evaluator the square of the views](bug-1057-a-cut-cost-the-square-of-the-views.md)
- [Bug 1058: a cold start took no cut while producers wrote](bug-1058-a-cold-start-took-no-cut-while-producers-wrote.md)
- [Bug 1059: a restart was quadratic in the sources](bug-1059-a-restart-was-quadratic-in-the-sources.md)
- [Bug 1060: a new log stalled all diffs of its servers](bug-1060-a-new-log-stalled-all-diffs-of-its-servers.md)
- [Bug 1061: a note named the mate that died (open on three hosts)](bug-1061-a-note-named-the-mate-that-died.md)
- [Bug 1062: the end of any move of logs voided a note](bug-1062-any-move-voided-a-note.md)
- [Bug 1063: a start that was cut short lost its note](bug-1063-a-start-outdated-its-note.md)
- [Bug 1064: a log server kept a mark of damage from before it had logs](bug-1064-stale-mark-of-damage.md)
- [Bug 1065: a new set of log servers never left a dead host](bug-1065-a-new-set-never-left-a-dead-host.md)
- [Bug 1066: a host with `--no-logs` held up a drain, and a retired one a scaling](bug-1066-a-host-without-logs-held-up-a-drain.md)
- [Bug 1067: a hung log server waited for its own host](bug-1067-a-hung-log-server-waited-for-its-own-host.md)
- [Bug 1068: logs could not move after a `recover`](bug-1068-logs-could-not-move-after-a-recover.md)
- [Bug 1069: a slow link passed for damage](bug-1069-a-slow-link-passed-for-damage.md)
- [Bug 1070: a restore from afar lost every race for the next record](bug-1070-a-far-restore-lost-every-race.md)
- [Bug 1071: a folder's marker passed for a record](bug-1071-a-folder-marker-passed-for-a-record.md)
- [Bug 1072: a restore by root locked the archiver out of its folder](bug-1072-a-restore-by-root-locked-the-archiver-out.md)
- [Bug 1073: an archive on a full disk was never pruned](bug-1073-a-full-archive-was-never-pruned.md)
- [Bug 1074: what a killed archiver was writing outlasted `--keep`](bug-1074-staged-files-outlasted-keep.md)
- [Bug 1075: an archive that began as a copy was missing from `status`](bug-1075-a-copy-hid-an-archive.md)
- [Bug 1076: cuts that share a millisecond could not be named in an archive](bug-1076-cuts-of-one-millisecond-had-no-names.md)
- [Bug 1077: a `clear` with `where` kept a feed from starting](bug-1077-a-clear-with-where-stopped-a-feed.md)
- [Bug 1078: one JSON name stopped a feed for good](bug-1078-one-json-name-stopped-a-feed.md)
- [Bug 1079: an account was refused beside another of its tenant](bug-1079-an-account-was-refused-beside-another.md)
- [Bug 1080: a query that shared rows never came back](bug-1080-a-query-that-shared-rows-never-came-back.md)
- [Bug 1081: a trial read the rows of a tenant that waited](bug-1081-a-trial-read-a-waiting-tenant.md)
- [Bug 1082: no client acknowledged the cursor that it was given](bug-1082-given-cursor-not-acknowledged.md)
- [Bug 1083: paging stopped at a row of over 196 kB](bug-1083-paging-stops-at-a-long-row.md)
- [Bug 1084: a sink exited at a row that its receiver would take](bug-1084-a-row-that-the-receiver-would-take.md)
- [Bug 1085: a `409` without a cursor ended a sink at once](bug-1085-a-409-without-a-cursor.md)
- [Bug 1086: a late check cancelled a healthy upload](bug-1086-a-late-check-cancelled-a-healthy-upload.md)
- [Bug 1087: with a shared `tls.Config`, Go's client got nothing through a proxy with HTTP/2](bug-1087-go-shared-tls-config.md)
- [Bug 1088: behind the manual's load balancer, a long preview always got `504`](bug-1088-load-balancer-cuts-off-a-preview.md)
- [Bug 1089: on examples/aws, `why --absent` cut off the real cause](bug-1089-the-real-cause-was-cut-off.md)
- [Bug 1090: smaller faults of the console](bug-1090-smaller-faults-of-the-console.md)
- [Bug 1091: a tenant's ninth stream had a small window for good](bug-1091-the-ninth-stream-had-a-small-window.md)
- [Bug 1092: each copy kept every program's plan](bug-1092-each-copy-kept-every-plan.md)
- [Bug 1093: a standby that followed the Go README repeated a diff](bug-1093-go-recipe-repeats-a-diff.md)
- [Bug 1094: the manual contradicted itself](bug-1094-the-manual-contradicted-itself.md)
- [Bug 1100: two saved answers at one cut stopped a reader for good](bug-1100-two-saved-answers-at-one-cut.md)
- [Bug 1101: the late release of a merged diff ended a replay](bug-1101-a-late-release-ended-a-replay.md)
- [Bug 1102: the release of a merged diff freed larger diffs](bug-1102-a-release-freed-larger-diffs.md)
- [Bug 1103: a query that broke later ended a replay](bug-1103-a-broken-query-ended-a-replay.md)
- [Bug 1104: an ordered snapshot passed a later large diff](bug-1104-an-ordered-snapshot-passed-a-large-diff.md)
- [Bug 1110: a Kafka feed dropped expired rows unasked](bug-1110-a-kafka-feed-dropped-expired-rows-unasked.md)
- [Bug 1111: a feed lost a column in a restore](bug-1111-a-feed-lost-a-column-in-a-restore.md)
- [Bug 1112: a small replacement landed inside a large one](bug-1112-a-small-replacement-landed-inside-a-large-one.md)
- [Bug 1113: a subscription's token had no failover](bug-1113-a-subscriptions-token-had-no-failover.md)
- [Bug 1114: an empty fetch passed for compaction](bug-1114-an-empty-fetch-passed-for-compaction.md)
- [Bug 1115: Go wrote named bytes in base 64](bug-1115-go-wrote-named-bytes-in-base-64.md)
- [Bug 1116: `explain` showed a row that a view gives to another tenant](bug-1116-explain-by-another-column.md)
- [Bug 1117: a tenant's replacement went in parts](bug-1117-a-tenants-replacement-went-in-parts.md)
- [Bug 1118: Go's `Settle` spun without a token](bug-1118-settle-spun-without-a-token.md)
- [Bug 1120: a backup after a restore killed the log servers in turn](bug-1120-a-backup-after-a-restore-killed-the-log-servers.md)
- [Bug 1121: `recover` opened a source, or explanations, to tenants again](bug-1121-recover-opened-a-source-again.md)
- [Bug 1122: each revision within the retention costs more than the last](bug-1122-each-revision-costs-more.md)
- [Bug 1123: one `show` of a large source killed every examiner](bug-1123-one-show-killed-the-examiners.md)
- [Bug 1124: `recover` ran out of open files](bug-1124-recover-ran-out-of-open-files.md)
- [Bug 1140: `now() - strlen(1)` in a query ended the gateway](bug-1140-a-constant-of-the-wrong-type.md)
- [Bug 1145: two stores with one URL shared a note](bug-1145-two-stores-with-one-url-shared-a-note.md)
- [Bug 1146: an error with status 200 passed for an empty listing](bug-1146-an-error-passed-for-an-empty-listing.md)
- [Bug 1147: after a lull, a standby was slow to notice that its input was cut off](bug-1147-a-standby-was-slow-to-probe-after-a-lull.md)
- [Bug 1160: `why --absent` named no delete with a `null`](bug-1160-a-delete-by-key-was-not-named.md)
- [Bug 1161: a new series gave earlier diffs new ids](bug-1161-a-new-series-renamed-earlier-diffs.md)
- [Bug 1162: `explain` showed a row that a program gives to another tenant](bug-1162-an-owners-view-behind-a-program.md)
- [Bug 1163: `recover` gave a view back a hidden column](bug-1163-recover-widened-a-view.md)
- [Bug 1164: a provider's old lead never expired while its time was unknown](bug-1164-an-old-lead-never-expired.md)
- [Bug 1165: a table of changes that the sink had left gave old rows](bug-1165-a-table-that-was-left.md)
- [Bug 1166: a view's name kept withdrawn rows open at earlier cuts](bug-1166-a-name-kept-withdrawn-rows-open.md)
- [Bug 1167: `revoke` spared a token that had not been used yet](bug-1167-a-lead-that-no-token-had-shown.md)
- [Bug 1168: a new table of changes under the old name had no gap](bug-1168-a-new-table-under-the-old-name.md)
- [Bug 1169: a `413` that passed ended a sink at once](bug-1169-a-passing-413.md)
- [Bug 1170: after an upgrade, a tombstone missed a key that was in base 64](bug-1170-old-decimals-stayed-after-an-upgrade.md)
- [Bug 1171: the longest row was chosen without its escapes](bug-1171-the-longest-row-was-chosen-without-its-escapes.md)
- [Bug 1172: a large round integer became a double](bug-1172-a-large-round-integer-became-a-double.md)
- [Bug 1173: replacements used up a tenant's producers](bug-1173-replacements-used-up-a-tenants-producers.md)
- [Bug 1174: an exponent stopped a Python watch](bug-1174-an-exponent-stopped-a-python-watch.md)
- [Bug 1175: commands refused documents that a source takes](bug-1175-commands-refused-documents-that-a-source-takes.md)
- [Bug 1176: the last day of 9999 was no time](bug-1176-the-last-day-of-9999-was-no-time.md)
- [Bug 1177: a restore undid a snapshot that had no number](bug-1177-a-restore-undid-a-snapshot-without-a-number.md)
- [Bug 1178: a restarted Kafka feed stopped at a restore](bug-1178-a-restarted-kafka-feed-stopped-at-a-restore.md)
- [Bug 1180: one bad sector stopped every restore](bug-1180-a-bad-sector-stopped-every-restore.md)
- [Bug 1181: one old record with a bad sector stopped all archiving](bug-1181-a-bad-sector-stopped-archiving.md)
- [Bug 1182: an upload that was never answered stopped archiving for five minutes](bug-1182-an-unanswered-upload-took-five-minutes.md)
- [Bug 1183: an empty store went unnoticed after the upgrade](bug-1183-an-empty-store-after-the-upgrade.md)
- [Bug 1184: a copy whose archiver started first took the original's note](bug-1184-a-copy-that-started-first.md)
- [Bug 1185: an archive without a free inode was never pruned](bug-1185-no-pruning-without-a-free-inode.md)
- [Bug 1186: a stop did not count for `stale` if the clock was set late](bug-1186-a-stop-was-missed-under-a-late-clock.md)
- [Bug 1187: a restore at a time that stood lacked confirmed writes](bug-1187-a-restore-at-a-time-that-stood.md)
- [Bug 1188: an archiver that started under a wrong clock pruned within `--keep`](bug-1188-pruning-after-a-start-under-a-wrong-clock.md)
- [Bug 1189: a tenants' view kept withdrawn rows open at earlier cuts](bug-1189-a-tenants-view-kept-withdrawn-rows-open.md)
- [Bug 1190: a folder did not open for its `explain`](bug-1190-a-folder-did-not-open-for-its-explain.md)
- [Bug 1191: a stored query with many `coalesce`s no longer compiled](bug-1191-a-stored-query-no-longer-compiled.md)
- [Bug 1192: a cursor that had outlasted its revision kept a row of 0.8.0](bug-1192-a-cursor-outlasted-its-revision.md)
- [Bug 1193: a replay through a corrected rule kept a row of 0.8.0](bug-1193-a-replay-through-a-corrected-rule.md)
- [Bug 1194: `why` gave a value to an aggregate that had none](bug-1194-why-gave-a-value-to-a-fault.md)
- [Bug 1195: an unescaped key beside its prefix was not counted](bug-1195-an-unescaped-key-beside-its-prefix-was-not-counted.md)
- [Bug 1196: an empty array hid a malformed document from a negation](bug-1196-an-empty-array-hid-a-malformed-document.md)
- [Bug 1197: an aggregate in a fallback that was not needed was worked out](bug-1197-an-unneeded-aggregate-was-worked-out.md)
- [Bug 1200: any two kills merged diffs](bug-1200-any-two-kills-merged-diffs.md)
- [Bug 1201: each `clear` read a few large rows](bug-1201-each-clear-read-a-few-large-rows.md)
- [Bug 1202: a verdict voided the cuts after a late start](bug-1202-a-verdict-voided-the-cuts-after-a-late-start.md)
- [Bug 1203: a public view grew where a fork had no lead](bug-1203-a-public-view-grew-where-a-fork-had-no-lead.md)
- [Bug 1204: a late start lost a partial cursor](bug-1204-a-late-start-loses-a-partial-cursor.md)
- [Bug 1210: TypeScript's fence published half a transaction](bug-1210-a-fence-published-half-a-transaction.md)
- [Bug 1215: reads piled a slow replica's backlog up in its leader's memory](bug-1215-a-send-buffer-doubles.md)
- [Bug 1230: questions that ran side by side aborted an examiner](bug-1230-questions-side-by-side-abort-an-examiner.md)
- [Bug 1231: the cursor of a replaced notice released everything before it](bug-1231-the-cursor-of-a-replaced-notice-released-everything.md)
- [Bug 1232: a partial replay took another reader's merged diff](bug-1232-a-partial-replay-took-another-readers-merged-diff.md)
- [Bug 1255: an image was renewed only after it had been lost](bug-1255-an-image-was-renewed-after-it-was-lost.md)
- [Bug 1260: a reader asked for a forgotten query for good](bug-1260-a-reader-asked-for-a-forgotten-query-for-good.md)
- [Bug 1270: a test read the diff that it waited to lose](bug-1270-a-test-read-the-diff-that-it-waited-to-lose.md)
- [Bug 1271: a release took the pin of the diff before](bug-1271-a-release-took-the-pin-of-the-one-before.md)
- [Bug 1273: the cut log is blamed for a moment](bug-1273-the-cut-log-is-blamed-for-a-moment.md)
- [Bug 1274: streams that waited their turn began again](bug-1274-streams-that-wait-their-turn-begin-again.md)
- [Bug 1290: a snapshot skipped states of a source that is `alone`](bug-1290-a-snapshot-skipped-states-of-an-alone-source.md)
- [Bug 1291: a source went on by the word of a server that did not know a host](bug-1291-a-host-that-one-folder-lacks.md)
- [Bug 1300: two arrays of a document were multiplied](bug-1300-two-arrays-of-a-document-were-multiplied.md)
- [Bug 1301: a common document let one tenant fail a program for all](bug-1301-a-common-document-let-a-tenant-fail-a-program.md)
- [Bug 1302: a rule with a document paid for a public index](bug-1302-a-rule-with-a-document-paid-for-a-public-index.md)
- [Bug 1310: the order of a set's branches fell after a move](bug-1310-the-order-of-branches-fell.md)
- [Bug 1311: a fork stopped at twice the quota `history`](bug-1311-a-fork-stopped-at-twice-the-history.md)
- [Bug 1330: a long text in many rows killed a shard](bug-1330-a-long-text-in-many-rows-killed-a-shard.md)
- [Bug 1331: a malformed write killed its gateway](bug-1331-a-malformed-write-killed-its-gateway.md)
- [Bug 1332: a write that could never fit was told to try again](bug-1332-a-write-that-could-never-fit-was-told-to-retry.md)
- [Bug 1333: batches with `meta` killed their gateway](bug-1333-batches-with-meta-killed-their-gateway.md)
- [Bug 1334: every node held the plans of all revisions](bug-1334-every-node-held-the-plans-of-all-revisions.md)
- [Bug 1335: each name in a view was a whole tenant](bug-1335-each-name-was-a-whole-tenant.md)
- [Bug 1336: a network within the limits killed the gateway that checked it](bug-1336-a-network-within-the-limits-killed-a-gateway.md)
- [Bug 1337: backups side by side killed a source's leader](bug-1337-backups-side-by-side-killed-a-leader.md)
- [Bug 1350: a replaced cluster's sink took its target back](bug-1350-a-replaced-clusters-sink-took-its-target-back.md)
- [Bug 1351: the Go client leaked sockets at a paused gateway](bug-1351-go-leaked-sockets-at-a-paused-gateway.md)
- [Bug 1352: a slow restore never ended beside a busy archiver](bug-1352-a-slow-restore-never-ended-beside-a-busy-archiver.md)
- [Bug 1353: `recover` refused the network in force](bug-1353-recover-refused-the-network-in-force.md)
- [Bug 1354: a command read its secret only once](bug-1354-the-secret-was-read-only-once.md)
- [Bug 1355: a pruned time was called damage](bug-1355-a-pruned-time-was-called-damage.md)
- [Bug 1370: a reboot beside a dead host stops a log (open)](bug-1370-a-reboot-beside-a-dead-host.md)
- [Bug 1371: a leader that nobody could dial went on leading](bug-1371-a-leader-that-nobody-could-dial.md)
- [Bug 1372: a tenant kept up to twice its quota after a restart](bug-1372-twice-the-quota-after-a-restart.md)
- [Bug 1373: a Kafka feed waits for a header that is gone](bug-1373-a-kafka-feed-waits-for-a-header-that-is-gone.md)
- [Bug 1410: beside a third view, a query pairs each document with each row](bug-1410-documents-are-paired-beside-a-third-view.md)
- [Bug 1420: `why --absent` said that a deleted fact had never been there](bug-1420-an-absence-hid-its-deletion.md)
- [Bug 1421: an order that lapsed ended a held reader with `410`](bug-1421-a-lapsed-order-ended-a-held-reader.md)
- [Bug 1430: a replaced cluster's feed keeps the slot](bug-1430-a-replaced-clusters-feed-keeps-the-slot.md)
- [Bug 1431: a backup paused for each idle source](bug-1431-a-backup-paused-for-each-idle-source.md)
- [Bug 1432: a diff counted as held after a restore](bug-1432-a-diff-counted-as-held-after-a-restore.md)
- [Bug 1433: two clusters take one target from each other](bug-1433-two-clusters-take-one-target-from-each-other.md)
- [Bug 1440: an arena took a gigabyte of the `ulimit`](bug-1440-an-arena-took-a-gigabyte-of-the-ulimit.md)
- [Bug 1441: a late start maps more and more (open)](bug-1441-a-late-start-maps-more-and-more.md)
- [Bug 1460: a large write over a slow link deposed each leader](bug-1460-a-large-write-deposed-each-leader.md)
- [Bug 1461: a source on the cut log's hosts has no arbiter (open)](bug-1461-a-source-on-the-cut-logs-hosts-has-no-arbiter.md)
- [Bug 1462: a scaling beside a drain put two replicas on one host](bug-1462-a-scaling-beside-a-drain-shared-a-host.md)
- [Bug 1483: a small body got round the limit of a row](bug-1483-a-small-body-got-round-the-limit-of-a-row.md)
