//! Runs one join: an index nested-loop join, interpreted from bytecode, which counts each derivation in the rule's
//! head.
//!
//! The search is depth first and materializes no intermediate result. It backtracks through its own stack of choice
//! points, as Prolog does, so a long rule needs no deep call stack. The stack holds row ids and no references, so
//! derivations can be counted during the search, a batch at a time. A row that this adds to a table under search is not
//! yet present, so the search skips it.

mod choose_plan;
mod counting;
mod expressions;
pub mod parallel;
mod pass;

use std::{collections::BTreeSet, ops::Range};

use cutwater_datalog::value::{Patterns, Steps};
use cutwater_store::{
    parallel::{Parallelism, Partitions},
    symbols::{Symbols, temporaries::Temporaries},
    table::{
        IndexId, NEW, OLD, Table,
        codec::Pieces,
        hash::RowId,
        words::{BATCH_ROWS, Batch, gather, width},
    },
};

use self::{
    choose_plan::Branch,
    expressions::store,
    parallel::{Access, Shared},
    pass::is_visible,
};
use crate::{
    budget::{COUNT_WORK, Meter, Metered, SEEK_WORK},
    eval::{
        aggregate::{self, Reading},
        code::{AtomRole, Code, Maintenance, Op, Pattern, Register, Search, Seed, Source, Span, Trigger},
        dred,
        stopwatch::Stopwatch,
        store::{Store, TableId},
    },
    views::{KeySearch, PathId, ReadChange, Reader},
};

pub(crate) use self::pass::Pass;

/// What all the rules of a program, or of a tenant, share.
#[derive(Default)]
pub struct Context {
    /// Those of all their tables.
    pub symbols: Symbols,
    /// Those of `match` that have been compiled.
    pub patterns: Patterns,
    /// How many rule instances have derived nothing because an expression had no value.
    pub undefined: u64,
    /// How many rows, and numbers of ranges, the joins have gone on with.
    pub tried: u64,
    /// How large tasks are divided.
    pub parallelism: Parallelism,
    /// Where a program's time goes.
    pub stopwatch: Stopwatch,
    /// The tables that come to a fixed point before each round of the others, and so add nothing to the order of their ranks.
    pub eager: BTreeSet<usize>,
}

impl Context {
    /// The symbols, unless a join borrows others.
    #[inline]
    pub fn symbols_or<'a>(&'a self, shared: Option<&Shared<'a>>) -> &'a Symbols {
        shared.map_or(&self.symbols, |shared| shared.symbols)
    }
}

/// Buffers that last from one join to the next, so that they are allocated once.
#[derive(Default)]
pub struct Scratch {
    pub(crate) registers: Vec<u32>,
    /// By table, the recursive rows to insert or overdelete in the next round.
    pub pending: Vec<Vec<RowId>>,
    /// By table, the changes of the outputs that are not kept.
    pub outputs: Vec<Pieces>,
    /// In a program, by table: the size of all the rows that such an output has.
    pub unstored: Vec<i64>,
    /// The joins for those outputs that have yet to run.
    pub deferred: Vec<DeferredJoin>,
    /// The derivations that have yet to be counted.
    pub derived: Batch,
    /// Of a rule that derives very many, earlier batches that wait to be counted in bulk.
    pub waiting: Vec<Batch>,
    /// How many derivations the running rule has found on the calling thread.
    pub found: usize,
    /// In a join that may only read the tenant, the reads that its caller is to record.
    pub reads: Vec<ReadChange>,
    /// Whether derivations and reads are dropped.
    pub is_dry_run: bool,
    /// The reads that need a fetch.
    pub unfetched: Vec<ReadChange>,
    pub(crate) temporaries: Temporaries,
    choice_points: Vec<ChoicePoint>,
    /// The rows that searches of interval indexes have found, and that have yet to be tried.
    listed: Vec<RowId>,
    text: Vec<u8>,
}

/// A join from the touched rows of a table, whose derivations no rule reads.
pub struct DeferredJoin {
    pub(crate) head: TableId,
    pub(crate) pass: Pass,
    pub(crate) trigger: usize,
    pub(crate) partitions: Partitions,
}

/// A step that has results left to try.
struct ChoicePoint {
    /// The step after it.
    next: usize,
    /// The highest rank among the rows before it.
    rank: i64,
    rest: Remaining,
}

enum Remaining {
    Rows {
        search: Search,
        index: Option<IndexId>,
        pattern: Pattern,
        row: Option<RowId>,
    },
    /// Those of [`Scratch::listed`] from this place on.
    Listed {
        search: Search,
        pattern: Pattern,
        first: usize,
    },
    Numbers {
        steps: Steps,
        result: Register,
    },
}

