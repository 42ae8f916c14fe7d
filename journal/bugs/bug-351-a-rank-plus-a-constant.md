# Bug 351: a limit on a count plus a constant is quadratic

**Found by** an independent test of the core.

**How it showed.** One write of 6,000 scores ended this query at the default quota `rows`, though the manual names its form as cheap. A program has the same relation in its plan but does not store it, and answered at that size.

    q(vm, r) :- score(g, vm, s), r = 1 + count : { score(g, _, t), t > s }, r <= 3.

**The cause,** from `check --explain` and by reading. The `+` may overflow, so `datalog/src/lower/overflow.rs` adds a case without the literals that need its value, which drops `r <= 3`.
`derive_case` lowers the count again, no limit is found, and a second relation pairs every row with every row.

**The fix.** A count plus a constant up to 2³² cannot overflow, so it gets no case (`failing`). That only takes relations out of a plan.

A larger constant no longer limits a rank. The sum may then overflow for a row that is not among the first, and that must be an error.

**What was undone.** The cases of a rule's other computations name the sum, and so hide its limit. At first a limit was therefore followed through several equations. That found ranks where 0.6.0 had none,
with the fault of the fix of [bug 350](bug-350-a-rank-in-a-constant-group.md). Of 100 queries, each for a group of four rows, so many fitted 256 KiB:

| the limit | 0.6.0 | with that part | without it |
|---|---|---|---|
| `r = 1 + count : …, r <= 3` | 19 | 21 | 22 |
| `n = count : …, r = n + 1, r < 4` | 45 | 21 | 51 |
| `n = count : …, r = n, r < 4` | 52 | 21 | 52 |

**Other arithmetic.** With `s + 1 > 5` beside the limit, the rule stayed quadratic in 0.7.0, as the case of that sum hid the limit. Such a case is of no use without its clause's suspicion.
So in a query, its count is now demanded only while the suspicion holds (`put_off_demands`). That takes rows away, and adds one literal. While some `s + 1` does overflow, the case is quadratic as before.

**The tests.** `tests/system/language/test_a_rank_plus_a_constant_is_cheap.py`, which was seen to fail with ccd38e1d. `engine/tests/delta/intervals.rs` has the overflow,
and `tests/system/quotas/test_many_small_ranks_fit.py` the small queries.
