# Breaking images, the archive, tenants' writes and moving logs

Someone who had written none of them read each mechanism, and tried its likeliest edges on real processes, mostly before it was merged. All runs were of a busy machine, so no time here is a benchmark.

## What was found

| subject | fault | how it was found | outcome |
|---|---|---|---|
| The table of changes | No gap while a query was out of its subscription. | Reading | [Bug 770](bugs/bug-770-a-query-out-of-its-subscription.md), fixed |
| `restore --archive` | It stepped back to the last cut that divided no batch. Three sources with a backlog of `alone` batches leave none: 48,000 archived transactions of 33 s were dropped, with no error. | Reading. A first run at half that rate lost only 0.35 s. | Fixed: the batch is restored whole |
| The archiver | On SIGTERM, one that was standing by exited with 0 and lacked the last write. | Reading | Fixed |
| Tenants' writes | A replay counted each tenant's rows by a scan of the whole source. With three million rows and 60 tenants, a restart of the leader stopped all writes for 17 s. | Running, at the size at which the index is built later | Fixed |
| | Batches of 60,000 `clear`s kept a source's leader busy for 15 s of 15, within the tenant's quotas. | Running | Fixed: a limit, and each counts as a request |
| The type `json` | `10e2147483647` was stored in a form that could not be read again, which hid its whole document from rules. | Reading | Fixed |
| Throttling | It lapsed for 4 to 8 s after a restart of the cut log's leader, and around a paused copy. A pipelined producer then added minutes of backlog. | Running | Both are fixed, by one further run of each |

## What held

| subject | what was tried |
|---|---|
| Replays of plain watches (552) | 18 readers that resume in every way, with a retention of 3 s. 3,329 states were right. The same driver failed at once on the build before. |
| Images | Five random runs with an oracle: kills, gaps, revisions, workers, and old folders or images put back. Inputs that had been compacted, and folders from before a restore. |
| Adopted tables | 104 random revisions of 48 relations, with about seven edits each, against `ask`. |
| Fetching from a twin | Three runs that emptied folders, and then paused or emptied the twin. Old and acknowledged cursors were resumed. |
| The archive | Five random runs with two archivers, each with up to eight restores against an oracle. 650 diffs of `changes` against a live watch, through programs that mix tenants. |
| Tenants' writes | About 55 odd requests reached no other tenant's row or producer. 7,300 random batches met the quota `facts` exactly, through 27 kills. |
| Logs that sleep | Three runs of faults that began while they slept. Writes while the cut log was down. |
| Moving logs | About 200 scalings under faults. In 39, the fault came just as a move began, was sealed or ended. Reverted sets waited, and said so. |
| Threads in a step; late indexes | Answers, and which queries fail under seven quotas, were the same on a host that seemed idle and one that seemed busy. 13 random programs with steps of 150,000 rows equalled `ask`. |
| A relay on each host | 40 programs, and about 65 faults. No chain stayed asleep. |
| A chain of standbys | Eight programs in eight storms were at most 5.3 s behind, and nothing moved. |
| A slow gateway (651) | A subscription's plain reader stayed and had every row. The Python client left. |

Most of these drivers ran once more on a release build with all of it merged, and found nothing. So did a tenant's writes, with its quota and its producer, through three moves of its log and a restore from the archive.

**A wrong guess.** Faults at random times during `scale --log-servers` seemed to test the move. But a move of small logs is a small part of the command's seconds, and about half came after it had returned. Only counting the catalogs hit the seal.

**Not tried.** A real object store. The loss of unsynced writes during a move of logs. Images on a full disk. A slack above zero.

## Why `churn --seed 2` stops

It destroys two hosts of one set of log servers 20 s apart, and a log server leaves a dead host after 60 s. Two of three disks are then gone, so only `recover` helps.
With `--move-after 5s`, the seeds 2 and 3 passed all 15 rounds, and the longest wait was 0.31 s. A model of the story's dice has 47% of seeds fail at the defaults, and 24% if servers left after 30 s.

To fence a server after 10 s would meet the target, but throw a replica away at each reboot. A spare that begins to copy early, and is dropped if the host returns, would not. It was not built.
