# How the limits are counted

[Limits](../docs/limits.md) gives each limit and what happens at it. This entry keeps the accounting behind them, and the internal bounds that no user sets, as of 7f2135f5.

## A tenant's quotas

| key | default | what it counts | at the quota |
|---|---|---|---|
| `queries` | 10,000 | registered queries | `429 too_many_queries` |
| `connections` | 12,000 | open connections, at each gateway | `429 too_many_connections`, and the connection is closed |
| `streams` | 10,000 | open streams, at each gateway | `429 too_many_streams` |
| `watched_queries` | 200,000 | the queries that its streams name together, at each gateway | the same |
| `requests` | 4,000 | requests a second, at each gateway; each 512 bytes of a target or a body count as one more | they wait up to 5 s, and then get `429 too_many_requests` |
| `rows` | 12,000,000 | rows of all its queries | the query that is growing ends with an `error` event, and reads as `409 query_failed` until it is deleted |
| `memory` | 1GiB | memory of all its queries, with what they need of views. Their texts and plans, and their answers as sent, may each take as much | the same |
| | as much, or 4MiB | the texts of its queries, which the log servers keep in memory | `429 too_many_queries` |
| | as much | at each gateway, 64 KiB for each stream; and apart from those, for each other response that has yet to be sent | further streams and answers are fetched 4 KiB at a time; a listing or a `why` gets `429 too_many_requests` |
| | as much | at each gateway, 64 KiB for each connection beyond 64 that has carried a head or a body of over 16 KiB | `429 too_many_connections`, and the connection is closed |
| | half of it | snapshots that wait for its slow readers | the oldest streams are broken off, and may start again |
| `work` | 500,000,000 | lookups and rows visited, by one query at one cut. Each 32 bytes of text that it searches for, compares, copies or sends count as one more | as for `rows` |
| `history` | 2GiB | its diffs, kept for resuming | the oldest go before the retention is over, and their cursors get a merged diff |
| `saved_answers` | 256MiB | its saved answers | the cursor expires: `410 cursor_gone` |

Of the operator's requests, only those about its own queries are held to `[quotas.""]`. Its others, and the monitor's, always have the defaults above,
so no network can lock them out. A source has the quota `connections` too, under `[quotas."source:NAME"]`, and no rate.

## A node's capacities

These have no flag. They are the fields of `Limits`, so changing one takes a build.

| name | default | what it bounds | at the limit |
|---|---|---|---|
| **Gateways** | | | |
| `gateway_connections` | 100,000, or what its open files allow | open connections | new ones are closed at once, and the others stay |
| `gateway_streams` | three quarters of those | open streams | `503` |
| `token_deadline` | 10 s | how long a connection is without a good token, from its start or from the expiry of its latest | it is closed |
| `gateway_body_bytes` | 320MiB | bodies of over 256 KiB that have yet to be answered | further ones wait in their sockets, until `body_timeout` |
| `source_body_bytes` | 192MiB | the same, of one source | the same |
| `row_bytes` | 1MiB | the symbols of a row that is inserted | `413 body_too_large` |
| **Programs and queries** | | | |
| `large_step_work` | 131,072 | the work of a tenant's task on one thread, and the bytes of a view that wait for a tenant's other views | it is divided among up to 16; they go into its tables meanwhile |
| `tenant_turn`, `tenant_turn_work` | 1 s unless the program has its own, and 25,000,000, where a recursion's counts three times | one tenant's part of a cut, in a program that keeps tenants apart | beyond both, the tenant waits alone |
| `program_work` | 536,870,912 | the least that a program's limit of work for one cut can be | the program fails |
| **Query evaluators** | | | |
| `evaluator_threads` | 32 | tenants in long evaluations at once | new queries and large changes wait until a running query ends; `cutwater_queued_tenants` counts them. Answers to be saved have two more threads, and each long rebuild has one |
| `evaluator_inline_tasks` | 128 | small changes, due at once, that the evaluator applies on its own thread | the others go to those threads |
| `spool_bytes` | 8MiB | unapplied rows in memory, of tenants and of public views, and as much again of diffs | the older ones go to the disk. Diffs go there within seconds in any case, to outlast a restart |
| `spool_burst_bytes` | 128MiB | what may stay in memory beyond that, for a second or two after it has come | the same, and a tenant that makes large diffs waits until they have |
| `tenant_lag` | 5 min | how far behind a tenant may hold the floor back | once the floor passes it, it skips to the floor: `410` for the cursors in between. It skips no acknowledged cut: the floor stops waiting for that answer, which is saved when the tenant gets there. It stops waiting for those before a gap too. The two waits may follow each other. No query ends. A watch that catches up holds the floor for as long |
| `evaluator_free_bytes` | 512MiB | free bytes on the disk | diffs wait in memory |
| `unspilled_bytes` | 1GiB | diffs that wait in memory | this copy lags until there is room, and gateways turn to the other; `cutwater_history_is_full` is 1. If the floor has come to its slowest view, that view goes on within a quarter more |
| **Log servers** | | | |
| `log_low_watermark` | 256MiB | available disk space | `503` for writes, new queries and acknowledgements |
| `log_saved_answers` | 4GiB | all tenants' saved answers | the cursor expires: `410 cursor_gone` |
| `log_saving_grace` | 30 s | the wait for room to save an answer | the same |

