//! A program on delta rules. It gets only its own inputs, so it needs no read set.
//!
//! A step is pipelined in three phases, so that a large one overlaps with the programs upstream and downstream. Its
//! input is counted as it arrives. At its end the rules run, except those whose rows are not stored. Then its result is
//! produced a piece at a time, by those rules and from the tables that changed. It is committed only when all of that
//! has been pulled.
//!
//! Memory is counted as a tenant's is: that of the tables with their indexes, of the symbols, and of the outputs that are
//! not stored, which a load holds. The limit is for what a step leaves, once all garbage is collected, so the verdict does not
//! depend on how the program came to that cut. Meanwhile a step may add that much to what was there, all of which may be garbage or
//! about to be deleted. A step that goes beyond either, or its [`WorkLimit`], is left half done, and the evaluator does nothing more.

pub(crate) mod loader;
mod profile;
pub(crate) mod ranked;

use std::collections::VecDeque;

use cutwater_datalog::{Plan, plan::RelationId, profile::Profile};
use cutwater_rows::Changes;
use cutwater_store::{
    parallel::{Parallelism, Partitions},
    symbols::collector::SymbolCollector,
    table::{Table, codec::Pieces, words::gather},
};
use smallvec::{SmallVec, smallvec};

use self::loader::InputLoader;
use crate::{
    Evaluator, Exhausted, Part, Patience, WorkLimit,
    budget::{Limit, Meter, Metered, Size, Watchdog},
    eval::{
        Derived, Run,
        join::{Context, Scratch},
        stopwatch::{Account, Stopwatch},
        store::{TableId, Uncounted, size_of_table},
    },
    planner::{self, Inputs, rewrite::rewrite},
};

/// Input is counted up to the memory that is left divided by this.
const HEADROOM_SHARE: i64 = 4;
/// A load lists every row as touched, for which it may exceed the memory by what its symbols leave of that, divided by this.
const LOAD_SHARE: i64 = 4;

/// Keeps the outputs of a program up to date. The order of their rows depends on the whole history of the inputs.
pub struct DeltaRules {
    derived: Derived,
    loaders: Vec<InputLoader>,
    outputs: Vec<RelationId>,
    uncounted: Uncounted,
    context: Context,
    scratch: Scratch,
    collector: SymbolCollector,
    /// What has been pushed and not yet counted, and what has been made and not yet pulled.
    input: VecDeque<Part>,
    result: VecDeque<Part>,
    phase: Phase,
    /// Whether the rules have run since rows were last counted. Most cuts bring none, and then touch no table.
    is_up_to_date: bool,
    /// All the work of its rules, and how much of that was before this step; `None` in the first.
    work: u64,
    earlier_work: Option<u64>,
    work_limit: WorkLimit,
    /// The limit on what a step leaves, and one that nothing may exceed.
    memory: i64,
    ceiling: i64,
    /// What it held before this step, and by how much that has grown.
    held: i64,
    growth: i64,
    /// Whether some input has been dropped, for lack of memory.
    is_full: bool,
    /// The name of each relation.
    relations: Vec<Box<str>>,
}

enum Phase {
    Counting,
    Deriving,
    /// Encoding continues at this index among the outputs, with these ranges of its touched rows.
    Encoding(usize, Partitions),
    Committing,
    Exhausted(Limit),
}

impl DeltaRules {
    /// An evaluator whose inputs are empty.
    pub fn new(plan: &Plan) -> DeltaRules {
        DeltaRules::with_parallelism(plan, Parallelism::default())
    }

    /// The same, dividing its large tasks in this way.
    pub fn with_parallelism(plan: &Plan, parallelism: Parallelism) -> DeltaRules {
        let mut context = Context { parallelism, ..Context::default() };
        let mut loaders = Vec::new();
        let plan = &rewrite(plan, None);
        let derived =
            planner::compile(plan, Inputs::Program(&mut loaders), &mut context.symbols, &mut Meter::unlimited());
        let derived = derived.expect("planning a program has no limits");
        context.stopwatch = Stopwatch::new(derived.code.rules.len(), derived.store.tables.len());
        let mut scratch = Scratch::default();
        scratch.outputs.resize_with(plan.relations.len(), Default::default);
        scratch.unstored.resize(plan.relations.len(), 0);
        scratch.pending.resize(derived.store.tables.len(), Vec::new());
        DeltaRules {
            derived,
            loaders,
            outputs: plan.outputs().map(|(relation, _)| relation).collect(),
            uncounted: Uncounted::All,
            context,
            scratch,
            collector: SymbolCollector::default(),
            input: VecDeque::new(),
            result: VecDeque::new(),
            phase: Phase::Counting,
            is_up_to_date: false,
            work: 0,
            earlier_work: None,
            work_limit: WorkLimit::until(Patience::new(1)),
            memory: Meter::UNLIMITED,
            ceiling: Meter::UNLIMITED,
            held: 0,
            growth: 0,
            is_full: false,
            relations: plan.relations.iter().map(|relation| relation.name.as_str().into()).collect(),
        }
    }

