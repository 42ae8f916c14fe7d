# The thresholds of queries, and names that are spelt like data

As for [storage](thresholds-of-storage.md), the constants, narrowing casts and wrapping sums of `engine`, `tenant` and `query` were listed by a search. *Read* means judged from the code alone.
*Cramped* means that the simulation shrinks it. The new tests are in `engine/tests/delta/thresholds.rs`, unless another place is named. None found a wrong answer.

## Newly tested or asserted

| where | threshold | outcome |
|---|---|---|
| `engine/eval/dred.rs` | well-founded derivations wrap at 2^16; the rank lies above them | Crossed at 65,535 to 65,537 and at 131,072, with a cycle; and by 65,540 rounds. The rank's 47 bits were asserted already. |
| `engine/planner` | 160 terms in a rule; 3 choices in a query's join; 24 terms in an interval's end | Crossed, by rules of 60 lengths and ends of 8. |
| `tenant/shapes.rs` | 2^14 members and 2^17 rows in a group | Crossed. |
| `tenant/read_set.rs` | 4,096 dead subscribers | Crossed. |
| `tenant/public` | 2^18 keys in a version | Crossed. |
| `tenant/read_keys.rs` | a read's count in 31 bits; two ids that mean *free* and *several* | The count moves by one and sticks at its greatest, which a test there crosses. The ids are asserted. |
| `query/history` | a diff of 32 B, 1 KiB, 4 KiB, 48 KiB; its deletes in 16 bits | Crossed in memory and on disk, in `history/tests.rs`. The 16 bits are asserted at compile time. |
| `query/spool` | offsets, lengths and parts in 32 bits | Asserted. A segment is closed at 16 MiB. |

## Unchanged

| where | threshold | why it holds |
|---|---|---|
| `engine/eval/heaps.rs` | counts wrap in 32 bits; links in 32 | read: a table has under 2^31 rows; asserted |
| `engine/eval/code.rs` | registers, spans and tables in 32 bits | read: a text has at most the language's number of rules |
| `engine/planner/sequence.rs` | 32 choices in a program's join | read: the code of a query's three |
| `engine/budget.rs` | 30 indexes; a row of 128 MiB | Limits that users see, and not edges of a representation. |
| `engine/eval/join`, `program` | batches, lanes, morsels, 128 chunks in bulk, samples | They choose an order or a thread. Not read one by one. |
| `tenant/routing.rs` | 16 readers, 256 reads, 64 keys in a fetch | read: rows are shared in place of copied |
| `tenant/verdict.rs` | 8 single culprits | `verdicts.rs` has 100 queries. |
| `query/history`, `spool` | 8 runs in a merge, 512 blocks in a page, segments, flushes | cramped, and the tests against a model |
| `query/subscribe`, `schedule`, `tenant`, `ingest`, `backlog` | bytes in a turn or a poll | cramped. Their counts, such as 128 diffs ahead and 256 replies, are not, and were not crossed here. |
| `query/backlog/interests.rs` | a view's number in 32 bits | read: the clock's is the greatest |
| `query/tenant_id.rs` | bit 62 marks a fork | read: ids count the tenants of one run |

## Separators and sentinels outside `datalog`

Every split, join and stripped prefix in the crates and the clients was listed. These have users' text on one side.

| where | what | verdict, by reading |
|---|---|---|
| a log server's folder | `source-names.new` beside `source-NAME.…` | [Bug 387](bugs/bug-387-a-source-called-names-was-not-parked.md). `source-names` and `source-relations` have no dot. |
| histories, `at_least`, files of logs, `SOURCE.RELATION` | `,` `:` `.` `-` | A source's name has only `a-z`, digits and `_`. |
| a token's subject | `tenant:NAME` | Split at the first colon. An empty name, which is the operator's, is refused. |
| relations that planning adds | `NAME#purpose` | No text can name one. |
| a query's version | id 0 for none | An id is a position in the registry. |
| the sink's staged symbols | U+FFFF and `0` for a NUL | U+FFFF itself is doubled. |
| the sink's tenant | U+FFFD for a NUL | Two tenants whose names differed only so passed for one: [bug 475](bugs/bug-475-two-tenants-are-one-to-the-sink.md). |
| `Cut(u64::MAX)`, `TenantId(u64::MAX)`, a part of `u32::MAX` | no limit, everyone, a cut's end | No user chooses those numbers. |
