# Moving a log to other servers

**The problem.** The number of log servers was fixed at the founding, so a cluster that grew from 3 hosts to 12 still wrote through three. A server could
[move](fencing-a-moved-replica.md), but only with all its logs.

**The options.**

| | |
|---|---|
| Raft's joint consensus, a replica at a time | Recovery, tenures, notes and the roll call all rest on three fixed seats that share their logs. Each would need a new argument for every mixed membership |
| An entry that seals the log | Later leaders append after it, and cuts could name those entries. It also changes every source's state |
| Stop, copy and start | Safe, but a large log takes no writes for minutes |
| Copy while it serves, seal by a term, and let the catalog decide | Chosen. It is Vertical Paxos. Each set keeps its three seats, and entries keep their terms and indexes, so cuts, cursors and archives are untouched |

The rules are at the top of `log/src/consensus/group/transit.rs`, and the controller's in `control/src/moves/logs.rs`.

**The model.** `log/tests/transit_model.rs` has the old set, one write, and any number of restarts and of lost disks, one at a time: 395,182 states, none of which loses the write.
Without any of five rules it is lost. Two of those were not obvious.

- It is not enough that two replicas each report their seal. The first may lose its disk, recover from two that are not yet sealed, and commit with the third. So one replica attests for both, on a link that is still open.
- A replica that learns of the seal in its recovery must have that on its disk before it counts as recovered.

The model is of the seal alone. It takes the fence of single seats as given, and has neither the new set nor the roll call. Those are covered by `cutwater-sim --hosts --log-moves`, which also aims faults at the steps of a move,
and by the hunt `changes.py`.

**The roll call** had to learn three things. A set with an old catalog may have gained or lost logs, so after a stop it waits for the catalog. The cut log's servers may not know yet where a log has gone, so an entry counts as held at any server.
And a branch binds only the set that began it.

**What failed.** In the simulation a log left a set, came back 100 ms later, and all lost power. The write-ahead logs still had records of its first stay, which named entries that the new copies lacked. All three folders then counted as damaged.
A folder now remembers in which generation each log left, and ignores earlier records.

## Figures

`bench/fleet/growth hosts`: twelve sources, hosts that can each send 10 Mbit/s. One run of a debug build, with all twelve hosts and the clients on four cores of a busy machine.

| | rows a second |
|---|---|
| 3 hosts | 2,600 |
| 12 hosts and 12 gateways | 4,167 |
| and 12 log servers | 6,054 |

That is 2.3 times, and **the target of three times is missed**. It was not found out whether the four cores or the links were the limit at the end. Three of the twelve servers have no source, so three times is also the most that the logs could give.
The 15 logs moved in 4.3 s, and the longest write took 0.7 s.

**What remains.** Logs move only when asked. Copying is not paced, so it shares the links with the writes. A server that gains logs follows the cuts from the floor again, as it does for a new source. The folder of a removed server stays.
