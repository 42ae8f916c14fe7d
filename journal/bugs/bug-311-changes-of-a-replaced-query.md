# Bug 311: the table of changes gives a row that a query never had

**Found by** an independent test of the clients and connectors.

**How it showed.** After one query had replaced another in place, the documented statement gave the wrong rows for both.

**The cause.** The sink recorded the table's difference under the new query's name, though the table of changes is by query.

**The fix.** It now records all of the old answer as deletes, and all of the new one as inserts. The table itself still gets only the difference.

**The cost.** Who reads the table of changes without regard to `query` sees a delete and an insert, at one cut, of each row that stays.

**What that fix missed.** An independent test of it found that an emptied table got no deletes recorded, and that two queries which exchanged tables got inserts before deletes. All replaced answers are now recorded as deletes first. To treat empty and dropped tables specially still missed a partly emptied one, one with stray rows, and a table of changes that a crash had emptied. The one rule of bug 405 has replaced that, and the tests of those cases failed before it.

**The test.** `tests/system/sinks/test_changes.py`. Two assertions in `subscriptions/test_sinks.py` expected the wrong record, and now expect the right one.
