# Breaking the fixes of 0.8

Someone who had written none of them read each fix, and tried its likeliest edges on real processes. That found two bugs, [640](bugs/bug-640-a-revision-staged-before-a-repair.md)
and [641](bugs/bug-641-messages-in-a-backup.md), and both are fixed.

| subject | what was tried | outcome |
|---|---|---|
| Revocation | Both sinks, `watch`, `subscription read`, a Postgres feed and `write` held the secret while their subject was revoked again and again. | All went on, and the sinks kept their leases. |
| | Tokens and revocations of 0.7.0, restores from before and after a `revoke`, and odd values of `cutwater_generation`. | As the manual says. A token that its signer gives a huge generation is never revoked. |
| | Requests at three gateways through `revoke`, `apply` and `reshard`, and with one supervisor paused. | No refusal, but at that host, while the pause lasted. |
| | 23 more requests with a revoked token at a frozen gateway. | All got `503`. |
| Pins | 58 random runs with an oracle of the rows. Seven readers resumed through waits, failed and deleted queries, held diffs, reshards, a trimmed history and the loss of all evaluators' disks. Some began on 0.7.0. | 53 passed. One ran out of time, as its idle reads were too long. Four got `410` for an unacknowledged cursor, after the floor had been let past its gap's end. That is allowed, so the later runs resumed sooner. |
| A repair's epoch | With and without a staged revision, a waiting tenant and a failed program. | 640. A partial watch waits as after a restore, which the manual now says. |
| Compression | [Eleven ways to read a stream](bugs/bug-554-a-small-event-was-not-flushed.md), with and without nginx. | Only a Java `Reader` on a `GZIPInputStream` holds events back. |
| `backup -` | Pipes, links, slow readers, streams that were cut off or doubled, and a `revoke` meanwhile. | 641. |
| `--drop-facts` | A delete behind a hold, with a restart; `rollback`; 25 races with a write. | No acknowledged row was dropped. |
| Replacing a query | At the quota, with other columns, and in ten of the runs above. | Right. |
| `replay` and orders for a snapshot | Ten further runs, whose readers left events unacknowledged. | Right, but on a build from before pins and named releases, and with no diff held. |

## Not tried
A provider's tokens. A new epoch just after `revoke`, other than by a restore. A real change of the number of gateways. Tight quotas of `saved_answers`.

## The later fixes
The same was done for the fixes that came after those. A driver with an oracle of the rows had eight readers of subscriptions, some of them partial and some with `hold_above`. They left events unacknowledged,
stayed away for two retentions, changed their queries, released diffs and ordered snapshots, while tenants made a program fail.

| subject | what was tried | outcome |
|---|---|---|
| `replay` and orders on the pins (552, 308) | 14 runs of that driver. In ten, nodes were killed and paused, and four of those had writes of 70,000 rows. | 34,000 answers were right, and no cursor was refused. |
| Kafka's headers (341, 342) | Read against what Kafka's cleaner leaves: empty batches, markers without records, and a scan that begins within a transaction. | Nothing. No broker was run. |
| The table of changes (556), open files (559) | Read. | A query that is out of its subscription for a time has no `gap` for it: the table then has no rows of it. That is [bug 770](bugs/bug-770-a-query-out-of-its-subscription.md). |
| Hosts as witnesses (431) | Read. | A host's first testimony counts from when its first message is *read*. Two of the cut log's servers would have to be paused between their handshakes with it and that, through the write, the host's death and the revert. A second reading refuted that: the host testifies only once the server has named its cluster, which answers that first message. |
| A huge `cutwater_generation` | A signer that puts microseconds there. | Bug 735, fixed: no revocation reached it. A generation that the next revocation would spare is refused. An earlier unknown one is served, as a restore forgets revocations. |
| No cut for 60 s with two followers apart | Each of the three links of three hosts was cut, with six sources, also while the log servers were paused in turn. | Writes and cuts went on. The test's filter dropped all that one host sent to 127.0.0.1, and so its replies to everybody, whenever host 1 did not lead. It now spares replies. |

That filter shows a limit. A log server that can dial its mates, and that nobody can dial, goes on leading. Its sources then took no write for the 35 s that were tried.

## The new mechanisms
Most were read or tried before they were merged. Reading found four faults, and running found three.

| subject | what was tried | outcome |
|---|---|---|
| A provisional id (552) | Read. Then the driver above, with readers that break off after such a diff, and evaluators that lose their disks. | To resume from it first meant `acked`, which another reader may have moved. Then bug 736. Both are fixed. |
| 580, 615, 650, 720 to 722, 351 | Read. For 615, a query of a paused program was deleted or broken while its tenant's other queries went on. | Nothing. The driver cannot shorten `tenant_lag`, so it did not reach 580. |
| [Resuming by a note](resuming-by-a-note.md) | Eight ways of putting back or deleting some files, with small and large writes, beside a dead mate and a voucher that lacked the last writes. Kills in turn and in pairs, under load. | Every damaged folder waited, and no position was used twice. By reading: a note could cover a log whose term was not durable yet, and a kill during a resumption left no note. Both are fixed. |
| [Retiring hosts](retiring-hosts.md) | Its model was read against the code. Then four runs of two minutes on five hosts, with kills, pauses, returns, restarts of all, and `scale`. | The model had a source as one node. But two servers that are in touch need not include the leader, which alone admits gateways and tells of each write before it answers. That was not reproduced. Now all three must be. The runs passed. |
| Reads | 42 queries with parameters, and pages in four orders, against `ask` at the same cursor. That was with kills, pauses, failed programs, revisions, an added column, a reshard and a restore. | Over 15,000 pages were right and fresh. A read that made a symbol of over 1 MiB left it out, where a query ends; that is fixed. An acknowledgement may name a query with parameters, to no effect. |
| Views in place, small groups of intervals | 19 queries against an oracle, while groups grew and shrank across the sizes at which they are sorted, and keys came to need 64 bits. | Right. |
| Busy copies, resting standbys, programs that sleep | 26 programs behind relays, with storms and a trickle, while programs, relays, evaluators and log servers were killed and paused. Six runs of a minute. | Every diff was exact. |
| Reports through shared memory | A log server's open files were counted, with 200 programs. | 2,161, where `up` had asked for 2,000 and 1,749 were in use before. That would have brought back bug 559, so reports went back to the socket. |
| The beat, the witness's open file | Thirty writers beside a write and a read of 300,000 rows, with `--wait` at 0 s, 50 ms and an hour. The witnesses' files were deleted meanwhile. | Each acknowledged row came once, and the files were written anew. |

**A wrong guess.** Only a source's leader tells the cut log of each new position, so one that alone is cut off from it should have held its diffs back. It did not, as its followers' gossip has the position too.

**Not tried.** A real Kafka broker. Reverted disks beside a retired host. Containers with a quota of CPU. The sink's new order of rows, which was only read.
