# How the language and its evaluators were checked

## Against a reference, on random programs
`crates/engine/tests/cross_check.rs` runs 2,000 random programs under 12 batches each, through the dataflow evaluator, the
delta-rule evaluator and a tenant, and compares each with the reference after every batch. A longer run of 55,000 other
programs found no difference.

The reference starts from checked clauses. Starting from the plan would have been shorter, but would have left flattening,
demands and ordering unchecked. It still shares the parser, the scope rules and `value.rs` with the others; those are checked by
rows worked out by hand (`crates/datalog/tests/golden/meaning.txt`), and by Soufflé's tests.

As the cross-check passed at its first run, bugs were planted to see it fail:

| planted bug | failed | at seed |
|---|---|---|
| delta rules: a derivation of equal rank counts as firm, so a cycle can hold itself up | delta rules, tenant | 1 |
| dataflow: a group that empties does not get its 0 back | dataflow | 3 |
| front end: `count : { r(x, x) }` is taken for `count : { r(_, _) }` | all three | 724 |

## Against Soufflé's tests
Soufflé's `evaluation`, `example`, `semantic` and `syntactic` folders hold 565 programs. At the first run, 269 gave the expected
rows, 168 were refused by name for what the language leaves out, and 92 that Soufflé refuses were refused. The rest showed:
- `to_number` reads `0x` and `0b`. It was wrongly taken to be decimal only.
- An aggregate may need a variable of its recursion: see [the entry on aggregates](aggregates-over-one-relation.md).
- `a(x) :- b(x), c(y), d(y)` was planned as a cross product. A part of a body that has no bearing on the head is now a
  relation without columns.
- The file of an input that no output needs may be missing.
- 19 that Soufflé refuses were not refused by the compiler, mostly for mistakes among subtypes, in hints or in facts files.
- One needs the magic-set transformation to finish, and one expects numbers of 32 bits.

What is still refused is listed at the end of docs/language.md.

## Against hostile text
Coverage-guided fuzzing (`crates/datalog/fuzz`, 1.3 million texts in seven minutes) found no panic and no hang. The random
programs found the one real bug: a witness computed from a target that comes from outside was refused as not grounded. It is
now a golden case.

Limits on each dimension alone (bytes, literals, alternatives) multiply, so the compiler also has one budget of steps. On a
loaded machine, the 30,000 queries of the reference workload took 27 µs of CPU each to compile. The slowest of 900 hostile
queries, made from 24 shapes at sizes up to and beyond 64 KiB, took 38 ms: hundreds of rules of nested aggregates.

Neither found what a later reading did, as it takes two long lists in one text. `.decl a, a, … () input input …` made a transfer for
each name and each qualifier, outside the budget: 3,000 by 1,000 took 0.9 s, and 64 KiB holds nearly thirty times as many pairs. An
aggregate full of negations under 8,000 heads took 0.6 s. Both now take 4 ms or less.

The random programs give each new variable a new name, so they seldom test the scope rules on a name that is used again. A generator
that draws every variable from five names, with some views public, was run once on more than 500,000 programs of numbers, each for as
long as it stayed small. It found no panic and no difference, and was not kept.