/// Everything that the joins of one rule work on.
pub(crate) struct Join<'a, 'r> {
    pub code: &'a Code,
    pub store: Access<'a>,
    pub context: &'a mut Context,
    pub scratch: &'a mut Scratch,
    pub meter: &'a mut Meter,
    /// A query's views, and the record of its reads.
    pub reader: Option<&'a mut Reader<'r>>,
    /// In a parallel worker or a query beside others, which have no reader, the tables of the views.
    pub shared_views: &'a [Table],
    /// In those two, what they borrow from their caller.
    pub shared: Option<&'a Shared<'a>>,
    pub pass: Pass,
    pub head: TableId,
    pub maintenance: Maintenance,
}

#[inline]
fn table<'a>(source: Source, store: &'a Store, reader: &'a Option<&mut Reader>, shared: &'a [Table]) -> &'a Table {
    match (source, reader) {
        (Source::View(table), Some(reader)) => &reader.store.tables[table as usize],
        (Source::View(table), None) => &shared[table as usize],
        (Source::Own(table), _) => &store.tables[table as usize],
    }
}

#[inline(always)]
fn unify(pattern: Pattern, words: &[u32], code: &Code, registers: &mut [u32]) -> bool {
    for &[offset, register] in code.numbers(pattern.binds).as_chunks().0 {
        registers[register as usize] = words[offset as usize];
    }
    let mut checks = code.numbers(pattern.checks).as_chunks().0.iter();
    checks.all(|&[offset, register]| registers[register as usize] == words[offset as usize])
}

