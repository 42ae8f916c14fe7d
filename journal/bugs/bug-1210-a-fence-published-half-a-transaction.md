# Bug 1210: TypeScript's fence published half a transaction

**Who found it.** An independent reading of the clients, and then a test of all four.

**How it showed.** A producer with a `seq` wrote the end of a transaction that another program had left open. The first attempt was lost, and the retry refused. The caller got the refusal, but the transaction was closed, with only its earlier parts.

**The cause.** After an attempt in doubt, an empty write takes the `seq`. In TypeScript it kept the producer's checkpoint, but not `continued`. The other three clients keep both.

**The fix.** It keeps both, at no cost.

**The test.** `test_the_fence_of_a_last_part_leaves_its_transaction_open`, in `tests/clients/test_writing.py`.
