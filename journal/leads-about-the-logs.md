# Leads about the logs that were no bugs

**A host with a slow disk may never testify.** Its reads of the notes follow one another without a pause, but each tick looks at the last one's result before it begins the next. Only a new link makes it wait for one more.
`test_a_host_testifies_though_each_read_of_its_notes_is_slow` in `tests/system/history/test_writes_that_no_cut_names.py` passes without any change.

**`joining::finish` has no timeout.** It waits while the cut log or the registry has no leader, says so, and ends on a signal. The leader records a join before any other change of the catalog, so no node is placed on such a host, and no start waits for it.
An exit would only be followed by the same wait.

**"Copies from before 0.6.0" in the known limits may hide a rest of [bug 256](bugs/bug-256-copies-from-before-an-upgrade.md).** The clause is about all hosts that knew of a write. A mate that has run shows such copies to be outdated, and so do a host's cuts:
`tests/system/history/test_copies_from_before_an_upgrade.py` puts back all log folders of formats 5, 7 and 9, and the servers wait.
Its first form failed once in about 60 runs of one fixture, and the logs were not kept. It did not wait until the host had noted a cut after the upgrade, which is the likely cause, and now does.

**A bad sector among dead rows fails every rebuild of a stream.** That [has been fixed](thresholds-of-storage.md).

**`recover` reverts quotas, `memory` or `alone` without a finding.** It reports `other_network`, whose differences include all settings.

**After `revoke` or `scale`, a single host refuses edited quotas at its restart.** It takes them only while the registry has no catalog, and those commands store one. The refusal changes nothing, and names `apply` as the way on. The manual's list of such commands lacked the two.
