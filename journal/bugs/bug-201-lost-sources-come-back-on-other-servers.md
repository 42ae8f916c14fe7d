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

A folder without a record now neither begins one nor agrees until both mates have sent theirs, and what those have is put back. Before format 9, or if a disk is trusted, it waits
until its logs have recovered. That costs a few messages at its first start. And it does not count for an `apply` or a backup while a mate that it has not heard is down, just as it does not for its logs.
The test is `tests/bugs/201_empty_server_does_not_agree_before_it_has_heard_its_mates.py`.

## A server that was put back agreed
The answer was wrong in the same way if the second server's folder was put back with the registry's, as it then had a record. And an empty server asked only about the sources that the catalog had,
was not held back by a relation whose place a staged one had taken, and waited for good if the mate that knew more died before it had put that back.

One rule has replaced the one for empty folders (`log/src/relation_record/mates.rs`). Since format 10 a server sends its whole record to a mate on each new link, ahead of the answers by which that one's logs recover.
After every start, a server agrees only once it has both, and has itself put back what they have. A relation that a mate has only seen staged is put back if this server's replica has rows of it.
So it needs no mate for longer than its logs do. It records as before, and an empty folder now does too: a record of the registry's own catalog misleads nobody.

`Doubt::is_cleared` is as it was. Two mates can now have a later relation only if both have been without the third's record, and then without its log too.

**The cost.** One message of the record's size on each new link between mates. A server that has restarted does not count for an `apply` or a backup while a mate that it has not heard is down. Its logs have no leader then either.
If a mate has recorded a staged relation that the catalog lacks, it also waits until it has applied that source's log. Before format 10 it waits until its logs have recovered.

**The tests.** `tests/bugs/201_two_servers_that_never_knew_*`, `201_third_server_*`, the two `201_only_the_third_*`, and one in `lost.rs`. No script shows a relation that the mate has only seen staged.

That message was first sent under format 9. A tester found that the log servers of 0.5.0 then stopped again and again beside an upgraded host, so it has a format of its own.
`tests/bugs/earlier/201_one_host_is_upgraded_from_format_9.py` shows that, with that version's binary.

**Before format 10** there is no such message. The logs' recovery shows that the third server has run, but not that it has reached the registry. So an `apply` or a preview that adds a source or a relation then needs the word of all three.
It gets `503` while one is down that has not reported the present table. The test is `tests/bugs/201_third_server_goes_down_before_format_10.py`.

**What is left, and given up,** ends with the upgrade. A gateway of an earlier version does not wait so. And a backup still takes the word of two, and so can lack such a source: a server that is down cannot be told from one that alone knows a source,
and to refuse every backup during an upgrade while one is down would lose more. `tests/bugs/open/201_a_backup_lacks_a_source_before_format_10.py` is expected to fail.

By reading only: `is_stored_as` compares no layout, so a server whose host has an undone catalog of the same version, sources and ids could put something back into that one, with its layout. That has not been reproduced, or changed.

**Since then.** What is told above of the time after 0.5.0 was never released. Those fixes and their scripts were dropped for the designs that remove the root: explicit founding, a history that never goes back, and relations that are declared in their own log.
