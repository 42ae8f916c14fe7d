# The tests that changed in version 0.8

A model that had written none of them read the changes to tests and checkers since 48509a76.

| verdict | tests |
|---|---|
| weaker without cause, and mended | The test of a provider's clock had lost its `nbf`, and its 15 s had become 60. As the harness's `write` now awaits its cut, three crashes had moved from after the acknowledgement to after the cut, and two stopwatches started later. |
| weaker, and not mended | The default binary, without Kafka, is only linted. It is no longer linked or probed, which saves a build. |
| weaker, as the promise has changed | A source's restart beside a dead host (431). Tokens from far in the future (349). `--resnapshot`, and merged diffs from `acked` (308, 552). Four unit tests went with their code: the gateway's lease, quick restarts, Kafka's 15 s, and early drops of gap answers. |
| weaker, for steadiness | `events` resumes a stream once a gateway has shed its clients. One test of subscriptions has `--round-trip 250ms`. |
| as strict, or stricter | all others |

One test failed in a whole run: a gateway that had been paused redirected a write, and the harness judged another gateway's answer. A request that names a gateway now stays there.

Nobody else has read the mends.
