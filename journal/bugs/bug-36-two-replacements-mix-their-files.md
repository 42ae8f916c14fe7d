# Bug 36: two `--replace`s mixed their files

**Found by.** The review of 0.2.0.

**How it showed.** Two commands replaced one relation at once, and one of them named a second relation too. Both exited with 0, and the relation had rows of both files.

**Cause.** A replacement was fenced by its producer's name, which lists its relations, and so only by one of the very same.

**Fix.** A replacement claims each relation by compare-and-set, in the checkpoint of the producer `replacing:RELATION` (`feed/src/replacement.rs`). It stands back if a claim names another producer that holds the source, and else fences that producer with an empty transaction. One of 4 MiB or more holds the source from its start. One producer for all replacements would have been shorter, but would have had those of different relations end each other.

**Cost.** Up to two empty transactions for each relation, and one more for a large replacement. Two small ones that start together may fence each other, and both exit with 1. The command of 0.2.0 takes no claims, and is not kept apart.

**Test.** `test_of_two_replacements_that_share_a_relation_the_later_stands_back` in `tests/test_loading.py`.

A later attack on the fix found that it had every replacement hold the source while it took its claims. A small one that was killed just then stopped all of the source's cuts until it was run again, which 0.2.0 never did. The fence took the place of that hold: `test_a_small_replacement_holds_nothing_…`. Of 150 replacements of random sizes and relations, four at a time, none was mixed with another in any state that a cut could have.
