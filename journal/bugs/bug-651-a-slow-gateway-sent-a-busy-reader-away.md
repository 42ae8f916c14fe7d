# Bug 651: a slow gateway sent a busy reader away

**Found by** the test of [bug 357](bug-357-a-client-dropped-unread-events.md), which failed once on a busy machine. The reader's events ended just as its gateway logged that it was sending its clients to the others.

**The cause.** That fix kept clients from leaving while they have unread events. But a slow gateway also ends streams by itself. The reader then worked through what it had been sent, and came back with a cursor that was beyond the retention, and not acknowledged.

**The fix.** A gateway ends a subscription's stream only when it is stopping. Cutwater's clients still leave a slow one once they have caught up. To spare only readers with unacknowledged diffs would spare every busy one anyway.

**What is left.** A plain watch that is over a retention behind is still ended. So is a subscription's reader that is, by a gateway that stops: it must go on from `acked`.
