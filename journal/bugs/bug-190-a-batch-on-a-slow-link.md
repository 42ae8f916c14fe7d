# Bug 190: a TypeScript producer's own batch never arrived over a slow link

**How it showed.** At 60 kB/s, 4,000 small transactions became one batch of 4 MB. Every attempt was ended after 43 s, and all later writes waited behind it.

**Found by.** A tester of the clients.

**The cause.** A body was given a millisecond for each 500 bytes. Bug 155 had mended that only in Rust.

**The fix.** Once an attempt has gone unanswered, a body gets a second for each 16 kB, up to the two minutes that a gateway waits.

**The cost.** A gateway that hangs with such a second attempt, and still passes its checks, is left later.

**The test.** `tests/bugs/190_typescript_batch_on_a_slow_link.py`.
