# Bug 228: the order of two recursive atoms decides whether a rule with an aggregate is refused

**How it showed.** `answer(x, n + 1) :- answer(n, _), answer(x, n), before = count : { stop(y), y < n }, before < 3.` is taken. With the two atoms swapped it gets `400`, though the order of literals is said never to matter.
No answer is wrong. Every earlier version has it.

**Found by.** A tester of the core, with random programs whose bodies were shuffled.

**The cause.** Of the recursive columns that hold a variable which the aggregate needs, `approximate` in `datalog/src/lower/domains.rs` keeps the first, whether or not its domain can be bounded.

**The fix.** None has been tried, and **the bug is open**. To lower again without a column that was refused would mend it. But a gateway would then take texts that an evaluator of an earlier version cannot compile,
so it would have to wait for a format, of which the compiler knows nothing. The way on is the refusal's advice, or the other order.

**The cost.** None.

**The test.** `tests/bugs/open/228_order_of_atoms_decides_a_refusal.py` is expected to fail.
