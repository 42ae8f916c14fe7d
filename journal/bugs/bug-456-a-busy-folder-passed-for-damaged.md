# Bug 456: `recover` took a busy server's folder for damaged

**Found by** an independent test, as a lead.

**How it showed.** Against three sound servers that took writes of 90 kB, `recover` reported `few_replicas`.

**The cause.** A copy went by each file's size at the listing, as files only grow. But the write-ahead log fills zeros within its size. The copy got later records, which named a size and a durable length that it lacked.

**The fix.** The listing finds where the zeros of those files begin, that of the lengths first, and the copy has zeros from there.

**The cost.** A listing reads the padding of those files on the server's loop.

**The test.** `tests/system/restore/test_recover_under_load.py` failed in four of four runs before the fix.
