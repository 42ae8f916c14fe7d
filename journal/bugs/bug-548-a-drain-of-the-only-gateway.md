# Bug 548: a drain of the only gateway's host lost every client

**Found by** an independent test of the operator's tools.

**How it showed.** With `--gateways 1`, the drain ended in the cluster, but `drain` and `watch` went on asking the old address.

**The cause.** The gateway moved like any node: the old process ended as the new place was decided. Clients learn of gateways only from gateways.

**The fix.** The only gateway does not move off a draining host. A second is added, and the first is dropped once that serves and 6 s have passed. These are the steps of `scale`.

**What it costs.** Such a drain takes some 6 s longer, and the gateway gets another name. The catalog records that one gateway is wanted, as after `scale --gateways 1`.

**The test.** `tests/system/hosts/test_a_drain_replaces_the_only_gateway.py`.
