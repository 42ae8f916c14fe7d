# What a budget counts, and who fails

## The problem
A runaway must end within two minutes, and before it fills the machine. A query that is fine must never fail: not for a storm,
not for a long life, not for a restart, and not for its neighbour's sake.

## The options
**Work.** A sum over a query's life fails every query in the end. A sum over the tenant's queries in one commit fails a restart,
which evaluates 10,000 good queries at once, and lets one runaway spend what the others need. So the limit is on one query in
one commit. That alone lets 10,000 runaways take 10,000 times as long, so each costly failure halves the limit for the rest of
that commit, down to a thousandth.

**Rows and bytes** are summed over the tenant, and checked as a query grows, every 64 rows. The query that crosses the line
fails. Losses are applied before gains, so a query at the limit can replace all its rows. Bytes are computed from lengths, never
asked of the allocator, so that the same history fails the same query. Answers are limited as they will be sent, too: a million
rows that share one long symbol are small in a table, and huge on a wire.

**A symbol that overflows.** `cat` has no value beyond 1 MiB. That let `s(cat(x, x)) :- s(x).` end quietly after 20 rows, with an
answer, where promise 7 wants an error. So in a query it is a failure.

**Yielding.** Suspending a join would make every loop resumable. Instead a commit that runs out of fuel drops the one query that
was running, keeping only its last answer, and evaluates it afresh when it is called again. Only small tenants are given little
fuel, so that is cheap.

## What was measured
One tenant with the default budget (12 million rows, 1 GiB, 500 million units of work). CPU time, single runs, on a busy machine.

| query | ends with | seconds | peak MiB |
|---|---|---|---|
| `n(x + 1) :- n(x).` | rows | 6.3 | 493 |
| two nested ranges of two billion | work | 2.1 to 3.9 | 3 |
| a symbol that grows by a byte a round | bytes | 1.0 | 1,198 |
| a new symbol in each row | rows | 7.4 | 717 |
| a new pattern for each `match` | work | 2.4 | 11 |
| 11 million rows, derived again and again at random | work | 7.2 | 388 |
| a product of a trillion rows | rows | 2.0 | 498 |
| a product of 10 million rows | its answer, for 60 million units | 2.8 | 614 |
| 10,000 small recursive queries | their answers, for 2.7 million units | 0.2 | 27 |

## What is left open
A query is evaluated from scratch after a restart. One that grew slowly to more than 500 million units of work then fails,
although no single cut ever cost that much.
