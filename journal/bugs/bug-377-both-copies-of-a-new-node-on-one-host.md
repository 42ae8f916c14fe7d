# Bug 377: both copies of a new node were on one host

**Found by** a `reshard` within seconds of a rolling restart.

**How it showed.** Both copies of each new evaluator shared a host, until the cluster parted them about half a minute later.

**The cause.** New nodes went only to hosts that count as healthy. A host that has just restarted counts as slow for some seconds, so one of three was left. `scale` placed gateways in the same way.

**The fix.** A new node takes a slow host if it is further from its siblings there. It still takes none that is avoided or draining, whose supervisor is silent, or whose disk fails.

**The cost.** A copy on a host that really is slow delays the end of a `reshard`, until it has caught up or moves.

**The test.** `new_evaluators_take_a_slow_host_only_to_be_apart` in `crates/control/src/moves.rs`, which fails without the fix.
