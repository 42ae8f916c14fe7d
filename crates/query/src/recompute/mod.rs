//! Recomputes past answers from scratch, where no diffs lead back to them.
//!
//! The streams have every cut from the floor on. So a cursor whose diffs have gone to the quota `history` is still good: its
//! answers are evaluated over the views at its cut, and the watch goes on from those with a merged diff. So is a pin's
//! answer, if its diffs have gone before it was [archived](crate::archiver).
//!
//! The floor waits only so long for the pin of a slow tenant. Before that ends, the evaluator [keeps](kept) the tenant's rows at an
//! acknowledged cut on its disk, and [in the registry](transfers) if they fit. It tries at once to save the answer from those. If that takes too
//! much work, it leaves the answer to the tenant, unless it restarts before the tenant has come there.
//!
//! Either reads whole views, for one tenant's sake. So a tenant has one of each at a time and then rests for as long as that
//! took, and the tenants share `MAX_RUNNING` in round robin.

mod kept;
mod transfers;

use std::{collections::BTreeMap, io, sync::Arc, task::Poll, time::Duration};

use cutwater_protocol::{Cut, QueryId};
use cutwater_rows::Changes;
use cutwater_runtime::{Disk, Event, Instant, Io, Job, Link};

use self::{kept::KeptRows, transfers::Transfer};
use crate::{
    archiver::Archiver,
    events::{Pin, PinKind},
    ingest::{InputStreams, PastRows, PastViews, Reading, ViewRows},
    registry_client::RegistryClient,
    schedule::Tenants,
    tenant::Tenant,
    tenant_id::TenantId,
};

const MAX_RUNNING: usize = 4;
/// The work that is spent on answers which their tenant will come to in any case: about a minute.
const EARLY_FUEL: u64 = 2_000_000_000;
const LONGEST_REST: Duration = Duration::from_secs(10);
/// A request that is not running is forgotten once it has not been repeated for so many seconds.
const IDLE_SECONDS: u8 = 15;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Request {
    tenant: TenantId,
    purpose: Purpose,
    cut: Cut,
}

/// In the order of urgency.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    /// From the streams to the disk: the rows for the answers that are acknowledged at the cut.
    Keep,
    /// From the disk to the registry: the answers of these queries.
    Save(Arc<[QueryId]>),
    /// From the streams to a watch or the archiver.
    Watch(Arc<[QueryId]>),
    /// As `Save`, ahead of the tenant.
    SaveEarly(Arc<[QueryId]>),
}

/// The answers of a request's queries, or for `SaveEarly` of some; `None` if they cannot be had.
type Answers = Option<Vec<(QueryId, Changes)>>;

/// What has been asked for. Whoever asks repeats that until it is ready.
#[derive(Default)]
pub(crate) struct Requests {
    /// Each with its outcome, and the seconds since it was last made.
    all: BTreeMap<Request, (Poll<Answers>, u8)>,
    kept: Vec<KeptRows>,
    transfers: BTreeMap<(TenantId, Cut), Transfer>,
}

impl Requests {
    /// The answers of some queries at a cut from the floor on.
    pub(crate) fn answers(
        &mut self,
        tenant: TenantId,
        queries: &Arc<[QueryId]>,
        cut: Cut,
    ) -> Poll<Option<Vec<Changes>>> {
        let outcome = self.ask(Request { tenant, purpose: Purpose::Watch(queries.clone()), cut });
        outcome.map(|answers| Some(answers?.into_iter().map(|(_, rows)| rows).collect()))
    }

    /// Has a tenant's rows at an acknowledged cut kept. Returns whether that has been done, or cannot be.
    pub(crate) fn keep_rows(&mut self, tenant: TenantId, cut: Cut) -> bool {
        let is_over = self.ask(Request { tenant, purpose: Purpose::Keep, cut }).is_ready();
        if is_over {
            self.save_rows(tenant, cut);
        }
        is_over
    }

    /// Whether they are on the disk, so that the answers there will be saved.
    pub(crate) fn has_rows(&self, tenant: &str, cut: Cut) -> bool {
        self.rows(tenant, cut).is_some()
    }

    fn rows(&self, tenant: &str, cut: Cut) -> Option<&KeptRows> {
        self.kept.iter().find(|kept| kept.tenant == tenant && kept.cut == cut)
    }

    fn ask(&mut self, request: Request) -> Poll<Answers> {
        let (outcome, idle) = self.all.entry(request).or_insert((Poll::Pending, 0));
        *idle = 0;
        outcome.clone()
    }
}

/// The requests that are being worked on.
#[derive(Default)]
pub(crate) struct Recomputations {
    running: BTreeMap<Slot, Running>,
    /// Until when each tenant rests.
    resting: BTreeMap<TenantId, Instant>,
    last_begun: Option<TenantId>,
}

/// A tenant, and whether it is for keeping rows. That must not wait for an evaluation, which may outlast the floor's patience.
type Slot = (TenantId, bool);

