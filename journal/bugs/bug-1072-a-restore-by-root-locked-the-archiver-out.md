# Bug 1072: a restore by root locked the archiver out of its folder

**Found by.** An independent test of the archive.

**How it showed.** After `sudo cutwater restore --archive FOLDER`, the archiver failed with "Permission denied".

**The cause.** The record that ends the run belonged to root, and only root could read it.

**The fix.** What root adds to a folder, it gives to the owner of `cuts/`. A folder that is in that state already needs a `chown -R`.

**The cost.** None.

**The tests.** `tests/system/archive/test_runbook.py`.
