# Bug 9: `up` took another host's folder

**Found by.** The review of 0.2.0.

## How it showed
After one `apply`, three hosts were given one another's volumes. All started with empty logs, and acknowledged position 1 again.

## The cause
`up` compared the folder with the flags only at version 0 of the catalog, and then overwrote the folder's host.

## The fix
`up` refuses a data folder of another host at any version. Each log server's folder also has a label with its name, host and cluster, so one that is moved by
itself is refused too, by `up` and by the server at each start. Until a cluster is changed, a host may still take another name if it keeps its log servers.

## What it cost
A log server syncs one more small file at each start and each catalog. No format changes: an earlier version ignores the label.

## The test
`the_folder_of_another_host_is_refused_after_a_change_too`, in `crates/cli/tests/cluster/folders.rs`.
