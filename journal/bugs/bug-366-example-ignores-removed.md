# Bug 366: the example's receiver keeps the ports of a removed query

**Found by** an independent reading of the clients and connectors, and then reproduced.

**How it showed.** Once `alarms` was taken out of the subscription, its ports stayed in quarantine.

**The cause.** `firewall.py` looked at `added` and `queries`, but not at `removed`, or at a snapshot without that query.

**The fix.** In both cases it takes the answer for empty, as the Postgres sink does.

**The cost.** None.

**The test.** `tests/system/sinks/test_webhooks.py`.
