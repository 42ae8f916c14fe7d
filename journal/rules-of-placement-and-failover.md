# The rules of placement and failover

[Sizing](../docs/sizing.md) and [Hosts](../docs/hosts.md) say what an operator must know. This entry keeps the exact rules and thresholds behind them, as of 7f2135f5.

## Choose the machines

You need Linux, and three hosts or more, as each log has three replicas. With three zones, a log has a replica in each, and the
two copies of a program or of a query evaluator are in two. The cluster then outlives the loss of any one zone.

`plan` shows what would run where, and starts nothing:

    cutwater plan network.toml --hosts a1@a,b1@b,c1@c

| role | how many | what it needs |
|---|---|---|
| log server | three for each 64 sources or each 15 hosts; if that is more than three, three more for the cut log | a disk that honours fsync, with room for its sources' rows and the retention's writes five times over, for each log server on it. About 12 bytes of memory for each row; the rows themselves are read through the page cache. The registry's three also need memory for the saved answers, up to 4 GiB, three times over |
| gateway | one for each 5 hosts; at least one in each zone, and two or three in all | an open file for each client, and about 15 KiB, or up to half a MiB if it stalls in the middle of a request or a response; a little disk for the cuts above the floor |
| query evaluator | two for each 8 hosts, but at least two to six by the size of the network; and two for the operator | memory for its tenants' views and answers; disk for the retention's diffs, and 2 GiB to spare |
| program | two for each program | memory for its relations; disk for its outputs and the retention's changes to them |
| relay | two for each 80 programs, but no more than two for each connected part of the network; none below 16 programs | up to a third of a core. It has no rows. While it is down, its programs run at every cut, which costs CPU |

On one machine the counts follow that machine instead. There are three log servers for each 32 cores, a shard
(two evaluators) for each 8, and a gateway for each 16, but at least two shards and two gateways. Where the limit on open files would not let the gateways hold 2,000
clients a core, there are more of them, up to one for each 4 cores. A network of at most eight sources and programs gets three log servers, two gateways, and one to four shards.
Several hosts may differ and must agree, so their sizes do not count.

Programs that read one another share hosts, and each copy of a connected part of the graph is in one zone, if that has the hosts for it.
The counts stop growing at 48 hosts, and the programs are spread over about as many. Further hosts stay free, and take nodes from any that has half a core of work.
`--spread` uses all hosts from the start, for programs that need their memory. It costs packets and delay.

The first three of `--hosts` get the cut log, which hears from every node. In a cluster of a
hundred or more, give those three four cores. A tenant's queries run at one evaluator, so a large tenant's storm needs a large host, and not more shards.

From about a dozen hosts on, log servers and gateways get hosts nearly or wholly to themselves, and where hosts are many so do evaluators.
`--log-servers`, `--gateways` and `--shards`
override the counts. The first placement takes all hosts to be alike, and programs and evaluators then move by what they are measured to cost.

The reference workload (400 programs, 60 sources, 30,000 queries, 50,000 changes a second) ran well on 12 hosts of two
cores, and at twice its size on 15. At its own size, and outside storms, no node needed more than 300 MiB or half a core. The benchmarks say what larger
clusters carry. Keep the busiest host below half of its cores: the rest is for catching up after a fault.

A cut is taken as soon as a source has moved, within a budget: the *pace* is the least time between two cuts while they follow one another, and after a lull four may come sooner.
CPU grows with the number of cuts. So when nodes have had to wait for it for three seconds, the pace grows by itself, to at most 16 times its usual length, or 32 on several hosts. That adds as much to the delay of a diff, and ends with the shortage. Where over 48 hosts have nodes, it grows only if the nodes of one role wait for three quarters of the time on their busiest hosts.
`cutwater_pace_seconds` shows it. The usual pace follows the size of the network, and is twice as long on several hosts as on one. `--pace` fixes it: on the reference workload, 18 ms in place of the usual 4.6 saves about three cores, and adds 16 ms to a diff.

## Open the ports

A host's nodes take TCP ports from `--port` (7400) upward, one each. Its gateways come first, so a host that has one serves HTTP
on 7400. Nodes that come later, by an `apply` or a move, take the next ports. If another service has a node's port, the rest of the host starts,
and that node is given another within seconds. Only a log server that has data there, and a gateway that has never moved, wait until you free their port, or drain the host.

