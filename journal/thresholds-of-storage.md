# The thresholds of storage

[Bug 292](bugs/bug-292-a-checkpoint-left-a-full-segment-open.md) lay at a limit that no test reached. So the constants, narrowing casts and wrapping sums of `rows`, `store`, `stream`, `log` and `runtime` were listed by a search.
*Read* means judged from the code alone. *Cramped* means that the simulation shrinks it.

## Changed, or newly tested

| where | threshold | outcome |
|---|---|---|
| `log/heap` | 2^15 blocks or 32 MiB in a segment | Bug 292. Tested at 40 sizes around each edge, with a checkpoint, a compaction, a transfer and a restart. Both are now cramped. |
| `log/storage/snapshot` | a block within a chunk's number | It overflowed for an oversized segment. It has 24 bits now, and asserts them. |
| `log/machine/effects.rs` | a spill at 16 MiB | Changes by key never spilled within their entry, so a small write that deleted long rows held them all in memory, at each replay. They spill now. Tested with 50 MiB. |
| `log/heap` | none for prefetched rows | The same write held them a second time. The limit is 8 MiB beyond the write's own size. |
| `log/heap` | runs of 256 KiB and 2 MiB | A bad sector among dead rows could pass the check with the first, and fail every rebuild of the stream with the second. A failed read now falls back to the live blocks. Tested. |
| `log/storage/snapshot` | 2^15 anchors in a page | Sound. Tested at the edge, and now cramped. |
| `log/replica/boundaries.rs` | 2^18 boundaries | Sound. Tested at the edge. |
| `log/machine/source.rs` | `seq + count - 1` | Only the gateway guarded it. It saturates now. |
| `rows` | a key's column in 16 bits; a tally's slot in 32 | Both assert their ranges now. A relation has at most 1,024 columns. |

## Unchanged

| where | threshold | why it holds |
|---|---|---|
| `log/heap` | 36 bits for an id | Asserted, and not crossed. It takes 131,071 open files, with 4 TiB of rows or 68 billion. All replicas would stop there. |
| `log/heap` | a block's end in 32 bits; the number of a file wraps | Checked; and the numbers start at random. |
| `log/storage` | a file of the write-ahead log, its records, the archive's blocks and index, slices | cramped |
| `log/storage/damaged.rs` | a record of 1 MiB | read: a block has 64 KiB and one slice of 128 KiB |
| `log/cut_clock.rs` | steps in 32 bits | They saturate. |
| `rows/chunk` | 65,536 rows, codes and runs in 16 bits, 256 narrow codes, rows of 4 KiB | read: a run stores its length less one |
| `rows` | a row's length in 32 bits | read: a record that long is refused by an assertion |
| `store/ids.rs` | 2^31 rows or symbols | Asserted. It also keeps ids apart from the flag of a head, and from `NONE`. |
| `store/table` | counts beyond 2^25, high words, 2^14 lists in a page, sliced resizing | The tests against a map cross them. |
| `store/id_table.rs` | ids beyond 2^22; 2^19 buckets | An independent run crossed the first. The second changes only the growth. |
| `store/symbols` | a length in 8 bits, an offset in 24 | read: a page has 256 texts of under 254 bytes |
| `stream` | segments, blocks, chunks, credits, windows | cramped |
| `stream/follower.rs` | counts of failovers and disconnects in 32 bits | read: progress resets them, and the shift is capped |
| `runtime` | segments, pages of a queue | cramped |
| `runtime/record.rs` | a length in 32 bits | asserted |

It also found [bug 457](bugs/bug-457-many-small-deletes-by-key.md).
