# Bug 444: a returning tenant failed the next program for all

**Found by** the simulation with the feature `cramped`, at seed 10 of `--columns`.

**How it showed.** A tenant returned from its gap in one program. Its rows then exceeded the work of the next, which named nobody, and so had a gap for all. Another tenant got a merged diff.

**The cause.** The sampler charged most of that work to no tenant. Presumably the join did it before binding one.

**The fix.** Too much work that is nobody's, at a cut where tenants return, is blamed on those. If that is wrong, the cut fails again without them, and then for all.

**The cost.** In that case, one more load.

**The test.** That seed, and `too_much_work_that_is_nobodys_is_first_blamed_on_a_tenant_that_returns` in `program/src/gap/tests.rs`, which writes the input's stream by hand. It was seen to fail with the fix taken out.
