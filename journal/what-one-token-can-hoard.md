# What one token can hoard

> **Partly replaced.** Its rations gave way to [fixed quotas and capacities](one-rule-for-limits.md).

## The problem
Most limits count things: pieces, pages, queries, requests. Where one thing can be very large, a count bounds no memory. Each of these was
tried on a cluster of real processes with one source and one view, by one token. The figures are peaks of resident memory, of single runs.

| what the token did | where | before | after |
|---|---|---|---|
| left 100 pages of a log unread, each a transaction of 20 MiB | gateway | 2,004 MiB | 448 MiB |
| left 100 answers unread, each a row of 20 MiB | gateway | 1,946 MiB | 358 MiB |
| the same with streams | gateway | 2,101 MiB | 386 MiB; with 3,000 streams, 422 MiB |
| left 1,000 listings unread, of queries full of control characters | gateway | 1,769 MiB | 317 MiB |
| repeated a symbol of 20 MiB in 64 columns | evaluator | 1,371 MiB | 93 MiB |
| registered 4,000 queries of 300 bytes with 256 alternatives, behind 20 slow ones | evaluator | 4,141 MiB | 1,236 MiB |
| sent long acknowledgements to logs whose disk had 250 MiB free | log servers | all three stopped within 20 s | `503` from 120 MiB on |

## Long rows and pages
1. **Let the evaluator hold long pieces back** until their tenant's earlier ones are credited. But credit is given when a piece is rendered,
   and never for the last of an answer, so it does not say when the memory is free. It does nothing for pages either.
2. **Reset the oldest reader** when there is no room. A crowd of honest readers on a slow network would then reset one another for ever.
3. **Refuse the newcomer.** Then a few readers that have stopped lock out their tenant's others, until their tokens expire.

The choice is the third, with the second for a reader that has had a minute for one piece (`gateway/src/http/hoard.rs`, since removed). A piece
of ordinary rows costs one comparison. A reader's own pieces never count against it, or one very long row would keep out the next.

**That first form (796ca55) harmed honest readers,** as a check from outside found. It took room anew for each piece, so a reader in the middle of an event
was a newcomer again, and began from the start. And a minute is too short for a long row on a slow link. Now (670d67c) a reader keeps a seat to the end of its event,
has time in proportion to the length, and is not counted against rows of less than an eighth of that. The table above is of the first form.

| single runs | no limit | first form | seats |
|---|---|---|---|
| 100 readers at 4 MiB/s each want 20 rows of 8 MiB | all in 40 s | 1 in 200 s, with 22 GiB sent | all in 158 s, with no byte sent twice |
| beside 16 slow readers of 20 MiB, a watch of a row of 200 KiB is cut off | 0 of 46 times | 81 of 95 | 0 of 91 |

**The next check broke that in turn.** A seat would do for a piece twice as long, whose text, of control characters, was six times longer again. It then no longer
counted against the next reader: 349 of them took 8 GiB, with no end in sight. The guess had been that lengths fall into a few tiers, each with its limit, and it forgot that a seat
can change tiers. So a seat stays in the tier that it was given for, and all seats together have one limit, which also holds when one grows (e290bc4).

The attack then took 331 MiB. The worst of the others took 3.4 GiB, as a seat counts only its longest piece, and a text is made before it is refused. That third check found two more faults
(fixed in 4af3bec). Progress that queued behind a stopped stream renewed its time. And a log that was broken off passed for whole over HTTP/1.0, as the connection was closed in order.

Readers of long rows still waited for one another. So now [a row travels in parts](rows-in-parts.md), each on its own credit, and there are no seats.

## Acknowledgements on a full disk
Refusing them all would be safe only at first sight: the answer at an acknowledged cut is saved when the floor passes it, so an honest
acknowledgement spares the disk more than it takes. A ration for each tenant bounds nothing, as there are any number of tenants.
So they may use half of the reserve. Beyond that a deletion is still taken if its query exists, which can happen only once for each.
One tenant could use up that half for all, so each now has [a ration within it](saved-answers.md#a-full-disk) as well.

## Plans
The engine counts a query from its start, and the plans of those that wait were counted by nobody. A limit on only those that wait would give
up running queries at a restart, when all wait at once. So the plans of all live queries have a sum of their own, held to the same budget.

## What is left
**Connections,** which have [since been bounded](weighing-connections.md). 15,000 of them at one gateway, without TLS, and with clients that have small buffers:

| each connection | the gateway | the kernel's sockets |
|---|---|---|
| says nothing | 160 MiB | next to nothing |
| has no token, and sends most of a head of 128 KiB | 2.0 GiB | next to nothing |
| is a tenant's, and leaves a stream or an answer of ordinary rows unread | 3.5 GiB | 1.5 GiB |
| the same, with rows of control characters | 4.7 GiB | 1.6 GiB |
| is a tenant's, and sends most of a body of 256 KiB | 6.4 GiB | next to nothing |

The worst was found later: rows of 127 KiB of control characters need no seat, but their text is six times as long. 5,000 unread answers took 4.7 GiB, and take 232 MiB [now](rows-in-parts.md).

**Saved answers.** A tenant acknowledged an answer of 200 MB and let the floor pass it. That took a log server to 974 MiB of memory and 776 MiB
of disk. Moving the acknowledgement, which deletes all those rows in one cut, kept another tenant waiting for 1.5 s, for a write, its answer and a registration.
That has [since been changed](saved-answers.md).
