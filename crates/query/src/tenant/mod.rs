//! One tenant: its queries, its frontier, and the tasks that advance it.
//!
//! A tenant advances in a cycle. [`Tenant::step`] lends its engine to a [`Task`] with the next batch of cuts, the task
//! runs on any thread, and [`Tenant::finish`] takes the engine back and publishes the results. A tenant has at most one
//! task at a time. A long one comes back *paused* after each turn, and is given the deletions and saves that are due.

mod behind;
mod combination;
mod compiled;
mod departure;
mod diff;
mod dormancy;
mod ending;
mod fork;
mod frontier;
mod kept;
mod lists;
mod mode;
mod order;
mod pages;
mod past;
mod pins;
mod publish;
mod query;
mod reprieve;
mod retention;
mod state;
mod suspension;
mod switch;
mod task;
mod trial;
mod verdicts;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cutwater_engine::Budget;
use cutwater_protocol::{Cut, QueryId};
use cutwater_rows::Changes;
use cutwater_store::parallel::Parallelism;
use cutwater_tenant::{Tenant as Engine, Usage};
use cutwater_topology::{QuotaTable, Quotas, RevisionId, Shard, ViewId};
use foldhash::fast::RandomState;
use indexmap::IndexMap;

use self::{
    compiled::CompiledQuery, departure::Departures, frontier::Skip, retention::Trim, state::State,
    suspension::Suspensions, verdicts::Verdicts,
};
use crate::{
    backlog::{Backlog, Partition, QueueKey, Upstream},
    events::{ReadRequest, Requester},
    revisions::Revisions,
    schedule::Counts,
    tenant_id::TenantId,
};

pub(crate) use self::{
    behind::Past,
    combination::{Combination, Lack},
    compiled::{Compiler, QueryText},
    fork::Fork,
    frontier::Step,
    order::Page,
    past::sorted,
    pins::Pins,
    query::Query,
    suspension::marks_for,
    task::Task,
    trial::{Attempt, Candidate, Finding, Trial},
};

/// Requests by the cut that each waits for.
type Reads = BTreeMap<(Cut, Requester), ReadRequest>;

pub(crate) struct Tenant {
    pub(crate) id: TenantId,
    pub(crate) name: Arc<str>,
    pub(crate) quotas: Quotas,
    /// The revision whose quotas those are, once it has come to that.
    quotas_of: Option<RevisionId>,
    state: State,
    /// As of the last task.
    pub(crate) usage: Usage,
    /// What it counts for in the evaluator's totals.
    pub(crate) counted: Counts,
    /// Its history takes no more than this.
    pub(crate) history_bound: usize,
    /// The answers are those at this cut, and the history is complete up to it.
    pub(crate) cut: Cut,
    /// The last cut beyond which it has been found to need a task. While it is still there, it has nothing to catch up with.
    pub(crate) halted_at: Option<Cut>,
    /// The next cut, if some of its rows have been staged in the engine ahead of the others, and their size.
    staged_ahead: Option<Cut>,
    staged_bytes: usize,
    skip: Skip,
    /// The query in a long rebuild that may be a runaway, and how many more bytes of rows may come to wait for it.
    suspect: Option<(QueryId, u64)>,
    /// The least size of the rows that are worth that.
    ahead_bytes: usize,
    pub(crate) queries: IndexMap<QueryId, Box<Query>, RandomState>,
    /// The reads that wait for their cut: those of watches, and those of answers to be saved.
    pending_reads: Reads,
    saves: Reads,
    orders: pages::Orders,
    lists: Option<Box<lists::Lists>>,
    /// Whether its last task was for pages.
    has_read_pages: bool,
    pub(crate) suspensions: Suspensions,
    pub(crate) verdicts: Verdicts,
    /// If some queries are to have a trial, that.
    pub(crate) to_try: Option<Attempt>,
    pub(crate) pins: Pins,
    /// What its quota of history is to take once some pins are archived.
    trim: Option<Box<Trim>>,
    /// The first and the last cut, yet to be applied, at which a public view may have changed something that it reads.
    public_cuts: Option<(Cut, Cut)>,
    /// Its entries among the payers of public views.
    affordable_sizes: Vec<(usize, usize)>,
    /// If it is a fork.
    origin: Option<Box<fork::Origin>>,
    /// Whether it is in the scheduler's run queue.
    pub(crate) is_scheduled: bool,
    /// The stream and the cut for which the scheduler has it waiting.
    pub(crate) waits_for: Option<(Upstream, Cut)>,
    /// If it is to be forked, the views to leave out.
    pub(crate) to_fork: Option<BTreeSet<ViewId>>,
    /// No fork that begins before this cut would get a lead.
    pub(crate) forks_from: Cut,
    /// If it is a fork, the queries that it has let go of or never had, though they may read only its views.
    left_out: BTreeSet<QueryId>,
    views: BTreeMap<ViewId, ViewState>,
    uncompiled: BTreeMap<(Cut, QueryId), QueryText>,
    unstarted: BTreeMap<(Cut, QueryId), Arc<CompiledQuery>>,
    /// The size of the texts and plans of its live queries. The engine counts a query only once it starts, and any
    /// number may wait for that. Those that have started still count here, because after a restart they all wait at
    /// once.
    plan_bytes: usize,
    /// The views that its queries name and do not read.
    unread_views: BTreeSet<(QueryId, ViewId)>,
    /// The logged failures that it has yet to come to, each by its query's last cut.
    due_failures: BTreeMap<(Cut, QueryId), String>,
    /// The queries that the engine has yet to drop.
    removed: Vec<QueryId>,
    departures: Departures,
    /// Whether any of its queries has had texts that need not come from its own views. Only then can it matter which of those are read.
    has_other_texts: bool,
}

