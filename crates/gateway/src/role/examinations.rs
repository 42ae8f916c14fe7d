//! Questions for the examiners: settles which cut each is about, and passes its document on a part at a time.
//!
//! ```text
//!   queued ──▶ AwaitingWrites ──▶ Confirming ──▶ AskingForCatalog ──▶ Resolved ──▶ Asking ──▶ Reading
//!                                                                         ▲──────────┘ to another examiner, if this one is lost or silent
//! ```
//!
//! A question costs the logs nothing, and takes no link, until its turn has come: a tenant has one under way at a time.
//! An asker's questions go first to one examiner, whichever gateway they come to, so that its limits there count.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use cutwater_api::ErrorCode;
use cutwater_protocol::{
    Cut, Position, examine,
    examine::{ExaminedCut, Failure, Question},
    log,
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, Service, decode};
use cutwater_topology::{Layout, Shard, SourceId};

use super::{
    Reply, RequestId, Shared, calls,
    calls::{Purpose, TIMEOUT, unknown_query},
    rounds,
};
use crate::{Cursor, Refusal};

/// How many questions of tenants are under way at a time, and how many more of the operator's. Each takes a link.
const UNDER_WAY_FOR_TENANTS: usize = 16;
const UNDER_WAY_FOR_OPERATOR: usize = 4;
pub(crate) const EXAMINER_LINKS: usize = UNDER_WAY_FOR_TENANTS + UNDER_WAY_FOR_OPERATOR;
/// How many questions of one asker may be queued, and of all askers together.
const QUEUED_PER_ASKER: usize = 64;
const QUEUED: usize = 1024;
/// An examiner that says nothing for this long is left.
const SILENCE: Duration = Duration::from_secs(4);
/// How long a question waits for a cut with its positions.
const WRITES_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a question is sent at most, and the pause before it is sent again.
const ATTEMPTS: usize = 6;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// A question, and who asks it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Examine {
    /// A tenant, or `Shard::OPERATOR`.
    pub asker: String,
    /// What it wants to know.
    pub question: Question,
    /// At which cut, if not at the latest.
    pub cursor: Option<Cursor>,
    /// The sources of which the latest has to include a position, or else every acknowledged write.
    pub at_least: Vec<(SourceId, Option<Position>)>,
}

pub(super) struct Examinations {
    layout: Arc<Layout>,
    by_request: BTreeMap<RequestId, Entry>,
    queue: VecDeque<(RequestId, Examine)>,
    /// Whether anything has been queued or has ended since the last poll.
    has_changed: bool,
}

struct Entry {
    request: Examine,
    stage: Stage,
    /// When it is sent again or refused, unless something comes first.
    deadline: Instant,
    attempts: usize,
    /// The version of a catalog that has every revision up to the cut. The gateway's own may be older.
    catalog: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It waits for its positions, and for a cut that has them.
    AwaitingWrites,
    /// It asks the cut log for its tip.
    Confirming,
    /// It asks the registry for the catalog's version, now that this cut has been taken.
    AskingForCatalog(Cut),
    /// Its client has gone meanwhile. It keeps its turn until the registry has answered.
    Abandoned,
    /// It waits for the gateway to have this cut and to know its revision, or for its next attempt.
    Resolved(Cut),
    Asking(Cut, Link),
    /// The client has some of the document.
    Reading(Link),
}

impl Entry {
    fn link(&self) -> Option<Link> {
        if let Stage::Asking(_, link) | Stage::Reading(link) = self.stage { Some(link) } else { None }
    }
}

impl Examinations {
    pub fn new(layout: Arc<Layout>) -> Self {
        Examinations { layout, by_request: BTreeMap::new(), queue: VecDeque::new(), has_changed: false }
    }

    pub fn open(&mut self, request_id: RequestId, request: Examine) -> Result<(), Refusal> {
        if self.queue.iter().filter(|(_, queued)| queued.asker == request.asker).count() >= QUEUED_PER_ASKER {
            return Err(refusal(Failure::TooMany, false));
        }
        if self.queue.len() >= QUEUED && request.asker != Shard::OPERATOR {
            return Err(unavailable("too many questions are waiting at this gateway"));
        }
        self.queue.push_back((request_id, request));
        self.has_changed = true;
        Ok(())
    }

