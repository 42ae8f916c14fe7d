# Growing from one host

## The problem

After two hosts had joined a cluster of one, all three replicas of every log and both gateways were still on the first, and `status` said that all was healthy.
Draining it gave two replicas on one host and one on the other. Reading showed a third case: the copies of a program with workers never parted either.

## Parting

The balancer parts copies, but moves a node in one step, once all is calm. A log server needs the two steps of a drain, and its mark makes the cluster not calm.
So being crowded became one more reason to leave in the drain's own loop, with all of its guards. A `move` command was not built: it would leave the default unsafe.

A node goes only to a host without a sibling. The weaker rule "to a host with fewer" would shuffle gateways at each join, and each such move changes an address that clients know.
For the same reason a gateway that is alone on its host changes zone only if that zone has them all. With two hosts one log server does move, though the logs still stop with the first host: its disk is then no longer the only one.

The balancer parted at most eight copies for each host, and then waited 15 s for costs to settle. By that arithmetic, 400 programs on three hosts took over four minutes. Parting needs no costs, so it now goes on as soon as the last lot has rebuilt.

## One rule for what stops

`topology/src/redundancy.rs` says whether a log, program, shard or the gateways would stop with a host or a zone. `status` asks it with every copy taken to serve, so the alert is about placement and does not fire at each restart. `/stoppable` asks it with the copies that do.

## More gateways

`scale --gateways` records a number, and the leader adds or removes nodes. Three things had taken the list for fixed. A redirect looked up whatever gateway a ping's answer named, which would end the process for one that its catalog lacked.
Shedding counted the others once. And the header by which clients notice a change was the sum of the gateways' incarnations, which falls when one is removed; it is now the version of the catalog that made the last change.

## A run

Eleven hosts in three zones joined a cluster of one, under about 25 writes a second. After 30 s no host or zone was a single point of failure. The gateways were then doubled, and the first host was killed. Every diff was right, and none took over 140 ms.
A copy with workers had gone to the first host to join, in its own zone, so the other had to move too. Parting now waits until the catalog has stood for 3 s.