/// One tenant's progress through one view.
struct ViewState {
    queue: QueueKey,
    /// How many rows it owns, the backlog included.
    rows: i64,
    /// The first cut in the queue that has not been applied.
    pending: Option<Cut>,
    /// The last cut that had enough rows to be worth staging ahead, until that is done.
    large: Option<Cut>,
    /// The cut after the last that was staged ahead. That one stays in the queue until it is applied.
    unstaged: Cut,
    /// The last cut given to the running task.
    taken: Option<Cut>,
    /// The queries that read it, by the cut at which they start.
    readers: BTreeSet<(Cut, QueryId)>,
}

impl ViewState {
    /// The first cut at which a tenant that has come to this one may read the view.
    fn read_from(&self, cut: Cut) -> Option<Cut> {
        self.readers.first().map(|&(start, _)| start.max(cut))
    }
}

impl Tenant {
    pub(crate) fn new(id: TenantId, name: Arc<str>, quotas: Quotas, parallelism: Parallelism) -> Self {
        let engine = Box::new(Engine::with_parallelism(budget(quotas), parallelism).on_idle_cores());
        Tenant { ahead_bytes: parallelism.work, ..Tenant::with_engine(id, name, quotas, engine) }
    }

    /// One that stages nothing ahead.
    fn with_engine(id: TenantId, name: Arc<str>, quotas: Quotas, engine: Box<Engine>) -> Self {
        Tenant {
            id,
            name,
            quotas,
            quotas_of: None,
            state: State::Idle(engine),
            usage: Usage::default(),
            counted: Counts::default(),
            history_bound: usize::MAX,
            cut: Cut(0),
            halted_at: None,
            staged_ahead: None,
            staged_bytes: 0,
            skip: Skip::default(),
            suspect: None,
            ahead_bytes: usize::MAX,
            queries: IndexMap::default(),
            pending_reads: BTreeMap::new(),
            saves: BTreeMap::new(),
            orders: Default::default(),
            lists: None,
            has_read_pages: false,
            suspensions: Suspensions::default(),
            verdicts: Verdicts::default(),
            to_try: None,
            pins: Pins::default(),
            trim: None,
            public_cuts: None,
            affordable_sizes: Vec::new(),
            origin: None,
            is_scheduled: false,
            waits_for: None,
            to_fork: None,
            forks_from: Cut(0),
            left_out: BTreeSet::new(),
            views: BTreeMap::new(),
            uncompiled: BTreeMap::new(),
            unstarted: BTreeMap::new(),
            plan_bytes: 0,
            unread_views: BTreeSet::new(),
            due_failures: BTreeMap::new(),
            removed: Vec::new(),
            departures: Departures::default(),
            has_other_texts: false,
        }
    }

    /// Takes the quotas that it has from its cut on, unless it is in a task.
    pub(crate) fn follow_quotas(&mut self, revisions: &Revisions, former: Option<&QuotaTable>, backlog: &Backlog) {
        if self.quotas_of == Some(revisions.latest().0) {
            return;
        }
        self.catch_up(backlog);
        let State::Idle(engine) = &mut self.state else { return };
        let quotas = revisions.quotas(&self.name, self.cut.next());
        // A rebuild has the highest, though the tenant may have been idle for as long as it had those.
        engine.set_budget(budget(revisions.highest_quotas(&self.name, former)));
        engine.set_budget(budget(quotas));
        (self.quotas, self.quotas_of) = (quotas, Some(revisions.at(self.cut.next()).id));
    }

    pub(crate) fn is_operator(&self) -> bool {
        *self.name == *Shard::OPERATOR
    }

    /// Whether a query has been compiled, or has ended.
    pub(crate) fn has_compiled(&self, id: QueryId) -> bool {
        self.queries.get(&id).is_none_or(|query| !self.uncompiled.contains_key(&(query.registered, id)))
    }

