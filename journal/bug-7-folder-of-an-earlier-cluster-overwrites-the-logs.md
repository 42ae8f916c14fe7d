# Bug 7: the folder of an earlier cluster overwrote the logs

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
