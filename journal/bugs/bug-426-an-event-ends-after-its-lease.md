# Bug 426: a Rust reader handed out an event that had ended after its lease

**Found by** an independent test of the clients and connectors, as a lead.

**How it showed.** Under random faults, a reader that was never paused printed a diff 3.6 s after its successor had begun. That run's logs do not show why, but a link that stalls within an event has the same effect.

**The cause.** The lease was checked when an event began to arrive. Python and TypeScript check once it is whole.

**The fix.** `next_event` checks again at the end. `next_with` cannot, as its caller acts while the event arrives.

**The cost.** None. A reader that is paused after the check may still act late, as the manual says.

**The test.** `tests/system/clients/test_an_event_that_ends_after_its_lease_is_withheld.py`. It fails without the fix.
