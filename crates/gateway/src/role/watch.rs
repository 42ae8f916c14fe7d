//! One watch, from its lookup to its last event.
//!
//! ```text
//!   LookingUp ──▶ Confirming ──▶ (Holding) ──▶ Resolved ──▶ Subscribed ──▶ Failing
//!                                                 ▲────────────┘ to another copy, after the last whole event
//! ```
//!
//! No piece goes to the client before the gateway has its cut and its revision, and none goes twice. A watch that has passed on part of
//! an event cannot change copy, as the copies need not agree on the order of its rows: it is interrupted instead.
//!
//! Progress is made here, from the latest watermark of the watch's copy, and only once all replies before that have been passed on.
//!
//! One copy's refusal of a cursor is not final. That copy may have restarted, or may have yet to read the acknowledgement. So the
//! watch begins again with its lookup, which gives it a later tip, and asks the other copy.
//!
//! A watch that resumes from an acknowledged cursor below the floor is *catching up*. Its merged diff ends where the floor is due, and
//! it holds the floor at each event that it sends. So those ids are good for a retention, like the ids of a live stream.
//!
//! The cursor of a `progress` event expires with the retention. If both copies refuse it, the watch *falls back* to the acknowledged
//! cursor, provided that its client has had only progress from there on.
//!
//! An acknowledgement's cursor is checked by a watch without events, because the registry knows neither branches nor gaps.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use cutwater_api::ErrorCode;
use cutwater_protocol::{
    Cut, Epoch, Position, QueryId, log,
    log::Query,
    watch,
    watch::{EndReason, Piece, PieceKind, Reached, Start, Subscription},
};
use cutwater_runtime::{Instant, Io, NodeId};
use cutwater_topology::{Publisher, Quota, QuotaExceeded, Revision, RevisionId, SourceId, ViewId};

use super::{
    Ack, Reply, RequestId, Shared, Watch, WatchStart, calls,
    calls::{Purpose, new_epoch, unknown_query},
    evaluators::{Evaluators, FailoverReason, SubscriptionHandle},
};
use crate::{Cursor, Refusal};

/// How long a watch may take to open, and so how long it waits for `at_least`.
const OPEN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a watch waits while no copy of its evaluator answers. Another gateway may reach one.
const NO_COPY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the registry has to show a failure.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause between two lookups for a failure.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(50);
/// A watch makes progress at least this often, even if the client wants less. Otherwise the cut after which a
/// quiet watch would go on at another copy could fall below the floor.
const MAX_PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// An event of up to this size is never divided for lack of credit. A window may be overdrawn by as much.
const MIN_PIECE_BYTES: usize = cutwater_runtime::kib(2);

/// What a watch works with.
pub(super) struct Context<'a> {
    pub(super) io: &'a mut dyn Io,
    pub(super) shared: &'a mut Shared,
    pub(super) evaluators: &'a mut Evaluators,
}

/// A position of a source or of the registry, or a cut of the cut log.
pub(super) type LogPosition = (Publisher, u64);

/// What a watch needs before it can go on, besides a reply.
pub(super) struct Wait {
    /// For the cuts to reach this.
    pub(super) position: Option<LogPosition>,
    pub(super) deadline: Instant,
}

/// What has come of a watch's timer for progress.
pub(super) enum Progress {
    /// It has an event to pass on, and then needs a new timer.
    Made,
    /// None is due before this interval has passed since that time.
    NotDue(Instant, Duration),
    /// One is due, and it is to be tried again with the next watermark.
    NoneKnown,
}

/// Why a watch is over.
pub(super) enum WatchEnd {
    /// It was for an answer, and the client has all of that.
    Answered,
    /// It was for an acknowledgement, which may go to the registry with this cut.
    Checked(Cut, Ack),
    Refused(Refusal),
}

impl From<Refusal> for WatchEnd {
    fn from(refusal: Refusal) -> Self {
        WatchEnd::Refused(refusal)
    }
}

enum Stage {
    /// Its lookup is with the registry.
    LookingUp,
    /// It asks the cut log for its tip, which shows whether the gateway's history is still the present one, and so
    /// that of these queries.
    Confirming(Vec<Option<Query>>),
    /// It is to catch up, and asks the cut log to hold the floor.
    Holding,
    /// It waits for the cuts to reach that tip, its queries and its `at_least`.
    Resolved,
    /// Without a handle, it has waited since then for a copy to answer.
    Subscribed { handle: Option<SubscriptionHandle>, since: Instant },
    /// The evaluator has failed a query, and the registry has yet to show it.
    Failing { since: Instant, next_lookup: Instant },
}

