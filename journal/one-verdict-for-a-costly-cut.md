# One verdict for a costly cut: why it was not built

**The problem.** A program's copies fail at different cuts, and the cut log's leader must show afterwards that none has served the cut. That has grown margins, final failures, proofs of `ulimit`, predecessors and [permits](permits.md), and [bug 80](bugs/bug-80-restart-fails-a-healthy-program.md) is still open.

**The proposal** was to make permits the only rule.

1. A step under half its limit is published at once.
2. A heavier one waits for the cut log's verdict, which lets it pass or begins a gap.
3. Slow growth beyond `memory` begins a gap only at a cut that is not yet taken.
4. A replay obeys the log, and judges nothing. A copy that cannot replay is down.

It would delete `control/src/{ulimits,predecessors}.rs`, `Standing`, and much of `control/src/gaps.rs`. Nothing was built. What follows is from reading.

## What stands in the way

| case | why the four rules do not do | what it would take |
|---|---|---|
| A runaway comes while both copies are down. | Its cut is then replayed, and by rule 4 nobody judges it. | A replayed step without a verdict must be held to the limit. That is sound, as any step that was served without one took under half. |
| The same under a `ulimit`. | If the limit is the process's own, a step that was light before the `ulimit` was lowered is heavy now, and gets a gap though it was served. That is bug 80. If the limit is the program's `memory`, a copy with less than half of that can never show that a step is heavy, and a runaway stops its program for good. An earlier fix of bug 80 did that, and was undone. | The cut log must record the limit by which each stretch of cuts was called light, before any copy serves under a higher one. |
| A load: at a gap's end, at an epoch's start, or for a tenant's return. | It is no step, so half the limit says nothing of it, and a load can take several times what the steps did. | A verdict for each such load, and a margin for any later load. So `Standing` shrinks, and does not go. |
| Rule 3. | A silent copy must not pass a gap that begins at a new cut. | The branch that a stream tells of ahead of its cuts, as now. So fences stay. |
| Workers. | Their outputs count differently in a load and in a step, and may do so by more than twofold for an aggregate. | Unknown. |

So the design needs a new entry of the cut log besides, and a model of it first. The stories of `sim/src/edges.rs` assert the present rules, and would each need a successor.
A seed of `--tenants` takes about ten seconds of a core, so the thousands that such a change needs did not fit before the release either.

**What would be gained** is still real: predecessors and the proofs of `ulimit` go, since a moved or silent copy can have served no heavy cut without its verdict.
