//! Incremental evaluation of the derived relations of one program or query, a stratum at a time.
//!
//! A non-recursive stratum is maintained by the counting algorithm (Gupta, Mumick and Subrahmanian, 1993): each row
//! counts its derivations. It first loses those that the changes of lower strata remove, and then gains those that they
//! add. In a recursive stratum each of the two passes is followed by semi-naive evaluation (Bancilhon, 1986): rounds
//! that join only from the *frontier*, the rows that the round before changed, until a fixed point.
//!
//! - `code` is the bytecode, and `join` interprets it.
//! - `store` holds the tables with their projections and aggregates (`aggregate`, `heaps`).
//! - `dred` deletes in recursive strata, and `pruning` keeps subsumed rows out of them.
//! - `late_indexes` takes the indexing of a large step's rows off the way to its result.
//! - `dry_run` finds beforehand what a query needs of public views.
//! - `from_filters` is a second way to evaluate a query from scratch.
//! - `stopwatch` notes where a program's time goes, and `sampler` whose it is, for which `claims` finds the tenants of shared rows.

pub(crate) mod aggregate;
pub(crate) mod claims;
pub(crate) mod code;
pub(crate) mod dred;
mod dry_run;
mod from_filters;
mod heaps;
pub mod join;
pub mod late_indexes;
pub(crate) mod pruning;
pub(crate) mod sampler;
pub(crate) mod stopwatch;
pub mod store;

use std::io;

use cutwater_plan::RuleError;
use cutwater_rows::ChangesBuilder;
use cutwater_store::{
    image::{self, Image},
    symbols::Symbols,
    table::{self, Table, codec, hash::RowId},
};

use self::{
    code::{Code, Maintenance, Rule, Seed, Source, Span, Stratum, Trigger, Twin},
    join::{Context, DeferredJoin, Join, Pass, Scratch, Shared, Task},
    pruning::Pruner,
    stopwatch::Account,
    store::{Store, TableId, Uncounted, size_of_table},
};
use crate::{
    budget::{Limit, Meter, Metered},
    views::{Hits, Reader},
};

/// The work of a round of recursion, beyond that of its joins.
const ROUND_WORK: usize = 4;
/// How many triggers are found to have no rows for a unit of work.
const TRIGGERS_PER_WORK: usize = 8;

/// The derived relations of one program or query, and the code that maintains them.
pub struct Derived {
    /// Its rules.
    pub code: Code,
    /// Its tables.
    pub store: Store,
    /// How many rounds have inserted rows: the highest rank.
    rounds: i64,
}

/// What a run needs, beside the rules and their tables.
pub struct Run<'a, 'r> {
    /// What it shares with other runs.
    pub context: &'a mut Context,
    /// Its buffers.
    pub scratch: &'a mut Scratch,
    /// What it may use.
    pub meter: &'a mut Meter,
    /// For a query that runs alone, its views.
    pub reader: Option<&'a mut Reader<'r>>,
    /// For a query that runs beside others, in place of the reader and of the context's symbols.
    pub shared: Option<&'a Shared<'a>>,
}

impl Derived {
    pub(crate) fn new(code: Code, store: Store) -> Derived {
        Derived { code, store, rounds: 0 }
    }

    /// Derives what follows from the inputs: from all their rows, when nothing has been derived, or from their changes.
    /// The changes of outputs that are not kept are left for `resume`.
    pub fn run(&mut self, uncounted: Uncounted, run: Run) -> Metered {
        self.evaluate(uncounted, false, in_order, run)
    }

    /// Derives from scratch what followed from a query's views before their present step.
    pub fn rewind(&mut self, run: Run) -> Metered {
        self.evaluate(Uncounted::All, true, in_order, run)
    }

