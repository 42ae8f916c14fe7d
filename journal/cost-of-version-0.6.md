# What the fixes of 0.6.0 cost

**The question.** Format 10 tags its messages, the log has seals, the code is in new crates, and every event has a `history` string, which adds about 1.4 kB to an event of 60 sources.
Does the main job run as it did in 0.5.0?

## The method

dcdf73f5 (0.5.0) and 84f8e17d were timed in turn, the older first, on a virtual machine with 32 cores (AMD EPYC) and 128 GiB that ran nothing else. Fixes that came after 84f8e17d were not timed.
Both were judged by the audit of 84f8e17d. With the two checked out as `old/` and `new/`, and Debian's `gringo` installed, in each:

    cargo build --release --locked --bin cutwater
    timeout -k 10 240 ../new/bench/run --bin "$PWD/target/release/cutwater" --no-peer \
        --scale 1 --storm --batch 1000 --seconds 30 --seed SEED --no-oracle

Each round had a new seed: 581731, 581732 and 581733. To save time only the first had the oracle, with `-- --oracle-seconds 1` in place of `--no-oracle`.

## What went wrong

**The limit of 240 s was too short, and ended both runs of round 1.** It was chosen on the guess that the oracle takes 90 s. For dcdf73f5 it took 120 s: the audit had passed the run, with 33,360 answers equal to the oracle's,
and printed its report, but `bench/run` had not yet printed its summary. For 84f8e17d the oracle had not finished, and no figure of that run was kept. The machine's host withheld much processor time in that round.
The round was not repeated. So there are two pairs where there should be three, and **the oracle judged no answer of 84f8e17d on this workload**. It did on [`estate`](the-audit-at-scale.md#estate-at-scale-1-one-run), and found none wrong.
To repeat this, leave out the `timeout`.

## Every run

All ran at about 50,000 changes a second, in 9,400 transactions, with 55 cuts. A dash is a figure that was not kept. The figures of round 1 are from the audit's own report.

| | 1, old | 1, new | 2, old | 2, new | 3, old | 3, new |
|---|---|---|---|---|---|---|
| checks | all held | unfinished | all held | all held | all held | all held |
| the oracle | agreed | unfinished | not asked | not asked | not asked | not asked |
| CPU time withheld by the host, s | 196 | 336 | 32 | 29 | 10 | at most 34 |
| diffs outside storms: p50, ms | - | - | 33.6 | 33.9 | 32.9 | 34.0 |
| p99 | - | - | 52.7 | 53.3 | 44.4 | 49.0 |
| max | - | - | 96.6 | 110 | 67.6 | 66.0 |
| all diffs: p50, ms | 40.7 | - | 34.2 | 34.4 | 33.2 | 34.4 |
| p99 | 1,820 | - | 1,160 | 1,000 | 853 | 1,030 |
| max | 3,780 | - | 2,910 | 2,380 | 2,000 | 2,350 |
| the storm's last diff, ms | - | - | 2,180 | 2,050 | 1,600 | 1,840 |
| that of its undoing | - | - | 2,910 | 2,380 | 2,000 | 2,350 |
| tenants outside the storm, meanwhile: p99, ms | - | - | 313 | 129 | 87 | 115 |
| acknowledgements: p50, ms | - | - | 6.4 | 6.7 | 6.1 | 6.5 |
| p99 | - | - | 48.3 | 30.5 | 21.0 | 31.6 |
| start, s | 10.9 | - | 8.5 | 6.9 | 8.8 | 7.2 |
| cores | 10.64 | - | 10.44 | 10.33 | 9.56 | 10.23 |
| gateways | 2.10 | - | 2.01 | 2.04 | 1.89 | 2.05 |
| log servers | 1.65 | - | 1.72 | 1.76 | 1.56 | 1.74 |
| programs | 5.35 | - | 5.20 | 5.09 | 4.79 | 5.01 |
| query evaluators | 1.54 | - | 1.51 | 1.45 | 1.31 | 1.44 |
| peak memory, MiB | 6,103 | - | 6,234 | 6,791 | 6,231 | 6,880 |
| gateways | 241 | - | 238 | 245 | 226 | 243 |
| log servers | 647 | - | 614 | 701 | 639 | 645 |
| programs | 3,945 | - | 4,161 | 4,563 | 4,886 | 4,568 |
| query evaluators | 1,413 | - | 1,578 | 1,452 | 1,517 | 1,572 |

## The verdict

**As far as two pairs can tell, the main job is about as fast as before, and its peak memory is 9 to 10% higher.**

- The storms, the p99 of all diffs and the cores in all lie within the range of 0.5.0. The new build was the better in round 2 and the worse in round 3, where it took 7% more cores.
- Peak memory lies outside that range. No role explains it: each role's peak is taken at its own moment, and those of the programs and evaluators, which hold most of it, are within their ranges.
  A guess, not tested, is that the roles' peaks fell closer together. Three runs of one build have [differed by 8%](cost-of-the-fixes.md) before.
- Small costs show in both pairs, just outside the range: 0.3 and 1.1 ms on the median diff outside storms, 0.3 and 0.4 ms on the median acknowledgement, and 2% and 12% on the log servers' cores. The p99 outside storms was 0.6 and 4.6 ms higher.
  Tags and seals may be the cause; no profile was taken.
- The gateways, which write `history`, stayed within their range of cores. This was on loopback, so it says nothing of what the extra bytes cost on a real link.
