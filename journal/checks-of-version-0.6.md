# Checks of version 0.6

All ran on one machine of 32 cores, side by side, at a load average of 60 to 400. So no latency here means anything: [the costs](cost-of-the-fixes.md) were timed elsewhere.
The mends of bugs 231 to 249 came later, and have [checks of their own](#the-last-mends). 807f552 differs from e0c2365 only by undoing a mend of [bug 225](bugs/bug-225-charged-for-a-key-that-it-leaves.md), and 4b0f51c lacks the last mends of bugs 60, 182, 227 and 230.

| check | commit | result |
|---|---|---|
| the reproductions of bugs 1 to 110 | 807f552 | all 133 held |
| a record of clients' requests under faults, held to [the promises](../tests/promises.md): 12 runs, seeds from 180001 | 807f552 | all held: over 1,300 faults, 200,000 writes and 1.1 million events |
| the same, with seeds from 170001 | e0c2365 | all held |
| the audit with `--faults all,corrupt --hosts 3 --batch 100`, seeds 170001 to 170003 | e0c2365 | all held: 70 faults, 179,500 writes, 176 cuts held to the oracle |
| the whole probe | e0c2365 | 35 of 35 |
| the full load with its storm on 27 hosts, while five join, six are drained and three die | e0c2365 | held: 31 faults, 1.69 million writes, 6 cuts held to the oracle |
| loss of power at one host and at all, seeds 170011 to 170013 | e0c2365 | all held: 534 faults, 57,602 writes. Disks that lie about a sync were found out, as they must be |
| a soak of 30 minutes, with 60 revisions, quiet sources and a public view | 4b0f51c | level from minute 15 to 30: 1,928 and 1,954 MiB of memory, 296 and 293 MiB of disk, 27,128 and 27,254 open files. 1.73 million writes, 121 cuts held to the oracle |
| the simulation, about three quarters of it with `--hosts` or `--revisions`, and a tenth `cramped` | 4b0f51c, e0c2365 | 10,199 of 10,200 new seeds, and 6,800 of 6,800. **That is not the 100,000 that were aimed at** |
| the planted bugs, all together | c229ef6 | **74 of 79 were caught** |
| the README's two commands, in a fresh clone | f0b67b5 | work |

## What did not pass

- **Seed 8008249 with `--hosts`** fails, in 0.5.0 too, for a node that does not catch up. Its evaluator has, but holds the floor at a cut far above it, while it waits for room for a gap's answers. The checker takes that for being behind.
  With ten times its limit the hold ends by itself, and every promise holds. The checker has since [been changed](changed-tests.md#a-hold-on-the-floor-that-was-taken-for-lag), and the seed passes.
- **Seed 9100106 with `--starved`** fails, on e0c2365 too. An evaluator without lag holds the floor before a gap for 120 s, at a retention of 2 s, and no answer was refused for lack of room. That was [bug 244](bugs/bug-244-evaluators-drop-each-others-gap-answers.md), and the seed passes now.
- **The reproduction of bug 60** failed on 4b0f51c, which led to [a fix](bugs/bug-60-failed-starts-fill-the-disk.md). That of bug 49 failed once on e0c2365, at 300 bytes a cut, which is its limit, while the load halved the number of cuts.
  Run side by side at a lower load, 0.5.0 left 35 and 42 bytes a cut, and e0c2365 38 and 43.
- **Four planted bugs were no longer caught** by the simulations that they named, so `planted/run` failed: `trusting-a-trial-of-an-earlier-epoch`, `going-on-without-the-first-cut-of-a-forgotten-gap`, `serving-a-stale-answer` and
  `taking-another-clusters-disk-for-an-old-one`. Later guards kept those tests from their point, and [each is caught again](changed-tests.md#five-planted-bugs-that-got-through). The fifth, `honouring-a-cursor-of-an-ended-epoch`, now names another test, which catches it.
- **On 0.5.0, a soak at a load of 340** had 10 writes refused during revisions. Starvation is the likely cause, and was not shown to be.
- **On 0.5.0, a run on many hosts stood still for 8 minutes,** until an empty host was started in place of a dead one. That had died 5 s after another log server's restart, which looks like [the wait that promise 5 demands](bugs/bug-55-dead-log-host.md).
  The run above waits for the log servers to catch up before such a death, and so is weaker in that.

## The last mends

After 6029128 only two things have changed: when `write` copies its files, and that a Python call without patience makes no more attempts than it did. The load average was 40 to 280.

| check | commit | result |
|---|---|---|
| the reproductions of bugs 1 to 110 | 6029128 | 132 of 133 held. That of bug 35 failed, which 8fc3fbb mends |
| a record of clients' requests under faults, with every episode and flag: 15 runs, seeds from 205001 | 68530f6 | all held: 2,764 faults, 309,347 writes, 1.7 million events |
| the same: 9 runs, seeds from 206001 | 6029128 | 8 held. No run lost a write or had a wrong event |
| the hunt, `undo.py`, `sources.py`, `races.py`, `previews.py`, `edges.py`, `workers.py`, `rules.py`, and five cases of `strains.py` | 68530f6 | all held |
| `changes.py`, 3 runs | 68530f6 | one held, one failed, and one was cut off without a verdict |
| the audit with `--faults all,corrupt --hosts 3 --batch 100`, seeds 206011 to 206013 | 6029128 | all held: 69 faults, 130 cuts held to the oracle |
| the whole probe | 6029128 | 35 of 35 |
| loss of power, seed 206021 | 6029128 | held: 285 faults, 30,516 writes |
| loss of power, seeds 210011 to 210013 | 68530f6 | all held: 623 faults, 91,210 writes |
| the full load with its storm on 27 hosts, while five join, five are drained and three die: 2 runs | 68530f6 | the first failed; the second, which is gentler, held: 37 faults, 4.5 million writes, 16 cuts held to the oracle |
| the planted bugs, all together | after 9d712ff | all 79 were caught |
| the simulation, in the same mix | 9d712ff to 6029128 | over 67,000 new seeds, of which over 11,000 on 6029128. Two failed: bugs 246 and 252. **That is not the 100,000 that were aimed at** |

The soak, the timing and the fresh clone were not repeated, and these runs had no feeds.

- **Seed 206008 of `record.py`** failed, as `troubled_drain` gave `--join` and `drain` a list of gateways of which none was left. With the new list the host joined at once. That is from its logs, and the checker has not been mended.
- **Seed 205012 of `changes.py`** failed for a merged diff. A reader had gone back to an expired cursor, and was served from the answer before the next gap. The diff equalled the model, and the interface allows it,
  but `judge_merges` excuses it only for other readers. That too is from the logs, and has not been mended.
- **The first run on 27 hosts** missed its limit for a log server's move, which is [bug 251](bugs/bug-251-stalls-keep-a-log-server-on-a-dead-host.md).
  The second made no partition and paused no log server while a log host was dead. Both were starved of CPU, and took few, large cuts.
