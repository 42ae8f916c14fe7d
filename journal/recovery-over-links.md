# The recovery rule over real links, and the way out of it

> **Partly replaced.** `trust-disk` gave way to [`recover`](recover.md).

## A link is a life
The prototype `raft_rejoin` fences off a replica's earlier lives by numbering them, and expected a real transport to need a
nonce in a handshake. It turned out to need none. A link joins one life to one life and never opens again, so it is enough to
keep one link for each pair of servers, to read only the newest, and to treat each new one as a restart. The danger was a link of
a dead life that is accepted *after* that of the living one. So the dialer says nothing but hello until it is greeted, and such
a link is always empty. The price is one needless probe for each log when a link breaks without a restart.

## Finding the leader
A client that follows hints must time out on a paused leader, and a request that it gave up on may be acted on much later.
Instead it keeps a link to all three replicas, each of which announces what it leads, and a request names the term that it is
for. No timeout is on the path: the client moves when the successor speaks. A write without a producer is never sent twice
unless its first leader says that it can't take effect. Sessions in the state machine would spare such a write its `503`
when a leader dies, but would need expiry and a place in every snapshot; a producer and `seq` already are that.

## Trusting a disk
A trusted disk may use positions again, so the epoch must end, and the cut log has to hear of it from any log. The replica
moves its term up to the next multiple of 2^40, a *generation*. Terms are then never used again, so no old cut can match a
new entry, and every head that the cut log hears carries the news. The cut log waits for word from every log's leader and
begins one new epoch. The first idea, an epoch for each log as it shows up, would have rebuilt all derived data 62 times.
If the replica that was given up does come back with entries that were lost, it notices, and clears that log.

## Producers
Promise 1 would have every producer kept for ever, and level memory would have them forgotten. A source forgets a producer only
once its last write is below the floor *and* 100,000 other producers have written since. A retry that comes later than both is
applied again. Keeping all would cost some tens of bytes for each name, without end; refusing new names would stop a customer
who uses one for each transaction.

## What the tests are known to catch
Twenty-two bugs were planted, one at a time: each of the five guards left out; one report taken for enough; standing while
recovering; acknowledging before the fsync; no fsync; archives not synced; a cut matched by index alone; time or heads not
taken as a maximum; `follows` ignored; reads not confirmed; a write without a producer sent again; an acknowledgement taken
below the seal; a floor published before it had settled; a rebuilding copy ignored; no new generation; a returning replica not
checked; a record replayed where it does not fit. The first run reported four of them as passing: the fence, the heads, the
rebuilding copy and the record. Each now has a test of its own, and all twenty-two fail.
