# The two evaluators beside the rules by hand

> **Partly replaced.** Only the delta rules are left, as [the second engine was removed](workers-in-parts.md).

    cargo build --release -p cutwater-bench
    target/release/cutwater-bench WORKLOAD [--engine delta|dataflow] [--cuts-per-second 10] [--counts] [--no-queries]
    peer WORKLOAD --split --tick-ms 100 --counts          # bench/peer

The reference workload (`--scale 1 --seconds 20 --storm`), 400 programs, ten cuts a second. The machine was busy, so the three
ran at the same time on one core, and all are slower than they would be alone: read the ratios. One run, in CPU time. Our
figures include interning the input and encoding the output, and the peer's do not. The peer's allocator uses huge pages, and
ours does not.

| | cores | of which steady | storm, s | along its longest path | load, s | peak MiB |
|---|---|---|---|---|---|---|
| by hand (`peer --split`) | 2.95 | | | | 9.6 | 1,993 |
| differential dataflow | 3.51 | 2.31 | 12.5 | 8.1 | 17.7 | 2,872 |
| delta rules | 1.21 | 0.55 | 7.3 | 4.5 | 7.0 | 1,761 |

All three end with the same counts for the 580 outputs that have rows. The dataflow takes 1.19 times the peer's CPU and 1.44
times its memory, where 1.5 and 3 are allowed. A storm is where it is furthest from the peer: with only 4 s of traffic around
one, the builds along the way took 1.2 times the CPU in the one run on a shared core, and 1.4 to 2.5 times on separate cores.

In another run the 30,000 queries took 0.22 cores (0.14 steady) beside the dataflow's 3.55.

**What we had wrong.** The first design gives programs to differential dataflow for the sake of storms, because the spike's delta
rules took three times as long over one. The product's delta rules do not. They were ahead in the storm in every run, by 1.2
and 1.7 times in the two on a shared core, and take a quarter of the CPU in steady traffic. Other shapes (single runs, separate
cores):

| | dataflow | delta rules |
|---|---|---|
| reach along a chain of 50,000 | 1.39 s | 0.04 s |
| then a shortcut at its head | 1.49 s | 4 µs |
| non-linear closure of a chain of 500 | 2.67 s | 1.44 s |
| then cutting it in the middle | 1.47 s | 1.13 s |
| closure of a random graph, a million pairs | 1.01 s | 0.60 s |
| then deleting an edge | 5–9 ms | 1–2 ms |
| four aggregates over a group of a million | 0.65 s | 1.62 s |

So on one thread the measurements favour delta rules for programs too. What the dataflow has left is that timely could spread
it over workers, which is not built.
