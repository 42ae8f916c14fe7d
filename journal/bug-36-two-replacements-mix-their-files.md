# Bug 36: two `--replace`s mixed their files

**How it showed.** Two commands replaced one relation at once, and one of them named a second relation too. Both exited with 0, and the relation had rows of both files.

**Cause.** A replacement was fenced by its producer's name, which lists its relations, and so only by one of the very same.

**Fix.** A replacement first holds the source, and then claims each relation by compare-and-set, in the checkpoint of the producer `replacing:RELATION` (`feed/src/replacement.rs`). It stands back if a claim names another producer that holds the source. One producer for all replacements would have been shorter, but would have had those of different relations end each other.

**Cost.** One more empty transaction, and one for each relation. Even a small replacement holds the source for those round trips, so one that is killed just then must be run again. The command of 0.2.0 takes no claims, and is not kept apart.

**Test.** `test_of_two_replacements_that_share_a_relation_the_later_stands_back` in `tests/test_loading.py`.
