# A check of seals, the roll call and histories

Version 0.6.0 has the log servers [wait where history may have gone back](history-never-goes-back.md), and gives [positions a history](positions-name-their-history.md). Both are guards,
and a guard can be wrong in a new way: it can stop a cluster that has lost nothing. This check was made by one who wrote none of that code, against [the promises](../tests/promises.md).

## What the checkers gained

- **No ordinary fault may make the cluster wait for its operator** (H25). `record.py`, `hunt.py` and `changes.py` fail on any such error in a log, and `record.py` on any such `503`. Asking only that
  the cluster recovers would have missed the first finding below, which passed by itself. My first pattern also matched the warning of a server that waits for another, which is right and is no halt.
- **No fault may void a history** (Q25). Writers send theirs beside `follows`, readers beside `at_least`, and one client asks with positions of any age. Histories of an earlier cluster with the same secret must get `410`.
  With `--sabotage history` it takes those for its own, and the run fails.
- **Old disks with whole seals.** A copied folder has a broken seal, so the checkers' old disks had become the easy case. In `record.py` half of the copies now keep the seal, by a hard link, unless `--disks` or `--full` is given.

## The runs

Debug builds, on 32 cores with a load average of 50 to 540, so nothing here says anything of latency. Every event was held to a model, or in the audit 85 cuts to clingo.

| commit | run | faults | writes | events | verdict |
|---|---|---|---|---|---|
| c1be12b2 | `record.py`, seeds 310001, 310002, 310004, 310006 and 310008 | 810 | 76,931 | 398,320 | held |
| c1be12b2 | `hunt.py --hosts 3 --batches`, 310003 | 603 | 44,295 | 138,157 | held |
| c1be12b2 | `changes.py`, 310005 | 155 | 11,903 | 43,700 | finding 1 |
| c1be12b2 | the audit, `--faults all,corrupt --hosts 3 --batch 100` at scale 0.01, 310007 | 21 | 14,802 | 3,329 | held |
| 84f8e17d | `changes.py` with a restore, 320001; `hunt.py`, 320008 | 1,014 | 75,186 | 406,753 | held |
| 84f8e17d | `record.py`, 320002 | 132 | 23,539 | 153,971 | held |
| 84f8e17d | `record.py --disks` with six log servers, 320006 | | | | finding 2; with its fix, held |
| 84f8e17d | `undo.py`, `sources.py`, `races.py`, `edges.py` and `strains.py holds`, once each | 128 | | 49,622 | held |
| 7f767e3e | `record.py`, 330001, 330002 and 330004; `hunt.py --hosts 3`, 330003 | 945 | 36,263 | 160,781 | held |
| da3d48ce | `record.py`, 340001 and 340002; `changes.py` with a restore, 340003 | 552 | 85,368 | 409,892 | held |

`record.py` ran with every episode but `hostile`, `upgrade` and `refusing_disk`. The simulation ran 150 seeds of each of its eight modes at c1be12b2, 120 at 7f767e3e, and 300 of `--hosts` at da3d48ce.
Two of those 2,460 failed, both with `--hosts`: findings 3 and 4.

## What it found

No run gave a wrong answer or had a sound history refused, and only finding 2 lost data.

1. **A false alarm at a founding.** With no fault, but under a load of 450, all three log servers said for some seconds that writes may be lost, as their first seals were not yet written. It has not shown since b8bfdd37, which addresses it.
2. **`reseal` vouched for a copy that was only in memory** (bug 262). I met it by accident: an episode moved two folders across file systems, the power failed soon after, and I first blamed the checker for not syncing.
   But the manual says just that: copy, reseal, delete the originals. The seal was synced and the copy was not. After a loss of power the files that `up` reads first were empty on all three hosts.
   `reseal` now syncs the file system before it seals. One `syncfs` covers the files outside the log servers' folders too, which a sync of each sealed file would not. The episode `moved_folders` fails without it and holds with it.
3. **One lost disk beside one restart could stop a set for good, and silently.** Seed 3310082 of `--hosts`, at 7f767e3e. Two servers had begun a branch on a stale answer, and each took it back from the other after giving it up. Fixed in 202715d7.
4. **`recover` gave wrong advice** where the folders know of a staged revision that shows less: it refused the network in force, and named that same revision as the one to use. Seed 3410082 of `--hosts`, at da3d48ce.

Two checkers lagged behind the contract. `races.py` did not expect a `history` in a write's answer. The episode `swapped_folders` with `--disks` copies two folders, so the cluster rightly waited; it now reseals them.

## Not checked

Latency, the feeds, upgrades under load, and the probe. Mistakes with folders have [a check of their own](an-operators-mistakes.md).
