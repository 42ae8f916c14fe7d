//! A watch that reads a named subscription, whose queries change from one cut to another.
//!
//! ```text
//!   cuts      … 17  18 │ 19  20  21 │ 22 …
//!   queries       a, b │ a, c       │ a
//!                      └ a's diff and c's whole answer: "added": ["c"], "removed": ["b"]
//! ```
//!
//! Each [`Span`] is one subscription at an evaluator. It is planned from the registry's record, the client's cut and the queries
//! that the client has there, so every reader and every replay has the same events. No event goes out before the record is known
//! to hold at its cut.
//!
//! A span ends early where the diffs of a query do that has failed for good, and the registry names that cut. The reader waits there, and its next event
//! is merged across the rest. What an evaluator says of one span decides nothing about another.

use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc, time::Duration};

use cutwater_api::Waiting;
use cutwater_protocol::{
    Cut, CutRange, Position, QueryId,
    log::subscriptions::{Action, Member, Record, SubscriptionName, Summary},
    watch,
    watch::{EndReason, PieceKind, Span, Start},
};
use cutwater_runtime::Instant;
use cutwater_topology::{Publisher, ViewId};

use super::{Context, LogPosition, Stage, WatchState, ending};
use crate::{
    QuotaShare, Refusal,
    role::{QueryChange, Reading, Reply, RequestId, calls, calls::Purpose, cuts::Cuts},
};

/// A lease is renewed so many times within its duration.
const RENEWALS: u32 = 3;
/// How long a reader waits for the registry to show why an evaluator has ended one of its queries, before it asks that again.
const RETRY: Duration = Duration::from_secs(1);
/// A stream counts as at least this fraction of the queries that its reader remembers, with those that were taken out.
const REMEMBERED_PER_WATCHED: usize = 4;

pub(super) struct Reader {
    pub(super) name: SubscriptionName,
    pub(super) lease: Option<u64>,
    /// If the gateway renews the lease: its duration, and when.
    renewal: Option<(Duration, Instant)>,
    watched: Option<QuotaShare>,
    record: Option<Arc<Record>>,
    /// The last position at which the subscription is known to have changed.
    noticed: Position,
    is_looking_up: bool,
    /// Whether the span was planned from an earlier record.
    needs_review: bool,
    /// Whether the next two have yet to be found.
    pub(super) needs_locating: bool,
    /// The queries that the client has, and a position of their span.
    pub(super) has: Vec<(QueryId, String)>,
    has_at: Position,
    /// Whether it has been told those of the span.
    is_announced: bool,
    /// A position of the last span that an evaluator has ended for a failed query. That counts once the registry shows a failure.
    cut_short: Option<Position>,
    /// The spans before this position are over.
    position: Position,
    pub(super) span: Span,
    /// A position within that, and the one at which it ends.
    span_at: Position,
    until: Option<Position>,
    /// The notice that the client has had since its last event.
    told: Option<Waiting>,
    /// The diff that it is held at, and how many rows that has, until the client is told.
    pub(super) held: Option<(CutRange, u64)>,
    /// The client has had only progress since this cut.
    pub(super) unchanged_since: Option<Cut>,
    /// The cut of the last event that it has passed on.
    pub(super) last_cut: Option<Cut>,
}

/// The next span that can be served.
struct Plan {
    /// Those that are added come last.
    queries: Vec<(QueryId, String)>,
    views: BTreeSet<ViewId>,
    span: Span,
    position: Position,
    until: Option<Position>,
}

/// Why there is none.
enum Obstacle {
    Cuts(LogPosition),
    /// A query has failed, as this says, and has not been removed.
    Failure(String),
}

