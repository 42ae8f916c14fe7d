//! One watch at its evaluator: whether it can be served, and its next piece.
//!
//! All that a watch keeps of the diffs is its place in the history, so a live subscriber, one that resumes and one that
//! is slow are served by the same code, from the same bytes. Only a snapshot or a merged diff is made for the occasion.

use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use cutwater_rows::Changes;
use cutwater_shell::Moment;
use cutwater_stream::{Cut, Position};

use super::{
    earliest,
    news::{Part, Recalled, Wish},
    spool::Mark,
    tenant::{Query, TenantId},
    tenants::Tenants,
};
use crate::watch::{Ending, Kind, PIECE_BYTES, Piece, Run, Start, Subscription};

/// A watch that has been accepted.
pub(super) struct Watcher {
    pub(super) tenant: TenantId,
    pub(super) queries: Arc<[Position]>,
    pub(super) credit: isize,
    /// Whether it is known to have sent every diff that the history holds.
    pub(super) is_current: bool,
    /// The subscriber has the answers at this cut.
    cut: Cut,
    not_before: Cut,
    progress: Duration,
    last_event: Moment,
    is_once: bool,
    state: State,
}

enum State {
    /// It waits for the rows of an event of this kind.
    Wishing(Kind),
    /// It is sending such an event.
    Recalled { kind: Kind, cut: Cut, runs: VecDeque<Run>, held: Vec<Arc<Changes>> },
    /// It is between events.
    Following,
    /// It is sending a diff, and goes on at this query and this place in its history.
    Diff { query: usize, mark: Mark },
}

/// What to do about a subscription.
pub(super) enum Verdict {
    /// Serve it, with what comes of this wish if there is one.
    Accept(Watcher, Option<(Cut, Wish)>),
    Refuse(Ending),
    /// Judge it again after the registry's next cut.
    Later,
}

/// What a watch has to say next.
pub(super) enum Next {
    Piece(Piece),
    /// Nothing, until its queries change, its wish comes true or it gets credit.
    Nothing,
    /// Progress, but not before this time.
    ProgressAt(Moment),
    /// Progress, once its tenant has reached this cut.
    ProgressFrom(Cut),
    Ended(Ending),
    /// It has sent the one answer that was asked for.
    Over,
}

impl Watcher {
    /// Judges a subscription of this epoch, once the registry has been read as far as the gateway knew it.
    pub(super) fn judge(wanted: &Subscription, start: Cut, now: Moment, tenants: &mut Tenants) -> io::Result<Verdict> {
        let Some(tenant) = tenants.find(&wanted.tenant) else { return Ok(Verdict::Refuse(Ending::Deleted(0))) };
        let reached = tenants.cut(tenant);
        let queries = match live(tenants, tenant, &wanted.queries) {
            Ok(queries) => queries,
            Err(ending) => return Ok(Verdict::Refuse(ending)),
        };
        let mut watcher = Watcher {
            tenant,
            queries: wanted.queries.as_slice().into(),
            credit: wanted.credit as isize,
            is_current: false,
            cut: Cut(0),
            not_before: wanted.not_before,
            progress: wanted.progress,
            last_event: now,
            is_once: wanted.start == Start::Answer,
            state: State::Wishing(Kind::Snapshot),
        };
        let since = queries.iter().map(|query| query.since).max().unwrap_or_default();
        let first = since.max(wanted.not_before);
        let ids = watcher.queries.clone();
        let Start::After(cursor) = wanted.start else {
            return Ok(Verdict::Accept(watcher, Some((first, Wish::Latest(ids)))));
        };
        // A query that is there from the start may be much older.
        if let Some(younger) = queries.iter().position(|query| query.registered > cursor.max(start)) {
            return Ok(Verdict::Refuse(Ending::Younger(younger)));
        }
        watcher.cut = cursor;
        watcher.state = State::Following;
        if cursor >= since && watcher.next_diff(tenants)?.is_none_or(|diff| diff >= wanted.not_before) {
            let may_yet_differ = cursor.max(reached).next() < wanted.not_before;
            return Ok(if may_yet_differ { Verdict::Later } else { Verdict::Accept(watcher, None) });
        }
        if queries.iter().any(|query| query.acked != Some(cursor)) {
            return Ok(Verdict::Refuse(Ending::Gone));
        }
        // The floor has passed the cursor, so the answers have been saved, though perhaps at a cut that is yet to come.
        let Some(saved) = queries.iter().map(|query| query.saved.clone()).collect() else { return Ok(Verdict::Later) };
        watcher.state = State::Wishing(Kind::Merged);
        Ok(Verdict::Accept(watcher, Some((first, Wish::Past(ids, saved)))))
    }

