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
