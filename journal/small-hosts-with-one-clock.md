# 102 small hosts, with clocks that agree

## The question
Is the reference workload's p99 on 102 hosts of two cores now as good as that of 0.5.0, and how far is it from 60 ms? And how long does the deep storm take there?

Since [the last runs](pace-and-balance-on-many-hosts.md), the pace follows another signal, programs are forked, and links send half the acknowledgements. One machine cannot judge those: its hosts share one run queue, and their packets cost little.
Those runs were also single, and trusted the machines' clocks, which [turned out](the-target-at-full-size.md) to differ by up to 120 ms.
