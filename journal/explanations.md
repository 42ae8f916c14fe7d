# Explanations and previews are evaluated again, on an examiner

**The problem.** A user wants to know why a row is in an answer, at any kept cut, and what a change of rules would do to every answer. Neither may
cost anything while nobody asks, nor delay a diff.

## Where the derivation comes from

| | keep provenance in the live evaluators | ask the live evaluators | evaluate again (**chosen**) |
|---|---|---|---|
| as in | Soufflé's `-t explain` | | Soufflé's proof trees, built on demand |
| steady cost | a rule and a height with every row | none | none |
| earlier cuts, so deleted rows | no | no | all since the floor |
| obstacle | | they store only the columns and outputs that they need, and would stop for it | each question loads its inputs |

Only the last was built. The streams already hold every cut since the floor, and all else is a pure function of them. An *examiner* loads one program's inputs
at the cut, evaluates it with ranks, searches backwards for an instance of a rule, and goes on upstream. A source keeps no position with its rows, so the
transaction that wrote a fact is found by reading its log backwards.

## How it is checked

With 400 seeds, half of them with faults, the simulation's checker confirmed 15,100 explanations of rows of random networks and 1,750 continuations, and 8,208 relations that `show` gave.
It failed when ranks were ignored, and when an input under a negation was restricted.

## Loading too much

The first version evaluated each program over all its inputs. In the reference workload one tenant has 2.25 million rows in each of three relations, and
every neighbour's explanation paid for them. These runs were on a machine shared with builds, at a load average of 50 to 95 on 32 cores, so only
their proportions mean anything. Each explains random rows of `quarantine`, through 10 programs, under traffic.

| | scale | median | longest | the examiner's memory |
|---|---|---|---|---|
| all inputs (beside a preview) | 0.3 | 4.1 s | 5.9 s | |
| inputs filtered at the examiner | 1 | 1.8 s | 18.9 s | 459 MiB |
| and selected at the publishers (**chosen**) | 1 | 1.6 s | 5.2 s | 40 MiB |

The guess was that evaluating was the cost. Once the inputs were filtered it took 0.1 s, and loading 173 MB still took over 4 s for each of two programs: the reader
counts every row of a snapshot. But a publisher could already select one tenant's rows by a column, and that serves for any symbol.

The filter is selection pushing, in `datalog/src/provenance/slice.rs`. Magic sets would also restrict `routing`, whose recursion changes its binding, but they
rewrite the rules, and the search would then have to see through that. The first filter kept the rows with *any* of the goals' values. One value for each column is
less general, and is what a publisher can do.

## A gateway that has missed a commit

A gateway took a cut's revision from its own catalog. If that was older than the commit, it explained a cut of the new revision by the old rules, whose programs
were still running. Now it asks the registry for the catalog's version after it has settled the cut, and waits for that. A test stops `up` between the staging and the commit.

## Preview

| | stage the revision, and never commit it | evaluate on an examiner (**chosen**) |
|---|---|---|
| changes the cluster | its catalog, and up to 560 processes; no `apply` meanwhile | nothing |
| the answers' differences | a second evaluation inside the query evaluators, beside the diffs | on the examiner |
| time | that of an `apply` | all rebuilt programs in turn, on one thread |

The examiner uses the evaluators of production: `DeltaRules` within each program's `memory`, and for each tenant whose views differ a `Tenant` that takes the
difference as one commit. So it also finds runaways, and queries that would outgrow a quota.

At scale 1, without traffic, the revision `arms` rebuilds 220 programs. Its preview took 16 CPU seconds and 590 MiB, and named 7,102 of the 30,000 answers. All
30,000 were then read before and after the real `apply`: the same 7,102 had changed, each by the counts that it gave.

## At the full load

Build c308afd, on an otherwise idle virtual machine with 32 cores (AMD EPYC), with `bench/run --batch 1000 --no-oracle --no-peer`. The aim for `why` was 5 s, with the p99 of diffs within 150 ms.

| workload's seed | seconds | question | answered | median | longest | diffs: p99 | the examiner |
|---|---|---|---|---|---|---|---|
| 7103 | 25 | `--why quarantine` | 39 of 39 | 0.41 s | 1.14 s | 58.9 ms | 0.23 cores, 39 MiB |
| 7101 | 150 | `--why quarantine` | lost | lost | lost | 78.7 ms | 0.27 cores, 59 MiB |
| 7102 | 50 | `--preview shared` | 3 of 3 | 17.4 s | 18.2 s | 73.6 ms | 0.89 cores, 609 MiB |

An explanation had 112 nodes in 10 programs at the median, and at most 195 in 16. The long run passed the audit, and then met a time limit that was set too short, before it
printed the explanations' times.

## With a whole retention

Build e7262d2, the same kind of machine and flags, seed 7104, and 660 s of traffic at 50,013 changes a second, in one run. It was recorded with `--unjudged`, and then
given to `audit check --no-oracle`: every check held. All 462 questions were answered, the last 28 of them after the traffic. Diffs had a p99 of 66.8 ms over the whole run
(p99.9 424 ms, longest 622 ms). The examiner took 0.29 cores and 45 MiB.

| seconds of traffic before | 0 | 60 | 120 | 180 | 240 | 300 | 360 | 420 | 480 | 540 | 600 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| questions in that minute | 74 | 60 | 51 | 41 | 41 | 33 | 30 | 29 | 27 | 26 | 22 |
| median, s | 0.41 | 0.64 | 0.84 | 0.97 | 1.16 | 1.37 | 1.48 | 1.47 | 1.81 | 1.81 | 2.36 |
| longest, s | 1.63 | 1.70 | 2.02 | 2.45 | 2.98 | 2.91 | 3.33 | 4.00 | 3.58 | 4.64 | 4.00 |

So the time is linear in the history, and the aim is met, but narrowly: among more questions than these, some may well pass 5 s.

On a shared machine, with 600 s of transactions played in 200 s and then stopped, the time followed the length of the sources' logs: 0.4 to 0.8 s behind 0.8 million
transactions, and 1.1 to 2.7 s behind 2.2 million. In a profile of the slow ones, about a quarter went on finding the writers, and most of the rest on loading streams, where
the examiner adds up every change of an input that no symbol restricts. Evaluating hardly showed.

Nothing was changed. Loading independent programs together, or selecting by several symbols, might each save a quarter (a guess from that profile), and the time would still be linear.
The remedy that would end the growth is a snapshot of each stream that is later than the floor, with an index of writers. Both cost something while nobody asks.
