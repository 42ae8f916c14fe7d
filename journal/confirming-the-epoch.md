# A gateway asks whether its epoch is over

> **Partly replaced.** `trust-disk`, which made this case, gave way to [`recover`](recover.md).

## The problem
A gateway learns its epoch from whichever replica of the cut log it follows, and that may be the one that `trust-disk` gave
up. A test left one replica and one evaluator behind, and started a gateway that heard cuts only from them. It resumed after a
void cursor, served a snapshot and an answer of the old epoch, and confirmed a void acknowledgement.

## The options
1. **The registry's reply names the epoch.** It would be free, but the registry does not know: it hears of an epoch with the
   first seal, a retention later, and its server may follow the same stale replica.
2. **Ask the cut log once, at the gateway's start.** That misses a gateway that was paused or cut off.
3. **Ask it for every watch, answer and acknowledgement.** Taken. It is a majority read, and all of one turn share a round.

The question comes *after* the registry's reply. Asked before or beside it, the epoch could end in between, and a query's id of
the new history could then name another query at an evaluator of the old. A void acknowledgement may reach the registry, where
it does nothing; its client gets `503`, and then `410`.

It costs one more round trip for each of those requests, which was not measured, and nothing for a write or a diff. A stream
that was open before may still deliver what the old epoch had in store for it, as a slow network would.
