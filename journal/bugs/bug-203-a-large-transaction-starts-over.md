# Bug 203: a Postgres feed began a large transaction anew for ever

**How it showed.** Each part of 4 MiB took longer to write than `wal_sender_timeout`. Postgres ended the connection, and sent the transaction from its start, again and again. The source stayed held.

**Found by.** A tester of the connectors.

**The cause.** The feed gave feedback only between messages, and blocked within one while its queue was full.

**The fix.** It reads the next message only once the queue has room, and gives feedback each second meanwhile.

**The cost.** A feed keeps its connection to Postgres while the cluster is down, and no longer loses it after `wal_sender_timeout`.

**The test.** `tests/bugs/203_a_large_transaction_outlasts_wal_sender_timeout.py`.
