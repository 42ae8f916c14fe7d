# Testing the fixes of 0.9

**The method.** Three independent tests began from the promises and the manual of 0.8.0. They found 19 bugs: 1100 to 1104, 1110 to 1118, and 1120 to 1124. Each group of fixes was then tested by somebody who had not written it, for other triggers of the same kind. That found 44 more: 1160 to 1178, 1180 to 1197, 1200 to 1204, 1230 and 1231.

**What that taught.** Many of the second lot were the same bug by another way in, and some were made by a fix. The fix of 1002 at first refused a stream whose query has no tenant in its answer, which broke the Postgres sink; the full suite caught that, and such a stream now waits instead. The fixes of the second lot have had no independent test of their own yet.

**The way of a write.** 0.8.0 and commit 5e99d79b, which has the fixes of 1001 to 1045, ran the reference workload in turn, three times each, on one machine: `--batch 1000 --storm --seed 9101 --no-oracle`.

| | 0.8.0 | 5e99d79b |
|---|---|---|
| p50 outside storms, ms | 22, 24, 23 | 24, 23, 27 |
| p99 outside storms, ms | 57, 80, 40 | 72, 34, 81 |
| the storm's last diff, ms | 1,060, 920, 950 | 869, 847, 952 |
| its undoing, ms | 1,530, 1,150, 1,170 | 1,190, 1,200, 1,360 |
| cores | 12.6, 13.4, 12.8 | 13.3, 13.1, 13.7 |

The ranges overlap, so these runs show neither a gain nor a loss. Later fixes have not been timed.

## The changes for speed
Three independent tests read those changes, and tried them on real processes for about half an hour each.

| what | found |
|---|---|
| shared connections, the roll call and losses of power, with a checker of its own over 420,000 diffs | 1274 |
| lent windows, the creeping time, the Kafka feed and placement | 1290, which a fix had made, and 1291, which 0.8.0 has |
| evaluators, the rewriting of documents, large steps and catalogs | 1300 to 1302, all made by the rewriting, which was undone |

The fixes of 1290, 1291 and 1301, and the waking of standbys, have had no such test. Nor have the slack and the pace by themselves.

**Leads.** The simulation's seed 1060222 with `--hosts --log-moves` stalled at 3f4c06e3, after a log server had been given another cluster's folder. The hunts `changes.py` at seed 1282 and `record.py` at seed 1286 failed, and both looked like mistakes of the checkers.
