//! The scheduler: holds all tenants of an evaluator, and decides which run next.
//!
//! A tenant is examined only when it is scheduled: by new rows, by the registry, by a read request, or because the
//! stream that it waits for has advanced. So a cut costs nothing for the tenants that it does not concern.
//!
//! Scheduling is round-robin: each tenant in the run queue gets one task in a round, and the streams are ingested only
//! between rounds. An evaluator that is overloaded thus falls behind its streams, which its reports show, while a
//! single busy tenant falls behind alone.
//!
//! Most of a small commit's time goes into fetching its tenant from memory, and the next commit finds that cached. So while the
//! streams have a backlog, a round waits for some hundred of their cuts, and each task makes many commits in a row.
//!
//! Light tasks run inline on the role's thread. A long round sends its first ones to the worker pool, as far as that
//! has room.
//!
//! A task can make diffs faster than the disk takes them. So a tenant that has made many is *throttled*: it gets no
//! further task until the history has spilled what it should.

mod apply;
mod dormant;
mod forks;
mod lag;
mod petitions;
mod pool;
mod starvation;
mod trials;
mod upkeep;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    sync::Arc,
    task::Poll,
    time::Duration,
};

use cutwater_history::{History, Kept, prefetch::likely_values};
use cutwater_protocol::{Cut, QueryId};
use cutwater_rows::Changes;
use cutwater_runtime::{IS_CRAMPED, Instant, Io, deferral::Deferral};
use cutwater_store::table::prefetch::prefetch;
use cutwater_topology::{Catalog, Limits, ViewId};
use foldhash::{HashMap, fast::RandomState};
use indexmap::IndexMap;

use self::{dormant::Dormant, forks::Forks, pool::WorkerPool, trials::Trials, upkeep::Upkeep};
use crate::{
    backlog::{Backlog, Upstream},
    events::{Pin, ReadRequest, Requester, SavedAnswer, TenantEvent},
    recompute::Requests,
    registry_client::Refusal,
    revisions::Revisions,
    spool::SPILL_BYTES,
    tenant::{Compiler, Past, Query, Step, Task, Tenant},
    tenant_id::TenantId,
};

pub(crate) use self::{dormant::DORMANT_BYTES, lag::LagLimit, starvation::Starvation, upkeep::Counts};

/// How many tenants are examined before the node attends to anything else.
const STEPS_PER_POLL: usize = 128;
/// How many diffs of the pool's tasks are published before it does, and how many of each task at least.
const DIFFS_PER_POLL: usize = if IS_CRAMPED { 1 } else { 8192 };
const MIN_DIFFS_PER_POLL: usize = if IS_CRAMPED { 1 } else { 256 };
/// How many times in a row a round is put off while the streams have a backlog.
const MOST_GATHERED: usize = 7;
/// The views are in step while none is further than this behind the registry.
const IN_STEP: Duration = Duration::from_millis(200);

pub(crate) struct Tenants {
    limits: Limits,
    pub(crate) revisions: Revisions,
    /// The latest, for what it remembers of the revisions that have been replaced.
    pub(crate) catalog: Arc<Catalog>,
    /// That of the last query to be registered.
    compiler: Option<Arc<Compiler>>,
    pub(crate) backlog: Backlog,
    pub(crate) history: History,
    /// The past answers to which no diffs lead back.
    pub(crate) recomputed: Requests,
    /// A cut that every stream and every tenant has passed.
    pub(crate) passed: Cut,
    /// The events that have yet to be dispatched.
    pub(crate) events: Vec<TenantEvent>,
    /// The views that newly registered queries may read, each from a cut on, and that have yet to be opened.
    pub(crate) wanted_views: Vec<(ViewId, Cut)>,
    ids: HashMap<Box<[u8]>, TenantId>,
    tenants: IndexMap<TenantId, Tenant, RandomState>,
    dormant: Dormant,
    forks: Forks,
    next_id: u64,
    run_queue: VecDeque<TenantId>,
    /// How many of them belong to the present round.
    round: usize,
    /// How often the next round has been put off for more of the streams.
    gathered: usize,
    /// The tenants that wait for a stream to reach a cut.
    waiting: BTreeSet<(Upstream, Cut, TenantId)>,
    throttled: BTreeSet<TenantId>,
    pool: WorkerPool,
    /// Samples of the registry's cut, and the one that is `IN_STEP` old.
    registry_samples: (LagLimit, Cut),
    upkeep: Upkeep,
    trials: Trials,
}

