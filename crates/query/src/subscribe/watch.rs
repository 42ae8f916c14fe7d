//! One watch at its evaluator: whether it can be served, and its next piece.
//!
//! A watch keeps only its position in the history, like a Kafka consumer's offset. So a live subscriber, one that
//! resumes and one that is slow are served by the same code, from the same bytes. Only a snapshot or another
//! [change] is computed on request. The history keeps what an open watch has yet to send, below the floor too, within the tenant's quota.
//!
//! Pieces are split from those bytes without regard to rows, so a long row costs a watch no more than as many short
//! ones.
//!
//! No event is of a cut at which one of its queries is in a gap. The first cut after a gap brings one merged diff, even
//! an empty one.

mod change;
mod partial;
mod span;

use std::{collections::VecDeque, io, sync::Arc, task::Poll, time::Duration};

use bytes::{Buf, Bytes};
use cutwater_history::EntryId;
use cutwater_protocol::{
    BehindFrom, Cut, CutRange, Gaps, QueryId, StreamGaps,
    watch::{EndReason, Obstacle, PIECE_BYTES, Piece, PieceKind, RowRun, Span, Start, Subscription},
};
use cutwater_rows::{Changes, Expander, Sign, packed};
use cutwater_runtime::Instant;

use self::{change::Wanted, partial::PartialState};
use super::next_diffs::{NextDiff, NextDiffs};
use crate::{
    events::{ReadRequest, Requester, SavedAnswer, SignedRows, WatchKey},
    schedule::Tenants,
    tenant::Query,
    tenant_id::TenantId,
};

/// A watch that has been accepted.
pub(crate) struct Watch {
    pub(crate) tenant: TenantId,
    pub(crate) queries: Arc<[QueryId]>,
    pub(crate) credit: isize,
    /// Whether it is known to have sent every event up to its tenant's cut.
    is_current: bool,
    /// Whether it is in its link's send queue, and in its list of unsettled watches.
    pub(super) is_scheduled: bool,
    pub(super) is_listed: bool,
    /// The cut of its pending read.
    pub(crate) read_cut: Option<Cut>,
    /// Since when it has held more than a piece of rows in memory.
    pub(crate) holds_since: Option<Instant>,
    /// When its reader last took some of those.
    pub(super) taken_at: Option<Instant>,
    /// The subscriber has the answers at this cut.
    cut: Cut,
    next_diffs: NextDiffs,
    /// Whether those have to be looked up in the history, which may take a read of the disk for each query.
    is_stale: bool,
    /// Whether its queries had any gaps when it last looked for an event.
    pub(super) has_gaps: bool,
    /// The first cut of the last gap of which it has told, and the query whose failure it has named.
    told_gap: Option<(Cut, Option<usize>)>,
    pub(super) progress: Duration,
    min_piece_bytes: usize,
    pub(crate) start: Start,
    state: State,
    /// Only if its gateway takes no chunks.
    expander: Option<Expander>,
    /// With whether it has been cut short for the failure of a query.
    span: Option<Box<(Span, bool)>>,
    partial: Option<Box<PartialState>>,
    /// What it reads, unless that is the latest answers as a task has them.
    wanted: Option<Box<Wanted>>,
}

enum State {
    /// It waits for the rows of an event of this kind.
    Reading(PieceKind),
    /// It is sending such an event.
    Sending { kind: PieceKind, cut: Cut, runs: VecDeque<RowRun>, held: Vec<Arc<Changes>> },
    /// It waits for its tenant to reach the cut that is to be checked.
    Checking(Cut),
    /// It is between events.
    Following,
    /// It is sending a diff, and goes on at this offset.
    SendingDiff(DiffOffset),
    /// Its next diff is held. Until it has said so, these are its ends and the number of its rows.
    Held(Option<(CutRange, u64)>),
}

/// The next event that a watch has after its cut, as far as its tenant has come.
#[derive(Clone, Copy)]
enum NextEvent {
    Diff(Cut),
    /// The end of a gap.
    Merged(Cut),
    /// A diff at which or before which some tenant is behind, or a change of who is.
    Partial(Cut),
}

