# Bug 513: a fetch could join the pieces of two saved answers

**Found by** reading, during the fix of bug 394.

**How it showed.** It was not seen. An evaluator could have panicked, or taken wrong bytes for a cursor's answer.

**The cause.** The registry may have a gap's answer and an acknowledged one at the same cut, and gives the latter once that is whole. Only that one says who is behind. An evaluator went by the size that it knew.

**The fix.** Each piece comes with the size of its answer, and a fetch begins anew if that changes. It costs a few bytes a piece.

**The test.** `the_pieces_of_two_answers_are_not_joined` in `log-client/src/download.rs`. No test has the race itself.
