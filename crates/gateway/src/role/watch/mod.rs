//! One watch, from its lookup to its last event.
//!
//! ```text
//!   LookingUp ──▶ Confirming ──▶ (Holding) ──▶ Resolved ──▶ Subscribed ──▶ Failing
//!                                                 ▲────────────┘ to another copy, after the last whole event
//! ```
//!
//! A watch that resumes from an acknowledged cursor below the floor is *catching up*. Its merged diff ends where the floor is due, and
//! it holds the floor at each event that it sends. So those ids are good for a retention, like the ids of a live stream.
//!
//! Whether a cursor can be served is settled in [`resume`], and whether it can be acknowledged in [`acknowledge`]. Some diffs
//! give way to [`snapshots`].

mod acknowledge;
mod behind;
mod ending;
mod events;
mod held;
mod lookup;
mod read;
mod reader;
mod resume;
mod snapshots;

use std::{collections::VecDeque, time::Duration};

use cutwater_api::ErrorCode;
use cutwater_protocol::{
    Cut, Position, QueryId, log,
    log::Query,
    watch,
    watch::{Start, Subscription},
};
use cutwater_runtime::{Instant, Io, NodeId};
use cutwater_topology::{Publisher, QuotaTable, RevisionId, Shard, SourceId, ViewId};

pub(super) use self::acknowledge::{Ack, AckTarget};
pub use self::read::QueryRead;
use self::{behind::BehindState, read::ReadState, reader::Reader, snapshots::Snapshots};
use super::{
    Reading, RequestId, Shared, Watch, WatchStart,
    evaluators::{Evaluators, FailoverReason, SubscriptionHandle},
    loans::{Lender, Loan},
};
use crate::Refusal;

/// How long a watch may take to open, and so how long it waits for `at_least`.
const OPEN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a watch waits while no copy of its evaluator answers. Another gateway may reach one.
const NO_COPY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the registry has to show a failure.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(30);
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
    /// It was for an acknowledgement, which may go to the registry as this.
    Checked(Box<log::Request>),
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
    /// It is to catch up, and asks the cut log to hold the floor: where that is due, and then perhaps at a released cut.
    Holding { is_at_released: bool },
    /// It waits for the cuts to reach that tip, its queries and its `at_least`.
    Resolved,
    /// Without a handle, it has waited since then for a copy to answer.
    Subscribed { handle: Option<SubscriptionHandle>, since: Instant },
    /// The evaluator has failed a query, and the registry has yet to show it.
    Failing { since: Instant, next_lookup: Instant },
    /// A reader has nothing to watch until this time, or until its subscription changes.
    Idle { until: Instant },
}

pub(super) struct WatchState {
    request_id: RequestId,
    pub(super) request: Watch,
    stage: Stage,
    /// If it reads a named subscription.
    reader: Option<Box<Reader>>,
    /// If it is a read of one query.
    read: Option<Box<ReadState>>,
    /// If it is to be fresh, how many sources have yet to say how far they are.
    unknown_positions: Option<usize>,
    /// If it only checks an acknowledgement.
    ack: Option<Box<Ack>>,
    /// If it is partial.
    behind: Option<Box<BehindState>>,
    snapshots: Snapshots,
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
    /// If it is catching up, the cut at which the floor was first held for it. No diff is of an earlier one.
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
    pub(super) loan: Loan,
    /// Whether it has a timer for progress.
    has_timer: bool,
    /// Whether the client has had [`Reply::Opened`].
    pub(super) opened: bool,
    /// Whether the client has part of an event.
    is_within_event: bool,
    /// The first cut of a gap that the client has been told of since its last event.
    waits_since: Option<Cut>,
    /// When the client asked.
    pub(super) began: Instant,
    /// When the client last had an event, or else when it asked.
    last_event: Instant,
    /// The same, counting the progress that the client did not want.
    last_advance: Instant,
}

impl WatchState {
    pub(super) fn new(
        context: &mut Context,
        request_id: RequestId,
        request: Watch,
        reading: Option<Reading>,
        read: Option<QueryRead>,
    ) -> Self {
        let reader = reading.map(|reading| Box::new(Reader::new(&request.tenant, reading, context.io.now())));
        reader.iter().for_each(|reader| context.shared.subscription_changes.add(reader.name.clone(), request_id));
        let mut watch = WatchState {
            reader,
            read: read.map(ReadState::new),
            ..WatchState::unstarted(context, request_id, request)
        };
        watch.look_up(context);
        watch
    }

