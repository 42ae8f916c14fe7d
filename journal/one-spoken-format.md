# One spoken format, with tagged fields

## The problem
Version 0.5.0 spoke formats 5 to 9, so that any earlier cluster could roll. About 80 lines in 31 files tested a format, and each stood for a second way through a protocol.
Seven known issues existed only beside an older build. The encoding was positional, so a new field meant a new format, and we had dodged that four ways: bytes after a message,
stored fields that were `#[serde(skip)]` and copied by hand, `u64::MAX` for "out of work", and ten metrics with string keys by which the cutter moved logs and held the floor.
Storage, streams and links are all about to change.

## Rolling, or stopping once
To roll from 9 we would have had to keep the old founding, the old put-back repair and the old links beside their replacements. We chose one stop. The readers of stored data stay,
and so does the gate on `catalog.format`, for later upgrades.

Real folders of formats 5 to 9 were pinned first: eleven clusters, of 11 to 18 KB each, made by the released builds and killed with entries in their write-ahead logs.
They paid off at once. The first tagged build passed every unit test and opened every local folder, but no unchanged cluster of three hosts: see below.

## The encoding
Encoding and decoding once, the best of 15 runs on a loaded machine:

| | a write of 100 bytes | 100,000 producers |
|---|---|---|
| postcard, positional | 108 bytes, 0.13 µs | 3.3 MB, 8 ms |
| postbag, a tagged fork of postcard | 153 bytes, 2.3 µs | 5.7 MB, 58 ms |
| rmp-serde, MessagePack with names | 152 bytes, 0.5 µs | 5.6 MB, 9 ms |

prost was not tried: it needs a second definition of every message, and conversions. postbag was our first choice, as it keeps Rust's types exactly, but it allocates for every field.
MessagePack cannot tell `Some(None)` from `None`; no message has that. We took it.

`Io::send` is tagged, so that a new message is by default. The frames of streams and the replies of watches stay positional. Requests to logs and messages among replicas are tagged,
for about 0.4 µs and 45 bytes each. Producers are stored without names, and so are cuts, which then grow only at the end. The registry's commands stay positional as entries:
old ones must keep their effects, so their types could not change anyway.

The types of old snapshots and cuts are frozen apart from the present ones. Leaf types are shared, and the golden files fail if one changes.

## What went wrong
- **Supervisors spoke "every format".** Their links skipped the check of formats, so a supervisor of 0.5.0 would have sent positional bytes to a new log server, and ended it.
  Their links now need one format in common. Our own supervisors had always said that they speak format 0, and were refused too.
- **A backup of 0.2.0 escaped the check of its rules' meaning,** which went by the catalog's format. That now always reads as 10. The check goes by the backup's own.
- **The fence's witness.** We deleted it because tenures were said to do its work, and only then put tenures into the model. It lost a write in 11 steps: a replica that had lost its disk
  answered a newcomer before it had heard the third. The code takes no tenure before it has heard both mates, and the model had left that out. With that rule, no state loses the write:
  3,013,856 with one move and three restarts, and 3,580,106 with two moves and two. Four restarts did not fit in 8 GB. The old search had no such bound. We tried to lift it by
  knowing only whether a tenure is the latest, and got a false alarm. The model also assumes that a later start takes a later tenure, which rests on the clock if no mate has heard of the one before.
