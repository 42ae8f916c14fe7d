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
//! So is one that leaves too many [long texts](long_texts) in its outputs.

pub(crate) mod adoption;
mod blame;
mod image;
pub(crate) mod loader;
mod long_texts;
mod profile;
pub(crate) mod ranked;

use std::{borrow::Cow, collections::VecDeque, ops::Range, sync::Arc};

use cutwater_plan::{Plan, RelationId, preserved::Preserved, profile::Profile};
use cutwater_rows::{Changes, ChangesBuilder, Chunk};
use cutwater_store::{
    parallel::{Parallelism, parallel_map},
    symbols::{Symbols, collector::SymbolCollector},
    table::{
        self, Table, clusters,
        codec::{self, PIECE_BYTES},
        hash::RowId,
    },
};
use smallvec::SmallVec;

use self::{
    blame::TenantTables,
    loader::{InputLoader, Loaders},
    long_texts::LongTexts,
};
use crate::{
    Cause, Evaluator, Exhausted, Part, Patience, Share, StepCost, Turn, WorkLimit,
    budget::{BYTES_PER_WORK, COUNT_WORK, Limit, Meter, Metered, Size, Watchdog},
    eval::{
        Derived, Run,
        join::{Context, Scratch, Threading},
        stopwatch::{Account, Stopwatch},
        store::{TableId, Uncounted},
    },
    planner::{self, Inputs},
};

/// Room is made ahead for no more than one row for each so many bytes that are left.
const RESERVED_SHARE: i64 = 64;
/// A load lists every row as touched, for which it may exceed the memory by what its symbols leave of that, divided by this.
const LOAD_SHARE: i64 = 4;
/// A large result is encoded in up to so many sections side by side.
const SECTIONS: usize = 16;

/// Keeps the outputs of a program up to date. The order of their rows depends on the whole history of the inputs.
pub struct DeltaRules {
    pub(crate) derived: Derived,
    loaders: Loaders,
    outputs: Vec<RelationId>,
    uncounted: Uncounted,
    context: Context,
    scratch: Scratch,
    collector: SymbolCollector,
    /// What has been pushed and not yet counted, and what has been made and not yet pulled.
    input: VecDeque<Part>,
    result: VecDeque<Part>,
    /// How many ends are among the input.
    ends: usize,
    /// The input for whose queued rows room has been made.
    reserved: Option<RelationId>,
    /// How many rows of input this step has had.
    counted: usize,
    /// Whether those of the last step that has run were many.
    has_large_input: bool,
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
    /// The most that it has grown by in the latest step.
    peak_growth: i64,
    /// Whether some input has been dropped, for lack of memory.
    is_full: bool,
    /// The name of each relation.
    relations: Vec<Box<str>>,
    tenant_tables: TenantTables,
    long_texts: LongTexts,
    /// The tables that several workers hold alike, each with their number. This one is charged for only its part of those.
    replicated: Vec<(TableId, u32)>,
}

enum Phase {
    Counting,
    Deriving,
    Encoding(Encoding),
    Committing,
    Exhausted(Limit),
}

/// The rows that an output has gained (1) or lost (-1).
struct Encoding {
    /// The output's index among all.
    place: usize,
    change: i64,
    /// `None` for all that are touched.
    rows: Option<Vec<RowId>>,
    /// The places among them that have yet to be encoded.
    sections: SmallVec<[Range<usize>; 1]>,
}

impl DeltaRules {
    /// An evaluator whose inputs are empty.
    pub fn new(plan: &Plan) -> DeltaRules {
        DeltaRules::with_parallelism(plan, Parallelism::default())
    }

    /// The same, dividing its large tasks in this way.
    pub fn with_parallelism(plan: &Plan, parallelism: Parallelism) -> DeltaRules {
        DeltaRules::with_tenants(plan, &Preserved::new(), parallelism)
    }

    /// The same for a plan that keeps tenants apart by these columns. If it is exhausted, it says by whom.
    pub fn with_tenants(plan: &Plan, tenants: &Preserved, parallelism: Parallelism) -> DeltaRules {
        DeltaRules::with_symbols(plan, tenants, parallelism, Symbols::default())
    }

