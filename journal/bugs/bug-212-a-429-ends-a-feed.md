# Bug 212: a passing `429` ended a feed

**How it showed.** A source was at its quota `connections` for three seconds, just as its feed had to connect again. The feed exited, and the source stood still until somebody started it.

**Found by.** A tester of the connectors, who saw the same in the code of `write --replace` and of the quarantine agent. It is a sibling of bug 186.

**The cause.** The sink repeated a request only while the cluster was unavailable, and the agent likewise.

**The fix.** The sink also repeats one that got a `429`, with the same warning. The agent waits out the quotas of connections, requests and streams, and goes on from its stored cursor.

**The cost.** A feed or a `write --file` whose source stays at a quota waits for ever, and says why every 5 s.

**The test.** `tests/bugs/212_a_429_ends_no_feed.py`, and `test_the_quarantine_agent_waits_out_a_quota`.
