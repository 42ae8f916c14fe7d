# Bug 1034: an explanation that was cut off denied rows that exist

**Found by** an independent test of explanations.

**How it showed.** The command printed `no such exposed(wide, _, _)  cut off here` beside 200 such rows, and the console `no exposed(…)`.

**The cause.** A `truncated` node with `absent` stands for "no such row" or for "no other", and where the search has stopped nobody knows which. Both printed the first.

**The fix.** Both print `wanted`, which claims nothing, and the interface says so. A failed rule that the command continues below was printed as its head's row, and is now printed as the rule.

**The test.** `tests/system/causes/test_an_explanation_that_is_cut_off_denies_no_row.py`.
