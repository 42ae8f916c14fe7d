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
`a_lone_disk_from_before_two_moves_learns_of_them_from_the_newcomers` guards what must still work.

**What is left of it.** These follow from the rule. The later servers are believed if the clocks have gone back to before they stopped, or if they have lost their `tenures` or taken new ones: by `trust-disk`, or as all of a log's replicas have moved.
With more than three log servers, one that shares no log with a later server's mates knows their tenures only while it is linked to them. If it restarts beside the later hosts, it can take the moves and hand them on.
A put-back server that hears the later ones before it has heard its mates cannot be told from a lone old disk, and joins them before the put-back cluster has acknowledged anything.

Only the case without `tenures` was run: the third server took the undone moves, and nothing was served after the next restart. `tests/bugs/open/213_later_hosts_without_their_tenures_take_a_put_back_replica.py` shows that, and is expected to fail.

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

**What is left,** by reading. An empty replica that hears neither mate in those 5 s joins the later servers, and so does one whose emptied host has taken their catalog (167). If a server has moved twice since the put-back, its undone move
looks like an old one. To count those too would turn away a real newcomer that has missed a mate's later move.
