# Bug 129: a simulated client did not notice that its gateway had stopped

**Found by.** The simulation.

## How it showed
In seed 9400288 with `--workers`, at 8eb817c, no write was notified after the cut log had been put back from a copy. It was taken for a stall of the queries.

## The cause
It was in the simulation. A trace showed that every node had caught up within two seconds. Three sources began an epoch each, and for the second the gateway stopped
with the subscriber's watch open. Clients were woken only by a reply or a deadline. This one was the last client left and had neither, so it never saw that its connection had closed.

The same trace showed evaluators that restarted again and again while one replica of the cut log was down. That is the rest of [bug 54](bug-54-readers-of-a-cut-off-replica.md).

## The fix
A simulated gateway wakes the clients when its process ends, as closed sockets would. With that alone, from the point of the stall on, the same run passes.

## What it cost
Nothing, but every seed means another run.

## The test
`a_client_that_waits_without_a_deadline_notices_a_gateway_that_stops_by_itself`, in `crates/sim/src/transport.rs`.
