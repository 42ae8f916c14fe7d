# 102 small hosts, with clocks that agree

## The question
Is the reference workload's p99 on 102 hosts of two cores now as good as that of 0.5.0, and how far is it from 60 ms? And how long does the deep storm take there?

Since [the last runs](pace-and-balance-on-many-hosts.md), the pace follows another signal, programs are forked, and links send half the acknowledgements. One machine cannot judge those: its hosts share one run queue, and their packets cost little.
Those runs were also single, and trusted the machines' clocks, which [turned out](the-target-at-full-size.md) to differ by up to 120 ms.

## The runs
102 hosts in three zones, about 2 ms apart, and three machines of clients. The reference at scale 1 with its storm, for 40 s, by `bench/cluster`. All clocks were set from one before each run, by the quickest of 60 round trips.
The new build is ed233e4d, which lacks the later work on storms. In the order run:

| build | seed | outside storms: median | p99 | writes' p99 | storm | restore | p99 of all diffs |
|---|---|---|---|---|---|---|---|
| new | 84101 | 61 ms | 183 ms | 102 ms | 2.1 s | 3.7 s | 1.5 s |
| 0.5.0 | 84101 | 82 | 148 | 27 | 4.5 | 6.1 | 2.6 |
| new | 84102 | 67 | 163 | 68 | 3.0 | 4.8 | 1.8 |
| new, with 21 log servers and 15 gateways | 84102 | 62 | 192 | 56 | 2.1 | 3.9 | 1.5 |
| 0.5.0 | 84102 | 83 | 140 | 24 | 4.1 | 6.5 | 3.6 |
| new, with 21 and 15 | 84103 | 60 | 135 | 21 | 2.7 | 5.2 | 1.9 |
| new | 84103 | 52 | 111 | 30 | 2.5 | 4.1 | 1.6 |
| 0.5.0 | 84103 | 92 | 147 | 30 | 5.0 | 6.9 | 3.6 |

The last column broke promise 4 in every run of 0.5.0, and in none of the new build. Every other check held. The oracle judged the final cut of the last new run at two clients of three: 22,183 answers, all right. The third did not finish in time.

- The median and the storms are better in each pair. **The calm p99 is worse in two pairs of three, and 60 ms is missed.** So are the 2 s of a storm.
- In the first three new runs one client sent late, by 12 to 24 ms at the p99 against 2 at the others, and its writes were the slow ones. A cut is timed from its oldest write, so that counts against all. It did not happen in the runs of 0.5.0 between them, nor in the last two new runs, and its cause is not known.
- Log servers' hosts are the busiest, at 1.0 cores of two and up to 1.4, of which the server itself has under half. Their waits for CPU are only 0.03 to 0.14 ms each.

## A wrong guess
The default has 12 log servers where 0.5.0 had 21, and leaves 15 hosts empty. With 21 their hosts took 0.8 cores, but the p99 was worse in both pairs. So the default stays.
