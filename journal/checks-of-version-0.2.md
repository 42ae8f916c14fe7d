# Checks of version 0.2

Each was run once, on new seeds, on a machine that was busy with other work. So none judges latency.

## Loss of power
At 5b71fb1, on three machines of two cores, with the reference workload at scale 0.1 and `--batch 100` for 130 s. [As before](many-machines.md#loss-of-power),
one host lost power; then that one was cut off, and the other two lost power 0.6 s apart; then all three did at once. None of 122,184 acknowledged writes was lost.
Every check held, and the oracle judged the final cut. No revision or move was under way, and the control without syncing was not repeated.

## A soak with revisions
`bench/soak --minutes 18` at 17dd0ca: scale 0.1, a retention of a minute, and 36 revisions. No write was refused, every check held, and the oracle judged 73 cuts.

| median up to minute | memory, MiB | disk, MiB | open files | processes |
|---|---|---|---|---|
| 3 | 1,584 | 297 | 23,430 | 429 |
| 6 | 1,950 | 299 | 25,412 | 535 |
| 9 | 2,042 | 298 | 25,175 | 535 |
| 12 | 2,074 | 300 | 25,450 | 535 |
| 15 | 2,031 | 296 | 25,308 | 535 |
| 18 | 2,050 | 297 | 25,571 | 535 |

A replaced version keeps its processes until the floor has passed it, which is what the first minutes add. The full half hour has yet to be run.
