# Clearing and reading one account's facts

## The problem
A poller gets an account's whole state. To send deletes it had to remember what it had written, and `clear` took the whole relation. A source's rows [lie on the disk](rows-on-disk.md) in the
order of their arrival, under an index of hashes, so nothing could find one account's but a scan.

## The options
1. **Scan.** Ten thousand accounts that each reload would read the source ten thousand times.
2. **Lists of blocks for each first value, or a filter for each block, always kept.** Every source pays, and rows that arrive mixed make each list long. They are stored, so old folders need converting.
3. **An index that the network file asks for.** One more thing to get wrong, and a deploy that builds it.
4. **An ordered index in memory, made when a scope is first asked for.**

The choice is the fourth. An entry has 16 bytes: hashes of the first three columns, and the row's place. Each candidate is read and compared, so the index changes no result. It is no part of a snapshot, its hashes differ between replicas,
and an old folder needs nothing. A source that never has a scoped `clear` pays one test for each row.

Up to a million rows are indexed as the write is applied. For more, the leader logs an entry that has every replica begin, a run of rows at a time between other work, and answers `503` until its own is whole.

A read freezes the list of segments, which are immutable but for their marks of deletion, and takes pages from that. So it is of one position however long it lasts, and holds up no write.

## What is left
- The index is made anew after each start. A replica that meets a scoped `clear` before its own index is whole finishes that first, and that source's entries wait there meanwhile.
- Columns after the third narrow what is cleared, and not what is read.
- A source has one unfinished transaction at a time, so only one account of over 4 MiB is replaced at a time.