struct Running {
    request: Request,
    began: Instant,
    stage: Stage,
}

enum Stage {
    /// The views of these queries.
    Reading(PastViews, Arc<[QueryId]>),
    Keeping(Job<io::Result<KeptRows>>),
    Evaluating(Job<Answers>),
    Over(Answers),
}

impl Recomputations {
    /// Finds the rows that earlier processes have kept.
    pub(crate) fn recover(disk: &dyn Disk, requests: &mut Requests) -> io::Result<Self> {
        requests.kept = KeptRows::find(disk)?;
        Ok(Recomputations::default())
    }

    /// Whether a link of `Service::Stream` is one of theirs.
    pub(crate) fn owns(&self, link: Link) -> bool {
        self.running.values().any(|it| matches!(&it.stage, Stage::Reading(views, _) if views.owns(link)))
    }

    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) {
        for running in self.running.values_mut() {
            if let Stage::Reading(views, _) = &mut running.stage
                && views.owns(link)
            {
                return views.handle(io, link, event);
            }
        }
    }

    /// Forgets what nobody asks for, and removes kept rows or has their answers saved. This is due once a second.
    pub(crate) fn maintain(
        &mut self,
        io: &mut dyn Io,
        inputs: &InputStreams,
        tenants: &mut Tenants,
        (archiver, client): (&mut Archiver, &mut RegistryClient),
    ) -> io::Result<()> {
        let now = io.now();
        self.resting.retain(|_, until| now < *until);
        tenants.recomputed.all.retain(|request, (_, idle)| {
            *idle += u8::from(self.running.get(&request.slot()).is_none_or(|it| it.request != *request));
            *idle < IDLE_SECONDS
        });
        // Until then an acknowledgement may be yet to come.
        let Some(origin) = inputs.origin().filter(|_| tenants.backlog.registry >= tenants.backlog.replayed) else {
            return Ok(());
        };
        transfers::advance(io, inputs, tenants, client);
        for kept in std::mem::take(&mut tenants.recomputed.kept) {
            let (cut, tenant) = (kept.cut, tenants.find(&kept.tenant).and_then(|id| tenants.get(id)));
            let is_of_this_history = (kept.epoch, kept.branch) == (origin.epoch, inputs.lineage().branch_at(cut));
            let Some(tenant) = tenant.filter(|it| is_of_this_history && unsaved(it, cut).next().is_some()) else {
                let keeping = tenant.map(|tenant| Request { tenant: tenant.id, purpose: Purpose::Keep, cut });
                keeping.inspect(|request| _ = tenants.recomputed.all.remove(request));
                kept.remove(&*io.disk())?;
                continue;
            };
            let (id, has_all) = (tenant.id, unsaved(tenant, cut).all(|query| kept.is_for(&query)));
            let own = unsaved(tenant, cut).filter(|query| kept.is_for(query));
            let (lost, owed): (Vec<_>, Vec<_>) = own.partition(|query| cut < tenant.queries[query].since);
            let (is_early, requests) = (lost.is_empty(), &mut tenants.recomputed);
            // Another query has been acknowledged at the cut, so the rows are read again.
            if !has_all && cut >= inputs.floor() {
                requests.all.remove(&Request { tenant: id, purpose: Purpose::Keep, cut });
                kept.remove(&*io.disk())?;
                continue;
            }
            let queries = Arc::<[_]>::from(if is_early { owed } else { lost });
            let purpose = if is_early { Purpose::SaveEarly } else { Purpose::Save };
            let request = Request { tenant: id, purpose: purpose(queries.clone()), cut };
            let outcome =
                if queries.is_empty() || archiver.is_saving(id) { Poll::Pending } else { requests.ask(request) };
            match outcome {
                Poll::Ready(Some(answers)) => {
                    for (query, rows) in answers {
                        archiver.send(Pin { cut, tenant: id, kind: PinKind::Ack, query }, &rows, tenants, client)?;
                    }
                }
                Poll::Ready(None) if !is_early => {
                    kept.remove(&*io.disk())?;
                    continue;
                }
                Poll::Ready(None) | Poll::Pending => {}
            }
            tenants.recomputed.kept.push(kept);
        }
        Ok(())
    }

    pub(crate) fn poll(&mut self, io: &mut dyn Io, inputs: &InputStreams, tenants: &mut Tenants) -> Instant {
        while let Some(request) = self.next(&tenants.recomputed) {
            let stage = request.begin(io, inputs, tenants).unwrap_or(Stage::Over(None));
            self.last_begun = Some(request.tenant);
            self.running.insert(request.slot(), Running { request, began: io.now(), stage });
        }
        let polled = self.running.values_mut().map(|running| running.poll(io, inputs, tenants));
        let mut deadline = polled.fold(Instant::NEVER, Instant::min);
        for ((tenant, _), over) in self.running.extract_if(.., |_, running| matches!(running.stage, Stage::Over(_))) {
            let Running { request, began, stage: Stage::Over(answers) } = over else { unreachable!() };
            tenants.recomputed.all.insert(request, (Poll::Ready(answers), 0));
            self.resting.insert(tenant, io.now() + (io.now() - began).min(LONGEST_REST));
            deadline = Instant::START;
        }
        deadline
    }

    /// The request that is to begin now, if any.
    fn next(&self, requests: &Requests) -> Option<Request> {
        let is_free = |it: &Request| !self.running.contains_key(&it.slot()) && !self.resting.contains_key(&it.tenant);
        let waiting = requests.all.iter().filter(|(request, (outcome, _))| outcome.is_pending() && is_free(request));
        let next = waiting.map(|(request, _)| request).min_by_key(|request| Some(request.tenant) <= self.last_begun);
        next.filter(|_| self.running.len() < MAX_RUNNING).cloned()
    }
}

