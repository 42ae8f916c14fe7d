//! Runs a case of `bench/engines/updates` on differential dataflow. It keeps no copy of its inputs.

#[path = "../../../engines/updates/cases.rs"]
mod cases;

use std::hash::Hash;

use cases::{Case, Engine, Row};
use differential_dataflow::{
    ExchangeData, VecCollection,
    input::{Input, InputSession},
    operators::{
        CountTotal, ThresholdTotal,
        arrange::{Arranged, TraceAgent},
        iterate::Variable,
    },
    trace::implementations::{ValBuilder, ValSpine},
};
use timely::{
    dataflow::{
        ProbeHandle,
        operators::{Inspect, Probe},
    },
    order::Product,
    worker::Worker,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Relation<'s, D> = VecCollection<'s, u32, D, isize>;
type Edges<'s> = Arranged<'s, TraceAgent<ValSpine<i64, i64, u32, isize>>>;

/// The most inputs of a case.
const INPUTS: usize = 5;

struct Peer<'w> {
    worker: &'w mut Worker,
    inputs: Vec<InputSession<u32, Row, isize>>,
    probe: ProbeHandle<u32>,
    time: u32,
    /// Each worker sees all rows, and pushes every so many.
    seen: usize,
}

impl Engine for Peer<'_> {
    fn push(&mut self, input: usize, row: Row, change: i64) {
        self.seen += 1;
        if self.seen % self.worker.peers() == self.worker.index() {
            self.inputs[input].update(row, change as isize);
        }
    }

    fn step(&mut self) {
        self.time += 1;
        for input in &mut self.inputs {
            input.advance_to(self.time);
            input.flush();
        }
        while self.probe.less_than(&self.time) {
            self.worker.step_or_park(None);
        }
    }
}

/// Carries each node's values along the edges. The loop's `distinct` is also the index of its join.
fn spread<'s, V: ExchangeData + Hash>(seeds: Relation<'s, (i64, V)>, edges: Edges<'s>) -> Relation<'s, (i64, V)> {
    let outer = seeds.scope();
    outer.iterative::<u16, _, _>(|inner| {
        let (variable, next) = Variable::new(inner, Product::new(0, 1));
        let known = next.concat(seeds.enter(inner)).reduce_abelian::<_, ValBuilder<_, _, _, _>, ValSpine<_, _, _, _>>(
            "Distinct",
            |_, input, output: &mut Vec<(V, isize)>| output.extend(input.iter().map(|it| (it.0.clone(), 1))),
        );
        variable.set(known.clone().join_core(edges.enter(inner), |_, value, &to| Some((to, value.clone()))));
        known.as_collection(|&node, value| (node, value.clone())).leave(outer)
    })
}

/// Rows of so many columns, each with its time and its change.
type Updates<const N: usize> = Vec<([i64; N], u32, isize)>;

fn output<const N: usize>(rows: Relation<[i64; N]>, number: usize, probe: &ProbeHandle<u32>) {
    let note = move |event: Result<(&_, &Updates<N>), &[u32]>| {
        let Ok((_, rows)) = event else { return };
        let checksums = rows.iter().map(|&(row, _, change)| cases::checksum(number, row, change as i64));
        cases::note(checksums.fold(0, u64::wrapping_add));
    };
    rows.inner.inspect_core(note).probe_with(probe);
}

fn fga(inputs: [Relation<Row>; INPUTS], probe: &ProbeHandle<u32>) {
    let [user, file, member, editor, viewer] = inputs;
    let children = file.map(|it| (it[1], it[0])).arrange_by_key();
    let writes = spread(editor.map(|it| (it[1], it[0])), children.clone());
    let reads = spread(viewer.map(|it| (it[1], it[0])).concat(writes.clone()), children);
    let allowed = user.filter(|it| it[1] == 0).map(|it| it[0]);
    let active = member.map(|it| (it[1], it[2])).semijoin(allowed).map(|(user, group)| (group, user));
    let active = active.distinct_total().arrange_by_key();
    for (number, rights) in [writes, reads].into_iter().enumerate() {
        let rows =
            rights.map(|(file, group)| (group, file)).join_core(active.clone(), |_, &file, &user| Some((user, file)));
        output(rows.distinct_total().map(|(user, file)| [user, file]), number, probe);
    }
}

fn reach([root, edge, ..]: [Relation<Row>; INPUTS], probe: &ProbeHandle<u32>) {
    let reached = spread(root.map(|it| (it[0], ())), edge.map(|it| (it[0], it[1])).arrange_by_key());
    output(reached.map(|it| [it.0]).consolidate(), 0, probe);
}

fn auction([auction, bid, ..]: [Relation<Row>; INPUTS], probe: &ProbeHandle<u32>) {
    let auctions = auction.map(|it| (it[0], (it[1], it[2], it[3]))).arrange_by_key();
    let valid =
        bid.map(|it| (it[1], (it[2], it[3]))).join_core(auctions, |&id, &(price, time), &(category, from, to)| {
            (from <= time && time <= to).then_some(((id, category), price))
        });
    let winning = valid.reduce(|_, prices, best| best.push((*prices[prices.len() - 1].0, 1isize)));
    let total = winning.explode(|((_, category), price)| Some((category, (price as isize, 1isize)))).count_total();
    output(total.map(|(category, (sum, count))| [category, sum as i64, count as i64]), 0, probe);
}

fn main() {
    let case = Case::from_arguments();
    let config = if case.threads == 1 { timely::Config::thread() } else { timely::Config::process(case.threads) };
    let run = move |worker: &mut Worker| {
        let (probe, mut inputs) = (ProbeHandle::new(), Vec::new());
        worker.dataflow::<u32, _, _>(|scope| {
            let relations = std::array::from_fn(|_| {
                let (input, relation) = scope.new_collection();
                inputs.push(input);
                relation
            });
            match &*case.name {
                "fga" => fga(relations, &probe),
                "reach" => reach(relations, &probe),
                _ => auction(relations, &probe),
            }
        });
        let is_first = worker.index() == 0;
        let lines = case.run(&mut Peer { worker, inputs, probe, time: 0, seen: 0 });
        if is_first {
            println!("{}", lines.join("\n"));
            std::process::exit(0);
        }
    };
    timely::execute(config, run).unwrap();
}
