//! One tenant: its views, its queries, and the budget that they share.
//!
//! A commit is a sequence of small tasks: update the views' summaries, route the changes through the read set, run each
//! query that they affect, and then compile and run each new one. A task that runs out of *fuel* is undone, or left so
//! that it can be redone from scratch. So a caller can try a commit on a shared thread, and move it if it proves long.
//! A large commit with unlimited fuel first runs as many queries as it can in `parallel`. A commit can also be made in
//! *turns*, which end between two queries and change no result.
//!
//! A query fails only while it grows (`verdict`), or for its own work at one cut, and not for how it is evaluated
//! (`rebuild`). Its failure frees all that only it needed.
//!
//! The rules run in the crate `engine`, which reaches the views through `engine::views`. The tests that drive both are there.

mod blame;
mod cache;
mod parallel;
mod public;
mod query;
mod read_set;
mod rebuild;
mod routing;
mod sharing;
mod verdict;
mod views;

use std::collections::BTreeMap;

use cutwater_datalog::{Plan, QueryId};
use cutwater_engine::{
    Patience,
    budget::{Budget, COUNT_WORK, Limit, Meter, Metered, OverBudget, Size},
    eval::{
        Run,
        join::{Context, Scratch},
        store::{TableId, Uncounted},
    },
};
use cutwater_rows::{Changes, ChangesBuilder, Type, Value};
use cutwater_store::{
    parallel::Parallelism,
    symbols::collector::{SymbolCollector, bytes_only_in},
    table::{Table, codec},
};

use self::{
    query::{Query, Registration},
    read_set::{QuerySlot, ReadSet},
    rebuild::{FIRST_BUDGETS, Joins, KnownWork, Rebuild},
    routing::{QueryRecorder, Routes},
    verdict::{Growth, Need},
    views::Views,
};

pub use self::{
    cache::Interest,
    public::{Pin, PublicView, Published},
    rebuild::Basis,
};

/// Unused symbols may take a tenant's unused memory divided by this. The rest of that stays for its queries.
const ROOM_SHARE: usize = 4;
/// For that, its unused memory counts as at least its budget divided by this. So a full tenant is not swept at each commit.
const MIN_SWEPT_SHARE: usize = 64;

/// What a commit did to a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Its answer changed. Each list has rows of one sign, and about [`PIECE_BYTES`](codec::PIECE_BYTES) at most. The
    /// deletes come first. Otherwise the order of the rows depends on the tenant's whole history.
    Changed(Vec<Changes>),
    /// It exceeded the budget and was removed.
    Failed(OverBudget),
}

/// What a tenant uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// What counts against [`Budget::rows`].
    pub rows: u64,
    /// What counts against [`Budget::bytes`].
    pub bytes: u64,
    /// All the work that it has ever done.
    pub work: u64,
    /// How many rule instances have derived nothing because an expression had no value.
    pub undefined: u64,
    /// The rows that it holds of views. Those of public views count as `bytes`, and its own against nothing.
    pub view_rows: u64,
    /// The keys by which its queries have searched those.
    pub reads: u64,
}

/// How much of a view is copied at a time.
const COPIED_BYTES: usize = 1 << 20;

/// The views and the queries of one tenant.
#[derive(Default)]
pub struct Tenant {
    budget: Budget,
    /// The highest limits that it has had.
    highest: Budget,
    /// Whether its commits may have been made before, by an evaluator with another past.
    is_replaying: bool,
    /// What its queries needed at the last verdict.
    settled: Need,
    /// The part of that which was symbols.
    settled_symbol_bytes: usize,
    /// By how many bytes the changes of the views had grown that when this commit began.
    staged_bytes: i64,
    /// By how many rows the views with charged indexes have grown at this cut.
    grown_views: BTreeMap<usize, i64>,
    /// What each query has given up since the last verdict, and so may take again without having grown.
    freed: BTreeMap<QueryId, Need>,
    /// That of the context is smaller if the budget is.
    parallelism: Parallelism,
    context: Context,
    views: Views,
    reads: ReadSet,
    slots: Vec<Option<Box<Query>>>,
    free_slots: Vec<QuerySlot>,
    slot_of: BTreeMap<QueryId, QuerySlot>,
    added: BTreeMap<QueryId, Registration>,
    removed: Vec<QueryId>,
    /// What is remembered of the queries that are expected back.
    suspended: BTreeMap<QueryId, KnownWork>,
    /// The queries that have failed while the next commit was staged.
    failed: Vec<(QueryId, Outcome)>,
    /// The commit that ran out of fuel, or whose turn has ended.
    unfinished: Option<Box<Commit>>,
    collector: SymbolCollector,
    /// The memory of the symbols that its own views have brought, which count against nothing, like their rows. Nor
    /// do those that only the garbage of a heap holds.
    view_symbol_bytes: usize,
    /// That of the others after the last sweep, unless a query has been removed since.
    swept_bytes: usize,
    /// The sums, over the queries, of their sizes and of those of their encoded answers.
    queries_size: Size,
    answer_bytes: i64,
    /// The size of the views with their summaries, and the memory of the summaries, when they were last measured.
    views_size: Size,
    summary_bytes: i64,
    /// What failed queries have fetched in this step. It cannot be freed before the step ends, and counts against nobody.
    /// So the step ends early once this exceeds the budget.
    abandoned_bytes: usize,
    work: u64,
    /// If the next commit rebuilds every query, on which basis.
    rebuilding: Option<Basis>,
    /// Whether only some queries are to be rebuilt by it. No change is routed to those, as they have no reads.
    has_restarted: bool,
}