impl Reader {
    pub(super) fn new(tenant: &str, Reading { name, lease, renews, watched }: Reading, now: Instant) -> Self {
        Reader {
            name: (tenant.to_owned(), name),
            lease,
            renewal: renews.map(|lasts| (lasts, now + lasts / RENEWALS)),
            watched,
            record: None,
            noticed: Position(0),
            is_looking_up: false,
            needs_review: false,
            needs_locating: false,
            has: Vec::new(),
            cut_short: None,
            has_at: Position(0),
            span_at: Position(0),
            is_announced: false,
            position: Position(0),
            span: Span::default(),
            until: None,
            told: None,
            held: None,
            unchanged_since: None,
            last_cut: None,
        }
    }

    pub(super) fn look_up(&mut self, context: &mut Context, request_id: RequestId) {
        self.is_looking_up = true;
        context.shared.subscription_lookups.ask(&self.name, request_id);
    }

    /// Its client's next event is a snapshot.
    pub(super) fn forget_queries(&mut self) {
        (self.has, self.position, self.needs_locating) = (Vec::new(), Position(0), false);
    }

    /// Its client goes on from its cursor after all.
    pub(super) fn recall_queries(&mut self) {
        (self.cut_short, self.needs_locating) = (None, true);
    }

    fn record(&self) -> &Record {
        self.record.as_ref().expect("a reader begins with its lookup")
    }

    /// Takes up again what it has passed over for lack of diffs, as an evaluator recomputes the answers at a released cut.
    fn return_to_released(&mut self, cuts: &Cuts, cut: Cut) {
        self.cut_short = None;
        if cuts.follower.at(cut).is_some_and(|vector| vector.registry() < self.position) {
            self.position = self.has_at;
        }
    }

    /// For a client that is at a cut, or else wants a snapshot.
    fn plan(&self, cuts: &Cuts, start: Start, not_before: Cut) -> Result<Plan, Obstacle> {
        let record = self.record();
        // A snapshot of the present has no such cut, and no query that has failed.
        let (after, wanted) = match start {
            Start::After(cursor) => (Some(cursor), Some(cursor.next())),
            Start::SnapshotAt(cut) => (None, Some(cut)),
            _ => (None, None),
        };
        let first_with = |from, position: Position| {
            let cut = cuts.follower.first_from(from, |vector| vector.registry() >= position);
            cut.ok_or(Obstacle::Cuts((Publisher::Registry, position.0)))
        };
        let mut cut = not_before.max(after.unwrap_or_default());
        let mut position = self.position.max(record.complete_from);
        let has = BTreeSet::from_iter(self.has.iter().map(|&(id, _)| id));
        let is_over = |position| self.cut_short.is_some_and(|at| record.next_change(at).is_none_or(|it| position < it));
        let until = loop {
            cut = first_with(cut, position)?;
            position = cuts.follower.at(cut).ok_or(Obstacle::Cuts((Publisher::Cuts, cut.0)))?.registry();
            let next_event = wanted.filter(|_| !is_over(position)).map(|wanted| cut.max(wanted));
            let has_no_diffs = |it: &&Member| next_event.is_none_or(|cut| it.has_ended_by(position, cut));
            match (record.members_at(position).filter(has_no_diffs).find_map(failure), record.next_change(position)) {
                (None, until) => break until,
                (Some(_), Some(next)) => position = next,
                (Some(why), None) => return Err(Obstacle::Failure(why)),
            }
        };
        let members = record.members_at(position);
        let (kept, added): (Vec<_>, Vec<_>) = members.clone().partition(|member| has.contains(&member.id));
        // Even with the same queries, no event may be of a span that is passed over.
        let is_another = self.has_at < record.complete_from || record.next_change(self.has_at) != until;
        let (hold_above, released) = (record.summary.hold_above, record.summary.released_in(cuts.epoch()));
        let span = Span {
            first: (after.is_none() || is_another).then_some(cut),
            added: added.len(),
            until: until.map(|position| first_with(cut, position)).transpose()?,
            hold_above,
            released: hold_above.map(|_| released.to_vec()).unwrap_or_default(),
        };
        let queries = kept.into_iter().chain(added).map(|member| (member.id, member.name.clone())).collect();
        let views = members.flat_map(|member| &member.query).flat_map(|query| &query.views).copied().collect();
        Ok(Plan { queries, views, span, position, until })
    }
}

