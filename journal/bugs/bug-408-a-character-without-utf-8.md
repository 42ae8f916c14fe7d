# Bug 408: one character that UTF-8 lacks stopped a Postgres feed for good

**Found by** an independent test of the clients and connectors.

**How it showed.** In a `WIN1252` database a row had the byte 0x81. Neither `--skip-bad-rows` nor `--resnapshot` passed it, and no row was named. In a column that was not fed, it stopped the stream too.

**The cause.** Postgres converted the text, and failed the whole `COPY` or stream.

**The fix.** Rows come in the database's encoding. The feed asks Postgres for the UTF-8 of each character once in a session, and a value with one that has none is an ordinary bad row.
A library such as `encoding_rs` would save those requests. But its tables are the web's: it takes 0x81, and lacks `EUC_TW`. So new rows could differ from those that were fed before.

**The cost.** A round trip for each distinct character outside ASCII, in databases that are not UTF-8, and one or two small allocations for each row. Neither was measured.

**The test.** `tests/system/feeds/test_a_feed_passes_a_character_that_has_no_utf8.py`. It fails without the fix.
The test of a change that cannot be read, in `tests/test_postgres_continuity.py`, had this bug as its trigger. It now uses a type that Postgres fails to print, with the same assertions.