    fn evaluate(&mut self, uncounted: Uncounted, is_rewound: bool, from_scratch: FromScratch, run: Run) -> Metered {
        run.scratch.pending.resize(run.scratch.pending.len().max(self.store.tables.len()), Vec::new());
        run.scratch.prepaid = [0; 2];
        run.meter.spend(self.code.triggers.len())?;
        self.with_join(run, |join, rounds| {
            join.pass.is_rewound = is_rewound;
            join.code.strata.iter().try_for_each(|stratum| {
                let uncounted_in =
                    |join: &Join, table| if join.scratch.is_adopted(table) { Uncounted::Changes } else { uncounted };
                for summary in stratum.summaries.range() {
                    let (source, table) =
                        (join.store.summaries[summary].shape.source, join.store.summaries[summary].table);
                    let uncounted = uncounted_in(join, table);
                    // An adopted table has rows that are not touched.
                    let are_all_touched = uncounted == Uncounted::Changes || !join.scratch.is_adopted(source);
                    timed(join, Account::Table(table), |join| match join.context.is_program && are_all_touched {
                        true => join.store.refresh_own(summary, uncounted, join.context, join.meter),
                        false => {
                            join.store.refresh(summary, uncounted, join.context.symbols_or(join.shared), join.meter)
                        }
                    })?;
                }
                join.maintenance = stratum.maintenance;
                let uncounted =
                    join.code.numbers(stratum.tables).first().map_or(uncounted, |&it| uncounted_in(join, it));
                Rules { join, stratum, rounds, pruner: Pruner::new(&stratum.prunings), collect_at: 0, price: 0 }
                    .run(uncounted, from_scratch)
            })
        })?;
        if self.errors().is_some_and(|errors| errors.present() > 0) { Err(Limit::Error) } else { Ok(()) }
    }

    /// Between steps: derives all rows of the outputs that are not stored.
    pub(crate) fn derive_unstored(&mut self, run: Run) -> Metered {
        run.scratch.prepaid = [0; 2];
        self.with_join(run, |join, rounds| {
            join.maintenance = Maintenance::Stateless;
            join.code.strata.iter().filter(|it| it.maintenance == Maintenance::Stateless).try_for_each(|stratum| {
                Rules { join, stratum, rounds, pruner: Pruner::new(&stratum.prunings), collect_at: 0, price: 0 }
                    .run(Uncounted::All, in_order)
            })
        })
    }

    /// Between steps: writes all but its code, and of that the constants. Their words depend on what the symbols had before.
    pub(crate) fn save(&self, to: &mut image::Writer) -> io::Result<()> {
        let Derived { code, store, rounds } = self;
        code.registers.save(to)?;
        code.symbols.save(to)?;
        rounds.save(to)?;
        store.save(to)
    }

    /// Takes what one with the same code has saved.
    pub(crate) fn restore(&mut self, from: &mut image::Reader) -> io::Result<()> {
        (self.code.registers, self.code.symbols) = (Image::load(from)?, Image::load(from)?);
        self.rounds = Image::load(from)?;
        self.store.restore(from)
    }

    /// Takes from another version, between its steps, the table that is the `same` as each of its own, if any is.
    pub(crate) fn adopt(&mut self, mut old: Derived, same: &[Option<TableId>]) {
        self.rounds = old.rounds;
        (0..).zip(same).for_each(|(own, same)| same.iter().for_each(|&its| self.store.adopt(own, &mut old.store, its)));
    }

    /// Whether its tables may hold texts that are neither in its inputs nor among its constants.
    pub fn makes_symbols(&self) -> bool {
        self.code.ops.iter().any(|op| op.makes_symbol())
    }

    /// The error with which its last run has ended.
    pub fn error(&self, symbols: &Symbols) -> Option<RuleError> {
        let (table, mut rows) = (self.errors()?, ChangesBuilder::default());
        table.present_ids().for_each(|row| codec::encode_row(&mut rows, 1, table, row, symbols));
        RuleError::first_of([&rows.finish()])
    }

    fn errors(&self) -> Option<&Table> {
        self.code.errors.map(|errors| &self.store.tables[errors as usize])
    }

    /// Runs a deferred join for a turn. Returns the output that it derives.
    pub(crate) fn resume(&mut self, run: Run) -> Metered<TableId> {
        let mut deferred = run.scratch.deferred.pop().expect("a deferred join");
        self.with_join(run, |join, _| {
            (join.head, join.pass, join.maintenance) = (deferred.head, deferred.pass, Maintenance::Stateless);
            let trigger = &join.code.triggers[deferred.trigger];
            let rule = join.code.rules.partition_point(|rule| rule.triggers.range().end <= deferred.trigger);
            timed(join, Account::Rule(rule), |join| {
                with_touched(join, trigger, |join, rows| {
                    let task = Task { ops: trigger.ops, seeds: Some((trigger, rows)) };
                    match &mut deferred.lanes {
                        lanes if lanes.is_empty() => {
                            join.prepare(rows.len());
                            *lanes = join.begin(task)?
                        }
                        lanes => join.take_turn(task, lanes)?,
                    }
                    if !deferred.lanes.is_empty() {
                        join.scratch.deferred.push(deferred);
                    }
                    join.flush()
                })
            })?;
            Ok(join.head)
        })
    }