impl Running {
    fn poll(&mut self, io: &mut dyn Io, inputs: &InputStreams, tenants: &mut Tenants) -> Instant {
        let next = match &mut self.stage {
            Stage::Reading(views, queries) => match views.poll(io, inputs) {
                Reading::Pending(deadline) => return deadline,
                Reading::Over(rows) => rows
                    .and_then(|rows| self.request.use_rows(io, inputs, tenants, queries, (views, rows)))
                    .or(Some(Stage::Over(None))),
            },
            Stage::Keeping(job) => job.finished().map(|kept| {
                let kept = kept.inspect_err(|error| tracing::warn!(%error, "the rows of a slow tenant are not kept"));
                tenants.recomputed.kept.extend(kept);
                Stage::Over(None)
            }),
            Stage::Evaluating(job) => job.finished().map(Stage::Over),
            Stage::Over(_) => None,
        };
        next.into_iter().for_each(|next| self.stage = next);
        Instant::NEVER
    }
}

impl Request {
    fn slot(&self) -> Slot {
        (self.tenant, self.purpose == Purpose::Keep)
    }

    /// Its first stage; `None` if there is nothing to do, or nothing can be done.
    fn begin(&self, io: &mut dyn Io, inputs: &InputStreams, tenants: &mut Tenants) -> Option<Stage> {
        let tenant = tenants.get(self.tenant)?;
        let kept = tenants.recomputed.rows(&tenant.name, self.cut);
        let (queries, lacks) = match &self.purpose {
            Purpose::Keep if kept.is_some() => return None,
            Purpose::Keep => (unsaved(tenant, self.cut).collect(), [].into()),
            Purpose::Watch(queries) => (queries.clone(), tenant.lacks(queries, self.cut)),
            Purpose::Save(queries) => return Some(evaluate_kept(io, kept?, tenant.evaluation(queries, [].into())?)),
            Purpose::SaveEarly(queries) => {
                return Some(evaluate_kept(io, kept?, tenant.limited_evaluation(queries, EARLY_FUEL)?));
            }
        };
        let network = inputs.network_of(tenants.revisions.id_at(self.cut))?;
        let tenant = tenants.get_mut(self.tenant)?;
        tenant.bind_failed(&queries, network);
        let views = inputs.read_past(&tenant.name, tenant.views_of(&queries), network, (self.cut, lacks))?;
        Some(Stage::Reading(views, queries))
    }

    /// The stage after the views have been read.
    fn use_rows(
        &self,
        io: &mut dyn Io,
        inputs: &InputStreams,
        tenants: &Tenants,
        queries: &[QueryId],
        (views, rows): (&PastViews, PastRows),
    ) -> Option<Stage> {
        let (tenant, cut) = (tenants.get(self.tenant)?, self.cut);
        if let Purpose::Watch(_) = self.purpose {
            let evaluate = tenant.evaluation(queries, views.lacks.tenants().clone())?;
            return Some(Stage::Evaluating(Job::start(io, move || evaluate(rows.net().ok()?))));
        }
        let (epoch, branch, disk) = (inputs.origin()?.epoch, inputs.lineage().branch_at(cut), io.disk());
        let queries = Some(queries.iter().copied().collect());
        let kept = KeptRows { id: io.random(), tenant: tenant.name.to_string(), epoch, branch, cut, queries };
        Some(Stage::Keeping(Job::start(io, move || kept.write(&*disk, &rows.net()?))))
    }
}

fn evaluate_kept(
    io: &mut dyn Io,
    kept: &KeptRows,
    evaluate: impl FnOnce(ViewRows) -> Answers + Send + 'static,
) -> Stage {
    let (kept, disk) = (kept.clone(), io.disk());
    Stage::Evaluating(Job::start(io, move || evaluate(kept.read(&*disk).ok()?)))
}

/// The queries that are acknowledged at a cut, and whose answers there the registry lacks.
fn unsaved(tenant: &Tenant, cut: Cut) -> impl Iterator<Item = QueryId> {
    tenant.queries.iter().filter(move |(_, query)| query.is_unsaved(cut)).map(|(&id, _)| id)
}
