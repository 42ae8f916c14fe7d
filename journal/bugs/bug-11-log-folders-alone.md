# Bug 11: The log servers' folders alone lost writes

**Found by.** The review of 0.2.0.

## How it showed
A cluster had gained a source by `apply`. Only its log servers' folders were kept, and all three replicas dropped the last writes.

## The cause
A fresh `up` numbers the sources by their names. The write-ahead log has only ids, so its records went to the wrong logs, did not fit, and were dropped.

## The fix
The label in each log server's folder has copies of `cluster.json` and the catalog, which `up` puts back. For folders of an earlier version it reads the catalog
from the registry's files, and refuses if there are none and the ids are in doubt. The folder also has its own table of ids and names, so records reach their
source's log by any catalog. Records that follow a lost entry are now reported in the log.

## What it cost
Two more small files in each folder. Adding a source waits for one more fsync. No format changes.

## The test
`the_log_servers_folders_are_enough_after_a_source_was_added` in `crates/cli/tests/cluster/folders.rs`, and `crates/log/tests/logs/parking.rs`.
