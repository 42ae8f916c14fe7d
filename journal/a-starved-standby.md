# A starved standby held the floor

`the_floor_rises_after_faults_in_mid_transfer_while_small_writes_make_large_diffs` failed once on a loaded machine: the floor stood for over 120 s.
`status` named the first copy of an evaluator, which had been restarted, and showed its standby only 3 s behind.

## Wrong guesses
- **A slow catch-up after the restart.** A trace of each commit showed the same work at both copies, to the unit.
- **A regression by the deferrals.** The low priority of a standby's jobs, 13, is that of 0.7.0. That version was not run again.

`status` had misled. A standby's `lag_ms` is that of its streams, and a holder of the floor that is `waiting` for a program is left out while there is any other.

## The cause
The test's large tenant takes most of a core at each copy. Held to two busy cores, the first copy had it at cut 3,647 when the standby had it at 1,219, and the floor followed the standby.
At niceness 13 a thread gets a twentieth of what its rivals do, and nothing ever ended that. So the 12 s that the known limits give a standby did not hold on a host that stays busy, and a failover would have waited for all that it had missed.

## The options

| | |
|---|---|
| Let the floor pass a standby that is far behind. | It then skips, which costs least. But with the usual retention it could be minutes behind without ever holding the floor. Not built. |
| Give only the late tenant's tasks their priority back. | Workers take tasks from one queue, and large deltas are prepared in jobs too. Not built. |
| Go by the late tenants alone. | Built first. In the simulated test the ingest starved as well, so no tenant was late by the ingested cut. |
| **Work like a first copy from 12 s behind the registry, until all has caught up.** | Chosen. |

On two cores of a loaded machine the test failed in 2 of 2 runs before, and passed in 2 of 2 after, in 95 and 109 s.
The price is that one tenant that is too slow for both copies keeps its standby from yielding in a storm. Loads do not count, so that the first copies still have the cores after a restart of all.
A standby program still keeps its low priority. It was not seen to stay behind.

## The runaway's test
`a_runaway_is_ended_and_stays_so_through_faults_while_a_large_query_goes_on` had timed out at a load of 200. Nothing was stuck: ten million rounds of one row each take 15 CPU seconds in a debug build, on one thread, with a flat profile.
So it fails whenever that thread gets less than an eighth of a core, as it did on one shared core.

Linux shares the CPU among sessions first. Each test in Python has its own, and so has its cluster, while all tests in Rust shared one. Now the cluster of each trial has its own too. That alone would have hidden the starved standby, which therefore has a simulated test of its own.
A session for each whole test, in `scripts/isolated`, was tried: an interrupt then no longer reached the test.
