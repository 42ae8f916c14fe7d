# Large events in parts

**The problem.** The Python client took 34 s and 4.5 GiB for a snapshot of ten million rows that was sent in 1.5 s. It kept the text, parsed it to lists, and copied those to a set. TypeScript's could not read an event of over 512 MiB at all.

## How to parse

| option | |
|---|---|
| A streaming JSON parser | None is in the standard library of Python or JavaScript, and one that is written in those is slow |
| Find the rows by a regular expression, as both did to let their leases be renewed | It needs the whole text first |
| Several events for one cut, on the wire | A new kind of event, for every reader that asks, and for the gateway |
| **Divide at the gateway's own lines** | Chosen. A gateway already ends a line after a row, every 16 KiB. The text up to a line that ends in `]` is closed with `,null]}}}` and given to the language's own parser |

The `null` marks which list was divided. The last key would not do, as JavaScript puts names that are numbers first, and Go's maps have no order. The contract gains one sentence, which a test of the gateway's encoder holds.
Whole events take the same way, so there is one reader. Rust has a streaming parser, and its sink had the visitor already; that has moved into the client.

## What to do when a stream breaks within an event

| option | |
|---|---|
| Keep the event in a file until it is whole | The caller never sees half of one. But it takes a disk, which a browser lacks, and no row comes early |
| A flat sequence of parts, in which number 0 begins anew | A caller that ignores the number keeps rows of an event that never happened, in silence. The next one may be a merged diff that does not mention them, as in [bug 552](bugs/bug-552-a-merged-diff-left-a-stale-row.md) |
| The same, and resume with `replay=true` | It mends a half-applied diff, but not half a snapshot that is followed by diffs |
| **Each event has an iterator of parts, which fails if it is cut off** | Chosen. The error rolls back the caller's transaction, or ends a program that has none |

An event is acknowledged only once it was whole and the next is asked for. The lease is checked before each part.

## What each change gained

Ten million rows of a symbol and a number, by `bench/large-events`, three runs in turn on a quiet machine. The targets were 10 s and 0.3 GiB.

| | seconds | MiB |
|---|---|---|
| Python of 0.7.0, whole | 31.2, 33.2, 27.4 | 3,987 |
| Python, whole | 20.0, 17.1, 15.9 | 1,951 |
| Python, in parts | 11.3, 11.7, 7.0 | 31 |
| TypeScript, in parts | 12.8, 11.7, 13.7 | 214 |
| Go, in parts | 11.0, 9.1, 10.6 | 15 |
| Rust, in parts | 4.0, 3.1, 2.8 | 7 |

Python and TypeScript then got the changes below. On a busy machine, and not in turn with those runs, Python took 6.7, 7.2 and 6.4 s, and TypeScript 12.5, 11.0 and 11.6.
So TypeScript misses the time, and Go is at it. A third of TypeScript's is in Node's streams and their gunzip. Go's is spread over allocation and two scans by `encoding/json`.

The rest are CPU seconds for three million rows, on a busy machine.

| | before | after |
|---|---|---|
| Python, whole, against 0.7.0 | 10.9 s, 1,351 MiB | 6.0 s, 681 MiB |
| Python: fragments of 8 KiB in place of 64 (parsing alone, with 4 and 16 KiB) | 2.2 s | 1.5 and 1.6 s |
| TypeScript: the search for long integers spelt out, in place of `\d{16}` (that search alone) | 0.69 s | 0.13 s |
| Go: a row scanned by hand, and not by `encoding/json` into `[]any` | 6.6 s, scaled from ten million | 4.4 s |

**A wrong turn.** The first version gathered a whole event's rows in one list, and took 57 s for ten million. Tuples of plain values do not count as long-lived, so Python's collector kept making full rounds, and each scanned that list.
A tuple of such tuples is itself passed over, so the rows now wait in one for each part.