    fn unstarted(context: &Context, request_id: RequestId, request: Watch) -> Self {
        let start = if matches!(request.begin, WatchStart::Answer { .. }) { Start::Answer } else { Start::Snapshot };
        WatchState {
            reader: None,
            read: None,
            unknown_positions: None,
            ack: None,
            behind: (request.partial_ok && request.tenant == Shard::OPERATOR)
                .then(|| BehindState::new(Default::default())),
            loan: Loan::none(request.window),
            request_id,
            request,
            stage: Stage::LookingUp,
            snapshots: Snapshots::default(),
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
            waits_since: None,
            began: context.io.now(),
            last_event: context.io.now(),
            last_advance: context.io.now(),
        }
    }

    pub(super) fn receive(&mut self, reply: watch::Reply, evaluators: &Evaluators) {
        if let (&watch::Reply::Accepted(_, tenant), Stage::Subscribed { handle: Some(handle), .. }) =
            (&reply, &mut self.stage)
        {
            handle.accepted = Some((tenant, evaluators.watermarks));
        }
        self.inbox.push_back(reply);
    }

    pub(super) fn has_replies(&self) -> bool {
        !self.inbox.is_empty()
    }

    pub(super) fn credit(&mut self, io: &mut dyn Io, weight: usize, lender: &mut Lender, quotas: &QuotaTable) {
        self.outstanding -= weight;
        let of_progress = weight.min(self.outstanding_progress);
        self.outstanding_progress -= of_progress;
        if let Stage::Subscribed { handle: Some(handle), .. } = self.stage
            && weight > of_progress
        {
            let (tenant, taken) = (&*self.request.tenant, weight - of_progress);
            let borrower = (self.request_id, tenant, &mut self.loan);
            let lent = lender.on_taken(io.now(), borrower, [taken, self.outstanding], || quotas.of(tenant));
            handle.credit(io, taken + lent);
        }
    }

    /// The term of its loan has ended.
    pub(super) fn review_loan(&mut self, io: &mut dyn Io, lender: &mut Lender) {
        let weight = |reply: &_| if let watch::Reply::Piece(_, piece) = reply { piece.weight() } else { 0 };
        let unread = self.outstanding + self.inbox.iter().map(weight).sum::<usize>();
        let recalled = lender.review(io.now(), (self.request_id, &self.request.tenant, &mut self.loan), unread);
        if let Stage::Subscribed { handle: Some(handle), .. } = self.stage
            && recalled > 0
        {
            handle.recall(io, recalled);
        }
    }

    /// Whether its client has a cursor from which to go on elsewhere, and no part of a later event.
    pub(super) fn is_between_events(&self) -> bool {
        self.opened && !self.is_within_event && matches!(self.start, Start::After(_))
    }

