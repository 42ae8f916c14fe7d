# Bug 167: replaced first hosts founded a second, empty cluster

**How it showed.** The three first hosts died in turn, and their log servers moved to hosts that had joined. Replaced by empty machines with the same commands, they founded a new cluster at the clients' URLs, which
acknowledged position 1 again and lacked acknowledged rows. And a single replaced host never rejoined, once no replica of the registry that had its data was at its first place.

**Found by.** A tester of the fixes of the logs.

**The cause.** An empty folder has only the first layout. Its supervisor asked only there for the catalog, and founding asked only the log servers there. Nobody of the running cluster dialed a place that it had left.

**The fix.** Once a replica of the registry has moved, each host that has one *calls* every host that is not drained, five times a second (`cli/src/up/calls.rs`). A call says where the replicas are.
A host that is called follows them there, so one that has missed all three moves no longer needs `--join` either. The host that would found a cluster first listens for a second, unless it has just made its secret. If it is called, it founds nothing, and waits for the catalog.

A call is a signed datagram to the host's first port. A supervisor has no TCP port, and the only one that every layout gives to every host is a gateway's, if it has any. To ask the first layout's gateways would not help when all of them are new.

**The cost.** The hosts must reach one another's first port by UDP too. A call is not encrypted, and shows the cluster's id and the replicas' addresses. A first start with a given secret takes a second longer.
A new cluster cannot be started with the secret, and on the hosts, of one that still runs elsewhere and has not drained them.

**The test.** `tests/bugs/167_replaced_first_hosts_rejoin_a_cluster_that_has_moved.py`.

**What cannot be closed.** If no call gets through in that second, as the cluster is down or cut off, the three machines have the same folders, commands and messages as at a first start. Whatever they do then, they do at a first start too, which must found a cluster.
Only a separate command for founding would tell the two apart, and that would change how every cluster is started. So they found one, and it may acknowledge writes. Its log hosts stop at the first call from a host that hears all three replicas, say why, and keep their folders.
The test's last part shows that, and `tests/bugs/open/167_first_hosts_replaced_while_the_cluster_is_down.py` the wrong answer before it. A replacement by `--join` never founds anything.

**A later attack.** A tester of the fix found three faults, of which the first two were new.

- After all three first hosts had been put back to before the moves, one call from a later host had them take its undone catalog, and stop their log servers. The way back lost an acknowledged write. A put-back keeps the cluster's id, and later moves were taken for news.
- A restored host that had no log server followed a leftover of the old cluster, and never dialed its own registry again.
- Callers kept a name's address for 5 s, and the founder listened for 1 s. So replacements at new addresses still founded a second cluster.

Now only a host that knows nothing better follows a call (`Standing::follows`). It has heard no majority of its own registry for 5 s, or for 1 s if it has no cluster. The caller hears a majority of its own, and all three
replicas if the host has entries in a log. And a call has the digest of version 0, so that no host follows a cluster whose catalog it would refuse as that of another backup. Callers look a name up each second, and a founder that is given by name listens for 3 s.

That costs a host that has missed all three moves 5 s, and one that had a log server waits until all three replicas are up. Once the registry has moved, each of its hosts looks up each other host's name once a second.
The tests are `167_later_host_does_not_undo_a_put_back.py`, `167_restored_host_ignores_the_old_clusters_calls.py` and `167_named_hosts_are_called_at_their_new_addresses.py`. `167_log_host_that_missed_every_move_rejoins.py` guards what must still work.

A second cluster's log hosts still stop when a whole registry calls them. They keep their folders, and to let both clusters go on acknowledging writes is worse.

**An empty founder beside a lone leftover.** A founder took the catalog of any caller. So after a put-back, a replacement of the first host followed one leftover later host, ran no log server, and served nothing.
Now a call only keeps it from founding. It then dials the first places, and follows calls by the same rule as any host without a cluster (`Search`, in `calls.rs`): its own registry comes first, and a caller needs a majority, towards which a replica on the founder's own host counts.
That costs such a host a second, and it waits while most of the moved registry is down. The test is `167_replaced_first_host_follows_no_lone_leftover.py`.

**A put-back host alone beside the later hosts.** If those ran with a majority after a put-back, a put-back host that was alone for 5 s joined them, as one that has missed the moves does. But there is a difference: it has heard
all three replicas at their old places *after* the later ones began. So each host now keeps two times in a file, `sightings` (`cli/src/up/sightings.rs`), and a call says since when the caller has had its replica. A host that has heard its whole registry
since then follows no call of that cluster, and says why. That costs a small file at each start and move, which is not waited for beyond 2 s, and some 15 bytes in a call, which earlier builds do not read. It compares two hosts' clocks: one that is ahead by
more than the time from its last start to the moves has to start on an empty folder to rejoin. The test is `167_put_back_host_starts_alone_beside_all_later_hosts.py`.

**Replicas that had all moved again.** The two times said nothing if all three of the later replicas had moved again since the put-back hosts last started. Now a call has the times of the latest 48 moves, and every host
keeps those that it is told by a caller with its own places of the registry. So a host that gets a replica knows of the moves before. That takes some 13 bytes of a call for each move, and no change of the catalog.
The test is `a_host_that_was_put_back_follows_no_replica_that_has_moved_on_since`, in `sightings.rs`.

**What is left of it.** The times say nothing if the later hosts ran a version before 0.5.0 until the put-back hosts last started, or have had 48 moves since. The caller's times are then the later, as they are for a host that has really missed the moves.
An empty replacement that hears a majority of the later hosts, and nothing at the first places, has nothing to tell the histories apart by, and joins them. A name that a resolver's own cache
keeps at the old address for longer than the founder listens counts as a cluster that is cut off.

**Ended** in 0.6.0 by [explicit founding](../founding.md). What is told above is how it was until then.
