//! An evaluator's client of the registry. It logs the queries that have failed, saves the acknowledged answers that the
//! floor is about to pass, and fetches one back when a watch resumes there. The floor waits for each such answer, so if
//! one can no longer be computed, its cursor is expired. So are the cursors of a tenant whose own queries keep it
//! from coming to the acknowledged cut for `Limits::tenant_lag`.
//!
//! Every copy writes the same, and the commands are idempotent. So nothing is remembered across a restart, and each
//! command is retried until it succeeds or is no longer needed. The registry says at which offset of an answer to go
//! on. A copy whose piece arrives second backs off, which leaves the work to the other.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cutwater_log_client::Client;
use cutwater_protocol::{
    Cut, Epoch, QueryId,
    log::{AnswerId, Command, PAGE_BYTES, Reply, Request},
};
use cutwater_rows::Changes;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link};
use cutwater_topology::Layout;

use super::{
    events::{AckedAnswer, ReadRequest, Requester, SignedRows},
    schedule::Tenants,
    tenant::{Query, TenantId},
};

/// How many answers are being saved at once, each a piece at a time.
const MAX_SAVES: usize = 16;
/// How many of one tenant's are being fetched at once.
const MAX_FETCHES: usize = 16;
/// How long a request may go unanswered.
const TIMEOUT: Duration = Duration::from_secs(10);
/// The wait before a request is sent again.
const RETRY: Duration = Duration::from_millis(200);

pub(crate) struct RegistryClient {
    client: Client<PendingRequest>,
    /// The requests to be sent, in the order of their due times.
    queue: VecDeque<(Instant, PendingRequest)>,
    /// The answers that wait to be saved.
    unsaved: Vec<AckedAnswer>,
    /// Those that are being read from their tenants, and since when those have been working towards their cuts.
    reading: BTreeMap<(QueryId, Cut), (TenantId, Instant)>,
    /// How many are being sent.
    sending: usize,
    /// The answers that are being fetched, or wait for that.
    fetches: BTreeMap<TenantId, Fetches>,
    /// An answer is saved in about so many pieces, or in more if they would be larger than a page.
    pub(crate) pieces: usize,
    /// How many queries this evaluator has given up.
    pub(crate) given_up: u64,
}

#[derive(Default)]
struct Fetches {
    running: BTreeSet<AckedAnswer>,
    waiting: BTreeSet<AckedAnswer>,
}

/// A request to the registry that has not been completed.
enum PendingRequest {
    Fail(Command),
    /// Sends the piece of these bytes at an offset, or without one, asks where to go on.
    Save(AckedAnswer, Bytes, Option<u64>),
    /// Lets the floor pass an answer that will not come.
    Expire(AckedAnswer, Cause),
    /// Asks for the piece after these bytes.
    Fetch(AckedAnswer, Vec<u8>),
}

/// Why an answer will not come.
#[derive(Clone, Copy)]
enum Cause {
    /// Its diffs were dropped for the quota `history`.
    Trimmed,
    /// Its tenant is too slow.
    Overdue,
}

impl RegistryClient {
    pub(crate) fn new(io: &mut dyn Io, layout: Arc<Layout>) -> Self {
        let client = Client::new(io, layout);
        RegistryClient {
            client,
            queue: VecDeque::new(),
            unsaved: Vec::new(),
            reading: BTreeMap::new(),
            sending: 0,
            fetches: BTreeMap::new(),
            pieces: 1,
            given_up: 0,
        }
    }

