# Bug 1089: on examples/aws, `why --absent` cut off the real cause

**Found by** an independent test of explanations.

**How it showed.** Five wrong causes were listed, and the closed group was not among them.

**The cause.** Not traced by itself. The example's rules and the generators' values ([bug 1036](bug-1036-a-generator-with-the-value-0.md)) were both wrong.

**The fix.** None of its own: the test passes since those rules were rewritten for bug 1037. The ranking is unchanged, and other networks may still have a failed test crowded out (bug 1090).

**The test.** `tests/system/causes/test_why_not_shows_the_closed_group_of_the_aws_example.py`.
