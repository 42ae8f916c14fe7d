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

**Still open.** Such a cursor, and a new wrapper, each empty a relation that the retry was to replace. `tests/bugs/open/182_retries_whose_spent_rows_are_not_seen.py` shows both for Python, and is expected to fail.

**A fourth attack** found that Python took any iterator without weak references for one that cannot be filled anew, such as a `csv.reader` that follows a file, and forgot the oldest of over 10,000.
It now goes by the iterator's module, and forgets none that something else refers to. So one that is in a cycle of references is never freed.
A tester has shown that, in `tests/bugs/open/182_an_iterator_in_a_cycle_is_kept_alive.py`. A bound would bring back the emptied relation, which is worse.
