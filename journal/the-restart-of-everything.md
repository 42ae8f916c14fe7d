# The restart of everything

## The problem

[At the full size](where-the-time-goes.md#the-second-table) the programs were back from their images 13 s after a kill of all hosts, and only then did the evaluators start. The longest diff took 45 s and more.
The first guess was that evaluators need images too.

## What a profile showed

It is of `estate` at an eighth of its size on four cores of a busy machine, with each kind of node's CPU for every half second. So its order of events and its CPU seconds count, and not its waits.

| phase | CPU s | what the next one waited for |
|---|---|---|
| programs read their images | 4 | 1.2 s of that was each program reading the whole executable, for the digest of its build |
| logs load and replay | 7 | Over half was the replay of the load's last entries. Only four logs replay at once, and a source that finished always gave its thread to the next source, so the registry came last. |
| programs catch up, level by level, and serve their views | 10 | |
| evaluators load | 8 | |

The phases ran one after another. **An evaluator starts at the cut of its manifest, which is a few seconds old. But a stream wrote its last cuts only when a block was full or the floor rose, once a minute.**
So no stream had that cut on its disk, and each view came only when its programs, and all before them, had come back and caught up. A program's restore waited for its inputs in the same way, for what its tail lacked.

The evaluators' own profile is flat: no function has 5%. The allocator, the planner, interning and inserting share it.

## The options

| option | |
|---|---|
| **write each stream's last cuts every 0.75 s,** and the tail's with them | chosen. It needs no new rule, as a stream may be written at any time. Small programs of a small network do not, nor do logs that no evaluator reads. |
| write every cut | Then no reader is ever ahead of its input's disk. But it is a system call for each of thousands of cuts a second, and blocks would not compress. |
| have evaluators ask for a write with each checkpoint | It costs more messages than the timer costs writes. |
| start at an earlier cut than the manifest's or the stream's | The rules for gaps and limits assume that a copy loads where it had come to. |
| images of the evaluators' views | Not built. They would spare only the interning and the inserting, and the queries would still be compiled and evaluated. |

## The other changes

- The cut log and the registry replay whatever the sources do.
- A source takes a checkpoint once 1 MiB of entries has been followed by two quiet seconds. Steady traffic has no more checkpoints than before.
- A source's rows are read and hashed by up to eight threads, which then fill the parts of the index. Only rows whose 36 bits of hash collide are compared.
- The build's digest is of the executable's first 64 KiB if those have the linker's build id.
- A revision reads its predecessor's image in place if that is on its host. Copying it had taken 2.3 s of 7.2.

With all but the registry's own writes, the same profile had all 110 programs go on from their images within 0.15 s of the cut log's first leader, and the evaluators start with them.
**The changes were timed together,** and not each by itself.

## Figures

One machine of 32 cores ran four benchmarks at once, each on cores of its own, and its host withheld about one core. There was time for two runs in turn of `auction`, and one of the others.

| `bench/restarts auction`, ten million facts, eight cores | before | after | the aim |
|---|---|---|---|
| both copies are killed | 0.47, 0.66 s | 0.66, 0.58 | 2 |
| everything is killed | 2.05, 2.65 | 2.18, 1.68 | 5 |
| one more rule | 5.80, 6.08 | **3.67, 3.63** | 3, missed |

So the restart of one large source had met its aim before, on a machine that was not crowded. The threads show no gain beyond the spread there.

| after, one run | `chain`, ten million facts, eight cores | `churn`, 90 million changes, four cores |
|---|---|---|
| both copies of the last program are killed | 1.44 s | 0.74 s |
| everything is killed | **12.6**, missed | 1.95 |
| a copy moves | 3.0 | 1.34, of which the tool waits 1.2 |
| one more rule in the first of three programs | **21.7**, missed | |

`chain` passes every row into one tenant's view. Its evaluators took 10 CPU seconds each at the restart, so that is where images of views would pay. Its revision passes all rows through three new programs and the evaluators' difference.

**`estate` at scale 1, all killed, misses its 6 s.** Each run had the machine to itself, but the host withheld so much, and so unevenly, that they do not measure a gain.

| | before | before, another machine | after |
|---|---|---|---|
| the longest diff | 18.6 s | 25.4 | 13.0 |
| CPU seconds that the host withheld in the whole run | 640 | 1,064 | 164 |
| from the kill until cuts are heard | 7.5 s | 10 | 4.6 |
| CPU seconds of programs and evaluators in 20 s | 216 | 229 | 190 |
| copies that had an image | 512 | 511 | 322 |

A run of the new build on the other machine was stopped after 200 s without a result, with 2,480 CPU seconds withheld. Why fewer copies had an image was not traced. That run's load had ended sooner before the kill.

In the new run the evaluators started 2.5 s after cuts were heard, and did most of their work in the four seconds after the programs'. **So the two still overlap less than was meant.** A program that has no image loads from its sources, whose streams are not written ahead.

**The cost in calm traffic is still not measured.** Three runs of the reference on twelve cores, beside the benchmarks above, had medians of 122 and 470 ms without images and 692 with them, and took 7.1, 6.7 and 6.4 cores.
The run with images failed a check. Its p99 of 2.09 s is beyond the promised 2, and its report was not kept.
