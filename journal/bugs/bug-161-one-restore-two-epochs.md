# Bug 161: one restore of some logs began two epochs

**How it showed.** The cut log was put back from a copy, and the sources were not. An epoch began, a subscriber took a snapshot, and 0.6 s later its new cursor answered `410`.

**Found by.** The simulation, in one seed of 4,500. A count then showed a second epoch in 17 of 750 seeds.

**The cause.** Each source noticed the restore and held an election. When the first had a leader, the others' former leaders had confirmed their heads within the last second, so the epoch began without their new generations.

**The fix.** Once a log shows a new generation, earlier confirmations count no more. None of those 750 seeds has a second epoch now.

**The cost.** An epoch begins about a tenth of a second later, or when the last of those elections is over.

**The test.** `every_log_confirms_its_head_anew_once_one_has_a_new_generation` in `crates/log/src/cutter/mod.rs`.

**A log that notices late.** That still began a second epoch, in two ways, each of which a test then showed.

- A source that was put back, and started after the others, confirmed its head as soon as it had a leader. The epoch began on that, and the verdict that followed began a generation. Now a leader that has yet to be compared with the cuts
  confirms nothing for 2 s. It cannot wait for ever, as a new leader of the cut log answers nobody before its first cut, which may be that epoch's. If it has confirmed, it begins no generation for 2 s, by when the epoch has its head.
- One replica had known the undone cuts, and began a generation of which its mates heard only after the epoch. A generation does not say what it is for. Such a log uses no position again, and needs none, so since format 9 its
  server asks the cut log to end *that* epoch (`Envelope::CutsUndone`), which does nothing once it is over.

The first form of that kept the request only in memory. A supervisor restarts all its nodes when the catalog goes back, and if that came between the verdict and the epoch, none began: the stream that had shown the restore was gone. A test of real clusters failed by that in most runs.
The server now saves the epoch in a file, `undone-epoch`, on its loop, before it discards the stream or asks (`a_cut_log_that_is_put_back_begins_an_epoch_though_all_servers_restart_once_that_is_noticed`).

That delays an epoch by up to 2 s where logs have restarted and the cut log's leader has yet to take a cut. It assumes that a message between the servers takes under half a second; a slower one can only cost a second epoch.
The tests are `logs_that_are_put_back_together_begin_one_epoch_though_one_starts_late` and `a_replica_that_has_known_undone_cuts_begins_no_second_epoch_though_its_mates_hear_of_that_late`, in `crates/log/tests/logs/restores.rs`.

**What is left.** Before format 9 a generation is the only way to ask for an epoch, so the second case remains there (`known_issue_nor_does_it_before_format_9`).

**Since format 10** no earlier build is talked to, so this has ended, and its code and tests are gone: see [one spoken format](../one-spoken-format.md).