    /// A query, unless it has been deleted or has failed for good.
    pub(crate) fn live(&self, query: QueryId) -> Option<&Query> {
        self.queries.get(&query).map(Box::as_ref).filter(|query| query.failure.is_none())
    }

    /// Whether any of its queries reads a view.
    pub(crate) fn reads(&self, view: ViewId) -> bool {
        self.views.get(&view).is_some_and(|state| self.awaited_from(view, state).is_some())
    }

    /// The cut from which on it has to wait for a view: for the view's readers, or for the texts that it makes free.
    fn awaited_from(&self, view: ViewId, state: &ViewState) -> Option<Cut> {
        let departed = self.departures.read_from(view).filter(|_| self.has_other_texts);
        crate::earliest(state.readers.first().map(|&(start, _)| start), departed)
    }

    /// The cuts from which on it may have to read a public view: for its readers, and for queries that may turn out to be.
    pub(crate) fn needs(&self, view: ViewId) -> impl Iterator<Item = Cut> {
        let uncompiled = self.uncompiled.keys().next().map(|&(start, _)| start);
        self.views.get(&view).and_then(|state| state.read_from(self.cut)).into_iter().chain(uncompiled)
    }

    /// A public view may have changed something that it reads.
    pub(crate) fn note_public_change(&mut self, cut: Cut) {
        let (first, last) = self.public_cuts.unwrap_or((cut, cut));
        self.public_cuts = Some((first.min(cut), last.max(cut)));
    }

    /// Whether an answer is to be saved at a cut that it has reached.
    pub(crate) fn owes_an_answer(&self) -> bool {
        self.saves.first_key_value().is_some_and(|(&(cut, _), _)| cut <= self.cut)
    }

    /// Whether a watch waits for a read at a cut that it has reached.
    pub(crate) fn owes_a_read(&self) -> bool {
        self.pending_reads.first_key_value().is_some_and(|(&(cut, _), _)| cut <= self.cut)
    }

    pub(crate) fn is_in_task(&self) -> bool {
        !matches!(self.state, State::Idle(_))
    }

    /// Takes away all reads that watches wait for.
    pub(crate) fn take_watches_reads(&mut self) -> Reads {
        let of_watches = self.suspensions.reads.extract_if(.., |(_, it), _| matches!(it, Requester::Watch(_)));
        std::mem::take(&mut self.pending_reads).into_iter().chain(of_watches).collect()
    }

    /// The pending reads of a requester's kind.
    pub(crate) fn reads_of(&mut self, requester: Requester) -> &mut Reads {
        if matches!(requester, Requester::Save(..)) { &mut self.saves } else { &mut self.pending_reads }
    }

    /// Queues its partition of a view's next cut. Returns whether that is worth staging ahead.
    pub(crate) fn receive(&mut self, view: ViewId, cut: Cut, partition: Partition, backlog: &mut Backlog) -> bool {
        let bytes = partition.changes.iter().map(Changes::size).sum::<usize>();
        self.charge_suspect(bytes as u64);
        let is_large = bytes >= self.ahead_bytes;
        let state = self.view_state(view);
        state.rows += partition.growth;
        state.pending.get_or_insert(cut);
        state.large = is_large.then_some(cut).or(state.large);
        for changes in partition.changes {
            backlog.spool.push(state.queue, cut, changes);
        }
        is_large
    }

    /// The backlog is on a disk that all tenants share. So a rebuild that may be a runaway fails once it has held up too much.
    fn charge_suspect(&mut self, bytes: u64) {
        let Some((id, room)) = self.suspect else { return };
        self.suspect = room.checked_sub(bytes).map(|room| (id, room));
        if let Some(text) = self.live(id).and_then(|query| query.text.as_ref()).filter(|_| bytes > room) {
            text.patience.end();
        }
    }

    /// Adds a query that starts at a cut which the tenant has not reached.
    pub(crate) fn register(&mut self, query: QueryId, cut: Cut, text: QueryText) {
        assert!(self.cut < cut, "a query registered at cut {cut} for a tenant at cut {}", self.cut);
        self.queries.insert(
            query,
            Box::new(Query {
                registered: cut,
                first_cut: cut,
                since: cut,
                text: Some(text.clone()),
                ..Query::default()
            }),
        );
        self.uncompiled.insert((cut, query), text);
    }

    /// Its progress through a view, which it follows from now on.
    fn view_state(&mut self, view: ViewId) -> &mut ViewState {
        let queue = (self.id, view);
        let readers = BTreeSet::new();
        self.views.entry(view).or_insert(ViewState {
            queue,
            rows: 0,
            pending: None,
            large: None,
            unstaged: Cut(0),
            taken: None,
            readers,
        })
    }
}

fn budget(quotas: Quotas) -> Budget {
    Budget { rows: quotas.rows, bytes: quotas.memory, work: quotas.work }
}
