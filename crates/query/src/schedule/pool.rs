//! The worker pool: threads that run the tasks which are too heavy for the role's own thread, from one queue.
//!
//! A storm that reaches every tenant queues thousands of tasks at once. Workers take them in the order of self-clocked
//! fair queueing (Golestani, 1994), with each tenant as a flow and an estimate as the cost, so small tasks go first and
//! no large one starves.
//!
//! A task that is half a worker's share of the queue is *critical*: it might end long after all others. It starts at
//! once, as in LPT scheduling (Graham, 1969), on an extra worker.
//!
//! There is a worker for each of the evaluator's cores. But a runaway query keeps its worker for many seconds, and must
//! not keep others waiting. So a worker with a long-running task no longer counts among those, only towards
//! `Limits::evaluator_threads`.
//!
//! A long task returns to the role after each *turn*, and is queued again. One that reads an answer to be saved does
//! nothing else in that turn, and has workers of its own: the floor waits for it, so it must wait for no runaway.
//!
//! A long rebuild may take hours. So it has a thread to itself, at a low priority: it waits for nobody, and nobody for it.
//!
//! A tenant has at most one task here. The order changes no diff and no verdict of a quota.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    sync::{Arc, Mutex, MutexGuard, mpsc},
    time::Duration,
};

use cutwater_runtime::{Instant, Io, Job, deferral::Deferral};

use crate::{tenant::Task, tenant_id::TenantId};

/// After this long, a task counts as long-running.
const LONG_RUNNING: Duration = Duration::from_millis(250);
/// A worker wakes the role only when it finds the queue empty. Until then, finished tasks are collected this often.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(1);
/// Waking a worker costs more than a light task does. So there is one active worker for each this much of queued cost.
const WORKER_COST: u64 = cutwater_runtime::kib(16) as u64;
/// A queue of this cost is large work, which a standby copy may defer.
const DEFERRABLE_COST: u64 = cutwater_runtime::mib(1) as u64;
/// With this many tasks queued, the role's thread runs all light ones inline.
const MAX_QUEUED: usize = 512;
/// How many workers read answers to be saved, beyond `Limits::evaluator_threads`.
const SAVERS: usize = 2;

pub(crate) struct WorkerPool {
    /// The tasks of this poll, which no worker may take before the critical ones are known.
    arrivals: Vec<Task>,
    queue: Arc<Mutex<Queue>>,
    /// The tasks that have been collected, and put back.
    unpublished: Vec<Task>,
    /// Those that wait for the registry.
    detained: BTreeMap<TenantId, Task>,
    sender: mpsc::Sender<Finished>,
    receiver: mpsc::Receiver<Finished>,
    /// The tenants whose tasks are queued, running or not yet collected.
    tenants: BTreeSet<TenantId>,
    /// By their serials.
    workers: BTreeMap<u64, Worker>,
    /// The tasks that read answers to be saved.
    saves: Lane,
    /// Those whose turn is a long rebuild.
    rebuilds: Lane,
    /// The tenants whose tasks have had such a turn.
    rebuilding: BTreeSet<TenantId>,
    next_serial: u64,
    /// The most workers: `cores` not counting those with long-running tasks, and `threads` in all.
    cores: usize,
    threads: usize,
    /// Whether a worker may finish a task and take another without waking the role.
    needs_collection: bool,
}

/// Tasks with workers of their own, which take them in order.
#[derive(Default)]
struct Lane {
    waiting: VecDeque<Task>,
    workers: Vec<Job<()>>,
}

struct Worker {
    /// About when its present task began.
    since: Instant,
    is_critical: bool,
    /// Whether the queue was large work when it began.
    is_in_storm: bool,
    job: Job<()>,
}

struct Finished {
    worker: Option<u64>,
    task: io::Result<Task>,
}

#[derive(Default)]
struct Queue {
    /// By their finish tags: the virtual time of their arrival plus their cost.
    tasks: BTreeMap<Tag, Box<Task>>,
    costs: BTreeSet<(u64, Tag)>,
    tags: BTreeMap<TenantId, Tag>,
    total_cost: u64,
    /// The tag of the last task that started in its order.
    virtual_time: u64,
    /// Whether workers are to take no further task.
    is_deferred: bool,
}

type Tag = (u64, TenantId);

