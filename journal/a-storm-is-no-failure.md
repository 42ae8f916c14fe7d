# A storm is no failure

## The problem
In a healthy storm, readers changed copy hundreds of times. Traces of `ledger` at a quarter of its size, on eight cores, showed four causes.

1. A standby [deferred](deferring-standbys.md) its large steps, so its readers left it for the first copy, which then served the storm twice.
2. First copies took a peer that was in a long step for a stalled one, and went to a standby that had yet to begin that step.
3. A gateway did the same with an evaluator. The standby answered its probe with the registry's cut, though its views were held up.
4. Standbys went on with every small cut, of which a wide storm has thousands. And idle time was counted over the whole machine, so a cluster that was held to some cores never found its host busy.

That storm used 8.6 CPU seconds and needed 1.9. Its last diff took 1.24 to 1.65 s, and 0.69 s without any standby.

## What was built
- **A copy says that it is busy,** to its readers, every 150 ms: while it has a large step, defers one, or waits for an input that has said so. A reader then allows it 1 s to match another's lead, and an unread standby 8 s.
  The word lapses after 450 ms, so a paused copy is left that much later.
- **A small input may prove to be long work,** on the node's own thread. The engine calls back from its watchdog after half a million units of work, and the node says that it is busy from there.
- **A copy that is read claims its host's cores** while it has large work, by a shared lock on the folder of sockets. Unread standbys then defer all their work, under the old rule: while under a third of the cores is idle, and for 2 to 4 s at most.
- **Idle time** is that of the process's own cores, or what its cgroup leaves of its quota. The latter was not run.
- **A reader wakes the standby** once the other copy has been out of reach for 300 ms. A resting standby would otherwise never get ahead of a paused first copy.
- **An evaluator answers a gateway's probe** with its slowest stream. While a view lags at both copies, a paused evaluator is therefore left after 400 ms of silence, and not after 100.

## Weighed, and not built
- **Asking whether a copy is busy, with the probe.** The answer of each hop depends on that of the hop before, and probes are 200 ms apart, so a chain of six would learn too late.
- **Standbys that always stay with a standby that answers.** A host that is cut off from the logs answers too, and would have held its readers up for seconds.
- **Every step on a worker thread,** so that the node always answers. That is two wake-ups for each small cut.
- **A word in shared memory for the claim.** A mapped file on a full or stalled disk can end or block the process, and the word needs a timer to renew it.
