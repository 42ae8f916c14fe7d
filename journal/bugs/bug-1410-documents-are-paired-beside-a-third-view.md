# Bug 1410: beside a third view, a query pairs each document with each row

**Open.** It is what is left of [1050](bug-1050-elements-were-paired-with-every-row.md).

**Found by** reading the fix of that.

**How it shows.** `placed(vm, ip) :- page(t, d), vm = json_text(json_each(d, "/Instances"), "/id"), address(t, vm, ip), !retired(t, ip)`, with 2,000 pages of one instance and as many addresses, takes work for 4 million pairs.
A few long pages do not, and nor does a program.

**The cause.** The order has `retired` before the elements, and a query counts a read of that view for each pair of a page and an address. A sieve that skipped a pair would lose its read, and with it a later change.

**What could be tried.** To order the elements first. That changes which keys a stored query reads, and so its memory, as in [1302](bug-1302-a-rule-with-a-document-paid-for-a-public-index.md).

**A way round.** Derive the elements in a relation of their own.

**The test.** `test_so_are_those_of_many_small_documents` in `tests/system/language/test_the_elements_of_an_array_are_joined_by_their_key.py`, of which one case is expected to fail.
