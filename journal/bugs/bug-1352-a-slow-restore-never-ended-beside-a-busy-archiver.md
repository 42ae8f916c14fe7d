# Bug 1352: a slow restore never ended beside a busy archiver

**Found by** an independent test of the clients and connectors.

**How it showed.** The old archiver added 130 kB/s, and the new host read 125 kB/s. The restore had not ended after 270 s, and had the archiver pause again and again.

**The cause.** After each lost race for the next record, it first replayed all that had been added. The pause of bug 1070 only puts records off, so that took longer than the pause each time.

**The fix.** The backup's id needs only the last record's header. So after its first replay the restore ends the run at the head that it has just read, and replays the rest afterwards.

**The cost.** Damage in the records that were added during the first replay is found only once the run has ended. The error then names the last good time, which can be restored.

**The test.** `tests/system/archive/test_a_slow_restore_ends_beside_a_busy_old_archiver.py`.