    fn with_symbols(plan: &Plan, tenants: &Preserved, parallelism: Parallelism, symbols: Symbols) -> DeltaRules {
        let mut context = Context { symbols, parallelism, is_program: true, ..Context::default() };
        let mut loaders = Vec::new();
        let (plan, tenants) = &blame::rewritten(plan, tenants);
        let derived = planner::compile_with_tenants(
            (plan, tenants),
            Inputs::Program(&mut loaders),
            &mut context.symbols,
            &mut Meter::unlimited(),
        );
        let derived = derived.expect("planning a program has no limits");
        context.stopwatch = Stopwatch::new(derived.code.rules.len(), derived.store.tables.len());
        context.sampler.demanders = blame::demanders(plan, tenants, &loaders);
        let mut scratch = Scratch::default();
        scratch.outputs.resize_with(plan.relations.len(), Default::default);
        scratch.pending.resize(derived.store.tables.len(), Vec::new());
        DeltaRules {
            derived,
            tenant_tables: TenantTables::new(plan, tenants, &loaders),
            long_texts: LongTexts::new(tenants),
            loaders: Loaders::new(loaders, plan),
            outputs: plan.outputs().map(|(relation, _)| relation).collect(),
            uncounted: Uncounted::All,
            context,
            scratch,
            collector: SymbolCollector::default(),
            input: VecDeque::new(),
            result: VecDeque::new(),
            ends: 0,
            reserved: None,
            counted: 0,
            has_large_input: false,
            phase: Phase::Counting,
            is_up_to_date: false,
            work: 0,
            earlier_work: None,
            work_limit: WorkLimit::until(Patience::new(1)),
            memory: Meter::UNLIMITED,
            ceiling: Meter::UNLIMITED,
            held: 0,
            growth: 0,
            peak_growth: 0,
            is_full: false,
            relations: plan.relations.iter().map(|relation| relation.name.as_str().into()).collect(),
            replicated: Vec::new(),
        }
    }

    /// The same for one worker.
    pub fn of_share(share: &Share, tenants: &Preserved, parallelism: Parallelism) -> DeltaRules {
        let mut evaluator = DeltaRules::with_tenants(&share.plan, tenants, parallelism);
        let holders = evaluator.table_relations().into_iter().map(|at| share.holders.get(at).copied().unwrap_or(1));
        evaluator.replicated = (0..).zip(holders).filter(|&(_, holders)| holders > 1).collect();
        evaluator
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

    /// Changes how many bytes of long texts one tenant may have in its stored outputs, or else each of those.
    pub fn limit_texts(&mut self, bytes: u64) {
        self.long_texts.limit = bytes;
    }

    /// Changes how much of a step one tenant may take.
    pub fn limit_turns(&mut self, turn: Option<Arc<Turn>>) {
        self.context.sampler.turn = turn;
    }

    /// The same evaluator, which is also exhausted once a step takes more work than this allows.
    pub fn with_work(mut self, limit: WorkLimit) -> DeltaRules {
        self.work_limit = limit;
        self
    }

    /// The same evaluator, which counts rows on one thread unless its host has idle cores.
    pub fn on_idle_cores(mut self) -> DeltaRules {
        self.context.threading = Threading::WhileCoresAreIdle;
        self
    }

    /// The same evaluator. In a large result, it groups the rows of each relation by the column given for that, which is of symbols.
    pub fn grouping(mut self, columns: &[Option<usize>]) -> DeltaRules {
        self.derived.code.groups = columns.into();
        self
    }

    /// All the work that its rules have done, in the units of a tenant's budget.
    pub fn work(&self) -> u64 {
        self.work
    }

    /// The part of that which it would not have waited for, with a core for each lane of its joins.
    pub fn overlapped_work(&self) -> u64 {
        self.context.overlapped_work
    }

    /// Whether it has given the result of a large step, and has yet to commit that. The next pull then takes long.
    pub fn has_large_commit(&self) -> bool {
        matches!(self.phase, Phase::Committing) && (self.has_large_input || self.context.turns > 0)
    }

    /// What the latest transaction has taken, whether it has been finished or not.
    pub fn step_cost(&self) -> StepCost {
        StepCost { longest_turn: self.context.sampler.longest_turn(), growth: self.peak_growth as u64 }
    }

    /// Counts some rows of the input, as far as there is room for them.
    fn count(&mut self, input: RelationId, changes: &Changes) {
        self.is_up_to_date = false;
        if changes.size() >= PIECE_BYTES && self.reserved.replace(input) != Some(input) {
            self.reserve(input, changes);
        }
        if changes.size() < self.context.parallelism.rows() {
            return self.count_chunks(input, changes.chunks());
        }
        self.loaders.defer_indexes(input, &self.derived.store, &mut self.context);
        let mut lists = vec![changes.clone()];
        while let Some(Part::Rows(_, next)) =
            self.input.pop_front_if(|it| matches!(it, Part::Rows(same, _) if *same == input))
        {
            lists.push(next);
        }
        let (mut chunks, morsel) = (lists.iter().flat_map(Changes::chunks).peekable(), self.context.parallelism.rows());
        while let Some(group) = codec::take_bulk(&mut chunks, self.context.parallelism) {
            let rows = group.iter().map(Chunk::len).sum::<usize>();
            let texts = group.iter().map(|it| it.size() + it.len() * it.width() * Symbols::bytes_of(0)).sum::<usize>();
            let fits = (texts + rows * self.loaders.row_bytes(input, &self.derived.store)) as i64 <= self.headroom();
            let is_large =
                rows >= morsel && COUNT_WORK * rows + texts / BYTES_PER_WORK >= self.context.large_work() / 2;
            let Some(threads) = (fits && is_large).then(|| self.context.threads()).flatten() else {
                self.count_chunks(input, group.into_iter());
                continue;
            };
            let tables = (&mut self.derived.store, &mut self.scratch.pending[..]);
            self.growth +=
                self.loaders.count_in_bulk((input, &group, self.ends > 0), tables, &mut self.context, threads);
            self.counted += rows;
        }
    }

    fn count_chunks<'c>(&mut self, input: RelationId, chunks: impl Iterator<Item = Chunk<'c>>) {
        for chunk in chunks {
            self.counted += chunk.len();
            // Nothing is freed before the step's end, so the step has failed.
            self.is_full |= self.headroom() < 0;
            if self.is_full {
                return;
            }
            let (store, pending) = (&mut self.derived.store, &mut self.scratch.pending);
            self.growth += self.loaders.count((input, &chunk, self.ends > 0), store, pending, &mut self.context);
        }
    }

