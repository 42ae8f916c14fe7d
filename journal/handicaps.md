# Handicaps, and a gate that waits for no disk

## The problem
Three of four changes were refused, each for one unsteady test. With 1,200 cases on real processes, one failure in a thousand does that. Repeating a test does not
find it: a bad one failed 0 of 40 plain runs, and 16 of 20 with cuts 700 ms apart.

## Forcing the slack
1. **Random pauses by ptrace.** They broke 1 of 80 runs of tests that were known to be bad. Not taken.
2. **Switches in the product.** Not built: they would ship.
3. **One library for `LD_PRELOAD`.** Taken. It adds `--pace`, lowers the limit on files, and delays `epoll_wait` and syncs by a clock that all processes share. So it needs nothing of a launcher.

Each case outside the slow tier ran once under each, on 0.7.0, about 40 at a time on eight busy cores. By then `write` had a producer and awaited its cut. Failures for a full disk are not counted.

| handicap | cases | failed | the cause, and what was done |
|---|---|---|---|
| none | 1,247 | 4 | They write while no cut can be taken, and now use `append`. |
| `late-cuts` | 1,247 | 3 | One took a query's first cut to precede the next write's, and now waits for it. Two exclude it: one takes 400 cuts, and one needs cuts of few writes. |
| `late-replica` | 1,247 | 4 | A slow gateway sent two watches away, so `events` now resumes those. It probably redirected a write to a paused one, so that attempt is now short. One excludes it. |
| the same, for files that read watches, afterwards | 199 | 2 | One watch was resumed only after its query's deletion, and has more slack now. `test_a_backlog_is_not_taken_in_one_task` saw no diff, for no known reason. |
| `new-leader` | about 1,240 | 5 | One is bug 615, below. One hangs a disk, and excludes it. One awaited a cut during a partition, and now does not. Two did not fail again, in 52 runs and in 3, and have no known cause. |
| `slow-syncs` | 1,247 | 1 | It sets the time of a sync itself, and excludes it. |
| `few-files` | 1,247 | 0 | |

Two faults of the product showed, and are not fixed here.

- **Bug 615.** An evaluator removes a deleted query at once, and not at the deletion's cut. A copy that is behind then judges earlier cuts without it. Texts that were free are charged, and it ends for good a query that its twin has passed. [It has been fixed since](bugs/bug-615-a-deletion-changed-an-earlier-verdict.md).
- In the test in which two followers cannot reach each other, no cut came for 60 s under `new-leader`. That was seen once, and [the test's filter](breaking-the-fixes-of-0.8.md#the-later-fixes) can do that.

The standby's reader that once ended silently under random pauses did not do so in 58 further runs, with pauses and changing leaders. Its loop can end only by an exception or a signal. A guess: the reader before it gives up its
lease of an hour by one attempt, and if that fails the next one stands by in silence.

The slow tier, and the tests in Rust and TypeScript, have not been run under handicaps.

## The stages
Tests waited for all builds, as a disk that stalls for 3 s closes their streams. Their files are now in memory, so only those of disks still wait. The 1,247 cases take 2,800 s of CPU and 11,500 s in all, so 48 run at a time.
They are mixed by a hash, as those of one subject need the CPU together. Linux shares the CPU among sessions first, so each test and each stage has its own, and background stages lower their session's priority.

The default build is no longer built apart, which took 1,200 s of CPU. Clippy checks it with the features that users get, and the probe runs on the one binary.
`cramped` is still a second build. As a setting it would turn about a hundred constants in eleven crates into variables, some of them in inner loops.
