# Moving nodes: joining, draining, dead hosts and shards

> **Partly replaced.** A node that moves now [copies another's files](handovers.md), and dead hosts [retire](retiring-hosts.md).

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

## On 100 machines
One run, of 50fafd3 less a rebase: the reference workload at scale 1 with `--batch 1000` for 200 s, and the default retention. There were 90 hosts of two cores in three zones and
ten more to join, with no delay added; the round trip is about 3 ms. Three further machines ran the audit's clients. Every check held, and the oracle judged the last cut.

| at | | median | p99 | longest |
|---|---|---|---|---|
| 21 s | ten hosts join. At 41 s, 94 nodes move to them, and the last has caught up at 51 s | 102 ms | 316 ms | 384 ms |
| 50 s | the host of `log-3` is drained in 3.0 s, and at 56 s that of `log-0`, a replica of the cut log, in 1.5 s | 113 ms | 285 ms | 368 ms |
| 65 s | the host with most programs, 26, is destroyed. They move at 101 s, and all are healthy at 103 s | 140 ms | 249 ms | 792 ms |
| | all 377,959 diffs | 103 ms | 256 ms | 792 ms |

The aims were 2 s for every diff, and two minutes for the copies. The history was short: a node that moves replays from the floor, here 100 s at most, and
the slowest took 10 s. With a whole retention behind it, that has not been timed.

Two things were wrong, and were changed after the run. Neither change has been measured on these machines.

- **The p99 stayed at about 235 ms after the moves, where it had been 140 ms.** One program, `quarantine_c0-0`, read the standby of an input until the traffic ended, and came back to another
  only after 45 s. A reader returns to its first copy once that answers probes in time. But it sleeps until its slowest input has a cut, and a standby sends one batch in 120 ms. So,
  by reading the code, a prompt answer lay unread and counted as late. A reader now stays awake for that answer.
- **Before the load, 103 programs moved onto the hosts of idle standby evaluators,** which looked spare. A storm needs those hosts. A host that has an evaluator of tenants is no longer spare.

## In the simulation
`--hosts` ran 6,000 seeds at 2bea087 and 23,760 at 50fafd3. The latter had 231,000 moves, of which 18,600 were of log servers, 25,000 of workers and 14,600 of examiners. They had 4,000 hosts lost
for good, 32,000 revisions, and other shards in 13,700 runs. No client got a wrong answer or lost a write, though the last fault below could have caused one. One seed of the first lot failed, and 84 of the second:

| seeds | what happened |
|---|---|
| 74 | A watch was interrupted in a healthy cluster. With the simulation's short timeout, one sighting of a trailing copy had a host evacuated. A slow host now has to be seen so throughout. |
| 1 (23782) | Nodes went back and forth between two hosts that each seemed slow, so a drain never ended. The cause is that of the first row. |
| 1 | A group of workers waited for ever, as its inputs disagreed on a gap. It now starts again. |
| 5 (19565, 22233, 24677, 30384, 31110) | A replaced version evaluated beyond its last cut, failed there, and stayed so. In one, its other copy could then not leave a draining host. It now stops at its last cut. |
| 3 | A replaced worker stopped with its stream in the middle of a cut. When its group started again, the stream got those rows twice, or hit an assertion. It now finishes the cut first. |
| 1 | **A program went on without a cut.** It had passed over the first cut of its own gap, and then heard that the floor had passed that gap, which is then forgotten. Its rows were wrong from there on, until an assertion stopped it. It now starts again. |

With the last two changes those four seeds pass at 50fafd3. Each of the two has a story in `rebuilds.rs`, and a planted bug that it catches.
The five of the fourth row pass at 50fafd3 with only the fixes to programs (d3ce768, 476a6b6, 14292c1): each trace is the same up to that failure, which then either does not
come or is got over. Seed 23782 still hangs with those, and passes with aba01ab besides.
With all the changes, [20,000 new seeds passed](checks-of-version-0.2.md#the-simulation).

Its stories found two faults of the rules for hosts. A cut-off zone had its nodes moved if one of its hosts had only servers, as that one was not counted. And one slow worker made the hosts of all its
group seem slow, so that none was left. The first cure for that, to blame only a worker that is seen behind another, failed with small buffers: the group then moves in bursts,
and its workers report at different points of them. Ranking them by their lag while they trailed passed the story, but a review of its trace found the delayed host first
in under half of the looks. By their mean lag over all looks it was first in every one, so that decides. The story now also checks that no other host is left.