fn cut_of(reply: &watch::Reply) -> Option<Cut> {
    use watch::Reply::{Ended, Held, Piece, Suspended};
    match *reply {
        Piece(_, watch::Piece { cut, .. })
        | Held(_, CutRange { through: cut, .. }, _)
        | Suspended(_, cut, _)
        | Ended(_, EndReason::Reached(cut) | EndReason::CutShort(cut)) => Some(cut),
        _ => None,
    }
}

/// Why a member has no answers, if it has none.
fn failure(Member { name, query, .. }: &Member) -> Option<String> {
    let reason = query.as_ref().map_or(Some("it was deleted"), |query| query.failure.as_deref())?;
    Some(format!(
        "the query `{name}` has failed: {reason}; the stream goes on once it is deleted or taken out of the subscription"
    ))
}

impl WatchState {
    /// Its subscription has changed at a position, or may have.
    pub(in crate::role) fn notice(&mut self, position: Position) {
        self.reader().noticed = self.reader().noticed.max(position);
    }

    pub(in crate::role) fn subscription(&self) -> Option<&SubscriptionName> {
        Some(&self.reader.as_ref()?.name)
    }

    pub(super) fn summary(&self) -> Option<&Summary> {
        Some(&self.reader.as_ref()?.record().summary)
    }

    pub(super) fn reader(&mut self) -> &mut Reader {
        self.reader.as_mut().expect("the watch of a subscription")
    }

    pub(super) fn after(&self) -> Option<Cut> {
        if let Start::After(cut) = self.start { Some(cut) } else { None }
    }

    /// Takes the reply to any of its lookups.
    pub(in crate::role) fn on_record(&mut self, context: &mut Context, record: Arc<Record>) -> Result<(), Refusal> {
        let released = self.reader().record.as_ref().map(|known| known.summary.released.clone());
        self.take_record(record)?;
        if released.is_some_and(|released| released != self.reader().record().summary.released)
            && let Some(cut) = self.next_released(&context.shared.cuts, self.needs_cuts_from.unwrap_or_default())
        {
            self.reader().return_to_released(&context.shared.cuts, cut);
        }
        if let Stage::LookingUp = self.stage {
            self.confirm(context, Vec::new());
        }
        Ok(())
    }

    fn take_record(&mut self, record: Arc<Record>) -> Result<(), Refusal> {
        let reader = self.reader();
        reader.is_looking_up = false;
        match &reader.record {
            Some(known) if known.read_at > record.read_at => return Ok(()),
            Some(known) if known.summary.created != record.summary.created => return Err(calls::unknown_subscription()),
            _ => {}
        }
        if reader.lease.map_or(record.summary.is_leased, |own| record.summary.lease != Some(own)) {
            return Err(calls::leased());
        }
        if let Some(watched) = &reader.watched {
            let remembered = record.members.len().max(reader.has.len());
            watched.resize(record.members_at(record.read_at).count().max(remembered / REMEMBERED_PER_WATCHED))?;
        }
        (reader.record, reader.needs_review) = (Some(record), true);
        Ok(())
    }

    /// Finds which queries the client has, once the gateway has the tip. Until then it may have yet to hear of the client's cut.
    pub(super) fn locate(&mut self, cuts: &Cuts) -> Result<(), Refusal> {
        if !cuts.has_reached(self.tip) || !std::mem::take(&mut self.reader().needs_locating) {
            return Ok(());
        }
        let (after, reader) = (self.after(), self.reader());
        let record = reader.record();
        let acked = record.summary.acked.map(|acked| acked.cursor);
        let needs_record = |cut| acked == Some((cuts.epoch(), cut)) || cuts.follower.at(cut).is_none();
        let position =
            match (after, after.and_then(|cut| record.position_at(cuts.epoch(), cut).filter(|_| needs_record(cut)))) {
                (None, _) => record.changed,
                (Some(_), Some(position)) => position,
                (Some(cut), _) => match cuts.follower.at(cut).map(|vector| vector.registry()) {
                    Some(position) if position >= record.complete_from => position,
                    Some(position) if position < record.summary.created.0 => {
                        return Err(ending::gone("the cursor is older than the subscription"));
                    }
                    // It has had a place, and comes back to that from an order that has lapsed.
                    _ if reader.has_at > Position(0) => return Err(ending::below_the_floor()),
                    _ => return Err(ending::beyond_retention()),
                },
            };
        let has = record.members_at(position).filter(|_| after.is_some());
        (reader.has, reader.position) = (has.map(|member| (member.id, member.name.clone())).collect(), position);
        (reader.has_at, reader.unchanged_since) = (position, after);
        Ok(())
    }

