# Bug 1333: batches with `meta` killed their gateway

**Found by** an independent test of the limits.

**How it showed.** A batch of 48 MiB, of four million transactions with an empty `meta`, took 600 MiB. Six at once made a gateway abort under a limit of 2.5 GiB.

**The cause.** The notes were kept in a tree until the batch was whole, at about 140 bytes for 12 of the body. The transactions were counted only then too.

**The fix.** A note is encoded as its transaction ends. The first gives each earlier transaction an empty one, so the entry is the same. Decoding ends at the first transaction too many.

**The test.** `tests/system/gateways/test_batches_with_meta_kill_no_gateway.py`.