- Clients and load balancers need only the gateways' ports: the `url`s that `plan` prints.
- Every host must reach every other port of every other host. That traffic is encrypted and authenticated with keys that come
  from the secret, and there is nothing to set up.
- Every host must also reach the first port of every other by **UDP**. Hosts ask one another there before they found a cluster, and one whose log servers have moved tells its hosts where they are.
  The datagrams are signed, and not encrypted.
- `--tls-cert` and `--tls-key` make the gateways serve HTTPS.

A host that is given by name listens on all of its IPv4 addresses, and one given by address on that alone. Names are looked up
again when they are dialed, so a replacement may have another address.

If a round trip between two hosts can take more than 20 ms, say how much, as in `--round-trip 80ms`, up to 250 ms. Three times as much is
added to each wait after which a silent or slow node is passed over: for another copy of a stream, another evaluator or gateway, or an election.
Too low a value costs needless changes of copy and of leader, and too high a value slows failover. Neither can cause a wrong answer.

## Allow enough open files

Each client's connection is an open file, and `up` raises the limit on those to the hard limit. A gateway keeps 84 for itself and 6 for
each log server and evaluator, and takes as many connections as are left, up to 100,000. Streams may be three quarters of them. So a limit
of 20,000 gives about 14,900 streams. A full gateway closes new connections and keeps those that it has, and logs that at most once a minute.
Allow twice what a gateway usually has, for when another's clients come over. A log server needs up to 24 for each of its logs, and `up` refuses a limit that is too low for that.

## Slow and stalled nodes

Point the load balancer at the gateways, with `GET /readyz` as its check, no buffering of responses, and an idle timeout above
10 s. A gateway that is cut off fails the check and closes its streams within about 3 s, and its clients resume at another.
One that cannot reach some log's leader or some evaluator fails it a few seconds later, provided that another gateway reaches them all. What is down for
every gateway fails none, or the load balancer would have none left for the requests that can be served.

**A slow machine is worked round.** A node is slow if half of its recent answers took over 50 ms, plus three times `--round-trip`.

