# Data and peers of another format

> **Partly replaced.** A build now [speaks one format, with tagged fields](one-spoken-format.md).

## The problem
The budget for saved answers added a field to the registry's snapshot and one to its entries. A review then started the new build on the folder of an
older one, which had two queries, an acknowledgement and a saved answer. Each log server found that it could not decode its snapshot, took that for damage,
and removed it with the entries that followed. All three did so at once. The cluster was ready after 1.2 s, and **had no queries**.

The rule that a damaged disk is no more than an old one holds only while replicas are damaged independently. A new build damages all alike.

In a second trial one host of three had the new build and an empty folder. Both builds packed the network to the same bytes, so they had one
fingerprint and let each other in. Then log servers of both stopped at messages that they could not decode, again and again.

## The options
1. **Read the old encoding too.** Neither a snapshot nor an entry says which it has, so that would be a guess, and a second decoder to keep for ever.
2. **Stop at a snapshot that has sound checksums and cannot be decoded.** It may only be cut off at the end of a record, which is what a crash leaves. An old snapshot
   may also decode to something else, and the other logs would have been opened by then.
3. **Number the format,** in `cluster.json` and in the fingerprint.

The choice is the third. `up` refuses before any node starts, and a peer is refused at its handshake. Both trials were repeated: the folder was
left as it was, byte for byte, and no node stopped.

## What that left
Nothing converts a folder, and nothing notices a change of encoding for which `FORMAT` was not raised. A build from before the number does not look
for it, and must never be started on a newer folder. Nor is a folder protected once its `cluster.json` has been deleted.

## Opening old data after all
The number made a change safe only by stranding every folder before it, and batches and quotas were both about to change stored types. A review from outside
also pointed at what was left above: one forgotten `FORMAT` would still delete the snapshots at all three replicas. The interface now promises that a later build
opens any folder from format 3 on, and that a log's data whose checksums hold is never deleted for being unreadable.

**Where sound data was dropped.** Every reader of a log's files was read again.

| what | before | now |
|---|---|---|
| a snapshot that does not decode | removed, and with it the entries that followed | the server stops |
| a snapshot that decodes and has bytes left over | taken as it was | the server stops |
| records in the write-ahead log of a log that the server does not have | skipped, and removed at the first checkpoint | the server stops |
| a record of the write-ahead log or an archive, or an entry, that does not decode | the server stopped, with the decoder's bare error | it also says what to do |

**Cut off, or unreadable?** Option 2 above was rejected because a crash leaves sound checksums too. But it leaves whole records only of the full size, so a file that
ends in a short record is whole. The writer now always ends with one, empty if need be. A snapshot of format 3 ends in a full record once in 262,144, so such
a file is decoded first, and is taken for cut off only if that fails. The first version tested the length of the payload and not of the file, which ignored
the empty record; its own test found that. Writing under another name and renaming would also have worked, but the snapshots of format 3 that a crash left
already have their final names.

**How stored bytes name their format.**

| | option | why, or why not |
|---|---|---|
| snapshots | a header: a zero, then the format | chosen. Format 3 begins with a term, which is never 0. A type can then change freely, and its old definition moves to `machine/format3.rs` |
| entries | the same header | two more bytes on each, and a source's entries are served to readers as they are stored, so each reader would have to skip it |
| entries | the first byte names the form | chosen. It already did: every entry begins with an enum's or an option's tag. A new form takes a new tag |
| everything | a self-describing encoding | format 3 would need its decoder all the same, and every entry would grow |
| everything | convert the folder at the start | replicas would hold different bytes under one term and index, and a rolling upgrade needs both forms at once anyway |
| streams | the format is in the name of the snapshot's file | chosen. A stream without a snapshot is already discarded, so this is no new mechanism |

`cluster.json` holds the latest format that the folder may contain, and is synced before any node starts, so 0eeeddd refuses a folder that this build has
opened. That was tried: every file was unchanged. With two hosts of 0eeeddd and one of this build, they refused each other and no node stopped.
The messages have their own number, `WIRE_VERSION`. For now the fingerprint covers both. A rolling upgrade will take the format out of it, and write new forms only
once all replicas can read them; nothing stored has to change for that.

**What pins it.** `log/src/golden/format3.txt` was written by the encoders of 0eeeddd, in the commit before any of them changed. Besides decoding it, a test replays its entries and
compares the result with its snapshots, as one replica may start from either. That also pins the hashes of producers and retries, which no type shows.
`cli/tests/cluster/formats/` has a folder that the binary of 0eeeddd wrote, 26 kB, with what it answered. A real cluster must answer the same.

**The layout.** The defaults for the numbers of nodes will change, and a new default for the log servers would have had `up` refuse an old folder. So numbers that no flag gives
stay as they were. They do not when the number of hosts changes, since a new host has no record and all hosts must arrive at one layout.

## What is left
- There was no way back to an earlier format, and no rolling upgrade, [until later](rolling-upgrades.md).
- A folder is not protected from 0eeeddd once its `cluster.json` has been deleted.
- A new field or variant without a sample in `golden/` is pinned only if it changes the bytes of the samples that are there.
