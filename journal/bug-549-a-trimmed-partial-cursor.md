# Bug 549: a trimmed partial cursor could not be acknowledged

**Found by** an independent check of a record against the promises.

Its acknowledgement gets `410` within the retention, though a watch resumes from it. `Seals::for_cursor` assumes that its answers cannot be recomputed.

**It is open.** No fix has been tried. `tests/system/cursors/test_a_trimmed_partial_cursor_can_be_acknowledged.py` is expected to fail.
