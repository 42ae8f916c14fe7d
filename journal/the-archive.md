# The archive is the logs' own entries, in a chain of objects

## The problem
A destroyed region lost everything since the last manual backup, and nobody could say what an answer was yesterday. The aim: lose at most 5 s, for half a core, with no write waiting.

An earlier design on paper put the store into the write path, and a review found four faults in it. An outage of the store stopped all writes. A cold start read the store.
Its end mark fenced only uploads. And once old objects were pruned, a paused uploader could create the mark's number again.

## What is stored
None but the last was built.

| option | |
|---|---|
| each source's transactions, as `GET …/transactions` gives them | Anyone can read them. But they lack declarations, marks, fences and refused retries, and the registry has no such log. A second state machine would have to agree with the first for ever. |
| the streams' deltas | They have rows only: no producers, checkpoints or subscriptions. |
| a backup every few seconds | A backup of the reference's size takes longer than that. |
| **the entries of every log, between two cuts** | The replicas' own code applies them, so whatever a later change adds to an entry is carried with no work here. Golden bytes already keep them readable. |

The cut log's entries name each log's head with a random mark. A replay compares those after every record, so entries of another history cannot pass, even with the same terms and indexes.

**A backup may lack a source** that was only staged, and a source may come after it. Asking for such logs in the backup would bring bug 199 back. So a span of a source that has taken no write begins with its state, which is a few bytes.

**A cut may end within a batch** of `alone` transactions, while a state has all of the batch. Half a batch cannot be saved, as its producer's `seq` and digest are of the whole.

**Wrong guess:** that a restore should go back to the last cut that divides no batch, lest it bring in what came after `--at`. With three sources that each wrote such batches every 0.25 s, no cut was whole:
a restore went back by 33 s and 48,000 archived transactions. And a cut names a batch only once that is committed, so all of it was written before the cut's time. A restore now has it whole, as a backup does.
The commit "Restore a divided batch whole, and let a standby add the last cuts" removes the first design.

## One writer
| option | |
|---|---|
| a lease in the registry, as sinks have | It cannot order two clusters, and after a restore there are two. |
| a head object that is replaced by compare-and-set | A folder has no such operation, and one damaged object would hide all. |
| **numbered records, created only if absent** | Archivers and restores race for one name. |

A standby needs no lease either: it acts when the chain is 4 s behind the cluster's own time, and at worst does work twice.

The paused writer and pruning: the pruner first creates `pruned/N`, and a writer lists that folder after each record. Whatever it has left below N is never read, and it learns that it is not the writer.
To compare only with the record before would not do, as another paused writer may have just made that again.

Records lie in folders of 1,000, three deep. So the head is found in three listings of one page each, in a folder as in S3, at any length. Names that count down would do it in one for S3, but a folder lists in no order.

Large bodies are parts of 8 MiB, each an object with a random name. A multipart upload has no condition in this library, and leaves unseen parts when a process dies.

**What failed.** When its folder was unmounted, the first build began a new archive on the mount point, and reported no lag. It now refuses an empty place where the cluster has noted an archive.
A new archive reported a small lag before its first backup was there, and the drill then found nothing to restore. Until then the lag now counts from the start of the epoch.
It also added a run's first record before it told the cluster, so a store that was slow at that moment gave a gap at once.

## A restore ends the run
`restore` replays first, and then adds a record that names the new epoch's nonce. So a restore that fails ends nothing, and every other host finds that record and comes to the same backup, even if the old archiver was still running.
The price is that a rehearsal would end the live cluster's archive. `--as-copy` only reads, and `--continue-after N` undoes the mistake. That takes the record's number so that it can stay in a unit file and do no harm.

## Holding history
| option | |
|---|---|
| the holds that subscribers have | They end a retention after the holder has died, and know nothing of disks. |
| hold only the logs' compaction, and let the floor rise | It would keep less, as streams and diffs could go. But each replica would need the heads of cuts below its floor. Not built. |
| **a note in the cut log, at which the floor waits** | It outlasts the archiver, a change of leader and a restart, and so does the lag that is computed from it. It rides on the next cut, and adds none. |

The floor waits for `--hold` at most, since a rebuild replays from there. It also goes on once a disk has less than twice the evaluators' watermark plus the largest log server, which is well before writes would be refused.

## Questions with no cluster
An examination is a coroutine that asks for rows and for replies of the logs. So the same `ask` and `why` run on a replay: the programs upstream are evaluated first, and stand in for their streams.
`changes` keeps those evaluators, and gives them each cut. At a revision or a new text it evaluates from scratch, and subtracts the answers.

To start a real cluster from the archive was the other way. It takes a process for each program and all tenants' rows, and cannot step through cuts.
Here a program that keeps tenants apart gets only the one tenant's rows, so another's runaway does not fail the question.

## The witness
The archive's last cut has its epoch and its branch, and the cluster its id. A cluster whose lineage does not lead through that cut has gone back, however far it has run since. The archiver writes that into the cut log's note and exits, so `status` goes on saying it.
A cluster that goes back and then repairs rows, all while no archiver runs, passes for one with a gap.

## Figures
Build 4dbecc13 on a virtual machine of 32 cores (AMD EPYC), into a folder. `bench/archive` played the reference for 15 s (seed 8001, the cluster on 24 cores), in turn with and without an archiver. Every check but the oracle's held.

| run | the cluster's cores | diffs: median, p99, longest, ms | lag: median, longest, ms | the archiver |
|---|---|---|---|---|
| without | 11.49 | 37.1, 103, 178 | | |
| with | 10.71 | 35.8, 50.7, 103 | 496, 1,040 | 0.017 cores, 63 MiB |
| without | 10.28 | 34.5, 47.7, 75.2 | | |
| with | 10.80 | 35.8, 52.7, 70.5 | 529, 1,039 | 0.017 cores, 76 MiB |
| without | 10.59 | 35.3, 344, 547 | | |
| with | 10.30 | 35.3, 52.5, 71.9 | 560, 1,039 | 0.017 cores, 66 MiB |

Two of the runs without were disturbed, so these do not show whether the archiver adds the 3 to 5 ms by which its p99 exceeds the best of those. No backup fell within the traffic, so the cost of one is not in them.

`estate` at scale 1 ran once (seed 8002, 20 s). The archiver was started before the load of 40 million facts, so a restore replays that from records. The archive had 900 MiB, and the archiver took 171 MiB at most.
A restore of a cut within the traffic took 29.6 s, and all nodes served after 58.1 s. Ten tenants' answers were those that the old cluster had given at that cut. One `ask --archive` took 38.5 s, and was equal too.

**A miss:** before the traffic began, the lag reached 67 s there, and 4 to 6 s for the reference. Until the first backup it counts from the cluster's start, which may be all of the latter.
A later run at scale 0.15 showed that it is all of the former too. The lag rose evenly to 36 s, and fell to 0.2 s when the first backup was archived, 8 s after the load had ended.
So an archiver that is started during a bulk load protects nothing until about its end. Why that backup takes so long was not traced.

The drill's test lost 0.27 s and 31 of 3,338 writes in one run, with a debug build and SeaweedFS on loopback.
