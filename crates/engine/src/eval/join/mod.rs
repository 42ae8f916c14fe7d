//! Runs one join: an index nested-loop join, interpreted from bytecode, which counts each derivation in the rule's head.
//!
//! It is vectorized (Boncz, Zukowski and Nes, 2005): each step takes a whole batch of bindings, in the `frame`. So the interpreter
//! costs next to nothing, and the cache misses of a batch overlap. Work is charged for each binding, and so does not depend on the batches.
//!
//! The search is depth first, and holds one batch for each step, however large the join. A step with more results than that leaves a
//! choice point, as in Prolog, so a long rule needs no deep call stack. Those hold row ids and no references, so derivations can be
//! counted during the search. A row that this adds to a table under search is not yet present, so the search skips it.

mod choose_plan;
mod counting;
mod expressions;
mod frame;
mod lanes;
mod lookahead;
mod memo;
mod pass;
mod searches;
mod sieves;
mod spans;

use std::{collections::BTreeSet, ops::Range};

use cutwater_plan::value::{Patterns, Steps};
use cutwater_store::{
    buffer::Buffer,
    parallel::{Parallelism, is_in_background},
    symbols::Symbols,
    table::{Table, codec::Gathered, hash::RowId},
};

use self::{
    frame::{Frame, Mark},
    memo::Memo,
    searches::{IntervalScan, Scan},
    sieves::{Sieves, Sifting},
};
use crate::{
    budget::{Meter, Metered, Size, Tally},
    eval::{
        code::{Code, Maintenance, Op, Source, Span},
        late_indexes::LateIndexes,
        sampler::Sampler,
        stopwatch::Stopwatch,
        store::{Store, TableId},
    },
    views::{ReadChange, Reader, SharedReader},
};

pub(crate) use self::{
    counting::Output,
    lanes::{Borrowed, Lane, Task},
    pass::Pass,
};

/// Threads that count rows take up to three times the CPU of one, so fewer than this gain too little.
const LEAST_THREADS: usize = 4;
/// In a storm the next hop needs cores too, so this many must be to spare.
const LEAST_STORM_THREADS: usize = 6;
/// Beside other nodes, a step has no more than this in its first third of a second, which is about so many turns.
const SHORT_STEP_THREADS: usize = 8;
const SHORT_TURNS: usize = 32;
/// Those that only read and encode take little more CPU than one, and so are used on any host. A node has no more than this.
const ENCODING_THREADS: usize = 8;
/// To wake them, and to move rows into their caches, is worthwhile from so many morsels of work on.
const WAKING_MORSELS: usize = 8;

/// What all the rules of a program, or of a tenant, share.
#[derive(Default)]
pub struct Context {
    /// Those of all their tables.
    pub symbols: Symbols,
    /// Those of `match` that have been compiled.
    pub patterns: Patterns,
    /// How many rule instances have derived nothing because an expression had no value.
    pub undefined: u64,
    /// How large tasks are divided.
    pub parallelism: Parallelism,
    /// When they go to threads.
    pub threading: Threading,
    /// Whether it is a program's.
    pub is_program: bool,
    /// How many turns the large joins of the present step have taken.
    pub turns: usize,
    /// Whether a program's first step is over.
    pub has_loaded: bool,
    /// The work that lanes on threads have done beside the longest of their turn.
    pub overlapped_work: u64,
    /// Those of a program's tables that lack some rows of the present step.
    pub late_indexes: LateIndexes,
    /// Where a program's time goes.
    pub stopwatch: Stopwatch,
    /// Whose it is.
    pub sampler: Sampler,
    /// The tables that come to a fixed point before each round of the others, and so add nothing to the order of their ranks.
    pub eager: BTreeSet<usize>,
}

/// When threads count rows, which takes more CPU than one would. It changes nothing but the time.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Threading {
    #[default]
    Always,
    WhileCoresAreIdle,
}

impl Context {
    /// From how much work on a task is large.
    #[inline]
    pub(crate) fn large_work(&self) -> usize {
        self.parallelism.work * if self.turns > 0 { 1 } else { WAKING_MORSELS }
    }

    /// The threads for a large task that counts rows in a table, if it is to have several.
    pub fn threads(&self) -> Option<Parallelism> {
        let least =
            if self.threading == Threading::Always || self.is_long() { LEAST_THREADS } else { LEAST_STORM_THREADS };
        (self.parallelism.threads >= least).then(|| self.spare_threads()).filter(|it| it.threads >= least)
    }