    /// Starts the questions whose turn has come.
    fn start_queued(&mut self, io: &mut dyn Io, shared: &mut Shared) {
        while let Some(at) = self.queue.iter().position(|(_, request)| self.has_room_for(&request.asker)) {
            let (request_id, request) = self.queue.remove(at).expect("just found");
            for &(source, _) in request.at_least.iter().filter(|(_, position)| position.is_none()) {
                shared.rounds.ask(rounds::Question::Stable(source), request_id);
            }
            let (stage, deadline) = (Stage::AwaitingWrites, io.now() + WRITES_TIMEOUT);
            let mut entry = Entry { request, stage, deadline, attempts: 0, catalog: 0 };
            entry.confirm_once_fresh(io, shared, request_id);
            self.by_request.insert(request_id, entry);
        }
    }

    fn has_room_for(&self, asker: &str) -> bool {
        let count = |asker: &str| self.by_request.values().filter(|entry| entry.request.asker == asker).count();
        match count(asker) {
            own if asker == Shard::OPERATOR => own < UNDER_WAY_FOR_OPERATOR,
            own => own == 0 && self.by_request.len() - count(Shard::OPERATOR) < UNDER_WAY_FOR_TENANTS,
        }
    }

    /// A source has said how far it can be cut.
    pub fn on_stable(
        &mut self,
        io: &mut dyn Io,
        shared: &mut Shared,
        request_id: RequestId,
        source: SourceId,
        reply: &log::Reply,
    ) {
        let Some(entry) = self.by_request.get_mut(&request_id) else { return };
        let log::Reply::Hold(hold) = reply else {
            return self.refuse(io, shared, request_id, calls::refusal(Purpose::Examine, reply.clone()));
        };
        entry.request.at_least.iter_mut().filter(|it| it.0 == source).for_each(|it| it.1 = Some(hold.stable));
    }

    pub fn on_log_reply(&mut self, io: &mut dyn Io, shared: &mut Shared, request_id: RequestId, reply: log::Reply) {
        let Some(entry) = self.by_request.get_mut(&request_id) else { return };
        match entry.stage {
            Stage::Abandoned => return self.end(io, request_id),
            Stage::AskingForCatalog(cut) => {
                return match calls::interpret(Purpose::Examine, reply) {
                    Reply::CatalogVersion(version) => {
                        (entry.stage, entry.catalog, entry.deadline) =
                            (Stage::Resolved(cut), version, io.now() + TIMEOUT);
                    }
                    refused => self.refuse(io, shared, request_id, refused.into_refusal()),
                };
            }
            _ => {}
        }
        let resolve =
            |tip: log::Tip| entry.request.cursor.map_or(Ok(tip.cut), |it| shared.cuts.resolve(&tip, it, None));
        match shared.confirm(reply).and_then(resolve) {
            Ok(cut) => {
                entry.stage = Stage::AskingForCatalog(cut);
                shared.ask_for_catalog_version(io, request_id, Purpose::Examine);
            }
            Err(refusal) => self.refuse(io, shared, request_id, refusal),
        }
    }

    /// The client has used a part, and wants the next.
    pub fn credit(&mut self, io: &mut dyn Io, request_id: RequestId) {
        if let Some(Entry { stage: Stage::Reading(link), deadline, .. }) = self.by_request.get_mut(&request_id) {
            io.send(*link, &examine::Request::More);
            *deadline = io.now() + SILENCE + self.layout.slack;
        }
    }

    /// Its client has gone. Returns whether it was there.
    pub fn remove(&mut self, io: &mut dyn Io, request_id: RequestId) -> bool {
        match self.by_request.get_mut(&request_id) {
            Some(Entry {
                stage: stage @ (Stage::Confirming | Stage::AskingForCatalog(_) | Stage::Abandoned), ..
            }) => *stage = Stage::Abandoned,
            Some(_) => self.end(io, request_id),
            None => {
                let at = self.queue.iter().position(|(queued, _)| *queued == request_id);
                return at.and_then(|at| self.queue.remove(at)).is_some();
            }
        }
        true
    }

    fn end(&mut self, io: &mut dyn Io, request_id: RequestId) {
        self.has_changed = true;
        if let Some(link) = self.by_request.remove(&request_id).and_then(|entry| entry.link()) {
            io.close(link);
        }
    }