    /// Takes the queries of the next span. Returns false if it has to wait for the subscription to change.
    pub(super) fn begin_span(&mut self, context: &mut Context, not_before: Cut) -> Result<bool, LogPosition> {
        let (start, after, reader) = (self.start, self.after(), self.reader());
        (reader.needs_review, reader.held) = (false, None);
        match reader.plan(&context.shared.cuts, start, not_before) {
            Ok(Plan { queries, views, span, position, until }) => {
                (reader.span, reader.span_at, reader.until, reader.is_announced) = (span, position, until, false);
                (self.ids, self.request.queries) = queries.into_iter().unzip();
                self.views = views.into_iter().collect();
                Ok(true)
            }
            Err(Obstacle::Cuts(position)) => Err(position),
            Err(Obstacle::Failure(detail)) => {
                self.stage = Stage::Idle { until: Instant::NEVER };
                let since_cut = after.map_or(not_before, Cut::next).0;
                self.tell(context, Waiting::for_query(since_cut, detail));
                Ok(false)
            }
        }
    }

    /// Renews the lease, and follows the changes of the subscription. Returns when it has to do so again.
    pub(super) fn maintain(&mut self, context: &mut Context) -> Instant {
        let (now, reader) = (context.io.now(), self.reader());
        if !reader.is_looking_up && reader.noticed > reader.record().read_at {
            self.look_up(context);
        }
        let Reader { renewal: Some((lasts, due)), lease, .. } = self.reader() else { return Instant::NEVER };
        if now < *due {
            return *due;
        }
        *due = now + *lasts / RENEWALS;
        let (due, renew) = (*due, Action::Acknowledge(None, *lease));
        self.log(context, renew);
        due
    }

    /// Gives up a span that a later record has changed. Returns the position that the cuts must reach first, if any.
    fn review(&mut self, context: &mut Context) -> Option<LogPosition> {
        let is_planned = matches!(self.stage, Stage::Subscribed { .. } | Stage::Idle { .. });
        let reader = self.reader.as_ref().filter(|reader| reader.needs_review && is_planned)?;
        match reader.plan(&context.shared.cuts, self.start, self.needs_cuts_from.unwrap_or_default()) {
            Err(Obstacle::Cuts(position)) => return Some(position),
            Ok(Plan { queries, span, until, .. })
                if (until, span.hold_above) == (reader.until, reader.span.hold_above)
                    && span.released == reader.span.released
                    && !self.has_new_order()
                    && queries.len() == self.ids.len()
                    && BTreeSet::from_iter(queries.iter().map(|(id, _)| id)) == BTreeSet::from_iter(&self.ids)
                    && matches!(self.stage, Stage::Subscribed { .. }) => {}
            _ => {
                self.unsubscribe(context.io, context.evaluators);
                self.stage = Stage::Resolved;
            }
        }
        self.reader().needs_review = false;
        None
    }

