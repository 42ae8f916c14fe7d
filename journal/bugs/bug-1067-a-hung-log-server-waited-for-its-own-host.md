# Bug 1067: a hung log server waited for its own host

**Found by.** An independent test of the logs.

**How it showed.** A log server hung on the only host of its zone. It never moved to the spare host in another zone, and its logs stayed with two replicas.

**Cause.** Its own host lived and shared no zone, so it counted as the best, and all others as worse.

**Fix.** [A server's own host](../hosts-for-log-servers.md) is no candidate. Once it has moved, it shares a zone, and would at once be parted from its mate, back to the host on which it hung.
So that host takes no log server for that reason for four times `--move-after`, and for twice as long each time.

**Test.** `tests/system/hosts/test_a_silent_log_server_leaves_the_only_host_of_its_zone.py`, and `sim/src/log_hosts.rs`.
