# Many rows travel as dictionary-coded columns

## The problem
In a storm a row cost 500 to 800 ns at each hop, and a profile gave 35% of that to text. The same few symbols were copied, compressed,
decompressed and interned once for each row, and escaped once for each row at the gateway.

## The options
1. **Ids for symbols across the cluster.** A prototype put the further gain at under a tenth. A chunk could then no longer be replayed, or taken from the other copy, by itself. Not built.
2. **Columns as the only form.** A chunk's headers take about 20 bytes, which is half of a typical change. A long row could not be sent in parts, and logs and saved answers would need a second reader. Not built.
3. **A list whose entries are plain rows or chunks.** A chunk begins with a varint that is longer than it need be, as no row's header does. So a small cut keeps its bytes,
   and whatever was stored before is a valid list. Built (`rows/src/chunk/`). Evaluators have one path, as neighbouring plain rows are transposed for them.

A chunk has up to 256 KiB in a stream, so that a cycle of some thousands of symbols fits its dictionary, and up to 64 KiB in a diff.

## Each step by itself
Nanoseconds for a row, as plain rows and then as they are now. Each is the least of three runs on a busy 2.1 GHz Xeon, whose worst runs took up to three times as long.
Loading looks symbols up in a plain hash map, and not in the engine. The deep rows are a rectangle of 1,500 names. The others are facts of their workloads, in scattered order.

| | rows | emit | LZ4, both ways | load | divide by tenant | JSON | bytes | after LZ4 |
|---|---|---|---|---|---|---|---|---|
| deep | 132,000 | 10, 9 | 22, 1 | 15, 1 | 6, 0 | 22, 7 | 36, 2.4 | 12.2, 0.4 |
| `ledger` | 37,644 | 20, 63 | 93, 53 | 65, 44 | 17, 57 | 39, 34 | 62, 41 | 39.6, 33.2 |
| `metering` | 64,041 | 19, 47 | 83, 42 | 96, 29 | 35, 46 | 43, 34 | 55, 31 | 31.7, 23.4 |
| `certificates` | 10,000 | 82, 117 | 672, 775 | 497, 837 | 165, 186 | 217, 79 | 579, 579 | 394, 390 |
| `ledger` | 1 | 83, 87 | | 31, 98 | 88, 93 | 54, 51 | 62, 62 | |
| `ledger` | 10 | 27, 30 | | 29, 41 | 53, 51 | 39, 34 | 62, 62 | |

- **Scattered rows gain bytes, and little time.** Their dictionaries cost as much to build and divide as they save.
- **Unique symbols stay plain.** They pay for the tries, and were slower to look up by column than by row. Ending a transposition at 32 KiB did not change that, so it is not the cache.
  Their JSON gains from looking for escapes 16 bytes at a time.
- **A list of one row costs its reader about 70 ns more,** for the transposition.
- A source codes its large deltas by hashing their texts: 46 to 330 ns a row, at each replica.

## When to code
The first rule (9cdec68b) coded 32 rows or more, whenever the chunk was smaller at all. That lost where it matters most.

| plain, then coded | emit | load | divide | JSON | bytes |
|---|---|---|---|---|---|
| 100 rows of `ledger` | 17, 70 | 35, 42 | 40, 107 | 41, 56 | 62, 51 |
| 10,000 of `certificates` | 77, 252 | 500, 425 | 103, 254 | 207, 191 | 579, 514 |

Now 256 rows must be on offer, and the chunk must save a quarter. After a try that fails, four times as many rows go plain. A list of a few hundred scattered rows still pays about 45 ns a row for its try.

## LZ4 stays
The plan was to delete it. But without it a chunk of `ledger` is larger than compressed rows were, 41 bytes against 40, and one of `certificates` by a third.
Symbols share prefixes, which a dictionary does not see. It also takes the deep storm's recurring codes from 2.4 bytes to 0.4, for a nanosecond.

## In a cluster
One copy and no other traffic, on eight busy cores: d6bc2756, and then a build with chunks, the batch engine and folds at the head. So only the bytes and the gateway are this change alone.
CPU is counted until 3 s after the last diff, with idling. These are the storms, in two to three runs each, taken in turn but for the wide one.

| | before | after |
|---|---|---|
| deep: what each hop writes | 31 to 32 MB | 0.9 to 1.1 MB |
| what the query evaluator spills | 67 MB | none |
| its CPU for a row; the gateway's | 440 to 480; 220 ns | 150 to 170; 90 to 150 ns |
| wide: what `screen`, `decision` and `totals` write | 33, 14 and 9 MB | 15, 15 and 6 MB |
| the cluster's CPU | 23 and 26 s | 17 and 16 s |
| `metering`: what `rating` writes, without a fold | 61 MB | 47 MB |
| the cluster's CPU | 4.5 to 4.8 s | 4.4 to 5.0 s |
| `certificates`: what `validation` writes, without a fold | 50 MB | 49 MB |
| the cluster's CPU | 3.0 to 3.3 s | 3.4 to 4.5 s |

The later build folds its streams within those 3 s, which the earlier one put off until the floor had passed. A fold still goes row by row through a `Tally`, for about a
CPU second in each stream of the deep storm. With that, the deep restore took 13 to 16 s against 9 to 10.

## A gateway holds a chunk whole
Rows [travel in parts](rows-in-parts.md) so that a reader which stops holds only its window. A chunk cannot be rendered until all of it has come.

- A row of over 4 KiB is never in a chunk.
- A watch with the window of 4 KiB is sent plain rows. Its evaluator keeps only a row's number, and reads the dictionaries again for each piece.
- Escaped dictionaries can be six times their size. So a thread caches eight, and a watch has only a weak reference.

## Wrong guesses
- **That a backlog's bytes measure its work.** Light tasks run on the evaluator's own thread, and 60 KB can now be 20,000 rows. Entries therefore carry their plain size.
- **That every stream would shrink.** `decision` writes 2 to 8% more. Perhaps LZ4 used to find a payment's old verdict beside its new one, which are now in different chunks.
