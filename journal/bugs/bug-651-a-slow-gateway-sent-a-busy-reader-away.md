# Bug 651: a slow gateway sent a busy reader away

**Found by** the test of [bug 357](bug-357-a-client-dropped-unread-events.md), which failed once on a busy machine. The reader's events ended just as its gateway logged that it was sending its clients to the others.

**The cause.** That fix kept clients from leaving while they have unread events. But a slow gateway also ends streams by itself. The reader then worked through what it had been sent, and came back with a cursor that was beyond the retention, and not acknowledged.

**The fix.** A gateway ends a subscription's stream only when it is stopping. Cutwater's clients still leave a slow one once they have caught up. To spare only readers with unacknowledged diffs would spare every busy one anyway.

**What is left.** A plain watch that is over a retention behind is still ended. So is a subscription's reader that is, by a gateway that stops: it must go on from `acked`.

**Why no server can mend that.** The events lie in the client's own socket, so a gateway cannot tell a busy reader from one that has gone, and one that is killed tells nobody anything. These were weighed, and none was built:

- To hold the floor for readers that are sent away only moves the bound, and delays every compaction after a restart.
- To pin the last id of each such stream would copy every watched answer into the registry at each restart, and does nothing for a kill.
- To fall back on `acked` at the gateway would hide from a client that it gets events again, and needs an acknowledgement.

The clients would have to read ahead and reconnect while their callers are busy. That ends the bug up to the size of their buffers.
