# Bug 1484: an earlier archiver cannot read of a restore

**Found by** an independent test of the archive across an upgrade.

**How it shows.** This release restores an archive of 0.8.0. The old archiver logs `is of format 13` for ever, and does not exit. It adds nothing, but 0.8.0 can no longer restore that archive.

**The cause.** The record of the restore has this release's format, whatever the one before it has.

**Why it is open.** Nothing is lost, and no fix was tried. The record could be written in the earlier format.

**The test.** `tests/system/archive/test_an_earlier_archiver_exits_after_a_restore.py`.