impl WorkerPool {
    pub(crate) fn new(cores: usize, threads: usize) -> WorkerPool {
        let (sender, receiver) = mpsc::channel();
        let (arrivals, queue, tenants, workers, saves, rebuilds, rebuilding) = Default::default();
        WorkerPool {
            arrivals,
            queue,
            unpublished: Vec::new(),
            detained: BTreeMap::new(),
            sender,
            receiver,
            tenants,
            workers,
            saves,
            rebuilds,
            rebuilding,
            next_serial: 0,
            cores,
            threads,
            needs_collection: false,
        }
    }

    /// The tenants that have a task here.
    pub(crate) fn tenants(&self) -> impl Iterator<Item = TenantId> {
        self.tenants.iter().copied()
    }

    /// How many of them wait for a worker.
    pub(crate) fn waiting(&self) -> usize {
        self.arrivals.len() + lock(&self.queue).tasks.len()
    }

    /// Whether its workers have large work.
    pub(crate) fn is_busy(&self) -> bool {
        self.workers.values().any(|worker| worker.is_in_storm)
    }

    /// Has the workers take no further task, until the next start.
    pub(crate) fn hold(&self) {
        lock(&self.queue).is_deferred = true;
    }

    /// Whether a light task would soon be taken.
    pub(crate) fn has_room(&self) -> bool {
        self.workers.len() < self.threads && self.waiting() < MAX_QUEUED
    }

    pub(crate) fn push(&mut self, mut task: Task) {
        let rebuilt = task.engine.long_rebuild();
        task.has_long_rebuild |= rebuilt.is_some();
        self.tenants.insert(task.tenant);
        self.rebuilding.extend(task.has_long_rebuild.then_some(task.tenant));
        if task.saves() {
            self.saves.waiting.push_back(task)
        } else if let Some(query) = rebuilt {
            tracing::warn!(query = query.0, "a rebuild takes more than a quota of `work`, and its tenant waits for it");
            self.rebuilds.waiting.push_back(task)
        } else {
            self.arrivals.push(task)
        }
        self.needs_collection = true;
    }

    /// Whether a tenant's task has come to a long rebuild. Its other queries' turns may follow that.
    pub(crate) fn is_rebuilding(&self, tenant: TenantId) -> bool {
        self.rebuilding.contains(&tenant)
    }

    /// Whether a tenant's task waits for a worker.
    pub(crate) fn is_queued(&self, tenant: TenantId) -> bool {
        lock(&self.queue).tags.contains_key(&tenant)
    }

    /// If so, takes it back as a paused one.
    pub(crate) fn withdraw(&mut self, tenant: TenantId) -> Option<Task> {
        let mut queue = lock(&self.queue);
        let tag = *queue.tags.get(&tenant)?;
        self.tenants.remove(&tenant);
        self.rebuilding.remove(&tenant);
        let mut task = queue.remove(tag)?;
        task.is_paused = true;
        Some(task)
    }

    /// Has a task that was collected come again with the next.
    pub(crate) fn put_back(&mut self, task: Task) {
        self.tenants.insert(task.tenant);
        self.unpublished.push(task);
    }

    /// Keeps a task that was collected until it is released.
    pub(crate) fn detain(&mut self, task: Task) {
        self.tenants.insert(task.tenant);
        self.detained.insert(task.tenant, task);
    }

    /// Has that come again with the next.
    pub(crate) fn release(&mut self, tenant: TenantId) -> &mut Task {
        self.unpublished.push_mut(self.detained.remove(&tenant).expect("a task that was detained"))
    }

    pub(crate) fn has_unpublished(&self) -> bool {
        !self.unpublished.is_empty()
    }

    /// The tasks that have finished.
    pub(crate) fn collect(&mut self, now: Instant) -> io::Result<Vec<Task>> {
        // In this order, no task is missed: a worker sends its result before it takes the next task, or exits.
        self.needs_collection = self.waiting() > 0;
        self.workers.retain(|_, worker| worker.job.finished().is_none());
        for lane in [&mut self.rebuilds, &mut self.saves] {
            lane.workers.retain_mut(|worker| worker.finished().is_none());
        }
        let collect = |Finished { worker, task }| {
            if let Some(worker) = worker.and_then(|serial| self.workers.get_mut(&serial)) {
                worker.since = now;
            }
            let sets = [&mut self.tenants, &mut self.rebuilding];
            task.inspect(|task| sets.into_iter().for_each(|set| _ = set.remove(&task.tenant)))
        };
        let earlier = self.unpublished.drain(..).map(|task| Finished { worker: None, task: Ok(task) });
        earlier.chain(self.receiver.try_iter()).map(collect).collect()
    }

