# Placement is greedy, and logs go first

> **Partly replaced.** Programs are now [placed by the graph](placement-by-the-graph.md), and logs [can move](moving-logs.md).

**Problem.** Each host works out the layout alone, and all must agree. Siblings belong on different hosts and zones, heavy
nodes apart, and a log must never be parted from its data: a log server that starts without it looks like one whose disk was
lost.

**Options.** Nothing here was timed; they were judged by the properties that `crates/network/tests/placing.rs` checks.

- Round robin keeps siblings on different hosts, but not in different zones when zones are unequal, and gives a host with a
  log server as many programs as any other.
- Rendezvous hashing moves little when hosts change, but it cannot promise that 400 programs on 400 hosts share none.
  Derived nodes rebuild anyway, so little is gained by keeping them still.
- Greedy, heaviest first, with the key (siblings on the host, siblings in the zone, load). Chosen.

Log servers are placed and numbered before all else. So the number of copies, shards and gateways and the first port can
change from one start to the next, and hosts can be added at the end once each log server has its own. `up` records the
layout, and refuses flags under which a log server would hold other logs, come to this host or leave it.

**Guesses that remain.** A program weighs 2, and 1 for each stream that it reads, since a frame costs about the same whatever its
size (the prototype `cut_cost`); an evaluator weighs 200, and a log server or a gateway 800. There is a set of log servers for 64 sources or 15 hosts, a shard for 16
hosts, and a gateway for 5 at first and for 10 in the end. On [many machines](many-machines.md) the gateways were the first to run short; `--log-servers`, `--shards` and `--gateways`
override the counts.

**Teams.** On twelve hosts of two cores, the nodes used 6 cores and moving their packets most of the other 15. So small programs that
read one another now share a host, up to a weight of 32, and talk through Unix sockets. In the reference workload that makes a
region's six programs one team, with nine streams inside it. The gain was not measured alone: the run with teams also had other counts
of servers. In it the twelve hosts used 17 cores and not 21, and were still too few.

**Servers weigh more than they cost.** All of them weighed 100 at first. On 30 hosts, where programs that weighed about 165 took half a core with
their packets, a log server took 1.3 and a gateway 1.1: some 400. They get twice that, because the two kinds of shortage differ. Programs
that lack CPU take several cuts at once, and `--pace` relieves them. A write that is slow holds up its producer's next, so the delay grows without end.
With `--pace 100ms`, twelve hosts had a p99 of 17 s at scale 1 while servers shared them with programs, and 354 ms once they did not (other
machines, and a later build). The price is paid on a dozen large machines, where the programs get only half of them.
