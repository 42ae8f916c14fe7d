# The dataflow keeps distincts and aggregates in tables, and joins and loops in differential dataflow

> **Replaced.** The second engine is gone. Programs [run on delta rules](programs-on-delta-rules.md), [on workers too](workers-in-parts.md).

**Problem.** A small change must cost by the change. Differential dataflow's `reduce` goes over the whole group of a changed
key. The rules by hand in bench/peer key a loop's distinct by the next join's key, which saves an index, but one new row
at a hub then costs the whole hub. Keyed by the whole row, it takes three indexes for each recursive relation. `min` and `max`
have the same trouble.

**Choice.** Distinct, count, sum, min and max are stages over a table of their own. In a loop, the table holds each row's
derivations by round, and the output is computed from that alone, with no trace of it. We did not build the variant with
`reduce`, so the peer is the only comparison: `routing`, small changes in a loop, takes 0.37 cores against its 0.47, while
`lateral`, which has the storm, takes 0.95 against 0.76. Taking one row from a group of a million under `count`, `sum`, `min`
and `max` takes 0.1 to 0.2 ms.

**Join order.** No sizes are known when a dataflow is built. In the plan's order, `flows` would keep three indexes of pairs of
machines, where the peer's bushy tree keeps one. `order.rs` applies a literal to one atom first when it filters that atom, or
shares its first variable and nothing else with what came before. That gives the peer's tree for `flows`. The second case is a
guess from how people write columns; where it is wrong it costs time, and never a row.

**Tuning for the storm.** Reference workload with 4 s of traffic. The machine was busy, and the same binary varied by a factor
of two from core to core, so the variants shared one core, at the same time. Even so, programs that a change could not affect
moved by a quarter. Single runs, in CPU seconds for all programs:

| | storm | restore | steady cores |
|---|---|---|---|
| before | 15.4 | 16.3 | 1.89 |
| with a batcher that sorts once | 13.7 | 14.5 | 2.02 |
| with that, and 32 rows looked up ahead of their visits | 10.6 | 12.4 | 1.99 |

- The look-ahead stayed: `zone`'s storm went from 5.1 s to 2.7 s.
- The batcher lost ("Try a batcher that sorts once…", then "Remove the sorting batcher…"). We had guessed that it would help
  small batches most, as it takes no buffers. Every kind of regional program cost more with it, and its gain in the storm is
  within the noise.
- Messages of 1,024 updates in place of one large vector, skipping the look-up of a repeated column, and adding up a row's
  history at its last visit were made together, before we shared a core. Storm and restore went from 33.7 s to 28.3 s, on
  different cores, which proves little.
- Fresh pages are about a tenth of a storm: storm and restore took 29.6 s with mimalloc's `no_thp`, 27.1 s with huge pages
  (13% more memory), and 25.4 s when it never gives pages back (21% more).

**What remains.** A loop's state is by round. A change that moves many rows to another round costs all of them, even if no row
comes or goes: a shortcut at the head of a chain of 50,000 took 1.5 s, at 30 µs a round.
