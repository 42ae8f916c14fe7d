# Bug 322: a snapshot was replaced while it loaded

**Found by** an independent test of the logs.

**How it showed.** A replica that took 15 s to sync a snapshot fetched one after another, and never got an entry. Once it was called healthy meanwhile.

**Cause.** The leader kept its snapshot and the entries after it for 5 s after the last chunk. The follower said nothing while it synced and loaded the file.

**Fix.** The follower asks at each tick for the snapshot to be kept, until it has loaded it and has the entries since. A disk that hangs must not fill the leader's, so it asks for 30 s at first,
and twice as long for each further snapshot. A replica that is fetching or loading one is reported as catching up.

**Cost.** The leader puts off its compaction of that log meanwhile. A load of several minutes takes a few tries.

**Tests.** `tests/system/disks/test_slow_snapshot.py`, and `a_snapshot_that_takes_long_to_load_is_fetched_once` in the logs' tests.