impl Tenants {
    pub(crate) fn new(io: &mut dyn Io, catalog: &Arc<Catalog>, cores: usize) -> Self {
        let limits = catalog.network().limits;
        Tenants {
            backlog: Backlog::new(io.disk(), limits),
            history: History::new(io.disk(), limits),
            recomputed: Requests::default(),
            pool: WorkerPool::new(cores, limits.evaluator_threads),
            limits,
            revisions: Revisions::new(Cut(0), catalog.present().clone()),
            catalog: catalog.clone(),
            passed: Cut(0),
            compiler: None,
            events: Vec::new(),
            wanted_views: Vec::new(),
            ids: HashMap::default(),
            tenants: IndexMap::default(),
            dormant: Dormant::default(),
            forks: Forks::new(),
            next_id: 0,
            run_queue: VecDeque::new(),
            round: 0,
            gathered: 0,
            waiting: BTreeSet::new(),
            throttled: BTreeSet::new(),
            registry_samples: (LagLimit::new(IN_STEP), Cut(0)),
            upkeep: Upkeep::default(),
            trials: Trials::default(),
        }
    }

    /// Takes a later catalog.
    pub(crate) fn reconfigure(&mut self, catalog: &Arc<Catalog>) {
        self.catalog = catalog.clone();
    }

    /// The tenant of this name, if it has any queries, or is not [`dormant`] for its rows.
    pub(crate) fn find(&self, name: &str) -> Option<TenantId> {
        self.ids.get(name.as_bytes()).copied()
    }

    /// A tenant, unless it has been removed.
    pub(crate) fn get(&self, id: TenantId) -> Option<&Tenant> {
        self.tenants.get(&id)
    }

    /// The same, for a change that gives it nothing to do.
    pub(crate) fn get_mut(&mut self, id: TenantId) -> Option<&mut Tenant> {
        self.tenants.get_mut(&id)
    }

    /// The operator, if this is its evaluator and it has any queries.
    pub(crate) fn operator(&mut self) -> Option<&mut Tenant> {
        self.tenants.values_mut().next().filter(|_| self.backlog.is_operators)
    }

    /// The past of some of a tenant's queries.
    pub(crate) fn past<'a>(&'a self, id: TenantId, queries: &'a [QueryId]) -> Past<'a> {
        let (tenant, foremost) = (&self.tenants[&id], self.foremost(id, queries));
        Past { tenant, foremost, queries, added: 0, floor: self.history.floor }
    }

    /// A query, unless it has been deleted.
    pub(crate) fn query(&self, tenant: TenantId, query: QueryId) -> Option<&Query> {
        self.get(tenant)?.queries.get(&query).map(Box::as_ref)
    }

    /// The cut of a tenant that has a query.
    pub(crate) fn cut(&mut self, id: TenantId) -> Cut {
        let tenant = self.tenants.get_mut(&id).expect("a tenant with a query");
        tenant.catch_up(&self.backlog);
        tenant.cut
    }

    /// The cut that some of its queries have all reached, there or in its fork.
    pub(crate) fn cut_of(&mut self, id: TenantId, queries: &[QueryId]) -> Cut {
        let fork = self.forks.of(id).map(|fork| &mut fork.tenant);
        self.tenants.get_mut(&id).into_iter().chain(fork).for_each(|tenant| _ = tenant.catch_up(&self.backlog));
        self.foremost(id, queries).cut
    }

    /// The cut that each of a tenant's queries has reached, unless they may differ: for a fork, or for a view's gap.
    pub(crate) fn cut_of_all_queries(&mut self, id: TenantId) -> Option<Cut> {
        let tenant = self.tenants.get_mut(&id)?;
        if tenant.halted_at != Some(tenant.cut) {
            tenant.catch_up(&self.backlog);
        }
        let has_gaps = tenant.has_gaps() && !self.backlog.gaps.is_empty();
        (!has_gaps && !self.forks.all.contains_key(&id.fork())).then_some(tenant.cut)
    }

    /// The tenants and forks that have work to do or wait for some, perhaps twice. All others have come as far as the slowest stream.
    pub(crate) fn active(&self) -> impl Iterator<Item = TenantId> {
        self.working().chain(self.waiting.iter().map(|&(.., id)| id))
    }