/// The progress of a commit.
#[derive(Default)]
struct Commit {
    fuel: i64,
    is_fuel_limited: bool,
    /// The tenant's work with which its turn ends.
    turn_end: u64,
    is_summarized: bool,
    has_run_in_parallel: bool,
    /// If the next verdict is on rebuilds, their basis. And how the queries have grown since the last.
    basis: Option<Basis>,
    growths: Vec<Growth>,
    /// The same of the summaries, in bytes.
    summary_growths: Vec<(TableId, i64)>,
    routes: Option<Routes>,
    /// The queries that have yet to run, the next one last.
    waiting: Vec<QuerySlot>,
    outcomes: Vec<(QueryId, Outcome)>,
    scratch: Scratch,
}

/// What one task of a query may use.
#[derive(Clone, Copy)]
struct Allowance<'a> {
    work: u64,
    headroom: Need,
    patience: &'a Option<Patience>,
}

/// The fuel ran out, or the turn is over.
struct Interrupted;

impl Tenant {
    /// A tenant with empty views and no queries.
    pub fn new(budget: Budget) -> Tenant {
        Tenant::with_parallelism(budget, Parallelism::default())
    }

    /// The same, dividing its large tasks in this way.
    pub fn with_parallelism(budget: Budget, parallelism: Parallelism) -> Tenant {
        let mut tenant = Tenant { parallelism, highest: budget, ..Tenant::default() };
        tenant.set_budget(budget);
        tenant
    }

    /// Holds it to another budget from the next commit on.
    pub fn set_budget(&mut self, budget: Budget) {
        (self.budget, self.highest) = (budget, self.highest.max(budget));
        self.context.parallelism = self.parallelism.within(budget.bytes);
    }

    /// Says whether the next commits may have been made before a restart. The work of one depends a little on the
    /// tenant's past, so in such a *replay* a query has several budgets of that, and the highest that it has had.
    pub fn set_replaying(&mut self, is_replaying: bool) {
        self.is_replaying = is_replaying;
    }

    /// A tenant with the same budget and no queries, in which the rows of some of its own views are staged. They include
    /// what is staged here.
    pub fn copy_views(&self, views: impl IntoIterator<Item = usize>) -> Tenant {
        let mut copy = Tenant::with_parallelism(self.budget, self.parallelism);
        (copy.highest, copy.suspended) = (self.highest, self.suspended.clone());
        for (view, table) in views.into_iter().filter_map(|view| Some((view, self.views.own_table(view)?))) {
            let mut rows = ChangesBuilder::default();
            for id in table.ids() {
                let count = table.count(id);
                for _ in 0..count.unsigned_abs() {
                    codec::encode(&mut rows, count, table.kinds(), table.words(id), &self.context.symbols);
                }
                if rows.size() >= COPIED_BYTES {
                    copy.change(view, &rows.finish());
                }
            }
            copy.change(view, &rows.finish());
        }
        copy
    }

    /// Stages changes of a view, which has any number that the caller likes. Its rows are counted, as the inputs of
    /// an [`Evaluator`](cutwater_engine::Evaluator) are. This takes time in proportion to the changes, and is not metered.
    /// A query fails at once if an index that it needs cannot fit, whatever else the commit frees.
    pub fn change(&mut self, view: usize, changes: &Changes) {
        self.change_all(view, std::slice::from_ref(changes));
    }

