# An audit that can judge 200 million facts, and waits of a few milliseconds

## Short waits were overstated

**The problem.** A diff is timed from the oldest write that is new in its cut. The audit knows a cut's positions only if some stream shows them. Its clocks asked for progress every 20 ms, and a small cluster
takes a cut every 5 to 8 ms. So a quarter of the diffs were charged with a write of an earlier cut: a p99 of 20.6 ms, against 12.8 without those diffs.

| option | verdict |
|---|---|
| leave out the diffs whose previous cut was not seen | no: cuts are missed most when clocks are stuck behind a storm, so it would understate |
| guess the cut of a write from its acknowledgement's time | no: nothing promises that order |
| a query of the audit's own that changes with every write | no: it would hold every fact once more, and change what is measured |
| have the cluster say each transaction's cut | exact, and planned for the interface. But 0.5.0 cannot, and builds must be compared under one audit |
| several clocks with different periods | **chosen** |

Twelve clocks, of 10 to 21 ms, leave 4.3% of the diffs in doubt, in one run of the reference workload at scale 0.02 on 0.5.0, at 117 cuts a second. Those are still charged with the oldest write that may be theirs. The report gives their
share, and the spread under the most favourable reading too: there the p99 was 40.6 ms by both, and the median 20.5 against 20.0. When cuts come every millisecond or two the clocks will miss most, and the bracket will widen. Then
the transactions' cuts should be read from the log.

## Size

| it did | it does |
|---|---|
| parsed every query in one process | parses each shape once, with its constants blanked, on all cores |
| counted writers by traffic | by traffic and by the bytes of the load |
| kept the parsed load in memory, in the writers and again in the judge | keeps each line's offset, and sends a line of inserts as it is |
| had clingo evaluate every fact | has it evaluate those of a sample of tenants |

**The sample.** Facts do not name their tenant: a disk belongs to a project, and that to a tenant. Three ways to find a tenant's facts were weighed.

- *Magic sets* in clingo still load every fact, which is most of the cost.
- *Leaving out sources* that never mention a sampled tenant is sound for any rules. But a large tenant is in every region, and one program reads all regions.
- *The generator says* which names belong to whom, in `owners/`. **Chosen.** If it is wrong, the oracle lacks facts and the audit fails; it cannot pass a wrong answer of a sampled tenant, other than one that equals the answer without those facts.

A plain random sample would hold only small tenants, so one is drawn from each class of size in turn, the largest first. Every other check still sees every event of every tenant.

## Estate at scale 1: one run

This is **one run**, of 84f8e17d, on a virtual machine with 32 cores (AMD EPYC) and 128 GiB. 0.5.0 was not run on it, nor was scale 5.

    bench/run --bin target/release/cutwater --no-peer --generator estate --scale 1 --storm --batch 1000 --seconds 60 --seed 581740

**The audit carries the workload, and the cluster fails it on latency.** The whole command took 253 s, with the making of the workload. The oracle judged one cut, the final one, for its default sample, and all 8,226 answers were right.
The sample's numbers of tenants and facts were not kept. The only broken check was `latency`: the p99 of all 49,122 diffs was 2,440 ms, where 2,000 are promised. The storm reaches 95% of the tenants, so it and its undoing make most of a minute's diffs.

| | |
|---|---|
| the audit's phases, s | up 2.5, load 63.7, register 10.2, snapshots 2.6, traffic 60.1, settle 2.7, read back 21.1, oracle 30.1 |
| a second | 1,449 transactions, 5,018 changes, 819 diffs, 54.6 cuts |
| acknowledgements, ms | p50 6, p99 198, max 655; no 503 |
| diffs outside storms, ms | p50 31.1, p99 53.2, max 108 |
| all diffs, ms | p50 1,560, **p99 2,440**, max 2,480 |
| during the storm, ms | p50 2,130, p99 2,470, its last diff 2,480 |
| during its undoing, ms | p50 1,530, p99 1,900, its last diff 1,910 |
| cores | 7.8: gateways 2.11, log servers 1.18, programs 2.78, query evaluators 1.73 |
| the audit's driver, cores | 3.55, and 0.22 in its busiest process |
| peak memory, MiB | 43,308; at their own peaks, gateways 891, log servers 20,987, programs 13,899, query evaluators 9,192 |

The log servers take about half of the memory, for a load of 2.7 GB of JSON. Why was not looked into.
