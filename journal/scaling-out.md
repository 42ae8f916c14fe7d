# Scaling out: fewer messages for each host, and placement by cost

## The problem
387 hosts had carried less than 102, and [several things were foreseen](a-thousand-machines.md#on-paper) to stop 1,000. Two were mended elsewhere: a large cut is
[divided by shard once](compressed-results.md), and [slow nodes are left](slow-nodes.md). This entry has the rest.
The changes were not timed one by one. The counts here follow from the code, and [the runs](scaling-runs.md) are of all together.

## Log servers talk only to those that need it
Each log server sent gossip to every other, ten times a second. Only two kinds of peer use it: the other replicas of its logs, and the cut log's three,
which want its heads. So those five are now its only links. The cut log's servers have a link to all, and tell the rest only when their leadership changes.
Among 81 servers that is 4,000 messages a second, where it was 65,000.

A gossip tree or a membership protocol would do as much, with a delay and a mechanism more. The layout already says who needs what.

## The cut log's fan-in and fan-out
- **Heads.** The leader was sent a packet for every commit in the cluster, though a cut needs only the last head of each log. A server now leaves
  0.4 ms between its messages for each server that there is, so the leader gets at most 2,500 a second in any cluster. The price is up to 7 ms on 102 hosts,
  and 31 ms from 400 on, for a server that is written to all the time. One that is seldom written to reports at once.
- **Readers.** Log servers and gateways read the cut log, and evaluators the registry. Their numbers stop growing at 400 hosts, and further hosts go to programs.
  So the three replicas serve at most 261 readers. Relays would lift that bound, at the cost of a hop and of one more thing to fail over. They were not built.
- **Reports.** Each node and each supervisor sends all three replicas a message a second. That still grows with the cluster.

## Packets that carried nothing
- A reader took 200 ms without a cut for silence, and probed the other copy. When a crowded cluster slowed its pace beyond that, every cut cost probes too,
  which crowded it more. A silence is now at least twice the mean gap between cuts, up to 600 ms.
- TCP's keepalive went out each second on links that have probes or reports of their own. There it now waits 5 s.
- Each watch's progress had its own timer, and so its own packet. The timers now end on sixteenths of their interval.
- The pace followed the *mean* wait for CPU, which idle hosts hide. It now follows the busiest eighth of each stage's hosts: not the very busiest, or one bad machine
  would slow a thousand. Between hosts it may grow eightfold.

## Placement by measured cost
The first layout has to [guess](placement.md), as every host works it out alone before anything has run. After that the cut log's leader knows each node's *cost*
from its reports, and [moves nodes](moving-nodes.md) by it.

| a node's cost could be | |
|---|---|
| its rows or messages | leaves out the rules, which may cost anything |
| its CPU time | the same on a full host as on an empty one, so each host's size would have to be known, and its neighbours |
| **the time for which it ran or waited to run** | chosen: it rises where CPU is short, for whatever reason |

Planning the whole layout anew would move most nodes, and each that moves has to rebuild. So the balancer is a local search, from the busiest host down.
A move must leave its destination with at most three quarters of what its origin had. So moves come to an end, and noise in the costs undoes none.
The cost leaves out what the kernel spends on a node's packets outside its threads, and time that a hypervisor withholds from a host.

## Gateways in proportion
There was a gateway for five hosts up to 18, and then one for ten. At scale 8 on 102 hosts their hosts were as busy as any (0.8 of a core at the median, against 0.6 for programs
and evaluators). With 40 for 400 hosts, four times the machines could then have carried little more than twice the load. It is now one for five throughout, and [gateways are still the busiest](scaling-runs.md#the-highest-scale).
