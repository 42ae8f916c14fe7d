# Bug 7: the folder of an earlier cluster overwrote the logs

**Found by.** The review of 0.2.0.

**How it showed.** A cluster was started afresh on the same hosts, with the same network and secret. One host came back on its earlier folder, and its log replaced acknowledged writes at all three replicas.

**The cause.** A cluster was known only by a digest of its network and layout. Raft takes entries with one term and index for the same, and the earlier cluster had used the same ones.

**The fix.** Each log server's folder has a random id, and the cluster's id is made of those of its founders (`consensus/identity.rs`). Both are the names of empty files, so that damage to a file's
contents cannot take them. Servers say both as they greet one another, and a link is used only within one cluster. A server serves no stream, and follows no cut, before most of the cut log's servers
agree with it. One that is outvoted stops, and so does its `up`. An empty folder joins the cluster that the others name. A folder with entries and no cluster joins by itself only if it is a founder's:
any other might be anyone's, so it is set aside and refilled, and only once both other replicas agree. A restored cluster is founded anew, and an existing one as soon as format 7 is in force.

**The cost.** A hello has more after it, which earlier builds do not read, and there is one new message. The first start waits for every log server, where it waited for each log's three. A server that starts alone serves no
stream until it has met another. An old folder from before format 7 is refilled, and takes room until the operator deletes it. One old folder beside two *empty* ones is still taken for the last copy of its cluster, as nothing can tell
it from that.

**The tests.** `log/tests/logs/identity.rs`, the fault `ForeignDisk` of the simulation, and `cli/tests/cluster/identity.rs`.

**A later attack on the fix found** four faults, three of them waits without end. `log/tests/logs/identity.rs` and `files.rs` have a test for each.

- If all hosts were upgraded together and one came back empty, the logs stopped for good. The empty host takes format 7, so it waited for the founding. That waited for format 7, which
  needs the registry, which waited for the empty host. An empty server now waits for the founding only beside mates that are empty too.
- If the empty host was the founder, it gave the cluster an id while format 6 was in force, after which no earlier build could come back. The founding now waits until every log server has format 7.
- If all folders of the cut log were empty and a source's were not, the servers waited in silence, and nothing could end that. They now say why, and `trust-disk` has one take the sources' cluster.
- A server that had met no other did not tell two that [could not read a file](bug-3-unreadable-file-stops-every-start.md), each of another log, that it could refill them. They now name their cluster as they ask.
