//! An evaluator's client of the registry. It logs the queries that have failed, sends the answers that are [archived](crate::archiver),
//! and fetches one back when a watch resumes there. At the start it asks the cut log for the latest cut, up to which the evaluator replays.
//!
//! Every copy writes the same, and the commands are idempotent. So each is retried until it succeeds or is no longer needed. The registry
//! says at which offset of an answer to go on. A copy whose piece arrives second backs off, which leaves the work to the other.
//!
//! But a copy that has missed a gap has other rows at its cuts. So no copy goes on with an answer whose size or first bytes are unlike its own.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use cutwater_log_client::{Client, Download};
use cutwater_protocol::{
    Cut, Epoch, QueryId,
    log::{AnswerId, Command, GapAnswerPiece, PAGE_BYTES, Reply, Request, Verdict},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link};
use cutwater_topology::Catalog;

use crate::{
    events::{Petition, Pin, PinKind, SavedAnswer},
    schedule::Tenants,
    tenant_id::TenantId,
};

/// How many of one tenant's answers are being fetched at once.
const MAX_FETCHES: usize = 16;
/// How long a request may go unanswered.
const TIMEOUT: Duration = Duration::from_secs(10);
/// The wait before a request is sent again.
const RETRY: Duration = Duration::from_millis(200);

pub(crate) struct RegistryClient {
    client: Client<PendingRequest>,
    /// The requests to be sent, in the order of their due times.
    queue: VecDeque<(Instant, PendingRequest)>,
    /// The saves that are over.
    saved: Vec<(Pin, Result<(), Refusal>)>,
    /// The waits whose answers are being dropped.
    dropping: BTreeSet<(TenantId, Cut, bool)>,
    /// The answers that are being fetched, or wait for that.
    fetches: BTreeMap<TenantId, Fetches>,
    /// An answer is saved in about so many pieces, or in more if they would be larger than a page.
    pub(crate) pieces: usize,
    /// How many queries this evaluator has given up.
    pub(crate) given_up: u64,
    /// How many of those the registry has logged.
    logged: u64,
}

/// What the registry is to have of a pin.
pub(crate) struct Upload {
    pub(crate) bytes: Bytes,
    /// For a wait: the first cut at which the query had that answer, and a note for the evaluators.
    pub(crate) since: Cut,
    pub(crate) note: Bytes,
}

/// Why a pin is not archived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Refusal {
    /// The logs have no room for now.
    NoRoom,
    Final,
}

#[derive(Default)]
struct Fetches {
    running: BTreeSet<SavedAnswer>,
    waiting: BTreeSet<SavedAnswer>,
}

/// A request to the registry that has not been completed.
enum PendingRequest {
    Tip,
    Fail(Command),
    Fits(Command),
    Petition(TenantId, Petition),
    /// Sends the piece at an offset, or without one, asks where to go on.
    Save(Pin, Upload, Option<u64>),
    /// Asks for the piece after these bytes.
    Fetch(SavedAnswer, Download),
    /// As `Save` and `Fetch`, for a tenant's kept rows.
    SaveRows(SavedAnswer, Bytes, u64),
    FetchRows(SavedAnswer, Download),
    /// With whether they are to stay if that cut has been sealed.
    DropWait(TenantId, Cut, bool),
}

impl RegistryClient {
    pub(crate) fn new(io: &mut dyn Io, catalog: &Catalog) -> Self {
        RegistryClient {
            client: Client::new(io, catalog.layout.clone()),
            queue: [(Instant::START, PendingRequest::Tip)].into(),
            saved: Vec::new(),
            dropping: BTreeSet::new(),
            fetches: BTreeMap::new(),
            pieces: 1,
            given_up: 0,
            logged: 0,
        }
    }

