# Workers that exchange nothing

## The problem
[Workers](workers.md) ran a second engine, differential dataflow: 4,900 lines, and 900 more to have a group load, fail and start again as one. It took two and a half times the CPU of the
delta rules of its day, made storms slower, and loaded all workers again when one was lost. Two open bugs were its own: lag without a refusal of writes (194), and longest paths that kept every round (half of 227).
Every change to the language had to be made twice.

A count over our rule files showed that 34 of 37 copy some column from body to head in every rule. Rows that differ in such a column never meet, so such a program needs no exchange at all.

## What was built
A worker is an ordinary copy of a *restricted* plan. Its divided inputs are filtered by the producer. A rule whose head is divided, and none of whose positive atoms is, gets a test of the hash.
The evaluator does not know that it is a worker, but for how it counts memory.

## Decisions

| question | chosen | the other way |
|---|---|---|
| a recursion that preserves no column | Whole, on the first worker, with the `memory` and work of all. `check` says so. | An exchange in each round; see below. |
| what follows from such a recursion | On the first worker too. | Dividing it would replicate the recursion, and take *n* times its memory and CPU. |
| which columns, without statistics | Those that cover the most recursions, then the most relations, then the widest. | Measured sizes differ between copies and replays, and a reader takes each partition from either copy. |
| how many columns | All that divide the same relations. For a recursion, all that divide the recursion, though its inputs are then replicated. | By the tenant alone, one tenant's closure would be at one worker. |
| | But only columns that one atom binds together. | With `two(a, c) :- e(a, b), e(b, c)` by `(a, c)`, each worker would do the whole join before it could drop a row. |
| may two workers send the same row? | No. | Readers count their inputs, so an unread output would need no column. But a profile, a snapshot and a stream's size would count such rows twice. |
| a replicated relation's memory | Each of *n* workers counts an *n*th. | Counted whole, a network that ran before could fail after the upgrade. With *n* times the limit for everything, a runaway would take its host with it. |
| a worker fails at a cut that others have passed | The others enter the gap at their next cut. Every reader also reads the failed one, and so is in the gap from its start. | Workers in lockstep are a group again. Discarding the others' streams would restart their readers, the query evaluators among them. |

**An exchange in each round** was weighed on paper, and not built. It needs a barrier for each round of insertion and of overdeletion, ranks that agree across workers, and the group protocol that this removes.
What that costs is known from the dataflow, which had it: a move of one link took 22 ms in one process and 55 to 200 ms on three workers of one machine, and a lost worker cost the state of all.
It would gain only room, for a recursion without a preserved column that outgrows the largest host.

## What the dataflow had done better
Two tests of earlier bugs showed programs that ran only with workers. Both had to go on running.

- **A count or a sum over a join** stored no row of that join. Delta rules stored them all: 2 million pairs for 20,000 facts. Now such rows go straight into their totals (`Maintenance::Summarized`), in every program.
- **A chain of twelve atoms** over a full mesh of 64 has 64^13 paths, and the dataflow made a set after each join. A worker's plan now stores the intermediates of a chain of four atoms or more, if they are no wider than its head.
  That is less than the dataflow stored. Programs without workers do not get it, as it could take one of them beyond its `memory`.

The dataflow had also been the oracle of two tests with thousands of rows, which are too many for the reference evaluator. They now have a naive evaluator with hash joins, of 150 lines.

## The result
`bench/large` with 24 networks (15 million pairs) on 12 workers and two copies, on one quiet virtual machine of 32 cores, in turn with 0.5.0, three runs each.
`drive --networks 24 --seconds 12 --seed 77` makes 60 moves, and a worker was killed among them. Every event was exact.

| | 0.5.0 | in parts |
|---|---|---|
| resident memory of a copy, GiB | 2.7, 2.5, 3.1 | 0.90 each time |
| what it counts, GiB | 1.3 | 0.7 |
| from a move to its diff: median, ms | 98, 90, 89 | 8, 7, 7 |
| p99 | 452, 299, 296 | 131, 128, 128 |
| until the copy was whole again, s | 4.5, 4.2, 4.5 | 1.9, 1.6, 1.7 |

One more run had 100 networks on three workers, so that each held 21 million pairs, as at the full size. A worker then took 0.84 GiB, where the dataflow's had taken 2.75 on real hosts.
A lost one was whole again after 6.4 s, with a peak of 1.1 GiB and idle cores to load on. The p99 was 135 ms. The full size has not been run, nor any size on several hosts.

## A wrong guess
I had taken it that a healthy worker may enter an open gap at any cut. After 300 seeds of the simulation had passed, one showed a worker entering it at the very cut that ended it, of which it had yet to hear.
Its readers then had a longer gap than those of its other copy, failed at different cuts, and never agreed again. A worker now enters a gap only at a cut that its notice covers, and takes in no later one meanwhile.