    /// The same with several lists, which is faster if they add up to megabytes.
    pub fn change_all(&mut self, view: usize, lists: &[Changes]) {
        self.assert_finished();
        let Some((_, first)) = lists.iter().flat_map(Changes::iter).next() else { return };
        let kind = |value| if matches!(value, Value::Number(_)) { Type::Number } else { Type::Symbol };
        let table = self.views.table(view, || first.values().map(kind).collect());
        self.afford_indexes(view, table, lists);
        let (before, rows) = (self.context.symbols.bytes(), self.views.tables()[table as usize].present());
        views::add(&mut self.views.store.tables[table as usize], lists, (&mut self.context.symbols, self.parallelism));
        self.view_symbol_bytes += self.context.symbols.bytes() - before;
        self.note_growth(view, self.views.tables()[table as usize].present() as i64 - rows as i64);
    }

    /// Forgets the rows of a view that no query reads. Their symbols go with the next commit.
    pub fn clear(&mut self, view: usize) {
        self.assert_finished();
        self.apply_removals();
        self.views.clear(view);
        self.collector.hasten();
    }

    /// Declares a view public, so that the tenant caches only what its queries search for. Call it before adding any
    /// query of that view. It takes the place of [`Tenant::change`].
    pub fn share(&mut self, view: usize, public: &PublicView) {
        self.views.share(view, public);
    }

    /// How its interest in the keys of public views has changed since the last call, in order. A version that changes
    /// no key of interest changes no answer, and needs no commit.
    pub fn take_interests(&mut self) -> Vec<Interest> {
        self.views.take_interests()
    }

    /// Adds a query with the next commit, in place of any that has its number. `views[i]` is the view of the plan's
    /// i-th input. Its first outcome is its whole answer; if that is empty, it has no outcome.
    pub fn add(&mut self, query: QueryId, plan: &Plan, views: &[usize]) {
        self.assert_finished();
        let (plan, known_work) = (plan.clone(), self.suspended.get(&query).copied().unwrap_or_default());
        self.remove(query);
        self.added.insert(query, Registration { plan, views: views.into(), rebuild: None, known_work, patience: None });
    }

    /// The same for a query that has run before. It may do at once the work that it then did over many commits.
    pub fn restore(&mut self, query: QueryId, plan: &Plan, views: &[usize], basis: Basis) {
        self.add(query, plan, views);
        self.added.entry(query).and_modify(|added| added.rebuild = Some(Rebuild::new(basis)));
    }

    /// Lets the rebuild of a query that has just been restored do again the work that has been recorded of it.
    pub fn credit(&mut self, query: QueryId, recorded: u64) {
        self.added.entry(query).and_modify(|added| added.known_work.recorded = recorded);
    }

    /// The queries that have grown with more work than any rebuild has, each with what another tenant is to [credit](Tenant::credit) it.
    pub fn work_to_record(&self) -> impl Iterator<Item = (QueryId, u64)> {
        let rows = self.views.held() as u64;
        self.slots.iter().flatten().filter_map(move |it| Some((it.id, it.known_work.to_record(self.budget, rows)?)))
    }

    /// Lets any thread end the runs of a query that has just been added. It then fails for its work.
    pub fn run_until(&mut self, query: QueryId, patience: Patience) {
        self.added.entry(query).and_modify(|added| added.patience = Some(patience));
    }

    /// Makes the next commit evaluate every query as after a restart. That is for a commit which merges many: it then
    /// costs the same however many they are.
    pub fn rebuild(&mut self, basis: Basis) {
        self.assert_finished();
        self.rebuilding = Some(basis);
        for slot in Vec::from_iter(self.slot_of.values().copied()) {
            let mut query = self.slots[slot as usize].take().expect("a query in its slot");
            self.restart(&mut query, slot);
            query.rebuild = Some(Rebuild::new(basis));
            self.slots[slot as usize] = Some(query);
        }
    }

    /// Removes a query, if there is one, with the next commit or the rest of an unfinished one.
    pub fn remove(&mut self, query: QueryId) {
        self.added.remove(&query);
        self.suspended.remove(&query);
        if self.slot_of.contains_key(&query) {
            self.removed.push(query);
        }
    }

