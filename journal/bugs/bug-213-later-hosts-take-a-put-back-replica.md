# Bug 213: after a put-back to before two moves, the later hosts took the third replica

**How it showed.** Two log servers moved. All hosts were stopped, and the three first were put back to before the moves, and ran. Then the two later hosts came up for some seconds. The log server that had never moved
joined them, while its put-back mates went on without it. If its logs had been compacted, both majorities acknowledged writes, and 30 of 45 were gone once the later hosts were stopped. If not, nothing was served after the next restart.
0.4.0 has both. And with one move, a host warned that it did not follow it, though the registry did, and named its own cluster's hosts among those to stop.

**Found by.** A reviewer of the fixes of [bug 167](bug-167-replaced-first-hosts-found-a-second-cluster.md).

**The cause.** Those fixes guard only the supervisors' calls. The later servers dialed the third at its unchanged address, with the cluster's id, and its fence took both moves for news. The fence relies on moves that come one at a time,
so that two replicas hear of each. A put-back makes two of them news at once.

**The fix.** A server does not answer a hello that has news of several moves, if it knows a later tenure of one of the sender's mates than the sender does (`Peers::is_of_undone_moves`), and logs which host to stop.
The numbers of a seat's tenures rise through its moves, whatever the clocks say, so a lone old disk knows no such tenure, and learns of real moves as before. A put-back server has saved its mates' new tenures before it answers
their recovery, so the rule holds through restarts. And the later servers take no new tenures, for which they need its answer. A folder that was [refilled](bug-177-one-old-and-two-new-disks.md) since the sender's tenures was exempt at first, as it may be
the one that is wrong; it now refuses too, with other advice. The host's warning now names only the hosts that replicas have moved to, and is not given for one move.

To refuse only while linked to both predecessors would fail at a restart beside the later hosts. To hand the hosts' sightings to the log servers would change a message, and say nothing of later hosts that ran 0.4.0.

**The cost.** No message or file changes. A refusal is to the logs a partition, so a wrong one loses nothing, and it ends when the catalog or a peer tells the server of the moves.

**The test.** `two_moves_that_a_put_back_has_undone_take_no_replica_from_it` in `crates/log/tests/logs/moves.rs`, and `only_the_hosts_of_several_undone_moves_are_to_be_stopped` in `calls.rs`.
`a_lone_disk_from_before_two_moves_joins_the_newcomers_once_its_catalog_has_them` guards what must still work.