impl NextEvent {
    fn cut(self) -> Cut {
        let (NextEvent::Diff(cut) | NextEvent::Merged(cut) | NextEvent::Partial(cut)) = self;
        cut
    }
}

/// A position within the first of a watch's next diffs.
#[derive(Clone, Copy)]
struct DiffOffset {
    /// An entry of that query's history, and how much of it has been sent.
    id: EntryId,
    offset: usize,
    /// The sign of the entry, if it continues a list that an earlier entry began.
    sign: Option<Sign>,
}

impl DiffOffset {
    fn start(cut: Cut) -> DiffOffset {
        DiffOffset { id: EntryId::start(cut), offset: 0, sign: None }
    }
}

/// What to do about a subscription.
pub(crate) enum Admission {
    /// Serve it, starting with the result of this read if there is one.
    Accept(Box<Watch>, Option<(Cut, ReadRequest)>),
    Reject(EndReason),
    /// Send this event, if any, and end it: a span without queries has been served up to this cut.
    Serve(Option<Piece>, Cut),
    /// Validate it again after the registry's next cut.
    Defer,
    /// The same, and have this saved answer fetched meanwhile.
    Fetch(SavedAnswer),
}

/// What a watch sends next.
pub(crate) enum Next {
    Piece(Piece),
    /// Nothing, until its queries change, its read completes or it gets credit.
    Nothing,
    /// Nothing, until its tenant has reached this cut.
    AwaitCut(Cut),
    /// A change up to this cut, once it has been read.
    Read(Cut, ReadRequest),
    /// That this diff is held, for so many rows.
    Held(CutRange, u64),
    /// Who is behind.
    Behind(Box<BehindFrom>),
    /// Nothing, as its read waits for a gap to end.
    Suspended,
    /// Nothing in this turn.
    Again,
    Ended(EndReason),
    /// It has sent the one answer that was asked for.
    Over,
}

