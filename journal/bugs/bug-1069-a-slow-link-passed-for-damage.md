# Bug 1069: a slow link passed for damage

**Found by.** An independent test of the archive.

**How it showed.** Over 16 Mbit/s a restore failed after 30 s, and named a false last good time. Over 6 Mbit/s no backup arrived.

**The cause.** The library allows 30 s for a whole request, and several of 8 MiB share the link. A replay reported any error as it does damage.

**The fix.** A download fails only once nothing has come for 30 s. An upload shows no progress, so it also has the time that it takes at 32 KiB/s. An error of the store names no last good time, and makes a restore try no earlier backup.

**The cost.** The upload of a whole part that hangs is given up after five minutes, not 30 s.

**The tests.** `tests/system/archive/test_stores.py`.
