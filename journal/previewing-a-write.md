# Asking once, and previewing a write

**The problem.** A question had to be registered, and a careless one shared its owner's quotas with the live alarms. Nothing told what deleting a route would cut off.

| | push the write through the live programs, and take it back | evaluate the network twice on an examiner | follow only the difference there (**chosen**) |
|---|---|---|---|
| delays diffs | yes, by the whole preview | no | no |
| loads | nothing | every source | the programs that the difference reaches |
| a mistake in it | corrupts live state | gives a wrong preview | gives a wrong preview |

Only the last was built. A program that is reached is loaded at the cut, and gets the difference as its next transaction. If the rules preserve a column in which the changes have at most 16 symbols, it is loaded with only those rows.

Preserving the column is not enough. In `out(t) :- all(t), !edge(t)`, a slice of `edge` makes `out` hold for every other tenant. That cancels in the difference, but a recursion or a sum over it could run away or overflow.
So a slice is used only if every rule gets the column from an atom that is itself sliced.

The price of a slice is that a preview cannot tell whether the program has the memory for the write.

The simulation supposes the next transaction of every source of its random networks, under faults, and compares the result with the reference evaluator's two answers.
A test on real processes compares previews with the diffs that the writes then cause, with keys, `clear` and workers.
