# A review of the tests that changed from 0.5.0 (dcdf73f5) to f0f0060a

Version 0.6.0 changes the contract: a put-back waits for `recover`, several hosts need `init`, an equal `write` is no retry, and one format is spoken. Some ninety tests went with the old one.
This review is model-made, by a reviewer that wrote none of those changes. It compared the names of all tests before and after with the authors' lists, and then read old and new side by side.

## Without an equal, and now written

| deleted | its author's list said | now |
|---|---|---|
| the script of bug 166: a host with an undone catalog runs on | the roll call's tests replace it | They do not: if all logs' volumes go back, that host has no log server to object. `system/history/test_what_was_undone.py`. The host now refuses the present catalog and must be emptied, so the step with a catalog that cannot be saved is gone |
| the script of bug 213 in which a server has moved again | `test_gone_back.py` | That has no second move, and no higher version of the catalog in the undone history. The same new file. **It failed at 7d46ea3b:** a host of the present history took the undone catalog, and the cluster stopped after its next start. It passes at 84f8e17d, which has 3c67b320 |
| `a_query_that_grew_slowly_outlives_a_new_epoch`, `an_acknowledged_cursor_of_an_earlier_epoch_is_gone…` | left open | The same file, on a real restore |
| `a_source_or_the_registry_that_loses_its_files…`, `a_source_that_is_put_back_to_when_it_was_held…` | the same faults must wait | Neither fault was made. Both are now in the log's `history.rs`, and the cluster does wait |
| `a_reader_within_a_transaction_that_is_lost…` | not listed | In `history.rs`, but **narrower.** See below |

**A page's token does not tell two histories apart.** Written with snapshots of all volumes, that last test failed. Terms no longer come from the clock, so both histories had an entry of term 2 and index 7,
and the reader was given the rest of the other transaction. Only a gateway in the middle of a large transaction holds such a token, and it stops when it hears of undone cuts. So no user was shown to meet this. The test
that was kept has entries of different terms. Later the token got the mark of the last transaction that it has begun (bug 266). That covers the same terms, and a reader between two transactions, and the test has both.

## Still weaker, or without an equal

| what | verdict |
|---|---|
| Five tests of a gateway, evaluator or trial that is left in an ended epoch | Rightly gone, as no epoch ends in a running cluster. But the guards are still there, in the gateway's `role/cuts.rs` and the program's `gap.rs`, with no test and no planted bug. Delete them, or test them |
| `a_gateway_that_has_slept_through_trusting_a_disk…` | Its like is still possible, with snapshots of all volumes. No test pauses a gateway through those and then acknowledges at it |
| An empty replica that hears the undone moves first | Was weaker, as its author said. 4ed3c221 has brought the test back |
| The fence's model | Weaker: restarts are bounded, at three with one move and one with two, and it assumes that later starts get later tenures. That `HearBoth` is needed shows only at three restarts, which is the bound. So a fault that takes four would pass |
| Real processes across a change of format | None, while there is one format. A running 0.5.0 is tried only if `EARLIER_BINARY` is set, which CI does not do |
| The seed of bug 244 | Removed, as it passed without its fix. A unit test is left |
| The script of bug 181 | TypeScript's test covers an answer that is lost, and not an attempt that is still in flight at the next call. That call is now refused in either case |
| The script of bug 215 | It put three newer folders back under hosts with an undone catalog. Its marker is on a test of `recover --choose`, which is another matter |
| `a_start_does_not_wait_for_ever_for_a_source_that_is_down` | One server is down now, where three were. By design: the roll call waits, and that is tested |

## As strict