    pub fn handle(&mut self, io: &mut dyn Io, shared: &mut Shared, link: Link, event: Event) -> Result<(), Fatal> {
        let Some((&request_id, entry)) = self.by_request.iter_mut().find(|(_, it)| it.link() == Some(link)) else {
            return Ok(());
        };
        let Event::Received(message) = event else {
            entry.deadline = io.now();
            return Ok(());
        };
        match decode(&message)? {
            examine::Reply::Working => entry.deadline = io.now() + SILENCE + self.layout.slack,
            examine::Reply::Part { bytes, is_last } => {
                (entry.stage, entry.deadline) = (Stage::Reading(link), Instant::NEVER);
                shared.replies.push((request_id, Reply::Part { bytes, is_last }));
                if is_last {
                    self.end(io, request_id);
                }
            }
            examine::Reply::Failed(failure) => {
                let refusal = refusal(failure, entry.request.cursor.is_some());
                self.refuse(io, shared, request_id, refusal);
            }
        }
        Ok(())
    }

    pub fn poll(&mut self, io: &mut dyn Io, shared: &mut Shared) -> Instant {
        let mut refused = Vec::new();
        for (&request_id, entry) in &mut self.by_request {
            entry.confirm_once_fresh(io, shared, request_id);
            refused.extend(entry.advance(io, shared, &self.layout).err().map(|refusal| (request_id, refusal)));
        }
        refused.into_iter().for_each(|(request_id, refusal)| self.refuse(io, shared, request_id, refusal));
        if std::mem::take(&mut self.has_changed) {
            self.start_queued(io, shared);
        }
        self.by_request.values().map(|entry| entry.deadline).fold(Instant::NEVER, Instant::min)
    }

    fn refuse(&mut self, io: &mut dyn Io, shared: &mut Shared, request_id: RequestId, refusal: Refusal) {
        self.end(io, request_id);
        shared.replies.push((request_id, Reply::Refused(refusal)));
    }
}

impl Entry {
    /// The tip is no earlier than any cut that the gateway has.
    fn confirm_once_fresh(&mut self, io: &mut dyn Io, shared: &mut Shared, request_id: RequestId) {
        let latest = shared.cuts.follower.latest_vector();
        let is_included = |&(source, position): &(_, Option<_>)| {
            position.zip(latest.as_ref()).is_some_and(|(position, latest)| position <= latest.position(source))
        };
        if self.stage == Stage::AwaitingWrites && self.request.at_least.iter().all(is_included) {
            (self.stage, self.deadline) = (Stage::Confirming, Instant::NEVER);
            shared.call(io, request_id, Purpose::Examine, log::Request::Tip);
        }
    }

    fn advance(&mut self, io: &mut dyn Io, shared: &mut Shared, layout: &Layout) -> Result<(), Refusal> {
        let is_due = io.now() >= self.deadline;
        match self.stage {
            Stage::Resolved(cut) if self.knows(shared, cut) && (is_due || self.attempts == 0) => {
                self.ask(io, shared, layout, cut)?;
            }
            _ if !is_due => {}
            Stage::Asking(cut, link) if self.attempts < ATTEMPTS => {
                io.close(link);
                (self.stage, self.deadline) = (Stage::Resolved(cut), io.now() + RETRY_INTERVAL);
            }
            Stage::AwaitingWrites => {
                let why = format!("no cut came to have the writes that were asked for within {WRITES_TIMEOUT:?}");
                return Err(Refusal::new(ErrorCode::NotReached, why));
            }
            Stage::Resolved(_) => return Err(unavailable("this gateway has yet to learn of the cut or its revision")),
            _ => return Err(unavailable("no examiner answered")),
        }
        Ok(())
    }

    /// Whether the gateway can tell the positions and the revision of a cut, or else that it is gone.
    fn knows(&self, Shared { cuts, catalog, .. }: &Shared, cut: Cut) -> bool {
        cuts.has_reached(cut)
            && catalog.version >= self.catalog
            && (cut < cuts.follower.floor() || catalog.revision_at((cuts.epoch(), cut)).is_some())
    }