    /// Takes an event on a link of `Service::Log`.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.client.handle(io, link, event)
    }

    /// Logs that a query was given up.
    pub(crate) fn fail(&mut self, tenant: &str, query: QueryId, reason: String) {
        tracing::info!(tenant, query = query.0, reason, "gives up a query");
        self.given_up += 1;
        let command = Command::Fail { tenant: tenant.to_owned(), id: query, reason };
        self.queue.push_front((Instant::START, PendingRequest::Fail(command)));
    }

    /// Queues these answers to be saved, in place of any that still wait.
    pub(crate) fn queue_saves(&mut self, unsaved: Vec<AckedAnswer>) {
        self.unsaved = unsaved;
    }

    /// A query has ended, so its answer will not come.
    pub(crate) fn forget(&mut self, query: QueryId) {
        self.reading.retain(|&(reading, _), _| reading != query);
    }

    /// Saves the answer that was requested at `cut`, and has been read as of `as_of`.
    pub(crate) fn save(&mut self, query: QueryId, cut: Cut, as_of: Cut, parts: &[SignedRows]) {
        let Some((tenant, _)) = self.reading.remove(&(query, cut)) else { return };
        let answer = AckedAnswer { tenant, query, cut };
        self.sending += 1;
        if as_of != cut {
            return self.schedule(Instant::START, PendingRequest::Expire(answer, Cause::Trimmed));
        }
        let bytes = parts.first().map(|part| Changes::clone(&part.rows).into_bytes()).unwrap_or_default();
        self.schedule(Instant::START, PendingRequest::Save(answer, bytes, None));
    }

    /// Expires all unsaved answers of each tenant that has owed one for `limit`. The streams were at `ingested` that
    /// long ago, so an answer up to there has waited only for its tenant, and the other copy has had as long to save
    /// it. A tenant that has come to the cut owes nothing, as the answer is read after the query that is running.
    pub(crate) fn expire_overdue(&mut self, now: Instant, limit: Duration, ingested: Cut, tenants: &mut Tenants) {
        for (&(_, cut), (tenant, since)) in &mut self.reading {
            if !tenants.is_working_towards(*tenant, cut) {
                *since = now;
            }
        }
        let overdue = self.reading.iter().filter(|&(&(_, cut), &(_, since))| cut <= ingested && now - since >= limit);
        for slow in BTreeSet::from_iter(overdue.map(|(_, &(tenant, _))| tenant)) {
            let mut answers = Vec::from_iter(self.unsaved.extract_if(.., |answer| answer.tenant == slow));
            for ((query, cut), (tenant, _)) in self.reading.extract_if(.., |_, (tenant, _)| *tenant == slow) {
                tenants.cancel_read(tenant, cut, Requester::Save(query, cut));
                answers.push(AckedAnswer { tenant, query, cut });
            }
            self.sending += answers.len();
            answers.into_iter().for_each(|answer| self.schedule(now, PendingRequest::Expire(answer, Cause::Overdue)));
        }
    }

    /// Starts or queues the fetch of a query's saved answer.
    pub(crate) fn fetch(&mut self, answer: AckedAnswer) {
        let fetches = self.fetches.entry(answer.tenant).or_default();
        if fetches.running.len() < MAX_FETCHES && fetches.running.insert(answer) {
            self.schedule(Instant::START, PendingRequest::Fetch(answer, Vec::new()));
        } else if !fetches.running.contains(&answer) {
            fetches.waiting.insert(answer);
        }
    }

    pub(crate) fn poll(&mut self, io: &mut dyn Io, epoch: Epoch, tenants: &mut Tenants) -> Instant {
        while let Some((_, pending)) = self.queue.pop_front_if(|(due, _)| *due <= io.now()) {
            match self.message(&pending, epoch, tenants) {
                Some(request) => self.client.submit(io, pending, request, TIMEOUT),
                None => self.complete(&pending),
            }
        }
        let deadline = self.client.poll(io);
        while let Some((pending, reply)) = self.client.take_reply() {
            self.handle_reply(io.now(), pending, reply, tenants);
        }
        while self.reading.len() + self.sending < MAX_SAVES
            && let Some(answer) = self.unsaved.pop()
        {
            if is_still_needed(answer, tenants, Query::unsaved) {
                let AckedAnswer { tenant, query, cut } = answer;
                self.reading.insert((query, cut), (tenant, io.now()));
                tenants.request_read(
                    tenant,
                    cut,
                    Requester::Save(query, cut),
                    ReadRequest::AsOf([query].into(), Vec::new()),
                );
            }
        }
        deadline.min(self.queue.front().map_or(Instant::NEVER, |&(due, _)| due))
    }

    /// The message for a pending request; `None` if it is no longer needed.
    fn message(&self, pending: &PendingRequest, epoch: Epoch, tenants: &Tenants) -> Option<Request> {
        let id = |acked: AckedAnswer, wanted| {
            let tenant =
                tenants.get(acked.tenant).filter(|_| is_still_needed(acked, tenants, wanted))?.name.to_string();
            Some(AnswerId { tenant, query: acked.query, epoch, cut: acked.cut })
        };
        Some(match *pending {
            PendingRequest::Fail(ref command) => Request::Change(command.clone()),
            PendingRequest::Save(acked, ref bytes, None) => {
                Request::BeginSaving { answer: id(acked, Query::unsaved)?, size: bytes.len() as u64 }
            }
            PendingRequest::Save(acked, ref bytes, Some(offset)) => {
                let end = offset as usize + bytes.len().div_ceil(self.pieces).min(PAGE_BYTES);
                let piece = bytes.slice(offset as usize..end.min(bytes.len()));
                Request::Change(Command::Save { answer: id(acked, Query::unsaved)?, offset, piece })
            }
            // A history that is short for another reason is a fault of this copy alone, which must not expire a cursor.
            PendingRequest::Expire(acked, Cause::Trimmed) => {
                Request::Change(Command::Expire(id(acked, Query::unsavable)?))
            }
            PendingRequest::Expire(acked, Cause::Overdue) => {
                Request::Change(Command::Expire(id(acked, Query::unsaved)?))
            }
            PendingRequest::Fetch(acked, ref bytes) => {
                Request::Fetch { answer: id(acked, Query::unfetched)?, offset: bytes.len() as u64 }
            }
        })
    }

    fn handle_reply(&mut self, now: Instant, pending: PendingRequest, reply: Reply, tenants: &mut Tenants) {
        match (pending, reply) {
            (
                pending @ (PendingRequest::Save(acked, ..) | PendingRequest::Expire(acked, _)),
                reply @ (Reply::QuotaExceeded(_) | Reply::Gone),
            ) => {
                let tenant = tenants.get(acked.tenant).map(|tenant| &*tenant.name);
                let reason = match (&pending, reply) {
                    (_, Reply::QuotaExceeded(quota)) => &quota.to_string(),
                    (PendingRequest::Expire(_, Cause::Trimmed), _) => {
                        "its diffs were beyond the tenant's quota `history`"
                    }
                    (PendingRequest::Expire(_, Cause::Overdue), _) => {
                        "its tenant was further behind than the limit `tenant_lag`"
                    }
                    _ => "the logs have no room",
                };
                tracing::info!(tenant, query = acked.query.0, reason, "an acknowledged cursor expires");
                self.complete(&pending);
            }
            (pending, Reply::Done | Reply::Gone) => self.complete(&pending),
            (PendingRequest::Save(acked, bytes, _), Reply::Saving(offset)) => {
                self.schedule(Instant::START, PendingRequest::Save(acked, bytes, Some(offset)));
            }
            (PendingRequest::Save(acked, bytes, _), _) => {
                self.schedule(now + RETRY, PendingRequest::Save(acked, bytes, None))
            }
            (PendingRequest::Fetch(acked, mut bytes), Reply::Fetched(piece)) => {
                tenants.append_fetched(acked, &mut bytes, &piece);
                self.schedule(Instant::START, PendingRequest::Fetch(acked, bytes));
            }
            (pending, _) => self.schedule(now + RETRY, pending),
        }
    }

    fn schedule(&mut self, due: Instant, pending: PendingRequest) {
        self.queue.insert(self.queue.partition_point(|&(other, _)| other < due), (due, pending));
    }

    /// A request is complete, which frees its slot.
    fn complete(&mut self, pending: &PendingRequest) {
        match pending {
            PendingRequest::Fail(_) => {}
            PendingRequest::Save(..) | PendingRequest::Expire(..) => self.sending -= 1,
            PendingRequest::Fetch(answer, _) => {
                let fetches = self.fetches.get_mut(&answer.tenant).expect("a fetch that is running");
                fetches.running.remove(answer);
                if let Some(next) = fetches.waiting.pop_first() {
                    self.fetch(next);
                } else if fetches.running.is_empty() {
                    self.fetches.remove(&answer.tenant);
                }
            }
        }
    }
}

/// Whether an answer is the one that its query has yet to have saved, or fetched.
fn is_still_needed(answer: AckedAnswer, tenants: &Tenants, wanted: fn(&Query) -> Option<Cut>) -> bool {
    tenants.query(answer.tenant, answer.query).and_then(wanted) == Some(answer.cut)
}
