//! How much of a tenant's history is kept, and which answers the registry must have before the rest goes.
//!
//! Diffs go when the floor passes them, unless an open watch has yet to send them or an answer has yet to be worked out from them.
//! Beyond the quota `history` the oldest go in any case, but only once the answers that outlast them have been saved.
//!
//! Those are the acknowledged answers, and the *gap answers*: those of all the tenant's queries at the last cut before a gap, where
//! subscribers wait. The evaluator holds the floor until the registry has the gap answers, or has refused them. Those of the
//! queries that are suspended go first, as every subscriber that waits has one of them, and the quota may not do for all. Each gap
//! has a quota of its own, but all share the logs' room. If an answer lacks that while the registry still has those of a gap that
//! is over, it is tried again once the floor has come and they are gone.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use cutwater_protocol::{Cut, Gaps, Marks, QueryId, SourcePositions};

use super::Tenant;
use crate::{
    earliest,
    events::{Reason, SavedAnswer, TenantEvent},
    history::History,
};

/// The answers of a gap that the floor has not reached are dropped once it has been over for so many times its length.
const GAP_ANSWER_LIFETIMES: u64 = 4;

/// A tenant's gap answers, each by its cut and its query.
#[derive(Default)]
pub(crate) struct GapAnswers {
    /// Those that the registry lacked at the last review, each with the first cut at which the query had it.
    pub(crate) due: BTreeMap<(Cut, QueryId), Cut>,
    /// Those that it has refused.
    pub(crate) refused: BTreeSet<(Cut, QueryId)>,
    /// The cuts at which it has refused one because the logs had no room.
    pub(crate) without_room: BTreeSet<Cut>,
    /// The cuts whose answers have had to share the logs with those of an earlier gap that is over.
    crowded: BTreeSet<Cut>,
    /// For the operator, the positions of their cuts.
    pub(crate) positions: BTreeMap<Cut, SourcePositions>,
    /// Whether it may have any.
    pub(crate) are_saved: bool,
}

impl GapAnswers {
    /// The first cut whose answers waited for room at the last review.
    pub(crate) fn first_without_room(&self) -> Option<Cut> {
        self.crowded.intersection(&self.without_room).next().copied()
    }

    /// Whether an answer at a cut was refused and is to be tried again. That happens once the cut `is_crowded` no more.
    fn awaits_room(&mut self, cut: Cut, is_crowded: bool) -> bool {
        if is_crowded {
            self.crowded.insert(cut);
        } else if self.crowded.remove(&cut) && self.without_room.remove(&cut) {
            self.refused.retain(|&(at, _)| at != cut);
        }
        is_crowded && self.without_room.contains(&cut)
    }
}

impl Tenant {
    /// Drops the history up to the floor. `unsent` has, by query, the earliest cut after which a watch needs the diffs.
    pub(crate) fn raise_floor(&mut self, unsent: &BTreeMap<QueryId, Cut>, history: &mut History) {
        // The diffs that a fork has made stay until the tenant has come to them.
        let floor = history.floor.min(self.cut);
        // A watch crosses the gaps of all its queries as one, so a short gap stays for as long as any that overlaps it.
        let floor = self.suspensions.all_gaps().last_outside(floor);
        self.drop_history(floor, unsent, history);
    }

    /// Drops all that the floor has passed. A watch that needed any of it resumes from saved answers, if there are some.
    pub(crate) fn make_room(&mut self, history: &mut History) {
        self.drop_history(history.floor.min(self.cut), &BTreeMap::new(), history);
    }

    fn drop_history(&mut self, floor: Cut, unsent: &BTreeMap<QueryId, Cut>, history: &mut History) {
        for (&id, query) in &mut self.queries {
            let through = unsent.get(&id).copied().into_iter().chain(query.savable()).fold(floor, Cut::min);
            // The end of a gap is a diff, even if it has no rows.
            let lost = history.diffs.drop_through(id, through).max(self.suspensions.forget_gaps(id, through));
            query.since = query.since.max(lost.unwrap_or_default());
        }
    }

    /// The last cut up to the floor to which it may skip, as no answer before that has yet to be saved.
    pub(super) fn skip_limit(&self, floor: Cut) -> Cut {
        self.queries.values().flat_map(|query| query.savable()).fold(floor, Cut::min)
    }

