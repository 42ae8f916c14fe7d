# Bug 1012: `revoke` spared a token if gateways differed on a provider's clock

**Found by** an independent test of the isolation of tenants.

**How it showed.** A provider's clock was ten minutes ahead. It went down, and one gateway restarted. `revoke` succeeded through that one, and the other went on serving the token.

**The cause.** Each gateway served as far ahead as it believed, and a revocation reached as far as the one that took it believed. A corrected clock had the same effect.

**The fix.** No gateway serves by its belief. It records the lead in the catalog, and serves by the catalog. A revocation is computed from the catalog that it changes, so it reaches at least as far. The record lasts ten minutes, and is renewed while the clock is still ahead.

**The options.** Saving the lead beside the keys misses a new gateway, and a corrected clock. The highest lead ever seen would lock each revoked subject out for that long, for good. Lowering it whenever a gateway hears a right time makes two gateways overwrite each other.

**The cost.** Nothing for a provider within 2 s of the cluster. One that is further ahead costs a change of the catalog every ten minutes, and its newest tokens get `503` if that is late.

**The test.** `tests/system/gateways/test_a_token_that_a_gateway_serves_is_revoked_through_any_other.py`, and a random one in `gateway/src/token.rs` with gateways that believe anything.
