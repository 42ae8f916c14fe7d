# Bug 417: writes that no cut had named were lost in silence

**Found by** an independent test of the operator's tools.

**How it showed.** Three hosts had the cut log, and three a source. The source was held by a transaction in parts, or the cut log had no quorum. The first host confirmed three writes.
Four seconds later only the source's hosts were reverted. All was healthy, and position 2 was confirmed again.

**The cause.** All [testimony](../hosts-as-witnesses.md) was by cuts, and no cut named those writes.

**The fix.** A leader's answer to a write names its entry. The gateway notes the furthest of each source in the file that has its latest cut, on the same two threads.
`up` reads those files five times a second, and tells the cut log's servers what is new. Each server passes that on to any peer that starts, and a roll call requires it of the server's own logs.

A note has its cluster's id, so it means nothing after a restore or `recover`. It also has the last 24 branches of its leader's set. A taken branch that is not among those, and starts before the entry, shows that the set has gone on without the write.
Such a note stops nothing, and is [reported](bug-356-a-witness-that-no-folder-names.md) as a lost cut is.

| option | why not |
|---|---|
| Let a source's servers tell the cut log's how far they have committed. | Those may be down, which is one of the two cases. |
| Note positions and marks, which a gateway already gets. | A server that starts has not applied its last entries, so it knows only their terms and indexes. |
| Tell a leftover by its time, as with cuts. | Entries have none, and cuts go on while a source is held. |
| Let the cut log's servers check all sets. | Those take writes meanwhile, so a note may be ahead of what they have last said. That would halt a sound cluster. |
| Let a source's servers wait for every host. | See [bug 431](bug-431-a-witness-that-has-told-nobody.md). |

**The cost.** None of it was measured.

- An answer to a write has two more numbers, and a gateway takes two short locks for each source that it has confirmed writes of in a poll. No write waits for the file.
- The file is written at most once in 2 ms, and synced after writes as well as cuts, with one sync under way at most.
- When two of a source's servers restart together, they listen for 2 s, or for 1 s on the loopback address.

**The tests** are in `tests/system/history/test_writes_that_no_cut_names.py`. The six that are marked with this number failed before the fix.
The others show that a witness whose disk hangs, a dead host, kills and losses of power under load, a restore and `recover` stop nothing. The simulation's hosts note no writes.