    /// Up to which cut each query is to lose its diffs, for the tenant's quota. Those that the floor has passed go first, and
    /// then the oldest of the longest histories. Those of its own cut stay, and those that a fork has made ahead do not count.
    pub(crate) fn excess_history(&self, history: &History) -> Vec<(QueryId, Cut)> {
        let diffs = &history.diffs;
        let size =
            |id| if diffs.end(id) > Some(self.cut) { diffs.size_through(id, self.cut) } else { diffs.size_of(id) };
        let mut sizes = Vec::from_iter(self.queries.keys().map(|&id| (size(id), id)));
        let total = sizes.iter().map(|&(size, _)| size).sum::<usize>();
        let mut excess = total.saturating_sub(self.quotas.history as usize);
        if excess == 0 {
            return Vec::new();
        }
        sizes.sort_unstable();
        let mut cuts = BTreeMap::new();
        for limit in [history.floor.min(self.cut.previous()), self.cut.previous()] {
            for &(_, id) in sizes.iter().rev() {
                let from = cuts.get(&id).map_or(Cut(0), |through: &Cut| through.next());
                let through = diffs.cut_at_size(id, from, excess).map_or(limit, |cut| cut.min(limit));
                let freed = diffs.size_through(id, through).saturating_sub(diffs.size_through(id, from.previous()));
                if excess > 0 && freed > 0 {
                    cuts.insert(id, through);
                    excess = excess.saturating_sub(freed);
                }
            }
        }
        cuts.into_iter().collect()
    }

    /// Drops a query's diffs up to a cut, except those from which a postponed answer or a gap answer is yet to be worked out.
    pub(crate) fn trim(&mut self, id: QueryId, cut: Cut, history: &mut History) {
        let Some(query) = self.queries.get_mut(&id) else { return };
        let gap = self.gap_answers.due.keys().next().map(|&(cut, _)| cut);
        let through = query.savable().filter(|&acked| query.is_postponed(acked)).chain(gap).fold(cut, Cut::min);
        query.sealed = query.sealed.max(cut);
        if let Some(lost) = history.diffs.drop_through(id, through) {
            query.trimmed = query.trimmed.max(lost);
            query.since = query.since.max(lost);
        }
    }

    /// Asks for the gap answers that the registry lacks to be saved, and for those that are of no more use to be dropped.
    /// Returns the earliest cut of the former. `present` is the registry's cut.
    pub(crate) fn review_gap_answers(
        &mut self,
        present: Cut,
        history: &History,
        events: &mut Vec<TenantEvent>,
    ) -> io::Result<Option<Cut>> {
        if self.suspensions.all_gaps().is_empty() && !self.gap_answers.are_saved {
            self.gap_answers = GapAnswers::default();
            return Ok(None);
        }
        // Nothing is known of the gaps before the history began.
        let live = self.queries.values().filter(|query| query.failure.is_none());
        let floor = history.floor.max(live.map(|query| query.first_cut).min().unwrap_or_default());
        // A partial watch's acknowledged cursor needs the answers from before the gaps that it is in.
        let partial = self.partial_acks(events);
        let end_of_use = |tenant: &Tenant, cut: Cut| {
            tenant.end_of_wait(cut, floor).filter(|&end| partial.range(cut.next()..end).next().is_none())
        };
        // So does any cursor within a tenant's gap, until the floor has passed all of that.
        let has_cursors = |&(id, cut): &(QueryId, Cut)| !self.suspensions.marks_at(id, cut.next()).tenants().is_empty();
        let before_cursors =
            BTreeSet::from_iter(self.suspensions.cuts_before_gaps().filter(has_cursors).map(|it| it.1));
        let is_over = |cut: Cut, end: Option<Cut>| {
            end.is_some_and(|end| {
                let is_long_ago = present.0.saturating_sub(end.0) > GAP_ANSWER_LIFETIMES * (end.0 - cut.0);
                if cut < floor { end == floor } else { is_long_ago && !before_cursors.contains(&cut) }
            })
        };
        let saved = BTreeSet::from_iter(self.queries.values().flat_map(|query| query.gap_answers.keys().copied()));
        let saved = BTreeMap::from_iter(saved.into_iter().map(|cut| (cut, end_of_use(self, cut))));
        self.gap_answers.are_saved = !saved.is_empty();
        // The other copy would save again what it still needs, and hold the floor each time.
        let is_sure = |cut| cut < floor || self.is_sure_of_wait_at(cut, |end| is_over(cut, end));
        let useless = saved.iter().filter(|&(&cut, &end)| is_over(cut, end) && is_sure(cut));
        events.extend(useless.map(|(&cut, _)| TenantEvent::DropGapAnswers(self.id, cut)));

        self.gap_answers.refused.retain(|&(cut, _)| cut >= floor);
        self.gap_answers.crowded.retain(|&cut| cut >= floor);
        self.gap_answers.without_room.retain(|&cut| cut >= floor);
        let earlier = std::mem::take(&mut self.gap_answers.due);
        let before_gaps = self.suspensions.cuts_before_gaps().filter(|&(id, cut)| cut >= self.queries[&id].since);
        let mut cuts = BTreeSet::from_iter(before_gaps.map(|(_, cut)| cut));
        self.gap_answers.positions.retain(|cut, _| cuts.contains(cut));
        cuts.retain(|&cut| cut >= floor && !is_over(cut, end_of_use(self, cut)));
        let mut awaits_room = None;
        for cut in cuts {
            // Those are dropped by the time that the floor is at this cut.
            let is_crowded = saved.range(..cut).any(|(_, end)| end.is_some_and(|end| end <= cut));
            if self.gap_answers.awaits_room(cut, is_crowded) {
                awaits_room.get_or_insert(cut);
            } else {
                let due = self.unsaved_gap_answers(cut, &earlier, history)?;
                self.gap_answers.due.extend(due);
            }
        }
        let due = Vec::from_iter(self.gap_answers.due.keys().map(|&(cut, query)| SavedAnswer {
            tenant: self.id,
            query,
            cut,
        }));
        let first = due.first().map(|answer| answer.cut);
        events.extend(first.map(|_| TenantEvent::SaveAnswers(Reason::Gap, due)));
        Ok(earliest(first, awaits_room))
    }

