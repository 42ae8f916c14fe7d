# Bug 546: a confirmed heartbeat was forgotten

**Found by** an independent check of a record against the promises.

**How it showed.** A source's first heartbeat was confirmed while the cut log was paused, and all nodes restarted. The silent source was never named as stale.

**The cause.** The leader noted a heartbeat in its memory as it admitted the write. Until a cut recorded that, nothing else had it.

**The fix.** It is part of the source's state, which every replica sets as it applies the write.

**What it costs.** One optional field in a source's state, in format 11.

**The test.** `tests/system/feeds/test_only_confirmed_heartbeats_count.py`.
