# Faster hand-over

## The problem

At full load a paused leader of the cut log held up every diff for 0.8 s, and a paused query evaluator held up its tenants for half a second. The aims were 250 ms for any one node, and 500 ms for a zone.
Shorter ticks would get there, but an idle cluster would send and wake five times as much, and a busy host would hold elections all day.

## The design

Nothing is sent more often. Each party asks only once something that it had reason to expect has failed to come.

| who | asks when | and leaves when |
|---|---|---|
| a log server | a mate's flow of frames has broken off for 25 ms | the ping is unanswered for 60 ms, or for four times the longest recent delay, and the third server agrees |
| a reader | its copy is silent after a flow. It now probes that copy too | another is ahead, and its own has not answered for 30 ms |
| a gateway | a heartbeat is overdue while cuts come | the copy has missed two probes, and the other has finished a cut that was taken since |
| a client | every 80 ms, but only while answers or events keep coming | as before. A stream that had lasted a second resumes without a pause |

Three waits for the next tick went too. A pre-vote that comes within the lease is kept until the lease is cut short. A follower whose log is longer than the candidate's campaigns at once. And a new leader of the cut log
says so at once, and is sent the heads.

## What each change gains

In the simulation (`sim/src/failover.rs`): six programs in a row on three zones, with a write in every 5 ms. The longest wait, in ms:

| | cut log's leader paused | evaluator paused | a zone cut off, six runs |
|---|---|---|---|
| with the changes at leaders and gateways | 178 | 133 | 441 to 712 |
| and at readers | 107 | 134 | 194 to 267 |

On 32 quiet cores, the reference workload at scale 1, three runs each in turn, without the oracle. Every other check held. That build also had [the follower's commit](#not-taken-a-follower-that-commits).

| longest diff, ms | before | after |
|---|---|---|
| `log-0` paused | 778, 807, 816 | 302, 312, 306 |
| the busiest evaluator paused | 653, 420, 460 | 280, 338, 301 |

    bench/run --seconds 15 --no-peer --unjudged --out DIR -- --aim --faults pause-log,pause-other --fault-seconds 2 --gap-seconds 4
    tests/audit/audit check DIR/workload DIR/record --no-oracle

**So 250 ms is missed.** The log server was paused 9 s after its start. A server begins with a timeout of 600 ms, which halves every 5 s, so it still had about 170 ms in place of 60. A later pause should cost less, but was not timed.
The clients' change was not timed either, nor was a zone on real processes.

## Needless elections

Outside the faults, the three runs before had one round of elections for a slow leader, and the three after had three. All came within 5 s of the start, while the workload was being loaded. The new timeout is then about as long as the old
rule's, and the log does not say which of the two it was. None came during the traffic. No storm was run.

## What went wrong

- An early pre-vote was kept for one tick. The other follower may need longer to agree, and the election then took three more.
- A follower whose link to the leader had closed did not count that as a suspicion. So it never agreed with one that only heard nothing, and both waited out the lease.
- The simulation's test first showed waits of 2 to 3 s. Its programs had drawn tiny steps, so a standby took a few rows for a storm, and [deferred](deferring-standbys.md) them on a host that is busy for ever. The test now fixes the size of steps.
  A copy that fails in a real storm on a busy host can still cost that long.
- With the new timing, `a_source_that_has_gone_back_to_when_it_was_held_waits` failed, for an older fault. A server that dialed again just after a link had closed gave the testimony of its last tick, and only the first on a link counts.
  It now takes stock at the close.

## Not taken: a follower that commits

A follower's synced entry and the leader's, of one term, are a majority. So the leader of the cut log said how far its disk had come, and a follower committed by itself, a round trip sooner. On paper that needs two more rules: the leader's word is void
once there is a new link to it, and a read at the leader waits for all that is on its disk, as a follower may have published that.

The first build was wrong all the same: 35 tests failed, some with two histories under one cut. The likely cause is that a leader which steps down within its term kept its own word, and counted its disk twice.
It gains about 2 ms between zones and nothing on one machine, so it waits until a long search of seeds has passed.

## A partition between a cut's rows and its progress

One of the six simulated partitions took 502 ms, where most take 220. A reader had had the rows of a small cut and not its progress. It took that for the start of a large cut, and went back to its long timeouts.
Rows of under 4 KiB now leave the timeouts as they are. With cramped sizes the same test took a second, for another reason: each step's late commit counted as large work, so its node claimed the cores, and readers gave every copy 400 ms more.
Only the commit of a step that was itself large, or proved to be long work, is now put off.
