# A public view is held once, and each tenant copies only what it searches for

**The problem.** A public view was copied into the engine of each tenant that read it. The second workload
(`bench/workloads/provenance.py`) has one of 40,000 rows that nearly all of its 5,000 tenants read: up to 200 million rows
in each copy of the evaluators. At scale 0.05 they took 228 MiB, and that grows with the square of the scale, so scale 1
was never tried that way.

**Options.**
- *One table that all engines search in place.* Each tenant has its own symbols and is at its own cut, and runs on any
  thread. Every join would have to translate words and read versions. Not built.
- *Rewrite queries to demand rows, and answer the demands between commits.* Until a demand is answered, a negation sees
  nothing, so a harmless query can run away for a moment and be ended. Not built.
- *Copy a row when a query is about to search for it.* The engine already records every search of a view just before it
  makes it. A search that was never made is part of no derivation, so its rows can join the tenant's table in the middle of
  a step. Joins, summaries and indexes stay as they are. Chosen: `engine/src/delta/{public,excerpt}.rs`.

| the query evaluators, both copies | MiB | cores |
|---|---|---|
| scale 0.05, a copy for each tenant | 228 | |
| scale 0.05, excerpts | 70 | |
| scale 1, excerpts; every reader takes a turn at each cut that changes the view | 1,089 | 5.0 |
| scale 1, excerpts; only the readers of a changed key do | 1,031 | 3.1 |

These are single runs on a machine that was badly oversubscribed. The last two also differ in the number of evaluators and
the pace of cuts, so their cores are not a clean comparison.

**What went wrong on the way.** At first a key was fetched again for each search until the batch of reads was flushed. The
simulation found that as a query given up for its work (seed 43). And a tenant can begin to read a key after later cuts
have been published, so a turn that widens its interest takes all of those cuts, whatever they changed.

**What remains.**
- A query that searches a public view with no key still copies all of it. The planner puts a public view after the
  tenant's own, so that happens only if the rule leaves no choice.
- A row stays in an excerpt until it leaves the view, so an excerpt is bounded by the view and not by what is read now.
- The editions that a lagging tenant has yet to pass wait in memory, once for each evaluator, and not on disk.
- The first query to search by new columns builds their index under the view's lock, for which the other readers wait.
