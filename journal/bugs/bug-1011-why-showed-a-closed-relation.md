# Bug 1011: `why` showed a relation that was no longer public

**Found by** an independent test of the isolation of tenants.

**How it showed.** A revision removed a public view, and kept `explain` on a view that had been derived from it. At an earlier cursor, `why --absent` showed another tenant's address.

**The cause.** The gateway passed on only which views have `explain` now. `ask` had a check of its own.

**The fix.** `topology/src/withheld.rs` has the one rule for both: a view is explained at an earlier cut only if all that lay behind it then may be read now. An examiner that lacks the gateway's revision leaves a tenant's question to another.

**The test.** `tests/system/revisions/test_a_view_that_is_no_longer_public_is_closed_to_explanations.py`, and those of `withheld.rs`.
