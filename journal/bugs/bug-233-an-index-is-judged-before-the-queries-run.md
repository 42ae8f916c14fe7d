# Bug 233: a query was ended for an index that fitted, if the same cut freed the room

**How it showed.** Under `memory = "2MiB"`, one transaction emptied a large query, and added 20,000 rows to a public view whose index another needed. That one was ended. In two cuts both lived.

**Found by.** A tester of the core.

**The cause.** The growth of a charged index, of a public view or an own one, was held to the room that there was before any query had run.

**The fix.** The verdict judges it, now that it [knows whose growth it is](bug-232-what-a-public-view-gains-is-nobodys-growth.md). Beforehand a query fails only if the verdict could not be passed:
the indexes of one view exceed the quota, or all together grow by more than that (`Tenant::bound_indexes`). What the views have added takes no room from the runs, or it would end whichever query ran next.

**The cost.** Within a cut in which its views grow, a tenant may hold up to one quota more than before. During an upgrade, a copy of an earlier version can still end such a query.

**The test.** `tests/bugs/233_an_index_grows_into_the_room_that_its_cut_frees.py`, and `crates/engine/tests/delta/verdicts.rs`.

**A fault of that fix.** A tester found that the verdict ended 2,500 users of an index one by one, with a sweep of all tables for each, and so held up their tenant for 47 s. Once eight queries have ended, and if most of the next one's growth is an index, all its users now end together,
though some might have fitted. To do so from the first ended six where one was enough: `tests/bugs/233_one_user_*.py`. The other tests are `the_users_of_an_index_that_does_not_fit_end_together`, and `tests/bugs/by-hand/233_*.py`.
