# Bug 1005: after a replay and a takeover, new diffs had old ids

**Found by** an independent test of the sinks.

**How it showed.** A snapshot in a replay took a receiver back. A standby then sent the later diffs under their plain cursors, and the receiver dropped them as repetitions.

**The cause.** The suffix that set those ids apart lived only in the process that had sent the snapshot.

**The fix.** The subscription keeps the number of a series of ids, which rises before each snapshot and each event in parts. See [the ids of webhooks](../webhook-ids.md).

**The cost.** Three more requests for each such event, and none for a diff that is sent whole.

**The test.** `tests/system/sinks/test_a_receiver_that_drops_repeated_ids_ends_right.py`.
