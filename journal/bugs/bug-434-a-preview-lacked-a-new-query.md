# Bug 434: a preview lacked a query that had just been registered

**Found by** an independent test of the fixes of queries. 0.6.0 has it too.

**How it showed.** A write that was previewed right after a `PUT` had been answered left that query out, in about three of four tries.

**The cause.** A registration is answered before any cut has it, and `live_queries` kept only the queries within the examined cut. The preview of a network uses the same list.

**The fix.** Unless the asker has named a cut, every query in the registry counts (`Cluster::includes`). `why` already had that rule. To wait for a cut with the registry's position would have cost another round, for the same queries.

**The cost.** None. A query that is registered while the preview waits for its turn may be in it too.

**The test.** `tests/system/preview/test_a_preview_has_a_query_just_registered.py`, which was seen to fail with ccd38e1d.
