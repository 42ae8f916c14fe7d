//! A program on delta rules: trusted, so unmetered, and fed its inputs, so with no need to know what it has read.
//!
//! A step goes through three stages, so that a large one overlaps with the programs before and after it. Its input is
//! counted as it comes. At its end the rules run, except those whose rows are not kept. Then its result is made a piece
//! at a time, by those rules and from the tables that changed. Only when all of that has been taken is it committed.

use std::collections::VecDeque;

use cutwater_datalog::{Plan, plan::RelationId};

use super::{
    budget::Meter,
    codec,
    derived::{Derived, Run},
    feed::Feed,
    join::{Context, Scratch},
    planner::{self, Inputs},
    split::split,
    store::Uncounted,
    sweep::Sweeper,
    words::BATCH_ROWS,
};
use crate::{Evaluator, Part};

/// A piece of a result ends soon after this size, so that as a rule it is one chunk of a stream.
const PIECE_BYTES: usize = 56 << 10;

/// Keeps the outputs of a program up to date. The order of their rows depends on the whole history of the inputs.
pub struct DeltaRules {
    derived: Derived,
    feeds: Vec<Feed>,
    outputs: Vec<RelationId>,
    uncounted: Uncounted,
    context: Context,
    scratch: Scratch,
    sweeper: Sweeper,
    piece_bytes: usize,
    /// What has been pushed, and not yet counted.
    input: VecDeque<Part>,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Counting,
    /// The result goes on at this output, and at this place among its touched rows.
    Yielding {
        output: usize,
        row: usize,
    },
    Committing,
}

impl DeltaRules {
    /// An evaluator whose inputs are empty.
    pub fn new(plan: &Plan) -> DeltaRules {
        DeltaRules::with_pieces(plan, PIECE_BYTES)
    }

    /// The same, with results in pieces of about this size, which is at least 1.
    pub fn with_pieces(plan: &Plan, piece_bytes: usize) -> DeltaRules {
        let (mut context, mut feeds) = (Context::default(), Vec::new());
        let plan = &split(plan);
        let derived = planner::compile(plan, Inputs::Fed(&mut feeds), &mut context.symbols, &mut Meter::unlimited());
        let (derived, mut scratch) = (derived.expect("a program has no limits"), Scratch::default());
        scratch.outputs.resize_with(plan.relations.len(), Default::default);
        scratch.due.resize(derived.store.tables.len(), Vec::new());
        DeltaRules {
            derived,
            feeds,
            outputs: plan.outputs().map(|(relation, _)| relation).collect(),
            uncounted: Uncounted::All,
            context,
            scratch,
            sweeper: Sweeper::default(),
            piece_bytes,
            input: VecDeque::new(),
            stage: Stage::Counting,
        }
    }

    fn take(&mut self, part: Part) {
        let DeltaRules { derived, feeds, uncounted, context, scratch, .. } = self;
        if let Part::Rows(input, changes) = part {
            for feed in feeds.iter_mut().filter(|feed| feed.input == input) {
                feed.count(&changes, &mut derived.store, &mut scratch.due, &mut context.symbols);
            }
            return;
        }
        feeds.iter_mut().for_each(|feed| feed.finish(&mut derived.store));
        let run = Run { context, scratch, meter: &mut Meter::unlimited(), reader: None };
        derived.run(std::mem::replace(uncounted, Uncounted::Changes), run).expect("a program has no limits");
        self.stage = Stage::Yielding { output: 0, row: 0 };
    }

    /// The next piece of the result, if the rules that were put off fill one.
    fn derive_piece(&mut self) -> Option<Part> {
        let DeltaRules { derived, context, scratch, piece_bytes, .. } = self;
        while !scratch.postponed.is_empty() {
            let run = Run { context, scratch, meter: &mut Meter::unlimited(), reader: None };
            let output = derived.resume(BATCH_ROWS.min(*piece_bytes), run).expect("a program has no limits") as usize;
            if scratch.outputs[output].size() >= *piece_bytes {
                return Some(Part::Rows(RelationId(output), scratch.outputs[output].finish()));
            }
        }
        None
    }

    /// The next piece of an output, from this place among its touched rows on.
    fn encode_piece(&mut self, output: usize, mut row: usize) -> Option<Part> {
        let Some(&relation) = self.outputs.get(output) else {
            self.stage = Stage::Committing;
            return Some(Part::End);
        };
        let (table, out) = (&self.derived.store.tables[relation.0], &mut self.scratch.outputs[relation.0]);
        while let Some(&id) = table.touched().get(row).filter(|_| out.size() < self.piece_bytes) {
            if table.change(id) != 0 {
                codec::encode(out, table.change(id), table.kinds(), table.words(id), &self.context.symbols);
            }
            row += 1;
        }
        let (output, row) = if row < table.touched().len() { (output, row) } else { (output + 1, 0) };
        self.stage = Stage::Yielding { output, row };
        (!out.is_empty()).then(|| Part::Rows(relation, out.finish()))
    }

    fn commit(&mut self) {
        let DeltaRules { derived: Derived { code, store, .. }, context, scratch, sweeper, .. } = self;
        scratch.due.fill(Vec::new());
        store.commit();
        sweeper.sweep(&mut context.symbols, store.size().bytes as usize, store.tables.iter(), code.symbols.iter());
        self.stage = Stage::Counting;
    }
}

impl Evaluator for DeltaRules {
    fn push(&mut self, part: Part) {
        self.input.push_back(part);
    }

    fn withdraw(&mut self) {
        while self.input.pop_back_if(|part| *part != Part::End).is_some() {}
        // Behind an end that is still queued, nothing has been counted.
        if self.input.is_empty() {
            self.feeds.iter_mut().for_each(|feed| feed.withdraw(&mut self.derived.store, &mut self.scratch.due));
        }
    }

    fn pull(&mut self) -> Option<Part> {
        loop {
            match self.stage {
                Stage::Counting => self.input.pop_front().map(|part| self.take(part))?,
                Stage::Yielding { output, row } => {
                    if let Some(part) = self.derive_piece().or_else(|| self.encode_piece(output, row)) {
                        return Some(part);
                    }
                }
                Stage::Committing => self.commit(),
            }
        }
    }

    fn undefined(&self) -> u64 {
        self.context.undefined
    }
}
