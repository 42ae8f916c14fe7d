//! A program on delta rules: trusted, so unmetered, and fed its inputs, so with no need to know what it has read.

use cutwater_datalog::{Plan, plan::RelationId};

use super::{
    budget::Meter,
    codec,
    derived::{Derived, Run},
    join::{Context, Scratch},
    planner::{self, Feed, Inputs},
    ranks,
    split::split,
    store::Uncounted,
    sweep::Sweeper,
};
use crate::{Evaluator, Transaction};

/// Keeps the outputs of a program up to date. The order of their rows depends on the whole history of the inputs.
pub struct DeltaRules {
    derived: Derived,
    feeds: Vec<Feed>,
    outputs: Vec<RelationId>,
    uncounted: Uncounted,
    context: Context,
    scratch: Scratch,
    sweeper: Sweeper,
}

impl DeltaRules {
    /// An evaluator whose inputs are empty.
    pub fn new(plan: &Plan) -> DeltaRules {
        let (mut context, mut feeds) = (Context::default(), Vec::new());
        let plan = &split(plan);
        let derived = planner::compile(plan, Inputs::Fed(&mut feeds), &mut context.symbols, &mut Meter::unlimited());
        let mut scratch = Scratch::default();
        scratch.outputs.resize_with(plan.relations.len(), Default::default);
        DeltaRules {
            derived: derived.expect("a program has no limits"),
            feeds,
            outputs: plan.outputs().map(|(relation, _)| relation).collect(),
            uncounted: Uncounted::All,
            context,
            scratch,
            sweeper: Sweeper::default(),
        }
    }

    fn apply(&mut self, transaction: Transaction) -> Transaction {
        let DeltaRules { derived, feeds, outputs, uncounted, context, scratch, sweeper } = self;
        scratch.due.resize(derived.store.tables.len(), Vec::new());
        for (input, changes) in transaction {
            for feed in feeds.iter().filter(|feed| feed.input == input) {
                let table = &mut derived.store.tables[feed.table as usize];
                let due = &mut scratch.due[feed.table as usize];
                codec::decode(&changes, &feed.columns, table, &mut context.symbols, |table, batch| match feed.ranked {
                    false => table.add_all(batch),
                    true => table.drain(batch, |table, id, change| {
                        due.extend(ranks::count_fed(table, id, change).then_some(id));
                    }),
                });
            }
        }
        feeds.iter().for_each(|feed| derived.store.tables[feed.table as usize].order_touched());
        let run = Run { context, scratch, meter: &mut Meter::unlimited(), reader: None };
        derived.run(std::mem::replace(uncounted, Uncounted::Changes), run).expect("a program has no limits");
        scratch.due.clear();

        let changes = outputs.iter().filter_map(|&output| {
            let (table, out) = (&derived.store.tables[output.0], &mut scratch.outputs[output.0]);
            for (row, change) in table.changes() {
                codec::encode(out, change, table.kinds(), table.words(row), &context.symbols);
            }
            (!out.is_empty()).then(|| (output, out.finish()))
        });
        let changes = changes.collect();
        derived.store.commit();
        let Derived { code, store, .. } = derived;
        sweeper.sweep(&mut context.symbols, store.size().bytes as usize, store.tables.iter(), code.symbols.iter());
        changes
    }
}

impl Evaluator for DeltaRules {
    fn step(&mut self, transactions: Vec<Transaction>) -> Vec<Transaction> {
        transactions.into_iter().map(|transaction| self.apply(transaction)).collect()
    }

    fn undefined(&self) -> u64 {
        self.context.undefined
    }
}
