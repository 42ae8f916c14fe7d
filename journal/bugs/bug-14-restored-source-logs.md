# Bug 14: Putting back only the sources' logs gave wrong answers

**Found by.** The review of 0.2.0.

## How it showed
The three folders of a source's log were put back from a copy, and those of the cut log were not. Positions were used again, and a subscriber's cursor was accepted, with wrong rows.

## The cause
Three replicas that go back together cannot tell. The cut log took any larger term and index for a continuation, and the restored log soon had those again.

## The fix
After a start, a source or the registry takes no write until it has every entry that the cuts name, with the same position, up to a cut that the cut log's leader has
confirmed. A leader that lacks one begins a new generation, and so an epoch, and takes writes only after that. Until then no cut takes a head with an earlier position.
The server also waits until the registry has the catalog that it started by, so that it acknowledges no write to a source that a restore has undone.

Two short cuts keep the usual restarts as available as they were. A replica that has run throughout vouches for one that restarts. And a server that holds the cut log
itself reads the heads from its own replica, without waiting for an election there.

## What it cost
A source on servers of its own, whose three replicas have all restarted, takes no write while the cut log is down. Before format 7 is in force, that is so whenever its leader
has restarted. The first write after a start or to a new source can wait a few tenths of a second longer. After `trust-disk` has lost entries, writes wait for the epoch. Format 7 has the message `Verified`.

## The test
`crates/log/tests/logs/restores.rs`, and the simulation's `restore_some_logs`.
