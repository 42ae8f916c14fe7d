# Bug 549: a trimmed partial cursor could not be acknowledged

**Found by** an independent check of a record against the promises.

Its acknowledgement gets `410` within the retention, though a watch resumes from it. `Seals::for_cursor` assumes that its answers cannot be recomputed.

**It is open.** It has no fix and no test yet.