    /// The same for one that only goes through so many rows, which takes no more CPU on threads.
    #[inline]
    pub(crate) fn threads_for_pass(&self, rows: usize) -> Option<Parallelism> {
        (rows >= self.large_rows()).then(|| self.spare_threads()).filter(|it| it.threads > 1)
    }

    fn is_long(&self) -> bool {
        self.is_program && (!self.has_loaded || self.turns > SHORT_TURNS)
    }

    fn spare_threads(&self) -> Parallelism {
        match self.threading {
            Threading::Always => self.parallelism,
            _ if self.is_long() => self.parallelism.on_spare_cores(),
            _ if is_in_background() => self.parallelism.with_at_most(1),
            _ => self.parallelism.with_at_most(SHORT_STEP_THREADS).on_spare_cores(),
        }
    }

    /// From how many rows on it is worth waking threads to count them.
    #[inline]
    pub fn large_rows(&self) -> usize {
        WAKING_MORSELS * self.parallelism.rows()
    }

    /// The threads for one that only reads tables, and encodes its rows.
    pub fn encoding_threads(&self) -> Parallelism {
        let most = if self.threading == Threading::Always { usize::MAX } else { ENCODING_THREADS };
        self.parallelism.with_at_most(most)
    }

    /// The symbols, unless a join borrows others.
    #[inline]
    pub fn symbols_or<'a>(&'a self, shared: Option<&Shared<'a>>) -> &'a Symbols {
        shared.map_or(&self.symbols, |shared| shared.symbols)
    }
}

/// What a query that runs beside others borrows from its tenant.
pub struct Shared<'a> {
    /// In place of the context's.
    pub symbols: &'a Symbols,
    /// The views.
    pub reader: SharedReader<'a>,
}

/// What lasts from one join to the next.
#[derive(Default)]
pub struct Scratch {
    /// By table, the recursive rows to insert or overdelete in the next round.
    pub pending: Vec<Vec<RowId>>,
    /// The same for the present round.
    pub(crate) frontier: Vec<Vec<RowId>>,
    /// In a program, by table, the encoded changes of the outputs.
    pub(crate) outputs: Vec<Output>,
    /// In a program's first step, by table, whether an earlier version has filled it. Otherwise it is empty.
    pub(crate) adopted: Vec<bool>,
    /// The joins that have yet to run, for the outputs that are not stored.
    pub(crate) deferred: Vec<DeferredJoin>,
    /// In a join that may only read the tenant, the reads that its caller is to record.
    pub reads: Vec<ReadChange>,
    /// Whether derivations and reads are dropped.
    pub is_dry_run: bool,
    /// The reads that need a fetch.
    pub unfetched: Vec<ReadChange>,
    pub(crate) frame: Frame,
    choice_points: Vec<ChoicePoint>,
    /// The temporary symbols, in the order in which they were made.
    made: Vec<u32>,
    memo: Memo,
    sieves: Sieves,
    /// The work that has gone into those two, of which any binding may have the benefit.
    shared_work: i64,
    /// The work of the present join, if it has sieves.
    tally: Tally,
    /// How many changed rows the present join starts from.
    seeds: usize,
    /// What the running rule has derived for an output that is not stored, or in a lane on another thread; and there, with which ranks.
    derived: Gathered,
    ranks: Gathered,
    /// Whether a join of the present stratum has been divided.
    pub(crate) has_had_lanes: bool,
    text: Vec<u8>,
    /// For each [`Twin`](super::code::Twin), by how much the other has been charged more in this run.
    pub(crate) prepaid: [i64; 2],
}

impl Scratch {
    #[inline]
    pub(crate) fn is_adopted(&self, table: TableId) -> bool {
        self.adopted.get(table as usize) == Some(&true)
    }
}

/// A join from the touched rows of a table, whose derivations no rule reads.
pub(crate) struct DeferredJoin {
    pub head: TableId,
    pub pass: Pass,
    pub trigger: usize,
    /// What is left of it, once it has begun.
    pub lanes: Vec<Lane>,
}

/// A step that has results left to try.
struct ChoicePoint {
    /// Its place in the code.
    at: usize,
    /// The bindings before it, and how many symbols had been made for those.
    mark: Mark,
    made: usize,
    rest: Remaining,
}

