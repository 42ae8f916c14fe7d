# Bug 521: a sink lost its cursor at a second hold

**Found by** an independent test of the clients and connectors.

A diff that is released after more than a retention lies below the floor, and cannot be acknowledged. If the next is held too, no later event comes, and a sink that restarts demands `--resnapshot`.

**It is open.** It has no fix and no test yet.
