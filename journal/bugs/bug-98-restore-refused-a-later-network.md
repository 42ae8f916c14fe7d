# Bug 98: after `restore`, `up` refused a network that was applied after the backup

**Found by.** The review of 0.2.0.

**How it showed.** After a disaster, the only network file left was later than the backup.

**The cause.** `up` asked the backup's catalog whether the cluster had had the file. A backup cannot know what came after it.

**The fix.** The first `up` after `restore` takes any file, goes on with the backup's revision, and lists how the file differs. `cluster.json` keeps the file
that `up` was last given, so each restart takes it too. The rule is in `cli/src/up/network_file.rs`.

**The cost.** A file of quite another cluster is not refused there, only named. `cluster.json` has one more optional field.

**The test.** `a_restored_cluster_starts_and_starts_again_with_a_network_that_came_after_the_backup` in `cli/tests/cluster/backups.rs`.
