# Bug 201: sources that a restored registry had lost came back on other servers, and empty

**How it showed.** With two sets of servers for sources, one revision added `us` and the next `eu`. The cut log's folders were put back from before, or lost
and trusted, and the last network was applied again. Both sources were empty, and their positions began again at 1. Their files lay unread on the other set.

**Found by.** A tester of the operator's tools.

**The cause.** The sources' folders rest on three things that the catalog says of a source: the indexes of its relations, its id, and which servers have its log.
All three follow from the order of the revisions, and not from the last one's text. [Bug 113](bug-113-relations-after-a-restored-registry.md) saved only the first, in a list
beside the catalog's sources. [Bug 202](bug-202-lost-sources-and-moves-backups-and-follows.md) has the same cause.

**The fix.** Each log server records the whole table of sources. If the catalog lacks some, it puts them all back in one step, in the order of their ids, each with its
relations and with its log on its set (`topology/src/catalog/lost.rs`). They are then like removed sources.

An `apply` could come before that step, as when the sources' servers start late. So a server reports no progress while it knows of a lost source, and a gateway stages a new source only once a server
of each set has reported some. A server now also keeps asking the registry until that has confirmed its catalog, as it records nothing before.

**The cost.** An `apply` that adds a source gets `503` after 5 s while no server of some set has caught up. The catalog has one more field, and the folder's file one more key, which earlier versions ignore.

The record is made by this version. A folder that only an earlier one has written gives its own sources their servers and relations, but their ids in the order of their names.
A gateway of an earlier version does not wait before it stages.

**The test.** `tests/bugs/201_lost_sources_come_back_on_their_servers.py`, and those of `lost.rs`.

## The same race for relations
An `apply` waited only if it added a source. One that came right after a put-back gave the indexes of lost relations to others, or to each other, and the source's three servers stopped at every start. Two testers found that.

Each log server now reports a digest of the table of sources and relations that it has found to lack nothing. A gateway gives out an id or an index, in an `apply` or a preview, only once two of the three servers
have reported the digest of its own table: of every set for a new source, and of the source's set for a new relation (`gateway/src/http/routes/agreement.rs`). One server would not do, as it may have been down
during the undone `apply`. A digest names no version or epoch, so a report about an undone catalog cannot pass for one about the present.

**The cost.** Such a request gets `503` after 5 s while two servers of such a set are down, or have another table. The digest is a counter in the report, which version 0.4.0 passes on and ignores.
A server of that version counts as agreeing once it has caught up, and a gateway of that version does not wait, so the race is closed only once all hosts are upgraded. No script shows that, as it needs an earlier binary.
The test is `tests/bugs/201_lost_relations_get_their_indexes_before_an_apply.py`.

## An empty server agreed
One server had missed an `apply`, a second lost its disk, and the registry was put back. Those two agreed before the third had started, and the next `apply` gave the lost relation's index to another.
They were then sent its rows, and their records cleared the third's doubt. So an answer had those rows in the wrong relation, and no server stopped. A tester found that.

A folder without a record now neither begins one nor agrees until both mates have sent theirs, and what those have is put back (`log/src/relation_record/blank.rs`). Before format 9, or if a disk is trusted, it waits
until its logs have recovered. That costs a few messages at its first start. And it does not count for an `apply` or a backup while a mate that it has not heard is down, just as it does not for its logs.
The test is `tests/bugs/201_empty_server_does_not_agree_before_it_has_heard_its_mates.py`.

**Still open.** The answer is wrong in the same way if the second server's folder is put back with the registry's, as it then has a record. `tests/bugs/open/201_two_servers_that_never_knew_a_relation_give_its_index_away.py`
shows that, and is expected to fail. The same wait after every start should mend it, but has not been tried: it would refuse backups while one server is down and another has restarted.
And an empty server asks only about the sources that the catalog has, and a relation whose place is taken by a staged one does not hold it back.