pub(super) struct WatchState {
    request_id: RequestId,
    pub(super) request: Watch,
    stage: Stage,
    /// From the lookup: the queries' ids, and the views that they read.
    ids: Vec<QueryId>,
    views: Vec<ViewId>,
    /// The revision whose sources the client was last told of.
    revision: RevisionId,
    /// The cut log's latest cut, after the lookup. No gateway had served a later one when the request came.
    tip: Cut,
    /// Where a new subscription would start.
    start: Start,
    /// The earliest cut that its next event can have, once it has subscribed. The gateway keeps the cuts from there on.
    pub(super) needs_cuts_from: Option<Cut>,
    /// If it is catching up, the cut at which the floor was first held for it. No event is of an earlier one.
    catches_up_from: Option<Cut>,
    /// The copy that has refused its cursor, until it has come to the tip at another.
    refused_by: Option<NodeId>,
    /// The cut of the client's cursor, if it has fallen back from that. Every event is of a later one.
    fell_back_from: Option<Cut>,
    /// The evaluator's replies that wait for their cut, or for the next poll.
    inbox: VecDeque<watch::Reply>,
    /// The weight of the pieces for which the client has not returned credit.
    outstanding: usize,
    /// How much of that is progress, for which the evaluator has used no credit.
    outstanding_progress: usize,
    /// Whether it has a timer for progress.
    has_timer: bool,
    /// Whether the client has had [`Reply::Opened`].
    pub(super) opened: bool,
    /// Whether the client has part of an event.
    is_within_event: bool,
    /// Whether the client has been told of a gap since its last event.
    is_suspended: bool,
    /// When the client asked.
    pub(super) began: Instant,
    /// When the client last had an event, or else when it asked.
    last_event: Instant,
    /// The same, counting the progress that the client did not want.
    last_advance: Instant,
}

impl WatchState {
    pub(super) fn new(context: &mut Context, request_id: RequestId, request: Watch) -> Self {
        let start = if matches!(request.begin, WatchStart::Answer { .. }) { Start::Answer } else { Start::Snapshot };
        let watch = WatchState {
            request_id,
            request,
            stage: Stage::LookingUp,
            ids: Vec::new(),
            views: Vec::new(),
            revision: RevisionId::FIRST,
            tip: Cut(0),
            start,
            needs_cuts_from: None,
            catches_up_from: None,
            refused_by: None,
            fell_back_from: None,
            inbox: VecDeque::new(),
            outstanding: 0,
            outstanding_progress: 0,
            has_timer: false,
            opened: false,
            is_within_event: false,
            is_suspended: false,
            began: context.io.now(),
            last_event: context.io.now(),
            last_advance: context.io.now(),
        };
        watch.look_up(context);
        watch
    }

    /// One that only checks the cursor of an acknowledgement.
    pub(super) fn for_ack(
        context: &mut Context,
        request_id: RequestId,
        Ack { tenant, queries }: Ack,
        cursor: Cursor,
    ) -> Self {
        let begin = WatchStart::After(cursor);
        let request =
            Watch { tenant, queries, begin, stale_ok: true, notices: false, progress: Duration::MAX, window: 0 };
        WatchState { start: Start::Check(Cut(0)), ..WatchState::new(context, request_id, request) }
    }

