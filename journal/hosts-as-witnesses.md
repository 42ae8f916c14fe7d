# Hosts as witnesses

> **Partly replaced.** A dead host is no longer awaited once it has [retired](retiring-hosts.md).

**The problem.** In bugs [295](bugs/bug-295-running-hosts-are-no-witnesses.md) and [261](bugs/bug-261-a-moved-server-is-no-witness.md), every log server in the roll call had gone back or was behind. Another host knew better, and was not asked.

**The rule.** Each host keeps the latest cut that it has seen. Its supervisor is told of one at each heartbeat, and its gateway notes each that it may serve.
Unless both its mates have caught up, a server of the cut log takes no tenure until every undrained host has named those cuts, and the cut log has them.
A cut names the head of every other log, and the roll call already compares those. So the servers of sources do not wait for the hosts. But they [hear which writes those have confirmed](bugs/bug-417-writes-that-no-cut-names.md).

## The options

None was decided by a measurement.

| option | why not, or why |
|---|---|
| Listen for hosts for some seconds. | That was the first fix of 261. A host that is down is not heard in any time. |
| Do without hosts that were dead before the restart. | Only the folders that may have gone back would say so. That is the mistake of [pairs](pairs.md). |
| Take the cuts in the nodes' reports. | A node forgets them when it restarts, and a host may have no node. |
| Take a client's cursor from the future as a witness. | It comes after the cluster has gone on, and would let a tenant halt all others. |
| Let mates pass on what hosts have told them. | A mate that has waited for long may have heard a host before the writes that are missing. |
| Compare only the numbers of cuts. | A host that is left from a history which was given up would halt the one that has gone on. Times are compared first. They never fall within a history, so a wrong clock can only cause a wait. |
| **Wait for every undrained host, or for the operator.** | Chosen. `cutwater do-without` holds for one process, which removes any such word as it starts. So no snapshot brings one back. |

## Wrong guesses

- Times alone do not show every leftover. A source's set confirmed a write after a waiver, and all hosts stopped before the cut log had gone on. A host whose succession a branch has undone is now no witness either.
- The command first took a waiver that had vanished for one that was taken. But a server that starts removes it too. A server now leaves a receipt.
- A host whose disk was slow [testified that it had seen nothing](bugs/bug-295-running-hosts-are-no-witnesses.md).
- Cuts were thought to name every write within a moment. They name none [while its source is held or the cut log is down](bugs/bug-417-writes-that-no-cut-names.md).
- The wait is wider than was thought. It met [a machine whose join had failed](bugs/bug-418-a-failed-join.md), [a replaced host without nodes](bugs/bug-354-a-replaced-host-without-nodes.md), and met [one restart during a move](bugs/bug-355-a-restart-during-a-move.md).

## The cost

- After a restart of two of the cut log's servers, a dead host that was never drained stops the cluster until it is back, replaced or waived. To those servers that is the same as bug 261, bit for bit.
- So does a host whose disk hangs or fails its reads.
- A gateway wakes a thread for each batch of cuts, which [writes and syncs a small file](bugs/bug-331-snapshots-from-the-last-second.md). No write or diff waits for that. It was not measured.

## What no server can notice

- Every log server and every host that knew of a write has gone back, or has lost its folder. Nothing in the cluster then differs from a restart.
- The only hosts that know have joined since the snapshots, and are not heard during the roll call. No folder that is left names them, so there is nobody to wait for. [The loss is reported](bugs/bug-356-a-witness-that-no-folder-names.md) once they are heard.
- Both copies of a write go back before any cut has named it, and its gateway was killed before it had noted the write, or lost power before it had synced that.

The simulation's seeds do not run this check (`Settings::hears_hosts`), as most have no supervisors. The stories of `crates/sim/src/witnesses.rs` do, and three planted bugs test those.
