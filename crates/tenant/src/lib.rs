//! One tenant: its views, its queries, and the budget that they share.
//!
//! Changes of the views and of the queries are *staged*, and take effect together in a `commit`.
//! Queries that differ only in their constants run together, in a `group`, until one has to be judged (`splitting`).
//!
//! A query fails only while it grows (`verdict`), or for its own work at one cut, and not for how it is evaluated
//! (`rebuild`). Its failure frees all that only it needed, and leaves its last answer for the caller to take.
//!
//! The rules run in the crate `engine`, which reaches the views through `engine::views`. The tests that drive both are there.

mod cache;
mod commit;
mod garbage;
mod group;
mod overload;
mod parallel;
mod precedence;
mod prefetch;
mod public;
mod query;
mod read;
mod read_keys;
mod read_set;
mod rebuild;
mod routing;
mod run;
mod shapes;
mod sharing;
mod splitting;
mod summaries;
mod verdict;
mod views;

use std::collections::{BTreeMap, BTreeSet};

use cutwater_engine::{
    Patience,
    budget::{Budget, Meter, OverBudget, Size},
    eval::{
        join::{Context, Threading},
        store::TableId,
    },
};
use cutwater_plan::QueryId;
use cutwater_rows::{Changes, ChangesBuilder, Type, Value};
use cutwater_store::{parallel::Parallelism, symbols::Symbols, symbols::collector::SymbolCollector, table::codec};

use self::{
    commit::Commit,
    query::{Query, Registration},
    read_set::{QuerySlot, ReadSet},
    shapes::{MIN_MEMBERS, Shapes},
    verdict::Need,
    views::{PathRefs, Views},
};

pub use self::{
    cache::Interest,
    public::{Pin, PublicView, Published},
    query::Rules,
    read::{ReadError, ReadLimits, Searched},
    rebuild::Basis,
    splitting::difference,
};

/// What a commit did to a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Its answer changed. Each list has rows of one sign, and ends with the row or the chunk that takes it to [`PIECE_BYTES`](codec::PIECE_BYTES). The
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
    /// How many plans its queries run as. Those of one shape may share one.
    pub plans: u64,
}

/// How much of a view is copied at a time.
const COPIED_BYTES: usize = 1 << 20;

/// The views and the queries of one tenant.
#[derive(Default)]
pub struct Tenant {
    budget: Budget,
    /// The highest limits that it has had.
    highest: Budget,
    /// What it leaves of its budget to queries that another engine has.
    reserved: Need,
    /// The queries that give way in the next commit, and the limit that they are to restore.
    yielding: Option<Box<(BTreeSet<QueryId>, Need)>>,
    /// Whether its commits may have been made before, by an evaluator with another past.
    is_replaying: bool,
    /// What its queries needed at the last verdict.
    settled: Need,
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
    shapes: Shapes,
    /// The groups that have lost members since the last commit began.
    shrunk: BTreeSet<QuerySlot>,
    /// The members of groups that were split in this step, and the parts in which they are to start again.
    moving: BTreeMap<QueryId, Registration>,
    parts: Vec<Vec<QueryId>>,
    /// The answer of each query that has left its slot, until it has run in another.
    last_answers: BTreeMap<QueryId, Changes>,
    /// What those slots held of the views.
    retired: Vec<PathRefs>,
    /// The answers that queries had before the commit in which they have failed.
    lost_answers: BTreeMap<QueryId, Changes>,
    /// The queries that have failed while the next commit was staged.
    failed: Vec<(QueryId, Outcome)>,
    /// The commit that ran out of fuel, or whose turn has ended.
    unfinished: Option<Box<Commit>>,
    collector: SymbolCollector,
    /// Whether any of its queries has ever made texts.
    makes_texts: bool,
    /// Whether any has left its slot, or has ended without one, since the last commit began.
    has_lost_queries: bool,
    /// The views whose texts are free though their readers have gone, and what it may go on needing without those.
    departed_views: Vec<usize>,
    need_with_departed: Option<Need>,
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

impl Tenant {
    /// A tenant with empty views and no queries.
    pub fn new(budget: Budget) -> Tenant {
        Tenant::with_parallelism(budget, Parallelism::default())
    }

