# Bug 1180: one bad sector stopped every restore

**Found by.** An independent test of the archive's fixes.

**How it showed.** The latest backup's file gave `EIO`. A restore tried no earlier backup, and at a record it named no last good time.

**The cause.** The fix of bug 1069 took every error of the store for one that says nothing about the archive.

**The fix.** A read that fails for one object is damage: a bad sector or checksum, cold storage, or a disabled key. It must fail so twice, with a listing that succeeds between, as a mount that is away gives `EIO` too.

**The cost.** An archiver exits if the very last record cannot be read, as it does if that is garbled.

**The tests.** `tests/system/archive/test_a_restore_goes_round_a_backup_with_a_bad_sector.py`.
