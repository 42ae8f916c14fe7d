# Bug 284: a late part ended another's transaction after a restore

**How it showed.** `test_a_replacement_does_not_go_on_from_the_parts_of_another…` failed once in a full run: the first command succeeded. Forty more runs passed.
The first guess, that pipelined parts had overtaken one another, was wrong: a trace showed them going one at a time.

**The cause.** After a silence, the writer of `write` and of the feeds read its producer's latest write, and then sent the next part. A part that was delayed between the two, by a pause
or a proxy, met no check but that of its `seq`. If a restore and another replacement had come to that `seq` meanwhile, the relation got half of each. Sending the test's stalled request late gave `200`.
Whether the failed run took that way, or had finished before its signal stopped it, is not known.

**The fix.** Each write that has none in flight before it carries the `history` of the one before, and the gateway checks that for a producer's write that names no other position. At first it did so only for a `consecutive` one, and a review got past that with a gap in the `seq`s. The late part now gets `410`.
At first only parts did, and a review saw that a feed's ordinary write could come late too. The check costs such a write one read at the leader, which was not timed.

| option | why not |
|---|---|
| `follows` with the source's own position | By reading: a new leader that has yet to apply it would wait for a cut, which the held source cannot enter. |
| the log refuses a part of another pipeline | A producer that resumes after a crash has another pipeline, and may go on. |

**The three clients** had the same fault, and needed no delay for it: a producer that was idle through a restore wrote on after its namesake. A producer with a given name now sends that `history` too.

**The second fix.** One member had two meanings, so a write with `follows` or `if_positions` had its `history` judged for those alone. Nor was the first write checked of a producer that was given its `seq`.
The history of the write before now has a member of its own, `previous`, and its refusal is the `409` that a producer already takes for a restore. That deleted the clients' flags and their telling of one `410` from another.
A client that has read a producer's latest write, and goes on from its `seq`, sends that write's history. A `seq` that the client has neither read nor written is its caller's order, as it is over plain HTTP.
