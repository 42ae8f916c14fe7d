# Bug 206: one checkpoint that was no string stopped a Python producer for good

**How it showed.** `write(checkpoint=uuid4())` raised `TypeError`, and so did every later, sound `write` of that producer. None was written.

**Found by.** A tester of the clients.

**The cause.** `follows` and `checkpoint` were first encoded by the sender's thread, which takes any exception for an outage. The transaction stayed at the front of the queue.

**The fix.** A transaction encodes them when it is made, so the call raises and queues nothing.

**The cost.** They are encoded twice.

**The test.** `tests/system/clients/test_bad_checkpoint.py`.
