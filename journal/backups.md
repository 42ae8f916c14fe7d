# A backup is each log's snapshot at one cut

## The problem
There was no way to save a cluster but to stop it and copy its folders, and such a copy starts only on the same hosts.

## What is saved
| option | |
|---|---|
| the log servers' files | They are not of one cut, have up to a retention of transactions three times over, and belong to one layout. |
| rows and queries as text, written back through the API | Anyone can read it, but positions and producers' `seq` would start again, so a retry could be applied twice. |
| **each log's state at one cut, as a compaction makes it** | No new encoding, and whatever opens an old snapshot opens an old backup. |

The live state is always ahead of the latest cut, so the state is replayed from the last snapshot on another thread, by the code that compacts.

A backup of many gigabytes can take longer than a short retention, and the floor would pass its cut before the last log was reached. Holding the
floor back would make a slow client the cluster's problem. So each leader first *pins* its files, by keeping them open, and makes the state only
when its turn comes. The gateway passes pages on as the client reads, and holds none.

**Wrong guess:** that rows are saved in their hash tables' order, so that a log would have to begin again when its leader changed. That was built,
and its test showed that it never ran: a snapshot's rows are sorted. It was taken out. A checksum over each whole state still covers a backup that
two leaders have served.

## How it is restored
`restore` has no flags that place nodes, and the logs that a host needs follow from those. Writing all logs on every host, for `up` to pick from, would
take the space twice and need a second layout on disk. So `restore` checks the file and puts it in the folder, and the first `up` makes the logs.

Each host does that alone, and they must arrive at the same bytes. The two entries that are added, a catalog with the new layout and a cut that
begins an epoch, therefore depend on nothing but the backup and the flags. Restoring one backup twice gives the same epoch twice. Cursors of the first
are refused by the second all the same, as [each leader's term is a branch](cursors-name-their-history.md).

**The danger is a restored host among old ones.** Its added entries have the index and term of real ones in the old logs, which breaks the rule by
which Raft compares logs. The cluster's digest therefore includes the backup's id, so the nodes refuse each other. That was not enough: a supervisor takes
its catalog from any registry that proves the secret, and would have restarted its nodes under the other cluster's digest. It now ignores the catalog of another cluster
if either began with a backup. For the same reason an empty host does not take part unasked: three such could form a source's log, and that would be empty.
