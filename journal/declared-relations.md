# A source's log declares its relations

## The problem
A row names its relation by an index, and only the catalog said what that meant. The catalog is in the registry, which can go back or be lost
while the sources do not. It then gave the index to the next new relation, which had another's rows: bugs [113](bugs/bug-113-relations-after-a-restored-registry.md),
[166](bugs/bug-166-returning-host-runs-undone-rules.md), [176](bugs/bug-176-a-host-that-missed-an-apply-stops-writes.md), 199 and [201](bugs/bug-201-lost-sources-come-back-on-other-servers.md).

Each fix had added a mechanism: a record beside each log, a vote of the mates on it, a vote of the servers before an `apply` or a backup, a digest in the
handshake, and gossip about whose digest counted. That was 779 lines in six files, and two scripts still reproduced: a relation that only the third server knew was given away, and a
host that had missed an `apply` refused the present gateways. The record was not replicated, so no rule about majorities could be exact.

## The design
The table is an entry of the source's log. It is replicated, compacted, backed up and lost exactly as the rows are.

| question | options | chosen |
|---|---|---|
| what an entry says | one relation; the whole table | The table. To repeat it changes nothing, so a new leader of the cut log sends all again and keeps no state. |
| who sends it | the gateway, when a write is refused; the source's leader, from its host's catalog; the cut log's leader | The last. A gateway would declare only after the commit, when programs already read the index. A host's catalog is what bug 166 was about. |
| where a write is checked | in the state machine, with the digest in the entry; at the leader | At the leader. The digest would add about 10 bytes to every stored write, and a table only grows, so a check against the applied state is safe. |
| a write that comes first | refused; kept for 3 s | Kept, beside those that wait for `follows`. Otherwise the first writes to a new cluster, and to a new leader that is still applying, would get `503`. |

On the write's path this is one `u64` in the request and one comparison. The gateway's digest is computed once for each catalog.

**Discards.** A revision can be discarded after its relations were declared, so the log may have `[a, b]` while the next catalog has `[a, hole, c]`, which is no extension.
Keeping discarded relations in the catalog would have needed a second form for the holes that stored catalogs have. Instead a declaration may turn a relation without rows into a hole.
No committed revision has had it, so no write can have named it. The tables of committed revisions are then prefixes of one another, and no name occurs twice.

**New sources.** The table and its digests begin with the source's name, so a log is never taken for that of another source with its id. A log that has
declared counts as in use, and is handed over before a move like any other.

**The upgrade.** An old log has no table, and gets the catalog's. Before that a server compares the catalog with its old record, and stops if a relation that was in force is
missing or an index has changed hands. Rows that neither explains get a hole, so that their index is not given again. To refuse those would have kept a source of version 0.2.0 from ever
taking a write. A restored backup needs nothing: it is declared like any cluster that starts.

## What is left of bug 176
Its last script restarts two of a source's servers while the registry is down and the third has missed an `apply`. That passed once the log checked the writes, and fails again since the roll call:
two servers that have restarted beside one that is behind cannot be told from two volumes that have gone back, so they wait for the cut log. No catalog has a part in that. The test now requires the wait,
and then that the third server, which still has the old catalog, leads and takes the new relation with the registry down.

## Wrong guess
That nothing needs to compare the log's table with the host's catalog any more. A test that starts servers on the folders of another network showed rows being published
under the wrong name: writes are checked, but readers are not. One history cannot come to that, but the check is ten lines and runs only when either table changes, so a server that finds it stops.