    /// Whether the other copy can have no longer wait at a cut. It may have a gap that this one has missed, or that has begun
    /// earlier here. So any gap that the cut is in must have an end that `is_over`.
    pub(super) fn is_sure_of_wait_at(&self, cut: Cut, is_over: impl Fn(Option<Cut>) -> bool) -> bool {
        self.suspensions.cuts_before_gaps().any(|(_, before)| before == cut)
            && self.suspensions.gaps.values().all(|gaps| is_over(gaps.all.first_outside(cut)))
    }

    /// The cut by which every subscriber that waits at this one can go on, or the `floor` if that is later; `None` if some still wait.
    /// A query that has no answer there is in no such watch, so its gaps do not count. But the other copy may have saved one at a
    /// cut that is within a gap here, if that gap has begun at a cut that was already served.
    pub(super) fn end_of_wait(&self, cut: Cut, floor: Cut) -> Option<Cut> {
        let answered = self
            .queries
            .iter()
            .filter(|(_, query)| cut >= floor || query.has_saved(cut) || query.gap_answers.contains_key(&cut));
        let gaps = answered.filter_map(|(&id, query)| {
            let (mut gaps, saved) = (self.suspensions.gaps.get(&id)?.clone(), query.gap_answers.get(&cut));
            // Nobody waits there for the tenants that the answer lacks.
            let noted = saved.and_then(|saved| saved.lacks.clone());
            let lacks = noted.unwrap_or_else(|| gaps.tenants_at(cut));
            gaps.tenants.retain(|tenant, _| !lacks.contains(tenant));
            Some(gaps.any()).filter(|own| !own.contains(cut) || saved.is_some())
        });
        let gaps = gaps.fold(Gaps::default(), |all, own| all.union(&own));
        gaps.first_outside(cut.next().max(floor)).filter(|&end| end <= self.cut)
    }

    /// The answers at a cut that are to be saved next, as they go into [`GapAnswers::due`]. `earlier` is what that last had.
    fn unsaved_gap_answers(
        &self,
        cut: Cut,
        earlier: &BTreeMap<(Cut, QueryId), Cut>,
        history: &History,
    ) -> io::Result<Vec<((Cut, QueryId), Cut)>> {
        let (mut suspended, mut others) = (Vec::new(), Vec::new());
        for (&id, query) in self.queries.iter().filter(|(_, query)| query.failure.is_none() && query.since <= cut) {
            let own = self.suspensions.gaps_of(&[id]);
            let marks = self.suspensions.marks_at(id, cut);
            if marks == Marks::All
                || query.gap_answers.contains_key(&cut)
                || self.gap_answers.refused.contains(&(cut, id))
            {
                continue;
            }
            let since = match earlier.get(&(cut, id)) {
                Some(&since) => since,
                None => {
                    history.diffs.last_cut(id, cut)?.max(last_bound(&own, cut)).unwrap_or_default().max(query.since)
                }
            };
            let begins_a_gap = self.suspensions.marks_at(id, cut.next()) != marks;
            if begins_a_gap { &mut suspended } else { &mut others }.push(((cut, id), since));
        }
        Ok(if suspended.is_empty() { others } else { suspended })
    }
}

/// The last cut up to this one at which a gap begins or ends.
fn last_bound(gaps: &Gaps, through: Cut) -> Option<Cut> {
    gaps.bounds().take_while(|&bound| bound <= through).last()
}
