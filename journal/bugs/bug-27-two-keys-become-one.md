# Bug 27: two text keys became one in a number column

**Found by.** The review of 0.2.0.

**How it showed.** A table had the keys `7` and `007`. To delete the second deleted the first from the source.

**Cause.** Any text that parses as an integer was taken for it.

**Fix.** In a key, Postgres and Kafka must write an integer in its own form, or the row does not fit. The padding of `character(n)` tells no keys apart, and is ignored.
Files are as before: they delete nothing by key, and there `007` is only a way to write a number.

**Cost.** A feed stops at such keys even if no two collide. A `symbol` column takes them.

**Test.** `test_a_text_in_a_key_of_numbers_…` in `tests/test_postgres_continuity.py`.

**A later attack on the fix** found [another way for two keys to become one](bug-114-generated-column-in-a-key.md).