    /// Makes room for the rows of an input that are queued, as far as they could fit. That saves hashing them again and again.
    fn reserve(&mut self, input: RelationId, first: &Changes) {
        let queued = self.input.iter().map_while(|part| match part {
            Part::Rows(same, changes) if *same == input => Some(changes),
            _ => None,
        });
        let row_bytes = RESERVED_SHARE.max(self.loaders.row_bytes(input, &self.derived.store) as i64);
        let rows = queued.chain([first]).map(Changes::growth).sum::<i64>().min(self.headroom() / row_bytes);
        self.growth += self.loaders.reserve(input, rows.max(0) as usize, &mut self.derived.store);
    }

    /// Its memory, and the other workers' parts of the replicated tables. Symbols count as those do, in proportion to the tables' sizes.
    fn allowance(&self) -> i64 {
        if self.replicated.is_empty() {
            return self.memory;
        }
        let store = &self.derived.store;
        let of_others =
            |&(table, holders): &(_, u32)| store.size_of(table).bytes * i64::from(holders - 1) / i64::from(holders);
        let tables = self.replicated.iter().map(of_others).sum::<i64>();
        let symbols = self.context.symbols.bytes() as i128 * i128::from(tables) / i128::from(store.size().bytes);
        (self.memory + tables + symbols as i64).min(self.ceiling)
    }

    /// How much more this step may take.
    fn headroom(&self) -> i64 {
        let memory = self.allowance();
        let for_rows = (memory - self.context.symbols.bytes() as i64).max(0);
        let margin = if self.earlier_work.is_none() { for_rows / LOAD_SHARE } else { self.held };
        (memory + margin).min(self.ceiling) - self.held - self.growth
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
        let has_tenants = !self.tenant_tables.is_empty();
        if has_tenants {
            context.sampler.resume(meter.work);
        }
        // The input alone may have been too much.
        let done = meter
            .grow(Size::default())
            .and_then(|()| task(derived, Run { context, scratch, meter, reader: None, shared: None }));
        if has_tenants {
            self.context.sampler.pause(meter.work);
        }
        self.peak_growth = self.peak_growth.max(self.growth + headroom - meter.least_bytes);
        self.work += (Meter::UNLIMITED - meter.work) as u64;
        self.growth += headroom - meter.headroom.bytes;
        done
    }

