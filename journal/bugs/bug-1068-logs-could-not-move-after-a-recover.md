# Bug 1068: logs could not move after a `recover`

**Found by.** An independent test of the logs.

**How it showed.** After a `recover` without the registry, or with one from before a source's last move, every move of that source's log failed, until the attempts had used up enough versions of the catalog.

**Cause.** A move's generation was the version that began it, and a log is sealed only for a generation above that of its terms. A recovered catalog goes on from the registry that is left, while the logs keep their terms.

**Fix.** A source's leader reports the generation of its last entry. A move begins above all of those, and the catalog keeps by how much generations are then ahead of versions.
To raise the version in `recover` would have been shorter, but would not have mended the clusters and the backups that an earlier one has made.

**Cost.** A field in the catalog, and one in the reports.

**Test.** `tests/system/restore/test_logs_move_after_a_recovery_without_the_registry.py`.