    /// Those of them that wait for no stream.
    fn working(&self) -> impl Iterator<Item = TenantId> {
        self.run_queue.iter().chain(&self.throttled).copied().chain(self.pool.tenants())
    }

    /// Whether the cut of the slowest stream is recent, and no view has a gap.
    pub(crate) fn are_in_step(&self, slowest: Cut) -> bool {
        slowest >= self.registry_samples.1 && self.backlog.gaps.is_empty() && self.forks.all.is_empty()
    }

    /// Notes how far the registry has come. This is due with each heartbeat.
    pub(crate) fn sample_registry(&mut self, now: Instant) {
        self.registry_samples.1 = self.registry_samples.0.oldest(now, self.backlog.registry);
    }

    /// Requests a read, to be served once a tenant has reached a cut.
    pub(crate) fn request_read(&mut self, id: TenantId, cut: Cut, requester: Requester, request: ReadRequest) {
        let id = if matches!(requester, Requester::Save(..)) { id } else { self.route(id, cut, &request) };
        if let Some(tenant) = self.schedule(id) {
            tenant.reads_of(requester).insert((cut, requester), request);
        }
    }

    /// Cancels a read, unless it has been served.
    pub(crate) fn cancel_read(&mut self, id: TenantId, cut: Cut, requester: Requester) {
        for id in [id, id.fork()] {
            if let Some(tenant) = self.schedule(id) {
                tenant.reads_of(requester).remove(&(cut, requester));
                tenant.suspensions.reads.remove(&(cut, requester));
            }
        }
    }

    /// Keeps a saved answer for as long as the registry has it. Gives false if the registry has yet to tell of one of that size.
    pub(crate) fn set_fetched(&mut self, answer: SavedAnswer, bytes: Vec<u8>) -> bool {
        let query = self.tenants.get_mut(&answer.tenant).and_then(|tenant| tenant.queries.get_mut(&answer.query));
        if !query.is_some_and(|query| query.set_fetched(answer.cut, bytes)) {
            return false;
        }
        self.events.push(TenantEvent::Changed(answer.query));
        true
    }

    /// Whether the registry is still to get a pin's answer.
    pub(crate) fn is_unarchived(&self, pin: Pin) -> bool {
        self.get(pin.tenant).is_some_and(|tenant| tenant.is_unarchived(pin, self.history.floor))
    }

    /// This copy does not archive a pin.
    pub(crate) fn give_up(&mut self, pin: Pin, refusal: Refusal) {
        self.tenants.get_mut(&pin.tenant).into_iter().for_each(|tenant| tenant.give_up(pin, refusal));
    }

    /// The answers of some queries at a cut from the floor on, from scratch. An error is the index of one that cannot be had.
    pub(crate) fn recompute(
        &mut self,
        id: TenantId,
        queries: &[QueryId],
        cut: Cut,
    ) -> Poll<Result<Vec<Changes>, usize>> {
        // It goes by the tenant's gaps, though a fork or the other copy may have served that cut.
        let (reached, tenant) = (self.cut(id), &self.tenants[&id]);
        if reached < cut.max(self.history.start) && tenant.is_operator() && !queries.is_empty() {
            return Poll::Pending;
        }
        // Queries are evaluated together if they lack the same tenants.
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (index, &query) in queries.iter().enumerate() {
            groups.entry(tenant.lacks(&[query], cut)).or_default().push(index);
        }
        let (mut answers, mut is_pending) = (vec![Changes::default(); queries.len()], false);
        for group in groups.into_values() {
            match self.recomputed.answers(id, &group.iter().map(|&index| queries[index]).collect(), cut) {
                Poll::Pending => is_pending = true,
                Poll::Ready(None) => return Poll::Ready(Err(group[0])),
                Poll::Ready(Some(found)) => {
                    group.into_iter().zip(found).for_each(|(index, rows)| answers[index] = rows)
                }
            }
        }
        if is_pending { Poll::Pending } else { Poll::Ready(Ok(answers)) }
    }

    /// Whether the last round is over.
    pub(crate) fn is_between_rounds(&self) -> bool {
        self.round == 0
    }

    /// The streams have been ingested. If they have more at once, the next round may wait for that.
    pub(crate) fn gather(&mut self, has_more: bool) {
        let goes_on = has_more && self.gathered < MOST_GATHERED && !self.backlog.spool.should_spill();
        self.gathered = if goes_on { self.gathered + 1 } else { 0 };
    }

