# Bug 1059: a restart was quadratic in the sources

**How it showed.** A cluster of empty sources was back in 2 s with 200 of them, and in 72 s with 2,400. With 1,000 the first restart took 9 s, and the eighth 31.

**Found by** an independent test of large networks.

**The cause.** There is a log server for every twenty sources, and a server of the cut log hears them all. It held its whole roll call for each standing that came, and that went through all answers for each log.
Each start adds branches, which are never dropped. They were copied into each standing, compared with each peer's logs and each confirmed write, and written to the disk once for each that was new.

**The fix.** [A linear roll call](../a-linear-roll-call.md). No rule of it has changed. On four shared cores, 2,400 sources took 113 s, and now take 7 to 9 s from the first restart to the ninth. The tenth took 10.7 under a profiler.

**The cost.** A server of the cut log saves another set's branch up to a tick after it has heard of it.

**What is left.** A hello still has all branches of two sets, and a start reads them all: about 0.1 CPU seconds more at the cut log's servers for each past restart of 2,400 sources.

**The tests.** `tests/system/size/test_a_restart_costs_no_more_than_its_sources.py`; `a_link_is_sent_only_the_branches_that_have_changed` and
`the_few_branches_that_it_looks_at_judge_a_write_as_all_do_and_outlast_a_restart`, each with a planted bug.
