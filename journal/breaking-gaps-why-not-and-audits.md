# Breaking queries' gaps, why not, and audits

Someone who had written none of them read each mechanism, and tried its likeliest edges on real processes, with debug builds on a busy machine.
That found five bugs, none of them in a release: [two leaks](why-not.md) (870, 874), and [a wrong preview, a wrong refusal and a delay](a-query-has-a-gap.md) (871 to 873).
All are fixed. *The last build* is that of "Record why not on the reference". The earlier ones were of each change as it landed, or just before.

| subject | what was tried | outcome |
|---|---|---|
| A query's gap | 23 runs of 70 s, six on the last build. 18 readers (plain, lazy, subscribed, partial) and reads were held to a model, while queries exceeded `rows`, `work` or `memory`, or overflowed. Evaluators were killed, wiped and paused, and hosts killed. Also reshards, replacements, added columns, programs' gaps and a `history` of 2 KiB. | No wrong row or inexact diff. In three early runs the driver raised false alarms: it took a read's `429` for a fault, or read too slowly to catch up. In all others every reader came to the last write. |
| | 2,000 queries that fail and come back together. | Back within 8 s. A neighbour's slowest write and read took 39 ms. |
| | Two tenants with ten runaways each, and a third whose small query fails again and again, for eight minutes. | 873. It came back after up to 42 s, and on the last build after up to 2.1 s. The evaluators took 327 and 70 s of CPU. The first run met a busier machine. |
| | A revision that breaks a query in a gap; `why`; `changes` from an archive. | 871 and 872. `changes` stops with an error at an overflow, and goes on with a later `--from`. |
| Why not, for a tenant | About 20 rules over relations without a tenant, asking about another's machine. | 870. Plain joins by equality showed nothing, but comparisons did. The first fix left five shapes open, such as a computed key or a helper relation. So the analysis gave way to a rule that needs none. |
| | Deleting a secret row, and then making its relation public. | 874. On the fix also through six revisions, a rollback, old cursors and a restore. |
| | 33 questions with endless ranges, a chain of 50,000, 400 layers of rules, doubling texts and malformed rows. | Each was answered or refused in about a second. The examiner stayed under 80 MB, and a neighbour under 40 ms. |
| Audits | A tenant's gap opening, a revision, and a kill at the swap, all timed by the log. 22 kills of everything with 17 programs. The kills also ran on the last build. | Every diff was exact, and so were the hidden rows at the end. |
| A source's index | Keyed and plain relations of some 300,000 rows through five restarts, also from a folder of 0.7.0. | Exact. A query that had failed under 0.7.0 stays failed. |
| The throttle | 75 s of overload, with one write of 20 MB. | The first burst put the program 34 s behind, and it came back to under a second. After the large write, the others were refused for a few seconds. |
| The Go client, several issuers | Only read. | Nothing, but that a claim whose name begins with `/` is now a pointer. For the subscription's claim that widens a token, as a missing claim restricts nothing. |

## Not tried

A gap that closes during an audit: none began while a tenant waited. An audit under `ulimit -v`, or while a log moves. A change of leader under a throttle. Sinks and the four clients across a query's gap.
The drivers were throwaway, and are not among the tests.
