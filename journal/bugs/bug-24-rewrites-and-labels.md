# Bug 24: a rewrite, a renamed label and a spell as `UNLOGGED` were missed

**Found by.** The review of 0.2.0.

**How it showed.** After `ALTER … TYPE text USING lower(vm)`, or `ALTER TYPE … RENAME VALUE`, the source kept the old texts, and a delete by a renamed key missed its row.

**Cause.** Neither is in the stream, and a table's definition was only names and type ids.

**Fix.** The [fingerprint](bug-22-half-a-transaction-after-a-swap.md) has the `xmin` of each fed column, and the labels and fields of every type of which that is made.

Only its `relfilenode` shows that a table was unlogged. To excuse a new one by a `TRUNCATE` in the stream would miss a spell that followed the `TRUNCATE`. But Postgres does not let a table
become unlogged while a publication lists it, as the feed's own does. So the file counts always for a table that is not listed, and never for one that is.

The text of a `regclass` and its like changes with the name of any object, so those columns are refused.

**Cost.** A snapshot after a harmless change too, such as `SET NOT NULL` on a fed column or `ADD VALUE`. Under `FOR ALL TABLES`, also after `TRUNCATE` and `VACUUM FULL`.

**Test.** `test_a_change_that_the_stream_does_not_show_leads_to_a_snapshot` and `test_a_running_feed_notices_a_rewrite_…` in `tests/test_postgres_continuity.py`.
