# Bug 148: hosts that could not work out version 0 stopped the cluster when the registry went back to it

**How it showed.** After a revision, a join and a drain, the cut log's three folders were lost and one was trusted, or copies from before the first change were put back.
The host that had joined stopped its log servers for good. A cluster that began with a backup took no write and no `apply` after the same `trust-disk`.

**Found by.** A tester of the operator's tools.

**The cause.** Version 0 of the catalog is not stored: each host works it out. One that has joined took the catalog of its join for it, which has none of its nodes. A restored
one refused it, and nobody gave the registry another.

**The fix.** A host that cannot work out version 0 keeps its catalog and its nodes, until the registry has a stored one. The registry's leader stores one whenever a log
server has moved, the cluster is restored, or a host has refused version 0 (`log/src/supervisors.rs`):

- its own host's, if that has only the first revision;
- or else version 0, which it asks the hosts for, with the log servers' moves;
- or else, if none has sent that in 10 s or the cluster is restored, its own host's as it is, with its version and its revisions. That is done only in a new
  generation, whose epoch is after every cut that the catalog names.

**The cost.** Format 8 has the entry `ResumeCatalog`, for the last case. Until it is in force, such a cluster has to be restored from a backup. So has one whose registry
is put back from a copy of version 0 when no first host is left, as that is no new generation. Which rules are in force afterwards depends on whether a first host is up.

**The test.** `tests/bugs/148_*.py`, and `a_move_that_the_registry_has_lost_…` in `sim/src/moves.rs`. A simulated host that joins no longer knows version 0.

**A later attack.** A tester of the fixes of the logs found that after `ResumeCatalog` no query was answered again, for good. The new epoch may begin before that entry, and its first cuts
then name no revision. An evaluator took that for the first revision, which the catalog had collected, and exited at every start, while it held the floor. Now, if the catalog has a revision that came
into force in another epoch, an evaluator starts at the first cut that names a revision (`query/src/ingest/mod.rs`). To have the epoch wait instead could stop the cluster: a registry that lacks what
a cut names takes no entry until the epoch has begun. Queries wait for up to the 10 s. The test is `evaluators_start_where_a_registry_that_was_lost_…`, in `sim/src/moves.rs`.

**Still open.** The two cases under the cost that need a backup. Their tests are expected to fail: `known_issue_a_registry_that_is_put_back_…` in `sim/src/moves.rs`, and
`known_issue_a_registry_that_is_lost_before_format_8_…` in `log/src/supervisors.rs`. Format 7 has no entry that skips versions. For the other, the registry would have to begin a generation of its own accord,
which has not been tried.

**Ended** in 0.6.0 by [explicit founding](../founding.md). What is told above is how it was until then.
