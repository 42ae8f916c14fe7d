# Bug 1273: the cut log is blamed for a moment

**Found by** a run of all checks, in which `test_a_source_that_was_cut_off_waits_for_a_host_that_is_down` failed once. Beside other tests it then failed in 2 of 20 runs of 6e41f2c1, and in none of 20 of the later build.

**How it shows.** A source's servers wait on reverted folders, rightly. `status` first says that the cut log's servers are behind one of them, "which knows of cut 17, and their cut log ends at cut 16", and advises `recover`. The cut log has not gone back.

**The cause.** `find_loss` compares the last cut that a witness has heard of with what the cut log's servers have last said that they hold. While cuts go on, the first is often the newer, for up to a tick.
An obstacle is told only once it has lasted for a second, but a true loss had already lasted, and the false one was checked first. So it took the true one's place for that tick. The same held for the version of the catalog.

**The fix.** While two of the cut log's servers have gone on, those two comparisons come last. They then hide no other reason, and alone they must last for a second.
A server goes on in just the same cases as before, so no rule has changed. To skip them beside a cut log that runs would have given up a witness.

**The tests.** `a_cut_log_that_goes_on_is_blamed_only_if_nothing_else_is_in_the_way` has the race as fixed answers. Five checks in `tests/system/history/test_writes_that_no_cut_names.py` had been loosened to wait for the true reason, and take the first again.
