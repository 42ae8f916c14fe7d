# Data and peers of another format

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

## What is left
Nothing converts a folder, and nothing notices a change of encoding for which `FORMAT` was not raised. A build from before the number does not look
for it, and must never be started on a newer folder. Nor is a folder protected once its `cluster.json` has been deleted.
