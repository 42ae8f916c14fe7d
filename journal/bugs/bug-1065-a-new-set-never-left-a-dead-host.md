# Bug 1065: a new set of log servers never left a dead host

**Found by.** An independent test of the logs.

**How it showed.** A host died just as `scale` placed a log server there, or that server's port was taken. Its mates were `loading` for ever, `scale` and `drain` never ended, and the host never retired.

**Cause.** A log server moves only while both mates have caught up, and blank mates do so only once they have heard the third.

**Fix.** A server of a set that is still starting never moves. If it has to leave its host, for any reason, the set is dropped and [placed anew](../hosts-for-log-servers.md): it has no log to lose. The leader remembers the free port that a supervisor has named, until the sets have started.

**Cost.** The new servers have the next names, so `log-3` to `log-5` may be missing.

**Test.** `tests/system/hosts/test_a_new_log_server_leaves_a_dead_host.py`, and `sim/src/log_hosts.rs`.