impl Watch {
    /// Validates a subscription of this epoch, once the registry has been read as far as the gateway knew it.
    pub(crate) fn validate(subscription: &Subscription, start: Cut, tenants: &mut Tenants) -> io::Result<Admission> {
        let mut span = subscription.span.as_deref().cloned().unwrap_or_default();
        if subscription.queries.is_empty() {
            return Ok(span::without_queries(subscription, span, tenants));
        }
        let Some(tenant) = tenants.find(&subscription.tenant) else {
            return Ok(Admission::Reject(EndReason::Deleted(0)));
        };
        let reached = tenants.cut_of(tenant, &subscription.queries);
        let takes_ended = subscription.span.is_some() || matches!(subscription.start, Start::Check(_));
        let queries = match live(tenants, tenant, &subscription.queries, takes_ended) {
            Ok(queries) => queries,
            Err(end_reason) => return Ok(Admission::Reject(end_reason)),
        };
        let is_cut_short = match span::end_at_failure(&mut span, subscription, &queries) {
            Ok(is_cut_short) => is_cut_short,
            Err(end_reason) => return Ok(Admission::Reject(end_reason)),
        };
        let mut watch = Box::new(Watch {
            tenant,
            queries: subscription.queries.as_slice().into(),
            credit: subscription.credit,
            is_current: false,
            is_scheduled: false,
            is_listed: false,
            read_cut: None,
            holds_since: None,
            taken_at: None,
            cut: Cut(0),
            next_diffs: NextDiffs::new(queries.len()),
            is_stale: true,
            has_gaps: false,
            told_gap: None,
            progress: subscription.progress,
            min_piece_bytes: subscription.min_piece_bytes,
            start: subscription.start,
            state: State::Reading(PieceKind::Snapshot),
            expander: (!subscription.takes_chunks).then(Expander::default),
            span: subscription.span.as_ref().map(|_| Box::new((span.clone(), is_cut_short))),
            partial: None,
            wanted: None,
        });
        let kept = &subscription.queries[..queries.len() - span.added];
        if let Err(admission) = watch.make_partial(subscription, kept, tenants) {
            return Ok(admission);
        }
        let since = queries.iter().map(|query| query.since).max().unwrap_or_default();
        let mut first = since.max(subscription.not_before).max(span.first.unwrap_or_default());
        if subscription.span.is_none()
            && matches!(subscription.start, Start::Snapshot | Start::Answer | Start::StaleAnswer)
        {
            // Its client may know that a query has come back, which no cut before that shows.
            let verdicts = &tenants.get(tenant).expect("just found").verdicts;
            first = subscription.queries.iter().map(|&query| verdicts.last_bound(query)).fold(first, Cut::max);
        }
        // A first read waits out any gap. Only at the span's end is it known whether that outlasts the span.
        let may_read = span.until.is_none_or(|until| until <= reached.next());
        let (from, is_cursor) =
            if let Start::After(cursor) = subscription.start { (cursor, true) } else { (reached.max(first), false) };
        // A subscriber at such a cut has rows that no diff leads on from, or may have applied later diffs that are not sent
        // again. So no new one is left there.
        for (last, correction) in tenants.backlog.changes_of_meaning() {
            if let Some(last) = last.filter(|&last| from <= last)
                && let Some(query) = queries
                    .iter()
                    .position(|it| it.is_reinterpreted(&tenants.catalog, correction, subscription.epoch, [from, last]))
            {
                match last {
                    Cut(u64::MAX) => return Ok(Admission::Defer),
                    _ if is_cursor => return Ok(Admission::Reject(EndReason::Reinterpreted(query))),
                    _ => first = last.next(),
                }
            }
        }
        let ids = watch.queries.clone();
        let cursor = match subscription.start {
            Start::After(cursor) => cursor,
            Start::Snapshot | Start::SnapshotAt(_) if !may_read => return Ok(Admission::Defer),
            Start::SnapshotAt(cut) => {
                let cut = cut.max(subscription.not_before).max(span.first.unwrap_or_default());
                // The history leads on from `first`, so the answers at an earlier cut are saved ones, or have to be recomputed.
                let exact = Some(cut);
                watch.want(PieceKind::Snapshot, Wanted { first: first.max(cut), exact, ..Wanted::default() });
                return Ok(Admission::Accept(watch, None));
            }
            Start::Snapshot | Start::Answer | Start::StaleAnswer if span.until.is_some() || watch.partial.is_some() => {
                watch.want(PieceKind::Snapshot, Wanted { first, is_latest: span.until.is_none(), ..Wanted::default() });
                return Ok(Admission::Accept(watch, None));
            }
            Start::Snapshot | Start::Answer | Start::StaleAnswer => {
                let request = match subscription.read.as_deref() {
                    Some(read) => ReadRequest::Page(ids, read.clone().into()),
                    None => ReadRequest::Latest(ids),
                };
                return Ok(Admission::Accept(watch, Some((first, request))));
            }
            Start::Check(cut) => {
                watch.state = State::Checking(cut);
                // A read would wait for whatever the tenant is busy with.
                let read = (reached < cut.max(tenants.history.start)).then_some((cut, ReadRequest::Progress(ids)));
                return Ok(Admission::Accept(watch, read));
            }
        };
        // The client has no answers of those that are added.
        let queries = &queries[..kept.len()];
        // A query that is there from the start may be much older.
        if let Some(younger) = queries.iter().position(|query| query.first_cut > cursor.max(start)) {
            return Ok(Admission::Reject(EndReason::Younger(younger)));
        }
        watch.cut = cursor;
        watch.state = State::Following;
        if watch.is_in_gap(kept, tenants) {
            return Ok(Admission::Reject(EndReason::Gone));
        }
        let is_kept = |next: NextEvent| next.cut() >= subscription.not_before;
        if span.first.is_none() && cursor >= since && watch.next_event(tenants)?.is_none_or(is_kept) {
            let may_yet_differ = cursor.max(reached).next() < subscription.not_before;
            return Ok(if may_yet_differ { Admission::Defer } else { Admission::Accept(watch, None) });
        }
        if !may_read {
            return Ok(Admission::Defer);
        }
        Ok(match watch.plan_first_change(subscription, span, first, tenants) {
            Poll::Ready(Ok(())) => Admission::Accept(watch, None),
            Poll::Ready(Err(end_reason)) => Admission::Reject(end_reason),
            Poll::Pending => Admission::Defer,
        })
    }