## Fixed limits

| what | limit | beyond it |
|---|---|---|
| a body (`body_bytes`) | 64 MiB for a write, 16 MiB for a network, and 256 KiB for anything else | `413 body_too_large` |
| a tenant's bodies that are arriving or have yet to be checked, at each gateway | 8 MiB | further ones wait in their sockets |
| the same, of a source's bodies from 16 to 256 KiB | 64 MiB | the same |
| the time for a body to arrive (`body_timeout`) | 2 min | `408 body_too_slow` |
| a request's target; its whole head | 64 KiB; 80 KiB | `414`; `431` |
| an idle connection, or an unfinished head | 75 s | it is closed |
| the name of a query; of a producer, tenant or source | 128 bytes; 256 bytes | `400`; no token is made for such a subject |
| a checkpoint; the transactions of a batch; its `clear`s | 4 KiB; 4,194,304; 65,536 | `400` |
| the text of a query, and its parts | 64 KiB, and as the language says | `400 bad_query` |
| a tenant's indexes on one view; its keys on a public one | 30; 32 | the query ends |
| the errors that the refusal of a query lists | 16 KiB | the later ones are left out |
| a row that rules derive | 128 MiB | the query ends |
| one producer's requests in flight, in a pipeline | 16 | `400` |
| writes in flight (`in_flight_bytes`) | 128 MiB at a log, and 256 MiB at a gateway or on the way to a log server's disk | `503` |
| new transactions in parts, while one that has ended waits for others (`held_by`) | none for 10 s, then ever fewer | `503` |
| cuts that one source's transactions wait for because of `alone` (`alone_backlog`) | 32,768; a cluster takes 1,000 a second | `503` for writes that could add more |
| a transaction's `meta` | 1 KiB without white space, and 32 levels | `400` |
| what others write to a source while it is held (`held_by`) | 1 GiB | `503` for their writes of rows, until it is released |
| how long a write waits for its source's log to declare the gateway's relations (`declared_relations`) | 3 s | `503` |
| how far evaluation may fall behind (`evaluation_lag`) | 3 s and growing, at the best copy of any program or shard | `503` for writes, until it is down to 1 s |
| the wait for `follows` or `at_least` | 30 s | `503 not_reached` |
| a subject's pages of listings or logs that are being fetched, at each gateway | 4 | further ones wait |
| a tenant's questions (`ask`, `why`), at each gateway and at an examiner (`examinations`) | one under way, and 64 waiting | `429 too_many_requests` |
| all tenants' questions | 16 under way at each gateway, 4 being computed at an examiner, and 1,024 waiting | `503` |
| the rows of views that a tenant's question loads | its `memory`, and 64 MiB | `429 too_much_work` |
| connections to a node's own port that have yet to prove the secret | 4,096, or a quarter of its open files; 20 s each | the oldest is closed |

Inside the cluster nothing else is refused: a sender waits for credit. A gateway fetches 1 MiB ahead for eight of a subject's streams and two of
its other responses, 64 KiB for as many further ones as its `memory` allows, and 4 KiB for the rest. So a reader that stops holds no more than that, one chunk of up to 64 KiB unless it has the smallest share, its connection's buffers and what waits in them, however long its rows are.

## The cuts above the floor

Log servers and gateways know the time and the positions of every cut from the floor on. Each has at most 2,304 of them in memory (`CUTS_IN_MEMORY`), and a
log server at most 1,024 further entries for each of its logs. The rest wait in files without a name in the node's folder, whose index takes a third of a byte for each.
While that disk is full they stay in memory, and nothing stops.

## How a query is judged

