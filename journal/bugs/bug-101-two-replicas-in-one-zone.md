# Bug 101: a drain could leave two replicas of a log in one zone

**Found by.** The review of 0.2.0.

**How it showed.** A log host was drained while the other host of its zone was down for some seconds. The replica went to another zone for good, whose loss then stopped all writes.

**Cause.** The mover waited for a silent host only to keep replicas off one host, and not out of one zone.

**Fix.** A log server goes only to a host that shares as little with the other replicas as any that is not draining, be that silent or not. If a zone has no host left, the
replicas must share one. `status` then names them, and says how to part them.

**Cost.** A drain waits for a silent host in more cases, until that returns or is drained too. The command says so.

**Tests.** `a_replica_waits_for_the_other_host_of_its_zone…` in `sim/src/moves.rs`, and `replicas_that_share_a_zone…` in `topology/tests/placing.rs`.
