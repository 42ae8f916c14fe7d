# Bug 202: a drain or a backup dropped the sources that a restored registry had lost, and `follows` named the wrong one

**How it showed.** The cut log's folders were put back to before two revisions that had added sources. If the sources' servers moved before the network was applied again,
those sources came back empty. A write with `"follows": {"us": 1}` could not be read until that `apply`, and then read `"follows": {"eu": 1}`. A backup lacked the sources too.

**Found by.** A tester of the operator's tools. The backup was found by reading.

**The cause.** That of [bug 201](bug-201-lost-sources-come-back-on-other-servers.md). A lost source had no log in the layout, so no newcomer fetched it. Nor had it an id, which is how a batch stores `follows`.

**The fix.** It is put back with both. No log server moves while one of its mates has yet to do that. A backup covers such sources, though no revision has them, and a restore gives them
their logs. A refused `apply` no longer frees the relations that were put back.

**The cost.** A lost source takes room on the servers that its log moves to, and in backups, as a removed one does. During an upgrade, a gateway of an earlier version leaves it out of a backup,
which is then refused as incomplete if the source has writes. Any `apply` ends that.

**The test.** `tests/bugs/202_lost_sources_outlast_a_move_and_a_backup.py`, and those of `topology/src/catalog/lost.rs`.

## A backup that came before they were put back
It had the rows of a lost relation without its name, so they were the next new relation's in the restored cluster; or it lacked a lost source. A backup now waits for two servers of each set to agree with its catalog,
as [an `apply` does](bug-201-lost-sources-come-back-on-other-servers.md), before it chooses its cut. It needed those for a leader anyway, but now gets `503` after 5 s without them, and not after 30 s.
The test is `tests/bugs/202_backup_waits_for_lost_relations.py`.