    /// The same for one that is to be restored. Its rebuild may then do again the work with which it has grown.
    pub fn suspend(&mut self, query: QueryId) {
        let known = self.slot_of.get(&query).and_then(|&slot| Some(self.slots[slot as usize].as_ref()?.known_work));
        self.remove(query);
        self.suspended.extend(known.map(|known| (query, known)));
    }

    /// Applies what was staged. Returns the outcomes of the queries whose answer changed or that failed, by number.
    ///
    /// `None` means that about `fuel` units of work were not enough. Nothing more may then be staged until another
    /// call has finished the commit. A query that was interrupted starts again from scratch, so give that call plenty.
    pub fn commit(&mut self, fuel: u64) -> Option<Vec<(QueryId, Outcome)>> {
        loop {
            let outcomes = self.commit_in_turns(fuel, u64::MAX);
            if outcomes.is_some() || fuel < u64::MAX {
                return outcomes;
            }
        }
    }

    /// The same, but it also returns `None` after the query with which it has done `turn` units of work, and after each
    /// attempt at a rebuild that was not enough.
    pub fn commit_in_turns(&mut self, fuel: u64, turn: u64) -> Option<Vec<(QueryId, Outcome)>> {
        let mut commit = self.unfinished.take().map_or_else(Commit::default, |commit| *commit);
        (commit.fuel, commit.turn_end) = (clamp_amount(fuel), self.work.saturating_add(turn));
        commit.is_fuel_limited = commit.fuel < Meter::UNLIMITED;
        commit.outcomes.append(&mut self.failed);
        if self.advance(&mut commit).is_err() {
            self.unfinished = Some(Box::new(commit));
            return None;
        }
        self.sweep();
        self.views.drop_unread_keys(&self.reads);
        commit.outcomes.sort_by_key(|&(query, _)| query);
        Some(commit.outcomes)
    }

    /// Whether the last commit has been finished.
    pub fn is_between_commits(&self) -> bool {
        self.unfinished.is_none()
    }

    /// If the next turn goes on with a rebuild that takes longer than any query may for one cut, the most work of that turn.
    pub fn long_rebuild(&self) -> Option<u64> {
        let next = self.slots[*self.unfinished.as_ref()?.waiting.last()? as usize].as_ref()?;
        let rebuild = next.rebuild.filter(|rebuild| rebuild.attempts > 0 && !self.removed.contains(&next.id))?;
        Some(rebuild.attempt(self.budget))
    }

    /// The failures of a commit that is being staged or is unfinished, which are then left out of its outcomes.
    pub fn take_failures(&mut self) -> Vec<(QueryId, OverBudget)> {
        let outcomes = self.unfinished.iter_mut().map(|commit| &mut commit.outcomes).chain([&mut self.failed]);
        let failure =
            |outcome: &Outcome| if let Outcome::Failed(reason) = outcome { Some(reason.clone()) } else { None };
        let failed = outcomes.flat_map(|outcomes| outcomes.extract_if(.., |(_, outcome)| failure(outcome).is_some()));
        failed.filter_map(|(query, outcome)| Some((query, failure(&outcome)?))).collect()
    }

    /// What an unfinished commit has changed of a query's [`Tenant::answer`] so far.
    pub fn unfinished_changes(&self, query: QueryId) -> &[Changes] {
        match self.unfinished.iter().flat_map(|commit| &commit.outcomes).find(|(id, _)| *id == query) {
            Some((_, Outcome::Changed(changes))) => changes,
            _ => &[],
        }
    }

    /// A query's answer when it last ran, as inserts. An unknown query's is empty.
    pub fn answer(&self, query: QueryId) -> Changes {
        let query = self.slot_of.get(&query).and_then(|&slot| self.slots[slot as usize].as_ref());
        query.map(|query| query.answer(&self.context.symbols)).unwrap_or_default()
    }

    /// What the tenant used at the last commit.
    pub fn usage(&self) -> Usage {
        let Size { rows, bytes } = self.need().size;
        let work = self.work;
        let undefined = self.context.undefined;
        let view_rows = self.views_size.rows as u64;
        Usage { rows: rows as u64, bytes: bytes as u64, work, undefined, view_rows, reads: self.reads.len() as u64 }
    }

    /// The memory to which a fetch adds.
    fn fetched_bytes(&self) -> usize {
        self.views.charged_bytes() + self.charged_symbol_bytes()
    }

