# The dataflow holds every value as one word, counted where it is born

> **Replaced.** The second engine is gone. Programs [run on delta rules](programs-on-delta-rules.md), [on workers too](workers-in-parts.md).

**Problem.** Differential dataflow sorts and merges by type, and a program's types are known only at run time.
The prototype `rows` found that the width of a row decides what a storm costs (`[u32; 3]` 1.4 times native tuples,
`[u64; 4]` 2.4, boxed rows 3.5), and its interner never frees.

**Rows.** The first design suggests two words for a number. We use one for every value: a number of 31 bits is held in the word,
and a larger one is interned like a symbol. A column is then a word, so no operator needs types or offsets, and rows of
numbers are half as wide. The price is a hash look-up for each large number that is read or computed; we have not measured a
program that is full of them. A row is a key and a value of 2, 4 or 8 words each, or else boxed, and a dataflow takes the
narrowest that fits all of it. With these four types `cutwater-engine` builds in 19 s in release (61 CPU seconds, both
evaluators).

Diffs are 64 bits. With 32 an update outside a loop would be 24 bytes and not 32, but the results of joins are bags, and
`r() :- a(x), b(y), x < y` over 100,000 rows each has more than 2^32 derivations.

**Freeing symbols.** The options, weighed on paper:

| | for | against |
|---|---|---|
| count references in every row | simple to state | a cache miss for each column of each copy, inside the sorts |
| mark from the traces | nothing on the hot path | needs a handle on every trace, and a pause in proportion to the state |
| count at birth (chosen) | one addition beside a look-up that is made anyway | needs the argument below |

A value is born at an input, an expression or an aggregate. Each of those sees the diff of the update in hand, and adds it to
the value's count, so the count is the number of present rule instances that make the value. Derived rows go when those do.
This holds in a loop too, as a loop is monotone: what is there in any round is there at the end. Traces may still hold a
freed word in updates that cancel, but a join adds those up before it calls a rule. It does not hold for a stream in which
rows that fail a negation pass by with both signs, so such a stream goes through a distinct before anything is computed.

**Measured.** 40,000 transactions, each bringing six new long symbols and dropping six, through recursion, negation, `cat`,
`count` and `max`: resident memory was 8,996 KiB after 2,000 and 9,080 KiB after 18,000 and 34,000.