    pub(super) fn on_lookup(&mut self, context: &mut Context, reply: log::Reply) -> Result<(), Refusal> {
        if let Stage::Confirming(found) = &mut self.stage {
            let (found, tip) = (std::mem::take(found), context.shared.confirm(reply)?);
            self.tip = tip.cut;
            // The cursor comes first: the queries may have been undone with it.
            if let WatchStart::After(cursor) | WatchStart::AfterProgress { cursor, .. } = self.request.begin
                && !self.opened
            {
                let cut = context.shared.cuts.resolve(&tip, cursor)?;
                if let Start::Check(_) = self.start {
                    self.adopt_for_check(context.shared, cut, found);
                    return Ok(());
                }
                self.start = Start::After(cut);
            }
            let queries = self.check(found)?;
            if let WatchStart::AfterProgress { unchanged_since, .. } = self.request.begin
                && let (Some(last), false) = (self.fell_back_from, self.opened)
            {
                let first = unchanged_since.map_or(Ok(Cut(0)), |cursor| context.shared.cuts.resolve(&tip, cursor))?;
                let acked =
                    common_ack(&queries).filter(|(epoch, cut)| *epoch == tip.epoch && (first..last).contains(cut));
                self.start = Start::After(acked.map_or(last, |(_, cut)| cut));
            }
            self.adopt(context.shared, &queries)?;
            if self.has_to_catch_up(context.shared, &queries) {
                self.stage = Stage::Holding;
                context.shared.call(context.io, self.request_id, Purpose::Lookup, log::Request::HoldFloor);
            }
            return Ok(());
        }
        match (reply, &self.stage) {
            (log::Reply::FloorHeld { cut, lasts }, Stage::Holding) => {
                context.shared.cuts.holds.on_granted(cut, lasts);
                (self.catches_up_from, self.stage) = (Some(cut.min(self.tip)), Stage::Resolved);
            }
            (reply, &Stage::Failing { since, .. }) => {
                if let log::Reply::Found(found) = reply {
                    self.check(found)?;
                }
                self.stage = Stage::Failing { since, next_lookup: context.io.now() + LOOKUP_INTERVAL };
            }
            (log::Reply::Found(found), _) => {
                self.stage = Stage::Confirming(found);
                context.shared.call(context.io, self.request_id, Purpose::Lookup, log::Request::Tip);
            }
            (refused, _) => return Err(calls::refusal(Purpose::Lookup, refused)),
        }
        Ok(())
    }

    pub(super) fn receive(&mut self, reply: watch::Reply, evaluators: &Evaluators) {
        if let (&watch::Reply::Accepted(_, tenant), Stage::Subscribed { handle: Some(handle), .. }) =
            (&reply, &mut self.stage)
        {
            handle.accepted = Some((tenant, evaluators.watermarks));
        }
        self.inbox.push_back(reply);
    }

    /// If it needs a timer for progress, from when and for how long.
    pub(super) fn take_timer(&mut self) -> Option<(Instant, Duration)> {
        let needs_one = self.is_between_events() && !std::mem::replace(&mut self.has_timer, true);
        needs_one.then(|| (self.last_advance, self.progress_interval()))
    }

    /// That timer has fired.
    pub(super) fn make_progress(&mut self, now: Instant, evaluators: &Evaluators) -> Progress {
        if now - self.last_advance < self.progress_interval() {
            return Progress::NotDue(self.last_advance, self.progress_interval());
        }
        // These end without any watermark.
        if self.has_replies() || self.outstanding > self.request.window / 2 {
            return Progress::NotDue(now, self.progress_interval());
        }
        let (Stage::Subscribed { handle: Some(handle), .. }, Start::After(cut)) = (&self.stage, self.start) else {
            return Progress::NoneKnown;
        };
        let is_new = |it: &Reached| it.cut > cut && Some(it.cut) >= self.needs_cuts_from && !self.is_within_event;
        let Some(reached) = evaluators.reached(*handle).filter(is_new) else { return Progress::NoneKnown };
        self.inbox.push_back(watch::Reply::Piece(handle.id, reached.progress()));
        self.has_timer = false;
        Progress::Made
    }

    fn progress_interval(&self) -> Duration {
        self.request.progress.clamp(Duration::from_millis(1), MAX_PROGRESS_INTERVAL)
    }

    pub(super) fn has_replies(&self) -> bool {
        !self.inbox.is_empty()
    }

    pub(super) fn credit(&mut self, io: &mut dyn Io, weight: usize) {
        self.outstanding -= weight;
        let of_progress = weight.min(self.outstanding_progress);
        self.outstanding_progress -= of_progress;
        if let Stage::Subscribed { handle: Some(handle), .. } = self.stage
            && weight > of_progress
        {
            handle.credit(io, weight - of_progress);
        }
    }

    /// Whether its client has a cursor from which to go on elsewhere, and no part of a later event.
    pub(super) fn is_between_events(&self) -> bool {
        self.opened && !self.is_within_event && matches!(self.start, Start::After(_))
    }

    /// Fails over to a better copy, if it can.
    pub(super) fn fail_over(&mut self, context: &mut Context, reason: FailoverReason) -> Result<(), Refusal> {
        if reason == FailoverReason::Behind && self.refused_by.is_some() {
            return Ok(());
        }
        if !self.is_within_event {
            self.unsubscribe(context.io, context.evaluators);
        } else if reason == FailoverReason::Lost {
            return Err(Refusal::new(ErrorCode::Unavailable, "the query evaluator was lost within an event"));
        }
        Ok(())
    }

