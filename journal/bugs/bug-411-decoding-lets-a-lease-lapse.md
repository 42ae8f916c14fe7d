# Bug 411: two readers took the lease from each other while they decoded a large diff

**Found by** an independent test of the clients and connectors.

**How it showed.** Two TypeScript readers with a lease of 10 s did not get a diff of 2.25 million rows in 90 s. Python's, with 2 s, lost the lease several times.

**The cause.** Each library decoded an event in one call, during which neither a timer nor another thread runs. The lease lapsed, and the event was then discarded.

**The fix.** In a long document, runs of rows are decoded one at a time and set aside, then what is left, and the rows are put back. Other work runs between two runs. That holds for answers too, which may be read beside a subscription.
A longer lease for the time of decoding would need a guess of that time. A worker thread for the renewals could not use the caller's `fetch` or function for tokens. Rust renews on a thread of its own.

**The cost.** One more pass over a long document. A caller whose own code blocks for longer than its lease still loses it.

**The test.** `tests/system/clients/test_two_readers_get_past_a_large_diff.py` has the storm, which is slow, and a quick test of the decoders. The quick one fails if a document is decoded in one call.
