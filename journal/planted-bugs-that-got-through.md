# Seven planted bugs that got through

`planted/run --check` runs before every change lands, but it only sees that a bug's text still applies. On 7f2135f5 the whole of `planted/run` ran for the first time since the logs' branches,
the workers in parts and the relays: **134 of 141 were caught.** It took 45 minutes on a share of eight busy cores, with three packages at a time and incremental builds.

| planted | why it got through | now |
|---|---|---|
| `taking-another-clusters-disk-for-an-old-one` | The three clusters' branches keep them apart too. | The test also demands that they wait for servers, and take one another for no witnesses. |
| `keeping-the-answer-of-a-moved-replica` | The second server had heard of the new machine's tenure, so the old machine started again, and the new one was ended for that. | The story keeps that tenure from the second, and asserts that the old machine has run on. Its last check is the same. |
| `ending-a-gap-for-one-worker` | Not found. The story no longer shows a gap that ends early. | A test of the keeper of gaps itself. |
| `passing-the-end-of-a-gap` | It rested on what six seeds happened to do. | A story in which a copy gets its cuts, and no word from the cut log. |
| `keeping-a-program-whose-input-is-rebuilt` | Four seeds failed, but two ran on for ten minutes and were stopped, so there was no verdict. | A test of which programs a revision keeps. |
| `staying-ahead-of-a-discarded-stream` | It no longer compiled. | The same bug in the present types, and the same test. |
| `stopping-a-replaced-worker-within-a-cut` | Half a cut did harm only when a group of workers started again within their processes. [They no longer do](workers-in-parts.md), and a start takes it back. | Removed. Its story stays. |

Each of the six was seen to fail with its bug, and the two new stories under at least eight schedules. No test was removed.

**A wrong turn.** To mend the second, I cut the new machine off after each of its steps in turn. At the seventh, a cut changed without any planted bug. The new machine had by then recovered and
committed with the first server, which the story takes back to a snapshot while the old machine returns. That is two of three disks gone back, with the third cut off: a [known limit](../docs/known-limits.md), and no bug.

Two of the seven named a range of seeds. Such an entry is caught only until the timing changes, so a new one should name a story.
