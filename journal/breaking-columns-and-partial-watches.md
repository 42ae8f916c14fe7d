# Trying to break added columns, partial watches and the last fixes

A model that had written none of the code made these runs, with throwaway drivers on `tests/harness`, debug builds from 7f2135f5 on, and a machine with a load of 60 to 160. Most runs took one or two minutes, so a rare race could have passed.

**The main driver** has three sources, three programs with workers, three tenants and the operator. Each reads a watch and two subscriptions, and the operator four partial streams too. It holds every event to a model, lists every cut so that a missing diff shows,
and at a long retention reads every stream again after a crash. Its words add kills, pauses and lost disks; revisions; overflows of single tenants; queries that fail; added columns; a retention of 4 s; and small quotas.

All three bugs needed two or three of those words at once. Each feature had held by itself, in its author's simulation too.

| bug | what met |
|---|---|
| [286](bugs/bug-286-a-view-is-opened-too-late.md), wrong answers | an added column, its rollback, and an evaluator's restart |
| [287](bugs/bug-287-a-failure-within-a-tenants-gap.md), missing diffs | a failing query, a tenant's gap, and a replay |
| [288](bugs/bug-288-a-rebuilt-worker-has-an-earlier-gap.md), restarts | workers, a tenant's gap, and a lost disk |

| what held | tried |
|---|---|
| `previous` | Idle and resumed producers whose last write stands, through upgrades from formats 5 and 9, kills, two restores, `recover`, and a source that is removed and added. Ten malformed or foreign values. |
| the language | 39 rules with overflows, negated ranges and `now()`, as queries and by `ask` |
| files | 111 variants of CSV, facts, JSON, rules and a network file, as people save them. None was misread. An empty network file is "sound". |
| added columns | Bad defaults, a relation without columns, a view whose audience changes with its width, folders of formats 5 and 9, and 15 files that lack a column. A header that misspells the added column gets only a warning. |
| `partial=ok` | 35 queries that do or do not keep tenants apart; held diffs; a source that is added during the wait; small quotas. After a restore within the gap the stream waits, and says why. |
| large changes | Writes of up to 160,000 rows of mixed widths, through 255 queries with shared keys and a public view, under kills: 6.6 million rows of diffs. |
| pairs, after the fix of bug 278 | 47 cases of thirds that return, pause or flap, partitions, moves and old disks |
| the hunts | `hunt.py --pipelines --relays` 410021, and `record.py --changes --big --failures --workers 2` 410022: 832 faults and 291,000 events |

## Not explained

On 039b1428, at a load above 200, one run stood still for over three minutes: writes timed out, and an answer `at_least` the last positions got `503`. Queries were still registered, and a revision came into force.
The driver lets producers that hold their sources follow one another's held positions, and gave each attempt 5 s, so it could never have seen the `409` that ends such a deadlock after 30 s. That fits, but its logs are gone, so it was not shown.
The same seed, with longer attempts, did not stall, which shows nothing either way.

In another run there, with a retention of 4 s and hosts that restarted, an evaluator exited once with "the floor has passed the start of a view". Every event was right.
