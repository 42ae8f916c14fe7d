# Bug 283: a refill kept missing its snapshot

**How it showed.** With small buffers, a simulated log server that had moved took 35 s to recover the registry, and 0.2 s for its other logs. A staged revision waited for it, and
`a_source_that_is_staged_while_a_log_host_is_dead…` failed. An unrelated change of timing made that pass again, so it was studied on 9c615421, where it still failed.

**The cause.** The 35 s were seven timeouts of a snapshot's transfer. No compaction begins while a snapshot is on offer, but one that is running goes on, and replaces it.
The leader then ignored the follower's request, and waited for 5 s. At that timeout the next compaction and the next offer began together, and so it went on. Nothing was lost, but the log had two replicas meanwhile.

**The fix.** A request for a snapshot that is gone withdraws the offer at once. The next comes with the next heartbeat, while compactions are still held back. The same run then took 0.3 s.

Keeping the old file open for the follower was not tried: the entries after it are gone too, so a second snapshot would have to follow.

A first test, without writes, passed without the fix. With writes, `a_refill_waits_for_no_timeout…` fails without it.
