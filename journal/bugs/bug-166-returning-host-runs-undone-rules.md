# Bug 166: a host that returned with an undone catalog served rows of the undone rules

**How it showed.** The logs were put back to before an `apply` while one host was down, and other rules were applied. When that host returned, subscribers got rows that only
the undone rules derive, and those stayed in the answers. Its gateway also acknowledged a write to a relation of the undone network. That lasted some 60 ms, or for as long as the host could not save the present catalog.

**Found by.** A tester of the operator's tools.

**The cause.** The ids of programs, views, relations and nodes come from the catalog's counters, which go back with the registry, and are given out again. `up` starts its nodes by the folder's catalog,
and a handshake compared only the digest of version 0.

**The fix.** The handshake now compares what the ids stand for (`runtime/src/process/catalog_check.rs`), so it covers every service: streams, writes, watches, examinations and reports. A link opens if both ends
name the same digest, or both are confirmed. A replica of the registry names the digest of the catalog that the registry has, and a node is confirmed while it has links to two of them.
Nothing in that depends on time, or on the supervisor.

A digest in each subscription would have left the gateway, the evaluators and the examiner open. To start no node before the registry has answered would have kept a gateway from taking writes while the registry is down.

Four siblings were mended with it. The registry compares only versions, so a leader of the cut log with an undone catalog of the same version could put that back in force. It now takes a step only
if its replica of the registry has the same digest. A host that cannot save the present catalog stops all but its log servers.
`Catalog::continues` took a catalog for a successor of an undone one once the revision that differed had been collected, or if the same text had been applied at another cut. And a program's
folder did not say whose rules had made its stream. It now has a mark, and is emptied if that differs.

**The cost.** Each handshake has up to 13 more bytes each way, which earlier builds do not read. Once a cluster has been changed, a replica of the registry that is recovering admits only confirmed nodes, and the others dial it again every 100 ms.
Each replica parses each new catalog once, on its loop. A node that restarts while its host's catalog lacks a step of a revision or a reshard waits for that. So do running nodes after two of the registry's servers have restarted, if their supervisor is paused.

**The test.** `tests/bugs/166_host_with_an_undone_catalog_takes_no_part.py` failed by rows, and without that check by a write, in its second part. Its first part passed before too, as those nodes stopped by themselves.
`166_gateway_restarts_while_the_registry_is_down.py` guards what must still work. `topology/src/catalog/digests.rs` and `cli/src/node.rs` have tests of the siblings. So has the simulation (`a_leader_takes_no_step_from_an_undone_catalog`), which has no handshake, and does not run the check.

**What it does not cover.** A machine that is frozen as a whole through the restore counts its old links until its first packets are answered, about one round trip after it wakes. See also the end.

**A later attack.** A tester of the fix found that it could stop writes while the cut log was down. A source's server whose host had missed the collection of a revision became leader, and as nobody was confirmed, no gateway with the present catalog could link to it.
Now a gateway and a log server that holds only sources also link if the schemas in force are the same (`Catalog::sources_digest`), as a write then means the same to both. That adds up to 12 bytes to a handshake.
The test is `166_stale_leader_of_a_source_admits_current_gateways.py`. To keep a gateway confirmed once it has been would have let one with an undone catalog write to undone relations again.

A server that had missed a whole `apply`, and so has other schemas, is [bug 176](bug-176-a-host-that-missed-an-apply-stops-writes.md).

The same tester saw that a program could not start if its folder had a subfolder, such as `lost+found`, which `discard_other_rules` failed to remove. Subfolders are now left alone, and the test in `cli/src/node.rs` has one.

**A source's own server.** Log servers are always admitted, so a gateway could reach a server that holds only sources, and has the same undone catalog. On real processes its write to an undone relation was acknowledged, under an index that
another relation had by then: while the host's supervisor was paused, and also with nothing paused, when the host returned while the cut log was down.

Such a server now compares its catalog with the registry's after its start and in each new epoch, and since format 9 tells its peers which sources were confirmed, and in which epoch (`log/src/catalog_standing.rs`). If the registry has another catalog,
or a peer's word is of a later epoch and names other sources, the server closes its clients' links, and from then on claims only the sources that it was told of. It still leads, and serves every gateway that has those, as a server needs no schema to take a write.
To stop it, or to keep it from leading, would have cost the log a replica that it may need.

That costs a question for the catalog at each start and epoch, and one each second while the catalogs differ, and some 30 bytes to each peer at each tick. A cluster whose log servers all hold the registry does none of it.
The test is `tests/bugs/166_source_server_with_an_undone_catalog_refuses_its_gateway.py`, both of whose parts failed before.

**What is left.** Before format 9 no peer tells a server that returns while the registry is down (`tests/bugs/open/166_undone_host_returns_while_the_registry_is_down_before_format_9.py`).

A node of a version before 0.4.0 makes no claim. Once format 8 is in force it is refused for its format, so it matters only while the present catalog has an earlier one, when such versions are rightly members. No fix is possible there:
its handshake names only version 0, its id and its formats, and a write names a relation only by its index, so both have the same bytes under an undone catalog as under the present one. To refuse it is to refuse every rolling upgrade, and two such nodes would still
link to each other. `known_issue_a_gateway_of_an_earlier_version_with_an_undone_catalog_is_refused_before_format_8`, in `crates/runtime/tests/process.rs`, is expected to fail, and the test before it shows the refusal in format 8.
