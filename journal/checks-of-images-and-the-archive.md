# Checks of images, the archive and scoped clears

A model that had written none of these features held the product to [its promises](../tests/promises.md) while they landed. **No acknowledged write was lost, and no event or read had a wrong row.**
It found one wrong preview, [bug 761](bugs/bug-761-a-preview-while-the-floor-passed.md), and [a standby that starved](a-starved-standby.md), bug 760.

## The method

The new hunt `accounts.py` has all the new features meet in one cluster under faults, with one model: scoped clears in parts, tenants' writes and trespasses, JSON, 16 logs that fall asleep, positions that have moved,
a program whose standby restarts from an image or from its twin's files, revisions that adopt tables, and two archivers. In the end all hosts are deleted. `changes` must then print exactly the diffs that the readers had, and two restores must equal the model.
With a write left out of the model, 137 of 598 answers differed.

It counts its evidence, and that paid at once: with six sources no event left a position out, since that begins at 17.

The builds had debug assertions, and the machine's load was 50 to 320 on 32 cores. So no time was judged: in the audit a diff took up to 91 s, with the whole cluster on 1.2 cores.

## The runs

| build | checkers |
|---|---|
| with JSON, and the fix of 761 | hunt, resumes, consumers, reads, races, previews, accounts |
| 8003d4e0: images | record, changes, partial, undo, workers, edges, accounts; the audit with `--faults all,corrupt --hosts 3` and seed 9201 |
| throttles and sleeping logs | hunt, record `--disks`, sources, strains `overload`, mistakes, reads, accounts |
| ce04d2c1: the archive | 100 new seeds of each of eight kinds of the simulation |
| df2941ec: adoption, fetches, and questions to the archive | changes, resumes, record, consumers, hunt `--bulk`, undo, partial |
| the branches of scoped clears, of the archive, of moving logs and of late indexes | accounts; rules for the last |
| **a release build after the last change of behaviour** | accounts with all its words, twice; changes, record, record `--disks`, hunt, resumes, consumers, reads, partial, mistakes, undo, races, workers, previews, rules, strains `overload`; the audit with all faults on three hosts, with seeds 9502 to 9504 |

All 20 runs on the last build passed. They shared six cores of a busy machine, and the audits' p99 under faults was 28 s, 29 s and, with two revisions, 74 s.
No new seeds of the simulation ran on that build, nor did the hunts of feeds and sinks. The new planted bugs were not run as part of this check.

## Where a checker was wrong

| checker | what it did | the change |
|---|---|---|
| `record.py` | It sent `acked&replay=false` as its `Last-Event-ID`. The review of that line had missed it. | The parameter goes into the address. |
| `changes.py` | It took any `error` event for a fault. A gateway that lacks a revision for 5 s ends its streams with `unavailable`, and the clients resume. | It accepts that code with that detail, and the manual says to resume. Someone else has read this. |
| `previews.py` | A preview that left every query undecided would have passed. | A tenant with an undecided query must have one that waits. |
| `accounts.py` | It looked for a reader's snapshot among the archive's diffs. | It compares from the next cut on. |

## The tests that others changed

| verdict | tests |
|---|---|
| as strict, or stricter | The gaps in a sink's table. `replay=false` in the checkers. A simulated watch whose gateway moves. The archive's drill. The rule U10 of `resumes.py`, as every cut up to a released diff's end has been had or released. |
| weaker, and then mended | Two tests of throttles still looked only for a refusal, or at a metric. They now check that no write is delayed without an overload, and that a backlog shrinks. |
| as strict on the division of work | The test of a join on threads now goes by the engine's own count, and not by CPU time. |

`test_a_deletion_changes_no_earlier_verdict.py` passed under all handicaps, and the planted bug `waiting-for-a-copy-that-was-once-busy` was caught.
