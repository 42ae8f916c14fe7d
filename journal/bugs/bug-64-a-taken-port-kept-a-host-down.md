# Bug 64: a port that another service had kept the whole host from restarting

**Found by.** The review of 0.2.0.

**How it showed.** `apply` gave such a port to a new node. From then on `up` asked for another `--port`, and refused any other.

**The cause.** Ports are handed out by the catalog alone, and `up` treated every port that was in use as a mistake in its flags.

**The fix.** `up` refuses only while `--port` can still be chosen, or if all its ports are in use. Otherwise the other nodes start. The supervisor looks at a node's
port before each start, and its heartbeat names a node that has waited a second, with the next free port. The cut log's leader gives it that, as a move within its host.
A log server that has data there, and a gateway that has never moved, keep their ports and start once those are free.

**The cost.** One `bind` for each start of a node. A node that gets another port starts empty. A leader of an earlier version hands out none.

**The test.** `a_node_whose_port_another_service_has_gets_another_and_keeps_no_host_from_starting` in `cli/tests/cluster/supervision.rs`.
