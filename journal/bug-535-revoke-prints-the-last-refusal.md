# Bug 535: `revoke` printed only the last refusal

**Found by** an unsteady test.

The command tries another gateway after a `503`, and prints only what the last one said. It does exit with 1.

**It is open.** It has no fix and no test yet.
