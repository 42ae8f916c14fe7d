# Bug 416: a Rust reader asked only one gateway about its lapsed lease

**Found by** an independent test of the clients and connectors.

**How it showed.** After a pause, `subscription read --lease` exited with "is the cluster up?", though another gateway was sound.

**The cause.** The check used the renewals' single attempt, and passed its failure on.

**The fix.** It is an ordinary request, which goes from gateway to gateway for the client's timeout. A renewal that fails also turns to another gateway. Python and TypeScript did both already.

**The cost.** None.

**The test.** `tests/system/clients/test_a_rust_reader_checks_its_lease_at_another_gateway.py`. It fails without the fix.
