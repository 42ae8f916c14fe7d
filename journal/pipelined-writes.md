# Several writes of a producer in flight

## The problem

A producer had one request in flight. At 70 ms from the cluster, a transaction waited half a round trip on average, and a whole one at worst, before it was even sent. And in a feed's first copy, the feed, the gateway and the log worked in turn.

## The options

| option | against |
|---|---|
| one ordered connection: HTTP pipelining, or a stream | `fetch` has neither, and it would not outlast a change of gateway |
| `consecutive` writes, and read the latest `seq` after a failure | the positions of those in between are lost, as other producers write too. And if a write is refused and fenced off, the fence has its `seq`, so its successor would land |
| remember the last five writes of every producer, as Kafka does | the same fault with the fence, and five times the state for producers that never need it |
| **a write names its pipeline, and says how many are unanswered** | a new member |

A write with unanswered predecessors applies only directly after one of its own pipeline. A fence has none, so it keeps out all that is behind it. The log remembers just those that may be retried.
The leader puts writes back in order before it proposes them, but only the state machine decides.

## The clients

Their handling of doubt, fences and restores took many bugs to get right, so it stays sequential. Only a batch's first attempt is made ahead. If that fails, the batch is seen through as before, once it is the earliest.
The one new case is a retry that is refused after later batches have been written. The producer's latest write then lists the earlier ones, with their positions.

Eight writes that leave together would only wait together, so they are spread over a round trip. And a producer gets a place for each 8 ms of its *quickest* round trip. A nearby one keeps a single write in flight,
and so sends no more requests when the cluster is slow. Full batches may always take all eight.

## What it gains

The first copy of 1,000,000 rows from Postgres, on 32 quiet cores, in turn (`bench/postgres-snapshot --rows 1000000`):

| | before | after |
|---|---|---|
| rows/s | 518,000, 469,000, 506,000 | 743,000, 693,000, 915,000 |
| until a cut has them | 2.8, 3.0, 2.8 s | 2.4, 2.4, 1.8 s |

A time limit ended all six runs before the tool had compared every row. The feeds' own tests compare them.

From a transaction to its acknowledgement, in `cutwater write` behind a proxy that adds 70 ms (`bench/far-producer --rate 200 --count 1500`). These were debug builds on a busy machine, in turn:

| ms | before | after |
|---|---|---|
| median | 137, 132, 133 | 97, 94, 93 |
| p99 | 217, 195, 210 | 163, 142, 154 |

## What is left

A transaction that has its own `producer`, and a `write` that waits, still go one at a time. The simulation's writers have no pipelines: `log/tests/logs/pipelines.rs` and `tests/system/clients/test_pipelines.py` are the tests.