    /// Starts as many workers as the queue needs and the limits allow. Returns by when to collect.
    pub(crate) fn start(&mut self, io: &mut dyn Io, deferral: &mut Deferral) -> Instant {
        self.saves.start(io, SAVERS, &self.sender);
        if !self.rebuilds.waiting.is_empty() {
            deferral.in_background(io, |io| self.rebuilds.start(io, usize::MAX, &self.sender));
        }
        let (now, shared) = (io.now(), self.queue.clone());
        let mut queue = lock(&shared);
        self.arrivals.drain(..).for_each(|task| queue.push(task));
        let is_large = queue.total_cost >= DEFERRABLE_COST;
        let deferred = if is_large { deferral.defer(io) } else { None };
        queue.is_deferred = deferred.is_some();
        if let Some(deadline) = deferred {
            return deadline;
        }
        let cores = if deferral.is_throttled(io) { 1 } else { self.cores };
        let count = |is_critical, age| {
            self.workers.values().filter(|it| it.is_critical == is_critical && now - it.since < age).count()
        };
        let critical = (cores / 2).saturating_sub(count(true, LONG_RUNNING));
        let critical = std::iter::from_fn(|| queue.pop_critical(cores)).take(critical).map(|task| (true, task));
        let mut firsts = Vec::from_iter(critical.take(self.threads - self.workers.len()));

        let wanted =
            (queue.total_cost.div_ceil(WORKER_COST) as usize).saturating_sub(count(false, COLLECTION_INTERVAL));
        let room =
            cores.saturating_sub(count(false, LONG_RUNNING)).min(self.threads - self.workers.len() - firsts.len());
        firsts.extend(std::iter::from_fn(|| queue.pop()).take(wanted.min(room)).map(|task| (false, task)));
        drop(queue);

        firsts.into_iter().for_each(|(is_critical, first)| self.start_worker(io, (is_critical, is_large), first));
        if self.needs_collection { now + COLLECTION_INTERVAL } else { Instant::NEVER }
    }

    /// A critical task's worker takes no other. Any other goes on until the queue is empty.
    fn start_worker(&mut self, io: &mut dyn Io, (is_critical, is_in_storm): (bool, bool), first: Task) {
        let (worker, queue, sender) = (self.next_serial, self.queue.clone(), self.sender.clone());
        let work = move || {
            let others = std::iter::from_fn(|| if is_critical { None } else { lock(&queue).pop() });
            std::iter::once(first).chain(others).for_each(|task| run(task, Some(worker), &sender));
        };
        let job = Job::start(io, work);
        self.workers.insert(worker, Worker { since: io.now(), is_critical, is_in_storm, job });
        self.next_serial += 1;
    }
}

impl Lane {
    fn start(&mut self, io: &mut dyn Io, most: usize, sender: &mpsc::Sender<Finished>) {
        while let Some(task) = self.waiting.pop_front_if(|_| self.workers.len() < most) {
            let sender = sender.clone();
            self.workers.push(Job::start(io, move || run(task, None, &sender)));
        }
    }
}

impl Queue {
    fn push(&mut self, task: Task) {
        let cost = task.cost();
        let tag = (self.virtual_time + cost, task.tenant);
        self.tasks.insert(tag, Box::new(task));
        self.costs.insert((cost, tag));
        self.tags.insert(tag.1, tag);
        self.total_cost += cost;
    }

    fn pop(&mut self) -> Option<Task> {
        let &tag = self.tasks.keys().next().filter(|_| !self.is_deferred)?;
        self.virtual_time = tag.0;
        self.remove(tag)
    }

    /// The largest task, if it is critical for so many workers.
    fn pop_critical(&mut self, workers: usize) -> Option<Task> {
        let least = WORKER_COST.max(self.total_cost / (2 * workers as u64));
        let &(_, tag) = self.costs.last().filter(|&&(cost, _)| cost >= least)?;
        self.remove(tag)
    }

    fn remove(&mut self, tag: Tag) -> Option<Task> {
        let task = *self.tasks.remove(&tag)?;
        self.costs.remove(&(task.cost(), tag));
        self.tags.remove(&task.tenant);
        self.total_cost -= task.cost();
        Some(task)
    }
}

fn run(mut task: Task, worker: Option<u64>, sender: &mpsc::Sender<Finished>) {
    let task = task.run_in_pool().map(|()| task);
    // The role may have stopped, and then wants no result.
    _ = sender.send(Finished { worker, task });
}

fn lock(queue: &Mutex<Queue>) -> MutexGuard<'_, Queue> {
    queue.lock().expect("a panic ends the process")
}
