# Checks side by side, each in its own namespaces

## The problem
CI took 27 to 47 minutes on 32 cores, as it ran one check after another. It refused two changes in a row, each for one brittle test. In one, a client that an earlier test had left open
called the port of the next test's cluster, and became the first line of its audit log.

## Isolating a test
1. **Blocks of ports, and a fixture that finds open clients through the garbage collector.** That was there. It knew the client's private fields, and nothing of leftover processes or mounts.
2. **`unshare` within pytest's process.** A thread that is left over keeps its old network, but a process cannot enter a new namespace of process ids, so leftover processes stay. Not built.
3. **A fork for each test, into new namespaces of all three kinds.** Taken. When its init ends, the kernel ends all else. No check for leftover threads is then needed. The reports come back as xdist serialises them.

It showed two hidden uses of the network: six scripts ran `npm ci`, and the tutorial runs `pip install`. Now the client is built, and the wheels are fetched, beforehand.

## The stages
`scripts/test` is a table of stages and what each needs. `make -j` would do the ordering, but not the times, the logs or the arguments for one stage. Cargo locks its folder, so nextest gets a list of the binaries, and runs while
clippy holds the lock. What only computes runs at `nice 19`.

One run in a fresh clone with empty caches, at 97afed7c. Other work kept the load between 50 and 350, and left it 8 of the 32 cores on average:

| stage | CPU, s | took, s |
|---|---|---|
| the build, with Kafka | 2,365 | 374 |
| `cramped`, with its build | 2,013 | 1,283 |
| simulation and random tests | 1,456 | 814 |
| Python, 459 tests | 1,415 | 282 |
| the default build | 1,188 | 833 |
| the broker's build | 592 | 1,225 |
| other tests in Rust, 621 | 524 | 171 |
| clippy | 422 | 535 |
| all | 10,340 | 1,287 |

Only a broken link in a document failed. An earlier run, with the main build's dependencies and the broker at hand, took 589 s at a load of about 120. No run on an idle machine was timed for this entry. The CPU alone comes to 5.4 minutes on 32 cores,
and to 86 on two. The longest single test is the cross-check of the dataflow, with over 130 s of CPU.

**A wrong guess** was that `nice` protects whatever has deadlines. Linux shares the CPU among sessions first, and each `cutwater up` of a test has its own. So the audit's 300 nodes got 0.9 cores beside 32 small clusters, a revision took 25 s,
and the run was inconclusive. The audit now starts after those tests. It passed so at a higher load.

**The broker** tansu is not on conda-forge. It is built once for a machine, and no longer for each checkout.

## Seeds
The simulation had one generator, so one more message changed all later faults. Now each link, machine and role has its own, and so has the test. A new message still moves its receiver's steps, so timing shifts, but the faults that are drawn do not.

Rather than guess which tests rest on a schedule, `CUTWATER_SCHEDULE` changes it. The tests of stories were run under six. One failed, and that was [a bug](bugs/bug-253-a-hung-disk-spoils-elections.md). The four `known_issue_…` stories, which had been suspected,
failed as they should under each of 30, with small buffers too, and were left alone. The two tests that named one seed each passed with their fixes taken out. That of bug 246 is now a story; bug 244 keeps only the test of its rule.
The test of explanations asked for 4,000 rows of 128 seeds. It now goes on to further seeds until it has them.
