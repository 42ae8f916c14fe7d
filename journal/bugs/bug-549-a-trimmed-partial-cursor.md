# Bug 549: a trimmed partial cursor could not be acknowledged

**Found by** an independent check of a record against the promises.

Its acknowledgement gets `410` within the retention, though a watch resumes from it. `Seals::for_cursor` assumes that its answers cannot be recomputed.

**The fix.** Queries [have no seals](../pins.md) any more, so only the floor's refuses an acknowledgement. The answers at a trimmed pin are recomputed, for the queries that lack the same tenants together.

**The tests.** `tests/system/cursors/test_a_trimmed_partial_cursor_can_be_acknowledged.py`, and a story in `crates/sim/src/partial/tests.rs`, in which that cursor outlasts the retention and the evaluators' disks.
