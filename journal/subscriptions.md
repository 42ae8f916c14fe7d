# Subscriptions as a sequence of watches

## The problem

A trial with a real consumer found that adding a query to a stream gave `410`, deleting one ended the stream, two instances both acted, and nothing showed that one had died.
The contract asks that a change of a subscription's queries take effect at one cut, for every reader and every replay.

Only the chosen designs were built. The others were ruled out by the arguments here, and have no figures.

## Who knows the queries of a cut

| option | verdict |
|---|---|
| The evaluator, from rows of the registry's stream | It would need the history of memberships below its manifest's cut, and a watch whose queries change in place. Both touch the code that every diff passes. |
| Each reader looks its subscription up whenever a cut has moved the registry | Every acknowledgement moves it, so that is a linearizable read for each event of each reader. |
| The gateway follows the registry's stream | A message for every cut, and a replay from the floor at each start, also without any subscription. |
| **One call for the whole gateway: "which have changed after position p?"** | At most one in flight, none without readers, and it travels while the programs evaluate the cut. |

So the gateway plans *spans*, and each is an ordinary watch that ends before a cut. The only new read is a span's first event. Putting the added queries last made the merged diff from saved answers work unchanged, as a missing earlier answer already counted as empty.
A plain watch pays one test of an empty pointer at the gateway, and one at the evaluator. The price is that each change costs a reader time in proportion to all its queries.

## Deleted queries

An evaluator drops a deleted query's history at once. The usual sequence is to take a query out and then delete it, so a reader that was one second behind would have got a merged diff, where others got exact ones.
The registry now keeps such a query without its name until the floor has passed its last span. Freezing its last answer instead would free the quota sooner, but a replay from the floor has to evaluate it anyway.
The registry knows positions and no cuts, so its leader puts the floor's position into each seal.

## One query, several cursors

A query had one acknowledged cursor and one saved answer, and two subscriptions may share a query.

- The earliest of their cursors would have let the one that is ahead expire.
- A private copy of the query for each subscription would have doubled its memory and its work in a storm.
- So cursors are counted references, by query and cut. The stream's rows and the requests already named the cut, and the old entries keep their effect.

## Leases

The number is a position of the registry, so it rises even if the subscription is deleted and made again. The leader's wall clock goes into the entry. It decides only when the next lease may be taken, and a clock that jumps either way ends a lease early.

A gateway cannot tell a paused reader from a quiet one. If only acknowledgements renewed a lease, a plain `curl` would lose it unasked. If only the stream did, a paused sink would keep it. So the stream does by default, and the clients ask for `renew=acks`.
A closed stream does not end a lease, since its reader may only be changing gateway.

## Holding a diff

The gateway would have had to buffer an event to count it. The evaluator has the rows, and a chunk knows its count. A release is a cut up to which all diffs go, so a replay is not held again.
A merged diff can be held again after its release, as its cut moves with the floor. I tried letting one go if it included a released cut. That let a later `clear` through unreleased (bug 279), so being held twice stays.

## Wrong guesses

A span with a failed query has no events. If the spans before and after it have the same queries, I thought that the watch could simply go on, as all its rows would be right. They were, but its cursors then lay in the skipped span.
A reader that resumed from one was told of the removal of a query that it had never had. Seven tests on real clusters passed; the first seed of `sim/src/subscriptions.rs` found it (bug 277).

I also took the cut log's tip to include every change that the lookup had seen. A change is in the registry some milliseconds before it is in a cut, so a snapshot could have the new queries at the cut before. Seed 13 found that.

Seed 49 stalled for good. An evaluator dropped credit that came while a subscription waited to be validated. A plain watch could meet that only when it changed copy with a full window; a reader subscribes anew at every span.

I had a failed query's whole span passed over, as its history was dropped. Another tester showed the cost (bug 273): a hole that opened and closed before the failure was never seen by a reader that was a second behind.
The first fix kept the diffs that the evaluator had published. That left five ways to lose some:

| what was lost | now |
|---|---|
| the diffs of earlier cuts in the task that failed | a failure names its cut, and they are published |
| those that a copy had yet to make when it heard of the failure, as in a replay | the registry has the query's last cut, and each copy evaluates it up to there |
| those below a manifest's cut | the manifest keeps failed queries |
| those after a gap of the query | its gaps stay |
| its whole answer, for a reader that has yet to get it as `added` | it is recomputed from the streams at the last cut |

A replay could have run until the query failed again, with no cut in the registry. But it would repeat each runaway, and a replay's margins might end another query in its place. Keeping the last answer would have
held memory beyond the quota that ended the query. The registry names the cut only for a query that is or lately was in a subscription, so a replay still skips all others.
Sending the other queries' diffs without the failed one's was rejected: the events would claim an answer that did not hold.

A cut that a gateway did not know I took for one below the floor. It may also be one that it has yet to hear of, so a fresh cursor could get `410` after a failover (bug 280). The hunt found that.