    /// Takes an event on a link of `Service::Log`.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.client.handle(io, link, event)
    }

    /// Logs that a query was given up.
    pub(crate) fn fail(&mut self, tenant: &str, query: QueryId, reason: String, last_answered: Option<Cut>) {
        tracing::info!(tenant, query = query.0, reason, "gives up a query");
        self.given_up += 1;
        let command = match last_answered {
            Some(last) => Command::FailAfter { tenant: tenant.to_owned(), id: query, reason, last },
            None => Command::Fail { tenant: tenant.to_owned(), id: query, reason },
        };
        self.queue.push_front((Instant::START, PendingRequest::Fail(command)));
    }

    /// Proposes a verdict.
    pub(crate) fn judge(
        &mut self,
        tenant: &str,
        query: QueryId,
        (number, verdict): (u64, Verdict),
        at: Option<(Epoch, Cut)>,
    ) {
        let pending = if let Verdict::Gap { reason, .. } = &verdict {
            tracing::info!(tenant, query = query.0, reason, "gives up a query");
            self.given_up += 1;
            PendingRequest::Fail
        } else {
            tracing::info!(tenant, query = query.0, "a query fits again");
            PendingRequest::Fits
        };
        let (tenant, id) = (tenant.to_owned(), query);
        let command = match at {
            Some(at) => Command::JudgeAt { tenant, id, number, verdict, at },
            None => Command::Judge { tenant, id, number, verdict },
        };
        self.schedule(Instant::START, pending(command));
    }

    /// Asks for what a tenant's task is held for, or its fork's.
    pub(crate) fn petition(&mut self, tenant: TenantId, petition: Petition) {
        self.schedule(Instant::START, PendingRequest::Petition(tenant, petition));
    }

    /// Whether the registry may not know of some query that has been given up.
    pub(crate) fn has_unlogged_failures(&self) -> bool {
        self.logged < self.given_up
    }

    pub(crate) fn save(&mut self, pin: Pin, upload: Upload) {
        self.schedule(Instant::START, PendingRequest::Save(pin, upload, None));
    }

    /// The saves that are over. One that is no longer needed counts as done.
    pub(crate) fn take_saved(&mut self) -> Vec<(Pin, Result<(), Refusal>)> {
        std::mem::take(&mut self.saved)
    }

    /// Has the registry drop a tenant's answers at a wait that is over.
    pub(crate) fn drop_wait(&mut self, tenant: TenantId, cut: Cut, unless_sealed: bool) {
        if self.dropping.insert((tenant, cut, unless_sealed)) {
            self.schedule(Instant::START, PendingRequest::DropWait(tenant, cut, unless_sealed));
        }
    }

    pub(crate) fn save_rows(&mut self, rows: SavedAnswer, bytes: Bytes) {
        self.schedule(Instant::START, PendingRequest::SaveRows(rows, bytes, 0));
    }

    pub(crate) fn fetch_rows(&mut self, rows: SavedAnswer) {
        self.schedule(Instant::START, PendingRequest::FetchRows(rows, Download::default()));
    }

    /// Starts or queues the fetch of a query's saved answer.
    pub(crate) fn fetch(&mut self, answer: SavedAnswer) {
        let fetches = self.fetches.entry(answer.tenant).or_default();
        if fetches.running.len() < MAX_FETCHES && fetches.running.insert(answer) {
            self.schedule(Instant::START, PendingRequest::Fetch(answer, Download::default()));
        } else if !fetches.running.contains(&answer) {
            fetches.waiting.insert(answer);
        }
    }

    /// Fails if a verdict is refused, since the gap that it has begun here is then too long.
    pub(crate) fn poll(&mut self, io: &mut dyn Io, epoch: Epoch, tenants: &mut Tenants) -> Result<Instant, Fatal> {
        while let Some((_, pending)) = self.queue.pop_front_if(|(due, _)| *due <= io.now()) {
            match self.message(&pending, epoch, tenants) {
                Some(request) => self.client.submit(io, pending, request, TIMEOUT),
                None => self.complete(&pending),
            }
        }
        let deadline = self.client.poll(io);
        while let Some((pending, reply)) = self.client.take_reply() {
            if let (PendingRequest::Fail(_), Reply::Stale) = (&pending, &reply) {
                return Err(Fatal::OtherGaps);
            }
            self.handle_reply(io.now(), pending, reply, tenants);
        }
        Ok(deadline)
    }

    /// When the next request is to be sent.
    pub(crate) fn next_due(&self) -> Instant {
        self.queue.front().map_or(Instant::NEVER, |&(due, _)| due)
    }

    /// The message for a pending request; `None` if it is no longer needed.
    fn message(&self, pending: &PendingRequest, epoch: Epoch, tenants: &Tenants) -> Option<Request> {
        let name = |tenant| Some(tenants.get(tenant)?.name.to_string());
        let id = |SavedAnswer { tenant, query, cut }| Some(AnswerId { tenant: name(tenant)?, query, epoch, cut });
        let piece = |answer, since, whole: &Bytes, offset: u64| {
            let end = offset as usize + whole.len().div_ceil(self.pieces).min(PAGE_BYTES);
            let (size, bytes) = (whole.len() as u64, whole.slice(offset as usize..end.min(whole.len())));
            GapAnswerPiece { answer, since, size, offset, bytes, quota: 0, capacity: 0 }
        };
        Some(Request::Change(match *pending {
            PendingRequest::Tip => return Some(Request::Tip),
            PendingRequest::Fail(ref command) | PendingRequest::Fits(ref command) => command.clone(),
            PendingRequest::Petition(id, ref petition) => {
                let tenant = tenants.name_of_held(id).to_owned();
                match *petition {
                    Petition::Lead(ref lead) => Command::Lead { tenant, epoch, lead: lead.clone() },
                    Petition::Claim(cut) => Command::Claim { tenant, epoch, cut },
                }
            }
            PendingRequest::Save(pin @ Pin { cut, tenant, kind, query }, ref upload, offset) => {
                let answer = id(SavedAnswer { tenant, query, cut }).filter(|_| tenants.is_unarchived(pin))?;
                let piece = piece(answer, upload.since, &upload.bytes, offset.unwrap_or(0));
                match (kind, offset) {
                    (PinKind::Wait, _) => Command::SaveWait(piece, upload.note.clone()),
                    (PinKind::Ack, None) => {
                        return Some(Request::BeginSaving { answer: piece.answer, size: piece.size });
                    }
                    (PinKind::Ack, Some(offset)) => Command::Save { answer: piece.answer, offset, piece: piece.bytes },
                }
            }
            PendingRequest::Fetch(answer, ref download) => {
                tenants.query(answer.tenant, answer.query)?.unfetched(answer.cut)?;
                return Some(download.request(id(answer)?));
            }
            PendingRequest::SaveRows(rows, ref bytes, offset) => {
                tenants.get(rows.tenant)?.queries.values().find(|query| query.is_unsaved(rows.cut))?;
                Command::SaveRows(piece(id(rows)?, rows.cut, bytes, offset))
            }
            PendingRequest::FetchRows(rows, ref download) => return Some(download.request(id(rows)?)),
            PendingRequest::DropWait(tenant, cut, unless_sealed) => {
                Command::DropWait { tenant: name(tenant)?, cut, unless_sealed }
            }
        }))
    }

    fn handle_reply(&mut self, now: Instant, pending: PendingRequest, reply: Reply, tenants: &mut Tenants) {
        let reply = match (&pending, reply) {
            (
                PendingRequest::Save(_, Upload { bytes, .. }, _) | PendingRequest::SaveRows(_, bytes, _),
                Reply::Begun(part),
            ) if part.begins(bytes) => Reply::Saving(part.size),
            (_, Reply::Begun(_)) => Reply::Stale,
            (_, reply) => reply,
        };
        match (pending, reply) {
            (PendingRequest::Save(pin, ..), reply @ (Reply::QuotaExceeded(_) | Reply::Gone | Reply::Stale)) => {
                let (refusal, reason) = match reply {
                    Reply::QuotaExceeded(quota) => (Refusal::Final, quota.to_string()),
                    Reply::Gone => (Refusal::NoRoom, "the logs have no room".to_owned()),
                    _ => (Refusal::Final, "a copy with other gaps has begun to save it".to_owned()),
                };
                let (tenant, query) = (tenants.get(pin.tenant).map(|tenant| &*tenant.name), pin.query.0);
                match pin.kind {
                    PinKind::Ack => tracing::info!(tenant, query, reason, "an acknowledged cursor expires"),
                    PinKind::Wait => tracing::info!(tenant, query, reason, "the answer before a gap is not saved"),
                }
                self.saved.push((pin, Err(refusal)));
            }
            (PendingRequest::SaveRows(rows, bytes, _), reply) => match reply {
                Reply::Saving(offset) => self.schedule(Instant::START, PendingRequest::SaveRows(rows, bytes, offset)),
                Reply::Done | Reply::Stale => {}
                Reply::QuotaExceeded(_) | Reply::Gone => {
                    let tenant = tenants.get(rows.tenant).map(|tenant| &*tenant.name);
                    tracing::info!(tenant, "the rows of a slow tenant do not fit the logs");
                }
                _ => self.schedule(now + RETRY, PendingRequest::SaveRows(rows, bytes, 0)),
            },
            (PendingRequest::FetchRows(rows, mut download), reply) => match reply {
                Reply::Fetched(piece, size) => match download.push(&piece, size) {
                    None => self.schedule(Instant::START, PendingRequest::FetchRows(rows, download)),
                    whole => tenants.recomputed.set_fetched(rows.tenant, rows.cut, whole),
                },
                Reply::Gone => tenants.recomputed.set_fetched(rows.tenant, rows.cut, None),
                _ => self.schedule(now + RETRY, PendingRequest::FetchRows(rows, download)),
            },
            (PendingRequest::Tip, Reply::Tip(tip)) => {
                (tenants.backlog.replayed, tenants.backlog.last_earlier) = (tip.cut, tip.last_earlier);
                tenants.backlog.last_before_11 = tip.last_before_11;
                tenants.backlog.last_before_13 = tip.last_before_13;
            }
            (PendingRequest::Petition(id, petition), reply) => match reply {
                Reply::Leads(leads) => tenants.settle_claim(id, leads),
                Reply::Done => tenants.settle_lead(id, Ok(())),
                Reply::Claimed(cut) => tenants.settle_lead(id, Err(cut)),
                _ => self.schedule(now + RETRY, PendingRequest::Petition(id, petition)),
            },
            (pending, Reply::Done | Reply::Gone) => self.complete(&pending),
            (PendingRequest::Save(pin, upload, _), Reply::Saving(offset)) => {
                self.schedule(Instant::START, PendingRequest::Save(pin, upload, Some(offset)));
            }
            (PendingRequest::Save(pin, upload, _), _) => {
                self.schedule(now + RETRY, PendingRequest::Save(pin, upload, None))
            }
            (PendingRequest::Fetch(answer, mut download), Reply::Fetched(piece, size)) => {
                let is_unknown = download.push(&piece, size).is_some_and(|bytes| !tenants.set_fetched(answer, bytes));
                let next = if is_unknown { now + RETRY } else { Instant::START };
                self.schedule(next, PendingRequest::Fetch(answer, download));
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
            PendingRequest::Tip
            | PendingRequest::Fits(_)
            | PendingRequest::Petition(..)
            | PendingRequest::SaveRows(..)
            | PendingRequest::FetchRows(..) => {}
            PendingRequest::Fail(_) => self.logged += 1,
            &PendingRequest::Save(pin, ..) => self.saved.push((pin, Ok(()))),
            &PendingRequest::DropWait(tenant, cut, unless_sealed) => {
                _ = self.dropping.remove(&(tenant, cut, unless_sealed))
            }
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
