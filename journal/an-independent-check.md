# An independent check of batches, encrypted links and keys

Someone who wrote none of the code listed the promises, ran the checkers against them, and read the changes that others had made to
tests. The runs were on machines of eight cores, with seeds that had not been used before. The *original* audit and hunt are
those that came with the interface, and not the copies in `tests/`.

## What is promised, and which record checks it

These are promises 1 to 4 of [the interface](../docs/guarantees.md#the-promises), with what [the guarantees](../docs/guarantees.md) add.

| promise | the record that checks it |
|---|---|
| 1. A write is acknowledged only on a majority, | audit `majority`: two replicas are paused |
| on disk, | the simulation's losses of power. No real power was cut in these runs |
| never lost or applied twice, | audit `acks`, `log` and `disks`; the hunt and the simulation read each log back |
| and eventually in every query. | audit `liveness`; the hunt's calms, in which everything must catch up |
| A request of unknown outcome may be repeated; a batch is logged whole or not at all. | hunt `--batches`; audit `--batch 100`; probe `retries` and `batches` |
| 2. An answer is the query from scratch over the positions that it names, | the hunt and the simulation at every event; audit `oracle` at chosen cuts |
| never half a transaction or one arm of a diamond. | the same, and audit `always_empty`, `cuts` and `follows` at every event |
| 3. Positions never go backwards, | audit `order`; the hunt; `repro_operator.sh stale` |
| and resuming repeats and skips nothing. | audit `replay` and `diffs`; the hunt's readers, which hang up and rewind |
| A cursor that cannot be served exactly gets `410`, and no other does. | audit `cursors`; `repro_operator.sh restore`; `repro_acked_410.py` |
| 4. With all nodes healthy, 99% of diffs arrive within 2 s, storms included. | audit `latency`, here **at a tenth of the size only**: see [the benchmarks](../docs/benchmarks.md). Probe `budgets` holds 2 s beside runaways |
| In a fault the cluster may delay or answer `503`, and is never wrong. | audit `interface`; all of the above; `repro_replay_gives_up.py` |

## The runs

There were three rounds, as the code was still changing. Every run in this table passed, and the failures follow it. The hunts
had 300 s of faults in the first round, and 240 s in the others.

| run | dde0b8b | 6028b26 | 3b00e6e |
|---|---|---|---|
| original hunt, `--hosts 3`: faults (partitions), events | 1,716 (99), 393,082 | 1,233 (67), 330,851 | 1,364 (63), 371,124 |
| our hunt, `--batches --hosts 3` | 1,586 (72), 683,222 | 1,268 (69), 711,312 | 1,314 (68), 691,969 |
| original hunt, `--bulk 2000 --retention 10 --gap 2` | 1,106, 503,287 | 901, 475,237 | |
| original audit, `tessellate` at scale 0.05: faults, cuts that clingo judged | 25, 69 | 24, 16 | 25, 55 |
| the same at scale 0.03, from another seed | 25, 108 | 23, 61 | |
| the same with `ledger` at scale 0.04 | 25, 52 | 25, 21 | 24, 24 |
| the whole probe | 35 of 35 | 35 of 35 | 35 of 35 |
| `repro_operator.sh restore` and `stale` | not reproduced | not reproduced | not reproduced |
| `repro_replay_gives_up.py`, `repro_acked_410.py` | not reproduced | | |

The audits ran 320 s of traffic with a storm, and `--batch 100 --faults all,corrupt --hosts 3`. The rounds used the same three workloads,
with new seeds for the faults. Partitions were real: a connection between two hosts, tried by hand during one, timed out.

Without faults, at scale 0.1 on three hosts of one machine (6028b26), the p99 was 74 ms for `tessellate` and 480 ms for `ledger`. The
slowest diff of a storm took 542 and 913 ms.

**The simulation failed on dde0b8b.** In ten minutes, 42 of about 20,000 seeds failed, and 49 of about 19,000 with cramped limits. All 91 had kept
every promise, and failed because a node stopped for a restore when there had been none. Just after a disk was trusted, an evaluator
compared the branches of two different epochs. ea3bb95 mends that, with a test. On it those 91 seeds pass, and so do 30,000 new ones:
10,000 ordinary and 5,000 with `--feeds`, each with usual and with cramped limits.

**The first probe could not start three of its cases.** It chose its ports among those that these machines give to outgoing connections, and `up`
rightly refused one that was taken. The probes in the table were given `--port 11000`.

Nothing after 3b00e6e was run here. In particular, standby copies had yet to defer their large steps.

## The tests that others had changed

| change | verdict |
|---|---|
| acd4165: the trial's clients follow a `307` | **Tightened.** A redirected write does not count as one of unknown outcome, so one that took effect would be caught. But any `Location` was followed, and endless redirects would have hung the test. Now only a `307` is, within the trial's time limit. |
| 33eac3b, 11f9fa0: the relay in `test_client.py` | As strict. It still cuts its first connection at the same byte, and each test waits until it has. |
| 9e054d3, 7ab2dc5: `bench/overload` batches and surges higher | Harder: 100 times the rate for 15 s, where it was 20 times for 30 s. The audit judges it as before. Read, and not run. |
| a0d327e, 8d23036: the stream harness | **Strengthened.** The first made every test compress. The second gave them back their plain rows, so `a_large_cut_is_exact_when_one_input_breaks_off…` is as it was, and `compaction_frees_the_disk…` runs both ways to the same bound. That left no test of compressed rows under faults in this crate, so the random networks now run both ways. They pass. |
| fd74206: admission, and producers under kills | Stricter. Answers must really be saved, and a kill may again meet a full buffer. |
| a4c9fc8: the bound on spinning in `restarts` | Stricter. Four modes run where one did. The bound is raised only for dataflow in the smallest steps, which did not run before, and only for programs, by one step for each write replayed. |
| 88b450d: 250,000 rows for a summary that outgrows its budget | As strict: at 20 bytes a member they pass the budget by a fifth, where the old rows passed it by two thirds. **A control was added**, a sum over the same rows that must survive. |
| e7b8faa, 2569879: two tests of windows | Rightly replaced. Queries had no windows and now have, so the tests assert that these are charged, at the exact limit, and released. |
| d562973: the spool's model | As strict. The old bound holds once a burst has aged, and a new test bounds the burst. |
| d352dd3, f0e2001: the doorbell, the huddle and the run-up | The doorbell's test keeps every case and adds one. The three tests that were removed went with the code that they tested. |
| 75ee2e7: the handshake | Stricter. Both old cases remain, beside replay, downgrade, garbage and every flipped bit. |

## A way in without the secret

None was found by reading 75ee2e7 and dde0b8b. These were tried:

- Replaying, reflecting or forwarding a handshake. The listener believes nothing before the third message, which needs the fresh keys.
- Asking for a plain link. The kind of socket decides that, and no message does. Plain sockets are in a folder that only their user can enter.
- Sending records or shared memory early. Nothing is delivered or mapped before the handshake ends, and a frame over 48 bytes closes it.
- An empty second secret. An empty or blank file gives none, and not an empty key.
- Using a signature as a key. Tokens, cursors and links each sign text with a different beginning.

What remains: a secret may be as short as one byte, and one recorded handshake, like one token, lets a weak secret be guessed offline.
A link never renews its keys. A replayed first message costs the listener one Diffie-Hellman exchange, which is a matter of floods.