    fn ask(&mut self, io: &mut dyn Io, shared: &mut Shared, layout: &Layout, cut: Cut) -> Result<(), Refusal> {
        let Examine { asker, question, cursor, .. } = self.request.clone();
        let is_kept = cut >= shared.cuts.follower.floor();
        let revision = shared.catalog.revision_at((shared.cuts.epoch(), cut));
        let header = revision.and_then(|revision| shared.cuts.event_header(cut, revision.number)).filter(|_| is_kept);
        let header = header.ok_or_else(|| refusal(Failure::Gone, cursor.is_some()))?;
        let at = ExaminedCut {
            epoch: shared.cuts.epoch(),
            lineage: shared.cuts.follower.lineage().clone(),
            cut,
            is_chosen: cursor.is_some(),
            revision: header.revision,
            cursor: header.cursor.clone(),
            time: header.time.clone(),
            seconds: header.vector.time / 1000,
            stale: header.vector.stale.clone(),
            registry: header.vector.registry(),
            positions: (0..shared.catalog.network().sources.len())
                .map(|it| header.vector.position(SourceId(it)))
                .collect(),
            marks: (0..shared.catalog.network().sources.len()).map(|it| header.vector.mark(SourceId(it))).collect(),
        };
        let examiners = layout.examiners();
        let first = match Shard::of(asker.as_bytes(), examiners.len() as u32) {
            Shard::Tenants { index, .. } => index as usize,
            Shard::Operator => 0,
        };
        let examiner = examiners.iter().cycle().nth(first + self.attempts);
        let link = io.connect(*examiner.ok_or_else(|| unavailable("the cluster has no examiner"))?, Service::Examine);
        let present = shared.catalog.present().id;
        io.send(link, &examine::Request::Begin(Box::new(examine::Examination { asker, question, at, present })));
        (self.stage, self.deadline) = (Stage::Asking(cut, link), io.now() + SILENCE + layout.slack);
        self.attempts += 1;
        Ok(())
    }
}

fn refusal(failure: Failure, has_cursor: bool) -> Refusal {
    match failure {
        Failure::UnknownQuery(name) => unknown_query(&name),
        Failure::QueryFailed(detail) => Refusal::new(ErrorCode::QueryFailed, detail),
        Failure::QueryDoesNotFit(detail) => Refusal { temporary: true, ..Refusal::new(ErrorCode::QueryFailed, detail) },
        Failure::HasParameters(name) => calls::has_parameters(&name),
        Failure::UnknownRelation(detail) => Refusal::new(ErrorCode::UnknownRelation, detail),
        Failure::BadRow(detail) => Refusal::new(ErrorCode::BadRow, detail),
        Failure::UnknownRow(detail) => Refusal::new(ErrorCode::UnknownRow, detail),
        Failure::RowExists(detail) => Refusal::new(ErrorCode::RowExists, detail),
        Failure::Forbidden(detail) => Refusal::new(ErrorCode::Forbidden, detail),
        Failure::Withheld(view) if has_cursor => {
            let why = format!("a revision has since changed who may read `{view}`; ask at a later cursor");
            Refusal::new(ErrorCode::CursorGone, why)
        }
        Failure::Withheld(view) => unavailable(&format!("a revision is changing who may read `{view}`")),
        Failure::Gone if has_cursor => {
            Refusal::new(ErrorCode::CursorGone, "the cursor is older than the retention, or than the query")
        }
        Failure::Gone => unavailable("the cut left the retention before the examination was over"),
        Failure::InGap => Refusal::new(
            ErrorCode::ProgramFailed,
            "a program on which this depends has failed, and has no rows at this cut; ask at an earlier or a later one",
        ),
        Failure::OverQuota(exceeded) => Refusal { code: ErrorCode::TooMuchWork, ..exceeded.into() },
        Failure::TooLarge(detail) => Refusal::at_limit(ErrorCode::TooMuchWork, "examination_size", detail),
        Failure::TooMany => {
            Refusal::at_limit(ErrorCode::TooManyRequests, "examinations", "too many of your questions are waiting")
        }
        Failure::Unavailable(reason) => unavailable(&reason),
    }
}

fn unavailable(reason: &str) -> Refusal {
    Refusal::new(ErrorCode::Unavailable, format!("{reason}; send the request again"))
}
