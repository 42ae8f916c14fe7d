# Bug 1063: a start that was cut short lost its note

**Found by** an independent test of the logs.

**How it showed.** Beside a dead host, a log server was killed while it started. Its next start waited for the dead one.

**The cause.** A start rewrites the write-ahead log under a new writer, and told the note of that only some syncs later. In between, the folder did not match.
The same mistake came once more, as a lead had guessed: a start claimed a tenure, and noted it only after the grant. If it was killed in between, the mate knew a later tenure than the note.
A third window was the probe of a disk, which a server makes just as a dead mate is to move. For that one sync its note covered no log, as after the installation of a snapshot.

**The fix.** A start notes the writer and the claim before it uses them. A folder of that writer matches, and a mate or an arbiter grants a claim if the last tenure that it knows is the note's or one that the note lists. Nobody has run under those. A probe no longer narrows a note.
To keep the old writer would have been simpler, but two folders with different pasts could then have one. To take any tenure up to the claim loses a write to a clone, as the model shows.

**The cost.** Two more writes to memory in a start. A note lists the last 32 claims.

**What it leaves.** A server that hears both mates gives its note up and recovers, so that such a start does not rest on its memory. If it is killed before it has caught up, or a mate dies before answering, it needs both as after a reboot.

**The tests.** `tests/system/hosts/test_a_start_that_is_cut_short_keeps_its_note.py`. In `log/tests/logs/resuming.rs` a start fails at each operation of its disk, and is killed at each stage of its claim.
Those two catch the planted bugs `a-start-that-outdates-its-note` and `a-claim-that-is-not-noted`, and the whole simulation `a-probe-that-voids-a-note`.
