# Bug 357: a client dropped the events that it had not read yet

**Found by** the test of [bug 361](bug-361-refused-acknowledgement-ends-a-stream.md), which failed once in CI.

**How it showed.** A slow reader that was behind the retention ended with `cursor_gone`, though no node had failed. A pause of its gateway of 0.8 s showed the same with each of the three clients. A sink took a snapshot in place of the diffs.

**The cause.** A client leaves a gateway that answers a check 80 ms later than another, and ended all that it had open there. That included a stream for which nobody was waiting, as its caller was still busy with an earlier event.
What had been sent on it was thrown away, and no other gateway could send that again.

**The fix.** A stream counts as waiting only while its caller is in a read. Otherwise it stays. Once it has caught up and waits, its gateway is checked again, and it moves with a cursor that is recent.
Two other ways were weighed. To go on reading a left stream for some milliseconds would depend on the machine's speed. To open the new stream first would need two streams in the middle of an event.

**The cost.** A reader that is busy at the instant of a move follows one check later. Each read takes a lock.

**The test.** `tests/system/subscriptions/test_unread_events.py`. All three cases failed before the fix.
