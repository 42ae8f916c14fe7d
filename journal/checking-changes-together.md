# An independent check of revisions, moves, backups and explanations together

Written by someone who wrote none of the code, from the documents alone. Each of these features had tests of its own. The question was
whether they hold when they happen at once, under faults. [The hunt's `changes.py`](../tests/hunt/README.md#while-the-operator-changes-things) is the result.

## What is promised, and how it was checked

| where | promise | check |
|---|---|---|
| 1, interface | A batch is logged whole, once, at consecutive positions. Its retry answers the same. | all producers but one write batches; the logs are read back |
| interface | `continued` keeps a write out of every cut, and out of a backup | no event's position is such a write |
| 2, 3, 8 | Each answer is right for its revision. No diff is skipped or repeated. Cursors stay good. | every event, against a model of each of 336 networks |
| 8, revisions | A revision begins at the one cut that `apply` or `rollback` prints, and never goes back. A refusal changes nothing. | the events' revisions |
| revisions | A removed source goes on with its rows, positions and producers when it is added again. | writers wait for it, with the same batch |
| looking inside | `--preview` counts the diff of each answer. | the model, under both networks at that cut |
| 9, operations | A failed program is named. The floor and all else go on. A row or a rule mends it, with one merged diff. | calms with a failed program; merged diffs only across a cycle |
| 8, hosts | Joining, draining, leaving a dead host and re-sharding break no promise, and end. | all checks go on meanwhile; a drained dead host wakes again |
| network file | `workers` change no answer. | revisions give and take two workers, also at and behind the failing program |
| upgrading | The format changes while clients go on. | hosts begin with `--max-format 5`, and restart without |
| backups | A backup is of one cut, has all that was acknowledged, and restores on other hosts. Old cursors get `410`. Producers resume. | its positions against the old events; then a second run on top of it |
| 10 | Each step holds at its cut and by its revision's rules, and none rests on itself. | every node against the model; each rule is matched with its premises |
| 6 | A tenant sees no other's rows, also when a view's audience changes, and also through `why`. | two tenants cling to their queries and old cursors |
| 6 | No route takes a token that it should not. | every route of `/openapi.json`, with six tokens |

By hand, on c308afd: a cursor of one restore is refused by a second restore of the same backup; a removed relation cannot come back with other
columns, after a restore either; relations that come back in another order keep their rows.

Not checked: latency (the machine was loaded), quotas, loss of power, TLS, an upgrade between two different binaries, and keys.

## Runs

A run is `changes.py BINARY SEED 90 21000` unless it says otherwise. That is about 500 faults, 60,000 writes and 280,000 events, in six or seven minutes.

| build | passed | failed |
|---|---|---|
| 5dede22 | 1 and 2 (15 s), 4, 6 | |
| c308afd | 3, 7 (60 s), 9 (`--overlap 3 --gap 0.25`), 10 (`--retention 2`), 11 (`--bulk 500 --retention 10`), 12 (120 s), 14 | 5 and 13, by the finding below |
| 7a451fc | 31, 32, 33, 34 (`--retention 2 --move-after 3 --overlap 3 --gap 0.4`) | 8 (80 s, `--retention 30`), by the same |
| a27a120 | 5, 13, 8 (without its restore), 41, 42 (as 9), 43 (as 11, 60 s), 44 (`--retention 2 --move-after 3`), 45 (45 s, `--restores 3`) | |

The check grew meanwhile, so the earlier runs lack some of its parts. The eight on a27a120 had 5,033 faults, 509,999 acknowledged writes, 2.4 million diffs,
347 applies and rollbacks, 46 drains (21 of dead hosts), 109 re-shards, 290 backups and 9 restores. 6,594 explanations and 65 previews were held to the model.

Only one of their 63 calms found the program failed, so the check now arranges that. Seeds 51 to 56 (55 s, `--restores 0`) then passed on a27a120,
with ten such calms.

`--sabotage revision`, `why`, `preview` and `backup` each falsify the record, and each failed with the check that it aims at (c308afd, seeds 21 to 24).
So did the plain hunt's three, and the plain hunt passed with `--hosts 3 --batches` (c308afd, seed 2701).

## Findings

No wrong answer or explanation, lost or doubled write, skipped or repeated diff, leak, or stall was found.

**`why` answered `410` for a cursor within the retention,** as little as half a second old (seeds 5, 8 and 13). In two of the three, a log server had just come back
after missing more than the retention. An examiner that fell behind the floor while reading took that for the end of the cut that it was asked about.
a27a120 makes it a `503`.

Lesser, and left:
- A first `up --join` gives up within seconds if the cluster is unavailable, and must be started again.
- `backup` gives up when its gateway breaks off, though others are up. It says so, and saves nothing.
- `--max-format` holds the format only while its host has nodes. Once that is drained, the cluster goes on to the next format for good.

## Where the check itself was wrong

Each of these failed a run, was mended, and the run was repeated with the same seed.

- It died when it aimed a fault at a node that had just moved (seeds 3, 5, 6, 7 and 8).
- It took every exit of `up` for a fault. Two are promised or allowed: a first join that is refused during a fault (13 and 33), and a drained
  host whose `--max-format` the cluster has passed (41 and 42). Any other exit still fails the run.
- It died when a backup was older than a producer's first write (43). It now requires `404` for that producer.