    fn charged_symbol_bytes(&self) -> usize {
        self.context.symbols.bytes() - self.view_symbol_bytes
    }

    /// A run adds to this the memory of the symbols that it makes, and not of those that it fetches.
    fn made_symbol_bytes(&self) -> i64 {
        self.charged_symbol_bytes() as i64 - self.views.fetched_symbol_bytes as i64
    }

    fn check_turn(&self, commit: &Commit) -> Result<(), Interrupted> {
        if self.work < commit.turn_end { Ok(()) } else { Err(Interrupted) }
    }

    fn apply_removals(&mut self) {
        for query in std::mem::take(&mut self.removed) {
            if let Some(&slot) = self.slot_of.get(&query) {
                self.remove_query(slot);
            }
        }
    }

    fn assert_finished(&self) {
        assert!(self.is_between_commits(), "a commit that ran out of fuel has to be finished first");
    }

    fn advance(&mut self, commit: &mut Commit) -> Result<(), Interrupted> {
        self.apply_removals();
        commit.basis = self.rebuilding.or(commit.basis);
        commit.waiting.retain(|&slot| self.slots[slot as usize].is_some());
        if !commit.is_summarized {
            let freed = self.freed.values().map(|need| need.size.bytes).sum::<i64>();
            self.staged_bytes = ((self.need() - self.settled).size.bytes + freed).max(0);
            self.summarize(commit)?;
        }
        if commit.routes.is_none() {
            let mut meter = Meter::of_work(commit.fuel);
            let routes = self.reads.route(&self.views, (&self.context.symbols, self.context.parallelism), &mut meter);
            self.consume_fuel(commit, commit.fuel - meter.work);
            commit.waiting = commit.routes.insert(routes.map_err(|_| Interrupted)?).slots();
        }
        if std::mem::take(&mut self.has_restarted) {
            // They run last, as they may take all the room that there is until the verdict.
            let restarted = self.slots_where(|query| query.rebuild.is_some());
            commit.waiting.retain(|slot| !restarted.contains(slot));
            commit.waiting.splice(..0, restarted);
        }
        if self.rebuilding.take().is_some() {
            commit.waiting = self.slot_of.values().rev().copied().collect();
        }
        let is_large = commit.routes.as_ref().is_some_and(|routes| routes.rows() > self.context.parallelism.rows());
        if !commit.is_fuel_limited && is_large && !std::mem::replace(&mut commit.has_run_in_parallel, true) {
            self.run_in_parallel(commit);
        }
        self.run_waiting(commit)?;
        self.commit_views();
        self.settle(commit);
        while !self.added.is_empty() {
            self.check_turn(commit)?;
            let (id, registration) = self.added.pop_first().expect("just seen");
            commit.basis = registration.rebuild.map(|rebuild| rebuild.basis);
            let before = self.need();
            let compiled = self.compile(commit, id, &registration);
            self.measure_views();
            commit.growths.push(Growth { query: id, need: self.need() - before, symbols: 0 });
            match compiled {
                Ok(Some(query)) => commit.waiting.push(self.insert_query(query)),
                Ok(None) => {}
                Err(Interrupted) => {
                    self.added.insert(id, registration);
                    return Err(Interrupted);
                }
            }
            self.run_waiting(commit)?;
            // It may have fetched rows of public views.
            self.commit_views();
            self.settle(commit);
        }
        // An emptied map keeps a node, which would outweigh a small tenant.
        self.added.clear();
        Ok(())
    }

    /// Rewrites a query's rules and compiles them. Each has the work of its first run.
    fn compile(&mut self, commit: &mut Commit, id: QueryId, new: &Registration) -> Result<Option<Query>, Interrupted> {
        let work =
            new.rebuild.map_or(self.step_work(), |it| self.rebuild_limit(it, Joins::of(&new.plan), new.known_work));
        let allowance = Allowance { work, headroom: self.headroom(commit.basis, None), patience: &new.patience };
        let bytes = self.limit(commit.basis).size.bytes;
        self.views.budget = self.ceiling(commit.basis).size.bytes as usize;
        let plan = self.attempt(commit, allowance, |tenant, _, meter| new.rewrite(&tenant.views, bytes, meter));
        let Some(plan) = self.or_fail(commit, id, plan?) else { return Ok(None) };
        let query = self.attempt(commit, allowance, |tenant, _, meter| {
            Query::new(id, (&plan, new), &mut tenant.views, &mut tenant.context.symbols, meter)
        });
        Ok(self.or_fail(commit, id, query?))
    }

