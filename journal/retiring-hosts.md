# Dead hosts retire

**The problem.** A start of two log servers waited for every host that was not drained, and gateways never left a dead one. So one dead host and a later restart stopped the cluster until a person came.
Of 1,000 hosts, nearly every restart of all would meet that. The fix of [bug 431](bugs/bug-431-a-witness-that-has-told-nobody.md) had just made the same true of each source.

## The rules

1. A dead host's log server moves, into a mate's zone if no other has a host that lives. It is parted again later. It never moves to a mate's host, whose disk would then be a write's only one. So on three hosts it stays.
2. Its gateway moves next, and moves back if the host returns, since a load balancer may know no other address.
3. The host then *retires*. That is the state of a host which has asked to join and has yet to be heard, so it joins again by its first heartbeat, with no new mechanism.
4. A source's servers wait only for the hosts that have or have had a gateway. The catalog now records those. No other host can have confirmed a write, so this gives up nothing.
5. After `--move-after`, the cut log's servers do without *bystanders*, which have no log server and have had no gateway, if half of those have answered.
6. They do without retired hosts and bystanders only if all three of their folders are sealed.

Programs stay where they are while a quarter of the hosts are unwell, as before. A lost zone so moves only its log servers and gateways.

## The options

| option | why not |
|---|---|
| Move all nodes after a few seconds of silence. | A prototype did, and met every target of its stories. But each reboot then rebuilds a host. |
| Retire a host only once it has no node. | The hosts of a lost zone keep their programs, and would never retire. |
| Do without any host once half have answered. | It brings bug 431 back. |
| Drain dead hosts. | A drain does not end when the host returns. |

## The model

`log/tests/witness_model.rs` searches rules 3 and 4, with three hosts, three moves of a gateway whose predecessors run on, and a source that is cut off and goes back once. Its 12,012 states are safe.
Without any one of five rules it loses the write in at most six steps.

**A wrong guess.** A gateway's host first retired once any two servers of each log were in touch with the cut log. The model had a source as one node, and agreed. But only the leader admits gateways and tells of writes, and it goes on leading
while it reaches its followers. A reader found that. All log servers must now be in touch.

**Another.** Rule 6 was missing at first, and the test of bug 213 in `test_an_empty_host_beside_old_ones.py` failed. Two folders of a history that was given up had retired the hosts of the one that went on.
Beside an empty third they would have brought theirs back. A sealed third is of one history or the other, and shows the fork.

## What is given up

Rules 3 and 5 rest on folders that may have gone back. Let the cut log's disks be reverted to snapshots that keep their seals, and with them every host that has a log server or a gateway by the reverted catalog. If the only host that knows better is down, and is retired
in that catalog or a bystander, the cluster now goes on where 0.7.0 waited. It [reports the loss](bugs/bug-356-a-witness-that-no-folder-names.md) when that host returns. No rule can tell that from a blackout after which the host stays off.

## What still needs a person

- A blackout after which a host with a log server or a gateway stays off, or over half of the bystanders. If a disk of the cut log is replaced then, retired hosts must be drained beforehand, or waived.
- A reboot beside a dead log host, before its server has moved. On three hosts it never moves.
- The loss of two hosts of one log within twice `--move-after`. A shorter wait would move a log server at each reboot.
- [Bug 150](bugs/bug-150-a-drain-beside-a-hung-disk.md). A newcomer has no predecessor on its machine, so a [note](resuming-by-a-note.md) does not help it.

## A standby that is read, and a gateway that is cut off

A standby took its inputs in batches of 100 ms even while it did a dead copy's work. Once it has been read for a second, it now subscribes as a first copy does, which passes upstream. Sooner would turn every short stall into new subscriptions.

A gateway that was cut off kept its clients until it had heard no cut for 3 s. It now fails `/readyz` once two of the cut log's servers have not answered its pings for half a second. Clients ask that while they wait, and leave only for a gateway
that is ready. To end its streams that soon would also end them at every stall of the cut log.

## Figures

[The benchmarks](../docs/benchmarks.md#failures) have the present ones. The machine's load was 120 to 240 on 32 cores, and up to three stories shared their four. No event was wrong in any run.
Three stories were also played with the release build of 0e374977, from before these changes. The first was played in turn with the new build.

| story | before | the target | what changes it |
|---|---|---|---|
| `dead-then-restart --hosts 3` | no end within 15 s, in three of three | 2 s, met | the [note](resuming-by-a-note.md). With that alone, one run took 1.8 s |
| `degraded`, the median, one run | 71 ms, against 18 ms before the loss | 20 ms, missed | standbys that stop batching. The zone's gateway and log server now move too, and the two were not measured apart |
| `zone-cut`, one run | 3.6 s | 1 s, missed | the gateway's `/readyz` |

`churn --seed 2` misses its target. It loses two hosts of one log 20 s apart, before the first one's server moves. No other seed was played.
`dead-then-roll --hosts 3` was not played: by reading, no host becomes stoppable, as before. Only the Python client was timed, and the stories' losses of power keep the page cache. The simulation's do not.
