# Bug 225: a query was ended for the rows of a public view that it no longer searched for

**How it showed.** Under `memory = "2MiB"`, one cut moved a tenant from list 1 to list 2, and added 60,000 rows to list 1. Its query needed one row before and one after, and was ended.

**Found by.** A tester of the core.

**The cause.** A tenant's cache of a public view is brought up to date before any query runs, by what they searched for at the cut before. If that did not fit, its readers failed.

**The fix.** They are rebuilt instead, which forgets their searches (`Tenant::rebuild_or_fail`). From scratch they fetch only what they still search for, and are judged like any other run.

**The cost.** A query that has truly outgrown its quota in this way takes one rebuild more before it ends. During an upgrade, a copy of an earlier version can still end such a query.

**The test.** `tests/bugs/225_a_query_leaves_a_public_key_as_that_grows.py`.

**A later attack.** A tester of the fix found that such a rebuild could take all the room, and so end a query that ran after it. They now run last. The test is `225_a_query_that_is_rebuilt_ends_alone.py`.
Another found that all the rows of such a query counted as its growth, so that it was ended in place of one that had grown. To set what it frees against that was tried, and undone:
a third tester showed that an index could then grow into the freed room at every cut, far beyond the quota, with nobody to blame. `225_an_index_that_outgrows_the_quota_ends_its_query.py` guards against that.
Since [bug 232](bug-232-what-a-public-view-gains-is-nobodys-growth.md) an index is somebody's growth, and what a rebuilt query has freed counts again. It only lowers its rank, so it can still be ended if no other has grown.
The test is `225_a_query_that_is_rebuilt_has_not_grown.py`.
