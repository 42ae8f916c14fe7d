# Bug 1075: an archive that began as a copy was missing from `status`

**Found by.** An independent test of the archive.

**How it showed.** Two archivers added to an archive and to its copy. `status` listed one, and nothing showed when the other died.

**The cause.** A note replaced any with its id, so that a folder with two paths is one archive. A copy has that id too.

**The fix.** A note names its last record and that one's writer. An archiver that sees a note of its id from another place looks up that record in its own chain, and replaces the note only if the writer is the same.

**The cost.** One more request a second for an archive that has a live copy.

**The tests.** `tests/system/archive/test_places.py`.
