# Bug 141: the clients' producers wrote on top of a restored log

**Found by.** A tester of the clients and connectors.

**How it showed.** A producer kept trying while the cluster was restored. The last part of its transaction was then written without the first, and a cut showed half of it. Another's checkpoint passed over writes that were undone.

**The cause.** The fix of [bug 20](bug-20-feed-through-a-restore.md) reached only the feeds' sink.

**The fix.** In all three clients a batch that directly follows the producer's latest acknowledged write is `consecutive`. After a refused write, which leaves a gap, or at a gateway of 0.2.0, the latest `seq` is read before each attempt instead.
If the log lacks what was acknowledged, every further write is refused, with the way on. Rust's `Client::write`, whose calls are independent, does so only between the parts of a transaction.

**The cost.** A program must make a new producer after a restore that undid some of its writes. One more round trip after a refused write, and for each write until format 7 is in force.

**The test.** `tests/bugs/141_producers_write_on_top_of_a_restore.py`; `neither_a_producer_nor_the_rest_of_a_transaction_…` in `cli/tests/cluster/backups.rs`; `a producer writes nothing on a log that has lost…` in TypeScript's `doubt.test.ts`.

**A second tester's attack on the fix** found that a producer which is resumed with the `seq` of `latest_write` still wrote its first batch unchecked. It now begins from what that call gave its client (`tests/bugs/141_resumed_…`).
Any other `seq`, such as a clock's, may never have been written, and so is checked only from the first acknowledgement on.

**Lines with their own `producer`.** A tester of the clients found that `cutwater write` went on through a restore if its lines had their own `producer` and `seq`, and so a cut had half of a transaction in parts.
The Rust `Producer` remembered only the latest `seq` under its own name. It now remembers its latest acknowledged write under any, and the next is `consecutive`, or waits until that write is seen to be there.
That costs a read before each line that does not directly follow the one before. The test is `tests/bugs/141_write_with_its_own_producer_through_a_restore.py`.

A tester of that fix found that it missed a `seq` of 0, and took a producer with a tab in its name for one that had been put back, as the path lost the tab. Both are mended, with scripts beside that one.
A producer named `.` or `..` cannot be asked about by the Rust client, whose library for URLs drops such a step of a path, though the gateway would answer. So no restore could be noticed after it but by `consecutive`. Any other line after one of its own is now refused, with the advice to use another name. That is a cost: 0.4.0 wrote such lines.
The test is `tests/bugs/141_a_producer_named_dot_writes_through_a_restore.py`.
