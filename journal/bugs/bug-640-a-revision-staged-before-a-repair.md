# Bug 640: a revision that was staged before a repair

## The problem
`ask` with a cursor judges its question by the network of that cursor's cut. The cursor's epoch is checked only later, so it took the epoch in which the present revision was staged. That was right while only
a restore began an epoch, since a backup has no staged revision. [A repair](bug-292-a-checkpoint-left-a-full-segment-open.md) begins one too, and a revision may be staged across it. Every cursor then seemed
to lie before that revision, for as long as the catalog had the earlier one. A question about a new view got `400`.

## The fix
It takes the epoch in which the revision came into force, if it has. To ask the gateway's role for the epoch would be exact as well, but adds a call to each question.
