# Bug 294: a pair that has gone back goes on without the third

**Found by** an independent test of the logs. The model of pairs had shown it earlier, and it had been written down as a limit.

**How it showed.** One host was down for 45 s, and the volumes of the other two got snapshots. It returned, and five writes followed. All crashed, and the two started from their snapshots. They confirmed position 2 a second time.

**The cause.** Two folders with the same pair did without the third. Only those two folders recorded that the pair had ended.

**The fix.** [Pairs are removed](../pairs.md). A server that starts hears both its mates.

**The cost.** While one replica is down, the restart of a second stops their logs until the first is back or replaced.

**The tests.** `tests/system/hosts/test_absent_host.py`, and `two_snapshots_from_an_absence_wait_for_the_third` in `crates/log/tests/logs/absence.rs`.
