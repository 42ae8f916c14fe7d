//! Passes an evaluator's replies on to a watch's client.
//!
//! No piece goes to the client before the gateway has its cut and its revision, and none goes twice. A watch that has passed on part of
//! an event cannot change copy, as the copies need not agree on the order of its rows: it is interrupted instead.
//!
//! Progress is made here, from the latest watermark of the watch's copy, and only once all replies before that have been passed on.

use std::{collections::BTreeSet, ops::ControlFlow, time::Duration};

use cutwater_api::Waiting;
use cutwater_protocol::{
    Cut, watch,
    watch::{EndReason, Obstacle, Piece, PieceKind, Reached, Start},
};
use cutwater_runtime::Instant;
use cutwater_topology::{Publisher, Revision, SourceId};

use super::{Context, LogPosition, Progress, Stage, WatchEnd, WatchState, behind::BehindState};
use crate::role::{
    Reply, Shared,
    evaluators::{Evaluators, FailoverReason},
};

/// A watch makes progress at least this often, even if the client wants less. Otherwise the cut after which a
/// quiet watch would go on at another copy could fall below the floor.
const MAX_PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

impl WatchState {
    /// If it needs a timer for progress, from when and for how long.
    pub(in crate::role) fn take_timer(&mut self) -> Option<(Instant, Duration)> {
        let needs_one = self.is_between_events() && !std::mem::replace(&mut self.has_timer, true);
        needs_one.then(|| (self.last_advance, self.progress_interval()))
    }

    /// That timer has fired.
    pub(in crate::role) fn make_progress(&mut self, now: Instant, evaluators: &Evaluators) -> Progress {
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

    pub(super) fn progress_interval(&self) -> Duration {
        self.request.progress.clamp(Duration::from_millis(1), MAX_PROGRESS_INTERVAL)
    }

    /// Acts on the evaluator's replies, as far as the gateway has their cuts. Returns the cut that it lacks, if any.
    pub(super) fn forward_replies(&mut self, context: &mut Context) -> Result<Option<LogPosition>, WatchEnd> {
        loop {
            if self.reader.is_some()
                && let ControlFlow::Break(position) = self.admit_reply(context)
            {
                return Ok(position);
            }
            let Some(reply) = self.inbox.pop_front() else { return Ok(None) };
            match reply {
                watch::Reply::Piece(id, piece) if !context.shared.cuts.has_reached(piece.cut) => {
                    let Cut(cut) = piece.cut;
                    self.inbox.push_front(watch::Reply::Piece(id, piece));
                    return Ok(Some((Publisher::Cuts, cut)));
                }
                watch::Reply::Suspended(_, since @ Cut(cut), _) if !context.shared.cuts.has_reached(since) => {
                    self.inbox.push_front(reply);
                    return Ok(Some((Publisher::Cuts, cut)));
                }
                watch::Reply::Piece(id, piece) if piece.revision.0 > context.shared.catalog.version => {
                    self.inbox.push_front(watch::Reply::Piece(id, piece));
                    return Ok(None);
                }
                watch::Reply::Piece(_, piece) if self.replace_event(context, &piece)? => {}
                watch::Reply::Piece(_, piece) => self.emit(context, piece)?,
                // What may yet be refused, as for taking too long, opens only with its first piece.
                watch::Reply::Accepted(..)
                    if matches!(self.start, Start::Answer | Start::Check(_))
                        || self.needs_tip()
                        || self.may_refuse_order()
                        || !self.at_least().is_empty() => {}
                watch::Reply::Accepted(..) => self.open(context.shared),
                watch::Reply::Behind(_, told) => self.behind.as_mut().expect("a partial watch").later.push_back(told),
                watch::Reply::NextPage(_, next) => self.read.as_mut().expect("a read").next = Some(next),
                watch::Reply::Suspended(_, since, Some((query, Obstacle::Failed(reason)))) => {
                    self.waits_since = Some(since);
                    let name = &self.request.queries[query];
                    let detail = format!(
                        "the query `{name}` has failed: {reason}; the stream goes on once it fits again, or is deleted or taken out of the subscription"
                    );
                    self.tell(context, Waiting::for_query(since.0, detail));
                }
                watch::Reply::Suspended(_, since, obstacle) => {
                    if self.request.notices && self.waits_since.replace(since).is_none() {
                        self.open(context.shared);
                        let mut notice = Waiting::for_program(since.0);
                        if let Some((query, Obstacle::NotPartial(why))) = obstacle {
                            notice.detail += &format!("; {}", self.not_partial(query, &why));
                        }
                        context.shared.replies.push((self.request_id, Reply::Notice(notice.into())));
                    }
                }
                watch::Reply::Ended(_, EndReason::Checked) => return Err(self.checked(&context.shared.cuts)),
                watch::Reply::Held(_, diff, rows) => self.on_held(context, diff, rows),
                watch::Reply::Ended(_, ending) if self.reader.is_some() && self.end_span(context, &ending) => {}
                watch::Reply::Ended(_, ending) => self.on_ended(context, ending)?,
                watch::Reply::Heartbeat(_) | watch::Reply::Watermark(_) | watch::Reply::Probed(_) => {
                    unreachable!("that is for no single watch")
                }
            }
        }
    }

    pub(super) fn open(&mut self, shared: &mut Shared) {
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
        let mut event_header = revision.as_ref().and_then(|it| cuts.event_header(piece.cut, it.number));
        if let Some(behind) = &mut self.behind {
            // Nobody is behind in a span without queries.
            if self.ids.is_empty() {
                *behind = BehindState::new(Default::default());
            }
            event_header = event_header.and_then(|common| behind.header(common, cuts));
        }
        let Some((mut event_header, revision)) = event_header.zip(revision) else {
            return Ok(self.fail_over(context, FailoverReason::Lost)?);
        };
        self.open(context.shared);
        let (change, snapshot) = (self.announce(&piece), self.qualify(&mut event_header, &piece));
        if piece.revision != self.revision || change.is_some() {
            context.shared.replies.extend(change.map(|change| (self.request_id, Reply::Queries(change))));
            let sources = self.follow(&revision);
            context.shared.replies.push((self.request_id, Reply::Sources(sources)));
        }
        self.announce_page(context, piece.cut);
        let answered = piece.last && self.start == Start::Answer;
        self.is_within_event = !piece.last;
        self.waits_since.take_if(|since| piece.kind != PieceKind::Progress || piece.cut >= *since);
        if piece.last {
            self.pass(piece.cut);
            self.refused_by.take_if(|_| piece.cut >= self.tip);
        }
        self.needs_cuts_from = Some(piece.cut);
        let (now, progress) = (context.io.now(), self.request.progress);
        self.last_advance = now;
        if piece.kind == PieceKind::Progress {
            // A client takes any event for the end of its wait.
            if self.waits_since.is_some() || (progress > MAX_PROGRESS_INTERVAL && now - self.last_event < progress) {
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
        if let Some(cut) = snapshot {
            self.make_up_for(context, cut);
        }
        if answered { Err(WatchEnd::Answered) } else { Ok(()) }
    }
}
