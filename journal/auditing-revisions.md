# The audit applies revisions

**The problem.** Promise 8 needs an outside check under faults, and its timing needs the full load.

**Revisions are part of the workload,** as further network files. The audit could instead mutate rules by itself, on any workload, but a mutation has to keep the
`always_empty` queries empty and still change some answers, and only a workload's author knows how. `tessellate`'s `arms` adds a rule to `ingress` and to `flows`. They
meet again in `lateral`, and the canary query reads a view before that and one after, so it would have rows if one view changed before the other.

**The cut that `apply` prints is the truth** to which the streams are held, and not the `revision` of their events. So an event with the wrong number is caught, and with it any
revision that goes back. That the whole effect comes in one diff is judged by the oracle: it always takes the last known cut before a revision's first, by the old network,
and the first from there on, by the new. One check had to give way: a diff may come where no source has moved, but only at such a cut.

**A refused write is judged only without faults,** as the audit cannot tell whose doing a `503` is.

## Runs

At scale 0.02, on a machine shared with builds.

| run | outcome |
|---|---|
| `--faults all --hosts 3`, 200 s, ten revisions, five of them `arms` | passed: 19 faults, 54 cuts judged by the oracle. One `apply` took 27 s, as it waited for a program that `lag` had paused |
| the same with seed 5, at 3e76d41 | passed: 19 faults, 41 cuts judged by the oracle |
| a build whose views keep the rows that a revision takes away | failed `oracle`, in 297 of 2,892 answers |
| a good record, with the revision's cut noted one too late | failed `revisions` and `oracle` |
