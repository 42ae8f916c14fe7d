# Bug 249: an empty host began a second history with an old disk and a host that was left

**How it showed.** Two first hosts died in turn, and their log servers moved. The third restarted on a folder from before that, as the first came back on its own folder and the second on an empty one.
The three elected a leader at the first places, and acknowledged a position again, though the later hosts were running and calling. An acknowledged write was lost. 0.5.0 does not have it: there the old disk believed the newcomers at once, which was bug 213.

**Found by.** A tester of the core.

**The cause.** A new host that had been called ended its wait as soon as it heard a majority at the first places. The old disk would have followed the call after 5 s.

**The fix.** If a caller with a majority has moved two replicas away from those places, the new host asks them for their terms (`Search::ancestry` in `cli/src/up/calls.rs`). If they have nothing but the caller's past, it follows the call.
If they have gone on, as a put-back does, it joins them as before. If the terms do not tell, it waits 15 s first.

**The cost.** That wait. And after a put-back that has yet to elect a leader, an empty replacement follows the later hosts if those still run.

**What is left,** by reading. The second history still begins if the later hosts are not heard, or run an earlier version; if the terms prove nothing, and the old disk does not follow within that wait; or if the second host has kept its catalog and lost only its logs.
Those hosts then have the folders and the messages of a put-back.

A tester of the fix showed that the first of these happens whenever all five hosts start together, in 0.5.0 too: a new host listens for 1 s, and one that has joined first waits 3 s for a gateway. **That loses acknowledged writes, and is open.**
No wait can close it, as the later hosts may start later still. One of 5 s, for a new host that hears a cluster at the first places, would cover a common start. That was not tried.

**The tests.** `tests/bugs/249_*.py`. `tests/bugs/open/249_*.py` is expected to fail.

**Since then.** The fix and the scripts that are named above were never released. They were dropped for the designs that remove this bug's root: one spoken format, explicit founding, and a history that never goes back.

**Ended** in 0.6.0 by [explicit founding](../founding.md). What is told above is how it was until then.

**In 0.7.0** two tests pin what had never been run, and both pass without a further change. In `test_an_old_volume_and_a_host_that_was_left_wait_for_the_later_hosts` the old folder keeps its seal, and the three wait for the later hosts.
In `test_such_copies_of_all_three_log_folders_wait_beside_hosts_that_have_seen_later_cuts` the copies are from before there were seals. Later hosts that no folder names are [bug 356](bug-356-a-witness-that-no-folder-names.md).
