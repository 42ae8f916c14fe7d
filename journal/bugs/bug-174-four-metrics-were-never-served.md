# Bug 174: four documented metrics were never served

**Found by.** A developer, who ran the outside check on a debug build.

**How it showed.** `/metrics` panicked in a debug build while the floor was held for a subscriber. A release build left out that metric, and three others.

**The cause.** The fixes of bugs 80 and 84 added counters to the nodes' reports, and the gateway serves only those for which it has a help text.

**The fix.** They have one. No release had the bug.

**The cost.** None.

**The test.** `tests/bugs/174_metrics_that_nodes_report_only_at_times.py` brings about each of the four, and fails on a build from before the fix. A debug build also asserts that each counter has a text.
