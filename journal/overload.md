# When writes are refused

> **Partly replaced.** An overload is still found in this way, but only [its own sources are throttled](throttling-sources.md).

**The question.** Past its capacity the cluster should answer `503`, keep its memory and lag bounded, and recover by itself.
`bench/overload --seconds 6 20 50` tries that under the audit: the reference workload at scale 0.05, twenty times as fast
for 20 s, with all 174 programs and evaluators on one core, which here other work shared too.

**The first rule failed.** Writes were refused once a copy had reported more lag five times *in a row*, each time with no
input to wait for. But when CPU is short every hop adds a little lag and often waits for the hop before, and the lag grows
by fits. Either began the count again.

**The rule now** counts the times that a copy comes to a later cut with more lag than ever since it last kept up. It need
have been behind an input only once. One large cut still counts once, a copy that catches up after a stop sets no new peak,
and one that is held up by a silent input stops advancing and so refuses nothing.

| one run each | first refusal, after the surge began | greatest lag | memory, before → peak | lag about 1 s again, from | the audit |
|---|---|---|---|---|---|
| five in a row | about 16 s, at a lag of 18 s | 30 s | 722 → 941 MiB | second 76 | passes |
| five peaks | about 16 s, at a lag of 14 s | 19 s | 688 → 816 MiB | second 84 | passes |

The audit's writers send every refused write again, so the load falls only once they have worked off the surge. In both runs
the cluster then came back by itself, and no node restarted. The machine's own load was high and differed between the runs,
so the figures show a bound and not a precise gain.

**What remains.** A starved node comes to a new cut only every few seconds, so five of them take long, and the bound is
several times the 3 s that the rule names. Refusing on lag alone would be quicker, but would refuse writes in every storm.

**Again, at bad328c.** Writes were refused from about 6 s into the surge, the lag peaked at 4.8 s, memory did not grow, the lag was 0.1 s again by
second 32, and the audit passed. That run was milder than those above: programs that [huddle](mailboxes.md) set their own affinity, and so left the
one core that the tool had given them. They took 1.7 cores.