    /// The work that one query may do for one cut.
    fn step_work(&self) -> u64 {
        if self.is_replaying { self.highest.work.saturating_mul(FIRST_BUDGETS) } else { self.budget.work }
    }

    /// That of the last attempt at a rebuild.
    fn rebuild_limit(&self, rebuild: Rebuild, joins: Joins, known: KnownWork) -> u64 {
        let rows = self.views.held() as u64;
        rebuild.limit(self.highest, rows, joins.combinations(rows, self.views.most_held() as u64), known)
    }

    /// Brings the summaries up to date, the oldest first. One that outgrows the budget fails the queries that read it.
    fn summarize(&mut self, commit: &mut Commit) -> Result<(), Interrupted> {
        let mut headroom = self.headroom(commit.basis, None).size;
        let needs = Vec::from_iter(self.views.store.summary_needs());
        let (store, Context { symbols, parallelism, .. }) = (&mut self.views.store, &self.context);
        store.tables.iter_mut().for_each(Table::order_touched);
        let (changes, mut over_budget) = (store.uncounted(), Vec::new());
        let work = (COUNT_WORK * changes) as i64;
        if work > commit.fuel {
            return Err(Interrupted);
        }
        let is_parallel = changes > parallelism.rows() && store.most_growth() <= headroom.bytes;
        let growths = is_parallel.then(|| store.refresh_all(symbols, *parallelism));
        for summary in 0..store.summaries.len() {
            let mut meter = Meter::new(Meter::UNLIMITED, headroom);
            let refreshed = match &growths {
                Some(growths) => meter.grow(growths[summary]),
                None => store.refresh(summary, Uncounted::Changes, (symbols, *parallelism), &mut meter),
            };
            match refreshed {
                Ok(()) => headroom = meter.headroom,
                Err(_) => over_budget.push(store.abandon(summary)),
            }
        }
        self.note_summaries(&needs, commit);
        for table in over_budget {
            let readers = self.slots.iter().flatten().filter(|query| self.views.is_used(table, &query.refs));
            for id in readers.map(|query| query.id).collect::<Vec<_>>() {
                commit.outcomes.push((id, Outcome::Failed(OverBudget::Bytes(self.budget.bytes))));
                self.remove_query(self.slot_of[&id]);
            }
        }
        commit.is_summarized = true;
        self.consume_fuel(commit, work);
        self.measure_views();
        Ok(())
    }

    /// Notes how each summary has grown since they had these needs.
    fn note_summaries(&self, needs: &[i64], commit: &mut Commit) {
        let summaries = self.views.store.summaries.iter().zip(self.views.store.summary_needs().zip(needs));
        let grown = summaries.filter(|(_, (need, before))| need != *before);
        commit.summary_growths.extend(grown.map(|(summary, (need, before))| (summary.table, need - before)));
    }

    fn run_waiting(&mut self, commit: &mut Commit) -> Result<(), Interrupted> {
        while let Some(&slot) = commit.waiting.last() {
            self.check_turn(commit)?;
            let mut query = self.slots[slot as usize].take().expect("a query in each waiting slot");
            let (id, before, fetched, symbols) =
                (query.id, self.need(), self.fetched_bytes(), self.made_symbol_bytes());
            let rewinds = query.rebuild.is_some_and(|rebuild| rebuild.rewinds);
            let ran = self.try_run(&mut query, slot, commit);
            if ran.is_err() {
                self.restart(&mut query, slot);
            }
            let error = matches!(ran, Ok(Err(Limit::Error))).then(|| query.derived.error(&self.context.symbols));
            self.queries_size = self.queries_size + query.measure();
            self.slots[slot as usize] = Some(query);
            // What it has fetched is the growth of all who read that.
            let symbols = self.made_symbol_bytes() - symbols;
            let shared = Need::of_bytes(self.fetched_bytes() as i64 - fetched as i64 - symbols);
            commit.growths.push(Growth { query: id, need: self.need() - before - shared, symbols });
            if let Err(limit) = ran? {
                let reason = error.flatten().map_or_else(|| self.budget.exceeded(limit), OverBudget::Rule);
                commit.outcomes.push((id, Outcome::Failed(reason)));
                self.remove_query(slot);
                self.sweep();
                self.abandoned_bytes += self.fetched_bytes().saturating_sub(fetched);
                self.views.drop_unread_keys(&self.reads);
            } else if rewinds {
                continue;
            }
            commit.waiting.pop();
            if self.abandoned_bytes as u64 > self.budget.bytes {
                self.end_step_early(&commit.waiting);
            }
        }
        Ok(())
    }

