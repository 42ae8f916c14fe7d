# Bug 182: more retries with spent rows emptied a relation

**How it showed.** As [bug 173](bug-173-retry-with-a-spent-iterator.md), if the retry went through another producer, the first call had failed for its token, or the rows could be read only once and were no iterator.

**Found by.** A tester of the clients.

**The cause.** Python noted only iterators, only after `Unavailable`, and in the producer. TypeScript noted only iterators.

**The fix.** Both note, for the whole process, any iterable but a plain collection that has given rows to a call that failed in any way. It is refused if it then gives none. Python also refuses an iterator that was read in part.

**The cost.** An iterable of one's own class that has truly become empty since such a call must be given as a list. A cursor that is executed anew, and has rows, is no longer refused.

**The test.** `tests/bugs/182_retries_with_spent_rows.py`, for Python. TypeScript's part has `a retry with rows that are used up…` in `doubt.test.ts`.

**A later attack.** A tester of the fix found three more. Python's `send` had itself succeeded when its receipt or `flush` failed, so the rows of all that is queued are now noted then. And in both clients an iterable that is no iterator could break off in the middle.
One that was read in part is now refused, even if it could begin anew. The test is `tests/bugs/182_retries_after_a_send_or_a_broken_reading.py`.

**A second attack.** Another tester found five more: TypeScript's `send`, a failure before the first row in both clients, and a Python block that is repeated whole, of which one `send` had been written, or which had over 1,024.
All came from noting only the rows of the call that failed. Both clients now remember every iterable that they have read, for as long as its caller has it, and refuse it if it is empty and *any* call has failed since.
So an iterable that is used again and has truly become empty must be given as a list after an unrelated failure too. The test is `tests/bugs/182_retries_of_a_block_or_after_no_row.py`.

A client cannot see through a new wrapper around a spent iterator, such as `islice(rows, 1000)` in the retry: that is an empty iterable like any other.

**A third attack** found three faults that this had brought, and one that it had left. Python kept the last 1,024 built-in iterators alive, with their files and buffers; it now lets go of one at its next call, as a rule, if nobody else has it.
Two threads that read the same rows took each other's reading for one that had broken off. A `dict` or a `Map` was taken for an iterable that can be used up. And a spent generator was taken after a failure of a call that was no producer's:
a generator or a built-in iterator is now refused whether or not a call has failed. A cursor or a wrapper is still taken then, as it may have been filled anew. Each has a script in `tests/bugs/182_*.py`.

**A fourth attack** found that Python took any iterator without weak references for one that cannot be filled anew, such as a `csv.reader` that follows a file, and forgot the oldest of over 10,000.
It now goes by the iterator's module, and forgets none that something else refers to. So one that is in a cycle of references is never freed.

## The relation is remembered too

A cursor after a failure that was no producer's, and a new wrapper, each still emptied a relation that the retry was to replace.

**The fix.** Every failed call of a client now counts. And both clients remember, for each relation, when an iterable that is no plain collection last gave it rows. If a call has failed since, no such iterable
replaces the relation with nothing in the transaction that clears it. That needs no identity, so Python now holds at most 16,384 iterators that were read to their end, and those in cycles are freed.
A class that only says that its module is `builtins`, as PyO3's do, is no longer taken for one of Python's own.

**The cost.** If a table truly loses its last row, and any call has failed since its last replacement with rows, a replacement from a generator is refused each time until it is given as a list or has rows again.
The relation keeps its old rows meanwhile. That cannot be told from a retry, and the error says what to do. A repeated block of over 8,192 `send`s that clears nothing may write empty transactions before it is refused.

**The tests.** `tests/bugs/182_retries_whose_spent_rows_are_not_seen.py`, `182_an_iterator_in_a_cycle_is_kept_alive.py`, `182_rows_that_are_truly_empty_are_written.py`, and `nor does a new wrapper…` in `doubt.test.ts`.

**An attack on that** found two faults. The rule at first covered Python's later parts too. A replacement in parts of a table that had become empty was then refused after its first part was written, which held the whole source, without any fault.
So a later part is no longer refused on suspicion, be it a new wrapper or a cursor that is used again. It is still refused for rows that are known to be spent: the same generator again, or rows whose reading broke off.
And a list did not end the suspicion, though the error advises one. Now a call that clears a relation, and gives it a collection or nothing, does so in both clients.
The tests are `tests/bugs/182_an_empty_replacement_in_parts_holds_no_source.py` and `182_a_list_clears_the_suspicion.py`.

A tester of that found that a retry in parts with a spent cursor now emptied the relation, which 0.5.0 had refused. So a cursor that is used again is refused in a later part too, though that holds the source.
And in Python a list ends the suspicion only once its call has succeeded; in TypeScript, and for a `send`, as soon as it is queued. The tests are `182_a_retry_in_parts_with_a_spent_cursor.py` and `182_a_refused_list_clears_no_suspicion.py`.

The cost is that a retry in parts with a new wrapper empties the relation. `tests/bugs/open/182_a_retry_in_parts_with_new_wrappers.py` is expected to fail.

**Still open,** as the client sees the same calls with the same rows as from a program that means them: a cursor or a new wrapper after a failure of the caller's own code, a new wrapper that has some rows left, and one in a call that replaces nothing.
`tests/bugs/open/182_a_retry_after_a_failure_of_the_callers_own.py` shows the first, and is expected to fail.
Two wider rules were weighed. To refuse every empty replacement that is no collection would close the first, but each program that replaces from a generator or a cursor could then never revoke its last row, without any fault:
`182_a_cursor_without_weak_references_is_used_again.py` forbids that. To refuse any empty iterable after a failure would close the last, and stop each loop that sends generators of its changes, which are often empty.