    /// Requests a read, in place of any earlier one.
    pub(crate) fn request_read(&mut self, key: WatchKey, cut: Cut, request: ReadRequest, tenants: &mut Tenants) {
        if let Some(earlier) = self.read_cut.replace(cut) {
            tenants.cancel_read(self.tenant, earlier, Requester::Watch(key));
        }
        tenants.request_read(self.tenant, cut, Requester::Watch(key), request);
    }

    /// Takes the result of its read. A merged diff is sent even if it is empty: silence would mean that nothing had
    /// changed.
    pub(crate) fn receive(&mut self, cut: Cut, parts: Vec<SignedRows>) {
        let State::Reading(kind) = self.state else { panic!("rows for a watch that requested none") };
        let kind = if kind == PieceKind::Diff && cut > self.cut.next() { PieceKind::Merged } else { kind };
        let is_void = self.wanted.take().is_some_and(|wanted| wanted.may_be_void) && parts.is_empty();
        let Some(kind) = self.settle(kind, is_void) else {
            (self.state, self.cut) = (State::Following, cut);
            return self.pass_read();
        };
        let diff = CutRange { after: self.cut, through: cut };
        if let Some(limit) = self.row_limit(kind, diff)
            && let rows = parts.iter().map(|part| part.rows.len() as u64).sum()
            && limit < rows
        {
            self.state = State::Held(Some((diff, rows)));
            return;
        }
        let run = |SignedRows { query, sign, rows }: &SignedRows| RowRun {
            query: *query,
            sign: *sign,
            bytes: rows.bytes().clone(),
        };
        let runs = parts.iter().map(run).collect();
        let held = parts.into_iter().map(|part| part.rows).collect();
        self.state = State::Sending { kind, cut, runs, held };
        self.pass_read();
    }

    /// It goes on from the cut of its read.
    fn pass_read(&mut self) {
        self.move_behind();
        self.next_diffs = NextDiffs::new(self.queries.len());
        self.invalidate();
    }

    /// The rows that it keeps in memory.
    pub(crate) fn held(&self) -> &[Arc<Changes>] {
        if let State::Sending { held, .. } = &self.state { held } else { &[] }
    }

    /// The cut after which it has yet to send the diffs, unless there are none to send.
    pub(crate) fn needs_diffs_after(&self) -> Option<Cut> {
        let cut = if let State::Sending { cut, .. } = self.state { cut } else { self.cut };
        let cut = self.furthest_behind().unwrap_or(cut);
        (matches!(self.start, Start::Snapshot | Start::SnapshotAt(_) | Start::After(_)) && !self.is_settled())
            .then_some(cut)
    }

    /// Whether it has sent all that the history has for it.
    pub(super) fn is_settled(&self) -> bool {
        self.is_current && self.next_diffs.first().is_none() && !self.has_untold()
    }

    /// One of its queries has a diff. A tenant and its fork may both say so.
    pub(super) fn note_diff(&mut self, diff: NextDiff) {
        let begun = if let State::SendingDiff(at) = self.state { at.id.cut } else { self.cut };
        if !self.is_stale && diff.cut > begun {
            self.next_diffs.push(diff);
        }
        self.is_current = false;
    }

    /// The history of one of its queries has changed by more than a diff.
    pub(super) fn invalidate(&mut self) {
        (self.is_stale, self.is_current) = (true, false);
    }

    /// Its cut for a watermark.
    pub(super) fn sent_through(&self, tenants: &mut Tenants) -> Cut {
        if !self.is_current || self.has_untold() {
            return Cut(0);
        }
        let reached = tenants.cut_of(self.tenant, &self.queries);
        let reached = self.next_diffs.cut().map_or(reached, |next| reached.min(next.previous()));
        self.gaps(tenants).last_outside(reached)
    }

    /// How many of its queries it has to look at to find its next event.
    pub(super) fn effort(&self) -> usize {
        let looks = matches!(self.state, State::Following | State::SendingDiff(_));
        if looks && (self.is_stale || self.has_gaps) || self.wanted.is_some() && self.read_cut.is_none() {
            self.queries.len()
        } else {
            1
        }
    }

