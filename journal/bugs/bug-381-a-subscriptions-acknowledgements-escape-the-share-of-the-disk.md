# Bug 381: a subscription's acknowledgements escaped its tenant's share of the disk

**Found by** reading, after a stress test had seen acknowledgements write 15 MB/s. A full disk has not been brought about with it.

**How it showed.** The registry writes rows for each member. The quota `requests` bounds their rate, as it does for `/v1/acks`. But a log server refuses a tenant
early by what that has lately written, so that the others keep some room, and for this the acknowledgement counted only as its own few bytes.

**The fix.** It counts as if it had named each query. So a large subscription's reader is refused sooner when the logs' disks are nearly full.

**The test.** `acknowledging_a_subscription_needs_as_much_room_as_naming_its_queries` in `crates/log/src/admission`, which failed before the fix.