    /// The same evaluator, which is [exhausted](Evaluator::exhausted) once it needs more than so many bytes.
    pub fn with_memory(mut self, bytes: u64) -> DeltaRules {
        self.limit(bytes, u64::MAX, self.work_limit.base);
        self
    }

    /// Changes its memory, and the base of its limit of work. Not even within a step does it go beyond the `ceiling`.
    pub fn limit(&mut self, memory: u64, ceiling: u64, work: u64) {
        [self.memory, self.ceiling] = [memory, ceiling].map(|bytes| bytes.min(Meter::UNLIMITED as u64) as i64);
        self.work_limit.base = work;
    }

    /// The same evaluator, which is also exhausted once a step takes more work than this allows.
    pub fn with_work(mut self, limit: WorkLimit) -> DeltaRules {
        self.work_limit = limit;
        self
    }

    /// All the work that its rules have done, in the units of a tenant's budget.
    pub fn work(&self) -> u64 {
        self.work
    }

    /// Counts the next rows of the input, as far as they are of one relation and there is ample room for them.
    fn count(&mut self, input: RelationId, first: Changes) {
        self.is_up_to_date = false;
        // Nothing is freed before the step's end, so the step has failed.
        self.is_full |= self.headroom() < 0;
        if self.is_full {
            return;
        }
        let (mut bytes, mut lists): (_, SmallVec<[_; 4]>) = (first.size() as i64, smallvec![first]);
        let is_same = |part: &mut Part| matches!(part, Part::Rows(other, _) if *other == input);
        while bytes < self.headroom() / HEADROOM_SHARE
            && let Some(Part::Rows(_, changes)) = self.input.pop_front_if(is_same)
        {
            bytes += changes.size() as i64;
            lists.push(changes);
        }
        for loader in self.loaders.iter_mut().filter(|loader| loader.input == input) {
            let (store, context) = (&mut self.derived.store, &mut self.context);
            self.growth -= size_of_table(&store.tables[loader.table as usize]).bytes + context.symbols.bytes() as i64;
            loader.count(&lists, store, &mut self.scratch.pending, context);
            self.growth += size_of_table(&store.tables[loader.table as usize]).bytes + context.symbols.bytes() as i64;
        }
    }

    /// How much more this step may take.
    fn headroom(&self) -> i64 {
        let for_rows = (self.memory - self.context.symbols.bytes() as i64).max(0);
        let margin = if self.earlier_work.is_none() { for_rows / LOAD_SHARE } else { self.held };
        (self.memory + margin).min(self.ceiling) - self.held - self.growth
    }

    /// Runs some rules within what is left of the memory and the work.
    fn metered<T>(&mut self, task: impl FnOnce(&mut Derived, Run) -> Metered<T>) -> Metered<T> {
        let headroom = if self.is_full { -1 } else { self.headroom() };
        let DeltaRules { derived, context, scratch, .. } = self;
        let meter = Meter::new(Meter::UNLIMITED, Size { rows: Meter::UNLIMITED, bytes: headroom });
        let meter = &mut meter.watched_by(Watchdog {
            limit: self.work_limit.clone(),
            is_load: self.earlier_work.is_none(),
            work: Meter::UNLIMITED + (self.work - self.earlier_work.unwrap_or(0)) as i64,
            memory: self.held + self.growth + headroom,
        });
        // The input alone may have been too much.
        meter.grow(Size::default())?;
        let done = task(derived, Run { context, scratch, meter, reader: None, shared: None });
        self.work += (Meter::UNLIMITED - meter.work) as u64;
        self.growth += headroom - meter.headroom.bytes;
        done
    }

    fn run(&mut self) -> Metered<Phase> {
        for loader in self.loaders.iter_mut() {
            loader.finish(&mut self.derived.store);
        }
        let uncounted = std::mem::replace(&mut self.uncounted, Uncounted::Changes);
        self.metered(|derived, run| derived.run(uncounted, run))?;
        self.is_up_to_date = true;
        Ok(Phase::Deriving)
    }

    /// Runs the next morsel of the deferred joins.
    fn derive(&mut self) -> Metered<Phase> {
        if self.scratch.deferred.is_empty() {
            return Ok(self.encode_from(0));
        }
        let output = RelationId(self.metered(Derived::resume)? as usize);
        for piece in self.scratch.outputs[output.0].full.drain(..) {
            self.result.push_back(Part::Rows(output, piece));
        }
        Ok(Phase::Deriving)
    }

    fn encode_from(&mut self, place: usize) -> Phase {
        let Some(output) = self.outputs.get(place) else { return self.end_step() };
        Phase::Encoding(
            place,
            Partitions::of_rows(self.derived.store.tables[output.0].touched().len(), self.context.parallelism),
        )
    }

