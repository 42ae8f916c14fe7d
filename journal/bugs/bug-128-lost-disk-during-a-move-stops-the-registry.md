# Bug 128: a disk that was lost just as a replica moved stopped the registry

**Found by.** The simulation.

**How it showed.** In a seed with `--hosts`, a log server moved, and the registry's leader lost its disk before the new host had heard of that. Nobody started the newcomer, and the logs stood still.

**The cause.** Only a recovering replica passed a later catalog from one host on to the others. Since the fix of bug 8 an empty one takes none until it knows its cluster, and for that it waited for the newcomer.

**The fix.** A replica that has no leader passes catalogs on too.

**The cost.** None.

**The test.** `the_registry_goes_on_if_its_leader_loses_its_disk_when_…` in `sim/src/moves.rs`.