    pub(super) fn unsubscribe(&mut self, io: &mut dyn Io, evaluators: &mut Evaluators) {
        if let Stage::Subscribed { handle, .. } = self.stage {
            evaluators.unsubscribe(io, self.request_id, &self.request.tenant, handle);
            self.stage = Stage::Resolved;
            self.inbox.clear();
        }
    }

    /// Goes as far as it can, and returns what it then waits for.
    pub(super) fn advance(&mut self, context: &mut Context) -> Result<Wait, WatchEnd> {
        let mut position = self.forward_replies(context)?;
        if let Stage::Resolved = self.stage {
            if self.ids.is_empty() {
                return Err(self.checked());
            }
            position = self.subscribe(context).err();
        }
        let now = context.io.now();
        let opening = if self.opened { Instant::NEVER } else { self.last_event + OPEN_TIMEOUT };
        let deadline = opening.min(match self.stage {
            Stage::Subscribed { handle: None, since } => since + NO_COPY_TIMEOUT,
            Stage::Failing { since, .. } => since + FAILURE_TIMEOUT,
            _ => Instant::NEVER,
        });
        if now >= deadline {
            return Err(WatchEnd::Refused(if now >= opening && !self.at_least().is_empty() {
                Refusal::new(
                    ErrorCode::NotReached,
                    format!("the positions in `at_least` were not reached within {OPEN_TIMEOUT:?}"),
                )
            } else if now >= opening && self.needs_tip() {
                Refusal::new(
                    ErrorCode::Unavailable,
                    format!(
                        "the answer did not reach cut {} within {OPEN_TIMEOUT:?}; with `stale=ok` an older one will do",
                        self.tip
                    ),
                )
            } else {
                Refusal::new(
                    ErrorCode::Unavailable,
                    "the query evaluator did not answer in time; send the request again",
                )
            }));
        }
        let Stage::Failing { since, mut next_lookup } = self.stage else { return Ok(Wait { position, deadline }) };
        if now >= next_lookup {
            next_lookup = Instant::NEVER;
            self.stage = Stage::Failing { since, next_lookup };
            self.look_up(context);
        }
        Ok(Wait { position, deadline: deadline.min(next_lookup) })
    }

    fn look_up(&self, context: &mut Context) {
        let Watch { tenant, queries: names, .. } = self.request.clone();
        context.shared.call(context.io, self.request_id, Purpose::Lookup, log::Request::Lookup { tenant, names });
    }

    /// The queries, if all exist, have not failed, and are the same as at an earlier lookup.
    fn check(&self, found: Vec<Option<Query>>) -> Result<Vec<Query>, Refusal> {
        let mut queries = Vec::with_capacity(found.len());
        for (index, query) in found.into_iter().enumerate() {
            let same = |query: &Query| self.ids.get(index).is_none_or(|&id| id == query.id);
            let query = query.filter(same).ok_or_else(|| self.deleted(index))?;
            if let Some(reason) = &query.failure {
                let name = &self.request.queries[index];
                return Err(Refusal::new(ErrorCode::QueryFailed, format!("the query `{name}` has failed: {reason}")));
            }
            queries.push(query);
        }
        Ok(queries)
    }

    /// Records the queries that were found, now that their history is confirmed.
    fn adopt(&mut self, shared: &Shared, queries: &[Query]) -> Result<(), Refusal> {
        if self.request.begin == WatchStart::Acked && !self.opened {
            let Some((epoch, cut)) = common_ack(queries) else {
                return Err(Refusal::new(
                    ErrorCode::NotAcked,
                    "the queries do not all have one and the same acknowledged cursor",
                ));
            };
            if epoch != shared.cuts.epoch() {
                return Err(gone("the acknowledged cursor is of an earlier epoch"));
            }
            self.start = Start::After(cut);
        }
        self.ids = queries.iter().map(|query| query.id).collect();
        self.views = BTreeSet::from_iter(queries.iter().flat_map(|query| &query.views).copied()).into_iter().collect();
        self.stage = Stage::Resolved;
        Ok(())
    }

