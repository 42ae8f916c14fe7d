# Leaders move to their writers' zone, and waits grow with the round trip

**Problem.** On 102 machines with 10 ms between zones, the p99 rose steadily to 10.5 s (149 ms with 2 ms), while no host was
short of CPU. A producer has one write in flight, and the reference workload's busiest send 25 a second. So they fall behind once
a write takes 40 ms, and every diff of a cut that holds a late write is late. A write crossed zones up to three times: to the
gateway, to the leader, and to a follower. Its median was 35 ms.

| option | crossings at worst | median write | p99 of diffs |
|---|---|---|---|
| as it was; clients at any gateway | 3 | 35 ms | 10.5 s |
| clients at their own zone's gateways | 2 | 19 to 28 ms, by client | 7.6 to 7.9 s |
| that, and the leader moves to the writers' zone | 1 | 21 ms | 350 ms |
| `307` to a gateway in the leader's zone | 2 | not built | |

I expected the second to be enough. But two crossings are 22 ms, and some machines had half their CPU taken by their
neighbours, so the worst sources averaged 39 ms. A redirect does no better than that, needs every gateway to be reachable by its
own name, and can send a client to a dead one. The third row also has the teams of [placement](placement.md), and other machines' noise.

**Chosen.** The leader counts each second where its writes came from. If four in five are from one replica's zone, it tells the
others that this replica should lead, and the existing hand-over does the rest. It is a wish and no part of consensus, and without
zones it never changes. The price: if all writers are in one zone, so are all leaders. Readers of a log prefer their own zone's replica too.

**What it leaves.** Writers that are spread over zones, or whose own zone is down, still cross twice or three times. With 10 ms and a
zone cut off, that zone's busiest producers stayed 2 to 6 s behind. Only a producer with several writes in flight would mend that.

**Waits.** A follower's, an evaluator's and Raft's waits for a silent node were constants that suit one building. Measuring round
trips would adapt by itself, but gives each node its own idea of a lease. So `--round-trip` is part of the layout, the same on all hosts,
and three of it are added to each wait. At 10 ms it was not needed, and it has not been run on a slower real network.
