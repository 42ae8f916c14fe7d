# Bug 550: a refused reader took a lease

**Found by** an independent check of a record against the promises.

The gateway takes the lease before it checks the cursor. The last reader, whose lease had lapsed, then gets `409`.

**It is open.** It has no fix and no test yet.