    fn run(&mut self) -> Metered<Phase> {
        let counted = std::mem::take(&mut self.counted);
        self.loaders.finish(&mut self.derived.store, counted >= self.context.parallelism.rows());
        self.has_large_input = counted >= self.context.large_rows();
        if !self.has_large_input {
            self.growth += self.context.late_indexes.catch_up(&mut self.derived.store);
        }
        let uncounted = std::mem::replace(&mut self.uncounted, Uncounted::Changes);
        self.metered(|derived, run| derived.run(uncounted, run))?;
        if !self.long_texts.count(&self.outputs, &self.derived.store.tables, &self.context.symbols) {
            return Err(Limit::Texts);
        }
        self.is_up_to_date = true;
        Ok(Phase::Deriving)
    }

    /// Runs the deferred joins for the next piece.
    fn derive(&mut self) -> Metered<Phase> {
        if self.scratch.deferred.is_empty() {
            return Ok(self.encode_from(0, -1));
        }
        let output = RelationId(self.metered(Derived::resume)? as usize);
        self.pass_on(output);
        Ok(Phase::Deriving)
    }

    /// Begins to encode the rows with one change, of the next output from this place on that has any changes.
    fn encode_from(&mut self, place: usize, change: i64) -> Phase {
        let has_changes = |(_, id): &(_, &RelationId)| {
            !self.derived.store.tables[id.0].touched().is_empty()
                || !self.scratch.outputs[id.0].is_empty()
                || self.scratch.is_adopted(id.0 as TableId)
        };
        let Some((place, output)) = self.outputs.iter().enumerate().skip(place).find(has_changes) else {
            return self.end_step();
        };
        let table = &self.derived.store.tables[output.0];
        let rows = match table.changed(change) {
            // The first result has all rows.
            _ if self.scratch.is_adopted(output.0 as TableId) => {
                Some(table.present_ids().take_while(|_| change > 0).collect())
            }
            Cow::Owned(rows) => Some(rows),
            Cow::Borrowed(_) => None,
        };
        let rows = self.grouped(*output, rows.as_deref()).or(rows);
        let all = rows.as_ref().map_or(self.derived.store.tables[output.0].touched().len(), Vec::len);
        let count = (all / (2 * self.context.parallelism.rows())).clamp(all.min(1), SECTIONS);
        let sections = (0..count).map(|section| section * all / count..(section + 1) * all / count).collect();
        Phase::Encoding(Encoding { place, change, rows, sections })
    }

    /// Some rows of an output, or else all that are touched, in their groups. `None` if they are as good as they are.
    fn grouped(&self, output: RelationId, rows: Option<&[RowId]>) -> Option<Vec<RowId>> {
        let (table, column) = (&self.derived.store.tables[output.0], (*self.derived.code.groups.get(output.0)?)?);
        let (rows, offset) = (rows.unwrap_or(table.touched()), table.offsets(column).start);
        let order = clusters::order(rows.iter().map(|&id| table.word(id, offset)))?;
        Some(order.into_iter().map(|at| rows[at as usize]).collect())
    }

    /// Encodes the next piece of each section of an output.
    fn encode(&mut self, mut encoding: Encoding) -> Phase {
        let Encoding { place, change, ref rows, ref mut sections } = encoding;
        let (id, symbols) = (self.outputs[place], &self.context.symbols);
        let (output, table) = (&mut self.scratch.outputs[id.0], &self.derived.store.tables[id.0]);
        let rows = rows.as_deref().unwrap_or(table.touched());
        if !sections.is_empty() {
            self.context.stopwatch.start();
            let group = self.derived.code.groups.get(id.0).copied().flatten();
            let encode = |out: &mut ChangesBuilder, section: &mut Range<usize>| {
                section.start += codec::encode_groups(out, (change, group), table, &rows[section.clone()], symbols);
            };
            match &mut sections[..] {
                [only] => encode(&mut output.last, only),
                several => {
                    let threads = self.context.encoding_threads();
                    output.pieces.extend(parallel_map(threads.for_bulk(rows.len()), several, |section| {
                        let mut piece = ChangesBuilder::default();
                        encode(&mut piece, section);
                        piece.finish()
                    }));
                }
            }
            sections.retain(|section| section.start < section.end);
            self.context.stopwatch.add_time(Account::Table(id.0 as TableId));
        }
        let is_done = sections.is_empty();
        output.cut(if is_done && change > 0 { 1 } else { PIECE_BYTES });
        self.pass_on(id);
        match (is_done, change) {
            (false, _) => Phase::Encoding(encoding),
            (true, -1) => self.encode_from(place, 1),
            (true, _) => self.encode_from(place + 1, -1),
        }
    }

    fn pass_on(&mut self, output: RelationId) {
        self.result.extend(self.scratch.outputs[output.0].pieces.drain(..).map(|piece| Part::Rows(output, piece)));
    }

