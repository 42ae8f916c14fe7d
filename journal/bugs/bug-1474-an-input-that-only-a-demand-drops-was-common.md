# Bug 1474: an input that only a demand drops was common

**Found by** an independent test of the fix of [446](bug-446-an-aggregate-over-a-range-mixes-tenants.md).

**How it showed.** With `o(t, n) :- o(t, _), hi(t, h), n = count : { i = range(0, h) }`, one tenant's huge `h` failed the program for all, and `check` had no note.

**The cause.** The first pass over the network found the tenants of `o`, but not those of `hi`, whose column the demand drops. The [third](bug-445-arithmetic-with-a-common-relation-mixes-tenants.md) skipped a program whose readers wanted no further column.

**The fix.** The third pass analyses every program in which a reader finds a tenant. A stored network gains the column with its next revision, like any other of that pass.

**The test.** The case `input` of `tests/system/programs/test_a_runaway_in_shared_rows_has_a_tenant.py`.
