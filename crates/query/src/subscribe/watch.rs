//! One watch at its evaluator: whether it can be served, and its next piece.
//!
//! A watch keeps only its position in the history, like a Kafka consumer's offset. So a live subscriber, one that
//! resumes and one that is slow are served by the same code, from the same bytes. Only a snapshot or a merged diff is
//! computed on request. The history keeps what an open watch has yet to send, below the floor too, within the tenant's quota.
//!
//! Pieces are split from those bytes without regard to rows, so a long row costs a watch no more than as many short
//! ones.
//!
//! No event is of a cut at which one of its queries is in a gap. The first cut after a gap brings one merged diff, even
//! an empty one.

use std::{collections::VecDeque, io, sync::Arc, task::Poll, time::Duration};

use bytes::{Buf, Bytes};
use cutwater_protocol::{
    Cut, Gaps, QueryId,
    watch::{EndReason, PIECE_BYTES, Piece, PieceKind, RowRun, Start, Subscription},
};
use cutwater_rows::{Changes, Expander, Sign, packed};
use cutwater_runtime::Instant;

use crate::{
    events::{ReadRequest, ReadResult, Requester, SignedRows, WatchKey},
    schedule::Tenants,
    spool::SpoolEntryId,
    tenant::Query,
    tenant_id::TenantId,
};

/// Progress comes at most one part in so many of its interval late.
const PROGRESS_STEPS: u32 = 16;

/// A watch that has been accepted.
pub(crate) struct Watch {
    pub(crate) tenant: TenantId,
    pub(crate) queries: Arc<[QueryId]>,
    pub(crate) credit: isize,
    /// Whether it is known to have sent every diff that the history holds.
    pub(crate) is_current: bool,
    /// Whether it is in its link's send queue.
    pub(crate) is_scheduled: bool,
    /// When it is next scheduled to report progress.
    pub(crate) timer: Option<Instant>,
    /// The cut of its pending read.
    pub(crate) read_cut: Option<Cut>,
    /// Since when it has held more than a piece of rows in memory.
    pub(crate) holds_since: Option<Instant>,
    /// The subscriber has the answers at this cut.
    cut: Cut,
    /// For each query, the cut of its next diff, if that is after `cut`. To find one may take a read of the disk.
    next_diffs: Box<[Cut]>,
    not_before: Cut,
    progress: Duration,
    min_piece_bytes: usize,
    last_event: Instant,
    pub(crate) start: Start,
    state: State,
    /// Only if its gateway takes no chunks.
    expander: Option<Expander>,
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
}

/// The next event that a watch has after its cut, as far as its tenant has come.
#[derive(Clone, Copy)]
enum NextEvent {
    Diff(Cut),
    /// The end of a gap.
    Merged(Cut),
}

/// A position within a diff.
#[derive(Clone, Copy)]
struct DiffOffset {
    query: usize,
    /// An entry of that query's history, and how much of it has been sent.
    id: SpoolEntryId,
    offset: usize,
    /// The sign of the entry, if it continues a list that an earlier entry began.
    sign: Option<Sign>,
}

impl DiffOffset {
    fn start(query: usize, cut: Cut) -> DiffOffset {
        DiffOffset { query, id: SpoolEntryId::start(cut), offset: 0, sign: None }
    }
}

/// What to do about a subscription.
pub(crate) enum Admission {
    /// Serve it, starting with the result of this read if there is one.
    Accept(Box<Watch>, Option<(Cut, ReadRequest)>),
    Reject(EndReason),
    /// Validate it again after the registry's next cut.
    Defer,
}

/// What a watch sends next.
pub(crate) enum Next {
    Piece(Piece),
    /// Nothing, until its queries change, its read completes or it gets credit.
    Nothing,
    /// Progress, but not before this time.
    ProgressAt(Instant),
    /// Progress, once its tenant has reached this cut.
    ProgressFrom(Cut),
    /// A merged diff at this cut, once it has been read.
    Read(Cut, ReadRequest),
    Ended(EndReason),
    /// It has sent the one answer that was asked for.
    Over,
}

