# Bug 1194: `why` gave a value to an aggregate that had none

**Found by** an independent test of the language.

**How it showed.** `coalesce(sum 4 * y : b(id, y), -1)` gave -1 for an overflow, and `why` said that the sum was 0. For `count : b(id, 1 / x)` with an `x` of 0, it counted the rows of a key that was made up.
`why --absent` said the same, and showed a negated generator over a malformed value as a test of 1 against 0.

**The cause.** The faults of an aggregate's keys and target are [kept](../faults-as-values.md) outside it, and joined with its own in another variable. Explanations looked only at its own.

**The fix.** The aggregate names that variable, and is a premise only where it is 0. The search for obstacles computes it as soon as it meets the aggregate. A count of faults is shown as a test without a value.

**The test.** `tests/system/causes/test_why_gives_no_value_to_an_aggregate_that_has_none.py`.
