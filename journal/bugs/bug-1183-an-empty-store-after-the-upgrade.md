# Bug 1183: an empty store went unnoticed after the upgrade

**Found by.** An independent test of the archive's fixes.

**How it showed.** The store had lost an archive of 0.8.0, and the new archiver began another without a word.

**The cause.** Since bug 1145 notes are compared by URL and endpoint, and a note of 0.8.0 has no endpoint.

**The fix.** Such a note counts for any endpoint. One that is spelled anew cannot be told from a second store, so an archive that begins under a URL which the cluster knows logs a warning.

**The cost.** A second store with the same URL begins only once the first has been noted after the upgrade.

**No fix is possible for the spelling.** A store that has lost everything has nothing by which to know it, so its archiver sees just what that of a second, new store does. To refuse both would end archiving to two stores under one URL.

**The tests.** `tests/system/archive/test_an_empty_store_is_noticed_after_the_upgrade.py`.
