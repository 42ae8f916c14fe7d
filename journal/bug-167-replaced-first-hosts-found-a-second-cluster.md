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
