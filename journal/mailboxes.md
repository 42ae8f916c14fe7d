# Mailboxes in shared memory, and what else a cut cost

## The problem
The p99 was about 33 ms plus the pace of cuts, and the pace was 37 ms only because of the limit on CPU. At 100 cuts a second the p99
was 43 ms, on 10.8 cores and not 6.7. So a cut cost 58 ms of CPU: 47 in the programs, 6 in the evaluators and 5 in the logs.

A cut is 400 wake-ups and about 2,000 messages, most of which say only "nothing changed". In a profile, a program's turn took about
95 µs, 53 of them in the kernel: 18 to send, 10 to read, 18 to wait. Functions of three lines showed 2 µs. Everything ran cold.

## The options
All are single runs of 10 or 20 s at scale 1, with every check of the audit but the oracle's, on virtual machines of 32 cores that ran
nothing else. Those machines differ by a tenth, so compare only within a table. Cores are the programs', and the whole cluster's.

| settings alone, at d81c900 | pace | programs | all | p99 | |
|---|---|---|---|---|---|
| as it was | 37 ms | 2.78, 2.80 | 6.7, 6.6 | 73, 70 ms | |
| transparent huge pages | 37 ms | 2.73, 2.55 | 6.6, 6.1 | 66, 65 ms | 15 GiB of memory and not 7.4 |
| the whole cluster on 12 cores | 37 ms | 2.71 | 6.6 | 94 ms | the logs wait behind each wave of programs |

| on a second machine, at d81c900 | pace | programs | all | p99 | |
|---|---|---|---|---|---|
| as it was | 10 ms | 6.0, 6.6 | 10.6, 11.7 | 47, 54 ms | |
| link-time optimisation, one code unit | 10 ms | 6.1 | 10.8 | 47 ms | |
| jemalloc | 10 ms | 6.6 | 11.4 | 391 ms | the clients stalled too, so that p99 is the host's |
| glibc's allocator | 10 ms | 5.8 | 10.5 | 50 ms | 1.2 GiB less memory |
| first copies on 8 cores and spares on 3, none giving way to one that it wakes | 10 ms | 4.7 | 9.0 | 43 ms | |
| on 12 and 4, each region's programs on one core | 10 ms | 4.3 | 8.3 | 40 ms | |

| on a third | pace | programs | all | p99 |
|---|---|---|---|---|
| d81c900 | 11 ms | 5.6 | 10.2 | 50 ms |
| and: evaluators remember what is pending; a source's rows lie in their table; no wake-up for a report; logs hurry a cut | 11 ms | 5.4 | 9.4 | 40 ms |
| and: programs huddle on 12 and 4 cores (a9b4086) | 11 ms | 4.7 | 9.0 | 41 ms |

| on a fourth, with two HTTP threads a gateway | pace | programs | all | p99 |
|---|---|---|---|---|
| all of that, and a padded write-ahead log that is started before entries are applied | 15 ms | 3.8, 3.8 | 7.6, 7.5 | 48, 41 ms |
| and: **mailboxes** | 15 ms | 3.1, 3.2 | 6.4, 6.6 | 44, 41 ms |
| the same without huddling | 15 ms | 3.7 | 7.1 | 41 ms |
| the same, with huddling, and rests of 0.7 ms and not 1 | 15 ms | 3.1 | 6.7 | 37 ms |
| the same, with rests of 1 ms | 10 ms | 3.9 | 7.5 | 40 ms |

The peer took 1.44 cores on the first machine and 1.30 on the fourth.

## Three designs for the mailbox
Only the last was built.

1. **A ring for each link, with the socket as its bell.** That saves only the messages that wake nobody, about half of them.
2. **One region for each reader, with a slot for each link.** A paused writer could wake up and write into a slot that had since been
   given to another link, and its records would have good checksums. So only the flags are shared, where a false one does no harm.
3. **One post at a time, on a page of the link's own, beside the socket.** A writer posts only if the reader has taken everything, so
   there is no ring, no second order to reconcile, and no flow control but the socket's. Storms and slow readers never use it.

It needs one `unsafe` block, to see a mapped page as atomics. It does nothing between hosts, and the simulation does not run it: only
its own tests and those on real processes do.

## What failed, and wrong guesses
- The guess was misses of the TLB, as a random read costs 400 ns here and 200 to 330 with huge pages. They gained 2 to 9%.
- The allocator showed as an eighth of the logs' time, but with another one the misses only moved.
- With the first mailbox no cluster started, though its tests passed. A read of a Unix socket stops at the byte that carries files, and
  the loop took the short read for an empty socket.
- One core for each region's programs gained 0.4 cores on one machine and nothing on the next. It was not built, and would have
  tied the threads of a storm to that core.
- Spares with batches of 195 ms and not 120 saved nothing that could be measured.
- Two HTTP threads and not three save about 0.15 cores, but the second workload's p99 went from 186 to 513 ms. Three stay.
- Not waking a program whose sources have not moved was worked out on paper: perhaps 40% of the wake-ups. Its readers would then
  have to infer progress from silence, which is the one thing that they must never do.

## Cold code, looked at again
Runs of 10 s at scale 1 in turn (853a0d5), without the oracle. The machine's speed drifts, so each figure is the programs' cores over those of all other nodes.

| | programs / the rest | p99 |
|---|---|---|
| as it is | 0.81, 0.81, 0.82, 0.82 | 46, 44, 44, 42 ms |
| the binary's code in huge pages | 0.81, 0.80 | 41, 43 ms |
| every process at the same addresses (`setarch -R`) | 0.74, 0.74, 0.77 | 44, 44, 42 ms |
| both | 0.74, 0.74, 0.73 | 45, 42, 43 ms |

Once more the guess of the TLB was wrong. Equal addresses save a quarter of a core, perhaps because 400 processes can then share what the branch
predictor has learnt. That would buy 2 or 3 ms, and cost the randomised addresses of processes that listen on a network, so it was not taken.

## The choice
Mailboxes and huddling, mimalloc and three threads as before, and a pace of 8 µs for each input: 18 ms for the reference network on one host. That
spends all that was saved, and keeps the cluster a little under five times the peer's CPU. A cut now costs about 34 ms. Shorter rests
and a faster pace now buy latency at the same price, about 1 ms for a tenth of a core, so the rests stay as they were.
