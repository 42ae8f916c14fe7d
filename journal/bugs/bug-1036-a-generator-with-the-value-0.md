# Bug 1036: `why --absent` gave a generator over a missing array the value 0

**Found by** an independent test of explanations.

**How it showed.** It printed `failed json_each(doc, "/Ipv6Ranges")  with 0, _`, among the likeliest causes.

**The cause.** A generator is a range over the places of its members, and the bounds of that were reported as its values.

**The fix.** Sides that the checker has made up are not reported. Such a generator has the one value `null`. A negated generator that finds something is still shown as a count that is not 0.

**The test.** `tests/system/causes/test_why_not_gives_true_values_for_a_missing_array.py`.