impl Join<'_, '_> {
    /// Runs one morsel of a partition: finds the derivations that its next rows gain or lose through one atom.
    pub fn seed_morsel(&mut self, trigger: &Trigger, rows: &[RowId], partition: &mut Range<usize>) -> Metered {
        let (first, enough) = (partition.start, self.meter.work - self.context.parallelism.work as i64);
        for rows in rows[first..partition.end].chunks(BATCH_ROWS) {
            table(trigger.source, &self.store, &self.reader, self.shared_views).prefetch(rows);
            for &id in rows {
                partition.start += 1;
                if let Some(rank) = self.seed(trigger, id)? {
                    self.search(trigger.ops.range().start, rank)?;
                }
                if self.meter.work <= enough {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Runs a join from no row. If it begins by reading all of a large table, it starts from each row of that instead.
    pub fn run(&mut self, ops: Span) -> Metered {
        let Range { start, end } = ops.range();
        let reads = self.code.ops[start..].iter().take_while(|op| matches!(op, Op::Read { .. })).count();
        // The other branches are taken only if they have far fewer rows, and may jump back into the preferred one's
        // steps.
        let (first, work) = match &self.code.ops[start + reads] {
            Op::ChoosePlan(choose_plan) => match self.choose(choose_plan) {
                (Branch { at, .. }, work) if at == choose_plan.preferred => (at as usize, work),
                _ => return self.search(start, 0),
            },
            _ => (start + reads, 0),
        };
        let Op::Scan { search, index: None, pattern } = self.code.ops[first] else {
            return self.search(start, 0);
        };
        if self.key(search).0.held() <= self.context.parallelism.rows() {
            return self.search(start, 0);
        }
        for at in start..start + reads {
            self.meter.spend(1)?;
            self.execute(&self.code.ops[at], at + 1, &mut 0)?;
        }
        self.meter.spend(1 + work)?;
        let (Search { source, role, .. }, ops) = (search, Span::new(first + 1..end));
        let rows = Vec::from_iter(self.key(search).0.ids());
        self.seed_all(&Trigger { source, recursive: role.recursive, seed: Seed::All, pattern, ops }, &rows)
    }

    /// Binds a row's variables and returns its rank, if it has the kind of change that this pass handles, and matches.
    #[inline(always)]
    fn seed(&mut self, trigger: &Trigger, id: RowId) -> Metered<Option<i64>> {
        self.meter.spend(1)?;
        self.context.tried += 1;
        let table = table(trigger.source, &self.store, &self.reader, self.shared_views);
        let changed = match trigger.seed {
            Seed::Present => trigger.recursive || table.change(id) == self.pass.change,
            Seed::All => table.flags(id) & self.pass.time(trigger.source) != 0,
            Seed::Absent => table.change(id) == -self.pass.change,
            Seed::Fold { reading, result } => {
                let [old, new] = [OLD, NEW].map(|time| aggregate::value(table, Some(id), time, reading));
                let value = if self.pass.change > 0 { new } else { old };
                self.context.undefined += u64::from(reading == Reading::Total && self.pass.change > 0 && new.is_none());
                value.map(|value| store(&mut self.scratch.registers, result, value)).is_some() && old != new
            }
        };
        if !changed || !unify(trigger.pattern, table.words(id), self.code, &mut self.scratch.registers) {
            return Ok(None);
        }
        Ok(Some(if trigger.recursive { dred::rank(table, id) } else { 0 }))
    }

    #[inline(always)]
    fn search(&mut self, mut at: usize, mut rank: i64) -> Metered {
        loop {
            at += 1;
            match self.code.ops[at - 1] {
                Op::ScanIfFewer { bounds, scan } => {
                    at = if self.has_fewer_rows(scan, self.steps(bounds).remaining() / 2) { scan as usize } else { at };
                    continue;
                }
                Op::Jump(to) => {
                    at = to as usize;
                    continue;
                }
                _ => self.meter.spend(1)?,
            }
            if !self.execute(&self.code.ops[at - 1], at, &mut rank)? {
                let Some(resumed) = self.backtrack() else { return Ok(()) };
                (at, rank) = resumed;
                self.context.tried += 1;
            }
        }
    }

    /// Executes a step, and returns whether it holds. One with several results pushes a choice point, and returns
    /// false.
    #[inline(always)]
    fn execute(&mut self, op: &Op, next: usize, highest_rank: &mut i64) -> Metered<bool> {
        let rank = *highest_rank;
        Ok(match *op {
            Op::Scan { search, index, pattern } => {
                let (table, key) = self.key(search);
                let row = table.first_in(index, &self.scratch.registers, key);
                if row.is_some() {
                    self.scratch.choice_points.push(ChoicePoint {
                        next,
                        rank,
                        rest: Remaining::Rows { search, index, pattern, row },
                    });
                }
                false
            }
            Op::IntervalScan { search, index, pattern } => {
                let rest = Remaining::Listed { search, pattern, first: self.list(search, index)? };
                self.scratch.choice_points.push(ChoicePoint { next, rank, rest });
                false
            }
            Op::Endpoint { added, subtracted, result } => self.assign(result, Some(self.endpoint(added, subtracted))),
            Op::ChoosePlan(ref choose_plan) => {
                self.choose_plan(choose_plan, rank);
                false
            }
            Op::Present(search) => {
                let (table, key) = self.key(search);
                let found = table
                    .find(&self.scratch.registers, key)
                    .filter(|&id| is_visible(self.pass.visibility(search), table.flags(id)));
                if let (Some(id), true) = (found, search.role.recursive) {
                    *highest_rank = rank.max(dred::rank(table, id));
                }
                found.is_some()
            }
            Op::Absent(search) => {
                let (table, key) = self.key(search);
                table
                    .find(&self.scratch.registers, key)
                    .is_none_or(|id| table.flags(id) & self.pass.visibility(search) == 0)
            }
            Op::Fold { search, reading, result } => self.fold(search, reading, result),
            Op::Read { path, key, trigger } => self.read(path, key, trigger)?,
            Op::Compare { a, b, equal } => {
                let word = |register: Register, word: usize| self.scratch.registers[register as usize + word];
                (0..width(a.kind)).all(|at| word(a.register, at) == word(b, at)) == equal
            }
            Op::Test { test, a, b } => self.test(test, a, b)?,
            Op::Arithmetic { functor, a, b, result } => {
                self.assign(result, functor.apply_to_numbers(self.number(a), self.number(b)))
            }
            Op::Apply { functor, arguments, result } => self.apply(functor, arguments, result)?,
            Op::Enumerate { bounds, result } => {
                self.scratch.choice_points.push(ChoicePoint {
                    next,
                    rank,
                    rest: Remaining::Numbers { steps: self.steps(bounds), result },
                });
                false
            }
            Op::ScanIfFewer { .. } | Op::Jump(_) => unreachable!("a search follows jumps itself"),
            Op::InRange { bounds, number } => self.steps(bounds).contains(self.number(number)),
            Op::Derive(head) => {
                self.meter.spend(COUNT_WORK)?;
                if !self.scratch.temporaries.is_empty() {
                    self.scratch.temporaries.keep(self.code.numbers(head), &self.scratch.registers);
                }
                if self.scratch.derived.push(gather(&self.scratch.registers, self.code.numbers(head)), rank) {
                    self.count_batch()?;
                }
                false
            }
        })
    }

    /// Records a read, or leaves that to the caller. Returns false if the key needs a fetch that this join cannot make.
    #[inline(always)]
    fn read(&mut self, path: PathId, key: Span, trigger: u32) -> Metered<bool> {
        let Some(Reader { store, recorder, .. }) = &mut self.reader else {
            return self.read_shared(path, key, trigger);
        };
        let Scratch { registers, temporaries, .. } = self.scratch;
        let search =
            &KeySearch { path, key: self.code.numbers(key), registers, trigger, change: self.pass.change as i32 };
        recorder.record(search, (store, &mut self.context.symbols, temporaries), self.meter).map(|()| true)
    }

    #[inline(never)]
    fn read_shared(&mut self, path: PathId, key: Span, trigger: u32) -> Metered<bool> {
        let Scratch { registers, reads, is_dry_run, unfetched, .. } = self.scratch;
        let search =
            &KeySearch { path, key: self.code.numbers(key), registers, trigger, change: self.pass.change as i32 };
        let Some(Shared { symbols, reader: Some(reader) }) = self.shared else { unreachable!("a query reads views") };
        if *is_dry_run && !reader.reads.is_public(path) {
            return Ok(true);
        }
        let (read, needs_fetch) = reader.reads.prepare(search, symbols, self.meter)?;
        let is_held = !needs_fetch;
        if !(is_held && *is_dry_run) {
            self.meter.grow(read.size())?;
            if is_held { reads } else { unfetched }.push(read);
        }
        Ok(is_held)
    }

    /// Takes the next result of the latest choice point. Returns the step at which to continue, and the rank so far.
    #[inline(always)]
    fn backtrack(&mut self) -> Option<(usize, i64)> {
        let Scratch { choice_points, listed, registers, .. } = self.scratch;
        loop {
            let ChoicePoint { next, rank, rest } = choice_points.last_mut()?;
            match rest {
                Remaining::Numbers { steps, result } => {
                    if let Some(number) = steps.next() {
                        store(registers, *result, number);
                        return Some((*next, *rank));
                    }
                }
                Remaining::Rows { search, index, pattern, row } => {
                    let table = table(search.source, &self.store, &self.reader, self.shared_views);
                    let visibility = self.pass.visibility(*search);
                    while let Some(id) = *row {
                        // How many records are vacant depends on the table's past, and the work must not.
                        self.meter.work -= i64::from(!table.is_vacant(id));
                        *row = table.next_in(*index, id);
                        if is_visible(visibility, table.flags(id))
                            && unify(*pattern, table.words(id), self.code, registers)
                        {
                            let resumed = (*next, rank_with(*rank, search.role, table, id));
                            if row.is_none() {
                                choice_points.pop();
                            }
                            return Some(resumed);
                        }
                    }
                }
                Remaining::Listed { search, pattern, first } => {
                    let table = table(search.source, &self.store, &self.reader, self.shared_views);
                    let visibility = self.pass.visibility(*search);
                    while listed.len() > *first {
                        let id = listed.pop()?;
                        if is_visible(visibility, table.flags(id))
                            && unify(*pattern, table.words(id), self.code, registers)
                        {
                            return Some((*next, rank_with(*rank, search.role, table, id)));
                        }
                    }
                }
            }
            choice_points.pop();
        }
    }

    /// Lists the rows that an interval index has for an interval. Returns where they begin in [`Scratch::listed`].
    #[inline(never)]
    fn list(&mut self, search: Search, index: IndexId) -> Metered<usize> {
        let (key, endpoints) = self.code.numbers(search.key).split_last_chunk().expect("an interval after the key");
        let interval = endpoints.map(|endpoint| self.number(endpoint));
        let Scratch { listed, registers, .. } = self.scratch;
        let (table, first) = (table(search.source, &self.store, &self.reader, self.shared_views), listed.len());
        let runs = table.interval(index).search(gather(registers, key), interval, listed);
        self.meter.spend(SEEK_WORK * runs + listed.len() - first)?;
        Ok(first)
    }

    #[inline]
    fn key(&self, search: Search) -> (&Table, &[Register]) {
        (table(search.source, &self.store, &self.reader, self.shared_views), self.code.numbers(search.key))
    }
}

/// The highest rank of a derivation, once this row has joined it.
#[inline(always)]
fn rank_with(rank: i64, role: AtomRole, table: &Table, id: RowId) -> i64 {
    if role.recursive { rank.max(dred::rank(table, id)) } else { rank }
}
