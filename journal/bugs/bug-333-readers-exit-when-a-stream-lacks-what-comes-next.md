# Bug 333: readers exited when a stream lacked what comes next

**Who found it.** Three independent tests under faults, with short retentions. It cost restarts, and no answer.

| why a reader exited | the fix |
|---|---|
| One copy of its input lacks the next cut, or has other gaps, though another copy could serve it. | It turns to the other copies, and gives up only when one refuses it twice at the same cut. That takes a round of dials, or up to 10 s if a copy is silent. |
| A gap has begun at a cut that it has read. | See bugs [395](bug-395-a-failure-below-the-floor-began-a-gap.md), [398](bug-398-a-moved-copy-served-the-cuts-of-a-gap.md) and [288](bug-288-a-rebuilt-worker-has-an-earlier-gap.md). Bug 80 is left. |
| It has stood still for longer than the retention, and no copy has the next cut. | It logs a warning, and loads again in the same process. |

**The last case.** The diffs that it needs exist nowhere, so it must drop what it has derived and load a snapshot. To keep them for a silent reader would let one paused process fill its inputs' disks. So the fix saves the exit, and none of the load.

A program starts again as it does after a failure of its own, and serves its stream meanwhile. It asks for a new notice, so that it replays the missed cuts with the margins of a restart.

An evaluator closes its links, waits for its jobs, which may write to its folder, and builds itself anew (`query/src/reload.rs`). A job cannot be stopped, so it still exits if one runs on for 5 s. It also does if it is behind
within a second of its start, so that the supervisor paces such a loop.

**The cost.** An evaluator's load may begin up to 5 s later than after an exit.

**The tests.** `a_reader_stops_only_if_no_copy_has_what_comes_next`, in `stream/src/inlet/tests.rs`. In `tests/system/hosts`, `test_readers_behind_the_retention.py` and the slow `test_paused_evaluator.py`. All were seen to fail before their fixes.
