# Bug 406: a webhook's standby gives up without asking its receiver

**Found by** an independent test of the clients and connectors.

**How it showed.** The first sink died before its first acknowledgement, while a diff was held. The standby exited with "the target has no cursor", though the receiver had one.

**The cause.** A receiver tells its cursor only in a `409`. Since the fix of bug 308 the sink sent no POST in that state.

**The fix.** It asks, with an empty diff whose `previous` is its own cursor, and then decides as before. To ask with the snapshot itself, as 0.6.0 did, would pass the held diff at a receiver that keeps no cursor.

**The cost.** In that state the sink reads a snapshot for its head alone, and the receiver gets one more POST.

**The test.** `tests/system/sinks/test_a_webhooks_standby_asks_its_receiver_before_it_gives_up.py`. It failed before the fix, and passes with it. `test_webhooks.py` has the receiver without a cursor.
