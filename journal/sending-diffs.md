# Sending diffs and progress

## The problem

With 100,000 queries in 10,000 streams, one evaluator sent 40,000 to 50,000 diffs a second, and 100,000 idle streams took two cores. Three costs did not follow the diffs.

- Each event went through all queries of its watch four times.
- Each quiet watch had a timer at the evaluator, and a message every second. After a change that reached all streams, those came in one burst for ever after, and diffs waited behind them.
- Each second, the statistics walked all tenants nine times. Once all histories together exceeded one tenant's quota, every query was looked at too.

**The floor.** An event is one write to a socket. A loop of nothing but `send` to 9,000 loopback sockets took 7 to 9 µs for 220 bytes, and 10 to 13 for 2,400, on a busy machine, with no reader to wake.
So 100,000 streams with a `progress` event each second cannot take much under 0.7 cores there, whatever the gateway does.

## Progress

| option | why not |
|---|---|
| the same timers, with one message for many watches | the evaluator still touches every watch each second, and one with `progress_ms=600000` as well |
| one cut for all watches, the least of theirs | one busy tenant or slow reader stops everybody's progress |
| that, but a watch that lags is detached, and gets progress as before | two mechanisms, and a state that both ends must agree on |
| a cut for each tenant | as dear as before, with one tenant for each stream |
| **a watermark: one cut, with exceptions by tenant and by watch** | chosen, and the only one that was built |

A watermark stands by itself, and stays true, so the gateway keeps only the latest. Its cut is that of the slowest stream. The exceptions are the tenants that are at work, which the scheduler knows, and the watches that have had something to send.
If a view is 200 ms behind, or has a gap, that cut is too old for those who do not read it. Then each watched tenant is looked at, and the pause until the next watermark grows with their number.

**What it costs.** A `progress` event may name a cut that is older by an eighth of its interval, at most 100 ms. When a view begins to lag, that of other tenants stands still for up to 300 ms.

The gateway's timers could be on its HTTP threads, which would spare its role 1 µs an event. They are in the role because only that runs in the simulation.

## Diffs

A watch has a heap of its queries' next diffs, which a finished task feeds. To serve current watches straight from a task's output would have saved three lookups in the history for each diff, at the price of a second path that only those who lag would test.

Whether a diff was dropped used to be asked of every query at every event. Now the loss shows when the entry that the heap names is not there.

**A wrong guess.** I took the heap to be empty whenever a watch waits for a merged diff. But a cursor's validation fills it first, so diffs that the merged one included were sent again. The evaluator's own random tests passed. The simulation found it within a second.

**Another.** With events that cheap, one budget of effort for a whole link seemed to do. But a tenant whose events are really large then ends each poll, and the others get one event for each of its. The budget by tenant stayed.

## Once a second

A tenant changes only if it is scheduled, so its step updates the totals, and notes whether it has gaps or may be beyond its quota of history. An idle tenant has come as far as the slowest stream, which stands in for all of them.
A rise of the floor still visits every query, ten times in a retention.

## Watches that went back and forth

On starved cores, at 40,000 diffs a second, a gateway's watches changed copy 18 times in 6 s: each move made the new copy catch up, and so trail. Now they stay for 400 µs for each watch that has moved, at most 2 s.
Runs then logged 10 and 16 changes in place of 6, 40 and 60. Their delays were no better, probably because the history's blocks changed at the same time, as below. The price is that a copy which stalls just after a large move is left up to 2 s later.

## Figures

`subscribers`, on 32 quiet cores, three runs each in turn with d6bc2756, with phases of 3 s. No event was wrong. The new build also had the batch engine and the history on disk.

| | before | after | the aim |
|---|---|---|---|
| p99 at 40,000 diffs/s (`--queries 100000 --streams 10000 --readers 5 --children 8`, one shard) | 107, 27, 36 ms | 21, 21, 23 | |
| at 100,000 | 1,200, 830, 831 ms | 82, 86, 124 | 100 ms at 300,000 |
| at 200,000 | 5.2, 3.6, 5.0 s | not settled when the run's 27 s were over | |
| 100,000 idle streams, 8 gateways: cores | 2.26, 2.32, 2.34 | 1.74, 1.93, 2.02 | 0.7 |
| their p99 at 1,000 diffs/s | 22, 58, 27 ms | 25, 25, 18 | 100 |
| one change to all of them, p99 | 817, 653, 718 ms | 659, 552, 613 | |
| a gateway dies: p99 until its streams' next event | 2.6 s | 2.6 s | 2 s |

No other stream ended in any of those runs. The last row includes 1 s of `progress_ms`. Its median was 1.1 s, and about a tenth of the streams were reset or refused once, after which the tool waits for up to 1.5 s.

The failure at 200,000 was of the history on disk: a watch that was behind decoded a block of some 600 entries for each diff. A block now has at most 32; this row has not been measured since.

By themselves, in single runs on a busy machine, in cores of the evaluator's main thread:

| | before | after |
|---|---|---|
| the heap: 10 streams of 5,000 queries, 1,000 diffs/s | 0.87 | 0.06 |
| watermarks: 60,000 idle streams of as many tenants | 0.20 | under 0.01 |

The shared headers, the totals and the inline first diff were not measured by themselves.

## What is left

- The main thread still takes about 10 µs a diff. Where it shows in the profile suggests cache misses: a tenth in the tenant's map of queries, a fifth in the history, an eighth in the watches. A small network has one shard by default, however many cores there are.
- An HTTP thread takes 17 to 20 µs an event, two thirds of it in the kernel.
- Huge pages for the whole heap (`MIMALLOC_ALLOW_THP=1`) saved the evaluators perhaps a tenth, within the noise, and cost a gateway 100 MB. They stay off.