`rows` and `memory` count what a tenant's queries need once all have run at a cut, without garbage. If that is beyond the quota, and more than before,
those that have grown most end. New rows of a public view are the growth of all that search for them, and what a view's charged indexes gain is that of the queries that need the last one.
Rows under a key that a query leaves are set against its growth. No more queries end than it takes for the rest to fit.
Within a cut, an evaluator may hold both what they needed and what they will, and a quarter of the quota more. What the cut adds to those rows and indexes may take up to one quota beyond that.

An evaluator *rebuilds* a query from scratch after a restart, a move, a reshard, an upgrade, a restore or a gap, and when a slow tenant skips to the floor.
**A rebuild delays only its tenant.** It can take far more work than any cut did, and has a quota of `work` for each pair of its tenant's rows of views.
One that takes over a quota of `work` gets a thread of its own at a low priority, and the evaluator logs a warning.

A query that has come to run away unseen, within a gap or a skip, cannot be told from one that has grown slowly. Its tenant waits until it meets a limit below,
or until the rows that have come for the tenant meanwhile exceed `memory` and `history` together, which ends it too. Deleting a query stops any run of it.

In this table a *quota* is the highest that the tenant has had, and *n* is the number of its rows of views.

| evaluating a query | may take, in quotas of `work` | and of `rows` and `memory` |
|---|---|---|
| from scratch, at a cut that it has passed | (*n* + 4)² | 2, or twice the default |
| from scratch after a gap, a restore or a skip | the same, but at most 16,384 | 1. Beyond that, the query ends that has grown most since the gap or the skip began |
| the same after a gap within which the evaluator has started | the same | 2, as only the other copy can tell who has grown |
| at a cut that was taken before the evaluator started | 12 | 1 |

## Queries of one shape

Queries whose texts differ only in their constants have one *shape*. Spaces, comments, names, and numbers that are computed with belong to the shape.
From four on, a tenant's queries of one shape share a plan, with their constants as rows. A changed row then finds its queries in an index, if they differ in:

- an argument of an atom, or an `=`;
- a threshold or a range, of numbers or of symbols;
- a block or an address of `cidr_contains`.

Other tests, such as `!=`, `contains` and `match`, are still tried for each query. So is a change of the atom that a rule begins with, if the constants are only on later ones.

Sharing gains a tenant no quota: each query is charged about what it would need alone. A shared plan that meets a limit or an error is split until the query at fault runs alone, and only that one ends.
For a runaway that can take five quotas of `work`, for which its tenant waits. A tenant beyond `rows` or `memory` has all its queries run alone for the verdict. They share again once it needs at most three quarters of both.

## What a view costs its readers

A tenant's own rows of a view count against nothing, nor do their texts, nor eight indexes on them. Each further index counts against `memory`, at 16 bytes a row.

A public view is stored once. A tenant's quota `memory` pays for:

- the rows of it that its queries now search for, at 32 bytes each, plus their values;
- each set of columns by which they search it, at 64 bytes for each row of the whole view. Two sets of at most one column are free.

If the view grows beyond that, the queries that need those rows or that index end. While a tenant lags, the view's changes wait for it on disk.

## The logs' disks

A log server keeps a *reserve* for what it may yet write of what it has admitted: the rows that wait for a cut, new snapshots (a compaction writes
before it removes), and the deletion of every row. That is up to three times the plain size of the rows, and twice that of the log's retained history.
Its *available* space is what is free, less its reserve and the reserves of the other log servers on the same file system.
`cutwater_log_disk_available_bytes` gives it. While any replica of a log has less than the low watermark
available, that log refuses whatever would add to it. Reads, deletions of queries, cuts and the floor go on, and it takes writes again
by itself once the floor has freed enough, or room is added. A revision goes on too, but one of a large network is staged only if twenty times its size is available. If a source's live rows alone fill it, room must be added.

- **A held source frees nothing until it is released.** So others' writes of rows to it are refused once it has taken about a third of the room, and the write that
  ends a holder's transaction is taken even below the low watermark, if the disk has room to publish it. A holder whose own parts do not fit
  needs more room, or ends its transaction with a `clear` of what it wrote.
- **A tenant's registrations and acknowledgements** are likewise refused once those of about the last retention have taken that share.
- **A compaction that finds no room is put off,** as when something else has filled the disk.

## Saved answers

