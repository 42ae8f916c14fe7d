# A console that agrees with `status`, and shows a tenant's queries

A trial as a new user found eleven faults. Most were of three kinds: the page judged for itself what the cluster already knew,
it fetched things once, and it was laid out for small, tidy answers. The operator could not see a tenant's query at all.

## Who decides what is wrong

`cutwater status` and the page each turned the members of `/v1/status` into sentences. The page had missed held sources, hosts, the floor, archives,
lost writes and a cluster that waits ([bug 940](bugs/bug-940-the-console-called-a-held-cluster-healthy.md)). Neither said that a shard had no evaluator.

| option | |
|---|---|
| Add the missing cases to the page. | The two would drift again with the next member. |
| **The gateway lists `problems`,** each with a severity, and with the source, program or shard that it is about. | Chosen. The command prints them and exits by them. The page shows them, and colours their parts and all that is downstream. A new problem needs no change to either. |

A single point of failure is only a notice, or the demo would never be green. The status keeps no list of past moves, so the page lists those that it sees between two polls, and those of drains.

## How the operator sees a tenant's query

| option | |
|---|---|
| A route that signs a tenant's token for the operator. | That token could write, would be audited as the tenant's, and would outlast the operator's revocation. |
| Run the tenant's text as the operator's own. | It would read all tenants' rows, and so show another answer. |
| A header that any route honours. | The operator could then take a tenant's lease or acknowledge its cursors by a slip. |
| **`?tenant=` on the routes that change nothing.** | Chosen. A route refuses any parameter that it does not declare, so no other can honour it. The token and the gateway's quotas stay the operator's. |

## What others change

The list of queries was fetched once, as it may have a million. It is now fetched again after 2 s plus 1 ms for each 10 bytes.
That is too seldom for the open query, whose columns must fit its rows, so `GET /v1/queries/{name}` is new, and is polled every 2 s.
It also gives the columns and the parameters. The page had found those by regular expressions, which took a subtype of `number` for a symbol.

A wrong guess: that aborting a request keeps its response from the page. One whose body has come whole is still given. So a test that chose a tenant at once
was left, in one run, with no query open. Holding back the operator's own list showed that it was then taken for the tenant's. Each body is now checked against its signal.

## Pages

A watched answer is whole in the page anyway, so it is sorted there. `read` with `order` would have paged at the gateway, but a page would then be of another cut than
the changes beside it, and its first sort delays the tenant's diffs. A query with parameters has no other way, and uses it.

The first version sorted all rows again at each diff, on the guess that rows which are in order already cost little. A diff now finds its rows by binary search.
These are the times in Chromium for five diffs of one insert and one delete, in one run on a busy machine:

| rows | sorting again | binary search |
|---|---|---|
| 40,000 | 9 to 49 ms | 1 to 16 ms |
| 400,000 | 181 to 241 ms | 2 to 3 ms |

## Drafts

They are in `localStorage`, under their subject, so that they outlast a token and a closed tab. A prompt before leaving was the alternative, but it cannot
tell a reload from a loss, and an expired token reloads the page. Signing out removes them, after asking. Rows and tokens are never stored there.

## Not tried

Other browsers than Chromium, a screen reader, TLS and an identity provider.