    /// Why it cannot go on, if one of its queries has ended.
    pub(crate) fn end_reason(&self, ended: QueryId, tenants: &Tenants) -> Option<EndReason> {
        match self.span {
            // Its gateway asks anew, for what is left of the span.
            Some(_) => tenants.get(self.tenant).and_then(|it| it.live(ended)).is_none().then_some(EndReason::Stalled),
            None => live(tenants, self.tenant, &self.queries, false).err(),
        }
    }

    /// Whether its queries have gaps, and it has no event left to send.
    pub(super) fn may_be_suspended(&self) -> bool {
        self.has_gaps && self.is_current && matches!(self.state, State::Following)
    }

    /// The first cut of its open gap and why it waits, once for each. Only the registry's word counts for a query's failure.
    pub(super) fn take_open_gap(&mut self, tenants: &Tenants) -> Option<(Cut, Option<(usize, Obstacle)>)> {
        let (since, tenant) = (self.gaps(tenants).open_since()?, tenants.get(self.tenant)?);
        let judged = self.queries.iter().enumerate().filter(|&(_, &id)| tenant.verdicts.is_in_gap(id, tenant.cut));
        let mut failures = judged.map(|(index, &id)| Some((index, tenant.verdicts.logged_failure(id)?))).peekable();
        let failure = match failures.peek() {
            Some(_) => Some(failures.flatten().next().filter(|_| self.span.is_some())?),
            None => None,
        };
        let told = (since, failure.map(|(index, _)| index));
        (self.told_gap.replace(told) != Some(told)).then(|| match failure {
            Some((index, reason)) => (since, Some((index, Obstacle::Failed(reason.to_owned())))),
            None => (since, self.obstacle(since, tenants).map(|(index, why)| (index, Obstacle::NotPartial(why)))),
        })
    }

    /// The next thing to send, as far as its credit allows.
    pub(crate) fn next(&mut self, tenants: &mut Tenants) -> io::Result<Next> {
        if let Some(untold) = self.take_untold() {
            return Ok(Next::Behind(untold));
        }
        if self.span.is_some()
            && let Some(next) = self.next_of_span(tenants)?
        {
            return Ok(next);
        }
        let room = (self.credit.max(0) as usize).clamp(self.min_piece_bytes, PIECE_BYTES);
        let piece = match self.state {
            State::Following if matches!(self.start, Start::Answer | Start::StaleAnswer) => return Ok(Next::Over),
            State::Reading(_) | State::Checking(_) if self.read_cut.is_some() => return Ok(Next::Nothing),
            State::Reading(_) => return self.read_change(tenants),
            // The fork that had come there has been dropped.
            State::Checking(cut) if tenants.cut_of(self.tenant, &self.queries) < cut => {
                return Ok(Next::AwaitCut(cut));
            }
            State::Checking(cut) if self.gaps(tenants).contains(cut) => return Ok(Next::Ended(EndReason::InGap)),
            State::Checking(_) => return Ok(Next::Ended(EndReason::Checked)),
            State::Held(ref mut untold) => {
                return Ok(untold.take().map_or(Next::Nothing, |(diff, rows)| Next::Held(diff, rows)));
            }
            _ if self.credit <= 0 => return Ok(Next::Nothing),
            State::Sending { kind, cut, ref mut runs, .. } => Piece {
                cut,
                revision: tenants.revisions.id_at(cut),
                kind,
                runs: split_front(runs, room, &mut self.expander),
                last: runs.is_empty(),
            },
            State::Following if self.is_lost(tenants) => {
                return Ok(Next::Ended(EndReason::Gone));
            }
            State::Following => match self.next_event(tenants)? {
                Some(NextEvent::Diff(cut)) => match self.read_diff(DiffOffset::start(cut), room, tenants)? {
                    Some(piece) => piece,
                    None => return Ok(Next::Ended(EndReason::Gone)),
                },
                Some(NextEvent::Merged(cut)) => {
                    self.advance_to_before(cut, tenants);
                    self.want(PieceKind::Merged, Wanted { first: cut, kept: self.queries.len(), ..Wanted::default() });
                    return self.read_change(tenants);
                }
                Some(NextEvent::Partial(cut)) => {
                    self.cut = cut.previous();
                    self.want(
                        PieceKind::Diff,
                        Wanted { first: cut, kept: self.queries.len(), may_be_void: true, ..Wanted::default() },
                    );
                    return self.read_change(tenants);
                }
                None => {
                    let reached = tenants.foremost(self.tenant, &self.queries).cut;
                    let ahead = self.next_diffs.cut().filter(|&cut| cut > reached && self.read_cut != Some(cut));
                    return Ok(ahead.map_or(Next::Nothing, Next::AwaitCut));
                }
            },
            State::SendingDiff(_) if self.has_lost_diffs(tenants) => return Ok(Next::Ended(EndReason::Stalled)),
            State::SendingDiff(offset) => match self.read_diff(offset, room, tenants)? {
                Some(piece) => piece,
                None => return Ok(Next::Ended(EndReason::Stalled)),
            },
        };
        self.credit -= piece.weight() as isize;
        if piece.last {
            self.cut = piece.cut;
            self.state = State::Following;
            self.is_current =
                !self.is_stale && !self.has_gaps && self.until().is_none() && self.next_diffs.first().is_none();
        }
        Ok(Next::Piece(piece))
    }

