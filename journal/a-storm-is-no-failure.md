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
- **A copy that only lacks a core cannot say so.** So while its own host's cores are claimed, a reader gives a program's copy 400 ms more. This came after the runs below.
- **An evaluator answers a gateway's probe** with its slowest stream. While a view lags at both copies, a paused evaluator is therefore left after 400 ms of silence, and not after 100.

## What it gains
`bench/storms --timeline ledger`, at scale 1 with 12 s of traffic, on 32 cores that also ran the clients, without the oracle. The builds took turns, three times each, and the output of the first run of a1e9ee28 was lost.
The new one also has [chunks of one tenant](chunks-of-one-tenant.md), which save `ledger` under 0.2 of its 8 CPU seconds. Every check held.

| | a1e9ee28 | with both |
|---|---|---|
| the storm's last diff | 1.90, 1.85 s | 1.53, 1.76, 1.74 s |
| its restore's | 2.10, 1.90 s | 1.37, 1.44, 1.43 s |
| changes of copy in the storm: by gateways | 18, 18 | 0, 8, 0 |
| by first copies, among programs and logs | 545, 720 | 534, 257, 476 |
| by standbys, likewise | 2,075, 1,767 | 220, 256, 222 |
| the standbys' cores during the restore | 3 to 13 | 1 to 4, and up to 8 at its ends |
| outside storms: median; p99 | 133, 296; 411, 777 ms | 124, 232, 187; 358, 574, 490 ms |
| the longest acknowledgement | 1.0, 1.1 s | 0.8, 0.9, 2.1 s |
| peak memory | 10.4, 9.9 GiB | 9.2, 9.2, 9.2 GiB |

One run of `freight`, before views were read in place, went from 8.4 to 4.9 s, and its restore from 5.6 to 2.0 s. After the first 1.3 s, one tenant's queries were all that the storm waited for.

**The aims of 1 s and of no change of copy are missed.** In `ledger`, the storm's programs begin 0.1 to 0.3 s after the write was due, and take 0.4 s. The evaluators then have 13 to 19 cores for 0.4 s, and end with a tail of 0.5 s.
No first evaluator's own thread is full meanwhile. The clients and the gateways take 11 of the machine's cores outside storms, and the clients stall for 0.1 s at their p99.

## Weighed, and not built
- **Asking whether a copy is busy, with the probe.** The answer of each hop depends on that of the hop before, and probes are 200 ms apart, so a chain of six would learn too late.
- **Standbys that always stay with a standby that answers.** A host that is cut off from the logs answers too, and would have held its readers up for seconds.
- **Every step on a worker thread,** so that the node always answers. That is two wake-ups for each small cut.
- **A word in shared memory for the claim.** A mapped file on a full or stalled disk can end or block the process, and the word needs a timer to renew it.

## What it broke

The simulation's `first_copies_leave_a_host_that_stays_slow` then moved a standby from a healthy host. The controller took a standby that was 5 s behind for a sign of a slow host, since a deferral lasts 4 s at most.
But standbys now stay with the standbys before them, so deferrals add up along a chain: it was 6.4 s behind. The margin now follows from the two limits, and is 13 s. A slow host that has only standbys is left that much later.

The same cause then failed the audit's short form: beside other work that filled all cores, its first `apply` took 20 s, as a revision waits for the standbys. A trace showed a standby evaluator standing at one cut for over 7 s.
These are single runs of debug builds at scale 0.02, with a storm, beside 64 loops of the lowest priority:

| | the first `apply`, s |
|---|---|
| 0.7.0 | 6.9, 7.2, 7.2 |
| deferrals add up | 20.6 |
| no standby defers while a revision is staged (260fd442, taken out again) | 5.4, 12.3, 12.6, 12.8, 14.3, 14.8 |
| **the wait for a busy input counts towards a standby's own deferral** | 3.1, 7.2 |

The third failed since programs that a revision leaves alone are not told of it. The wider margin stays, as a standby may still wait 8 s for one that is really slow.
