# Bug 547: a refused heartbeat made its source stale

**Found by** an independent check of a record against the promises.

**How it showed.** A heartbeat with an old `seq` got `409`, and 30 s later the source was named as stale.

**The cause.** The leader noted a heartbeat before the write was judged.

**The fix** and its cost are those of [bug 546](bug-546-a-confirmed-heartbeat-was-forgotten.md).

**The test.** `tests/system/feeds/test_only_confirmed_heartbeats_count.py`.
