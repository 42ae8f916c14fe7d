# Hosts for log servers

**The problem.** A move, a new set and the parting of replicas each had their own idea of a usable host. One counted a server's own host ([1067](bugs/bug-1067-a-hung-log-server-waited-for-its-own-host.md)), and two counted hosts with `--no-logs` or retired ones ([1066](bugs/bug-1066-a-host-without-logs-held-up-a-drain.md)).
A step with no host did nothing, and only a want of room was logged.

**The rule.** `control/src/moves/log_hosts.rs` has three stages for all of them.

1. A host is possible unless it is the server's own, is draining, has `--no-logs`, or would leave the set on fewer hosts than it is on now. Draining hosts are not counted in that, so a drain is the only request that lowers it. A new set is held to the best-spread set that there is.
2. The possible hosts are ranked by whether they have a mate, are dead, and share a mate's zone. A drain disregards death, as the operator can drain that host too. A new set puts it first, as stage 1 has already made sure that no log loses a host.
3. Those of the best rank that are well and have room are the answer. If there is none, the answer is what is amiss with each.

**The options.**

| question | chosen | the others |
|---|---|---|
| A drain leaves two hosts and one with `--no-logs`. | Share a host, as without the third, and say so. | To use the third breaks the flag's promise. To wait makes a host that was to be ignored block a drain. |
| A scaling on two hosts and a retired one. | Go on: the logs are on two hosts already. | To wait, with a reason, needs a person for no gain. |
| A scaling on three hosts, of which one has a log server and `--no-logs`. | Wait, and say so. | To ignore that host would move the logs from three hosts to two, unasked. |
| A server of a set that has not started has to leave. | Drop the set, and place it anew. | To move it without a handover would be a second kind of move, and two of a set may have to leave at once. |

**The reasons** are sentences that the cut log's leader makes at each look. Every move waits for a report or two, so one is shown only once it has lasted for 3 s. They have no numbers in them, so that each is logged and printed once.
