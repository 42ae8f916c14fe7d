# What failures cost at the full load

**How it was measured.** `bench/faults`, at scale 1. The audit draws its victims at random, and of 813 nodes most are spares
or nearly idle, so `bench/record --aim` takes the busiest first copy instead. Every figure here is of a single run, on a machine
that other clusters and compilers kept at a load of 50 to 120. The oracle judged only the runs of the last section, and the first row of the second table.

**A producer's backlog multiplies every outage.** It has one write in flight, so it works off a backlog only as fast as writes are
acknowledged. The busiest of the reference workload's falls behind once that takes about 30 ms. So 8 s without a majority
are followed by 9 to 13 s of catching up, and 5 s of slow fsyncs by diffs that are 4 s late. Three of the four changes below are
therefore about acknowledgements.

| what was seen | the cause | the change | afterwards |
|---|---|---|---|
| a killed leader: writes waited about 0.5 s, diffs up to 0.87 s | heirs waited their turn, even after the link had closed | the first heir stands at once, and again a tick later (d80be9f) | 0.16 s and 0.55 s |
| a wiped log server: 6 s later, diffs up to 2.6 s | it took back its small logs while it still replayed the large ones | it takes back none until it has caught up with all (d80be9f) | 0.52 s |
| in a holdback of 240 s, 6 s in which all diffs were up to 3.9 s late | the kernel wrote out 9 GB of unsynced files at once, ours among them, and fsyncs waited | files are written behind, 512 KiB at a time (56a4f67) | of 6.8 GB on disk, 1.0 to 1.2 GB are dirty, and that no longer grows |
| every derived disk lost: acknowledgements took over 1 s, and a tenth of the writes got through | each poll of a log server served all of its hundreds of readers | readers that are behind share a budget (9066c06, be2fd06) | below |

A fifth change came from reading and not from a figure. A restarted evaluator has its streams before its largest tenants have been
through them, and gateways went back to it on the streams alone (7352cd9).

## Writes during a rebuild

| every derived disk lost | history | acknowledgements meanwhile, median | recovered after |
|---|---|---|---|
| as it was | 380 s | 0.5 to 1.6 s | 37 s |
| programs 6 nicer than logs, spares 12 (e60a449, removed in 6f1593c) | 141 s | 0.7 to 1.2 s | 27 s |
| 1 MiB a poll for readers that are behind | 141 s | 55 to 83 ms, at the full rate | 31 s |
| 4 MiB a poll | 383 s | about 0.3 s, at half the rate, then none for 12 s | 62 s |
| 16 MiB a poll, as it is now | 97 s | 0.3 s for 4 s, then 51 to 77 ms | 16 s |

The first guess was that 800 rebuilding programs starve the log servers of processors. Priorities changed nothing that could be
seen, and would have made the cluster give way to any other work on its host. The log servers' turns were simply long. But a small
budget draws the rebuild out: with 1 MiB the programs took 24 s and not about 10, and 4 MiB left too little of the 90 s allowed.
The histories and the machine's load differ from row to row, so the table shows the trade and not the best budget. Why the last
writes of the 4 MiB run stood still was not found out; they may have been [refused for lag](overload.md).

## The whole set, afterwards

Every check held in each, the oracle's too. The first two are of bac25c9 less one change of placement, and the rest of be2fd06.

| part | what it gave |
|---|---|
| `all` | passes, with 29 faults; so it did before these changes |
| `lag240` | no refusal; 49 MiB of growth, at an evaluator; a p99 of 0.66 s beside it; caught up in 14 s. Before: 38 MiB, 2.6 s and 9 s |
| `lag30` | no refusal; 19 MiB of growth; a p99 of 0.45 s beside it; caught up in 1.4 s |
| `peak` | two misses. `old-disk-vote`, which leaves no majority for 8 s, recovered after 16 s (12.6 and 9.4 s in earlier runs), and the pause of a program began before it had, so that its worst second was 5.2 s. Otherwise a copy's worst second was at most 0.54 s, a killed leader cost 0.32 s and a paused one 1.55 s, and every node was full again within 7 s |
| `restarts` | recovered after 62, 40, 16 and 34 s. In the first, 200 threads wanted the 32 cores, and it ran into the second. The second and the last count later spells of a busy disk or machine, and had caught up after 16 and 14 s |

## Left alone
- **The lease of 1 s.** A paused leader costs 1.6 s where 4 are allowed, and a shorter lease would sooner take a busy one for dead.
- **A rebuild grows with the history,** as evaluators replay every cut since the floor, at 20 to 25 times its own pace. A
  full retention of 10 minutes has not been timed.
- **Bulk is not written behind:** a file gets one piece in 100 ms, so a load, a storm or a rebuild still leaves its pages dirty.
- Spikes of 0.3 to 0.4 s come at the same seconds of every long run of a workload. They match the stalls of the audit's own clients.