    /// Its next event is of this cut. That then has the same beginning in every watch, wherever their last events were.
    fn advance_to_before(&mut self, cut: Cut, tenants: &Tenants) {
        let gaps = self.gaps(tenants);
        self.cut = gaps.last_outside(cut.previous()).max(self.cut);
    }

    /// Whether anything that it has not sent has been dropped. The loss of one of its next diffs shows when that is read.
    fn has_lost_diffs(&self, tenants: &Tenants) -> bool {
        (self.is_stale || self.has_gaps) && {
            let tenant = tenants.get(self.tenant).expect("a watch ends with its queries");
            self.queries.iter().any(|query| tenant.queries[query].since > self.cut)
        }
    }

    /// Whether no diffs lead on from its cut.
    fn is_lost(&self, tenants: &Tenants) -> bool {
        self.has_lost_diffs(tenants) || self.is_in_gap(&self.queries, tenants)
    }

    /// The cuts at which it has no event.
    fn gaps(&self, tenants: &Tenants) -> Gaps {
        match (&self.partial, &self.state) {
            (Some(partial), State::Reading(PieceKind::Diff | PieceKind::Merged)) => {
                self.past(tenants).gaps_after((self.cut, &partial.behind))
            }
            _ => self.stream_gaps(tenants).all,
        }
    }

    /// Those, and the cuts at which each tenant is behind.
    fn stream_gaps(&self, tenants: &Tenants) -> StreamGaps {
        if self.partial.is_some() {
            return self.past(tenants).gaps();
        }
        let all = tenants.foremost(self.tenant, &self.queries).suspensions.gaps_of(&self.queries);
        StreamGaps { all, ..StreamGaps::default() }
    }

    /// Whether its cut has turned out to be within a gap. Only an evaluator that missed the gap can have served that.
    fn is_in_gap(&self, queries: &[QueryId], tenants: &Tenants) -> bool {
        let foremost = tenants.foremost(self.tenant, queries);
        let is_within = match &self.partial {
            Some(partial) => tenants.past(self.tenant, queries).is_in_gap(self.cut, &partial.behind),
            None => foremost.suspensions.gaps_of(queries).contains(self.cut),
        };
        is_within && self.cut <= foremost.cut
    }

    fn next_event(&mut self, tenants: &Tenants) -> io::Result<Option<NextEvent>> {
        if std::mem::take(&mut self.is_stale) {
            for (index, &query) in (0..).zip(self.queries.iter()) {
                if !self.next_diffs.contains(index)
                    && let Some(cut) = tenants.history.diffs.next_cut(query, self.cut.next())?
                {
                    self.next_diffs.push(NextDiff { cut, index, query });
                }
            }
        }
        // A fork may have taken some of its queries further than the others.
        let foremost = tenants.foremost(self.tenant, &self.queries);
        let gaps = self.stream_gaps(tenants);
        let bounds = gaps.tenants.values().filter_map(|gaps| gaps.next_bound(self.cut));
        let next = bounds.chain(self.next_diffs.cut()).min().filter(|&cut| cut <= foremost.cut);
        let is_partial = |cut| self.furthest_behind().is_some() || !gaps.tenants_at(cut).is_empty();
        let event = match gaps.all.first_within(self.cut.next()).filter(|&gap| next.is_none_or(|diff| diff >= gap)) {
            Some(gap) => gaps.all.first_outside(gap).map(NextEvent::Merged),
            None => next.map(|cut| if is_partial(cut) { NextEvent::Partial(cut) } else { NextEvent::Diff(cut) }),
        };
        (self.has_gaps, self.is_current) = (!gaps.is_empty(), event.is_none());
        Ok(event)
    }

