# Bug 1006: an `ask` was stale after a revision

**Found by** an independent test of revisions.

**How it showed.** A gateway slept through an `apply` that pointed a view at another source. Its `ask` gave a permission whose removal had been acknowledged.

**The cause.** It took the sources to wait for from its old catalog. The logs fenced its calls off, and the role sent them again under the new one.

**The fix.** The whole request is [judged again](../judging-again.md). That covers `suppose` too, which decoded by the old schema.

**The test.** `tests/system/revisions/test_an_ask_is_fresh_after_a_revision.py`.