    /// Whether there are tenants to run, diffs to publish or events to dispatch.
    pub(crate) fn has_more(&self) -> bool {
        !self.run_queue.is_empty() || !self.events.is_empty() || self.pool.has_unpublished()
    }

    /// The least cut of the tenants that have a task in the pool.
    pub(crate) fn slowest_busy(&self) -> Option<Cut> {
        self.pool.tenants().filter_map(|id| self.get(id)).map(|tenant| tenant.cut).min()
    }

    /// Whether any of those has yet to reach a cut, and is not in a long rebuild, which may have no end.
    pub(crate) fn is_loading_before(&self, cut: Cut) -> bool {
        let busy = self.pool.tenants().filter(|&id| !self.pool.is_rebuilding(id));
        busy.filter_map(|id| self.get(id)).any(|tenant| tenant.cut < cut)
    }

    /// Whether any tenant has work to do before it reaches a cut, however long that takes.
    pub(crate) fn has_work_before(&self, cut: Cut) -> bool {
        self.tenants.values().any(|tenant| tenant.cut < cut && (tenant.is_scheduled || tenant.is_in_task()))
    }

    /// Whether a tenant has yet to reach a cut and waits for no thread, or else is in a long rebuild.
    pub(crate) fn is_working_towards(&self, id: TenantId, cut: Cut) -> bool {
        self.get(id).is_some_and(|tenant| tenant.cut < cut) && !self.pool.is_queued(id) || self.pool.is_rebuilding(id)
    }

    /// Goes on with the round, or begins the next. Returns by when to look for finished tasks.
    pub(crate) fn poll(&mut self, io: &mut dyn Io, deferral: &mut Deferral) -> io::Result<Instant> {
        let tasks = self.pool.collect(io.now())?;
        let share = (DIFFS_PER_POLL / tasks.len().max(1)).max(MIN_DIFFS_PER_POLL);
        for task in tasks {
            self.publish(task, share)?;
        }
        if self.round == 0 && self.gathered == 0 {
            self.round = self.run_queue.len();
        }
        for _ in 0..self.round.min(STEPS_PER_POLL) {
            let id = self.run_queue.pop_front().expect("the round's tenants come first");
            self.round -= 1;
            likely_values(&self.tenants, self.run_queue.front().copied().into_iter()).for_each(prefetch);
            self.step(id)?;
        }
        self.poll_trials(io);
        Ok(self.pool.start(io, deferral))
    }

    /// In place of a poll: no further task starts until the next.
    pub(crate) fn rest(&self) {
        self.pool.hold();
    }

    /// Whether it has large work.
    pub(crate) fn is_busy(&self) -> bool {
        self.pool.is_busy()
    }

    /// Moves to the disk some of what does not fit in memory. Returns whether there is more to do at once.
    pub(crate) fn spill(&mut self, io: &mut dyn Io) -> io::Result<bool> {
        self.history.poll(io)?;
        if !self.history.is_spilling(io.now()) {
            std::mem::take(&mut self.throttled).into_iter().for_each(|id| _ = self.schedule(id));
        }
        self.backlog.spool.spill()
    }

    /// What a manifest is to keep of a cut that all have passed; `None` if some of that is gone.
    pub(crate) fn kept_at(&self, cut: Cut) -> Option<Kept> {
        let mut kept = Kept { revisions: self.revisions.before(cut), ..Kept::default() };
        self.tenants.values().try_for_each(|tenant| tenant.keep(cut, &mut kept)).map(|()| kept)
    }

