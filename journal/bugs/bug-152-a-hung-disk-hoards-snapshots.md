# Bug 152: a follower whose syncs hung filled its disk with snapshots

**How it showed.** One log server's syncs hung for minutes. Its disk filled with deleted files, and once it was below the watermark no write was taken.

**Found by.** A tester of the fixes of the logs.

**The cause.** A transfer whose sync had not returned was dropped for each later snapshot, and for each new link. Its thread stayed, and kept the file open.

**The fix.** A replica keeps the job of a transfer that it abandons, and accepts no offer until that has ended.

**The cost.** A replica that abandons a snapshot while it syncs may wait 5 s for the next offer.

**The test.** `a_follower_whose_disk_hangs_fetches_no_snapshot_while_it_is_syncing_another`, in `log/tests/logs/slowness.rs`.
