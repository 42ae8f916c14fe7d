# Postgres as people have it

Public bug reports of other systems were tried on 0.5.0. This has the decisions that they led to, but for [connecting](libpq.md). The tests are in `tests/system/feeds`, on Postgres 15 and 18.

## A publication can make the application's statements fail

On Postgres 18, a table with `REPLICA IDENTITY FULL` and a generated column took no `UPDATE` or `DELETE` once the feed had published it. That is one case of a rule: Postgres refuses both in a published table whose replica identity it cannot publish.
The others are a virtual generated column, which no option publishes, and on any version a table that has lost its key. Each can arise long after the feed began.

| option | why not, or why |
|---|---|
| No publication: decode with `test_decoding` | The only way with no harm at all. But its text is no stable format, and it sends every table of the database. |
| An event trigger that unpublishes within the migration's transaction | No window. But it needs a superuser, and a fault in it would stop all DDL. |
| **Check before publishing, and again every 200 ms and at each start** | Chosen. One query, `harms.sql`, serves all three. |

**What is left:** statements within those 200 ms, in the migration's own transaction, or while no feed runs, and a publication that the feed's user does not own. The manual says how to migrate without them.
The query took 0.1 ms of CPU for one table, and 25 ms for 1,000 partitions on a busy machine, so the pause grows with it, up to 2 s.
Stored generated columns have no window, as the publication always has `publish_generated_columns`.

Two more harms were found by looking. A first snapshot that stopped at a bad row left its slot, which kept the log until the disk was full; it is now dropped. And `CREATE PUBLICATION` waited for its lock while it held a snapshot,
which can deadlock with `CREATE INDEX CONCURRENTLY`; it now waits in turns that are shorter than the default `deadlock_timeout`. That deadlock was reasoned, and not run.

## A commit that a failover undoes

Postgres streams a commit before a synchronous standby has it. A slot for failover mends that only from version 17 on, and only with `synchronized_standby_slots`. The feed now asks for one, but also has a rule for every version:
no write leaves until `pg_current_snapshot()` sees its transactions. That is one more column of the query that ran before each write anyway. If the feed may itself be the synchronous standby it must not wait, or both would.
A slot's snapshot is made from the log too, and can have such a commit. We first left that out as too narrow to test; two open transactions make it happen every time, so a snapshot waits as well.

## Columns that are not fed

The checkpoint's checksum and the fingerprint had all columns, because tuples were read by position. Each `Relation` message now gives the positions anew, by name. A column that is dropped and added again under a fed name is still caught, by its number.
Old checkpoints are compared in the old way once. Where their rows may be wrong (`--null`, which they did not record, or a domain over `boolean`), a snapshot mends them.

## Partitions

`publish_via_partition_root` looked like the way, but it is a setting of the whole publication, which may be the operator's, and it hides a partition's `TRUNCATE`. So changes are taken under the table's OID or any partition's, whichever comes.
No message names the rows that `ATTACH`, `DETACH`, `DROP` or `TRUNCATE` of a partition move. The fingerprint therefore has the tree and each partition's file, and any change costs a snapshot. So does a new, empty partition:
the catalog does not tell it from a table that was filled and attached in one transaction.

`COPY (SELECT … FROM parent)` would need no right on the partitions, but it plans, and so [runs the owner's functions](bugs/bug-126-index-functions-run-as-the-feed.md). Each partition is copied by itself.

## A large value that an update leaves out

The feed stopped, and its advice, `--skip-bad-rows`, deleted the row.

| option | why not, or why |
|---|---|
| Select the value from Postgres | It may be a later one, so a cut would show a row that never was. |
| Set `REPLICA IDENTITY FULL` | It takes an exclusive lock, adds to the database's log, and with a virtual column is the harm above. |
| Read the row from the source | The feed's token may not read relations, and a held source shows no part of the open transaction. |
| A write that keeps a column | The right end state, but a change of the interface and of the log, and one that cannot be repeated over its own parts when the key changes. |
| **Keep the values in memory, and take a snapshot when one is missing** | Chosen. Always right, and free in the usual case. |

Which values Postgres stores apart cannot be told from their length: one of 33 bytes is, beside a wide column. So after a miss the feed keeps that whole column, and misses no more. The cost is one snapshot after each start, at the first such update.
