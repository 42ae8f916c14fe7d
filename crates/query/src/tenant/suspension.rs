//! Suspends the queries that read a view while that is in a gap, so that the rest of their tenant's go on.
//!
//! A view lacks rows within a gap, and no query is evaluated over that: it could exceed a quota, and fail for good. So at a
//! gap's first cut such a query leaves the engine, and its last answer is kept. At the gap's end it starts again from
//! scratch, and the difference from that answer is its one diff. A query that starts within a gap has kept no rows.
//!
//! A watch has the gaps of all its queries, and no event of it is of a cut within one. Its other queries' diffs are merged
//! across the gap, so a tenant's history reaches back to the last cut up to the floor that is in none of its gaps,
//! while the disk has room.

use std::{collections::BTreeMap, sync::Arc};

use cutwater_protocol::{Cut, Gaps, QueryId};
use cutwater_rows::Changes;

use super::{Tenant, switch::Switch};
use crate::{
    backlog::Backlog,
    earliest,
    events::{ReadRequest, Requester, TenantEvent},
    history::Kept,
};

/// What a tenant keeps of gaps, which as a rule is nothing.
#[derive(Default)]
pub(crate) struct Suspensions {
    /// The last answer of each query that is suspended.
    pub(super) answers: BTreeMap<QueryId, Arc<Changes>>,
    /// The same from a manifest, until the tenant has come to its cut and suspended them again.
    restored: BTreeMap<QueryId, Arc<Changes>>,
    /// Each query's gaps, up to the tenant's cut or the manifest's.
    gaps: BTreeMap<QueryId, Gaps>,
    /// The reads that wait for a gap to end.
    pub(crate) reads: BTreeMap<(Cut, Requester), ReadRequest>,
}

impl Suspensions {
    /// The cuts at which any of these queries has no answer.
    pub(crate) fn gaps_of(&self, queries: &[QueryId]) -> Gaps {
        let queries = if self.gaps.is_empty() { &[] } else { queries };
        queries.iter().filter_map(|query| self.gaps.get(query)).fold(Gaps::default(), |all, gaps| all.union(gaps))
    }

    /// The cuts at which any query has no answer.
    pub(super) fn all_gaps(&self) -> Gaps {
        self.gaps.values().fold(Gaps::default(), |all, gaps| all.union(gaps))
    }

    /// For each gap of each query, the last cut before it.
    pub(super) fn cuts_before_gaps(&self) -> impl Iterator<Item = (QueryId, Cut)> {
        self.gaps.iter().flat_map(|(&id, gaps)| gaps.bounds().step_by(2).map(move |first| (id, first.previous())))
    }

    /// Forgets the gaps of a query that have ended by a cut, and returns where the last of them did.
    pub(super) fn forget_gaps(&mut self, query: QueryId, through: Cut) -> Option<Cut> {
        let gaps = self.gaps.get_mut(&query)?;
        let end = gaps.forget_through(through);
        if gaps.is_empty() {
            self.gaps.remove(&query);
        }
        end
    }

    /// How many queries are suspended.
    pub(crate) fn len(&self) -> usize {
        self.answers.len() + self.restored.len()
    }

    /// Copies what another has of a query. Returns whether that is suspended.
    pub(super) fn copy(&mut self, query: QueryId, from: &Suspensions) -> bool {
        self.gaps.extend(from.gaps.get(&query).map(|gaps| (query, gaps.clone())));
        self.answers.extend(from.answers.get(&query).map(|answer| (query, answer.clone())));
        self.restored.extend(from.restored.get(&query).map(|answer| (query, answer.clone())));
        self.answers.contains_key(&query)
    }

    /// Adds a query's gaps up to a cut, and its last answer if it is suspended there. Fails if that is gone.
    pub(super) fn keep(&self, query: QueryId, cut: Cut, kept: &mut Kept) -> Option<()> {
        let Some(mut gaps) = self.gaps.get(&query).cloned() else { return Some(()) };
        let answer = match gaps.contains(cut) {
            true => Some(self.answers.get(&query).filter(|_| gaps.next_bound(cut).is_none())?.clone()),
            false => None,
        };
        gaps.set(cut.next(), answer.is_some());
        kept.gaps.extend((!gaps.is_empty()).then_some((query, (gaps, answer))));
        Some(())
    }

    /// Takes those back.
    pub(super) fn restore(&mut self, query: QueryId, kept: &mut Kept) {
        if let Some((gaps, answer)) = kept.gaps.remove(&query) {
            self.gaps.insert(query, gaps);
            self.restored.extend(answer.map(|answer| (query, answer)));
        }
    }

