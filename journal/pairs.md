# Pairs: two replicas go on through their own restarts

> **Replaced.** A server now [resumes by a note in memory](resuming-by-a-note.md).

Pairs were in 0.6.0 alone. They were removed for bugs [294](bugs/bug-294-a-pair-that-has-gone-back.md) and [320](bugs/bug-320-a-sound-majority-waits-for-a-pair.md), with their model and their tests.

## Why they were removed

The options were weighed by argument. None but the last was built, and no new model was searched.

| option | why not, or why |
|---|---|
| Keep a record on disk, in any form. | Two snapshots from the outage are, bit for bit, two servers that restart together. Whatever lets the second go on without the third lets the first do so. The model had shown a case of this, and had been told to assume it away (`NoPairOfLeftovers`). |
| A partner that runs on vouches from its memory. | That ends 294, but not 320. For 320, A must give up its pledge while B is silent. B may be only cut off. A then commits with C, returns to a snapshot, and meets B, to whom that is a crash and a restart. One old disk loses a write. So no design lets a server crash and return without the third, and also lets two sound servers go on. |
| The same, with a lease on the pledge. | The clock of a paused virtual machine may stand still, and no other rule for durability rests on one. |
| A server that stops cleanly leaves its term and the ends of its logs with one mate, which keeps them in memory until the next tenure. | No fault was found in it, and it shuts nobody out. It covers only clean restarts, one at a time. It needs a model with tenures and moves before it is built. |
| **A server always hears both mates.** | Chosen. It is the rule that `fence_model.rs` searches. |

The cost is the wait of 0.5.0. While one replica is down, the restart of a second stops their logs until the first is back or replaced by an empty machine, and no source can be added.
A cluster of 0.6.0 that was stopped during a pair needs its third server, or an empty one under that name. The file `pair` is no longer read.

The rest of this page tells how pairs were designed.

**The problem.** With one host down, a clean restart of a second stopped all writes until the first was back. It showed when the product was tried as an operator would. The cause is promise 5: B may have committed with C what A lacks,
and cannot tell an old disk from a restart, so A's word is too little.

## The options

All but the last were weighed, not built.

| option | why not |
|---|---|
| Trust a sealed folder, as etcd trusts its disk. | A snapshot of a volume keeps its seal. One old disk would then lose writes. |
| Five replicas. | Recovery needs three of the other four, so a lost zone and a restart still stop the log. |
| A high-water mark on a fourth machine. | It must be written before each acknowledgement. |
| The running partner vouches, from its memory alone. | It needs no file, and no two snapshots can fool it. But the two could not restart together, and a partner would have to say whom the other shuts out. |
| Two servers share a counter whose value is the pair's phase, and an old disk adopts the later record. | The first proposal. It was searched only to 26 steps with two pairs, and without tenures or moves. |
| **Two servers record a pair of nonces, and use it only if both disks have it.** | Chosen then. |

Nonces remove most of the counter's cases. Records are equal or not, so nothing is adopted or ordered. A pledge that was never recorded is on no disk, so it needs no sync and can be taken back unasked. One file is written as the pair forms, and once as it ends.

## The model

`crates/log/tests/pair_model` runs on stateright. A bad disk passes for sealed there, and may hold any pair that its seat has ever had, which is more than the real roll call lets through.

| pledges of each of two seats, by the seat that they shut out | restarts | a second machine for | states, all safe |
|---|---|---|---|
| 0, 0, 1 | 4 | | 6,972,726 |
| 0, 0, 2 | 2 | | 3,276,533 |
| 0, 1, 1 | 2; 3 | | 2,907,589; 23,681,826 |
| 1, 1, 1 | 1 | | 2,636,590 |
| 0, 0, 1 | 2 | a partner; the third | 12,316,288; 9,589,159 |
| 0, 1, 1 | 1 | the seat in both pairs; one in one | 13,033,739; 11,197,938 |

The tests search 1.5 million states within smaller bounds, and find a loss without each of eight rules and two assumptions, in 11 s of one core. The ninth rule needs the deeper search.
The first form had a step for hearing a pledge, and 7.1 million states in place of 2.9. Now a process may act on any pledge of the tenure that it knows, which allows more and has fewer states.

What it found, all with a predecessor that runs on:

1. **A leftover is an old disk.** A moved server still holds its half of a pair, and its partner returns to a snapshot with the other half. To both that is a restart, bit for bit. The third was the witness before. This is a [known limit](../docs/guarantees.md#the-fault-model).
2. **So is a machine whose volume was cloned during a pair.** The clone starts without the third, which so never hears of its tenure. The old machine, the third and an empty partner then go on without the clone's writes. A limit too.
3. **A newcomer could inherit its predecessor's pair** from a snapshot, with the same end. That one has a cure: a pair holds for one incarnation.
4. One trace was the model's own fault: it took a clone beside a running original for a good disk.

## The price

- **A partner and the third cannot go on without the other partner.** No timeout can mend that. If A could end the pair alone, it could commit with C, return to a snapshot, and meet B, to whom it had only been silent.
  A third that has restarted needed both anyway, so the loss is for one that was cut off or paused. That is why a pair forms only after 40 s, near the minute that is promised, and only if both miss the third.
- **Two snapshots from within one pair pass** while the third is out of reach. Two partners that start together therefore listen for the third for a second. Without that wait a test has two different cuts under one number.
- A partner on an empty disk or a copy waits for the third, though its partner has everything. That keeps the rule of two sealed folders whole. The pair stays, so the right disk is enough.

Two partners that start together begin a branch. It names the third with the highest incarnation, since a third that had just moved would otherwise count as forked.

At first a server pledged only once every log had recovered. A source that was staged early in an outage then prevented the pair, as its new log waited for the third. But a server can have promised something only in a log
that it or a mate had at its start. So later logs need only the partner, and a source can now be added while a zone is down. The model has one log, and does not cover this.

## The wait after a return

An election's timer would add 1.2 to 1.6 s. So the partner with the longer log campaigns at the tick after the answer for recovery. From the start of `up` to the next confirmed write, in debug builds on a machine whose load was over 100:

| run | in turn | together |
|---|---|---|
| `tests/system/hosts/test_pairs.py`, twice 8 side by side, 3 returns each, looked at every 0.1 s | 0.8 to 1.0 s | not timed |
| `audit run --hosts 3 --faults restart-two,old-disk --fault-seconds 3`, `tessellate.py --scale 0.01 --seconds 130`, 108 nodes, one run, six sources | 1.2 to 1.6 s | 2.2 to 2.5 s |

In the audit's first return, a second passed before the host's nodes ran. All its checks held. 970 seeds of `nor_while_pairs_form_restart_and_end`, with 10,797 starts in a pair, and 1,100 of the whole simulation (300 each with `--hosts` and `--revisions`) found no fault in pairs.
