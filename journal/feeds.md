# Feeding a source: holds, keys, and a feed that keeps nothing

Real facts live in databases, and nobody could write a right bridge: there were no keys, no way to start afresh, and no transaction over 64 MiB.

## A transaction in parts

| option | why not, or why |
|---|---|
| Buffer the parts in the state machine, and apply them at the last | An abort would be free. But a write could not be answered with its position, the buffer would be part of snapshots, and other producers' writes would overtake it, against the interface. |
| Let the cutter know who holds what | A second copy of the truth, which a new leader of the cut log would have to learn before its first cut. |
| **Apply every part at once, and offer the cutter only a head at which nobody holds the source** | Chosen. A replica already offered only its last *whole* entry, because of slices. A hold is one more reason for a state not to be whole. |

Since no cut names a held state, no snapshot has one, and the set of holders is not stored: a replay finds it again. Two things had to give.

- A replica applies nothing beyond the next cut while 16 MiB of effects wait. In a held source no next cut comes, so the releasing entry would never
  have been applied. The limit is lifted while everything whole has been cut. The price is that a held transaction's effects are in memory at each replica.
- The same limit is lifted in a new generation of terms, until its first entry has been applied. That had to become "until one has been applied whole".

There is no abort. A feed needs none: each of its changes sets a key to a row or to nothing, so it sends the broken transaction again from its
start, over the parts that arrived, and a new snapshot begins with `clear`. The one trap is any other commit before that. The feed's heartbeat, which moves an idle
checkpoint, would have released half a transaction just after a restart, so `GET /producers` now says `continued`, and the heartbeat waits.

## Keys

An entry carries the keys of the relations that it changes, a few bytes a batch, so that replaying a log needs no network file. A null in a deleted row is a
symbol of the one byte `0xff`, which no UTF-8 has, so the encoding of rows is unchanged and a write reads back as it was sent. A delete that gives
other columns must match them, since deleting an absent row changes nothing.

A `clear` is a few bytes that may delete millions of rows, and small entries are applied on the server's loop. So its entry has a first byte of its own, and goes to a thread.

## Fencing

Kafka fences with an epoch. We tried that on paper, as the high bits of `seq`: the new feed reads checkpoint 10, the old one writes 11, and the new one's
higher `seq` then succeeds with checkpoint 10, so that an old transaction is replayed over a newer state. Using exactly the next `seq` is a compare-and-set,
and needs nothing of the server [until a log is put back](bugs/bug-20-feed-through-a-restore.md). An advisory lock keeps a second feed from dropping the first one's slot.

At first a feed took the producer over as it started, and only then connected to Postgres. So one with a mistyped password fenced the healthy feed, and exited too.
Now it takes the producer only once it has the lock, which also makes a second feed a standby.

## Postgres

- The slot is never confirmed beyond the durable checkpoint. One comparison then finds a slot that was lost, made anew, or left ahead by a restore.
- The relation's key must be the table's. Without one, deleting one of two equal rows would delete both from a set.
- Any change of a table's columns stops the feed, even of one that is not fed. The stream does not show a column that was dropped and added again, or a table that was
  replaced, so the catalog is also read every 10 s, and the checkpoint has a checksum of it. A rewrite that keeps the type (`ALTER … TYPE int USING x + 1`) was not noticed [at first](bugs/bug-24-rewrites-and-labels.md).
- Transactions that commit while a write is in flight become one transaction of the source, their net effect. So every position has an LSN of its own,
  which a batch, with one checkpoint for all, would not give.
- `pg_walstream` gives the connection and the parser. Its event stream, with its own retries and feedback, is not used, as the order of feedback is what keeps us exact.

## Measured

`bench/postgres --scale 50`, on one machine of 32 cores that also ran Postgres 15 and `pgbench`, with TLS:

| | transfers a second | snapshot of 5 million rows, to its diff | from commit to diff: p50, p99, max |
|---|---|---|---|
| 32 clients, 15 s | 19,348 | 7.2 s | 11, 64, 343 ms |
| 48 clients, 15 s, `--asynchronous` | 58,047 | 7.1 s | 3.6, 8.3, 8.4 s |

Each is one run. The second does not keep up: its backlog took 8 s more to drain, so about 37,000 transfers a second came through. In a third run, with
`--scale 10` on a busy machine, `pgbench` reached 124,497 a second and p99 was 10.9 s. Postgres's one sending process then used 95% of a core, so it was decoding and
not waiting for the feed. Whether it is faster without TLS was not tried.

At 6028b26 the tests of faults passed at full size: 30 faults under `pgbench`, and a snapshot and then one transaction of 5 million rows, each killed halfway.
At ea3bb95, 3,000 seeds of the simulation passed with `--feeds` and small buffers. It catches a state that counts as whole though it is held, and
`log/tests/logs/continued.rs` a limit on effects that is not lifted. No test covers the heartbeat's waiting, or a table that is truncated just as a snapshot begins.
