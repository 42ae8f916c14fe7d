//! An evaluator's client of the registry. It logs the queries that have failed, saves the answers that are to outlast their
//! diffs, and fetches one back when a watch resumes there. It also has a query sealed before its history is trimmed.
//! At the start it asks the cut log for the latest cut, up to which the evaluator replays.
//!
//! The floor waits for each acknowledged answer below it. So if a tenant's own queries keep it from coming to such a cut for
//! `Limits::tenant_lag`, the answer is postponed: the floor goes on, and the tenant saves the answer when it gets there.
//! The tenant's rows at that cut are [kept](crate::recompute) on the disk after half that time, and the answer is saved from
//! them if it can be. So is at once an answer that no diffs lead back to.
//!
//! A tenant that has come to the cut reads the answer between two turns of its task. While one of those lasts, it is *stalled*: its
//! reads take no slot from others, and are postponed by the same rule. Its gap answers are given up instead.
//!
//! Every copy writes the same, and the commands are idempotent. So nothing is remembered across a restart, and each
//! command is retried until it succeeds or is no longer needed. The registry says at which offset of an answer to go
//! on. A copy whose piece arrives second backs off, which leaves the work to the other.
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
    log::{AnswerId, Command, GapAnswerPiece, PAGE_BYTES, Reply, Request},
};
use cutwater_rows::Changes;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link};
use cutwater_topology::Catalog;

use crate::{
    events::{ReadRequest, Reason, Requester, SavedAnswer, SignedRows},
    schedule::Tenants,
    tenant::{Query, Tenant},
    tenant_id::TenantId,
};

/// How many answers are being saved at once, each a piece at a time.
const MAX_SAVES: usize = 16;
/// How many of one tenant's are being fetched at once.
const MAX_FETCHES: usize = 16;
/// A tenant is stalled once a read has waited so long for its turn to end.
const STALL: Duration = Duration::from_secs(1);
/// How long a request may go unanswered.
const TIMEOUT: Duration = Duration::from_secs(10);
/// The wait before a request is sent again.
const RETRY: Duration = Duration::from_millis(200);
/// The same for a postponement.
const POSTPONE_RETRY: Duration = Duration::from_secs(10);
/// A postponement waits so long for its tenant's rows to be kept. The floor must not wait for a disk that hangs.
const KEEP_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct RegistryClient {
    client: Client<PendingRequest>,
    /// The requests to be sent, in the order of their due times.
    queue: VecDeque<(Instant, PendingRequest)>,
    /// The answers that wait to be saved.
    unsaved: BTreeSet<(Reason, SavedAnswer)>,
    /// The acknowledged ones whose tenants have yet to reach their cuts, and since when those have been working towards them.
    awaited: BTreeMap<SavedAnswer, Instant>,
    /// Those that are being read from their tenants.
    reading: BTreeMap<(QueryId, Cut), Reading>,
    /// The tenants that were stalled at the last review, each with the time of its oldest read.
    stalled: BTreeMap<TenantId, Instant>,
    /// Those that are being sent.
    sending: BTreeSet<(Reason, SavedAnswer)>,
    /// The tenants whose queries are being sealed, and the gap answers that are being dropped.
    sealing: BTreeSet<TenantId>,
    dropping: BTreeSet<(TenantId, Cut)>,
    /// The answers that are being fetched, or wait for that.
    fetches: BTreeMap<TenantId, Fetches>,
    /// An answer is saved in about so many pieces, or in more if they would be larger than a page.
    pub(crate) pieces: usize,
    /// How many queries this evaluator has given up.
    pub(crate) given_up: u64,
    /// How many of those the registry has logged.
    logged: u64,
}

