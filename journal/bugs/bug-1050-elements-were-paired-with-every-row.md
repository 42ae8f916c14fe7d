# Bug 1050: an array's elements were paired with every row of the tenant

**Found by** an independent test of the language.

**How it showed.** `placed(vm, ip) :- page(t, d), i = json_each(d, "/Instances"), vm = json_text(i, "/id"), address(t, vm, ip)`, with 5,000 instances and as many addresses. The query failed for `work`. With `_` for the second `t` it did not.

**The cause.** A join on any variable, here the tenant's alone, is ordered before a generator. So `vm` was bound when the elements were enumerated, and was only tested.

**The fix.** The order stays, and the steps that find the pages, the addresses and the elements each get a [sieve](../joins-on-computed-values.md): a hash table that lasts for one join. It also serves an interval or a `cidr_contains` on an element.
A read with parameters has a table for the elements of each document that it meets twice, [as far as it comes](bug-1476-a-read-paid-for-a-table-of-all-members.md). The rewrite of [1049](bug-1049-a-document-was-parsed-for-each-row.md) had been tried before, and undone.

**What is left.** A write of one address still reads its tenant's pages, and one of a page its addresses. Each *page* is still paired with each address in a read. So it is in a query that joins the address with another view, as that records a read for each pair. That is [1410](bug-1410-documents-are-paired-beside-a-third-view.md).

**The tests.** `tests/system/language/test_the_elements_of_an_array_are_joined_by_their_key.py`, `crates/engine/tests/delta/pairs.rs`, and the random rules of `crates/engine/src/eval/join/sieves/tests.rs`.
