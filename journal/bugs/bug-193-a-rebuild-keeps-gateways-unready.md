# Bug 193: one tenant's rebuild kept every gateway's `/readyz` at `503`

**How it showed.** Evaluators and gateways restarted while a tenant had 20 queries that take a second each to build. All others were served at once, but no gateway was ready until that tenant was done.

**Found by.** A tester of the core.

**The cause.** An evaluator said that it had loaded only once no tenant was at its first commit. It excused a tenant with one very costly query, but none with many ordinary ones.

**The fix.** It excuses any tenant whose task takes more than one turn.

**The cost.** A gateway may be ready while that tenant's requests still wait. Gateways prefer the copy whose tenants are further, as before.

**The test.** `an_evaluator_is_ready_before_a_tenant_with_many_costly_queries_has_been_rebuilt` in `query/tests/query/isolation.rs`.

**A later attack.** A tester of the fix found that a gateway which had just started stayed with the copy that was still loading such a tenant, though the other had it. That copy now names no streams until it is done, and so trails the other, as it did before.

Another tester found that it remained for a tenant with *one* costly query, as a turn ends only between two. A task that has been in one turn for 2 s now counts as long too, and an evaluator that has said that it is ready stays so.
The test is `tests/bugs/193_one_costly_query_keeps_no_gateway_unready.py`.

**Still open.** A tenant that waits for a thread is not excused, nor is one whose turn is shorter than 2 s. With 100 costly tenants on two cores, a gateway was ready after 7.1 s of the 7.6 s that all took,
and with the same work in four tenants after 1.4 s. `tests/bugs/open/193_more_costly_tenants_than_threads_keep_gateways_unready.py` shows it, and is expected to fail.

**Since then,** [one rule for rebuilds](../one-rule-for-rebuilds.md) has ended what is called open here.
