# Bug 488: a webhook's restored receiver waited for the next diff

**Found by** an independent test of the sinks.

**How it showed.** A receiver's database was lost or put back, and it and the sink were started again. The sink's lag was a second, but the receiver lacked the present alarms until some other diff came.

**The cause.** The sink took the acknowledged cursor for the receiver's, and learnt otherwise only from the answer to a diff.

**The fix.** A sink whose first event is `progress` asks the receiver for its cursor, with the empty diff that it already had for that. A refusal of that ends no sink. A first form also passed over failures, and a test of it found that diffs queued behind its timeouts while it kept the lease, and that a receiver which started late got nothing. So a failure now counts like that of any POST. The question has an id of its own, or a receiver that drops repeated ids would drop a snapshot of the same cut. The cost: a receiver that keeps no cursor gets one empty diff at each start. A receiver that is restored under a running sink is still noticed only at the next diff, as asking regularly would wake such receivers for ever.

**The test.** `tests/system/sinks/test_a_restored_receiver_is_brought_up_to_date.py`, which failed before the fix.
