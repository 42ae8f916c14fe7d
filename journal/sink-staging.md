# The Postgres sink stages an event before it writes

## The problem

The sink wrote each row as it came, by a `COPY` into its table. An event lists inserts first, so a primary key refused a changed row ([bug 315](bugs/bug-315-primary-key-stops-a-sink.md)).
And a slow trigger kept Postgres from reading, which looked like a dead host ([bug 316](bugs/bug-316-slow-target-cut-off.md)).

## The options

Only the last was built, so only it has figures.

| option | |
|---|---|
| Have events list deletes first. | It changes every stream for one reader's sake, and does nothing for a slow trigger. |
| Keep the inserts in a local file, and `COPY` them after the deletes. | The sink would need a disk. The timeout that finds a dead host would have to go. |
| Stage one query's rows, write them, and go on to the next query. | The gateway's stream stalls meanwhile. If it breaks, the slow statement begins anew. |
| **Stage the whole event, and then write with one statement for each query and sign.** | Nothing is sent while a trigger runs. The same statement fills the table of changes, and shows whether a trigger has changed a row. |

A list of under 128 KiB waits in memory, and is one parameter. A longer one goes to a temporary table.

## The cost

CPU seconds of the sink's session in Postgres 15, for 500,000 rows of a symbol and a number. There were two runs each, on a busy machine.

| | straight into the table | staged |
|---|---|---|
| inserts | 2.6, 3.3 | 3.7, 4.1 |
| deletes, which were staged already | 0.8, 4.9 | 0.5, 5.2 |

Postgres also no longer writes while the rows are still coming. The figures in [the sinks' entry](sinks.md#figures) were not measured again.

## Two suspicions that were no bugs

- **Thousands of tables exceed `max_locks_per_transaction`.** With its default, a first snapshot of 1,000 queries worked, and one of 4,000 did not. An event is one transaction, which must lock each table that it writes.
  Nothing takes effect, and the sink exits with Postgres's advice to raise that setting. The manual now says so.
- **Kafka keys with and without a defaulted column become one row.** A network file allows no default in a key's column. This was settled by reading.
