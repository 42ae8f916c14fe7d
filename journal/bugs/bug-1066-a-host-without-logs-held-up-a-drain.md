# Bug 1066: a host with `--no-logs` held up a drain, and a retired one a scaling

**Found by.** An independent test of the logs, and the simulation with `--hosts --log-moves`: seed 27011128016, and seed 1060222 at 3f4c06e3.

**How it showed.** With three hosts and a fourth with `--no-logs`, `drain` never returned. With two hosts and a retired third, `scale --log-servers` never did. Nothing said why.

In seed 1060222 a log server had also been given another cluster's folder, and the simulation names the last stop of any node when it times out. That had no part in it: the server had rejoined at 34 s. Its trace has h0 and h5, h3 retired at 29.4 s, six log servers wanted at 29.9 s, and no new one after that.

**Cause.** A move and a new set each worked out how far apart the replicas could be, and both counted hosts that they then refused.

**Fix.** [One function](../hosts-for-log-servers.md) gives the hosts, or the reason why there is none. `status`, `drain` and `scale` tell that reason, and any other for which a log server or a log does not move.
A log server that is parted from its mates is also chosen by that function, so none is passed over for one that could gain only on a host with `--no-logs`.

**Cost.** A drain that leaves two hosts for the logs puts two replicas on one, as it does without such a host. It says so first.

**Test.** `tests/system/hosts/test_a_host_without_logs_holds_up_no_drain.py`, `sim/src/log_hosts.rs` and `control/src/moves/log_hosts/tests.rs`.
