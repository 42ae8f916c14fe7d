# Bug 1470: a group from two atoms was blamed on bystanders

**Found by** an independent test of the fix of [446](bug-446-an-aggregate-over-a-range-mixes-tenants.md).

**How it showed.** With `o(t, n) :- hi(t, y), lo(t, x), n = count : { i = range(x, y) }`, one tenant wrote a huge `hi`. Sixteen others were set aside in turn, and nobody was served for over 20 s.

**The cause.** A shared row was followed back through one atom of its demand. All the tenants with the same `lo` paid equal parts.

**The fix.** It is followed through every atom that has the same tenant, and only the tenants with a fitting row in each are charged. Nothing is stored for that. Other conditions are still not followed ([1501](bug-1501-a-condition-of-a-demand-is-not-followed.md)).

**The cost.** To settle claims takes a pass over each of those tables.

**The tests.** `tests/system/programs/test_a_group_from_two_atoms_blames_no_bystander.py`, and `that_tenant_has_a_row_in_each_atom_of_the_demand` in `engine/tests/delta/blame.rs`.