| old | new | why |
|---|---|---|
| the log's `restores.rs`, and the trusted disks of `recovery.rs`, `identity.rs`, `moves.rs` and `files.rs` | `history.rs` | Each case has no leader, a reason, a refused write, and then the next position with the latest folders. `forget_acknowledgements` has left the checker |
| the scripts of bugs 113, 148, 170, 178, 198, 201, 202 and 219 | `system/restore`, `system/history` | Writes, revisions and backups are refused, rows keep their names, and old cursors get `410`. That no data changes is checked by files' digests only for `recover` and for a forked folder, and elsewhere by going on |
| those of 167, 177 and 197 | `system/hosts` | Each write must get the next position. "No second cluster" is watched for 8 s, which can miss on a slow machine and cannot fail wrongly |
| those of 142, 143, 173, 182 and 207, and the clients' tests of equal writes | `system/clients/test_retries.py`, `doubt.test.ts` | They compare the whole log |
| the simulation's `force_an_epoch` and `restore_some_logs` | `lose_two_folders`, `roll_back_one_set` | Stricter: nothing is taken out of the record, and the excuses for void cursors and unknown revisions are gone. Both return early if a set is not at rest, and a test requires that some seed waits. `restore_the_logs` now skips runs whose catalog has changed |
| the hunt `undo.py` | the same | It requires a wait, and bounds what `recover` may lose |
| the engine's cross-check of sums that overflow | the same | The error must be the reference's, at the same batch |
| `test_overflow.py`, after a restart | first waits for a status of a later cut | The same failure is still required |
| the other scripts of `tests/bugs` | `tests/system` | Those of bugs 2, 179 and 229 were compared, and are faithful. Every number has a marked test, but 125 and 196, which needed older builds, and 181. None was run against an unfixed build, and those of 193 (100 tenants) and 194 (3,000 rounds) failed in their one run, on a loaded machine |

## Planted bugs

These were read, and not run. Six were removed, and 23 added.

| bug | verdict |
|---|---|
| `answering-a-newcomer-without-a-witness`, `trusting-a-sources-disk-within-the-epoch`, `a-catalog-that-goes-back-behind-the-fence` | Justified: the code is gone. The rule that replaces the witness, to hear both mates before taking a tenure, has no planted bug |
| `writing-a-format-that-is-not-in-force` | Justified until there is a second format |
| `confirming-any-epoch`, `trusting-a-trial-of-an-earlier-epoch` | Justified only if their guards go too |
| `honouring-a-cursor-of-an-ended-epoch` | Now caught by a unit test of the cursor's signature. That suffices for this fault, and the tests of restores cover the path |
| `serving-a-stale-answer`, `taking-another-clusters-disk-for-an-old-one` | Scripted tests in place of seeds, which is better |
| those that moved with their crates | The same faults |

## The audit

- **No wait is understated** by [the changes](the-audit-at-scale.md): `all` and `calm` take the same start as before. In 2,000 made-up runs with most cuts hidden, the true wait lay between `at_least` and `all` for each of
  33,388 diffs, of which 18,320 were in doubt. The lower bound assumes that a diff has a timed write in its cut, which one at a revision or at a gap's end need not have.
- **The sample still catches wrong answers.** In a record of estate at scale 0.005, with 23 of 100 tenants judged, a row was added to one snapshot, and then one was removed. Both failed `oracle`, which named the row.
- No check was removed. With a sample, a row that has leaked from a tenant outside it fails `oracle`, and is not named as `isolation`. A tenant that owns no fact is never drawn, nor is the operator.

## The reader of files

Three kinds of file gave wrong rows in silence, and are now refused.

| file | it gave |
|---|---|
| a table from `sqlcmd`, `psql` or Markdown | the dashes under its header, as a row |
| two files with byte order marks, joined | the second header as a row, or a mark within a symbol |
| `Doe, Jo,` under `name,team` | `Doe` and `Jo`, as empty last fields were ignored. 0.5.0 refused it |

These are left. A line that begins with `#` is a row. With `--header`, one column and a header of other names, `a|b` is one symbol. Broken UTF-16 gives U+FFFD, and UTF-16 without a mark gives symbols with NULs and the warning about a first line.

## Later changes

Each was read by a model that had not written it.

| change | verdict |
|---|---|
| The test of unread gap answers first waits for a report. It had assumed that none falls within its 100 ms. | As strict: it only adds a condition, and still fails without the guard. |
| The harness's `open`, without a URL, sends again after a `503` or a refused connection. | As strict on answers, and looser on availability. A test that promises "served at once" must use `send`, as the hunts do. |
| Bug 176's last case expects two restarted servers of a source to wait for the cut log. | As strict under the new contract: nothing is confirmed meanwhile, and the host with the old catalog must still lead afterwards. |
| The test of hosts that have gone back to before a drain also accepts a write without an answer. | As strict: like a `503`, that confirms nothing. |
