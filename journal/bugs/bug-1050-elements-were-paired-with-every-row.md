# Bug 1050: an array's elements were paired with every row of the tenant

**Open.** A fix was tried and undone.

**Found by** an independent test of the language.

**How it showed.** `placed(vm, ip) :- page(t, d), i = json_each(d, "/Instances"), vm = json_text(i, "/id"), address(t, vm, ip)`, with 5,000 instances and as many addresses. The query failed for `work`. With `_` for the second `t` it did not.

**The cause.** A join on any variable, here the tenant's alone, is ordered before a generator. So `vm` was bound when the elements were enumerated, and was only tested.

**What was tried.** The rewrite of [1049](bug-1049-a-document-was-parsed-for-each-row.md), which says why it was undone: the elements went into a relation, in which either side found the other by its key, or by an interval.
To put generators first in the order would mend only one of the two joins, and would change the plans of programs that are deployed.

**The test.** `tests/system/language/test_the_elements_of_an_array_are_joined_by_their_key.py`, which is expected to fail.
