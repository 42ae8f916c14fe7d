# Placement is greedy, and logs go first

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
size (../shared/spikes/cut_cost); a server weighs 100. There is a set of log servers for 20 sources or 16 hosts, a shard for 16
hosts and a gateway for 10. None of these has been measured on many machines, so `--log-servers`, `--shards` and `--gateways`
override the counts.
