# Bug 100: `--max-format` was lost when its host was down or drained

**Found by.** The review of 0.2.0.

**How it showed.** The one host with the flag was stopped. Its nodes moved away, the format went on, and the host could not start again.

**The cause.** The cut log's leader asked the nodes for their builds, and not the hosts.

**The fix.** A supervisor names its build after each heartbeat, in the same frame. The format goes on only once every host is heard to speak it. One that is drained
and silent is excused, unless the catalog has it as held. Restarting it without the flag ends that hold, and so does `--max-format` at the latest format on any host.

A host that is not drained holds the format by its silence alone, so that needs nothing of the catalog. The hold of one that is drained *and* stopped does, and a release
before 0.4.0 neither records it nor keeps it when it writes. The new log servers put it back from memory. While such a release runs, `drain` refuses
the last live host that holds the format. One that is dead must be drainable, so there it only says to give the flag to the next host.

**The cost.** A dead host without nodes now delays the next format until it is drained. `status` says so.

**The tests.** `a_host_without_nodes_keeps_the_format_while_it_is_silent_old_or_held` and `a_hold_outlasts_its_drained_host_until_it_is_ended` in `log/src/cutter/upgrade.rs`.

A later attack on the fix found that only the command refused that drain. A gateway of this version now does too, so plain HTTP and an earlier command are covered
(`a_gateway_does_not_drain_the_last_hold…` in `cli/tests/cluster/upgrades.rs`). An earlier command at an earlier gateway is beyond this version's reach.
