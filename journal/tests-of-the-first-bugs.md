# Which test holds each of bugs 1 to 110

**The problem.** The 133 reproductions of bugs 1 to 110 are not in the repository, so CI cannot run them. Which of them show
something that no test here does?

**The method.** A script looked up each test that a bug's entry names, and each marker `bug(N)`. It tells that a test is still there,
not that it is as strict as the reproduction: most were not read again. Whole names missed a quarter, as entries shorten them; prefixes
find them.

**What it found.** Bug 107's test had gone in 4830c9de, with nothing in its place. Bug 6 had lost one of its stories. Every other bug
that still applies had a test. Taking in all 133 would mostly repeat those, some for minutes. So only these came in: bug 107, the
losses of bugs 6, 7, 8 and 10, and short ones that had no test on real processes.

| new, in `tests/system` | bugs |
|---|---|
| `hosts/test_drain_and_a_lost_disk.py`, `test_leftovers.py`, `test_replaced_host_returns.py` | 6; 7, 8; 10 |
| `disks/test_damaged_files.py` | 3 (the bad sector), 12 |
| `files/test_stray_quote.py` | 34 |
| `workers/test_moved_range.py` | 45 |
| `cursors/test_floor_goes_on.py`, `test_acknowledged.py` | 46, 50; 86, 87, 107 |
| `clients/test_holds_end.py` | 58 (the last `seq`, and parts that overlap) |
| `gateways/test_expired_tokens.py` | 75 |
| `quotas/test_lowered_quota.py`, `test_what_is_charged.py` | 81; 89, 90, 95 |

All 25 cases pass. With 0.2.0, 24 fail; the other is bug 45's control, with one worker.

| the others | where one of their tests is |
|---|---|
| 2, 5, 11, 43, 63, 79, 80, 83, 84, 92 | `tests/system`, by `--bug N` |
| 20 to 27, 39 to 41 | `tests/test_postgres_continuity.py` |
| 16, 31, 32, 42; 33, 35 to 37; 38 | `tests/test_doubt.py`; `test_loading.py`; `test_client.py` |
| 28, 29 | `crates/cli/tests/kafka.rs` |
| 4, 9, 17 to 19, 51, 61, 64, 66, 67, 74, 76, 93, 97 to 99, 103, 106, 110 | `crates/cli/tests/cluster` |
| 1, 49, 56, 57, 59, 60, 104 | `crates/log/tests/logs` |
| 47, 55, 65, 85, 101 | `crates/sim/src` |
| 69 to 71, 82, 94, 108 | `crates/engine/tests` |
| 48, 72, 78, 91 | `crates/query/tests/query` |
| 62, 73, 77, 96, 105, 109 | `crates/gateway` |
| 44; 54; 68; 102 | `crates/dataflow`; `stream`; `program`; `topology` |

**Left out.** The reproductions of 13, 14, 15, 30, 52, 53, 88 and 100, and those of 17 and 54, need `trust-disk`, folders that are put
back in place, old formats or retries that are known by their equal rows. All of that has been replaced.
What can still happen of them has a test, by the tests' names:

| bug | what is left of it | test |
|---|---|---|
| 13 | A log server has a source that its catalog lacks. | `log/tests/logs/parking.rs` |
| 30 | An equal write is taken for a retry. | `tests/system/clients/test_retries.py` |
| 54 | A reader begins at a replica that was left behind. | `stream/src/inlet.rs`, `sim/src/cut_off.rs` |
| 100 | A host that holds the format is silent. | `control/src/upgrade.rs` |
| 53, 88 | Nothing: both began with `trust-disk`. | |

**Not done.** For the last six rows of the table, no test was found that runs the reproduction on real processes. That matters most
where it measures a process's memory or files, or fills a real disk: 1, 44, 48, 49, 56, 57, 60, 69 to 73 and 94. Where a bug has
several reproductions, one test counted for all of them.