    /// The same, dividing its large tasks in this way.
    pub fn with_parallelism(budget: Budget, parallelism: Parallelism) -> Tenant {
        let mut tenant = Tenant { parallelism, highest: budget, ..Tenant::default() };
        tenant.context.symbols = Symbols::with_digests();
        tenant.set_budget(budget);
        tenant.group_from(MIN_MEMBERS);
        tenant
    }

    /// The same tenant, which counts rows on one thread unless its host has idle cores.
    pub fn on_idle_cores(mut self) -> Tenant {
        self.context.threading = Threading::WhileCoresAreIdle;
        self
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
        copy.context.threading = self.context.threading;
        copy.highest = self.highest;
        for view in views {
            self.lists_of(view, COPIED_BYTES).for_each(|rows| copy.change(view, &rows));
        }
        copy
    }

    /// The rows of one of its own views, with what is staged, unless they take more than so many bytes.
    pub fn rows_within(&self, view: usize, bytes: usize) -> Option<Changes> {
        Some(self.lists_of(view, bytes).next().unwrap_or_default()).filter(|rows| rows.size() <= bytes)
    }

    /// The same in lists, each of which ends with the row that takes it beyond so many bytes.
    fn lists_of(&self, view: usize, bytes: usize) -> impl Iterator<Item = Changes> {
        let mut all = self.views.own_table(view).into_iter().flat_map(|table| table.ids().map(move |id| (table, id)));
        std::iter::from_fn(move || {
            let mut rows = ChangesBuilder::default();
            while rows.size() <= bytes
                && let Some((table, id)) = all.next()
            {
                let count = table.count(id);
                (0..count.abs()).for_each(|_| codec::encode_row(&mut rows, count, table, id, &self.context.symbols));
            }
            (!rows.is_empty()).then(|| rows.finish())
        })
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
        let Some(first) = lists.iter().flat_map(Changes::chunks).next() else { return };
        let kind = |value| if matches!(value, Value::Number(_)) { Type::Number } else { Type::Symbol };
        let table = self.views.table(view, || {
            let columns = first.decode_all();
            (0..first.width()).map(|column| kind(columns.get(column).values[0])).collect()
        });
        self.afford_indexes(view, table, lists);
        self.views.tables()[table as usize].prefetch_parts();
        let (before, rows) = (self.context.symbols.bytes(), self.views.tables()[table as usize].present());
        self.load(table, lists);
        self.view_symbol_bytes += self.context.symbols.bytes() - before;
        self.note_growth(view, self.views.tables()[table as usize].present() as i64 - rows as i64);
    }