struct Reading {
    reason: Reason,
    tenant: TenantId,
    since: Instant,
    /// What goes before the rows.
    prefix: Bytes,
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
    /// Sends the piece of these bytes at an offset, or without one, asks where to go on.
    Save(Reason, SavedAnswer, Bytes, Option<u64>),
    /// Lets the floor pass an acknowledged answer that this copy can never work out.
    Expire(SavedAnswer),
    /// Lets it pass one whose tenant is too slow.
    Postpone(SavedAnswer),
    /// Asks the same for a gap answer. If that is granted, those that its tenant owes are given up.
    Forgo(SavedAnswer),
    /// Asks for the piece after these bytes.
    Fetch(SavedAnswer, Download),
    /// As `Save` and `Fetch`, for a tenant's kept rows.
    SaveRows(SavedAnswer, Bytes, u64),
    FetchRows(SavedAnswer, Download),
    /// Seals some queries, until the answers that are acknowledged below those cuts have been saved.
    Seal(TenantId, Vec<(QueryId, Cut)>),
    DropGapAnswers(TenantId, Cut),
}

impl RegistryClient {
    pub(crate) fn new(io: &mut dyn Io, catalog: &Catalog) -> Self {
        let client = Client::new(io, catalog.layout.clone());
        RegistryClient {
            client,
            queue: [(Instant::START, PendingRequest::Tip)].into(),
            unsaved: BTreeSet::new(),
            awaited: BTreeMap::new(),
            reading: BTreeMap::new(),
            stalled: BTreeMap::new(),
            sending: BTreeSet::new(),
            sealing: BTreeSet::new(),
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

    /// Whether the registry may not know of some query that has been given up.
    pub(crate) fn has_unlogged_failures(&self) -> bool {
        self.logged < self.given_up
    }

    /// Queues these answers to be saved.
    pub(crate) fn queue_saves(&mut self, reason: Reason, answers: impl IntoIterator<Item = SavedAnswer>) {
        self.unsaved.extend(answers.into_iter().map(|answer| (reason, answer)));
    }

    /// Has the registry drop a tenant's gap answers at a cut.
    pub(crate) fn drop_gap_answers(&mut self, tenant: TenantId, cut: Cut) {
        if self.dropping.insert((tenant, cut)) {
            self.schedule(Instant::START, PendingRequest::DropGapAnswers(tenant, cut));
        }
    }

    /// Drops some queries' diffs up to these cuts, once no acknowledged cursor depends on them.
    pub(crate) fn trim(&mut self, tenant: TenantId, cuts: Vec<(QueryId, Cut)>) {
        if self.sealing.insert(tenant) {
            self.schedule(Instant::START, PendingRequest::Seal(tenant, cuts));
        }
    }

    /// A query has ended, so its answer will not come.
    pub(crate) fn forget(&mut self, query: QueryId) {
        self.reading.retain(|&(reading, _), _| reading != query);
    }

    /// Saves the answer that was requested at `cut`, and has been read as of `as_of`.
    pub(crate) fn save(&mut self, query: QueryId, cut: Cut, as_of: Cut, parts: &[SignedRows]) {
        let Some(Reading { reason, tenant, since, prefix }) = self.reading.remove(&(query, cut)) else { return };
        self.stalled.remove(&tenant);
        let answer = SavedAnswer { tenant, query, cut };
        let pending = if as_of == cut {
            let bytes = parts.first().map(|part| part.rows.pack()).unwrap_or_default();
            let bytes = if prefix.is_empty() { bytes } else { [prefix, bytes].concat().into() };
            PendingRequest::Save(reason, answer, bytes, None)
        } else if reason == Reason::Acked {
            // It may have to be recomputed instead.
            self.awaited.entry(answer).or_insert(since);
            PendingRequest::Expire(answer)
        } else {
            return;
        };
        self.sending.insert((reason, answer));
        self.schedule(Instant::START, pending);
    }

    /// Saves an acknowledged answer that was not read from its tenant.
    pub(crate) fn save_recomputed(&mut self, answer: SavedAnswer, rows: &Changes) {
        if self.sending.insert((Reason::Acked, answer)) {
            self.schedule(Instant::START, PendingRequest::Save(Reason::Acked, answer, rows.pack(), None));
        }
    }

    pub(crate) fn save_rows(&mut self, rows: SavedAnswer, bytes: Bytes) {
        self.schedule(Instant::START, PendingRequest::SaveRows(rows, bytes, 0));
    }

    pub(crate) fn fetch_rows(&mut self, rows: SavedAnswer) {
        self.schedule(Instant::START, PendingRequest::FetchRows(rows, Download::default()));
    }

    /// Whether an answer of a tenant is being sent.
    pub(crate) fn is_saving(&self, tenant: TenantId) -> bool {
        self.sending.iter().any(|(_, answer)| answer.tenant == tenant)
    }

    /// Queues the answers whose tenants have come to their cuts, and asks to postpone those that a tenant has owed for `limit`. The
    /// streams were at `ingested` that long ago, so an answer up to there has waited only for its tenant, and the other copy has
    /// had as long to save it.
    pub(crate) fn review_awaited(&mut self, now: Instant, limit: Duration, ingested: Cut, tenants: &mut Tenants) {
        self.review_stalled(now, limit, tenants);
        for (answer, mut since) in std::mem::take(&mut self.awaited) {
            let Some(query) = tenants.query(answer.tenant, answer.query) else { continue };
            let (is_postponed, is_stalled) =
                (query.is_postponed(answer.cut), self.stalled.contains_key(&answer.tenant));
            let readable = answer.cut.max(tenants.history.start);
            let is_recomputed = is_to_be_recomputed(answer, tenants);
            let is_readable = !is_stalled && !is_recomputed;
            if !query.is_unsaved(answer.cut) || is_readable && tenants.cut(answer.tenant) >= readable {
                self.unsaved.insert((Reason::Acked, answer));
                continue;
            }
            if is_readable && !tenants.is_working_towards(answer.tenant, readable) {
                since = now;
            }
            let has_rows = (is_recomputed || now - since >= limit / 2)
                && tenants.history.recomputed.keep_rows(answer.tenant, answer.cut);
            if has_rows && now - since >= limit / 2 {
                tenants.history.recomputed.save_rows(answer.tenant, answer.cut);
            }
            if answer.cut <= ingested
                && now - since >= if has_rows { limit } else { limit + KEEP_TIMEOUT }
                && !is_postponed
            {
                self.schedule(now, PendingRequest::Postpone(answer));
                since = since + POSTPONE_RETRY;
            }
            self.awaited.insert(answer, since);
        }
    }

    /// Finds the stalled tenants, and has their acknowledged answers awaited. One that has been for `limit` may forgo its gap answers.
    fn review_stalled(&mut self, now: Instant, limit: Duration, tenants: &Tenants) {
        self.stalled.clear();
        for (&(query, cut), &Reading { reason, tenant, since, .. }) in &self.reading {
            if now - since >= STALL && tenants.get(tenant).is_some_and(Tenant::owes_an_answer) {
                self.stalled.entry(tenant).and_modify(|oldest| *oldest = since.min(*oldest)).or_insert(since);
                if reason == Reason::Acked {
                    self.awaited.entry(SavedAnswer { tenant, query, cut }).or_insert(since);
                }
            }
        }
        let overdue = self.stalled.iter().filter(|&(_, &since)| now - since >= limit);
        let first_due = |(&tenant, _)| {
            let &(cut, query) = tenants.get(tenant)?.gap_answers.due.keys().next()?;
            Some(SavedAnswer { tenant, query, cut })
        };
        for answer in Vec::from_iter(overdue.filter_map(first_due)) {
            self.schedule(now, PendingRequest::Forgo(answer));
        }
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
        self.request_reads(io.now(), tenants);
        deadline.min(self.queue.front().map_or(Instant::NEVER, |&(due, _)| due))
    }

    /// Asks the tenants for the next answers to be saved.
    fn request_reads(&mut self, now: Instant, tenants: &mut Tenants) {
        let mut later = Vec::new();
        let without_slots = self.reading.values().filter(|read| self.stalled.contains_key(&read.tenant)).count();
        while self.reading.len() + self.sending.len() < MAX_SAVES + without_slots
            && let Some((reason, answer @ SavedAnswer { tenant, query, cut })) = self.unsaved.pop_first()
        {
            if reason == Reason::Acked && is_to_be_recomputed(answer, tenants) {
                self.awaited.entry(answer).or_insert(now);
                continue;
            }
            if reason == Reason::Acked && is_still_needed(answer, tenants, Query::needs_kept_rows) {
                tenants.history.recomputed.fetch_rows(tenant, cut);
            }
            let reading = self.reading.get(&(query, cut)).map(|reading| reading.reason);
            let is_needed = match reason {
                Reason::Acked => is_still_needed(answer, tenants, |query, cut| {
                    query.savable().any(|acked| acked == cut) || query.is_unsavable(cut)
                }),
                Reason::Gap => {
                    gap_answer_since(answer, tenants).and_then(|_| tenants.get(tenant)?.gap_note(query, cut)).is_some()
                }
            };
            if !is_needed || reading == Some(reason) || self.sending.contains(&(reason, answer)) {
                continue;
            }
            if self.stalled.contains_key(&tenant) {
                // Each review queues the gap answers again.
                if reason == Reason::Acked {
                    self.awaited.entry(answer).or_insert(now);
                }
            } else if reading.is_some() {
                later.push((reason, answer));
            } else if tenants.cut(tenant) < cut.max(tenants.history.start) {
                self.awaited.entry(answer).or_insert(now);
            } else {
                let acked = tenants.get(tenant).filter(|_| reason == Reason::Acked);
                let prefix =
                    acked.map(|tenant| tenant.prefix_of_acked(query, cut, tenants.history.floor)).unwrap_or_default();
                self.reading.insert((query, cut), Reading { reason, tenant, since: now, prefix });
                let request = ReadRequest::AsOf([query].into(), Vec::new());
                tenants.request_read(tenant, cut, Requester::Save(query, cut), request);
            }
        }
        self.unsaved.extend(later);
    }

    /// The message for a pending request; `None` if it is no longer needed.
    fn message(&self, pending: &PendingRequest, epoch: Epoch, tenants: &Tenants) -> Option<Request> {
        let name = |tenant| Some(tenants.get(tenant)?.name.to_string());
        let id = |SavedAnswer { tenant, query, cut }| Some(AnswerId { tenant: name(tenant)?, query, epoch, cut });
        let acked = |answer, wanted| id(answer).filter(|_| is_still_needed(answer, tenants, wanted));
        let piece = |bytes: &Bytes, offset: u64| {
            let end = offset as usize + bytes.len().div_ceil(self.pieces).min(PAGE_BYTES);
            bytes.slice(offset as usize..end.min(bytes.len()))
        };
        Some(Request::Change(match *pending {
            PendingRequest::Tip => return Some(Request::Tip),
            PendingRequest::Fail(ref command) => command.clone(),
            PendingRequest::Save(Reason::Acked, answer, ref bytes, None) => {
                return Some(Request::BeginSaving {
                    answer: acked(answer, Query::is_unsaved)?,
                    size: bytes.len() as u64,
                });
            }
            PendingRequest::Save(Reason::Acked, answer, ref bytes, Some(offset)) => {
                Command::Save { answer: acked(answer, Query::is_unsaved)?, offset, piece: piece(bytes, offset) }
            }
            PendingRequest::Save(Reason::Gap, answer, ref bytes, offset) => {
                let (since, size, offset) =
                    (gap_answer_since(answer, tenants)?, bytes.len() as u64, offset.unwrap_or(0));
                let note = tenants.get(answer.tenant)?.gap_note(answer.query, answer.cut)?;
                let (answer, bytes) = (id(answer)?, piece(bytes, offset));
                Command::SaveGapAnswer(
                    GapAnswerPiece { answer, since, size, offset, bytes, quota: 0, capacity: 0 },
                    note,
                )
            }
            // A history that is short for another reason is a fault of this copy alone, which must not expire a cursor.
            PendingRequest::Expire(answer) => Command::Expire(acked(answer, Query::is_unsavable)?),
            PendingRequest::Postpone(answer) => Command::Postpone(acked(answer, Query::is_unsaved)?),
            PendingRequest::Forgo(answer) => Command::Postpone(id(answer)?),
            PendingRequest::Fetch(answer, ref download) => {
                tenants.query(answer.tenant, answer.query)?.unfetched(answer.cut)?;
                return Some(download.request(id(answer)?));
            }
            PendingRequest::SaveRows(rows, ref bytes, offset) => {
                tenants.get(rows.tenant)?.queries.values().find(|query| query.is_unsaved(rows.cut))?;
                let (answer, size, bytes) = (id(rows)?, bytes.len() as u64, piece(bytes, offset));
                Command::SaveRows(GapAnswerPiece {
                    answer,
                    since: rows.cut,
                    size,
                    offset,
                    bytes,
                    quota: 0,
                    capacity: 0,
                })
            }
            PendingRequest::FetchRows(rows, ref download) => {
                return Some(download.request(id(rows)?));
            }
            PendingRequest::Seal(tenant, ref cuts) => {
                Command::SealQueries { tenant: name(tenant)?, epoch, cuts: cuts.clone() }
            }
            PendingRequest::DropGapAnswers(tenant, cut) => Command::DropGapAnswers { tenant: name(tenant)?, cut },
        }))
    }

    fn handle_reply(&mut self, now: Instant, pending: PendingRequest, reply: Reply, tenants: &mut Tenants) {
        let reply = match (&pending, reply) {
            (PendingRequest::Save(_, _, bytes, _) | PendingRequest::SaveRows(_, bytes, _), Reply::Begun(part))
                if part.begins(bytes) =>
            {
                Reply::Saving(part.size)
            }
            (_, Reply::Begun(_)) => Reply::Stale,
            (_, reply) => reply,
        };
        match (pending, reply) {
            (
                pending @ (PendingRequest::Save(_, answer, ..)
                | PendingRequest::Expire(answer)
                | PendingRequest::Postpone(answer)),
                reply @ (Reply::QuotaExceeded(_) | Reply::Gone),
            ) => {
                let tenant = tenants.get(answer.tenant).map(|tenant| &*tenant.name);
                let reason = match (&pending, &reply) {
                    (_, Reply::QuotaExceeded(quota)) => &quota.to_string(),
                    (PendingRequest::Expire(_), _) => "its diffs were beyond the tenant's quota `history`",
                    (PendingRequest::Postpone(_), _) => "its tenant was further behind than the limit `tenant_lag`",
                    _ => "the logs have no room",
                };
                if let PendingRequest::Save(Reason::Gap, ..) = pending {
                    tracing::info!(tenant, query = answer.query.0, reason, "the answer before a gap is not saved");
                    tenants.give_up_gap_answer(answer, reply == Reply::Gone);
                } else {
                    tracing::info!(tenant, query = answer.query.0, reason, "an acknowledged cursor expires");
                }
                self.complete(&pending);
            }
            (pending @ PendingRequest::Save(reason, answer, ..), Reply::Stale) => {
                tracing::info!(query = answer.query.0, cut = %answer.cut, "a copy with other gaps has begun to save this answer");
                match reason {
                    Reason::Gap => tenants.give_up_gap_answer(answer, false),
                    Reason::Acked => self.schedule(now, PendingRequest::Postpone(answer)),
                }
                self.complete(&pending);
            }
            (PendingRequest::SaveRows(rows, bytes, _), reply) => match reply {
                Reply::Saving(offset) => self.schedule(Instant::START, PendingRequest::SaveRows(rows, bytes, offset)),
                Reply::Done | Reply::Stale => {}
                Reply::QuotaExceeded(_) | Reply::Gone => {
                    let tenant = tenants.get(rows.tenant).map(|tenant| &*tenant.name);
                    tracing::info!(tenant, "the rows of a postponed answer do not fit the room for saved answers");
                }
                _ => self.schedule(now + RETRY, PendingRequest::SaveRows(rows, bytes, 0)),
            },
            (PendingRequest::FetchRows(rows, mut download), reply) => match reply {
                Reply::Fetched(piece, size) => match download.push(&piece, size) {
                    None => self.schedule(Instant::START, PendingRequest::FetchRows(rows, download)),
                    whole => tenants.history.recomputed.set_fetched(rows.tenant, rows.cut, whole),
                },
                Reply::Gone => tenants.history.recomputed.set_fetched(rows.tenant, rows.cut, None),
                _ => self.schedule(now + RETRY, PendingRequest::FetchRows(rows, download)),
            },
            (PendingRequest::Tip, Reply::Tip(tip)) => {
                (tenants.backlog.replayed, tenants.backlog.last_earlier) = (tip.cut, tip.last_earlier);
                tenants.backlog.last_before_11 = tip.last_before_11;
            }
            (PendingRequest::Forgo(answer), Reply::Done) => tenants.give_up_gap_answers(answer.tenant),
            (PendingRequest::Forgo(_), _) => {}
            (pending, Reply::Done | Reply::Gone) | (pending @ PendingRequest::Postpone(_), _) => {
                self.complete(&pending)
            }
            (PendingRequest::Save(reason, answer, bytes, _), Reply::Saving(offset)) => {
                self.schedule(Instant::START, PendingRequest::Save(reason, answer, bytes, Some(offset)));
            }
            (PendingRequest::Save(reason, answer, bytes, _), _) => {
                self.schedule(now + RETRY, PendingRequest::Save(reason, answer, bytes, None))
            }
            (PendingRequest::Fetch(answer, mut download), Reply::Fetched(piece, size)) => {
                let is_unknown = download.push(&piece, size).is_some_and(|bytes| !tenants.set_fetched(answer, bytes));
                let next = if is_unknown { now + RETRY } else { Instant::START };
                self.schedule(next, PendingRequest::Fetch(answer, download));
            }
            (PendingRequest::Seal(tenant, cuts), Reply::Sealed { settled }) => {
                let unsaved = |&(query, seal): &(QueryId, Cut)| {
                    let cuts = tenants.query(tenant, query).into_iter().flat_map(Query::unsaved);
                    cuts.filter(move |&acked| acked < seal).map(move |cut| SavedAnswer { tenant, query, cut })
                };
                if settled {
                    tenants.trim(tenant, &cuts);
                    self.complete(&PendingRequest::Seal(tenant, cuts));
                } else {
                    self.queue_saves(Reason::Acked, cuts.iter().flat_map(unsaved));
                    self.schedule(now + RETRY, PendingRequest::Seal(tenant, cuts));
                }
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
            PendingRequest::Tip | PendingRequest::Postpone(_) | PendingRequest::Forgo(_) => {}
            PendingRequest::SaveRows(..) | PendingRequest::FetchRows(..) => {}
            PendingRequest::Fail(_) => self.logged += 1,
            &PendingRequest::Save(reason, answer, ..) => _ = self.sending.remove(&(reason, answer)),
            &PendingRequest::Expire(answer) => _ = self.sending.remove(&(Reason::Acked, answer)),
            PendingRequest::Seal(tenant, _) => _ = self.sealing.remove(tenant),
            &PendingRequest::DropGapAnswers(tenant, cut) => _ = self.dropping.remove(&(tenant, cut)),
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

/// From which cut on a query has had a gap answer, if the registry is still to get that.
fn gap_answer_since(SavedAnswer { tenant, query, cut }: SavedAnswer, tenants: &Tenants) -> Option<Cut> {
    tenants.get(tenant).filter(|tenant| tenant.live(query).is_some())?.gap_answers.due.get(&(cut, query)).copied()
}

/// Whether the floor waits for an acknowledged answer that only the streams can give.
fn is_to_be_recomputed(answer: SavedAnswer, tenants: &Tenants) -> bool {
    (tenants.history.floor..tenants.backlog.sealed).contains(&answer.cut)
        && is_still_needed(answer, tenants, Query::needs_recomputing)
}

/// Whether an answer is an acknowledged one that its query has yet to have saved.
fn is_still_needed(answer: SavedAnswer, tenants: &Tenants, wanted: fn(&Query, Cut) -> bool) -> bool {
    tenants.query(answer.tenant, answer.query).is_some_and(|query| wanted(query, answer.cut))
}