    /// Whether it begins below the floor, at the acknowledged cursor of all its queries.
    fn has_to_catch_up(&self, Shared { cuts, .. }: &Shared, queries: &[Query]) -> bool {
        let Start::After(cut) = self.start else { return false };
        let is_acked = queries.iter().all(|query| query.acked == Some((cuts.epoch(), cut)));
        !self.opened && is_acked && cut < cuts.follower.floor()
    }

    /// Records which of an acknowledgement's queries may be in a gap at its cut. Only an evaluator can tell whether they are.
    fn adopt_for_check(&mut self, Shared { catalog, cuts, .. }: &Shared, cut: Cut, found: Vec<Option<Query>>) {
        let reads_a_program = |view: &ViewId| {
            let versions = catalog.revisions.iter().filter_map(|revision| revision.network.views.get(view));
            versions.flat_map(|view| &view.from).any(|output| matches!(output.publisher, Publisher::Program(_)))
        };
        // The registry refuses the others without a change, or has none to make.
        let is_in_time = cut >= cuts.follower.floor() && found.iter().all(Option::is_some);
        let moves = |query: &Query| is_in_time && query.failure.is_none() && query.acked < Some((cuts.epoch(), cut));
        let doubtful =
            found.into_iter().flatten().filter(|query| moves(query) && query.views.iter().any(reads_a_program));
        (self.ids, self.start, self.stage) =
            (doubtful.map(|query| query.id).collect(), Start::Check(cut), Stage::Resolved);
    }

    fn checked(&self) -> WatchEnd {
        let Start::Check(cut) = self.start else { panic!("only an acknowledgement's cursor is checked") };
        let Watch { tenant, queries, .. } = self.request.clone();
        WatchEnd::Checked(cut, Ack { tenant, queries })
    }

    fn at_least(&self) -> &[(SourceId, Position)] {
        match (&self.request.begin, self.start) {
            (WatchStart::Snapshot { at_least }, Start::Snapshot) | (WatchStart::Answer { at_least }, _) => at_least,
            _ => &[],
        }
    }

    /// Whether its next event is a snapshot that must not be older than the tip.
    fn needs_tip(&self) -> bool {
        !self.request.stale_ok && !matches!(self.start, Start::After(_))
    }

    /// Subscribes, or returns the position that the cuts have yet to reach.
    fn subscribe(&mut self, context: &mut Context) -> Result<(), LogPosition> {
        let cuts = &context.shared.cuts;
        if !cuts.has_reached(self.tip) {
            return Err((Publisher::Cuts, self.tip.0));
        }
        let newest = Position::from(*self.ids.iter().max().expect("a watch has a query"));
        let latest = cuts.follower.latest_vector().filter(|vector| vector.registry() >= newest);
        let latest = latest.ok_or((Publisher::Registry, newest.0))?;
        // A copy that is replaying the registry must not refuse a cursor whose acknowledgement it has yet to read.
        let known = cuts.follower.latest().unwrap_or_default();
        let floor = cuts.follower.floor();
        let kept = self.needs_cuts_from.filter(|_| self.is_between_events());
        let kept = kept.map_or(floor, |cut| cut.max(cuts.follower.kept_from).min(floor));
        let kept = kept.max(self.catches_up_from.max(self.fell_back_from.map(Cut::next)).unwrap_or_default());
        let mut not_before = kept.max(if self.needs_tip() { self.tip } else { Cut(0) });
        let at_least = self.at_least();
        let lacking = at_least.iter().find(|&&(source, position)| latest.position(source) < position);
        if let Some(&(source, position)) = lacking.or(at_least.first()) {
            let reached = cuts.follower.first_from(not_before, |vector| vector.includes(at_least));
            not_before = reached.ok_or((Publisher::Source(source), position.0))?;
        }
        self.needs_cuts_from = Some(not_before);
        let may_wait = self.needs_tip() || !self.at_least().is_empty();
        let subscription = Subscription {
            tenant: self.request.tenant.clone(),
            queries: self.ids.clone(),
            epoch: cuts.epoch(),
            known,
            branch: cuts.follower.lineage().branch_at(known),
            not_before,
            start: if self.start == Start::Answer && !may_wait { Start::StaleAnswer } else { self.start },
            progress: self.progress_interval(),
            credit: self.request.window.saturating_sub(self.outstanding),
            min_piece_bytes: MIN_PIECE_BYTES,
            takes_chunks: self.request.window >= cutwater_rows::WATCH_CHUNK_BYTES,
        };
        self.outstanding_progress = 0;
        let handle = context.evaluators.subscribe(context.io, self.request_id, subscription, self.refused_by);
        self.stage = Stage::Subscribed { handle, since: context.io.now() };
        Ok(())
    }