    /// Counts changes in the table of a view, on threads if they are many.
    fn load(&mut self, table: TableId, lists: &[Changes]) {
        let (table, context) = (&mut self.views.store.tables[table as usize], &mut self.context);
        // No row is smaller than a byte, and most lists are too small to be worth counting.
        let is_large = lists.iter().map(Changes::size).sum::<usize>() >= context.large_rows()
            && lists.iter().flat_map(Changes::chunks).map(|chunk| chunk.len()).sum::<usize>() >= context.large_rows();
        match is_large.then(|| context.threads()).flatten() {
            Some(threads) => codec::load_in_bulk(table, lists, &mut context.symbols, threads),
            None => codec::load(table, lists, &mut context.symbols, |_| {}),
        }
        // Threads touch the rows in another order.
        if is_large {
            table.sort_touched();
        }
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
    pub fn add(&mut self, query: QueryId, rules: impl Into<Rules>, views: &[usize]) {
        self.assert_finished();
        self.remove(query);
        views.iter().for_each(|&view| self.views.note_read(view));
        let last = self.added.last_key_value().map(|(_, last)| &last.views).filter(|last| ***last == *views);
        let (rules, views) = (rules.into(), last.cloned().unwrap_or_else(|| views.into()));
        self.added.insert(query, Registration { rules, views, rebuild: None, patience: None, has_answered: false });
    }

    /// Lets any thread end the runs of a query that has just been added. It then fails for its work.
    pub fn run_until(&mut self, query: QueryId, patience: Patience) {
        self.added.entry(query).and_modify(|added| added.patience = Some(patience));
    }

    /// Removes a query, if there is one, with the next commit or the rest of an unfinished one.
    pub fn remove(&mut self, query: QueryId) {
        self.has_lost_queries |= self.added.remove(&query).is_some();
        self.has_lost_queries |= self.moving.remove(&query).is_some();
        self.last_answers.remove(&query);
        if self.slot_of.contains_key(&query) {
            self.removed.push(query);
        }
    }

    /// A query's answer when it last ran, as inserts. An unknown query's is empty.
    pub fn answer(&self, query: QueryId) -> Changes {
        let present = || Some(self.query(*self.slot_of.get(&query)?).answer(query, &self.context.symbols));
        self.last_answers.get(&query).cloned().or_else(present).unwrap_or_default()
    }

    /// The answer that a query had before the commit in which it has failed. It can be taken once, until the next commit ends.
    pub fn take_lost_answer(&mut self, query: QueryId) -> Changes {
        self.lost_answers.remove(&query).unwrap_or_default()
    }

    /// What the tenant used at the last commit.
    pub fn usage(&self) -> Usage {
        let Size { rows, bytes } = self.need().size;
        let work = self.work;
        let undefined = self.context.undefined;
        let view_rows = self.views_size.rows as u64;
        Usage {
            rows: rows as u64,
            bytes: bytes as u64,
            work,
            undefined,
            view_rows,
            reads: self.reads.len() as u64,
            plans: (self.slots.len() - self.free_slots.len()) as u64,
        }
    }

    fn apply_removals(&mut self) {
        for query in std::mem::take(&mut self.removed) {
            let Some(&slot) = self.slot_of.get(&query) else { continue };
            let owner = self.slots[slot as usize].as_mut().expect("a query in its slot");
            if owner.ids().nth(1).is_none() {
                self.remove_query(slot);
                continue;
            }
            let bytes = owner.answer(query, &self.context.symbols).size() as i64;
            owner.answer_bytes -= bytes;
            owner.group.iter_mut().for_each(|group| group.remove(query));
            self.answer_bytes -= bytes;
            self.slot_of.remove(&query);
            self.shrunk.insert(slot);
        }
    }

    fn query(&self, slot: QuerySlot) -> &Query {
        self.slots[slot as usize].as_ref().expect("a query in its slot")
    }

    /// In the order of their ids.
    fn slots_where(&self, is_wanted: impl Fn(&Query) -> bool) -> Vec<QuerySlot> {
        let wanted = (0..).zip(&self.slots).filter(|(_, query)| query.as_deref().is_some_and(&is_wanted));
        let mut slots = Vec::from_iter(wanted.map(|(slot, _)| slot));
        slots.sort_by_key(|&slot| self.query(slot).id);
        slots
    }

    fn insert_query(&mut self, query: Query) -> QuerySlot {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as QuerySlot - 1
        });
        self.shapes.insert(&query, slot);
        self.slots[slot as usize] = Some(Box::new(query));
        slot
    }

    fn remove_query(&mut self, slot: QuerySlot) {
        let query = self.slots[slot as usize].take().expect("a query in its slot");
        for id in query.ids() {
            self.slot_of.remove(&id);
        }
        self.shapes.remove(&query, slot);
        self.shrunk.remove(&slot);
        self.free_slots.push(slot);
        self.reads.forget(slot);
        self.views.release(query.refs);
        self.queries_size = self.queries_size - query.size;
        self.answer_bytes -= query.answer_bytes;
        (self.swept_bytes, self.has_lost_queries) = (0, true);
        self.measure_views();
    }

    fn measure_views(&mut self) {
        self.views_size = self.views.store.size();
        self.summary_bytes = self.views.store.summary_needs().sum();
    }
}

fn clamp_amount(amount: u64) -> i64 {
    amount.min(Meter::UNLIMITED as u64) as i64
}