impl Watch {
    /// Validates a subscription of this epoch, once the registry has been read as far as the gateway knew it.
    pub(crate) fn validate(
        subscription: &Subscription,
        start: Cut,
        now: Instant,
        tenants: &mut Tenants,
    ) -> io::Result<Admission> {
        let Some(tenant) = tenants.find(&subscription.tenant) else {
            return Ok(Admission::Reject(EndReason::Deleted(0)));
        };
        let reached = tenants.cut_of(tenant, &subscription.queries);
        let queries = match live(tenants, tenant, &subscription.queries) {
            Ok(queries) => queries,
            Err(end_reason) => return Ok(Admission::Reject(end_reason)),
        };
        let mut watch = Box::new(Watch {
            tenant,
            queries: subscription.queries.as_slice().into(),
            credit: subscription.credit as isize,
            is_current: false,
            is_scheduled: false,
            timer: None,
            read_cut: None,
            holds_since: None,
            cut: Cut(0),
            next_diffs: vec![Cut(0); queries.len()].into(),
            not_before: subscription.not_before,
            progress: subscription.progress,
            min_piece_bytes: subscription.min_piece_bytes,
            last_event: now,
            start: subscription.start,
            state: State::Reading(PieceKind::Snapshot),
            expander: (!subscription.takes_chunks).then(Expander::default),
        });
        let since = queries.iter().map(|query| query.since).max().unwrap_or_default();
        let mut first = since.max(subscription.not_before);
        let (from, is_cursor) =
            if let Start::After(cursor) = subscription.start { (cursor, true) } else { (reached.max(first), false) };
        // A subscriber at such a cut has rows that no diff leads on from. So no new one is left there.
        if let Some(last) = tenants.backlog.last_earlier.filter(|&last| from <= last)
            && let Some(query) = queries.iter().position(|it| it.is_reinterpreted(&tenants.revisions.at(from).network))
        {
            match last {
                Cut(u64::MAX) => return Ok(Admission::Defer),
                _ if is_cursor => return Ok(Admission::Reject(EndReason::Reinterpreted(query))),
                _ => first = last.next(),
            }
        }
        let ids = watch.queries.clone();
        let cursor = match subscription.start {
            Start::After(cursor) => cursor,
            Start::Snapshot | Start::Answer | Start::StaleAnswer => {
                return Ok(Admission::Accept(watch, Some((first, ReadRequest::Latest(ids)))));
            }
            Start::Check(cut) => {
                watch.state = State::Checking(cut);
                return Ok(Admission::Accept(watch, Some((cut, ReadRequest::Progress(ids)))));
            }
        };
        // A query that is there from the start may be much older.
        if let Some(younger) = queries.iter().position(|query| query.registered > cursor.max(start)) {
            return Ok(Admission::Reject(EndReason::Younger(younger)));
        }
        watch.cut = cursor;
        watch.state = State::Following;
        if watch.is_in_gap(tenants) {
            return Ok(Admission::Reject(EndReason::Gone));
        }
        let is_kept = |(NextEvent::Diff(cut) | NextEvent::Merged(cut))| cut >= subscription.not_before;
        if cursor >= since && watch.next_event(tenants)?.is_none_or(is_kept) {
            let may_yet_differ = cursor.max(reached).next() < subscription.not_before;
            return Ok(if may_yet_differ { Admission::Defer } else { Admission::Accept(watch, None) });
        }
        let is_trimmed = queries.iter().any(|query| cursor < query.trimmed);
        let has_rows = tenants.history.recomputed.has_rows(&subscription.tenant, cursor);
        let is_saved = queries.iter().all(|it| it.has_saved(cursor) || has_rows && it.unsaved() == Some(cursor));
        // A history that is at its quota loses more diffs every second, so its start would be gone before the client got there.
        let is_at_quota = queries.iter().any(|query| query.trimmed > tenants.history.floor);
        let first = if is_at_quota { first.max(reached) } else { first };
        let saved = match is_saved {
            true => tenants.saved(tenant, &ids, cursor).map_or(Poll::Pending, |saved| Poll::Ready(Some(saved))),
            false if is_trimmed && cursor >= tenants.history.floor => {
                tenants.history.recomputed.answers(tenant, &ids, cursor)
            }
            false => Poll::Ready(None),
        };
        let Poll::Ready(saved) = saved else { return Ok(Admission::Defer) };
        let Some(saved) = saved else {
            return Ok(Admission::Reject(if is_trimmed { EndReason::Trimmed } else { EndReason::Gone }));
        };
        watch.state = State::Reading(PieceKind::Merged);
        Ok(Admission::Accept(watch, Some((first, ReadRequest::AsOf(ids, saved)))))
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
    pub(crate) fn receive(&mut self, ReadResult { cut, parts, .. }: ReadResult) {
        let State::Reading(kind) = self.state else { panic!("rows for a watch that requested none") };
        let run = |SignedRows { query, sign, rows }: &SignedRows| RowRun {
            query: *query,
            sign: *sign,
            bytes: rows.bytes().clone(),
        };
        let runs = parts.iter().map(run).collect();
        let held = parts.into_iter().map(|part| part.rows).collect();
        self.state = State::Sending { kind, cut, runs, held };
    }

    /// The rows that it keeps in memory.
    pub(crate) fn held(&self) -> &[Arc<Changes>] {
        if let State::Sending { held, .. } = &self.state { held } else { &[] }
    }

    /// The cut after which it has yet to send the diffs, unless it sends none.
    pub(crate) fn needs_diffs_after(&self) -> Option<Cut> {
        let cut = if let State::Sending { cut, .. } = self.state { cut } else { self.cut };
        matches!(self.start, Start::Snapshot | Start::After(_)).then_some(cut)
    }

    /// Why it cannot go on, if one of its queries has ended.
    pub(crate) fn end_reason(&self, tenants: &Tenants) -> Option<EndReason> {
        live(tenants, self.tenant, &self.queries).err()
    }

    /// The next thing to send, as far as its credit allows.
    pub(crate) fn next(&mut self, now: Instant, tenants: &mut Tenants) -> io::Result<Next> {
        let room = (self.credit.max(0) as usize).clamp(self.min_piece_bytes, PIECE_BYTES);
        let piece = match self.state {
            State::Following if matches!(self.start, Start::Answer | Start::StaleAnswer) => return Ok(Next::Over),
            State::Reading(_) | State::Checking(_) if self.read_cut.is_some() => return Ok(Next::Nothing),
            // The diffs that were to be merged are gone.
            State::Reading(_) => return Ok(Next::Ended(EndReason::Gone)),
            // The fork that had come there has been dropped.
            State::Checking(cut) if tenants.cut_of(self.tenant, &self.queries) < cut => {
                return Ok(Next::ProgressFrom(cut));
            }
            State::Checking(cut) if self.gaps(tenants).contains(cut) => return Ok(Next::Ended(EndReason::InGap)),
            State::Checking(_) => return Ok(Next::Ended(EndReason::Checked)),
            _ if self.credit <= 0 => return Ok(Next::Nothing),
            State::Sending { kind, cut, ref mut runs, .. } => Piece {
                cut,
                revision: tenants.revisions.id_at(cut),
                kind,
                runs: split_front(runs, room, &mut self.expander),
                last: runs.is_empty(),
            },
            State::Following if self.is_current && now < self.last_event + self.progress => {
                return Ok(Next::ProgressAt(self.progress_due()));
            }
            State::Following if self.is_current => {
                let reached = tenants.cut_of(self.tenant, &self.queries);
                let gaps = self.gaps(tenants);
                let cut = gaps.last_outside(reached);
                let needed = self.cut.next().max(self.not_before);
                if cut < needed {
                    return Ok(if gaps.is_open() { Next::Nothing } else { Next::ProgressFrom(needed) });
                }
                Piece {
                    cut,
                    revision: tenants.revisions.id_at(cut),
                    kind: PieceKind::Progress,
                    runs: Vec::new(),
                    last: true,
                }
            }
            State::Following if self.has_lost_diffs(tenants) || self.is_in_gap(tenants) => {
                return Ok(Next::Ended(EndReason::Gone));
            }
            State::Following => match self.next_event(tenants)? {
                Some(NextEvent::Diff(cut)) => self.read_diff(DiffOffset::start(0, cut), room, tenants)?,
                Some(NextEvent::Merged(cut)) => {
                    self.state = State::Reading(PieceKind::Merged);
                    return Ok(Next::Read(cut, ReadRequest::Sum(self.queries.clone(), self.cut)));
                }
                None => {
                    self.is_current = true;
                    return self.next(now, tenants);
                }
            },
            State::SendingDiff(_) if self.has_lost_diffs(tenants) => return Ok(Next::Ended(EndReason::Stalled)),
            State::SendingDiff(offset) => self.read_diff(offset, room, tenants)?,
        };
        self.credit -= piece.weight() as isize;
        if piece.last {
            self.cut = piece.cut;
            self.last_event = now;
            self.state = State::Following;
        }
        Ok(Next::Piece(piece))
    }

    /// Whether a diff that it has not sent has been dropped.
    fn has_lost_diffs(&self, tenants: &Tenants) -> bool {
        let tenant = tenants.get(self.tenant).expect("a watch ends with its queries");
        self.queries.iter().any(|query| tenant.queries[query].since > self.cut)
    }

    fn gaps(&self, tenants: &Tenants) -> Gaps {
        tenants.foremost(self.tenant, &self.queries).suspensions.gaps_of(&self.queries)
    }

    /// Whether its cut has turned out to be within a gap. Only an evaluator that missed the gap can have served that.
    fn is_in_gap(&self, tenants: &Tenants) -> bool {
        self.gaps(tenants).contains(self.cut) && self.cut <= tenants.foremost(self.tenant, &self.queries).cut
    }

    /// The timers of all watches end on the same few steps, so that their progress shares packets.
    fn progress_due(&self) -> Instant {
        let step = (self.progress / PROGRESS_STEPS).as_nanos().max(1);
        let due = (self.last_event + self.progress - Instant::START).as_nanos();
        Instant::START + Duration::from_nanos(due.next_multiple_of(step).try_into().unwrap_or(u64::MAX))
    }

    fn next_event(&mut self, tenants: &Tenants) -> io::Result<Option<NextEvent>> {
        for (&query, next) in self.queries.iter().zip(&mut self.next_diffs).filter(|(_, next)| **next <= self.cut) {
            *next = tenants.history.diffs.next_cut(query, self.cut.next())?.unwrap_or_default();
        }
        // A fork may have taken some of its queries further than the others.
        let reached = tenants.foremost(self.tenant, &self.queries).cut;
        let next = self.next_diffs.iter().copied().filter(|&next| self.cut < next && next <= reached).min();
        let gaps = self.gaps(tenants);
        Ok(match gaps.first_within(self.cut.next()).filter(|&gap| next.is_none_or(|diff| diff >= gap)) {
            Some(gap) => gaps.first_outside(gap).map(NextEvent::Merged),
            None => next.map(NextEvent::Diff),
        })
    }

    /// One piece of a diff, from an offset on.
    fn read_diff(&mut self, mut at: DiffOffset, mut room: usize, tenants: &Tenants) -> io::Result<Piece> {
        let (cut, mut runs) = (at.id.cut, Vec::new());
        while let Some(&id) = self.queries.get(at.query) {
            let entry = if self.next_diffs[at.query] == cut { tenants.history.diffs.next(id, at.id)? } else { None };
            let Some(entry) = entry.filter(|entry| entry.id.cut == cut) else {
                at = DiffOffset::start(at.query + 1, cut);
                continue;
            };
            if room == 0 {
                break;
            }
            let sign = at.sign.unwrap_or_else(|| packed::first_sign(&entry.bytes));
            let (length, mut rest) = (entry.bytes.len(), entry.bytes);
            rest.advance(at.offset);
            let (bytes, end) = (take(&mut rest, room, &mut self.expander), length - rest.len());
            room = room.saturating_sub(runs.push_mut(RowRun { query: at.query, sign, bytes }).weight());
            if end < length {
                at.offset = end;
                break;
            }
            at = DiffOffset { id: at.id.next(), offset: 0, sign: entry.is_continued.then_some(sign), ..at };
        }
        self.state = State::SendingDiff(at);
        Ok(Piece {
            cut,
            revision: tenants.revisions.id_at(cut),
            kind: PieceKind::Diff,
            runs,
            last: at.query == self.queries.len(),
        })
    }
}

fn live<'a>(tenants: &'a Tenants, tenant: TenantId, queries: &[QueryId]) -> Result<Vec<&'a Query>, EndReason> {
    let find = |(index, &query)| match tenants.query(tenant, query) {
        None => Err(EndReason::Deleted(index)),
        Some(Query { failure: Some(reason), .. }) => Err(EndReason::Failed(index, reason.clone())),
        Some(query) => Ok(query),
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
