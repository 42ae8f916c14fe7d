# Bug 550: a refused reader took a lease

**Found by** an independent check of a record against the promises.

The gateway takes the lease before it checks the cursor. The last reader, whose lease had lapsed, then gets `409`.

**It is open.** No fix has been tried. `tests/system/subscriptions/test_a_refused_reader_takes_no_lease.py` is expected to fail.
