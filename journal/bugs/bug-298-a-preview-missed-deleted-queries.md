# Bug 298: a preview missed the deleted queries that are still charged

**Who found it.** An independent test of the queries.

**How it showed.** The preview of a write listed nothing as broken, and the write ended a query for `rows`.

**The cause.** A deleted query that was in a subscription is evaluated for one more retention, and counts against its tenant's quotas. Previews listed the registry by name, and such a query has none.

**The fix.** The registry also lists those (`Request::ScanDeleted`). Previews of writes and of revisions evaluate them with the others, and leave them out of their lists. It costs a preview one more request to the registry for each listing, and their evaluation.

**The test.** `tests/system/preview/test_deleted_queries.py`.
