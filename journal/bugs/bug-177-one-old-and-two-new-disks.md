# Bug 177: one first host with its old disk and two with new ones ran a second cluster

**How it showed.** The log servers had moved to later hosts. The three first hosts came back by their own commands, one with its disk and two with empty ones. They acknowledged a write at a used position and answered without acknowledged rows, for good, while the real cluster called them.

**Found by.** A tester of the fixes of bug 167, one of which had brought it.

**The cause.** Only the founder listened for calls before it started. The two empty log servers took the cluster's id and entries from the stale one. Each host then heard a majority of the registry that it knew, and so followed no call.

**The fix.** Every host that has only the first layout to go by listens before it starts any node: one whose log servers have no data, or one without log servers at its first start. If it is called, it waits for a majority of some registry. A lone replica's catalog will do only if no caller knew of later moves, as a stale host answers and calls too.

**The cost.** Such a host starts a second later, or three if it is given by name. A new cluster does not, as its founder waited already. One that is called waits while most of the moved registry is down, unless that needs it.

**The test.** `tests/bugs/177_one_old_and_two_new_disks_rejoin.py`.

**A later attack.** If no call came in that second, as the cluster was down or cut off, the three still formed a second cluster. It had the first one's id, and its hosts had heard their whole registry since the moves.
So they took themselves for a put-back, and stayed apart for good.

Now two empty servers of the cut log are not refilled from a third that has restarted, on another host, unless one of them is trusted (`log/src/consensus/identity.rs`). They wait, take no write, and rejoin once they are called.
A third that has run on still refills them, as in [bug 178](bug-178-replaced-hosts-ignore-the-last-replica.md). It may have been cut off through all the moves, but it then has seen just what the last replica of a live cluster has.

For that case, and for a disk that was trusted in error, the two folders record when they were refilled, in the name of a file `refilled-…`. Such a host stops when it hears a majority of its own registry, and a caller with another majority tells
of an earlier move that it lacks. No folder of a put-back has such a time, nor does one host that is replaced afterwards. The third host is left without a majority, keeps its folder, and says what to do.

That costs availability: if two folders of the cut log are lost, and the third server restarts before they are refilled, the cluster waits for `trust-disk`, which voids the cursors. It had gone on by itself, though writes may have been lost.
The stop compares two hosts' clocks, as [the sightings](bug-167-replaced-first-hosts-found-a-second-cluster.md) do. The tests are `177_one_old_and_two_new_disks_are_called_late.py`, and
`two_empty_disks_are_refilled_from_a_third_on_another_host_only_if_one_is_trusted` in `crates/log/tests/logs/identity.rs`.

**When only two log servers had moved.** A tester of that stop found that it missed the third host, whose replica is in both registries. That joined the later two with the second history. They had only restarted, and so
gave up acknowledged writes for it, or served nothing. And if the second cluster's catalog had got further, the later hosts took that, from the third replica or from a gateway, and stopped their log servers. Now:

- A log server answers no hello with news of several moves if its folder was refilled after one of them (`Peers::split_from`). That needs no call, and holds through restarts.
- Its host stops too when it is called, and so does one that no longer hears its own registry, but has heard all of it since the moves. Once it is started empty, the first cluster refills it and goes on.
- A log host takes no catalog from a replica, nor does a host that restarts with `--join` take one from a gateway, if that undoes two moves of the registry. Nor does a recovering replica hand one on.

That costs no change of a message or file. After a put-back to before two moves, a later host no longer rejoins by the luck of which catalog it is sent, and has to be started empty. The tests are
`177_second_cluster_beside_two_moved_log_servers.py`, `a_replica_that_was_refilled_from_a_predecessor_joins_the_newcomers_only_once_it_is_empty` in `crates/log/tests/logs/moves.rs`, and the one in `joining.rs`.

**During an upgrade.** A third server that ran 0.4.0 takes no tenure beside two empty mates, so the advised `trust-disk` on it did nothing. One that does not speak format 9 is now not doubted, as 0.4.0 doubted none.
The two still record when they were refilled. The test is `tests/bugs/earlier/177_two_empty_hosts_beside_an_earlier_third.py`.

## A third that was only cut off

Beside a third server that had never restarted, or that ran 0.4.0, a second cluster still took writes until it was called.

**The third cannot tell.** In one history its mates fall silent, as they have lost their disks. In another it is cut off, and two servers move to hosts that have joined since. In both it then hears two empty mates, and nothing else.
Nor does the length of the silence help, as two moves can take less time than the replacement of a host. So it must go on in both or in neither, and only one lost disk at a time is promised. It now goes on in neither.

**The fix.** Two empty servers are refilled from a third on another host only if one of the three is trusted (`Peers::may_have_been_left`). The third shows its tenure to an empty peer only while it is trusted and has had no mate since,
so no message changes. One that runs 0.4.0 cannot say so, and the warning then advises `trust-disk` on an empty one. That also covers the case in which only one server had moved.

A newcomer is exempt if the third knows only its predecessor's tenure. Its move cannot have ended without the third, and no other begins before that. So a disk that is lost just as another replica moves needs no operator.

**The cost.** A cluster that loses two disks of the cut log waits for `trust-disk`, which voids the cursors. So does one that loses a host with two of those replicas. It had gone on by itself, though writes may have been lost.

**The tests.** `177_second_cluster_beside_a_host_that_was_cut_off.py`, and the two above, which have [changed](../changed-tests.md). `a_disk_that_is_lost_just_as_another_replica_moves_needs_no_operator` guards what must still work.

**What is left.** Empty hosts that run 0.4.0 are refilled as before. That is the released build's decision, made on the third's id, which it must be told in order to rejoin after one lost disk.

Otherwise a second cluster now needs a `trust-disk` on a folder that the log servers have left, which the warning advises against, and which is promised only to lose what that disk lacks. A host without a log server can take that cluster's catalog.
Its replicas refuse the later servers without a clock or a tenure, by the [last rule of bug 213](bug-213-later-hosts-take-a-put-back-replica.md#moves-out-of-turn).

A tester who held a record to the promises found that the first form of this wait also stopped a cluster that had lost only one disk, during a drain, and then its power: the newcomer counted as a second empty disk.
The exception for a move mends that. The test is `tests/bugs/177_a_drain_a_lost_disk_and_a_loss_of_power.py`.

**Since then.** What is told above of the time after 0.5.0 was never released. Those fixes and their scripts were dropped for the designs that remove the root: explicit founding, a history that never goes back, and relations that are declared in their own log.

**Ended** in 0.6.0 by [explicit founding](../founding.md). What is told above is how it was until then.
