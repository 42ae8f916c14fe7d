# Bug 127: the epoch after a restore named a position that was undone

**Found by.** The simulation.

**How it showed.** In about one seed of 250, the sources' logs were put back, and the first cut of the new epoch still had one source at its old position. A second epoch followed within a second.

**The cause.** One source had found that it was put back, and asked for an epoch. Another had a leader, and had yet to find out. The cutter took no earlier position from it.

**The fix.** A cut that begins an epoch takes the head of a later term, even if its position is earlier.

**The cost.** None.

**The test.** `only_an_epoch_takes_the_earlier_position_of_a_log_that_was_put_back` in `log/src/cutter/mod.rs`. The five seeds that had failed passed with it.
