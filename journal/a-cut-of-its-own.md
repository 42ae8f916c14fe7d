# A cut of its own

## The problem
A diff is the net effect of a cut. In a trial of 0.5.0, 62 to 849 transactions lay between a diff and the event before it, and of 50 holes that two writes in a row opened and closed, one was seen.

## The options
Only the last was built, so the others have reasons and no figures.

| option | against |
|---|---|
| replay a cut on an examiner, one transaction at a time | nothing can act on it, and the order between sources would be invented |
| the source's leader keeps each write back until the one before has its cut | a write's answer would need the cut log, and a batch could not be logged all or none |
| the leader splits a batch into entries | a new leader would have to finish a batch that it has half of, and positions would no longer be found by a walk over writes |
| the cut log stores what waits | one more consensus round before each cut, for what every replica can work out |
| **replicas find *stops* as they apply, and offer them with their heads** | a cut may now end within an entry |

Nothing downstream changed. Standbys, lagging tenants and replays take several cuts in one turn, but each cut is still its own transaction with its own diff. Only a merged diff nets cuts, and it names no cause.

## What had to be worked out
- **Either leader may change.** The sequencer takes heads from any replica's gossip, so a cursor at the source's leader would not do. An offer says by itself that it hides no stop, and a follower's is as good as the leader's.
  A replica starts from a checkpoint that a cut has taken in, so it finds every stop that waits again. Nothing new is stored.
  The leader offers at most 256 stops or 32 KiB of `meta` ahead of the cuts, and a follower one stop. Without the last two bounds, 60 sources with backlogs could have put 15 MB into each gossip.
- **Within an entry.** Effects were kept by the entry's index. They are now kept by index plus position, which rises with both. A checkpoint is still of whole entries, and so is a backup: one whose cut is within a batch has the rest of it too.
  To wait for a cut between two batches would fail while batches keep coming.
- **The pace.** At the reference's 4.6 ms, 200 such cuts a second would use up the budget, and a pace that is slowed for want of CPU would let the backlog grow for ever. So they have their own, of one a millisecond, and do not count among the eight in flight.
  It is fixed. Nodes report their lag once a second, which is too seldom to steer within 50 ms.
- **`meta` travels in the cut log,** since a gateway would otherwise have to ask the source's leader before each of the operator's diffs. Log servers do not follow that relation.
- **Holds.** A batch that ends a hold may be the last parts of a snapshot, so a source that is `alone` does not divide it. The clients therefore end their batch with the last part, or the transactions behind it would lose their cuts.
- **Feeds netted transactions** before the log ever saw them. The answer to a write now says whether its source is `alone`.
- **`cut` and `time` are not on every line of the log** unless that is asked for. They come late and go with the retention, and a program that compares lines, or posts them again, would break.
- **`if_positions`** needs the last position that changed something. Snapshots of earlier formats lack it, and the three replicas have theirs at different places. So only transactions of format 10 count as having changed nothing, or the replicas could disagree.

## What it costs
Scale 1 for 10 s on 32 quiet cores, one binary in turn, with every check but the oracle's (`bench/run --seconds 10 --seed 55101 --no-peer --no-oracle`, and the same with `--alone 200`). That source had 204 transactions a second.

| | cuts a second | median | p99 | cores |
|---|---|---|---|---|
| nothing is `alone` | 223 | 15, 19, 15 ms | 42, 43, 29 ms | 14.0, 15.3, 15.0 |
| one source is | 427 | 17, 17, 16 ms | 33, 34, 36 ms | 15.9, 16.1, 15.3 |

A backlog of 5,000 took 5.0 s in each of three runs (`bench/backlog`, a network of one program). Another source's diffs through the same program had a p99 of 4.5, 4.3 and 3.6 ms meanwhile, against 4.5, 4.5 and 2.8 before. The longest took 15 ms.
A backlog beside the reference load was not timed.

## Wrong guesses
The sequencer first told a new stop from a repeated one by its position. But the stop before a transaction has the position of the write before it, which may have been heard of and not yet cut. It was then dropped, and a cut with a cause
took in that write too. The tests on real processes passed, and the simulation's checker found it in its fourth seed. The figures above are from before that fix.

`meta` looked like an opaque string. But it is the first JSON of a user's in an event, and the TypeScript client and the console took every number of 16 digits for an integer. `0.30000000000000004` would have ended the operator's stream.
So would a depth that a parser refuses. The two parsers are mended, and a gateway checks depth, strings and numbers.
