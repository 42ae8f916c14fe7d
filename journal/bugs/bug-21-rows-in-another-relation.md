# Bug 21: after a revision, a feed wrote rows into another relation

**Found by.** The review of 0.2.0.

**How it showed.** A revision removed a relation that was not fed, and Postgres restarted. The rows of `blocked` then went to `allowed`, or the feed aborted.

**Cause.** Changes named a relation by its index in the list from the feed's start, and a new sink looked that up in a newer list.

**Fix.** Changes name a relation by its name, under which its columns and key never change.

**Cost.** None.

**Test.** `test_rows_go_to_their_own_relation_after_a_revision_has_removed_another` in `tests/test_postgres_continuity.py`.