    /// Makes a query's next run, or the next attempt at its rebuild.
    fn try_run(&mut self, query: &mut Query, slot: QuerySlot, commit: &mut Commit) -> Result<Metered, Interrupted> {
        let (rebuild, joins, known, patience) = (query.rebuild, query.joins, query.known_work, query.patience.clone());
        let work =
            rebuild.map_or(self.step_work(), |it| it.attempt(self.budget).min(self.rebuild_limit(it, joins, known)));
        let headroom = self.headroom(rebuild.map(|rebuild| rebuild.basis), Some(query));
        let (before, tried) = (self.work, self.context.tried);
        let ran =
            self.attempt(commit, Allowance { work, headroom, patience: &patience }, |tenant, commit, meter| {
                meter.weighted(query.weight, |meter| tenant.run(query, slot, headroom.answers, commit, meter))
            })?;
        let is_wanted = patience.is_none_or(|patience| patience.times() > 0);
        match (ran, &mut query.rebuild) {
            (Ok(()), None) => query.known_work.add_step(self.work - before),
            (Ok(()), Some(_)) => {
                query.known_work = KnownWork { rebuild: self.work - before, ..KnownWork::default() };
                query.rebuild = None;
            }
            // It may have fetched more rows, or found them dear, which raises its limit.
            (Err(Limit::Work), Some(rebuild)) if is_wanted => {
                rebuild.note_attempt(self.work - before, self.context.tried - tried);
                if work < self.rebuild_limit(*rebuild, joins, known) {
                    return Err(Interrupted);
                }
            }
            _ => {}
        }
        Ok(ran)
    }

    /// Frees what failed queries have fetched. The views then no longer tell what has changed, so the queries that have
    /// yet to run start from scratch.
    fn end_step_early(&mut self, waiting: &[QuerySlot]) {
        for &slot in waiting {
            let needs_step = |query: &mut Box<Query>| {
                query.uncounted == Uncounted::Changes || query.rebuild.is_some_and(|rebuild| rebuild.rewinds)
            };
            if let Some(query) = self.slots[slot as usize].take_if(needs_step) {
                self.rebuild_alone(query, slot);
            }
        }
        self.commit_views();
    }

    /// Puts a query back into its slot, to be rebuilt. What it had is then not its growth.
    fn rebuild_alone(&mut self, mut query: Box<Query>, slot: QuerySlot) {
        let before = self.need();
        self.restart(&mut query, slot);
        self.note_freed(query.id, before - self.need());
        query.rebuild = Some(Rebuild::new(Basis::Merged));
        self.slots[slot as usize] = Some(query);
    }

    /// Makes a query's next run start from scratch. Its rows no longer count, so that the budget allows deriving them
    /// again.
    fn restart(&mut self, query: &mut Query, slot: QuerySlot) {
        query.restart();
        self.reads.forget(slot);
        self.queries_size = self.queries_size + query.measure();
    }

    /// Brings one query up to date and ends its step, or else only rewinds it. Its answer may grow by `room` bytes.
    fn run(
        &mut self,
        query: &mut Query,
        slot: QuerySlot,
        room: i64,
        commit: &mut Commit,
        meter: &mut Meter,
    ) -> Metered {
        let hits = commit.routes.as_ref().map(|routes| routes.to(slot)).unwrap_or_default();
        let rewinds = query.rebuild.is_some_and(|rebuild| rebuild.rewinds);
        QueryRecorder { views: &mut self.views, reads: &mut self.reads, slot }.lend(hits, |reader| {
            let (context, scratch) = (&mut self.context, &mut commit.scratch);
            let run = Run { context, scratch, meter, reader: Some(reader), shared: None };
            if rewinds { query.derived.rewind(run) } else { query.derived.run(query.uncounted, run) }
        })?;
        if rewinds {
            self.reads.commit();
            query.end_step(self.context.parallelism);
            return Ok(());
        }
        // It cannot pass the verdict, and must leave the others their room until then.
        if query.derived.store.need().rows > self.limit(query.rebuild.map(|rebuild| rebuild.basis)).size.rows {
            return Err(Limit::Rows);
        }
        self.reads.commit();

        let (changes, growth) = query.finish(room, (&self.context.symbols, self.context.parallelism), meter)?;
        self.answer_bytes += growth;
        if !changes.is_empty() {
            commit.outcomes.push((query.id, Outcome::Changed(changes)));
        }
        Ok(())
    }

