# Handovers: a move copies, and a revision keeps its tables

## The problem

A node that moved replayed the retention: 27 s after 90 million changes, and as long as the program had ever computed. One more rule in a program of ten million facts took 17 s, as it derived everything again.

## A move

| option | |
|---|---|
| serve from the head, and fill in the past behind that | Not built. It is the only way to a time that is independent of the retention, and the only one without a twin. But every reader assumes that a stream reaches back to the floor, so each would have to pass over such a copy, and two streams would have to be spliced. |
| read the twin's stream as a subscriber, and write it anew | It decodes and encodes every block, and has nothing for an evaluator. |
| **copy the twin's files, and start as after a kill** | chosen. Streams, histories and images all recover from a kill at any moment already, so the receiver needs no new rule. One protocol serves programs, evaluators and revisions. |

- The donor opens the manifest first, and offers a stream only up to its last whole cut. A cut can be taken back and written again, and a copy must not have half of each.
- A folder is filled in this way only once. A twin that is cut off may hold an undone history, and a node that discards that would fetch it again for ever.
- A first copy that restarts without an image does not fetch its twin's. The standby serves meanwhile, and waiting for a twin that has yet to start could cost more than the load.

## A revision

| option | |
|---|---|
| restore the old version at exactly the cut of staging, and take the new inputs' difference from there | It reads nothing that has not changed. But both copies must get that very cut, with the same gaps, and a changed input needs the difference of two snapshots anyway. |
| leave an unchanged downstream program running | Both copies must switch at one cut, which a program may pass before it hears of it. |
| **load as ever, into tables that are there already** | chosen |

The adopted tables of inputs are counted down to nothing, and the load counts them up again. What differs is then an ordinary change. So the image may be of any cut and any history, downstream programs need nothing more, and no rule for gaps or limits has changed.
If such a load fails, it is repeated from scratch, and only that can have a revision refused.

The price is that a revision still reads all its input, and still passes all rows downstream and into the evaluators' difference. A program that only passes rows on gains nothing, and fetches no image.
A table that counts both an input's rows and derivations is not adopted, as nothing says which part of a count is whose. `reach(n) :- root(n)` makes such a table.

A prototype compared hashes of the rules. Here the descriptions themselves are compared, so there are no collisions. They name the compiled tables that each atom reads, as the planner chooses projections from the whole program.

## Figures

These are of `bench/restarts`, on a very busy machine, with one or two runs each. A move cannot read as less than 1.2 s there, which the tool waits before it asks for the status.

| | before | after |
|---|---|---|
| `churn`, after 10 million changes: a program moves; its CPU | 4.5 and 5.6 s; 3.0 and 3.4 s | 2.0 s; 0.3 s |
| an evaluator moves; its CPU | 1.6 and 1.9 s; 1.2 and 1.1 s | 1.3 s; 0.2 s |
| `auction`, 2 million bids: one more rule; the CPU of each new copy | 3.0 and 4.7 s; 1.2 and 1.4 s | 2.9 s; 0.8 s |
| the same with 10 million | 17 s, in an earlier measurement by another tool | 6.5 s |

**The aim of 3 s for a revision was missed.** Of the 6.5 s, 3.8 went to fetching and reading the image, and 2.2 to counting the input again. The image crosses a link and the page cache even on one host, where a hard link would do.
**So was a move in 10 s at any retention.** It goes at the speed of a copy, which was 470 MB in a second on one host.

## What the simulation found

An image left out the program's code, as planning gives the same again. After an adoption it does not: the constants are then words of the old version's symbols. A restart took `"0"` for another text.
The digest of the outputs missed that, as they were stored, and the first delete ended the process. 2,000 random programs and a hundred revisions on real processes had passed, as none was restored after it had adopted. The constants are now in the image, and the cross-check does both in turn.

## The logs' start

One restart took 15 s, though both copies of the program were back after one. A source's checkpoint names the last cut of its stream, and counts only if the stream's files have that. In a quiet cluster the last cuts stay in memory for a minute, so the replicas could go back to a checkpoint from the middle of the load.
The stream is now written out with each checkpoint. That cause was found by reading, and the restart itself was not traced.