    fn with_join<T>(&mut self, run: Run, work: impl FnOnce(&mut Join, &mut i64) -> T) -> T {
        let Derived { code, store, rounds } = self;
        let Run { context, scratch, meter, reader, shared } = run;
        context.stopwatch.start();
        scratch.frame.begin(std::mem::take(&mut code.registers));
        let (pass, head, maintenance) = (Pass::FROM_SCRATCH, 0, Maintenance::Counting);
        let mut join =
            Join { code, store, context, scratch, meter, reader, shared, borrowed: None, pass, head, maintenance };
        let done = work(&mut join, rounds);
        join.abandon();
        if join.scratch.deferred.last().is_none_or(|paused| paused.lanes.is_empty()) {
            join.forget();
        }
        code.registers = scratch.frame.end();
        done
    }
}

/// The rules of one stratum, at work.
struct Rules<'s, 'a, 'r> {
    join: &'s mut Join<'a, 'r>,
    stratum: &'s Stratum,
    rounds: &'s mut i64,
    pruner: Pruner<'s>,
    /// How many rows must be touched for the next collection: twice what the last left, which amortizes its cost.
    collect_at: usize,
    /// All that the last one removed may have come back, so the next waits for so many displaced rows to pay for that.
    price: usize,
}

impl<'a> Rules<'_, 'a, '_> {
    fn run(mut self, uncounted: Uncounted, from_scratch: FromScratch) -> Metered {
        if uncounted == Uncounted::All {
            self.rederive()?;
            for rules in [self.stratum.facts, self.stratum.rules] {
                self.each_rule(rules, Pass::FROM_SCRATCH, from_scratch)?;
            }
        } else if self.is_dirty() {
            self.each_rule(self.stratum.rules, Pass::DELETE, from_below)?;
            self.recurse(Pass::OVERDELETE)?;
            self.rederive()?;
            self.each_rule(self.stratum.rules, Pass::INSERT, from_below)?;
        } else {
            return Ok(());
        }
        self.derive()?;
        if self.pruner.drop_displaced(self.join.store, &mut self.join.scratch.pending) {
            self.recurse(Pass::PRUNE)?;
            self.rederive()?;
            self.recurse(Pass::DERIVE)?;
        }
        self.order_touched();
        Ok(())
    }

    /// Threads touch rows in another order than one does, which must make no difference.
    fn order_touched(&mut self) {
        let has_had_lanes = std::mem::take(&mut self.join.scratch.has_had_lanes);
        for &table in self.join.code.numbers(self.stratum.tables) {
            let Store { tables, summaries, .. } = &mut *self.join.store;
            if has_had_lanes {
                let summaries = summaries.iter().filter(|it| it.shape.source == table).map(|it| it.table);
                summaries.chain([table]).for_each(|table| tables[table as usize].sort_touched());
            } else {
                tables[table as usize].order_touched();
            }
        }
    }

    /// Inserts all that follows from the pending rows, and collects displaced rows on the way.
    fn derive(&mut self) -> Metered {
        self.recurse(Pass::DERIVE)?;
        while self.is_collection_due() {
            self.collect()?;
            self.recurse(Pass::DERIVE)?;
        }
        // A group may need a row that it has displaced, so none is collected while the groups fall back.
        self.collect_at = usize::MAX;
        self.pruner.rederive(self.join.store, self.join.meter)?;
        self.recurse(Pass::DERIVE)
    }

    fn is_collection_due(&self) -> bool {
        self.pruner.has_displaced_and_swept(self.price) && self.touched_rows() >= self.collect_at
    }

    fn touched_rows(&self) -> usize {
        self.recursive_tables().map(|id| self.join.store.tables[id].touched().len()).sum()
    }

    /// Between two sweeps: deletes the displaced rows with what follows from them, and frees their records.
    fn collect(&mut self) -> Metered {
        self.pruner.drop_displaced(self.join.store, &mut self.join.scratch.pending);
        self.recurse(Pass::PRUNE)?;
        self.pruner.forget_absent(self.join.store);
        let touched = self.touched_rows();
        for id in self.recursive_tables() {
            let table = &mut self.join.store.tables[id];
            let before = size_of_table(table);
            self.join.scratch.has_had_lanes.then(|| table.sort_touched());
            table.remove_transient(|table, row| self.pruner.needs(id as TableId, table, row));
            self.join.meter.grow(size_of_table(table) - before)?;
        }
        (self.collect_at, self.price) = (2 * self.touched_rows(), self.pruner.price_of(touched - self.touched_rows()));
        self.rederive_counted();
        Ok(())
    }

