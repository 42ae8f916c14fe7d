# Bug 13: Logs from before a source was added never started again

**Found by.** The review of 0.2.0.

## How it showed
The log servers' folders were put back from a copy that was older than an `apply` which added a source. The servers then died at every start.

## The cause
They first ran by the host's later catalog, and voted in the new source's log. The catalog then went back, and those votes were refused.

## The fix
The votes are parked, as in [bug 12](bug-12-lost-catalog.md). They are kept under the source's name, so another source that later gets its id does not inherit them.

## What it cost
A small file stays in the folder.

## The test
`log_folders_from_before_a_source_was_added_start_again` in `crates/cli/tests/cluster/folders.rs`, and `crates/log/tests/logs/parking.rs`.