    /// Acts on the evaluator's replies, as far as the gateway has their cuts. Returns the cut that it lacks, if any.
    fn forward_replies(&mut self, context: &mut Context) -> Result<Option<LogPosition>, WatchEnd> {
        while let Some(reply) = self.inbox.pop_front() {
            match reply {
                watch::Reply::Piece(id, piece) if !context.shared.cuts.has_reached(piece.cut) => {
                    let Cut(cut) = piece.cut;
                    self.inbox.push_front(watch::Reply::Piece(id, piece));
                    return Ok(Some((Publisher::Cuts, cut)));
                }
                watch::Reply::Piece(id, piece) if piece.revision.0 > context.shared.catalog.version => {
                    self.inbox.push_front(watch::Reply::Piece(id, piece));
                    return Ok(None);
                }
                watch::Reply::Piece(_, piece) => self.emit(context, piece)?,
                // What may yet be refused for taking too long opens only with its first piece.
                watch::Reply::Accepted(..)
                    if matches!(self.start, Start::Answer | Start::Check(_))
                        || self.needs_tip()
                        || !self.at_least().is_empty() => {}
                watch::Reply::Accepted(..) => self.open(context.shared),
                watch::Reply::Suspended(_, since) => {
                    if self.request.notices && !std::mem::replace(&mut self.is_suspended, true) {
                        self.open(context.shared);
                        context.shared.replies.push((self.request_id, Reply::Suspended(since)));
                    }
                }
                watch::Reply::Ended(_, EndReason::Checked) => return Err(self.checked()),
                watch::Reply::Ended(_, ending) => self.on_ended(context, ending)?,
                watch::Reply::Heartbeat(_) | watch::Reply::Watermark(_) | watch::Reply::Probed(_) => {
                    unreachable!("that is for no single watch")
                }
            }
        }
        Ok(None)
    }

    fn open(&mut self, shared: &mut Shared) {
        if !self.opened {
            self.opened = true;
            shared.replies.push((self.request_id, Reply::Opened(self.follow(shared.catalog.present()))));
        }
    }

    /// Goes by a revision from now on, and gives the sources on which the queries depend in that.
    fn follow(&mut self, revision: &Revision) -> Vec<SourceId> {
        self.revision = revision.id;
        let views = self.views.iter().filter_map(|view| revision.network.views.get(view));
        BTreeSet::from_iter(views.flat_map(|view| &view.sources).copied()).into_iter().collect()
    }

    /// Hands the client a piece with its cut's header, unless it is progress that the client does not want yet.
    fn emit(&mut self, context: &mut Context, piece: Piece) -> Result<(), WatchEnd> {
        // A reader has fallen too far below the floor. The evaluator knows what, if anything, can still be served.
        let Shared { catalog, cuts, .. } = &mut *context.shared;
        let revision = cuts.revision(catalog, piece.revision);
        let Some((event_header, revision)) =
            revision.and_then(|it| Some((cuts.event_header(piece.cut, it.number)?, it)))
        else {
            return Ok(self.fail_over(context, FailoverReason::Lost)?);
        };
        self.open(context.shared);
        if piece.revision != self.revision {
            let sources = self.follow(&revision);
            context.shared.replies.push((self.request_id, Reply::Sources(sources)));
        }
        let answered = piece.last && self.start == Start::Answer;
        (self.is_within_event, self.is_suspended) = (!piece.last, false);
        if piece.last {
            self.start = Start::After(piece.cut);
            self.refused_by.take_if(|_| piece.cut >= self.tip);
        }
        self.needs_cuts_from = Some(piece.cut);
        let (now, progress) = (context.io.now(), self.request.progress);
        self.last_advance = now;
        if piece.kind == PieceKind::Progress {
            if progress > MAX_PROGRESS_INTERVAL && now - self.last_event < progress {
                return Ok(());
            }
            self.outstanding_progress += piece.weight();
        }
        self.outstanding += piece.weight();
        self.last_event = now;
        if self.catches_up_from.is_some() && now - self.began < context.shared.catalog.network().limits.tenant_lag {
            context.shared.cuts.holds.hold(piece.cut);
        }
        context.shared.replies.push((self.request_id, Reply::Piece(event_header, piece)));
        if answered { Err(WatchEnd::Answered) } else { Ok(()) }
    }