    /// Ends the result, unless the step leaves too much. Usually its commit can wait until the result has been pulled.
    fn end_step(&mut self) -> Phase {
        let mut next = Phase::Committing;
        if self.context.late_indexes.most_bytes(&self.derived.store) > 0 && !self.fits() {
            self.context.late_indexes.catch_up(&mut self.derived.store);
        }
        if !self.fits() {
            self.commit();
            self.derived.store.compact(&self.context.symbols);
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
        self.scratch.pending.iter_mut().for_each(table::clear);
        self.scratch.adopted.clear();
        self.context.late_indexes.catch_up(&mut self.derived.store);
        if !self.context.has_loaded {
            self.context.late_indexes.are_allowed = self.derived.code.strata.iter().all(|it| it.prunings.is_empty());
        }
        self.collector.before_commit(&self.derived.store.tables);
        self.derived.store.commit();
        self.sweep();
        (self.earlier_work, self.context.turns, self.context.has_loaded) = (Some(self.work), 0, true);
    }

    /// Between steps: frees some unused symbols if that is due.
    fn sweep(&mut self) {
        let DeltaRules { derived: Derived { code, store, .. }, context, collector, .. } = self;
        let held = code.symbols.iter().chain(store.summary_symbols());
        let stored = store.size().bytes;
        collector.sweep_slice(&mut context.symbols, stored as usize, store.tables.iter(), held);
        (self.held, self.growth) = (stored + context.symbols.bytes() as i64, 0);
    }

    fn describe(&self, limit: Limit) -> Option<Exhausted> {
        if limit == Limit::Work {
            let cause = if self.context.sampler.delaying.is_some() { Cause::Delay } else { Cause::Work };
            return Some(Exhausted { cause, ..Exhausted::of_work(self.latest_relation()) });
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
            let texts = rows.map(|id| table.key(id, &offsets).map(|it| symbols.text(it).len()).sum::<usize>());
            table.bytes() + texts.sum::<usize>().min(symbols.bytes())
        };
        let relations = self.relations.iter().zip(tables).zip(&self.scratch.outputs);
        let derived =
            relations.map(|((name, table), output)| (&**name, size(table) + output.unstored_bytes.max(0) as usize));
        let input = |loader: &InputLoader| (&*self.relations[loader.input.0], size(&tables[loader.table as usize]));
        Some(Exhausted::largest_of(self.loaders.all.iter().map(input).chain(derived)))
    }

    fn fits(&self) -> bool {
        let unstored = self.scratch.outputs.iter().map(|output| output.unstored_bytes).sum::<i64>();
        let tables = self.derived.store.size().bytes + self.context.late_indexes.most_bytes(&self.derived.store);
        tables + self.context.symbols.bytes() as i64 + unstored <= self.allowance()
    }
}

impl Evaluator for DeltaRules {
    fn push(&mut self, part: Part) {
        self.ends += usize::from(matches!(part, Part::End));
        self.reserved = None;
        self.input.push_back(part);
    }

    fn withdraw(&mut self) {
        while self.input.pop_back_if(|part| *part != Part::End).is_some() {}
        // Behind an end that is still queued, nothing has been counted.
        if self.input.is_empty() {
            self.loaders.withdraw(&mut self.derived.store, &mut self.scratch.pending);
        }
    }

    fn pull(&mut self) -> Option<Part> {
        while self.result.is_empty() {
            match std::mem::replace(&mut self.phase, Phase::Counting) {
                Phase::Counting => match self.input.pop_front()? {
                    Part::Rows(input, changes) => self.count(input, &changes),
                    Part::End => {
                        self.ends -= 1;
                        self.context.sampler.begin_step();
                        self.peak_growth = 0;
                        if self.is_up_to_date {
                            return Some(Part::End);
                        }
                        self.phase = self.run().unwrap_or_else(Phase::Exhausted);
                    }
                },
                Phase::Deriving => self.phase = self.derive().unwrap_or_else(Phase::Exhausted),
                Phase::Encoding(encoding) => self.phase = self.encode(encoding),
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
        if limit == Limit::Texts {
            return Some(self.long_texts.excess(&self.relations));
        }
        Some(Exhausted { tenants: self.blame(limit), ..self.describe(limit)? })
    }

    fn profile(&self) -> Profile {
        self.make_profile()
    }

    fn undefined(&self) -> u64 {
        self.context.undefined
    }
}