| a slow | is left | and logs |
|---|---|---|
| leader | if both other replicas find it slow and could lead; it may lead again some seconds after it has recovered | `the leader is slow` |
| leader's disk | once a sync has gone on for 2 s after other servers have committed what it holds; `status` has the server as `lagging` | `the leader's disk has stalled` |
| copy or replica | by its readers, for one that has the cuts sooner | `a reader changes copy` |
| gateway | if most other gateways have been prompt for 6 s, and no rush of new streams has come to it within 5 s; it fails `/readyz`, ends its streams and redirects its producers, once each | `slower than the other gateways` |

**A node that stands still,** as one that is paused or cut off does, is left after about a tenth of a second under load. A leader is given 85 ms, or more where
the log servers have lately had to wait for a core, so that a busy host changes no leader.

Cutwater's own clients also ask their gateway for `/readyz` while they wait for it: four times a second, or twelve while answers or events keep coming. They do so on a connection of their own, and
move if another answers well before it. An idle one asks every 2 s, to hear of gateways that move. They learn of all gateways from the first, provided that they call that one by its own `url`.

## Found a cluster

On one machine, `cutwater up` without `--hosts` founds a cluster in an empty folder, and says so.

With `--hosts`, an empty folder looks the same as one whose disk was lost, so `up` never founds by itself. Start it on every host, and say once that
the cluster is new:

    cutwater up network.toml --data /var/lib/cutwater --hosts a1@a,b1@b,c1@c --host a1 --secret-file secret    # on each, with its own --host
    cutwater init --data /var/lib/cutwater                                                                     # once, on a1

`init` goes on the first of `--hosts`, before or while its `up` waits. It leaves a *permit* in the folder, and exits with 1 if that has a cluster or a backup.
The first host then asks every host of a log server, by UDP, and founds the cluster once all have answered that they have none.
That uses the permit up. A copy of a permit permits nothing, and a host that crashes half way goes on at its next start.
Keep `init` out of scripts that run at each boot: with it, three replaced hosts found a second cluster if the first is down or out of reach.

The first host's network file and flags make the cluster's first *catalog*: its rules, its settings and the places of its nodes. Every other host takes that, and
warns if its own file differs. From then on only `apply` changes the rules, the quotas and `memory`, and `reshard` the shards.

After `restore` no `init` is needed. The cluster begins once every host of a log server has the same backup.

## A host that joins

Once no node has been rebuilding for 15 s, programs and evaluators come to it from the busiest hosts. A node's *cost* is the share of the time
for which it has lately run or waited to run. `cutwater_node_cost_cores` shows it. Copies that had to share a host or a zone are parted first.
Where over 48 hosts have nodes, even an empty one gets nodes only in a shortage of CPU, from hosts whose nodes cost half a core together. They stay in their zone if they can.
Among hosts that all have work, nodes move only once CPU has been so short for 15 s that the pace has grown.

To move a log server or a gateway to it, drain the host that has that. The number of log servers stays as it was at the first start.

## Drain a host

    cutwater drain b1

This returns when nothing runs on `b1`, and all that ran there serves elsewhere. Then stop its `up`, and delete its folder. If the command is interrupted,
the drain goes on, and running it again waits for it.

A node moves only when another copy can do its work, and a log server only when both others are up and have caught up. So you may drain
several hosts at once, and their replicas of a log go one after another. Before a log server moves, the other two *take over*: they make sure
that both have every write that it has helped to commit. So a disk that is lost during a drain loses no write. If either falls silent first, the log server stays and
serves. From then until it has caught up on its new host, its logs wait if another replica does.
It also waits while the disk of another replica hangs, and for a host whose disk has room: `cutwater_log_disk_needed_bytes` of the other replicas, and the low watermark, beside the reserves of the log servers that are there.
The cut log's leader logs that as `a log server waits for a host`.
Rather than share a host or a zone with another replica, a log server waits for a host that is silent. So drain the hosts that will not return, too.
If its zone has no other host, it goes to another zone. `cutwater status` then names the zone that its logs would not outlast.

A host whose disk is full, fails or hangs can be drained too, and holds up no `apply`. Its nodes go by each new catalog though `up` cannot save it. Until that is saved the host gets no nodes, programs and evaluators that are silent, loading or trailing there leave it, and its log
servers take over from no other, so drain such a host first. A host at which a program or an evaluator keeps ending for its files gets no nodes either, and loses those that are behind. `up` also starts again on a full disk, with the version and the flags that it had.

A gateway moves with its host's drain, so take that host out of your load balancer first, and add the new `url` that `/v1/gateways` shows.
Cutwater's own clients learn of it by themselves.

A drained host stays in the status, and gets no nodes. To use it again, have it join with an empty folder.

## When a host dies or is slow

Its programs' and evaluators' other copies take over within a fraction of a second. After 30 s of silence (`--move-after`), new copies are made on other hosts.
So they are after twice as long, and 10 s at least, in which a third of them trail their other copies. If the host recovers, it gets no nodes for two minutes, and for
twice as long each time.

None of those moves while a quarter of the hosts are silent or slow, unless that is a single one. Then a zone is cut off or the load is too high, and
to rebuild so much would make it worse. Drain those hosts if they will not return.

**A log server** leaves a host that has been silent for twice `--move-after`, since a log that lacks one replica has none to spare. The other two take over first,
as in a drain. It goes only to a host that has room, has no other replica of its logs, and is in no other replica's zone. If the old host returns, it runs on without that log server.
A log server that alone is silent, as on a failed disk, leaves after twice as long again. So give every host room for a log server's folder.

**If no host is to spare, or it had a gateway,** drain it, dead as it is, or replace it under its name. Do so soon.
While the registry is stopped nothing moves and no drain can be recorded, and only replacing helps.

A host that was away while the registry's replicas moved is told where they are, by UDP, and goes there: at once if it is starting, and else after 5 s. If it was drained, or UDP is blocked, start it with `--join`, on the folder that it has.

**A host never goes back to an earlier catalog,** nor to one of another history. It logs `a log server has another history of this cluster`, and keeps what it has. Some log servers have then
gone on from old folders. Stop the hosts of the history that is not wanted, and start them on empty folders.