**What was left of it,** until [the last fix](#moves-out-of-turn). These follow from the rule. The later servers are believed if the clocks have gone back to before they stopped, or if they have lost their `tenures` or taken new ones: by `trust-disk`, or as all of a log's replicas have moved.
With more than three log servers, one that shares no log with a later server's mates knows their tenures only while it is linked to them. If it restarts beside the later hosts, it can take the moves and hand them on.
A put-back server that hears the later ones before it has heard its mates cannot be told from a lone old disk, and joins them before the put-back cluster has acknowledged anything.

Only the case without `tenures` was run: the third server took the undone moves, and nothing was served after the next restart.

## Two ways past the fix

A reviewer found both. Neither is a regression, as 0.4.0 has no guard.

**A lost disk.** Beside later hosts that had been turned away, the third host restarted without its log server's folder. A blank server judged no hello, so it joined the later servers, and all hosts took the undone history.
Now it notes the tenures in every standing that it hears, and judges hellos and pending links by them (`Peers::overhear`). For 5 s from its start it does not act while a pending link has news of several moves, so that its mates can be heard.
Meanwhile a predecessor's hello does not replace such a link: otherwise the wait would hand the server to the leftovers of two real moves.

**A server that moved again.** The put-back cluster gave one of the two servers the same incarnation on another host, so only one undone move counted as news. Now the same incarnation at another address counts too (`Fence::unknown`),
and likewise in the host's warning.

**The cost.** An empty replica whose catalog lacks two real moves joins up to 5 s later, unless the catalog comes first. No message or file changes.

**The tests.** The two scripts `tests/bugs/213_*.py`, and `an_empty_replica_rejoins_its_put_back_mates_though_it_hears_the_undone_moves_first` in `moves.rs`.
`an_empty_replica_joins_two_real_newcomers_though_their_predecessors_dial_it` guards what must still work.

**What was left,** by reading. An empty replica that hears neither mate in those 5 s joins the later servers, and so does one whose emptied host has taken their catalog (167). If a server has moved twice since the put-back, its undone move
looks like an old one. To count those too would turn away a real newcomer that has missed a mate's later move.

## Moves out of turn

All of those came from asking tenures which history is right. Now a log server does not ask. Both mates hear of a move before the next begins. So if a newcomer's move is news, and its list differs in another replica of the same log too,
then one of the two is on an old disk, or they are of two histories. The server does not answer it, until its own catalog has the moves or its disk is trusted (`fence::is_out_of_turn`). That reads no clock and no tenure. So it holds for later servers
that have lost their tenures or taken new ones, for a server that shares no log with them, for one that has yet to hear its mates, and after any number of further moves. An empty replica waits for good, and not for 5 s.

The catalog was another way in. A recovering replica asked any supervisor for a later one, and handed it to its own host. So a third host that started before its mates took the later hosts' catalog, past its sightings.
A replica now hands on none that has such a move, unless a server that has not moved tells of it ([bug 219](bug-219-a-put-back-cut-log-beside-later-sources.md)). That leaves one way to learn of it: the host follows a [call](bug-167-replaced-first-hosts-found-a-second-cluster.md).

**The cost.** No message or file changes. A host whose whole folder is from before two moves rejoins some 5 s later, and needs the calls, or `--join`. If a host that a replica has left runs beside it on its old catalog, the two hear a majority, and follow
no call until that one is stopped. A server of sources that was down through two moves of a log links to the newcomers only once its host has the catalog.

**The tests.** `213_later_hosts_without_their_tenures_take_a_put_back_replica.py`, `213_a_put_back_host_alone_is_handed_the_undone_catalog.py`, three new ones in `moves.rs`, and one in `fence.rs`, which alone has the server that moved twice.
`213_a_lone_host_from_before_two_moves_rejoins.py` guards what must still work. Four tests have [changed](../changed-tests.md).

**What is left** is a third host that hears neither mate for 5 s, and follows the later hosts' call.

- *It is empty.* No fix is possible. In one history two servers have really moved, their first hosts are gone, and the third host is replaced. In another the moves were undone, the third is replaced, and its mates are out of reach.
  It has the same empty folder in both, and gets the same messages, as the later hosts have heard nothing of the put-back. In the first it must join them, as a replaced host is promised to.
  `tests/bugs/open/213_an_empty_host_that_hears_only_the_later_hosts_joins_them.py` is expected to fail.
- *It has not heard both mates since the put-back.* Its folder is then the very copy, as that of a lone old disk is, and it gets the same messages. That one must catch up, by promise 5. The put-back cluster has acknowledged nothing, as it needs this replica to start.
- *Its clock has gone back to before the moves,* or it has lost its `sightings`. It then took itself for a lone old disk, until [the next fix](#histories-are-told-apart-by-their-terms).
  A host with entries was first made to follow no call that has its own replica in place and the other two moved. That failed, as `HostLogs::have_entries` overlooks entries that are only in the write-ahead log. To go by the folder's cluster instead
  would keep a real old disk from catching up, against promise 5; that was not run.

**What the fix has brought.** A tester showed that one of its costs breaks promise 5: an old disk does not catch up while a host that a replica has left runs beside it, until the operator stops that host, as the warning says. Nor does an empty one, if both such hosts have run beside it for a moment.
To follow a call in spite of any such majority would mend it. But a put-back that has gone on with two hosts by `trust-disk` has the same majority after a restart, and would lose its writes.
Nor does it help to ask whether the majority has had a leader since the start: after a restart neither has.

## Histories are told apart by their terms

**The cause** of both that stall and the loss without `sightings` was that a host judged a call without a look at the entries. An old disk and a put-back that has gone on differ in just those: the second has elected a leader, and every term begins with an entry.

**The fix.** A replica of the registry tells a supervisor that asks where its latest 8 terms begin. A call has those of the caller's replica, and the latest 32 that its host remembers: a log forgets its terms as it is compacted.
A host remembers only those of its own replica, and of callers with its own places of the registry. The called host looks up the last term of each replica that it hears (`cli/src/up/terms.rs`).

| those terms | the host |
|---|---|
| one is not in the caller's log, where that would have it; or the cut log ends in a later term than the caller's | does not follow, and says why |
| all are of the caller's history and go on from a clock, and no log of those servers ends in a term of a later cold start than the caller's logs, or of a trusted disk | follows in spite of a majority: if its own replica is in both registries, both others have moved, it has not heard all three in this run, and nothing has changed for 5 s |
| otherwise, or if the caller runs an earlier version | does as before |

A host whose replica is in both registries, and has a cluster, also follows nobody until it hears that replica. The sightings still come first.

**Why it is safe.** The first row only refuses. The second needs proof that no server which is heard has had a leader outside the caller's history. A log that is put back acknowledges nothing without one, and a majority has every entry that it has acknowledged.
A first form looked only at the registry, and lost a write in the script with `trust-disk`: the source had elected its leader and taken the write, and the hosts were stopped before the registry had one. So the last terms of all logs count.
Two histories must then not give one term the same place. A cold start takes its term from the clock. A trusted disk does not: a copy that is trusted in both histories begins the same term at the same index. So such a term proves nothing (`is_dated`).
The proof can be wrong only if the put-back's cold start has no later term than the undone history's last, as when all three clocks have gone back. Then the put-back must also have stopped before its registry had a leader, or have given one the other history's term and index; and the sightings must say nothing.

**The cost.** A message to supervisors that ask for it, which earlier versions neither ask for nor read the request of; up to some 400 bytes after a call; and a write of `sightings` at each election of the registry, which is not waited for.
A host that has missed several moves, and hears a replica whose last term the cluster has dropped, no longer follows a call: that replica's host must be stopped, or started empty. That takes a leader that was cut off before it had sent its first entry, or a folder of an undone history.
Put-back hosts that have yet to elect a leader can now lose their third to later hosts that run, though two of them hear each other. They have acknowledged nothing.

**The tests.** The two `213_*_waits_beside_a_host_that_was_left.py` and `213_a_put_back_host_without_its_sightings_follows_the_later_hosts.py`, which were expected to fail, and `213_an_old_disk_whose_term_is_compacted_rejoins_beside_a_host_that_was_left.py`.
`213_two_put_back_hosts_that_went_on_by_trust_disk_follow_no_later_host.py` guards what must still work. A clock that has gone back is only in the tests of `terms.rs`.

**What is left,** by reading, beside the empty host and the one that has not heard its mates.

- *The stall,* where there is no proof: one of the hosts runs an earlier version, or the old disk's or the left host's last term is forgotten, or a log's last term, there or at the callers, came from `trust-disk` with no cold start since. With more than three log servers, a source that has held more elections than any log of the callers has that effect too. A term is forgotten once it is compacted, if 32 have followed it or no host on this version saw it.
  The way on is as before, to stop the host that was left.
- *The loss,* for a host whose sightings say nothing, if the later hosts run an earlier version. Or if they have compacted their log past the copy, and the put-back's term is no higher than theirs: all its clocks had gone back, or their history has had a `trust-disk`, or a cold start since the put-back's.
  Or if both histories went on from the copy by `trust-disk`. To refuse wherever there is no proof would close most of that, and keep a lone old disk with a forgotten term from catching up, though no other host is at fault.

**Since then.** What is told above of the time after 0.5.0 was never released. Those fixes and their scripts were dropped for the designs that remove the root: explicit founding, a history that never goes back, and relations that are declared in their own log.

## What is left in 0.7.0

The remainder was reproduced on real processes, in `tests/system/history/test_an_empty_host_beside_old_ones.py`. Two log servers move. The first three hosts go back to before that, go on by `do-without`, and confirm writes.
Then the third starts empty beside the two later hosts.

- **The first two hosts had died, and were not drained.** The later hosts [wait for them](../hosts-as-witnesses.md), and their cuts refute the abandoned history.
- **They had confirmed writes, and seen no cut of those.** The first form of that test met this by a race, and the abandoned history went on, though both hosts refused its catalog as another history's. A testimony now has the branches of the host's logs too.
  The servers wait if one of those was taken with a predecessor of theirs, and they lack it. The case `by their branches` failed before. It costs those branches once on each link.
- **The abandoned history had drained them,** and they are down. It then goes on, and `test_they_wait_though_they_have_drained_those` is expected to fail. No fix is possible. The three have the folders and the messages of a sound cluster that has drained
  two hosts and replaced a third, which must go on.

**What is left is outside [the fault model](../../docs/guarantees.md#the-fault-model),** which states it once for bugs 213, 331 and 356. Each needs two of a log's three disks to have gone back, and every witness to be gone. Its test stays, and is expected to fail.
