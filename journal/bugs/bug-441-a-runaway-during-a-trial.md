# Bug 441: a runaway during a trial stopped all tenants

**Found by** an independent test of the fix of [bug 321](bug-321-a-tenant-never-returns.md), which caused it.

**How it showed.** A tenant was set aside for a long change, and wrote a runaway while its trial ran. Another tenant had no answer after 120 s, and `status` named nobody.

**The cause.** The trial, of an earlier cut, succeeds. The return's step fails, and the cut is loaded. That load had no turn.

**The fix.** The returning tenant has the same longer turn in the load as in the step, and is set aside again when that ends. The others may now wait for two such turns, so each has twice the trial's work instead of four times.
For that to be enough, a trial's work is counted as a turn's is, with a recursion's threefold.

A delay in that load shows that a silent copy has not served the cut only if the step was [heavy](../permits.md) too. Otherwise the copy replays the cut.

| other option; none was built | why not |
|---|---|
| load only if the tenant's rows have not changed since its trial | Bug 321 would be back for every tenant that keeps writing. |
| repeat a trial if the rows have changed | That only moves the window, and doubles the wait of a busy tenant. |
| let the trial follow the later cuts | A change may take any multiple of a load, so a lawful tenant might never catch up. |

**The cost.** The others wait for two usual turns, four times the trial's work and two loads of their own rows. With a trial of 400 million units, in a debug build on three cores that other clusters shared, that was 78 s, against 12 s for a runaway after the return.
The other tenants have no turn in that load, as nothing says how much their rows may take. So that cut [has no writes](bug-450-a-runaway-at-the-cut-of-a-return.md).

**The tests.** `tests/system/programs/test_the_turn_of_a_return.py`, and the slow `test_a_tenant_that_runs_away_during_its_trial_waits_alone.py`. Both were seen to fail before the fix.
