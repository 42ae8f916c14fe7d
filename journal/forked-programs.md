# Programs are forked, so that they share their addresses

## The problem
On the reference workload a program's turn took 125 µs, 36,000 times a second. It makes two or three system calls and writes no file, and a bare wake-up takes 12 to 19 µs.
The profile was flat: functions of ten instructions had a hundredth of it each. So the time goes to running cold, as each turn is another process's first few thousand instructions. The machines have no counters that say which cache is meant.

## The options
Clusters side by side on the same eight busy cores, so that they met the same noise. *Thin* is the reference's graph with a tenth of its rows, `--replicas 1 --pace 50ms`. Single runs of `bench/profile`, without the oracle.

| thin: µs for each time that a thread runs | programs | relays |
|---|---|---|
| as it was | 78 | 43 |
| the code in huge pages | 69 | 40 |
| no random addresses (`setarch -R`) | 50 | 32 |

The likely reason is the branch predictor, which goes by virtual addresses. With random ones, 400 copies of the same code evict one another's entries.

- **Fixed addresses** had been [refused](memory.md), as they are a defence lost. Docker's default profile forbids asking for them, too.
- **A lasting zygote** would give a restarted program the addresses at which it had crashed, and be one more process to watch. Not built.
- **A zygote for the programs that start together.** The addresses are random for each start of a host, each revision and each restart. Gateways, evaluators and log servers keep their own. Built.

| `ledger` at scale 0.25, half speed, `--pace 30ms`, short of CPU | first copies | standbys |
|---|---|---|
| as it was | 75 µs | 78 µs |
| forked | 50 µs | 49 µs |

## What lost
- **The code in huge pages,** on top of that: 42 µs for 44. It would add 35 MiB to what `ps` shows for every program.
- **Huge pages for the servers' heaps** saved them about a tenth of their CPU in the second table's run, and took 1,870 MiB for 1,350.

Both were tried by preloading a library that calls `madvise`, so no commit has them.

## At full size
On a quiet machine of 32 cores the gain is far smaller. The reference's first copies took 4.2 cores and their standbys 1.6, where [another such machine](the-floor-and-the-tail.md) had 4.5 and 1.6.
There a turn has ten times the rows, whose cache misses stay. The guess had been a third here too.
