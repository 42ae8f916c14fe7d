# Bug 256: copies from before an upgrade passed for sealed folders

**Found by** [a check of an operator's mistakes](../an-operators-mistakes.md), which has the first fixes. This is what those left.

**How it showed.** In the logs' simulation, three folders from before 0.6.0 started. The third server let the other two recover, and lost power before it had an entry of theirs. The two confirmed a write, and were replaced by copies from before the upgrade.
The three went on without the write.

**The cause.** Such a copy has no seal, and gets one at its first start. It counted as outdated only beside a mate with an entry in their new branch. The mate's tenures did not help, as earlier versions have those too.

**The fix.** Until a branch is taken, a server with entries records each mate that it hears to have a tenure, in `branched-mates`, before it answers that mate. A process saves its branches before it tells of its tenure, so a folder of that mate without any is outdated.

**The cost.** Two small synced writes at the first start after such an upgrade or a restore.

**The test.** `nor_are_they_beside_one_that_has_stopped_just_after_the_upgrade` in `crates/log/tests/logs/history.rs`, which fails without the fix. The moment was not tried on real processes.

If the whole folders of all hosts are put back to such copies, every witness has gone back. That is the first start after the upgrade, bit for bit.
