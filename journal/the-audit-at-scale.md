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