When history is dropped, for its age or for the quota `history`, the answer at each acknowledged cursor in it is saved, so that the cursor stays good.
If that answer does not fit, the cursor *expires* instead: resuming from it answers `410`, with `after=acked` too. The query lives on, and
its client takes a new snapshot and acknowledges again. An answer that has been saved stays until its acknowledgement moves. An answer counts
at its encoded size, which is a little less than its JSON.

A cursor within the retention needs no acknowledgement. If `history` has taken its diffs, the evaluator reads the views at its cut from their streams, and evaluates its answers again.
That takes about as long as loading those views. A tenant has one such evaluation at a time, and an evaluator four.

When a program fails, the answers of its readers' queries at the last cut before the gap are saved too, for the subscribers that wait there. Each gap has
`saved_answers` over again, and all gaps together `log_saved_answers`, so they cost no acknowledged cursor. Those of the queries that read the program go first. They are dropped once the gap is over and the floor has passed it.
An evaluator also keeps the diffs of those tenants' other queries back to that cut, within `history` and while its disk has room. Without them, a watch of both kinds of query resumes from the saved answers.
If those of a gap that is over leave the logs no room for the next one's, the floor waits before the next gap until they are gone, and those are saved that `history` still leads back to.

A watch that resumes from an acknowledged cursor below the floor gets a merged diff up to one retention ago. For its first five minutes (`tenant_lag`) it then holds the floor:
the id of each event is good for one retention after it was sent, to acknowledge or to resume from, also if nodes restart. So the floor may trail by two retentions and those five minutes, however many catch up.

Any open watch keeps the diffs that it has yet to send, beyond the retention too, within `history`, while the evaluator's disk has room, and for at most 2²⁰ cuts below the floor. The ids of such diffs
are expired already: they cannot be acknowledged, and a new stream starts from the acknowledged cursor again.

## A view that lags

A tenant's queries advance together. Once they have waited a second for a view, as they do while a program is on its way to failing, the evaluator *forks* the tenant if one
of its watches does not read that view. The fork evaluates the other queries from scratch and goes on with them, until the tenant has caught up. Their diffs and cursors are the same as ever.

A storm makes views lag too, and must not lose its cores to forks. So at first an evaluator forks tenants of 131,072 rows in all, the smallest first, with each query counted as 256.
That allowance doubles every half second while the lag lasts: a tenant of ten million rows waits 3.5 s longer.

A fork has the tenant's quotas once more, and a copy of its rows. So a forked tenant may take twice its `memory`, and twice its `history`. A query that exceeds a quota in the fork
waits for its tenant, which alone can end it. The diffs that a fork has made have a `history` of their own, and count against the tenant's only once that has come to them.

## A program's memory

`memory` limits what a cut leaves in each process of a program. Garbage fails no cut: it is collected first. Workers pool their limits for what is not divided.

On four cores or more, a large step uses up to 16 threads while its host has idle cores. They change no result and no failure.
Such a step also takes buffers that are not counted, so that a process may have about twice as much as it counts.

| when | a process may count |
|---|---|
| within a step | `memory` more than it held before the step |
| within a load | up to a quarter more |
| in a *replay*: after a start, at the cuts that were taken before it, which may have been served | half as much again, and twice the work |
| in a load at a cut that is known to have been finished: the last of its own stream, or the floor | what that takes, up to eight times as much |

While one copy is silent, the other replays a cut at which it has failed. The program fails at that cut only if it exceeds the margin too, and otherwise at the next cut that is taken.
That it may do 16 times in a row, and then once a minute. In between it goes on within the margin.
Under a `ulimit`, no margin goes beyond five sixteenths of that limit. A process then reserves little more than it uses, and a large step has at most one thread for each 32 MiB of the limit.

Beside what it counts, a process holds rows of its input that it cannot evaluate yet: up to an eighth of `memory`, but at least 1 MiB and at most 512 MiB, and 4 MiB for each input.
The rest waits on its disk, which thus needs room for the snapshots of its inputs while it loads.

## A program's work

For one cut, each process of a program may do a unit of work for each byte of its `memory`, or `program_work` if that is more, and 16 more for each byte
that it holds. A unit is about one lookup, as in a tenant's quota.
An evaluation from scratch may take a multiple of that:

| evaluation | times the limit |
|---|---|
| a load after a restart, at a cut that is known to have been finished | 4,096 |
| any other load, and a preview | 64; twice as much again after each failure, if another copy goes on |
| a trial within a gap | 1, and a quarter more after each that runs out |
| the load at the end of that gap | twice the last trial's |
| a load of a version that a revision replaces, staged or not, unless its cut has been finished | 1 |
