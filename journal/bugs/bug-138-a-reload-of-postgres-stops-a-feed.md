# Bug 138: a reload of Postgres's settings stopped a feed

**Found by.** A second developer, in an attack on the fixes of the feeds.

**How it showed.** Postgres reloaded its settings while a feed's new slot waited for a transaction. The feed exited with "cannot build an initial slot snapshot".

**Cause.** Postgres 15 gives that internal error after such a reload, and the feed took it for one that would come again.

**Fix.** The feed connects again, and makes the slot anew.

**Cost.** None.

**Test.** `test_a_feed_goes_on_if_postgres_reloads_its_settings_while_the_slot_is_made` in `tests/test_postgres_continuity.py`.