    pub(super) fn is_of_subscription(&self) -> bool {
        self.reader.is_some()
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
            self.read.iter_mut().for_each(|read| read.next = None);
            self.behind.iter_mut().for_each(|state| state.later.clear());
        }
    }

    /// Goes as far as it can, and returns what it then waits for.
    pub(super) fn advance(&mut self, context: &mut Context) -> Result<Wait, WatchEnd> {
        let mut position = self.forward_replies(context)?;
        let now = context.io.now();
        if matches!(self.stage, Stage::Idle { until } if until <= now) {
            self.stage = Stage::Resolved;
        }
        if self.may_go_on() {
            position = self.go_on(context)?;
        }
        // A large snapshot may take longer than this. Its refusal then comes as an event.
        if now >= self.last_event + OPEN_TIMEOUT
            && matches!(self.stage, Stage::Subscribed { handle: Some(handle), .. } if handle.accepted.is_some())
            && self.may_refuse_order()
        {
            self.open(context.shared);
        }
        let opening = if self.opened { Instant::NEVER } else { self.last_event + OPEN_TIMEOUT };
        let deadline = opening.min(match self.stage {
            Stage::Subscribed { handle: None, since } => since + NO_COPY_TIMEOUT,
            Stage::Failing { since, .. } => since + FAILURE_TIMEOUT,
            _ => Instant::NEVER,
        });
        if now >= deadline {
            return Err(WatchEnd::Refused(if now >= opening && self.unknown_positions.is_some() {
                Refusal::new(
                    ErrorCode::Unavailable,
                    format!(
                        "the answer did not reach the acknowledged writes within {OPEN_TIMEOUT:?}; with `stale=ok` an older one will do"
                    ),
                )
            } else if now >= opening && !self.at_least().is_empty() {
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
        let deadline = if let Stage::Idle { until } = self.stage { deadline.min(until) } else { deadline };
        if self.reader.is_some() {
            return Ok(Wait { position, deadline: deadline.min(self.maintain(context)) });
        }
        let Stage::Failing { since, mut next_lookup } = self.stage else { return Ok(Wait { position, deadline }) };
        if now >= next_lookup {
            next_lookup = Instant::NEVER;
            self.stage = Stage::Failing { since, next_lookup };
            self.look_up(context);
        }
        Ok(Wait { position, deadline: deadline.min(next_lookup) })
    }

    /// Goes on from [`Stage::Resolved`], or returns the position that the cuts have yet to reach.
    fn go_on(&mut self, context: &mut Context) -> Result<Option<LogPosition>, WatchEnd> {
        if let Start::Check(cut) = self.start {
            if !context.shared.cuts.has_reached(cut) {
                return Ok(Some((Publisher::Cuts, cut.0)));
            }
            self.begin_check(context.shared, cut)?;
        } else if let Some(position) = self.follow_order(&context.shared.cuts)? {
            return Ok(Some(position));
        } else if self.reader.is_some()
            && let Err(refusal) = self.locate(&context.shared.cuts)
        {
            return if self.fall_back(context) { Ok(None) } else { Err(refusal.into()) };
        }
        Ok(self.subscribe(context).err())
    }

    fn at_least(&self) -> &[(SourceId, Position)] {
        match (&self.request.begin, self.start) {
            (WatchStart::Snapshot { at_least }, Start::Snapshot) | (WatchStart::Answer { at_least }, _) => at_least,
            _ => &[],
        }
    }

    /// Whether its next event is a snapshot that must not be older than the tip.
    fn needs_tip(&self) -> bool {
        !self.request.stale_ok && !matches!(self.start, Start::After(_) | Start::SnapshotAt(_))
    }

    /// Subscribes, or returns the position that the cuts have yet to reach.
    fn subscribe(&mut self, context: &mut Context) -> Result<(), LogPosition> {
        let cuts = &context.shared.cuts;
        if !cuts.has_reached(self.tip) {
            return Err((Publisher::Cuts, self.tip.0));
        }
        let newest = self.ids.iter().max().map_or(Position(0), |&id| id.into());
        let latest = cuts.follower.latest_vector().filter(|vector| vector.registry() >= newest);
        let latest = latest.ok_or((Publisher::Registry, newest.0))?;
        // A copy that is replaying the registry must not refuse a cursor whose acknowledgement it has yet to read.
        let known = cuts.follower.latest().unwrap_or_default();
        let floor = cuts.follower.floor();
        let kept = self.needs_cuts_from.filter(|_| self.is_between_events());
        let kept = kept.map_or(floor, |cut| cut.max(cuts.follower.kept_from).min(floor));
        let kept = match self.start {
            Start::SnapshotAt(cut) if cut >= cuts.follower.kept_from && cuts.follower.at(cut).is_some() => cut,
            _ => kept.max(self.catches_up_from.unwrap_or_default()),
        };
        let kept = kept.max(self.fell_back_from.map(Cut::next).unwrap_or_default());
        let kept = kept.max(self.read.as_ref().map_or(Cut(0), |read| read.not_before));
        let mut not_before = kept.max(match self.start {
            Start::SnapshotAt(cut) => cut,
            _ if self.needs_tip() => self.tip,
            _ => Cut(0),
        });
        let at_least = self.at_least();
        let lacking = at_least.iter().find(|&&(source, position)| latest.position(source) < position);
        if let Some(&(source, position)) = lacking.or(at_least.first()) {
            let reached = cuts.follower.first_from(not_before, |vector| vector.includes(at_least));
            not_before = reached.ok_or((Publisher::Source(source), position.0))?;
        }
        self.needs_cuts_from = Some(not_before);
        if self.reader.is_some() && !self.begin_span(context, not_before)? {
            return Ok(());
        }
        let cuts = &context.shared.cuts;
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
            credit: (self.request.window + self.loan.bytes) as isize - self.outstanding as isize,
            min_piece_bytes: MIN_PIECE_BYTES,
            takes_chunks: self.request.window >= cutwater_rows::WATCH_CHUNK_BYTES,
            span: self.reader.as_ref().map(|reader| reader.span.clone().into()),
            partial: self.partial(),
            read: self.read.as_ref().map(|state| state.read.clone().into()),
        };
        self.outstanding_progress = 0;
        let handle = context.evaluators.subscribe(context.io, self.request_id, subscription, self.refused_by);
        self.stage = Stage::Subscribed { handle, since: context.io.now() };
        Ok(())
    }
}
