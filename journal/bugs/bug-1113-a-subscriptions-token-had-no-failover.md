# Bug 1113: a subscription's token had no failover

**Found by** an independent test of the clients and connectors.

**How it showed.** A sink with such a token delivered nothing while its first gateway was down.

**The cause.** The token got `403` for `GET /v1/gateways`, and the clients ignore a failure of that.

**The fix.** It may make that request.

**The cost.** Its holder learns the gateways' addresses, as any tenant does.

**The test.** `tests/system/clients/test_a_subscriptions_token_finds_the_other_gateways.py`.
