# Bug 1501: a condition of a demand is not followed

**Open.** It is what is left of [1470](bug-1470-a-group-from-two-atoms-was-blamed-on-bystanders.md).

**Found by** reading the fix of that.

**How it shows.** In `o(t, n) :- hi(t, y), !lo(t, 0), n = count : { i = range(0, y) }`, many tenants have the same huge `y`, and only one passes the negation. The others may be set aside first, and return by their trials. No row is wrong.

**The cause.** A claim is compared with the copied values of the demand's atoms. Its negations, its constants and its tests across atoms are not run.

**What could be tried.** To split every such demand, as a computed one is. That is exact, but stores a row for each tenant and group, which can end a program that fits today. It was not built.

**The test.** The case `condition` of `tests/system/programs/test_a_group_from_two_atoms_blames_no_bystander.py`, which is expected to fail.
