# Bug 550: a refused reader took a lease

**Found by** an independent check of a record against the promises.

The gateway takes the lease before it checks the cursor. The last reader, whose lease had lapsed, then gets `409`.

| option | why not, or why |
|---|---|
| Give the earlier lease back after the refusal | Meanwhile its reader gets `409`, and open streams end. |
| Open the stream, and then take the lease for it | The last reader may acknowledge in between, and `after=acked` would repeat its events. |
| **Open the stream once without the lease, and again with it** | Chosen. It covers every reason for a refusal. A reader that goes on with its own lease is not tried first. |

**The cost.** A new reader opens its stream twice, and a snapshot is computed twice up to its first piece. A cursor that expires between the two still takes a lease, which is given up at once.

**The test.** `tests/system/subscriptions/test_a_refused_reader_takes_no_lease.py`.
