# Bug 380: a recovery reported deleted queries

**Found by** reading the registry.

**How it showed.** `cutwater recover` counted queries that had been deleted, and named them as ended if their views were gone. Another query may have that name by then, and be well.

**The cause.** A deleted query stays in the registry while a subscription may replay it, and `Registry::bind_views` did not tell it from the others.

**The fix.** Such a query is still bound or ended, but neither counted nor named. It costs nothing.

**The test.** `a_recovery_reports_no_deleted_query` in `crates/registry/tests/subscriptions.rs`, which failed before the fix.