    /// Encodes the next morsel of an output.
    fn encode(&mut self, place: usize, mut partitions: Partitions) -> Phase {
        let output = self.outputs[place];
        if partitions.is_empty() {
            self.result.extend(self.scratch.outputs[output.0].finish().into_iter().map(|it| Part::Rows(output, it)));
            return self.encode_from(place + 1);
        }
        let table = &self.derived.store.tables[output.0];
        self.context.stopwatch.start();
        let Context { symbols, parallelism, .. } = &self.context;
        let encoded = partitions.run_morsels(*parallelism, |partition| {
            let mut pieces = Pieces::default();
            pieces.add_touched(table, partition, |change| change != 0, (symbols, *parallelism));
            pieces.finish()
        });
        self.result.extend(encoded.into_iter().flatten().map(|piece| Part::Rows(output, piece)));
        self.context.stopwatch.add_time(Account::Table(output.0 as TableId));
        Phase::Encoding(place, partitions)
    }

    /// Ends the result, unless the step leaves too much. Usually its commit can wait until the result has been pulled.
    fn end_step(&mut self) -> Phase {
        let mut next = Phase::Committing;
        if !self.fits() {
            self.commit();
            self.derived.store.compact(&self.context.symbols, self.context.parallelism);
            self.collector.hasten();
            self.sweep();
            if !self.fits() {
                return Phase::Exhausted(Limit::Bytes);
            }
            next = Phase::Counting;
        }
        self.result.push_back(Part::End);
        next
    }

    fn commit(&mut self) {
        self.scratch.pending.fill(Vec::new());
        self.derived.store.commit(self.context.parallelism);
        self.sweep();
        self.earlier_work = Some(self.work);
    }

    /// Between steps: frees unused symbols if that is due.
    fn sweep(&mut self) {
        let DeltaRules { derived: Derived { code, store, .. }, context, collector, .. } = self;
        let held = code.symbols.iter().chain(store.summary_symbols());
        let stored = store.size().bytes;
        collector.sweep(&mut context.symbols, stored as usize, store.tables.iter(), held);
        (self.held, self.growth) = (stored + context.symbols.bytes() as i64, 0);
    }

    fn fits(&self) -> bool {
        let unstored = self.scratch.unstored.iter().sum::<i64>();
        self.derived.store.size().bytes + self.context.symbols.bytes() as i64 + unstored <= self.memory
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
            for loader in self.loaders.iter_mut() {
                loader.withdraw(&mut self.derived.store, &mut self.scratch.pending);
            }
        }
    }

    fn pull(&mut self) -> Option<Part> {
        while self.result.is_empty() {
            match std::mem::replace(&mut self.phase, Phase::Counting) {
                Phase::Counting => match self.input.pop_front()? {
                    Part::Rows(input, changes) => self.count(input, changes),
                    Part::End if self.is_up_to_date => return Some(Part::End),
                    Part::End => self.phase = self.run().unwrap_or_else(Phase::Exhausted),
                },
                Phase::Deriving => self.phase = self.derive().unwrap_or_else(Phase::Exhausted),
                Phase::Encoding(place, partitions) => self.phase = self.encode(place, partitions),
                Phase::Committing => self.commit(),
                exhausted @ Phase::Exhausted(_) => {
                    self.phase = exhausted;
                    return None;
                }
            }
        }
        self.result.pop_front()
    }

    fn exhausted(&self) -> Option<Exhausted> {
        let Phase::Exhausted(limit) = self.phase else { return None };
        if limit == Limit::Work {
            return Some(Exhausted::of_work(self.latest_relation()));
        }
        if limit == Limit::Error {
            return self.derived.error(&self.context.symbols).map(Exhausted::from);
        }
        let tables = &self.derived.store.tables;
        // Symbols are shared among the tables, and finding whose they are takes a pass over every row.
        let symbols = &self.context.symbols;
        let has_large_symbols = symbols.bytes() as i64 > self.derived.store.size().bytes;
        let size = |table: &Table| {
            let (offsets, rows) = (table.symbol_offsets(), table.ids().take_while(|_| has_large_symbols));
            let texts =
                rows.map(|id| gather(table.words(id), &offsets).map(|it| symbols.text(it).len()).sum::<usize>());
            table.bytes() + texts.sum::<usize>().min(symbols.bytes())
        };
        let relations = self.relations.iter().zip(tables).zip(&self.scratch.unstored);
        let derived = relations.map(|((name, table), &unstored)| (&**name, size(table) + unstored.max(0) as usize));
        let input = |loader: &InputLoader| (&*self.relations[loader.input.0], size(&tables[loader.table as usize]));
        Some(Exhausted::largest_of(self.loaders.iter().map(input).chain(derived)))
    }

    fn profile(&self) -> Profile {
        self.make_profile()
    }

    fn undefined(&self) -> u64 {
        self.context.undefined
    }
}
