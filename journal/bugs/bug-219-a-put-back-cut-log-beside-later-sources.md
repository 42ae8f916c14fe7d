# Bug 219: a cut log that is put back to before two moves never starts beside sources' servers that kept their folders

**How it showed.** With six log servers, two of the cut log's hosts were drained, and its three first hosts were then put back from a copy. The later hosts stayed down, as the guide says. Every answer got `503`, and no warning said why.
No data is lost. 0.4.0 has it too.

**Found by.** A tester of the fixes of bugs 177 and 213.

**The cause.** By reading: the sources' hosts remember both moves, and hand on their catalog. So the moves are taken over, and the registry's majority is at the hosts that have been stopped.

**The fix.** **The bug is open**. The replicas were made to hand on no catalog with two unknown moves of the registry. The put-back hosts then kept their own, but still served nothing: the sources' servers
shut out the two that had moved, and told the third to dial the later hosts. And the way on was gone, as no later host could join. So such a catalog is still handed on if a source's server tells of its moves.
A fix has to let the sources' fences go back, which they never do.

The way on is to start the two later hosts empty with `--join`, and to run `trust-disk` on the replica that has not moved.

**The cost.** None.

**The test.** `tests/bugs/open/219_a_put_back_cut_log_beside_sources_that_know_of_two_moves.py` is expected to fail.
