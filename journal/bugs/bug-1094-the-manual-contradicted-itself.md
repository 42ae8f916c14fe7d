# Bug 1094: the manual contradicted itself

**Found by** an independent list of the promises of 0.8.0, which named 18 places.

**The cause.** A summary had been left as it was when an exception was written down elsewhere, or the code broke the stronger statement.

**The fix.** No behaviour has changed for this. Each summary now names its exception, unless that is a bug.

| the stronger statement | outcome |
|---|---|
| A failed query keeps its cursors. | The code was wrong: bug 910, which is fixed. |
| Diffs come within 2 s. | The code misses it. The promise stands, and bug 336 is open. |
| A fault only costs time. | The cursors that were lost are bugs of their own. A log without a quorum waits, which the sentence now says. |
| Only the tenant at fault waits. | The cases in which all fail are bugs of their own. The operator's queries need that tenant's rows, and a reload takes time, so the promise names both. |
| A pending revision refuses no write. | An insert into a relation that is about to go gets `503`. To take it could lose it, and it is taken if the revision fails. |
| A tenant harms nobody else. | It holds for exceeding a quota. A source has one order, so its writers share positions and a throttle. |
| Resuming repeats and skips nothing. | It holds for changes after the cursor. Merged diffs and replays are named. |
| The servers wait for a host however long it is down; a source waits for every undrained host. | Drained and retired hosts are not awaited, nor are all of those that have had no gateway. |
| A failover takes a fraction of a second; no diff waits for an examiner. | Both pages give the measured exception. |
| A `4xx` changes nothing; later tokens are good after `revoke`. | The lease and the margin are named. |
| Later versions keep the contract. | The changelog has a step where one does not. |
| Backups open with their cursors; any other folder may be deleted. | A restore or a repair voids cursors, and so may the loss of both evaluators' folders beyond `saved_answers`. |
| How soon a client leaves a gateway. | Go's checks begin after 1.5 s and allow a second. The list of tested promises says so. |
| Four figures in that list. | They are the manual's now. |

**The test.** None: the documents' tests check links and examples, and not what sentences mean.
