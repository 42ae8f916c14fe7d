# Breaking the fixes of 0.8

Someone who had written none of them read each fix, and tried its likeliest edges on real processes. That found two bugs, [640](bug-640-a-revision-staged-before-a-repair.md)
and [641](bug-641-messages-in-a-backup.md), and both are fixed.

| subject | what was tried | outcome |
|---|---|---|
| Revocation | Both sinks, `watch`, `subscription read`, a Postgres feed and `write` held the secret while their subject was revoked again and again. | All went on, and the sinks kept their leases. |
| | Tokens and revocations of 0.7.0, restores from before and after a `revoke`, and odd values of `cutwater_generation`. | As the manual says. A token that its signer gives a huge generation is never revoked. |
| | Requests at three gateways through `revoke`, `apply` and `reshard`, and with one supervisor paused. | No refusal, but at that host, while the pause lasted. |
| | 23 more requests with a revoked token at a frozen gateway. | All got `503`. |
| Pins | 58 random runs with an oracle of the rows. Seven readers resumed through waits, failed and deleted queries, held diffs, reshards, a trimmed history and the loss of all evaluators' disks. Some began on 0.7.0. | 53 passed. One ran out of time, as its idle reads were too long. Four got `410` for an unacknowledged cursor, after the floor had been let past its gap's end. That is allowed, so the later runs resumed sooner. |
| A repair's epoch | With and without a staged revision, a waiting tenant and a failed program. | 640. A partial watch waits as after a restore, which the manual now says. |
| Compression | [Eleven ways to read a stream](bug-554-a-small-event-was-not-flushed.md), with and without nginx. | Only a Java `Reader` on a `GZIPInputStream` holds events back. |
| `backup -` | Pipes, links, slow readers, streams that were cut off or doubled, and a `revoke` meanwhile. | 641. |
| `--drop-facts` | A delete behind a hold, with a restart; `rollback`; 25 races with a write. | No acknowledged row was dropped. |
| Replacing a query | At the quota, with other columns, and in ten of the runs above. | Right. |
| `replay` and orders for a snapshot | Ten further runs, whose readers left events unacknowledged. | Right, but on a build from before pins and named releases, and with no diff held. |

## Not tried
`replay` and orders together with pins or a held diff. A provider's tokens. A new epoch just after `revoke`, other than by a restore. A real change of the number of gateways. Tight quotas of `saved_answers`.
