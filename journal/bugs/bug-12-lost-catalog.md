# Bug 12: Deleting a damaged catalog stopped the cluster for good

**Found by.** The review of 0.2.0.

## How it showed
`up` said to delete a damaged `DIR/catalog`. If a source had been added, no log server started after that.

## The cause
A log server refused the records of a source that its catalog lacked, and so nobody could serve the catalog that had it. A host that had joined, or
was restored, could not work out even its cluster's digest without that file.

## The fix
A log server parks such records under their source's name, and replays them when a catalog has it again. `up` takes the catalog from a label. A joined or
restored host without a log server notes its cluster's digest in `cluster.json`, and starts nothing until another host has sent the catalog.

## What it cost
Such a host, if it has lost its catalog, waits for the others. `cluster.json` has one more optional field.

## The test
`a_source_that_the_catalog_lacks_keeps_its_writes` in `crates/log/tests/logs/parking.rs`, and two tests in `crates/cli/tests/cluster/folders.rs`.
