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

**Leads.** The hunts `changes.py` at seed 1282 and `record.py` at seed 1286 failed, and both looked like mistakes of the checkers. The stall of seed 1060222 was [bug 1066](bugs/bug-1066-a-host-without-logs-held-up-a-drain.md).

## The limits, and the remaining bugs
Three independent tests began from the promises again, on d3c8a43f.

| what | found |
|---|---|
| the core, with a checker of its own over 500 faults and 350,000 events, and 2,000 resumes from `acked` | 1310 and 1311 |
| [the dearest input of each route](dearest-inputs.md), under limits of memory | 1330 to 1337 |
| clients, connectors, upgrades, and a drill of a restore from a far store beside two old archivers | 1350 to 1355 |

Four more then read the fixes, and tried them for about half an hour each.

| the fixes of | found | made by a fix |
|---|---|---|
| the logs and the fleet, with 200 episodes of joined faults and 114,000 confirmed writes | 1460 to 1462 | 1460, 1462 |
| the language and programs, with 3,700 random programs and 22,000 live answers | 1470 to 1476 | 1471, 1472, 1476 |
| restores, sinks, clients and the decoding of writes | 1480 to 1484 | 1482 |
| evaluators and subscriptions | 1490 to 1494 | 1490, 1492 |

The fixes of those finds, and of 1334, 1336 and 1440, have had no such test.

**The way of a write.** d3c8a43f and 36a5e195 ran the reference in turn on 32 cores, with `--batch 1000 --storm --seed 9301 --no-oracle --no-peer`. The second lacks the fixes of 1470 to 1494, which were not timed.

| | d3c8a43f | 36a5e195 |
|---|---|---|
| p50 outside storms, ms | 23, 31, 29 | 24, 22, 151 |
| p99 outside storms, ms | 49, 61, 841 | 72, 40, 581 |
| the storm's last diff, ms | 1,180, 1,090, 780 | 982, 904, 2,160 |
| its undoing, ms | 1,530, 1,330, 3,790 | 1,060, 1,130, 2,670 |
| cores | 13.3, 14.1, 12.2 | 13.6, 13.1, 11.8 |
| seconds for which the machine's cores waited for their host | 16, 152, 269 | 64, 11, 678 |

They show neither a gain nor a loss. The last run of each missed the 2 s, and waited longest for the host.

### The leads of 0.8.0

| lead | outcome |
|---|---|
| `410` for `acked` with `partial=ok`; `410` for readers' own cursors | Not reproduced. |
| `suppose` at a gateway that has missed an `apply` | It held, in 555 calls during revisions. |
| the order of branches after a move | Bug 1310. |
| an archiver's secret; a restore that pruning overtakes | Bugs 1354 and 1355. |
| a backup's time for each source; the metric of held diffs | Bugs 1431 and 1432. |
| a batch with `meta`; deadlines at workers; intervals on `ip_first` | Bugs 1333, 1047 and 352. |
| a kill between a claim and its grant; hosts with `--no-logs`; `scale` after an old registry | Fixed with bugs 1063, 1066 and 1068. |
| pins beyond `saved_answers`; replaced queries | The first stalled only their own tenant, for up to 10 s. 11,000 replacements failed no other query. |
| evaluators that exit as the floor has passed a view's start | It still happens, and they recover. |
| a recursion that negates a generator, which 0.8.0's `check` took | No bug: that `check` was wrong, as its `eval` refuses the rule too. |

### New leads

- After an evaluator ran out of memory, some readers got only comments for 35 to 70 s, on an overloaded machine.
- The throttle seems to lapse while a program restarts.
- After torn files an evaluator exits with "a record of unknown version", and then recovers.
- Keyed inserts take about seven times their body to decode. Six plain batches of 48 MiB abort a gateway under 1.5 GiB. A backup takes about three times the producers' state at the leader.
- `why` through a recursion with `n + 1` in its head takes 18 to 28 s at 90,000 to 300,000 steps.
- An arbiter is chosen without regard to zones, and a mate may move to its host. Go's 4 s for a handshake may be too few on a full uplink.
- Each step of a rollout logs the text of all retained revisions, so the 37th `apply` took a log server twelve times as long as the first.
