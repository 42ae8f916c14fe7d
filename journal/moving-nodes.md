# Moving nodes: joining, draining, dead hosts and shards

## The problem
The layout was fixed at the first start. A dead host left its programs with one copy until a machine of the same name came, and added
machines did nothing until all hosts restarted.

## A move is a wiped disk
There were two ways to move a derived node.

1. **Make a third copy, and then drop the old.** Redundancy never falls. But readers, the gateways' choice of copy, the floor and groups of
   workers all count on a fixed list of copies, and each would need a state in between.
2. **Give the node a new address and a higher incarnation, and let it start empty.** That is a fault which every checker already injects. The
   price is a time with one copy, and a failover if it was the first copy that moved. Taken.

So one copy of a thing moves at a time, and only while another is as far on. Log servers need [a fence](fencing-a-moved-replica.md) besides.

## Who decides
The operator's request records only a wish in the catalog: this host is a member, this one is draining, so many shards. The cut log's leader has
every node's report already, and takes each further step by compare-and-swap, as it does for a revision. Had `drain` driven the moves, a killed
command would have left them half done, and a dead host would have needed a second mechanism.

A supervisor now sends a heartbeat, as a host without nodes has nobody else to say that it is there.

The first design waited 60 s for a silent host, and 5 minutes for a slow one. Two copies are wanted again within two minutes, rebuilding
included, so it is 30 s and 60 s. It also stopped at a third of the hosts, which one zone of three is just short of as often as not: the rule is a quarter.

## A healthy cluster stays as it is
At first any node moved whose destination would then have at most three quarters of its origin's load. On twelve hosts within one machine, at scale 0.1, 55 nodes
moved four seconds into the traffic, many of them onto the log servers' hosts. Nothing was short of CPU, so nothing could be gained, and each first copy
that moves costs its readers a failover. Now a destination must be nearly empty, unless the pace says that CPU has been short for all of the last 15 s.

## Shards
Tenants could have been moved one by one between running evaluators, which needs a handover of each tenant's history. Instead a whole second
set is built from the floor. Both give the same diffs, so a gateway takes a watch over as it would to a standby. It costs twice the evaluators' memory for a while.

## A registry that could stop for good
A replica of the registry moves by an entry in the registry. Suppose that only the host which it leaves has heard, and stops it, and then the power fails.
The other two must each hear the third before they take part. The third starts when its new host has the catalog. And they cannot give it that, as
they do not know that the entry was committed.

To keep the old replica running until the new one is up does not help, since the other two fence it off as soon as their hosts hear. Instead a replica that
stays in recovery asks a supervisor for any later catalog, and passes it on. It waits 5 s first. After a restore the hosts have a catalog that was undone,
and replicas that spread it at once would have the hosts go back and forth between the two.
