# What redirects and the leader's move buy once producers batch

## The problem
Gateways [redirect a producer to its own zone, and its source's leader follows](zones-and-round-trips.md). That was built for producers with one transaction in flight, which fell
seconds behind. A producer that batches cannot, so the two were to go if they now gain less than a tenth, in CPU and in latency.

## The runs
One binary (d8a8f00 with a switch for each). Three zones, each with a host of four cores and a client of two, whose producers begin at any gateway. Scale 0.25, one producer
a source, `--batch 1000`, 25 s on one seed, with every check but the oracle's. The network was tunnelled, and the cores are the nodes' alone. Each row is one run.

| round trip | with | acks: median, p99 | diffs: median, p99 | a typical second's p99 of diffs, after the fifth | cores |
|---|---|---|---|---|---|
| 20 ms | both | 40, 106 ms | 174, 244 ms | 210 ms | 3.2 |
| 20 ms | neither | 80, 141 | 222, 290 | 270 | 3.1 |
| 80 ms | both | 236, 501 | 742, 998 | 835 | 2.1 |
| 80 ms | neither | 284, 488 | 774, 908 | 900 | 1.6 |

Every check held in these. In the third, one host had 1.35 cores withheld.

Seven more runs were spoilt by their schedule: the next cluster replaced theirs while the clients were reading the logs back, so those reads got a 401, and the checks that need the logs
failed. Their traffic had ended by then, so their acks and cores are whole. Their diffs are not, and are left out.

| round trip | with | acks: median, p99 | a typical second's p99 of acks, after the fifth | cores |
|---|---|---|---|---|
| 20 ms | both | 41, 116 ms | 75 ms | 3.2 |
| 20 ms | the move alone | 59, 121 | 100 | 3.2 |
| 20 ms | neither | 79, 135 | 135 | 3.1 |
| 80 ms | both, twice | 224, 475 and 227, 484 | 340 | 1.9 |
| 80 ms | the move alone | 286, 489 | 490 | 1.9 |
| 80 ms | neither | 283, 487 | 485 | 1.7 |

## The choice
**Both stay.** At 20 ms they halve the median ack, and take a fifth off a diff's median and a sixth off its p99. They save no CPU: they cost 3% here and a tenth or more at 80 ms, probably as quicker answers make smaller batches.

**At 80 ms they miss the tenth for diffs.** The median gains 4%. The run's p99 is a tenth worse, from its first three seconds, in which producers are sent from zone to zone. After those it gains 7%, and that of acks a quarter or more.

**At 80 ms the move alone changes nothing.** A leader moves only if it has ten requests in a second, and a source's one producer cannot send half as many over such a distance. Counting for
longer should mend that, and save up to a round trip. It was not tried.
