# Bug 235: one `apply` came into force twice, and undid a `rollback`

**How it showed.** The registry's leader committed a change of the catalog, and its reply was lost. Somebody rolled the revision back within 5 s. The first `apply` then staged it again, and exited with 0.

**Found by.** Two testers, of the clients and of the promises.

**The cause.** The gateway sent the change again, and took its conflict for another's. The fix of [bug 229](bug-229-a-write-got-409-though-it-was-written.md) covered only writes. A join, a drain and a `reshard` had the same.

**The fix.** A conflict counts as no answer there too (`leaves_doubt` in `log-client/src/client.rs`). The command gets `503`, and its own guard against a second staging applies.

**The cost.** A change of the catalog that meets a change of leader takes one more request. A drain or `reshard` that then finds a true conflict fails, and says that it may have taken effect.

**The test.** `a_change_of_the_catalog_that_was_sent_twice_…` in `log/tests/logs/registry.rs`, and `tests/bugs/by-hand/235_*.py`, which must win a race.
