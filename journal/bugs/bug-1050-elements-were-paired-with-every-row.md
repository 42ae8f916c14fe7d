# Bug 1050: an array's elements were paired with every row of the tenant

**Found by** an independent test of the language.

**How it showed.** `placed(vm, ip) :- page(t, d), i = json_each(d, "/Instances"), vm = json_text(i, "/id"), address(t, vm, ip)`, with 5,000 instances and as many addresses. The query failed for `work`. With `_` for the second `t` it did not.

**The cause.** A join on any variable, here the tenant's alone, is ordered before a generator. So `vm` was bound when the elements were enumerated, and was only tested.

**The fix.** That of [1049](bug-1049-a-document-was-parsed-for-each-row.md): the elements go into a relation, in which either side finds the other by its key, or by an interval.
To put generators first in the order would have mended only one of the two joins, and would have changed the plans of programs that are deployed.

**The cost.** The members that a rule reads are stored for each element, even of those that no row joins.

**The tests.** `tests/system/language/test_the_elements_of_an_array_are_joined_by_their_key.py`, and `crates/engine/tests/delta/documents.rs`.
