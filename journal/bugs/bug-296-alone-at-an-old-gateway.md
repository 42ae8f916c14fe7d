# Bug 296: a gateway that had missed a revision ignored `alone`

**Found by** an independent test of the promises.

**How it showed.** A host was paused while `apply` made a source `alone`. Its gateway then took a batch that opened and closed a hole, and no diff ever showed it. Such a gateway also took writes for a removed source or relation, and listed removed views. And at any gateway, the retry of an applied write got `400` or `404` once its relation or source had been removed.

**The cause.** A gateway decided what a write means by its own catalog, and the log believed it.

**The fix.** Each write names its gateway's catalog. A revision that changes `alone`, or removes a source or a relation, puts a fence into that source's log, whose state machine then refuses writes by earlier catalogs with `503`.
A revision that sets `alone` is committed only behind its fence. The others are fenced after the commit, since it must be possible to remove a source whose log is down. That fence follows when the log is back.
To declare `alone` itself in the log would have mended one setting, while a fence covers any, and revocations too. `/v1/views` asks the registry first.
A write to what has been removed goes to the log if its `seq` has been used, since the log can then only call it a retry or a conflict.

An independent test of this fix found three faults, which are mended too:

- A fence that had timed out passed for that of a log that is down. Behind a partition, `apply` succeeded while the other side wrote to what was removed. Such a gateway cannot tell a partition from a registry that is down, and must take writes then.
  So a rollout is reported as in force only once the logs have confirmed their fences, and `apply` otherwise fails, as `revoke` does. Holding the revision back would have made a lost source impossible to remove.
- A write in flight during a healthy `apply` met the fence and got `503`. Its gateway now judges it again by the later catalog, and sends it again.
- A source was written as `alone` from the moment at which such a revision was staged, even if that was then refused. That is now a step of its own, taken once nothing else is awaited and the logs have answered a first fence.
  A failure between that step and the commit still leaves the writes of that time `alone`. To begin after the commit would let the revision's first cuts hide changes.

**What it costs.** A gateway keeps each write's body until the log has answered, and copies one of up to 16 KiB. Six or seven bytes in each write's entry, and a new kind of entry in format 11. A source cannot be made `alone` while its log is down. Views cannot be listed while the registry is.

**The test.** `tests/system/revisions/test_writes_by_old_catalogs.py`, and `test_a_removal_succeeds_only_once_the_log_has_confirmed_it` in `tests/system/gateways/test_revocation_behind_a_partition.py`.

A second test of the fix found two more faults. Another `apply` succeeded while a removal was unfenced, and a repeated `apply` fenced at the present version, which shut out a gateway whose supervisor hung.
Both came from deriving the fences from the revisions that the catalog still had. Now the commit lists each fence with its own version, and the controller takes it out once the log has recorded it.
Every `apply` confirms all that are listed. A log that is lost for good would then fail every `apply`, so none is needed while every undrained host is heard and every gateway has that version. That costs one more change of the catalog.
The tests are `test_no_apply_succeeds_while_a_removal_is_unfenced.py` and `test_an_apply_that_changes_nothing_refuses_no_write.py`, which were expected failures before.