    /// Its wish has come true.
    /// A merged diff is sent even if all cancels out: silence would say that nothing had changed.
    pub(super) fn receive(&mut self, Recalled { cut, parts, .. }: Recalled) {
        let State::Wishing(kind) = self.state else { panic!("rows for a watch that wished for none") };
        let run = |Part { query, sign, rows }: &Part| Run { query: *query, sign: *sign, rows: Changes::clone(rows) };
        let runs = parts.iter().map(run).collect();
        let held = parts.into_iter().map(|part| part.rows).collect();
        self.state = State::Recalled { kind, cut, runs, held };
    }

    /// The rows that stay in memory for its sake.
    pub(super) fn held(&self) -> &[Arc<Changes>] {
        if let State::Recalled { held, .. } = &self.state { held } else { &[] }
    }

    /// Why it cannot go on, if one of its queries has ended.
    pub(super) fn ending(&self, tenants: &Tenants) -> Option<Ending> {
        live(tenants, self.tenant, &self.queries).err()
    }

    /// Goes on, as far as its credit allows.
    pub(super) fn next(&mut self, now: Moment, tenants: &mut Tenants) -> io::Result<Next> {
        let piece = match self.state {
            State::Following if self.is_once => return Ok(Next::Over),
            State::Wishing(_) => return Ok(Next::Nothing),
            _ if self.credit <= 0 => return Ok(Next::Nothing),
            State::Recalled { kind, cut, ref mut runs, .. } => {
                Piece { cut, kind, runs: split_front(runs), last: runs.is_empty() }
            }
            State::Following if self.is_current && now < self.last_event + self.progress => {
                return Ok(Next::ProgressAt(self.last_event + self.progress));
            }
            State::Following if self.is_current => {
                let cut = tenants.cut(self.tenant);
                let needed = self.cut.next().max(self.not_before);
                if cut < needed {
                    return Ok(Next::ProgressFrom(needed));
                }
                Piece { cut, kind: Kind::Progress, runs: Vec::new(), last: true }
            }
            State::Following if self.is_outrun(tenants) => return Ok(Next::Ended(Ending::Gone)),
            State::Following => match self.next_diff(tenants)? {
                Some(cut) => self.read_diff(0, Mark::start(cut), tenants)?,
                None => {
                    self.is_current = true;
                    return self.next(now, tenants);
                }
            },
            State::Diff { .. } if self.is_outrun(tenants) => return Ok(Next::Ended(Ending::Stalled)),
            State::Diff { query, mark } => self.read_diff(query, mark, tenants)?,
        };
        self.credit -= piece.weight() as isize;
        if piece.last {
            self.cut = piece.cut;
            self.last_event = now;
            self.state = State::Following;
        }
        Ok(Next::Piece(piece))
    }

    /// Whether a diff that it has not sent has been dropped at the floor.
    fn is_outrun(&self, tenants: &Tenants) -> bool {
        let tenant = tenants.get(self.tenant).expect("a watch ends with its queries");
        self.queries.iter().any(|query| tenant.queries[query].since > self.cut)
    }

    fn next_diff(&self, tenants: &Tenants) -> io::Result<Option<Cut>> {
        let mut next = None;
        for &query in self.queries.iter() {
            next = earliest(next, tenants.history.next_cut(query, self.cut.next())?);
        }
        Ok(next)
    }

    /// One piece of the diff at a mark's cut, from that query and that mark on.
    fn read_diff(&mut self, mut query: usize, mut mark: Mark, tenants: &Tenants) -> io::Result<Piece> {
        let (cut, mut runs, mut size) = (mark.cut, Vec::new(), 0);
        while let Some(&id) = self.queries.get(query) {
            let Some((_, rows)) = tenants.history.next(id, mark)?.filter(|(found, _)| found.cut == cut) else {
                query += 1;
                mark = Mark::start(cut);
                continue;
            };
            if size >= PIECE_BYTES {
                self.state = State::Diff { query, mark };
                break;
            }
            let (sign, _) = rows.iter().next().expect("no entry of the history is empty");
            size += rows.size();
            mark = mark.next();
            runs.push(Run { query, sign, rows });
        }
        Ok(Piece { cut, kind: Kind::Diff, runs, last: query == self.queries.len() })
    }
}

fn live<'a>(tenants: &'a Tenants, tenant: TenantId, queries: &[Position]) -> Result<Vec<&'a Query>, Ending> {
    let find = |(index, &query)| match tenants.query(tenant, query) {
        None => Err(Ending::Deleted(index)),
        Some(Query { failure: Some(reason), .. }) => Err(Ending::Failed(index, reason.clone())),
        Some(query) => Ok(query),
    };
    queries.iter().enumerate().map(find).collect()
}

/// Takes one piece's worth off the front.
fn split_front(runs: &mut VecDeque<Run>) -> Vec<Run> {
    let (mut front, mut size) = (Vec::new(), 0);
    while let Some(run) = runs.front_mut().filter(|_| size < PIECE_BYTES) {
        let rows = run.rows.split_front(PIECE_BYTES - size);
        size += rows.size();
        front.push(Run { rows, ..*run });
        runs.pop_front_if(|run| run.rows.is_empty());
    }
    front
}