    /// Lets the next reply pass once the span is known to hold at its cut. Otherwise gives what the cuts must reach, if anything.
    pub(super) fn admit_reply(&mut self, context: &mut Context) -> ControlFlow<Option<LogPosition>> {
        if self.is_within_event {
            return ControlFlow::Continue(());
        } else if let Some(position) = self.review(context) {
            return ControlFlow::Break(Some(position));
        }
        let until = self.reader().span.until.unwrap_or(Cut(u64::MAX));
        while let Some(reply) = self.inbox.pop_front_if(|reply| cut_of(reply) >= Some(until)) {
            let has_rows = matches!(reply, watch::Reply::Piece(_, piece) if piece.kind != PieceKind::Progress);
            assert!(!has_rows, "only progress and notices go beyond a span");
        }
        let Some(cut) = self.inbox.front().and_then(cut_of) else { return ControlFlow::Continue(()) };
        let (cuts, changes) = (&context.shared.cuts, &mut context.shared.subscription_changes);
        let read_at = self.reader().record().read_at;
        let known = if self.reader().noticed > read_at { read_at } else { read_at.max(changes.through) };
        if !cuts.has_reached(cut) {
            return ControlFlow::Break(Some((Publisher::Cuts, cut.0)));
        } else if cuts.follower.at(cut).is_some_and(|vector| vector.registry() > known) {
            changes.waiting.insert(self.request_id);
            return ControlFlow::Break(None);
        }
        ControlFlow::Continue(())
    }

    /// What the client has to know before the first event of a span.
    pub(super) fn announce(&mut self, piece: &watch::Piece) -> Option<Box<QueryChange>> {
        let reader = self.reader.as_mut()?;
        reader.told = None;
        if piece.kind != PieceKind::Progress {
            (reader.held, reader.last_cut, reader.unchanged_since) = (None, Some(piece.cut), Some(piece.cut));
        }
        if std::mem::replace(&mut reader.is_announced, true) {
            return None;
        }
        reader.has_at = reader.span_at;
        let (ids, names) = (BTreeSet::from_iter(&self.ids), self.request.queries.clone());
        let had = std::mem::replace(&mut reader.has, self.ids.iter().copied().zip(names.clone()).collect());
        let removed =
            BTreeSet::from_iter(had).into_iter().filter(|(id, _)| !ids.contains(id)).map(|(_, name)| name).collect();
        Some(QueryChange { names, added: reader.span.added, removed }.into())
    }

    /// The evaluator has ended the span, or one of its queries. Returns false for any other reason.
    pub(super) fn end_span(&mut self, context: &mut Context, ending: &EndReason) -> bool {
        let pause = match (ending, self.reader().until) {
            (EndReason::Reached(_), Some(until)) => {
                self.reader().position = until;
                Duration::ZERO
            }
            (EndReason::Reached(_), None) => self.progress_interval(),
            (EndReason::CutShort(_) | EndReason::Deleted(_) | EndReason::Failed(..), _) => {
                let Reader { cut_short, span_at, .. } = self.reader();
                if cut_short.replace(*span_at) == Some(*span_at) { RETRY } else { Duration::ZERO }
            }
            _ => return false,
        };
        // The span is to be tried again in vain if the registry has forgotten one of its members, of which it gives no notice.
        if matches!(ending, EndReason::Deleted(_)) && pause == RETRY && !self.reader().is_looking_up {
            self.look_up(context);
        }
        if let (&(EndReason::Reached(reached) | EndReason::CutShort(reached)), Some(cut)) = (ending, self.after()) {
            self.pass(cut.max(reached));
            self.open(context.shared);
        }
        self.unsubscribe(context.io, context.evaluators);
        self.stage = Stage::Idle { until: context.io.now() + pause };
        true
    }

    pub(super) fn tell(&mut self, context: &mut Context, notice: Waiting) {
        self.open(context.shared);
        if self.request.notices && self.reader().told.replace(notice.clone()).as_ref() != Some(&notice) {
            context.shared.replies.push((self.request_id, Reply::Notice(notice.into())));
        }
    }

    fn log(&mut self, context: &mut Context, action: Action) {
        let request = calls::change_subscription(self.reader().name.clone(), action);
        context.shared.call(context.io, self.request_id, Purpose::Unanswered, request);
    }
}