    /// Does a task for a query, within the fuel and its allowance.
    fn attempt<T>(
        &mut self,
        commit: &mut Commit,
        allowance: Allowance,
        task: impl FnOnce(&mut Tenant, &mut Commit, &mut Meter) -> Metered<T>,
    ) -> Result<Metered<T>, Interrupted> {
        let allowed = clamp_amount(allowance.work);
        let work = allowed.min(commit.fuel);
        let mut meter = Meter::new(work, allowance.headroom.size).until(allowance.patience);
        let result = task(self, commit, &mut meter);
        let is_short_of_fuel = work < allowed && commit.is_fuel_limited;
        self.consume_fuel(commit, work - meter.work);
        if result.is_err() {
            commit.scratch = Scratch::default();
        }
        if matches!(result, Err(Limit::Work)) && is_short_of_fuel { Err(Interrupted) } else { Ok(result) }
    }

    /// What a task has made, or else reports its query as failed.
    fn or_fail<T>(&self, commit: &mut Commit, query: QueryId, done: Metered<T>) -> Option<T> {
        done.map_err(|limit| commit.outcomes.push((query, Outcome::Failed(self.budget.exceeded(limit))))).ok()
    }

    fn consume_fuel(&mut self, commit: &mut Commit, work: i64) {
        commit.fuel -= work;
        self.work += work as u64;
    }

    fn insert_query(&mut self, query: Query) -> QuerySlot {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as QuerySlot - 1
        });
        self.slot_of.insert(query.id, slot);
        self.slots[slot as usize] = Some(Box::new(query));
        slot
    }

    fn remove_query(&mut self, slot: QuerySlot) {
        let query = self.slots[slot as usize].take().expect("a query in its slot");
        self.slot_of.remove(&query.id);
        self.free_slots.push(slot);
        self.reads.forget(slot);
        self.views.release(query.refs);
        self.queries_size = self.queries_size - query.size;
        self.answer_bytes -= query.answer_bytes;
        self.swept_bytes = 0;
        self.measure_views();
    }

    fn commit_views(&mut self) {
        self.views.store.commit_in_parallel(self.parallelism);
        self.views.evict(&mut self.reads, &mut self.context.symbols, self.context.parallelism);
        self.measure_views();
        if std::mem::take(&mut self.abandoned_bytes) > 0 {
            self.swept_bytes = 0;
            self.sweep();
        }
    }

    fn measure_views(&mut self) {
        self.views_size = self.views.store.size();
        self.summary_bytes = self.views.store.summary_needs().sum();
    }

    fn sweep_now(&mut self) {
        self.collector.hasten();
        self.sweep();
    }

    /// Frees unused symbols, if that is worth it or they might take much of the room that is left.
    fn sweep(&mut self) {
        let doubtful = self.charged_symbol_bytes().saturating_sub(self.swept_bytes);
        if doubtful > (self.room().bytes as usize).max(self.budget.bytes as usize / MIN_SWEPT_SHARE) / ROOM_SHARE {
            self.collector.hasten();
        }
        let queries = self.slots.iter().flatten().map(|query| &query.derived);
        let tables = queries.clone().flat_map(|derived| &derived.store.tables).chain(self.views.tables());
        let constants = queries.clone().flat_map(|derived| &derived.code.symbols);
        let held = constants.clone().chain(queries.flat_map(|derived| derived.store.summary_symbols()));
        let held = held.chain(self.views.store.summary_symbols());
        let table_bytes = (self.queries_size + self.views_size).bytes as usize;
        let before = self.collector.sweeps;
        self.collector.sweep(&mut self.context.symbols, table_bytes, tables.clone(), held);
        if self.collector.sweeps > before {
            self.swept_bytes = bytes_only_in((tables, constants), self.views.own_tables(), &self.context.symbols);
            self.view_symbol_bytes = self.context.symbols.bytes() - self.swept_bytes;
        }
    }
}

fn clamp_amount(amount: u64) -> i64 {
    amount.min(Meter::UNLIMITED as u64) as i64
}
