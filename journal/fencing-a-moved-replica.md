# Fencing a log replica that has moved

## The problem
To drain a host, its log servers must move. A replica already rejoins with an empty disk, so the plan was to keep Raft's three
seats and start an empty replica elsewhere. But a lost disk takes its process with it, and a move does not: the old process may be
paused, cut off or simply not told, and wake as a leader with a sound disk. If any replica ever takes it for a peer again, there are two majorities.

## The options
1. **Raft's change of members**, by joint consensus. It has the newcomer catch up before it counts, which is better. But the members
   are in the log, and here a replica may return with an old log and must hear "both others" before it trusts anything. It would ask
   those of its old disk, which may be two that were removed. Not built.
2. **Copy the folder**, and restart there. The newcomer is then an old disk at worst. It still needs a fence, and a second way when the
   old host is dead. Not built.
3. **A fence**, by a number that rises with each move. Taken.

## The first design loses a write
It had three rules: a replica records a higher incarnation durably and closes the older link before it answers; answers carry all
incarnations; answers from lower ones are void. The argument was that the newcomer counts only after it has heard both others, so that
by then both have shut out its predecessor. `crates/log/tests/fence_model.rs` searches every order of moves, restarts and lost
disks in a model with one write, and finds this in seven steps. O moves to N, and A and B are the others.

1. O moves. N asks A, which records the move and answers.
2. A returns with an old disk. It hears O, and B, which has not heard of the move yet. A has recovered.
3. O and A acknowledge a write.
4. N asks B, which records the move and answers. N has both answers, and N and B are a majority without the write.

A's answer outlived A's promise. That is the flaw that Michael et al. (2017) found in the recovery of Viewstamped Replication, one level up.
To ask twice does not mend it, as A and B can forget in turn any number of times. What does is a moment at which *both* know: then
whichever forgets learns it again from the other, before it takes part. So an answer to N counts only if its sender has been told by the
third replica that this knows of N too. It costs one flag in the answer, and nothing for a replica that has never moved.

`moves.rs` plays those four steps on the real servers, and fails without the flag.

## What else the search found
Each of these was a surprise, and took the search 11 to 18 steps with two seats moving.

| it lost the write when | what came of it |
|---|---|
| a second newcomer knew only its own incarnation, and answered a replica that had heard the first one's predecessor | a rule: a server starts with all the moves in its layout |
| the witness was itself a replica that had been replaced, which the sender had forgotten | the asker tells its moves before it asks. The code did so already, by luck; now it is a rule |
| a replaced replica lost its disk and ran on, and then a second disk was lost | no rule can help: two old disks and a stale process are the whole old cluster. A replaced server with an old disk counts as the one lost disk for as long as it runs. Its supervisor stops it |

With all six rules, one move has 110,598 states and two have 29,908,887 (283 s), and none loses the write. Without any one rule, some state does;
without "one at a time", a write that only the two old replicas have.

The model has no delays. The real servers ran 2,400 seeds of `logs/random.rs` with moves among the other faults, and with the replaced
servers running on, paused and restarted. One seed failed, by a fault of the simulated links: a node was not told of a link that it had closed.

Since format 10 tenures do the work of the witness, which is gone: see [one spoken format](one-spoken-format.md).

## What it costs
A move counts as the loss of that replica's disk. A write that only the old replica and one other have is on one disk of the new three,
until the third has it, which takes a round trip as both are healthy when a move begins. And until the newcomer has caught up, the log
stops if another replica does. So log servers move only on command, one of a log at a time, and the old folder is kept.