enum Remaining {
    Rows(Scan),
    Listed(IntervalScan),
    Sifted(Sifting),
    /// The numbers of each binding, from `next` on.
    Numbers {
        steps: Vec<Steps>,
        next: usize,
    },
    /// The bindings from this one on have yet to get their symbol.
    Symbols(usize),
    /// These bindings go on at the step itself.
    Branch(Buffer),
}

/// What a search began with: so many choice points, the bindings, and so many symbols made.
#[derive(Clone, Copy, Default)]
struct Base(usize, Mark, usize);

/// Everything that the joins of one rule work on.
pub(crate) struct Join<'a, 'r> {
    pub code: &'a Code,
    pub store: &'a mut Store,
    pub context: &'a mut Context,
    pub scratch: &'a mut Scratch,
    pub meter: &'a mut Meter,
    /// A query's views, and the record of its reads.
    pub reader: Option<&'a mut Reader<'r>>,
    /// In place of that, if the query runs beside others.
    pub shared: Option<&'a Shared<'a>>,
    /// In place of the store and the context's symbols, if it is a lane on another thread.
    pub borrowed: Option<Borrowed<'a>>,
    pub pass: Pass,
    pub head: TableId,
    pub maintenance: Maintenance,
}

impl<'a> Join<'a, '_> {
    /// Runs the steps of a join from scratch.
    pub fn run(&mut self, ops: Span) -> Metered {
        self.prepare(0);
        self.finish(Task { ops, seeds: None })
    }

    /// Goes on from a step, then from the choice points, and then from the changed rows at some places. It stops early once the meter
    /// has less work left than `pause`.
    fn proceed(&mut self, mut next: Option<usize>, (task, seeds): (Task, &mut Range<usize>), pause: i64) -> Metered {
        loop {
            while let Some(at) = next {
                next = self.execute(at)?;
            }
            let (mark, made) = self.scratch.choice_points.last().map_or_else(Default::default, |it| (it.mark, it.made));
            self.undo(mark, made);
            if self.meter.work < pause {
                return Ok(());
            } else if let Some(ChoicePoint { at, rest, .. }) = self.scratch.choice_points.pop() {
                next = self.resume(at, rest)?;
            } else if let Some((trigger, rows)) = task.seeds.filter(|_| seeds.start < seeds.end) {
                if self.scratch.memo.is_full {
                    self.forget();
                }
                let rows = &rows[seeds.start..seeds.end.min(seeds.start + self.batch_rows())];
                seeds.start += rows.len();
                self.meter.spend(rows.len())?;
                next = self.bind_seeds(trigger, rows).then(|| task.ops.range().start);
            } else {
                return Ok(());
            }
        }
    }

    /// The symbols, if they are not the context's.
    #[inline]
    pub fn lent_symbols(&self) -> Option<&'a Symbols> {
        self.shared.map(|shared| shared.symbols).or(self.borrowed.map(|borrowed| borrowed.symbols))
    }

    /// Goes on from a step, and then from each choice point above the base. At last it goes back to that.
    #[inline(always)]
    fn search(
        &mut self,
        mut next: Option<usize>,
        Base(choice_points, first_mark, first_made): Base,
        mut execute: impl FnMut(&mut Self, usize) -> Metered<Option<usize>>,
    ) -> Metered {
        loop {
            while let Some(at) = next {
                next = execute(self, at)?;
            }
            let is_own = self.scratch.choice_points.len() > choice_points;
            let Some(ChoicePoint { at, mark, made, rest }) = self.scratch.choice_points.pop_if(|_| is_own) else {
                self.undo(first_mark, first_made);
                return Ok(());
            };
            self.undo(mark, made);
            next = self.resume(at, rest)?;
        }
    }

    fn base(&self) -> Base {
        Base(self.scratch.choice_points.len(), self.scratch.frame.mark(), self.scratch.made.len())
    }

    /// Drops what is left of a join that was stopped.
    pub fn abandon(&mut self) {
        self.scratch.choice_points.clear();
        self.undo(Mark::default(), 0);
    }

    /// The most bindings of a batch.
    #[inline]
    pub fn batch_rows(&self) -> usize {
        self.context.parallelism.batch_rows().min(self.code.batch_rows)
    }

    /// Executes a step. Returns the next, if any binding is left.
    fn execute(&mut self, at: usize) -> Metered<Option<usize>> {
        let op = &self.code.ops[at];
        if !matches!(op, Op::ScanIfFewer { .. } | Op::Jump(_)) {
            self.meter.spend(self.scratch.frame.bindings())?;
            self.sample_if_due(at)?;
        }
        let holds = match *op {
            Op::Scan { .. } => {
                let scan = self.open(at).all(self.scratch.frame.bindings());
                self.scan(at, scan)?
            }
            Op::IntervalScan { .. } => self.scan_intervals(at, IntervalScan::default())?,
            Op::Endpoint { added, subtracted, result } => self.endpoint(added, subtracted, result),
            Op::ChoosePlan(choose_plan) => return self.choose_plan(choose_plan),
            Op::Present(search) => self.present(search),
            Op::Absent(search) => self.absent(search),
            Op::Fold { search, reading, result } => self.fold(search, reading, result),
            Op::Read { path, key, trigger } => {
                let is_last = |last| trigger >= last && !matches!(self.code.ops[at + 1], Op::Read { .. });
                let goes_on = !self.pass.last_read.is_some_and(is_last);
                self.read(path, key, trigger)? && goes_on
            }
            Op::Compare { a, b, equal } => self.compare(a, b, equal),
            Op::Test { test, a, b } => self.test(test, a, b)?,
            Op::Arithmetic { functor, a, b, result } => self.arithmetic(functor, [a, b], result),
            Op::Apply { .. } => self.apply(at, 0)?,
            Op::Select { condition, first, second, result } => self.select(condition, first, second, result),
            Op::Enumerate { bounds, .. } => {
                let steps = self.steps(bounds);
                let sizes = (0..).zip(&steps).map(|(binding, steps)| (binding, steps.remaining() as usize));
                !self.leave_to_sieve(at, sizes) && self.enumerate(at, steps, 0)
            }
            Op::ScanIfFewer { bounds, scan } => return Ok(self.scan_if_fewer(bounds, scan as usize).then_some(at + 1)),
            Op::Jump(to) => return Ok(Some(to as usize)),
            Op::InRange { bounds, number } => self.is_in_range(bounds, number),
            Op::Derive(head) => {
                if self.maintenance == Maintenance::Stateless {
                    self.sample_unstored(at, head);
                }
                self.derive(head).map(|()| false)?
            }
        };
        Ok(holds.then_some(at + 1))
    }

    /// Takes the next batch of the results of a step. Returns as [`Join::execute`] does.
    fn resume(&mut self, at: usize, rest: Remaining) -> Metered<Option<usize>> {
        let holds = match rest {
            Remaining::Rows(scan) => self.scan(at, scan)?,
            Remaining::Listed(scan) => self.scan_intervals(at, scan)?,
            Remaining::Sifted(sifting) => self.sift(at, sifting)?,
            Remaining::Numbers { steps, next } => self.enumerate(at, steps, next),
            Remaining::Symbols(next) => self.apply(at, next)?,
            Remaining::Branch(bindings) => {
                let count = bindings.len();
                self.scratch.frame.descend(bindings, count);
                return Ok(Some(at));
            }
        };
        Ok(holds.then_some(at + 1))
    }

    /// Leaves results of a step for later, when the frame will be as it is now.
    fn leave(&mut self, at: usize, rest: Remaining) {
        let Scratch { choice_points, frame, made, .. } = self.scratch;
        choice_points.push(ChoicePoint { at, mark: frame.mark(), made: made.len(), rest });
    }

    #[inline]
    fn undo(&mut self, mark: Mark, made: usize) {
        self.scratch.frame.undo(mark);
        if made < self.scratch.made.len() {
            let spared = self.scratch.memo.spare(&mut self.scratch.made, made, &self.context.symbols);
            let (before, symbols) = (self.context.symbols.bytes() + spared, &mut self.context.symbols);
            symbols.free_temporaries(self.scratch.made.drain(made..).as_slice());
            self.meter.headroom = self.meter.headroom + Size::of_bytes(before - symbols.bytes());
        }
    }

    /// A table, and the frame beside it.
    #[inline]
    pub fn table(&mut self, source: Source) -> (&Table, &mut Frame) {
        let table = match (source, &self.reader, self.shared) {
            (Source::View(table), Some(reader), _) => &reader.store.tables[table as usize],
            (Source::View(table), _, Some(shared)) => &shared.reader.tables[table as usize],
            (Source::View(table), ..) if let Some(views) = self.borrowed.and_then(|it| it.views) => {
                &views[table as usize]
            }
            (Source::Own(table) | Source::View(table), ..) => {
                &self.borrowed.map_or(&self.store.tables[..], |it| it.tables)[table as usize]
            }
        };
        (table, &mut self.scratch.frame)
    }
}
