# Bug 105: a gateway that could not serve said that it was ready

**Found by.** The review of 0.2.0.

**How it showed.** With the link between two of three hosts down, a gateway refused every answer, or every write to a source, and `/readyz` stayed `200`.

**The cause.** Once a gateway had found every leader and evaluator, readiness asked only whether cuts came. They come from any replica.

**The fix.** With each ping a gateway checks that it knows the leader of every log, and hears a copy of every evaluator (`gateway/src/role/mod.rs`). If not, it tells the others that it is
not well. After a second of that it fails `/readyz`, provided that another gateway is well. If none is, as when an evaluator is down for all, they stay ready: to fail everywhere would make a
load balancer refuse the other tenants too.

**The cost.** A gateway that has lost one leader leaves the load balancer, though it could serve the other logs. No message changes.

**The tests.** `a_gateway_that_cannot_reach_a_leader_or_an_evaluator…` and `an_evaluator_that_is_down_for_all_gateways…` in `gateway/tests/gateway/shedding.rs`.