    /// The evaluator has ended the subscription. The watch ends too, unless it has somewhere to go on.
    fn on_ended(&mut self, context: &mut Context, ending: EndReason) -> Result<(), Refusal> {
        let is_check = matches!(self.start, Start::Check(_));
        let may_fall_back = matches!(self.request.begin, WatchStart::AfterProgress { .. })
            && self.fell_back_from.is_none()
            && !self.opened;
        if let (EndReason::Gone | EndReason::Trimmed, Start::After(cut)) = (&ending, self.start)
            && let Stage::Subscribed { handle: Some(handle), .. } = self.stage
            && (self.refused_by.is_none() || may_fall_back)
        {
            match self.refused_by.take() {
                None => self.refused_by = Some(handle.copy()),
                Some(_) => self.fell_back_from = Some(cut),
            }
            self.unsubscribe(context.io, context.evaluators);
            self.stage = Stage::LookingUp;
            self.look_up(context);
            return Ok(());
        }
        match ending {
            EndReason::InGap if is_check => Err(Refusal::new(
                ErrorCode::CursorGone,
                "one of the queries has no answer at this cursor, as a program that it reads had failed; acknowledge \
                 each query at a cursor of its own stream",
            )),
            EndReason::InGap => Err(Refusal::new(
                ErrorCode::Unavailable,
                "a program that the query reads has failed, and no earlier answer is within the retention",
            )),
            EndReason::Reinterpreted(query) => Err(gone(&format!(
                "the cursor is from before the upgrade, and the query `{}` depends on a negated `range`, whose meaning has been corrected",
                self.request.queries[query]
            ))),
            EndReason::Checked => unreachable!("a check that has passed is no refusal"),
            _ if is_check => {
                Err(Refusal::new(ErrorCode::Unavailable, "one of the queries has just ended; send the request again"))
            }
            EndReason::Deleted(query) => Err(self.deleted(query)),
            EndReason::Younger(query) => {
                Err(gone(&format!("the cursor is older than the query `{}`", self.request.queries[query])))
            }
            // Its cut may be past the client's cursor, by progress that was withheld. If that cursor is
            // acknowledged, it is still good: that is for the client's next request to find.
            EndReason::Gone | EndReason::Trimmed if self.opened => {
                Err(Refusal::new(ErrorCode::Unavailable, "the watch has fallen below the floor"))
            }
            EndReason::Gone if matches!(self.start, Start::After(_)) => Err(expired(
                "retention",
                "what comes next is no longer kept; beyond the retention a cursor lasts only if it is acknowledged, and its \
                 answer fits the tenant's quota `saved_answers` and the logs' disks",
            )),
            EndReason::Gone => Err(new_epoch()),
            EndReason::Trimmed => {
                let limit = context.shared.catalog.network().quotas.of(&self.request.tenant).history;
                let exceeded = QuotaExceeded { quota: Quota::History, limit };
                Err(expired(Quota::History.key(), &format!("what comes next is no longer kept: {exceeded}")))
            }
            EndReason::Stalled => self.fail_over(context, FailoverReason::Lost),
            // A client that is told of a failure must find it when it reads the query, at any gateway.
            EndReason::Failed(..) => {
                self.unsubscribe(context.io, context.evaluators);
                self.stage = Stage::Failing { since: context.io.now(), next_lookup: context.io.now() };
                Ok(())
            }
        }
    }

    fn deleted(&self, query: usize) -> Refusal {
        let name = &self.request.queries[query];
        if self.opened {
            Refusal::new(ErrorCode::QueryDeleted, format!("the query `{name}` was deleted"))
        } else {
            unknown_query(name)
        }
    }
}

/// The cursor that all these queries have acknowledged, if that is one and the same.
fn common_ack(queries: &[Query]) -> Option<(Epoch, Cut)> {
    queries[0].acked.filter(|&acked| queries.iter().all(|query| query.acked == Some(acked)))
}

fn gone(why: &str) -> Refusal {
    Refusal::new(ErrorCode::CursorGone, format!("{why}; start from a snapshot"))
}

/// By its `limit` a client tells this from a cursor that was undone, after which it must not go on from an earlier one.
fn expired(limit: &'static str, why: &str) -> Refusal {
    Refusal { limit: Some(limit), ..gone(why) }
}
