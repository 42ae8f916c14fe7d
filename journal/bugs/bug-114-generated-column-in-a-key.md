# Bug 114: rows became one where a table's key had a generated column

**Found by.** The developers who mended the feeds, or attacked those fixes. Which of them was not recorded.

**How it showed.** A table's primary key was `(id, low)`, and `low` was generated. The feed asked for `id` as the relation's key, and of the rows with one `id` the source kept one.

**Cause.** A table's definition leaves generated columns out, as Postgres does not send them, and its key was taken from what was left.

**Fix.** Such a table is refused. A replica identity index without that column is the way on.

**Cost.** A feed of such a table stops at the upgrade, even if the rest of the key is in fact unique.

**Test.** `test_a_key_with_a_generated_column_is_refused_…` in `tests/test_postgres_continuity.py`.
