# The operator's procedures, followed to the letter

The procedures of [Operations](../docs/operations.md), [Hosts](../docs/hosts.md), [Backups](../docs/backups.md) and [Upgrading](../docs/upgrading.md) were followed
with a release build of af81616. The earlier versions were real builds of 0.2.0 and 0.3.0. This says what happened with that commit, before any fix.

Each host was an `up` of its own on a loopback address, in one of three zones. As a rule the cluster had first had a revision, a join and a drain. Two producers wrote throughout.
Three tenants watched, resumed and acknowledged, and each event was compared with a model. *Worked* means that all nodes became healthy, that writes reached the watches again,
that no event was wrong, and that no write or cursor was lost unless the page says it is. Most procedures were followed once or twice, with small data and a retention of 8 to 20 s.

## What did not work

| procedure | what happened |
|---|---|
| Put folders back from a copy, while a host without a log server is down; or start a new cluster beside such a host's old folder | **Wrong answers.** If other rules were applied before that host returned, its program ran the undone rules for a moment, under the id of the present ones. Their rows reached subscribers, and stayed in the answers. That is bug 166. |
| `apply` and then `rollback`, through a proxy with the guide's settings, while a gateway is paused | **The rollback was undone.** The attempt that `apply` had given up was carried out when the gateway resumed. So was one of `reshard`. That is bug 157. |
| Replace a host by the same command, after both other log servers have moved | **It never joined,** if it was the host of `log-0`. `cutwater_logs_catching_up` stayed 0 meanwhile, and the restart of another log server stopped all writes. `--join` worked. Those are bugs 167 and 168. |
| `trust-disk` after all three folders of the cut log are lost; or put back a copy from before the cluster's first change | **The cluster stopped,** if a log server had moved to a host that joined after a revision. That host stopped all its nodes. Without the revision, or without the move, it worked. That is bug 148. |
| The same `trust-disk`, in a cluster that began with a backup | **Writes and `apply` were refused,** while `status` had all nodes healthy. That is bug 148 too. |

## Sentences that were mended

- The command for a joining host could not be "put in `ExecStart`": systemd refuses a second one unless the first is cleared. The page now has the whole text, which `systemd-analyze verify` takes.
- A joining host cannot be given all "the other flags": `--round-trip` and the like are refused beside `--join`.
- The same command does not replace a host of a restored cluster, nor one of a cluster whose registry has wholly moved. Other pages said so, or nearly, and the procedure did not. `--join` works in both. The second has since been mended, as bug 167.
- A copy of a log server's folder is refused on the host to which that server has since moved. The other two copies are enough.
- `trust-disk` on a lost cut log also costs the queries.
- A bare `cutwater status` does not find a cluster that runs as another user, as the service does.
- A new version on an empty folder is refused only by a cluster that has never been changed.

## What worked

| page | procedure |
|---|---|
| Operations | Build the release, check it and unpack it (into another folder than `/usr/local`). Start on one host and on three. |
| | Apply while other services have the next ports. Run `status`, `apply`, `backup`, a join and `drain` through HAProxy with the guide's file. |
| | Change the secret in three rounds, also with joins, revisions and a drain within them; from a short one, during the upgrade from 0.2.0; and at once, as after a leak. `after=acked` outlived the first and the last, and was not tried with the second. |
| | Restart each host. Replace each, first or joined, with the first network file or the present one, also while the log waits for it. |
| | Start a host on a folder that had been replaced, while its successor was off. Start one on the folder of another cluster: it stopped with the message that the page gives. |
| | `trust-disk` after a log host is gone and another has restarted, also as another user than the server's. Then drain the dead host, or let it return. |
| | A file that cannot be read, at one replica and at two. The errors were injected into the server's reads. |
| | Delete `cluster.json`, `catalog`, or all but the log servers' folders, on all hosts. Delete a damaged `catalog`. Move a log server's folder away. |
| | Start a folder from before format 7 beside two current ones. Put back all three from before an upgrade. |
| | Put back all logs, only the sources', or only the cut log. Undo that. Undo it on two hosts, and condemn either side. Go back to what was superseded. |
| | Mend a failed program by a deletion, by a rule, and by more `memory`. While it had failed: `reshard`, `drain`, `backup`, `restore`, and the upgrade from 0.3.0. |
| | Find the silent copies that hold the floor in `status`. |
| Hosts | Join, and see nodes come. Restart with gateways in `--join` that are gone. Grow from one host to three. |
| | Drain a live host, a dead one, one with a full disk, and three at once. Interrupt a drain and run it again. Have a drained host join again. |
| | Let a log server leave a dead host, restart another, and let the first return. Start a host with `--join` after it has missed all the registry's moves. `reshard` up and down. |
| Backups | `restore` refuses a damaged file, one that is cut off, and a folder that is not empty. Restore on the same hosts, on more, on one, and with more log servers. Restore backups of 0.2.0 and 0.3.0. |
| | Keys, checkpoints, a held source, a broken query, and the rows of a removed source and a removed relation all came back as the page says. `rollback` worked afterwards. |
| | Replace a host of a restored cluster by `--join` and by the same backup, also after an upgrade. Two restores of one backup on the same hosts took no write together. |
| Upgrading | From 0.2.0 and from 0.3.0, host by host and all together, with `apply`, `rollback`, `reshard`, `backup`, joins and drains halfway. |
| | Go back halfway, and from all hosts under `--max-format`. The earlier version is refused afterwards, and the new one starts again. |
| | Drain the last host that holds the format, and end its hold. Drain a dead host for which the format waits. Upgrade a cluster on one host, and take it back. |

Runs of four minutes also did most of these in a random order, with hosts changing their version back and forth, and a node killed during half of the steps. They found nothing.

Two things were awkward, but said why. A joined host refuses to start with `--tls-cert` while the gateways that it names have none, so HTTPS has to be turned on at those first.
A host that joins with a `--port` that leaves too few ports holds up a drain, and only the leader's log says so.

## What was not followed

- Nothing ran under systemd. The unit was only verified, and `up` was stopped and started by hand.
- There were no separate machines, host names or round trips. So a replaced machine never ran beside its successor, and no slow machine or redirect between zones was staged.
- The limits on open files, and the proxy's limits by address.
- Data that "has sound checksums but cannot be decoded", and going back to a version that does not take the network: no two releases are known to differ so.
- An upgrade that skips a format which is no longer spoken, as from 0.1.0.
- The drain of a host whose disk fails or hangs, a change of leader during a long backup, and a program that fails for its work.
- The reasons for a floor that stands, other than `silent`; the advice on sizes and workers; and clocks.
