# Judging large writes and cuts with a small model

## The problem
Slices, borrowed rows and results that leave before they are whole only come into play above a few hundred kilobytes. Neither the
trial nor the simulation had a write or a cut of that size, so on real processes none of them had met a fault.

## The options
1. **A second trial, with a model that holds millions of rows.** It would copy the clients and the judge. Not built.
2. **Queries that count large relations.** Then no event is large, and a wrong row can hide a missing one. Not built.
3. **Lanes.** Taken. One tenant's rows are sent in many copies that no rule joins, so each answer must be the small answer in
   every lane. Clients fold what they get, and the model and the judge stay as they were.

## Hitting the middle
Counted with a line of logging at each place, which was then taken out. Voided slices count once for each replica and replay.

| the short form | cuts withdrawn | slices voided |
|---|---|---|
| 500 lanes; receivers are paused until a large write is on its way (one run) | 0 | 0 |
| 1,200 lanes, so that a cut is more than a reader's credit; the body is ready before its cue (three runs) | 0 to 2 | 0 |
| and the sender stays away for a second, so that the others give up on it (four runs) | 1 to 3 | 7 |

## What it found
Its first run waited two minutes for the floor, which stood at cut 289 of 16,160 while every node was healthy. The first guess was
a saved answer too large for one entry, but the acknowledged cursors had all moved on. In a second such run the leader had chosen no
next floor at all, and each copy of one evaluator had over 2 GB of history, with a retention of 2 s.

The next floor was always the cut that the *best* copies had reached one retention ago, provided that no live copy needed less. A
restarted evaluator replays from the floor, and under load it can stay more than a retention behind its twin for good. It was then
always short of that cut, however far it had come. Now the floor is the lesser of the two.

That load was an accident: every small change of a toll changed an answer in all lanes. The rule got a test of its own, and the
large trial was lightened so that only large writes change tolls. That left the mend untried under the load that had failed.

## The first load again
The failed form was never committed, so it was rebuilt: small writes change tolls, with seed 7 and today's ambush. It probably had
the 500 lanes of the table above; today's 1,200 were tried too. Here is every run, from a debug build on a busy machine. The size
is that of all the cluster's folders, sampled every 3 s.

| product | lanes | cores | outcome | seconds | largest size in GB |
|---|---|---|---|---|---|
| mended | 500 | 5 | 3 of 3 pass | 33, 29, 31 | 0.9, 0.5, 0.7 |
| mended | 500 | 2 | 3 of 3 pass | 35, 41, 49 | 0.4, 0.5, 0.5 |
| mended | 1,200 | 5 | 3 of 3 pass | 78, 85, 55 | 1.3, 1.6, 1.0 |
| with `waiting-for-a-copy-that-stays-behind` planted | 500 | 3 | one run, stopped for its size | 124 | 10.4 |

With the old rule the folders grew by about 90 MB a second from the 15th second on, and never shrank. So the rebuilt load brings
the failure back, and it was the bug that filled the disks. Near the end of that run `status` showed every node healthy, with no lag.

The form with 500 lanes stays, as `the_floor_rises_after_ambushes_while_small_writes_make_large_diffs`. The long form has not been
run with this load.
