# The manual, from its invariants

## The problem

[The last rewrite](a-shorter-manual.md) had given each page one job. Since then each fix had again added its sentence, so a rule was often followed by five exceptions in the order in which they were found.
The benchmarks mixed four builds in one page, and the README's headline table was of a build from two releases before. "Hold" meant four things, and "seal" two.

## The options

| option | what came of it |
|---|---|
| squeeze the sentences | Not tried: it had made the pages hard to read before. |
| move the reference into `--help` and `/openapi.json` | Only for metrics, whose `# HELP` lines already said what the tables did, and for refusals that name their own remedy. The contract must be readable without a binary. |
| **write each page again, from its rule** | Chosen. A limit, a format, a reason or a step stayed. How the code keeps the rule went, unless a reader would act on it. |

## Before and after

| | words at f1daa300 | words after | lines at f1daa300 | lines after |
|---|---|---|---|---|
| docs/ | 53,836 | 38,642 | 4,536 | 3,312 |
| of that, the benchmarks | 4,044 | 1,781 | 339 | 138 |
| README.md | 1,183 | 880 | 121 | 112 |
| ARCHITECTURE.md | 2,205 | 2,221 | 127 | 127 |
| for comparison, the crates' `src` without the simulation | | | 164,053 | 167,388 |

These are counts of `wc`, which takes the bars of a table for words. So some of the gain is only that tables with one sentence in each row became lists.
Some words moved, and are not gone: the simulation's guide (607) to [its crate](../crates/sim/README.md), the proxy's configuration to [deploy/](../deploy/haproxy.cfg), and the comparisons with earlier builds to [the journal](figures-on-the-way-to-0.8.md).

## The words

| word | its one meaning in the manual | what the others became |
|---|---|---|
| hold | A subscription keeps a large diff unsent. | A source has an *open transaction*. A view or the floor is *delayed*. A table *contains* rows, and a literal *is true*. |
| seal | The mark of a log server's original folder. | The registry *stops taking acknowledgements* below a cut. |
| fence | To refuse a process or a request that a later one has superseded. | |

Names that clients and alerts depend on were left as they are: `held_by`, `--hold`, `CutwaterViewHeldBack`, the floor's reason `sealing`, and the lines of `status`. The glossary explains them. The code still has the older senses.

## What went wrong

The first seven pages came to 80% of their old length, where 70% was the aim. Most of the interface is contract, and could not go. The later pages were then cut harder than was needed, and about 700 words of limits and reasons had to be put back.

A reader who had not written the pages, a model, compared them with the old ones, promise by promise. In the first twelve it found seven promises weakened, two overstated, and about ten dropped, each by a few words.
"It refuses a store that does not honour `If-None-Match`" had become "the store must honour" it, which turns the product's check into the user's duty. In the other pages it found two more that were wrong, and ten dropped. The writer's own comparison had missed most of these.

Another reader, also a model, then [followed the README, the tutorial and the runbooks](following-the-runbooks.md), and met one command that failed.
