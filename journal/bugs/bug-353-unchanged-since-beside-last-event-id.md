# Bug 353: `unchanged_since` was ignored beside `Last-Event-ID`

**Found by** an independent test of the core.

**How it shows.** A reader acknowledged its snapshot, got a `progress` event and left. After the retention it resumed with that id in the header, and with `unchanged_since`.
It got `410 cursor_gone`. With the id in `after`, which the manual calls the same, it got its merged diff.

**The cause.** The gateway dropped the parameter whenever the header was there. A client that reconnects by itself repeats its first address, and so sends a stale
`unchanged_since` beside a newer header. Honouring that would repeat diffs.

**The fix.** If the address has `after`, the parameter counts while the header is the same id. If it has none, the parameter goes with the header, and the request alone cannot
show whether it is stale. So each id of such a stream is `CURSOR~SINCE`, and that suffix overrides the parameter. Trusting the parameter without it would have turned
a `410` into a wrong diff for libraries that set the first header themselves.

**The cost.** The ids of those streams are twice as long, and differ from other streams' ids of the same cut.

**The tests.** `tests/system/cursors/test_unchanged_since_counts_beside_last_event_id.py`. Both failed before the fix.

**Across the upgrade.** A test of the fix showed a repeated diff, for a client that sends a stale `unchanged_since` beside an id that 0.6.0 gave it, which has no suffix. That is a false claim by the manual of 0.6.0 too, and cannot be told from a true one. The changelog has the step.
