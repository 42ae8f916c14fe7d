//! How much of a tenant's history is kept.
//!
//! Diffs go when the floor passes them, unless an open watch has yet to send them. Beyond the quota `history` the oldest go in any case.
//! Neither takes the diffs after a [pin](super::Pins) before that is archived. But a quota waits only for the pins that it finds at first, or
//! a slow reader could keep ahead of it for ever. The answer at a later one is recomputed.
//!
//! The diffs that a [fork](super::Fork) has made ahead have the quota once more, so that they cost the queries that wait nothing. So a query's
//! history may begin beyond its tenant's cut. No pin there is waited for, as the tenant may not come to it for long.

use std::{collections::BTreeMap, io, ops::RangeInclusive};

use cutwater_history::History;
use cutwater_protocol::{Cut, QueryId};

use super::Tenant;
use crate::events::{Pin, TenantEvent};

/// What the quota is about to take.
pub(super) struct Trim {
    /// Up to which cut each query is to lose its diffs.
    cuts: Vec<(QueryId, Cut)>,
    /// The pins that are among those.
    pins: Vec<Pin>,
}

impl Tenant {
    /// Drops the history up to the floor. `unsent` has, by query, the earliest cut after which a watch needs the diffs.
    pub(crate) fn raise_floor(&mut self, unsent: &BTreeMap<QueryId, Cut>, history: &mut History) {
        // The diffs that a fork has made stay until the tenant has come to them.
        let floor = history.floor.min(self.cut);
        // A watch crosses the gaps of all its queries as one, so a short gap stays for as long as any that overlaps it.
        let floor = self.all_gaps().last_outside(floor);
        // The gap of a tenant's verdict keeps only its own query's history.
        let judged = self.verdicts.queries.iter().map(|(&id, judged)| (id, judged.gaps.last_outside(floor)));
        let judged = BTreeMap::from_iter(judged);
        self.drop_history(floor, &[unsent, &judged], history);
    }

    /// Drops all that the floor has passed. A watch that needed any of it resumes from saved answers, if there are some.
    pub(crate) fn make_room(&mut self, history: &mut History) {
        self.drop_history(history.floor.min(self.cut), &[], history);
    }

    fn drop_history(&mut self, floor: Cut, needed: &[&BTreeMap<QueryId, Cut>], history: &mut History) {
        for (&id, query) in &mut self.queries {
            let through =
                needed.iter().filter_map(|cuts| cuts.get(&id).copied()).chain(query.savable()).fold(floor, Cut::min);
            let judged = self.verdicts.queries.get_mut(&id);
            judged.into_iter().for_each(|judged| _ = judged.gaps.forget_through(through.min(self.cut.previous())));
            // The end of a gap is a diff, even if it has no rows.
            let lost = history.diffs.drop_through(id, through).max(self.suspensions.forget_gaps(id, through));
            query.since = query.since.max(lost.unwrap_or_default());
        }
    }

    /// Holds its history to its quota, as far as the pins allow for now. Its fork, if any, has come to the cut `ahead`.
    pub(crate) fn trim(
        &mut self,
        ahead: Option<Cut>,
        history: &mut History,
        events: &mut Vec<TenantEvent>,
    ) -> io::Result<()> {
        let Trim { cuts, mut pins } = self.trim.take().map_or_else(|| self.plan_trim(ahead, history), |trim| *trim);
        pins.retain(|&pin| {
            self.is_unarchived(pin, history.floor) && self.live(pin.query).is_some_and(|it| it.since <= pin.cut)
        });
        if !pins.is_empty() {
            events.push(TenantEvent::PinsDue(self.most_needed(pins.clone())));
        }
        let mut allowed = BTreeMap::from_iter(cuts.iter().copied());
        pins.iter().for_each(|pin| _ = allowed.entry(pin.query).and_modify(|cut| *cut = pin.cut.min(*cut)));
        for (id, through) in allowed {
            let Some(query) = self.queries.get_mut(&id) else { continue };
            // Below the floor nothing can be recomputed.
            let through = query.savable().filter(|&acked| acked < history.floor).fold(through, Cut::min);
            // Its tenant's cut may turn out to be a wait, whose answer is to serve every cursor since the last change.
            if (query.since..through).contains(&self.cut)
                && let Some(next) = history.diffs.next_cut(id, self.cut.next())?
            {
                query.unchanged = Some((query.unchanged_since(id, self.cut, history)?, next.previous()));
            }
            if let Some(lost) = history.diffs.drop_through(id, through) {
                (query.trimmed, query.since) = (query.trimmed.max(lost), query.since.max(lost));
            }
        }
        self.trim = (!pins.is_empty()).then(|| Trim { cuts, pins }.into());
        Ok(())
    }

    fn plan_trim(&self, ahead: Option<Cut>, history: &History) -> Trim {
        // Those that the floor has passed go first. Those of the last cut stay.
        let own = [history.floor.min(self.cut.previous()), self.cut.previous()];
        let mut cuts = self.excess_history(Cut(0)..=self.cut, &own, history);
        if let Some(ahead) = ahead.filter(|&ahead| ahead > self.cut) {
            cuts.append(&mut self.excess_history(self.cut.next()..=ahead, &[ahead.previous()], history));
        }
        let waits = self.waits(history.floor);
        let is_due = |pin: &Pin, cut| pin.cut < cut && pin.cut <= self.cut;
        let pins = cuts.iter().flat_map(|(&id, &cut)| self.pins_of(id, &waits).filter(move |pin| is_due(pin, cut)));
        Trim { pins: pins.collect(), cuts: cuts.into_iter().collect() }
    }

    /// Up to which cut each query is to lose its diffs, for those of some cuts to fit the tenant's quota. Up to each of the `limits`
    /// in turn, the oldest of the longest histories go.
    fn excess_history(&self, within: RangeInclusive<Cut>, limits: &[Cut], history: &History) -> BTreeMap<QueryId, Cut> {
        let (diffs, (first, last)) = (&history.diffs, within.into_inner());
        let size_through =
            |id, cut| if diffs.end(id) > Some(cut) { diffs.size_through(id, cut) } else { diffs.size_of(id) };
        let size = |id, from: Cut, through| size_through(id, through).saturating_sub(size_through(id, from.previous()));
        let mut sizes = Vec::from_iter(self.queries.keys().map(|&id| (size(id, first, last), id)));
        let total = sizes.iter().map(|&(size, _)| size).sum::<usize>();
        let (mut excess, mut cuts) = (total.saturating_sub(self.quotas.history as usize), BTreeMap::new());
        if excess == 0 {
            return cuts;
        }
        sizes.sort_unstable();
        for &limit in limits {
            for &(_, id) in sizes.iter().rev() {
                let from = cuts.get(&id).map_or(first, |through: &Cut| through.next());
                let through = diffs.cut_at_size(id, from, excess).map_or(limit, |cut| cut.min(limit));
                let freed = size(id, from, through);
                if excess > 0 && freed > 0 {
                    cuts.insert(id, through);
                    excess = excess.saturating_sub(freed);
                }
            }
        }
        cuts
    }
}