    /// Forgets a query, but for its gaps before the last cut at which it has an answer.
    pub(super) fn end(&mut self, query: QueryId, last_answered: Option<Cut>) {
        self.answers.remove(&query);
        self.restored.remove(&query);
        if let Some((mut gaps, last)) = self.gaps.remove(&query).zip(last_answered) {
            gaps.set(last.next(), false);
            self.gaps.extend((!gaps.is_empty()).then_some((query, gaps)));
        }
    }
}

impl Tenant {
    /// Whether any of its queries has a gap, or the registry may have a gap answer.
    pub(crate) fn has_gaps(&self) -> bool {
        !self.suspensions.gaps.is_empty() || self.gap_answers.are_saved
    }

    /// The next cut at which a query may have to be suspended or resumed.
    pub(super) fn next_switch(&self, backlog: &Backlog) -> Option<Cut> {
        let mut next = None;
        for (view, gaps) in &backlog.gaps {
            let Some(readers) = self.views.get(view).map(|state| &state.readers) else { continue };
            let Some(&(first, _)) = readers.first() else { continue };
            let gaps = gaps.of(&self.name);
            let mut starts = readers.range((self.cut.next(), QueryId(0))..).map(|&(start, _)| start);
            next = earliest(next, gaps.next_bound(self.cut.max(first)));
            next = earliest(next, starts.find(|&start| gaps.contains(start)));
        }
        next
    }

    /// What the gaps at a cut call for.
    pub(super) fn switch_at(&self, cut: Cut, backlog: &Backlog) -> Switch {
        let views = backlog.gaps.iter().filter(|(_, gaps)| gaps.of(&self.name).contains(cut));
        let readers = views.filter_map(|(view, _)| self.views.get(view)).flat_map(|state| &state.readers);
        let started = readers.filter(|&&(start, _)| start <= cut);
        let mut switch =
            Switch { suspended: started.map(|&(_, id)| (id, Arc::default())).collect(), ..Switch::default() };
        for (&id, answer) in &self.suspensions.answers {
            if switch.suspended.remove(&id).is_none() {
                let text = self.queries[&id].text.clone().expect("a live query has rules");
                switch.resumed.insert(id, (text, answer.clone()));
            }
        }
        switch
    }

    /// Records a switch that a task has made.
    pub(super) fn finish_switch(&mut self, cut: Cut, switch: Switch, events: &mut Vec<TenantEvent>) {
        let mut restored = std::mem::take(&mut self.suspensions.restored);
        for (id, mut answer) in switch.suspended {
            if let Some(query) = self.queries.get_mut(&id).filter(|query| query.failure.is_none()) {
                if let Some(last) = restored.remove(&id) {
                    (query.answer_bytes, answer) = (last.size(), last);
                }
                self.suspensions.answers.insert(id, answer);
                self.suspensions.gaps.entry(id).or_default().set(cut, true);
                events.push(TenantEvent::Changed(id));
            }
        }
        // A tenant may have skipped from the manifest's cut to beyond a gap.
        for id in switch.resumed.into_keys().chain(restored.into_keys()) {
            self.suspensions.answers.remove(&id);
            self.suspensions.gaps.entry(id).and_modify(|gaps| gaps.set(cut, false));
            self.pending_reads.append(&mut self.suspensions.reads);
            events.push(TenantEvent::Changed(id));
        }
    }
}

#[cfg(test)]
mod tests {
    use cutwater_log_client::registry::QueryAttribute;
    use cutwater_protocol::Epoch;

    use cutwater_rows::Sign;

    use super::*;
    use crate::tenant_id::TenantId;

    #[test]
    fn an_answer_that_the_other_copy_has_saved_within_a_gap_is_waited_at_until_that_ends() {
        let (query, cut, floors) = (QueryId(1), Cut(31), [Cut(31), Cut(40)]);
        let mut tenant = Tenant::new(TenantId(0), "ada".into(), Default::default(), Default::default());
        tenant.cut = Cut(1000);
        tenant.suspensions.gaps.entry(query).or_default().set(Cut(7), true);
        let saved = QueryAttribute::GapAnswer { epoch: Epoch { began: 1, nonce: 1 }, since: cut, cut, size: 0 };
        tenant.queries.entry(query).or_default().apply_attribute(Sign::Insert, saved);
        assert_eq!(floors.map(|floor| tenant.end_of_wait(cut, floor)), [None; 2]);

        tenant.suspensions.gaps.entry(query).or_default().set(Cut(900), false);
        assert_eq!(floors.map(|floor| tenant.end_of_wait(cut, floor)), [Some(Cut(900)); 2]);
    }
}
