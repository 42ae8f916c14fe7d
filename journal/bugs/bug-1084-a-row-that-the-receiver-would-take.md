# Bug 1084: a sink exited at a row that its receiver would take

**Found by** an independent test of the sinks.

**How it showed.** After a `413` for 110 kB, the sink would not send a row of 80 kB to a receiver that takes 100.

**The cause.** It took its guess of two thirds for the receiver's limit.

**The fix.** A part has at least one row, and only a `413` for that ends the sink.

**The test.** `tests/system/sinks/test_a_webhook_gets_every_row_that_it_would_take.py`. The first reproduction gave no `--max-body`, and so asked for what bug 1003 forbids. An independent test has found this one as strict.
