# Packed tables, and no long pause

**The problem.** A fact with a name of its own took 119 bytes in a program. And at ten million facts one cut took 426 ms while they were loaded, and 841 ms while they were replaced,
since hash tables doubled and symbols were swept all at once. The aims were 80 bytes and 100 ms.

| part | chosen | considered, and not built |
|---|---|---|
| a row's flags and count | One word. A count that does not fit is kept apart. | |
| numbers | A column's high word is left out until a row needs it. The hash ignores zeros at the end, so widening hashes nothing again. | Interning large numbers, as the prototype did, doubles the memory of timestamps and ids, and makes arithmetic write to the symbols. |
| hash tables | Buckets of one cache line, with twelve ids and a byte of each hash. | Linear probing in slots of four bytes has no room for a tag, and a deletion must read its neighbours' records. |
| an index | A group's ids lie side by side, and its first row holds the key. | A copy of the key saves a miss, and costs its width for each group. The old linked lists gave no size and no prefetching. |
| deleted rows | They go at the commit, and the lowest free id is used first. | Leaving them until a rebuild makes work depend on history, and the rebuild is a pause. |
| growth | Large arrays are mappings, which the kernel resizes. A large hash table fills its successor a few buckets for each change. | |
| symbols | Texts lie end to end in pages. A program marks and sweeps a slice after each step. | Counting references is a miss for each column of each derived row. |

`cargo run --release -p cutwater-tenant --example program -- 10000000`, on a busy machine. The parts were not measured one by one.

| | d6bc2756 | now |
|---|---|---|
| resident bytes a fact, once loaded | 119 | 78 |
| while all are replaced | 156 | 99 |
| the longest cut, CPU ms | 841 | 13 |

The tables of the textbook programs are a third smaller. Those of the four workloads are only 9% to 25% smaller.

**Quotas** charge a row by the old formula, which depends on no packing, so a wide number in one row cannot end a query. A symbol is charged 24 bytes less.

**What still pauses.** A tenant sweeps its symbols all at once. And the first number that needs its high word widens every record of its table in that step; negative numbers need it too.