    fn step(&mut self, id: TenantId) -> io::Result<()> {
        if id.is_fork() {
            self.prepare_fork(id.parent());
        }
        let tenant = find(&mut self.tenants, &mut self.forks, id).expect("a tenant is removed only in its own step");
        tenant.is_scheduled = false;
        if let Some((stream, cut)) = tenant.waits_for.take() {
            self.waiting.remove(&(stream, cut, id));
        }
        if self.throttled.contains(&id) {
            return Ok(());
        }
        tenant.end_due(&self.backlog, &mut self.history, &mut self.events);
        tenant.end_departures(&self.backlog);
        tenant.follow_quotas(&self.revisions, self.catalog.former_quotas(), &self.backlog);
        if !id.is_fork() {
            self.upkeep.note(tenant);
        }
        if tenant.owes_an_answer()
            && let Some(task) = self.pool.withdraw(id)
        {
            return self.publish(task, usize::MAX);
        }
        match tenant.step(&self.backlog, &self.history, &mut self.events) {
            Step::Task(mut task) => {
                let prefers_pool = self.round >= self.limits.evaluator_inline_tasks && self.pool.has_room();
                if !prefers_pool && task.try_inline()? {
                    self.publish(*task, usize::MAX)?;
                } else {
                    self.pool.push(*task);
                }
            }
            Step::Wait(stream, cut) => {
                tenant.waits_for = Some((stream, cut));
                self.waiting.insert((stream, cut, id));
            }
            Step::Idle => {}
            Step::Remove(_) if id.is_fork() => {
                if self.forks.of(id.parent()).is_none() {
                    self.forks.all.remove(&id);
                }
            }
            Step::Remove(lists) => {
                lists.iter().for_each(|(view, rows)| self.dormant.set(tenant.name.as_bytes(), *view, rows));
                self.upkeep.forget(tenant);
                self.ids.remove(tenant.name.as_bytes());
                self.tenants.swap_remove(&id);
            }
        }
        Ok(())
    }

    /// Publishes the results of a task. If it has more than so many diffs, the rest wait for the next poll.
    fn publish(&mut self, task: Task, diffs: usize) -> io::Result<()> {
        let Some(mut task) = self.admit(task) else { return Ok(()) };
        let (id, forked) = (task.tenant, task.output.fork.take());
        self.trials.prepared.extend(task.output.trial.take().map(|trial| (id, *trial)));
        let tenant = find(&mut self.tenants, &mut self.forks, id).expect("a tenant is not removed during its task");
        let (before, earlier_events) = (self.history.diffs.resident(), self.events.len());
        let size = self.history.diffs.size();
        let has_compiled = !task.output.compiled.is_empty();
        if tenant.publish_ahead(diffs, &mut task, &mut self.history, &mut self.events) {
            self.pool.put_back(task);
        } else {
            tenant.finish(task, &mut self.backlog, &mut self.history, &mut self.events)?;
            self.upkeep.with_orders.extend(tenant.has_orders().then_some(id));
            if has_compiled {
                tenant.fail_broken(self.revisions.network(), &mut self.history, &mut self.events);
            }
        }
        if let Some(fork) = forked.map(|forked| tenant.fork(forked, &mut self.backlog)) {
            self.forks.all.insert(id.fork(), fork);
            self.forks.made += 1;
            self.route_reads(id);
        }
        self.reconcile_fork(id, earlier_events);
        if let Some(owner) = self.tenants.get_mut(&id.parent()) {
            owner.history_bound = owner.history_bound.saturating_add(self.history.diffs.size().saturating_sub(size));
            self.upkeep.note_history(owner);
        }
        if self.history.diffs.resident() > before + SPILL_BYTES && self.history.should_spill() {
            self.throttled.insert(id);
        }
        self.schedule(id);
        Ok(())
    }

    /// The tenants and the forks that read a view.
    fn readers(&self, view: ViewId) -> impl Iterator<Item = TenantId> {
        let all = self.tenants.values().chain(self.forks.tenants());
        all.filter(move |tenant| tenant.reads(view)).map(|tenant| tenant.id)
    }

    /// Puts a tenant or a fork in the run queue for the next round, unless it has been removed.
    fn schedule(&mut self, id: TenantId) -> Option<&mut Tenant> {
        let tenant = find(&mut self.tenants, &mut self.forks, id)?;
        if !tenant.is_scheduled {
            tenant.is_scheduled = true;
            self.run_queue.push_back(id);
        }
        Some(tenant)
    }

    /// Schedules the tenants that waited for a stream to reach this cut.
    fn wake(&mut self, stream: Upstream, cut: Cut) {
        let due = (stream, Cut(0), TenantId(0))..=(stream, cut, TenantId(u64::MAX));
        for (_, _, id) in self.waiting.extract_if(due, |_| true).collect::<Vec<_>>() {
            self.schedule(id);
        }
    }
}

/// A tenant, or a fork.
fn find<'t>(
    tenants: &'t mut IndexMap<TenantId, Tenant, RandomState>,
    forks: &'t mut Forks,
    id: TenantId,
) -> Option<&'t mut Tenant> {
    if id.is_fork() { forks.all.get_mut(&id).map(|fork| &mut fork.tenant) } else { tenants.get_mut(&id) }
}