    /// Whether anything that the rules read may have changed.
    fn is_dirty(&self) -> bool {
        let (Join { code, store, .. }, hits) = (&*self.join, hits(self.join));
        let mut triggers = code.rules[self.stratum.rules.range()].iter().flat_map(|rule| rule.triggers.range());
        self.stratum.has_input
            || triggers.any(|trigger| match (code.triggers[trigger].source, hits) {
                (Source::View(_), Some(hits)) => hits.has(trigger),
                (Source::Own(table) | Source::View(table), _) => !store.tables[table as usize].touched().is_empty(),
            })
    }

    fn each_rule(&mut self, rules: Span, pass: Pass, mut run: impl FnMut(&mut Join, &Rule) -> Metered) -> Metered {
        self.join.pass = pass.within(self.join.pass);
        for (index, rule) in rules.range().zip(&self.join.code.rules[rules.range()]) {
            self.join.head = rule.head;
            self.join.meter.spend(1 + rule.triggers.range().len() / TRIGGERS_PER_WORK)?;
            timed(self.join, Account::Rule(index), |join| {
                prepaid(join, rule.twin, |join| run(join, rule).and_then(|()| join.flush()))
            })?;
        }
        Ok(())
    }

    /// The tables whose rows have ranks.
    fn recursive_tables(&self) -> impl Iterator<Item = usize> + Clone + use<'a> {
        let tables = if self.stratum.maintenance == Maintenance::Dred { self.stratum.tables } else { Span::default() };
        self.join.code.numbers(tables).iter().map(|&table| table as usize)
    }

    /// Semi-naive rounds: inserts or overdeletes the pending rows, and joins from them, until none is pending.
    fn recurse(&mut self, pass: Pass) -> Metered {
        if self.stratum.maintenance != Maintenance::Dred {
            return Ok(());
        }
        let (tables, inserting) = (self.recursive_tables(), pass.change > 0);
        let mut frontier = std::mem::take(&mut self.join.scratch.frontier);
        while self.has_pending_rows(inserting)? {
            frontier.resize(self.join.scratch.pending.len(), Vec::new());
            *self.rounds += i64::from(inserting);
            let Join { context, scratch, .. } = &*self.join;
            let is_eager = tables.clone().any(|id| context.eager.contains(&id) && !scratch.pending[id].is_empty());
            for id in tables.clone() {
                let rows = &mut frontier[id];
                rows.clear();
                if !is_eager || self.join.context.eager.contains(&id) {
                    std::mem::swap(rows, &mut self.join.scratch.pending[id]);
                }
                self.join.meter.spend(ROUND_WORK + rows.len())?;
                if rows.is_empty() {
                    continue;
                }
                let (context, store) = (&mut *self.join.context, &mut *self.join.store);
                let are_many = inserting && rows.len() >= context.large_rows();
                let is_late = context.late_indexes.defers(store, id as TableId, are_many);
                let table = &mut store.tables[id];
                table::sort(rows, table.bound());
                let before = size_of_table(table);
                let threads = context.threads_for_pass(rows.len());
                if inserting && !is_late {
                    threads.into_iter().for_each(|threads| table.index_in_bulk(threads));
                    table.index_new_rows();
                }
                if inserting {
                    dred::begin_insertion(table, rows, *self.rounds, threads)
                } else {
                    dred::begin_overdeletion(table, rows, threads)
                }
                self.join.meter.grow(size_of_table(table) - before)?;
                self.join.context.stopwatch.lap(Account::Table(id as TableId), rows.len() as u64);
            }
            self.each_rule(self.stratum.rules, pass, |join, rule| from_frontier(join, rule, &frontier))?;
            for id in tables.clone().filter(|&id| !frontier[id].is_empty()) {
                let table = &mut self.join.store.tables[id];
                let before = size_of_table(table);
                dred::end_round(
                    table,
                    &frontier[id],
                    inserting,
                    self.join.context.threads_for_pass(frontier[id].len()),
                );
                self.join.meter.grow(size_of_table(table) - before)?;
            }
            if inserting {
                self.pruner.after_insertion(&frontier, self.join.store);
            } else {
                self.pruner.after_overdeletion(&frontier, self.join.store, &mut self.join.scratch.pending);
            }
        }
        frontier.iter_mut().for_each(table::clear);
        self.join.scratch.frontier = frontier;
        Ok(())
    }

    /// Whether there is another round. Pruned relations choose more rows only once all else has reached a fixed point,
    /// and not while a collection is due.
    fn has_pending_rows(&mut self, inserting: bool) -> Metered<bool> {
        while self.recursive_tables().all(|table| self.join.scratch.pending[table].is_empty()) {
            let may_choose = inserting && !self.is_collection_due();
            let Join { store, scratch, meter, .. } = self.join;
            if !may_choose || !self.pruner.choose(store, &mut scratch.pending, meter)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Once overdeletion has ended, brings back what still has a derivation, or is now the best of its group.
    fn rederive(&mut self) -> Metered {
        self.rederive_counted();
        self.pruner.rederive(self.join.store, self.join.meter)
    }

    /// Makes each absent row that has a derivation pending: those that were overdeleted, and new rows of an input.
    fn rederive_counted(&mut self) {
        for id in self.recursive_tables() {
            let table = &self.join.store.tables[id];
            let threads = self.join.context.threads_for_pass(table.touched().len());
            dred::list_derivable(table, &mut self.join.scratch.pending[id], threads);
        }
    }
}

/// Does a task, and charges its time and work to an account.
#[inline]
fn timed(join: &mut Join, account: Account, task: impl FnOnce(&mut Join) -> Metered) -> Metered {
    let (before, undefined) = (join.meter.work, join.context.undefined);
    let done = task(join);
    join.context.stopwatch.add_malformed(account, join.context.undefined - undefined);
    join.context.stopwatch.lap(account, (before - join.meter.work) as u64);
    done
}

/// Does a task. If it is that of a twin, it is free for as long as the other has paid.
#[inline]
fn prepaid(join: &mut Join, twin: Option<Twin>, task: impl FnOnce(&mut Join) -> Metered) -> Metered {
    let credit = twin.map_or(0, |twin| join.scratch.prepaid[twin as usize]);
    let before = join.meter.work;
    join.meter.work += credit;
    let done = task(join);
    if let Some(twin) = twin {
        let balance = join.meter.work - before;
        join.meter.work -= balance.max(0);
        join.scratch.prepaid[twin as usize] = balance.max(0);
        join.scratch.prepaid[1 - twin as usize] -= balance.min(0);
    }
    done
}

/// The changed rows of views that concern a query. A program has none.
fn hits<'a, 'r: 'a>(join: &Join<'a, 'r>) -> Option<Hits<'a>> {
    join.reader.as_ref().map(|reader| reader.hits).or_else(|| Some(join.shared?.reader.hits))
}

/// Finds all the derivations of a rule.
type FromScratch = fn(&mut Join, &Rule) -> Metered;

fn in_order(join: &mut Join, rule: &Rule) -> Metered {
    join.run(rule.ops)
}

/// Joins from the changes of views and lower strata.
fn from_below(join: &mut Join, rule: &Rule) -> Metered {
    join.pass.first = join.context.late_indexes.dominant(join.store, &join.code.triggers[rule.triggers.range()]);
    for number in rule.triggers.range() {
        let trigger = &join.code.triggers[number];
        let change = match trigger.seed {
            Seed::Present => Some(join.pass.change),
            Seed::Absent => Some(-join.pass.change),
            Seed::Fold { .. } => None,
        };
        let hits = hits(join).filter(|_| matches!(trigger.source, Source::View(_)));
        if trigger.recursive || hits.is_some_and(|hits| !hits.has(number)) {
            continue;
        }
        join.pass.is_from_first = join.pass.first == Some(trigger.source);
        let (table, _) = join.table(trigger.source);
        match hits {
            _ if table.touched().is_empty() || change.is_some_and(|change| !table.may_have_change(change)) => {}
            Some(hits) => join.seed(trigger, &hits.of(number))?,
            None if join.maintenance == Maintenance::Stateless => {
                join.scratch.deferred.push(DeferredJoin {
                    head: join.head,
                    pass: join.pass,
                    trigger: number,
                    lanes: Vec::new(),
                });
            }
            None => with_touched(join, trigger, |join, rows| join.seed(trigger, rows))?,
        }
    }
    Ok(())
}

/// Borrows the touched rows of a trigger's table. No rule of a higher stratum adds to them.
fn with_touched(join: &mut Join, trigger: &Trigger, work: impl FnOnce(&mut Join, &[RowId]) -> Metered) -> Metered {
    let (Source::Own(table) | Source::View(table)) = trigger.source;
    let touched = std::mem::take(join.store.tables[table as usize].touched_mut());
    let done = work(join, &touched);
    *join.store.tables[table as usize].touched_mut() = touched;
    done
}

/// Joins from the rows that this round inserts or overdeletes.
fn from_frontier(join: &mut Join, rule: &Rule, frontier: &[Vec<RowId>]) -> Metered {
    for trigger in &join.code.triggers[rule.triggers.range()] {
        if let (Source::Own(table), true) = (trigger.source, trigger.recursive)
            && !frontier[table as usize].is_empty()
        {
            join.seed(trigger, &frontier[table as usize])?;
        }
    }
    Ok(())
}
