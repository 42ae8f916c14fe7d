# Producers and leaders move to the same zone, and waits grow with the round trip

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

**What that left.** Clients that pick any gateway still crossed up to three times. So did those of a zone that had been cut off, as
nothing brought them back: they stayed 2 to 6 s behind, long after it healed. I had thought that only several writes in flight would mend that.

| option | crossings at worst | why not |
|---|---|---|
| `307` to the leader's zone | 2 | two had missed already; and it would pin the leader where it is, whose zone then has all the writes |
| the follower in the gateway's zone answers | 2 | a change to consensus, for the same two |
| the operator lists each zone's subnets | 1 | one more setting, and whoever knows it can give clients the right gateways |
| tell the distance by the pause between an answer and the next write | 1 | an idle producer looks like a far one |
| **`307` from zone to zone until the connection's round trip is short** | 1 | chosen; the only one that was built |

The kernel knows each connection's shortest round trip. Reading it takes an `unsafe` block, as neither `socket2` nor `rustix` offers
`TCP_INFO`. The zones that were tried travel in the redirect's address, so gateways share nothing. The tour ignores leaders, and leaders follow
writes, so neither can chase the other. Against the two objections above: a redirect goes only to a gateway that the cut log has just
heard, only after eight writes on the connection, and only to a client that already uses the gateway's own name.

| 10 ms, clients at any gateway | p99 before | after |
|---|---|---|
| 9 hosts, scale 0.25, one run after the other | 13.8 s | 606 ms |
| 102 hosts, scale 1, other machines and builds | 10.5 s | 523 ms |
| the same, after a cut-off zone has healed | 2 to 6 s, for 25 s | 405 ms |

Its first form could split the producers of a cut-off zone between the other two. Now those of a source gather in one, so that the leader can join them.
They still cross twice, as do those of a source that is written from several zones: with 50 ms that left the busiest 10 s behind.

**Waits.** A follower's, an evaluator's and Raft's waits for a silent node were constants that suit one building. Measuring round
trips would adapt by itself, but gives each node its own idea of a lease. So `--round-trip` is part of the layout, the same on all hosts,
and three of it are added to each wait. At 10 ms it was not needed. At 50 to 80 ms, on nine hosts, a run with it showed nothing to mend.
The sockets' own waits stay constants: the shortest, 3 s, is twelve of the longest round trip that is allowed.
