# Bug 516: a feed trusted a short page of the log

**Found by** reading the callers of the fix of [bug 502](bug-502-an-answer-that-is-cut-off.md).

**How it showed.** A feed had left part of a transaction in a relation. A second feed, without that relation, ran behind a proxy of HTTP/1.0 that cut off one answer. It ended the hold, which it must refuse, since that shows the part to subscribers. If the cut fell within a line, the feed stopped with an error of JSON.

**The cause.** The feed reads the hold's parts back from the log, and took whatever lines came for all that it had asked for.

**The fix.** It knows how many transactions a page must have, and asks again if there are fewer. The Rust client asks again for a page that ends within a line. No other client reads the log.

**The cost.** None.

**The test.** `tests/system/feeds/test_a_page_of_the_log_is_cut_off.py`. Both cases failed before the fix.
