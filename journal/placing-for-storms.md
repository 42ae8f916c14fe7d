# Placing for storms

## The problem
On [twelve hosts](twelve-hosts.md) a storm took up to 11 s while a third of the cores were idle. Servers weighed so much that they had six hosts to themselves. First copies and standbys weighed the same, so a host could have 120 first copies and another 16.
And three shards gave a wide storm the cores of three hosts.

## The options
Each figure is one run of `ledger` on those hosts, in the order given. All rows but the first spread the first copies before any standby counts.

| | calm: median; p99, ms | storm; restore, s | cores withheld |
|---|---|---|---|
| as it was: three shards | 439; 3,330 | 8.8; 11.5 | 6.2 |
| nine shards, three of them beside gateways | 772; 1,720 | 10.7; 9.1 | 5.7 |
| six shards, on the hosts without servers | 569; 4,690 | 5.2; 6.1 | 5.2 |
| twelve shards, one on every host | 933; 2,920 | 4.9; 4.2 | 3.8 |

Each of those had 4,000 to 15,000 changes of copy, and the more shards the more. So the rest ran with `--pace 100ms --round-trip 70ms`, which stood in for the slack and the pace that were being built.

| | calm: median; p99, ms | storm; restore, s | cores withheld |
|---|---|---|---|
| nine shards | 667; 1,040 | 7.0; 5.9 | 1.9 |
| six, with programs on the gateways' hosts too | 436; 739 | 3.7; 2.3 | 1.9 |
| the same, twice more | 643; 1,390 and 675; 1,180 | 6.8; 5.1 and 5.8; 4.5 | 6.8 and 7.1 |
| six, and the servers keep their hosts to themselves | 469; 2,510 and 461; 3,300 | 4.2; 7.2 and 7.8; 4.2 | 6.7 and 8.0 |
| **six, and standbys on the log servers' hosts too** | 566; 1,110 and 711; 1,250 | 5.5; 5.5 and 4.0; 3.2 | 6.7 and 7.8 |

The last six runs took turns. With those two flags and six shards, `freight`'s storms took 1.5 and 1.4 s, and with three shards the reference's took 1.8 and 2.9, where nine gave 2.4 and 4.4. The hosts withheld only 2 to 3 cores in those three runs.

## The choice
- **First copies are placed before any standby,** since standbys rest in a storm. A part of the graph stays in one zone only if it needs no more than that zone's share of the hosts for its first copies. Before, it could need twice that.
- **A log server weighs 300, a gateway 150 and an evaluator 100,** in place of 800, 800 and 200. So first copies also use the gateways' hosts, and standbys the log servers'.
- **Each host without a server gets a shard,** up to eight. A tiny network keeps its old count.
- **Shards avoid one another, and then servers** (`topology/src/duty.rs`). That also holds when one leaves a dead host, moves for balance, or is added by `reshard`. A measured load cannot show it, since it is taken between storms.

A cluster that exists keeps its layout, and gains only by `reshard`.

## Wrong guesses
- *A gateway's host has room for a shard.* Its process takes 0.6 to 1.1 cores, but its packets as much again. In a storm the shard beside it left no core idle, the gateway's share fell by half, and writes queued.
- *More shards cost mainly CPU.* Nine took 7.3 cores where six took 7.1. Their price is in packets and alarms: each has about 900 links, and a standby's sent more than a first copy's.

## What it costs
- The calm median is longer where servers share their hosts, by up to half in the table above. The p99 is less than half.
- Clusters of 15 to 48 hosts get eight shards, where they had three to six. That was not timed.
- A host that is half as fast still gets a whole shard, and its tenants' diffs are a storm's last. Tenants are divided by a hash, and not by what hosts can do.
