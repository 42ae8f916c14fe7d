# Upgrading one host at a time

> **Partly replaced.** The gate on the format stays, but a build now [speaks one format, with tagged fields](one-spoken-format.md).

**The problem.** The fingerprint of a link covered the format, so two builds refused each other, and all hosts had to stop together. From its first
start a new build wrote its own format, so there was no way back.

## The gate

| | as in | |
|---|---|---|
| one binary that bundles the earlier ones | TigerBeetle | no dual encodings, but all replicas restart at one point |
| an encoding with tagged fields | Protobuf, in etcd | an old replica would skip a field of an entry, and come to another state; so it needs a gate too |
| **a build speaks two formats, and the catalog names the one in force** | CockroachDB | chosen |

The catalog already reaches every node, and is durable on a host before its nodes hear of it. So the gate is one more step of the reconciler.
`WIRE_VERSION` is gone: replicas send entries and snapshots as they are stored, so two numbers would always have moved together.

**By itself, or by a command?** Kafka and MongoDB finalize by a command, etcd and CockroachDB by themselves. A command that is forgotten blocks the upgrade
after it, months later, and needs a route and a client. So it is automatic, and waits until every node has loaded: a build that crashes on the last host
leaves the way back open. `--max-format` on any one host holds it for longer. The same flag gives the tests an earlier build without compiling one.

**The handshake** has each end's format and the range that it speaks. Trying each format in the fingerprint would have needed no new bytes, but protects only
the listener, and cannot say what is wrong. A refusal closes one link and ends no process, or a single host with too new a build could stop all others.
Only the catalog ends an `up`.

## What the plan had missed

Until a cluster is first changed, each host works out the catalog for itself, and the fingerprint is a digest of the compiled plans and the layout. A build with
a better compiler or balancer would have been refused whatever formats it spoke. A folder now records the digest and the build that made the layout, and any other
build takes both as they are. The first such build also has the catalog put into the registry, where a host with an empty folder finds it.

Starting every cluster in the older format would have been simpler, and would spare the rule against beginning with an empty folder. But each new cluster would then
change its catalog at once, and a changed cluster no longer follows its flags.

## The formats

| format | | |
|---|---|---|
| 3 | 0eeeddd | read |
| 4 | 3f52bfe: batches, keys, lineages | read |
| 5 | gaps and the catalog | spoken |
| 6 | the same, with the logs' snapshots compressed | spoken |

Gaps and the catalog had changed the snapshots and still called them format 4, so a folder of 3f52bfe stopped its log servers. Its golden file is back as it was.
The folders of the unreleased commits between are not read.

Whether a compaction is worth it still goes by a snapshot's plain size. By the size of the file, compactions would have come more often, and each replays the whole state.
One test of a full disk then failed, as its answer of zeros took no room any more. The tests' padding is now random, or others would have become easier unnoticed.

All the logs' snapshots after 20 s of traffic at scale 0.05, with seed 7 and a retention of 5 s, one run each. The time that compressing takes was not measured.
It is spent on the compaction's thread.

| workload | format 5 | format 6 |
|---|---|---|
| `tessellate` | 7.2 MB in 43 files | 3.1 MB in 42 |
| `ledger` | 19.0 MB in 45 | 11.1 MB in 45 |

## With real binaries

The suite's earlier build is this one under `--max-format 5`. These trials had e77be3e instead, which has the gate, calls itself 0.1.0, and has no code for format 6.

- **The suite's test** passed with it as `EARLIER_BINARY`.
- **The audit** ran on three hosts, with the reference workload at scale 0.02 for 130 s, a retention of 20 s, and unoptimized builds on a crowded machine. The hosts went
  over to c799c88 one at a time, 25 s apart. That build's digest had been altered, as another compiler's would be. Every check held, with 24,615 acknowledgements,
  26,140 events and 23 cuts judged by the oracle. One request got a `503`, the slowest write took 211 ms, and the slowest diff 414 ms. The catalog went into the registry
  as the first host came back, and format 6 came into force 3 s after the last had been stopped.
- An attempt before that was set up wrongly. All three hosts changed at once, and the audit had not been told the retention, so its check of the log failed at the
  entries that had expired. Its other checks held.
- **Folders** that the binaries of 0eeeddd and 3f52bfe had just written were opened, and served the same facts, queries and cursors. The second is now `format4.tar.gz`.
- **The way back.** On a folder of format 6, all three old binaries exited with status 1, and the logs' files were the same byte for byte. With `cluster.json` edited
  to say 5, the log servers of e77be3e stopped at the first snapshot, and removed none.

## What is left

- Nothing pins the messages. Only the test with a real earlier binary, before a release, notices one that has changed without a new format.
- Formats 5 and 6 differ only in snapshots, on disk, between replicas and in backups. No other message has two forms yet.
- The simulation runs one build. The gate's decision has unit tests, and the rest is tried on real processes.
