# `recover` makes a backup from what is left

## The problem
`trust-disk` let one replica go on by force, within the same cluster. Positions, terms and ids were then used twice under one name, and every link had to tell the two apart.
It said nothing of what was lost, and after the loss of the registry it brought back the first network, in which a view might be public again.
Now a cluster whose history has gone back only waits, and the way on must make another cluster.

## How the logs are read
| option | |
|---|---|
| through a gateway, as `backup` does | That needs a leader of each log, and a cut. A cluster that waits has neither. |
| each server sends the states of its replicas | It has none if it cannot read a file, or if its catalog lacks the source, which are the very cases. |
| **each server sends its files** | A hundred lines beside whatever role the process has. The copies are opened by the readers of a start, and `--folder` comes for free. |

The price is to copy all three replicas, where one is used. A listing opens every file between two turns of the server, and files only grow, so a copy is what a crash would have left.

## What is taken
The furthest replica by term and index, with its uncommitted end. With one replica of three, nothing says which entries were acknowledged, and a client cannot count on
a write that had no answer being absent. The cut is a new one at the ends of all logs, and not the last that is left, which would drop confirmed writes to keep a `follows`. Each broken `follows` is reported instead.

A source that is held cannot be cut at its end. To release the hold would show half a transaction, and to cut before it would lose confirmed writes. So its part of the backup has the
entries since the hold beside the state, and `restore` puts them in the archive. Other backups have the same bytes as before.

## The catalog is made anew
The first plan was to apply the operator's network to the surviving registry's catalog. That catalog may be missing, or lack sources, or have version 0, which the registry does not store.
So the sources' tables come from their logs, the ids of programs and views are fresh, and each query is compiled again by the names of its views. A query thus outlasts a view that has become private.

That the operator names the network does not by itself keep a view private: the file at hand is often the one that `up` was first given. So the network is refused if it shows more than the
latest catalog in any folder, staged revisions included. Comparing audiences was not enough: a revision may point a public view at another relation, or filter it. So an
earlier network's views must also be parts of the latest's, with the same rules behind them. To refuse every earlier network would have refused one that only lacks a relation. There is no flag against that, since an `apply` afterwards does the same in the open.

At first only a network that the catalog had had was compared so, to let a later, lost revision pass. But any edit, even of a quota, made the stale file such a network (bug 265). Now every network is compared, but the one that is staged. That alone refused the usual case, in which a lost revision had added a relation and its view, and five tests said so. A source's relation that the catalog has never had cannot have been hidden, and may be shown.

## Forks
Comparing committed entries finds too few. A follower learns what is committed from the cuts and records it only at a checkpoint, so a short undone history looked like an uncommitted end:
the test of two forks printed "nothing is known to be lost". The branches in each folder decide it. The comparison stays for folders from before format 10.

## What is lost
The first version compared the logs only with the last cut that was left. Where the cut log had gone back with the registry, or all three folders were old copies, nothing differed, and it printed
"nothing is known to be lost" beside servers that knew better. It now repeats each server's own reason for waiting, and compares the registry with the cuts and catalogs that other servers have heard of.
A random test then lost 13 of 26 writes without a finding, from two old copies and a third that was behind: any two replicas had counted as a majority. Only sealed, undamaged folders count now, one for each server.

## Figures
A million rows of about 55 bytes, in 1,000 writes, on three hosts of one machine. Development build, four cores shared with the cluster, at a load of 80. `recover` and `backup` were run in turn.

| | |
|---|---|
| `recover`, three folders of 98 MB with their streams | 3.18, 3.12 and 3.35 s; 350 MB of memory; a file of 36 MB |
| `backup` of the same cluster | 2.72, 2.76 and 2.85 s |
| `recover` with two hosts dead | 5.4 s, of which it waits 3 for them |
| `restore` and `up`, until ready | 6.1 s, with every row |
