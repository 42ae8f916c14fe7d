# Bug 454: a roll call under an old catalog passed over a source

**Found by** a reading of the roll call.

**How it showed.** A source's hosts had not saved the catalog that added it. Their volumes were reverted, and their servers finished the roll call before the catalog came. Position 2 was confirmed again, though cuts had named it.

**The cause.** A server parks the log of a source that its catalog lacks, and does not say where it ends. The roll call took a parked log to have any entry, and skipped the confirmed writes of an unknown one. Nothing checked either later.

**The fix.** A server without the cut log waits until all replicas of each log that is named to it have opened that log.
The cut log's servers cannot wait so, as they may have to go on before any host gets the catalog. Their sources go back only with the cut log, which the hosts' cuts show.

**The cost.** After two of a source's servers have restarted, a host of theirs whose catalog lacks a source holds up the set until it has heard from the registry.

**A wrong guess.** At first every mate had to have every named log. The logs' simulation has sets that overlap, and five of its tests never got past the start.

**The test.** `test_a_source_is_checked_though_its_hosts_start_with_a_catalog_that_lacks_it` in `tests/system/history/test_writes_that_no_cut_names.py` failed before the fix.
