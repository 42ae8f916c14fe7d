# An acknowledged cursor, while a gateway replays

## The problem
`tests/hunt/repro_acked_410.py` restarts a gateway and an evaluator with ten minutes of history behind them. In about half of its attempts `after=acked` answered `410`.

An evaluator judges a subscription once it has read the registry up to the cut that the gateway names, which was the latest of the gateway's chain. A gateway that
is replaying knows the present floor from the first message, while its latest cut is still old. A cursor may be acknowledged almost a retention after its cut. So
the evaluator saw a cursor below the floor, had not yet read its acknowledgement, and refused it.

No test had enough history for a replay to take time. `gateway/tests/gateway/replay.rs` needs none: it holds back the gateway's chain after its first cuts,
and cuts an evaluator off just before the acknowledgement. It got the `410` in 0.05 s. Its first version passed without any fix, because the chain stopped before
the query's registration, for which a gateway did wait.

## The options
1. **Have the lookup return the registry's position, and wait until the chain has it.** Exact, but it is one more thing to wait for.
2. **Tell the evaluator that the cursor is acknowledged,** so that it waits. If the cursor expires meanwhile, it waits until the request times out.
3. **Wait until the chain has the cut log's latest cut.** A gateway now does that anyway, so that no answer is older than one that was served before.

The choice is the third. The floor passes an acknowledged cursor only after an evaluator has read the seal, and so the acknowledgement before it, from a cut. That cut is no
later than the one that publishes the floor.

## What is left
If the acknowledgement is in no cut yet when the request comes, and the floor passes its cursor before the same request is judged, the wait does not cover it. That
takes a gateway that stalls for a seal, a saved answer and a cut, and an evaluator that is behind. It was not seen then, and is [bug 96](bugs/bug-96-an-acknowledgement-in-no-cut-yet.md).