    /// One piece of a diff, from an offset on; `None` if some of that has been dropped.
    fn read_diff(&mut self, mut at: DiffOffset, mut room: usize, tenants: &Tenants) -> io::Result<Option<Piece>> {
        let (cut, mut runs) = (at.id.cut, Vec::new());
        tenants.history.diffs.prefetch(self.next_diffs.others_at(cut));
        // A piece ends only before an entry that is there.
        let mut was_there = true;
        while let Some(NextDiff { index, query, .. }) = self.next_diffs.first().filter(|next| next.cut == cut) {
            let entry = match tenants.history.diffs.next(query, at.id)? {
                Some(entry) if entry.id == at.id => entry,
                _ if was_there => return Ok(None),
                later => {
                    self.next_diffs.advance(later.map(|entry| entry.id.cut));
                    (at, was_there) = (DiffOffset::start(cut), true);
                    continue;
                }
            };
            if room == 0 {
                break;
            }
            let (length, mut rest) = (entry.bytes.len(), entry.bytes);
            let (sign, sign_end) = match length - usize::from(entry.deleted_bytes) {
                deletes if at.offset >= deletes => (Sign::Delete, length),
                deletes => (at.sign.unwrap_or_else(|| packed::first_sign(&rest)), deletes),
            };
            rest.truncate(sign_end);
            rest.advance(at.offset);
            let (bytes, end) = (take(&mut rest, room, &mut self.expander), sign_end - rest.len());
            room = room.saturating_sub(runs.push_mut(RowRun { query: index as usize, sign, bytes }).weight());
            if end < length {
                (at.offset, was_there) = (end, true);
                if end < sign_end {
                    break;
                }
                continue;
            }
            at = DiffOffset { id: at.id.next(), offset: 0, sign: entry.is_continued.then_some(sign) };
            was_there = false;
        }
        self.state = State::SendingDiff(at);
        let last = self.next_diffs.cut().is_none_or(|next| next > cut);
        if last {
            cutwater_stream::trace::diff_sent(cut);
        }
        Ok(Some(Piece { cut, revision: tenants.revisions.id_at(cut), kind: PieceKind::Diff, runs, last }))
    }
}

fn live<'a>(
    tenants: &'a Tenants,
    tenant: TenantId,
    queries: &[QueryId],
    takes_ended: bool,
) -> Result<Vec<&'a Query>, EndReason> {
    let find = |(index, &query)| match tenants.query(tenant, query).filter(|it| takes_ended || !it.is_deleted) {
        None => Err(EndReason::Deleted(index)),
        Some(Query { failure: Some(reason), .. }) if !takes_ended => Err(EndReason::Failed(index, reason.clone())),
        Some(found) => match tenants.get(tenant).and_then(|tenant| tenant.verdicts.failure(query)) {
            Some(reason) if !takes_ended => Err(EndReason::Failed(index, reason.to_owned())),
            _ => Ok(found),
        },
    };
    queries.iter().enumerate().map(find).collect()
}

/// Takes one piece's worth off the front.
fn split_front(runs: &mut VecDeque<RowRun>, mut room: usize, expander: &mut Option<Expander>) -> Vec<RowRun> {
    let mut front = Vec::new();
    while let Some(run) = runs.front_mut().filter(|_| room > 0) {
        let bytes = take(&mut run.bytes, room, expander);
        room = room.saturating_sub(front.push_mut(RowRun { bytes, ..*run }).weight());
        runs.pop_front_if(|run| run.bytes.is_empty());
    }
    front
}

/// Takes one run's worth off the front of some rows.
fn take(rows: &mut Bytes, room: usize, expander: &mut Option<Expander>) -> Bytes {
    match expander {
        Some(expander) => expander.take(rows, room),
        None => rows.split_to(room.min(rows.len())),
    }
}
