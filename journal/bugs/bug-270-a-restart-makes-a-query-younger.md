# Bug 270: a restart made a query younger than its cursors

**How it showed.** The hunt's record, with a quota `history` of 8 KiB: after both evaluators had started from their manifests, acknowledged cursors got `410`, "the cursor is older than the query". No release had it.

**The cause.** A manifest left out a query whose diffs had been trimmed beyond its cut, as there were none to keep. But it also says when each query began. The query came back as if registered at that cut.
The simulation's `--trimming` had not met it in over a hundred seeds.

**The fix.** A manifest has every live query that was registered by its cut. How far back its history goes is capped at that cut, since all later diffs are made again.

**The test.** `a_cursor_outlasts_a_restart_though_diffs_beyond_the_manifest_have_been_trimmed`.
