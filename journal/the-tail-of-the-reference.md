# The tail of the reference

## The problem
[In turn with 0.7.0](the-reference-in-turn-with-0.7.md) the reference took a third fewer cores, but had a p99 of 114, 57 and 47 ms, against 64, 31 and 32.

## The method
Virtual machines of 32 cores (EPYC), with 24 for the cluster. A temporary build logged each turn and each sync of over 6 ms, and had switches that were changed within a run.
A script set the slowest quarters of a second beside those lines, beside `perf`, and beside the time that the hypervisor withheld. *Audit* figures had every check but the oracle's. *Plain* ones are of a client that checks nothing, in three windows of 1.4 s for each variant, in turn.

## Where the time and the cores go
One undisturbed run under the audit, at the pace of 16 ms, by `bench/phases`. Its median was 33 ms and its p99 45.

| the median of 39 cuts | ms | who | cores |
|---|---|---|---|
| a cut's oldest write waits for the beat, its commit and the cut | 18.9 | gateways | 1.8 |
| the cut is committed | 3.4 | log servers | 2.5 |
| the sources are published | 2.0 | the same | |
| the first level of programs, which queue for nine cores | 4.3 | first copies | 2.6 |
| five more levels, of which 0.6 ms are the programs' turns | 4.2 | their relays | 0.5 |
| the last view, and the last client | 3.2 | evaluators | 0.8 |
| | | all standbys | 2.0 |

Every role's profile is flat, and mostly cache misses: no function has over 6% of a log server, a program or an evaluator. A standby program has a sixth of the cuts, and still takes half of its first copy's CPU.

## What makes the tail
1. **The pace.** Undisturbed, the p99 is only 9 to 12 ms above the median. Half of that median was the wait for the next cut.
2. **The hypervisor.** In three runs it withheld 26 CPU seconds or more during the traffic, and their p99 was 118 to 173 ms. Nearly all their slowest quarters of a second had six to nine cores withheld.
   Minutes later a run on eight busy cores lost 0.4 s, so it is probably idle virtual cores that are slow to wake. Nothing was found against that.
3. **A stall of 2 s at the start of the traffic,** in three of ten runs of the reference. It took the p99 to 129 and 1,260 ms in the two that had idle cores. See below.

**Wrong guesses** were images, compaction and checkpoints. In an undisturbed run that wrote 16 images, no first copy of a program had a turn of over 6 ms, and every second after the stall had a p99 of 29 to 34 ms.

## The pace

| pace | audit: cores | median; p99 of two windows | plain: cores | median; p99 of three |
|---|---|---|---|---|
| 16 ms, as it was | 9.8 | 33; 43, 42 | 9.4 | 30; 45, 38, 37 |
| 12 | | | 10.1 | 25; 37, 34, 34 |
| 10 | 10.8 | 26; 34, 37 | | |
| **8** | 11.2 | 23; 36, 34 | 11.1 | 20; 31, 28, 27 |
| 6 | 12.0 | 20; 32, 31 | | |
| 4, as with `--wait 20ms` | | | 12.7 | 15; 23, 22, 25 |

A cut costs about 25 ms of CPU, half of it in programs. **The default `--wait 50ms` now has a pace of 8 ms.** That gives back 1.4 of the 4.8 cores that had been saved, for a p99 near that of 0.7.0.
It also leaves 15 ms for disturbances, where there were 5. `--wait 70ms` has the pace as it was.

## The stall after a load
Two of those runs had counted their answers: 180 and 188 writes were refused with `503`, and one or two waited out the client's 2 s. No leader had changed.
That is how a source behaves under a [throttle](throttling-sources.md) of about one write a second. A throttle counted transactions, and lasted for 4 s after its copy had caught up. So after a load in a few large transactions, small ones got as few.

Now **a throttle counts bytes, and ends as soon as the copy reports that it has caught up.** Neither would do alone. The report is up to a second away, and the rate of a copy that keeps up says only how much was written.

The program of `bench/fleet/overload` was given transactions of 100 rows until it was throttled. Half a second after it had caught up, 32 connections wrote single rows at a fifth of its capacity, for 4 s. Both builds ran side by side, three times.

| | before | after |
|---|---|---|
| the longest write | 2.04, 2.03, 1.12 s | 0.01, 0.48, 0.20 s |
| writes refused | 384, 390, 0 | none |

In one run of that tool itself, a lasting overload was held as before: the lag peaked at 11.5 s, and settled at about 1 s.
**That the reference's stall was this throttle is inferred.** The text of its refusals was not recorded. Three runs since then watched for throttles, and had neither one nor a stall.

## In turn with 0.7.0
Three runs each of 12 s, under the audit, with all three changes. Every check held.

| | 0.7.0 | now |
|---|---|---|
| cores | 15.1, 14.8, 14.7 | 10.8, 10.9, 11.3 |
| median, ms | 19.5, 15.4, 15.0 | 23.0, 22.9, 23.6 |
| **p99** | 45.6, 42.4, 35.7 | **37.5, 35.8, 36.3** |
| the longest | 202, 80, 66 | 183, 86, 56 |
| CPU seconds withheld during the traffic | 6.7, 0.9, 0.5 | 0.2, 0.4, 0.9 |

0.7.0's p99 is that of its first three seconds. In the later seconds of its two quiet runs it had 21 to 34 ms, and this build about 32. Eight cores, `ledger` and the storms were not timed in turn.

## What else was tried
Plain figures. The first five rows are at a pace of 16 ms, where the base took 9.9 cores for 34 and 48 ms.

| | cores | median; p99 | |
|---|---|---|---|
| standbys at niceness 13, first copies at 5 | 9.9 | 34; 43 | |
| that, with first copies on 12 cores and not 9 | 10.0 | 33; 43 | |
| that, with nothing pinned | 10.1 | 33; 42 | |
| that, with all on 16 cores; on 12 | 9.8; 9.4 | 37; 51, and 62; 99 | |
| servers on 8 cores, and first copies on 8 | 9.4 | 36; 53 | |
| at 12 ms: a beat of 3 ms, not 2; none | 0.7 fewer; 0.7 more | 4 ms more; 2 less | the same trade as the pace's |
| six shards, not three | 1.0 more | no better | |
| at 8 ms: **relays on their programs' cores** | 0.2 fewer in relays and 0.2 in programs | the same | taken |

**The standbys' low priority was built a second time, and dropped again.** Its code is that of [the first attempt](the-pace-of-a-full-machine.md#what-a-full-machine-wants), at niceness 13.
On eight cores of a shared machine at 70% of the traffic it had taken the wait from 75 and 115 ms to 58 and 85. Under the audit on eight quiet cores it had 113 and 235 ms, with the stall in that run, against 112 and 204 without either. On 24 it cost 0.2 cores, and gained nothing.

## Left as it is
- **Eight cores** are full with 6.5 cores in the nodes. The pace settles at its bound of 48 ms, and the best fixed one, 40 ms, had 116 and 162 ms. A p99 of 100 needs less work, which means [standbys that mirror](the-pace-of-a-full-machine.md#tried-and-not-taken).
- **`ledger`** had 70 and 91 ms with the plain client, at a pace of 24 ms, and 59 and 86 at 16. One window in four had 111 to 251, probably for a burst. Under the audit, 71% of the slowest diffs came in the first half second, in which thousands of Python clients connect and were up to 229 ms late themselves.
- **`freight`'s large write,** of 22 MB and 125,000 rows, in one profile on a shared machine: the gateway parses for 130 ms, its slices take 270 to be replicated, applying them takes 170, and coding, compressing and publishing the cut 180. Those follow one another, on one or two threads of each server.
