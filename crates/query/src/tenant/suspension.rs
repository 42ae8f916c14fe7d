//! Suspends the queries that read a view while that is in a gap, so that the rest of their tenant's go on.
//!
//! A view lacks rows within a gap, and no query is evaluated over that: it could exceed a quota, and fail. So at a
//! gap's first cut such a query leaves the engine, and its last answer is kept. At the gap's end it starts again from
//! scratch, and the difference from that answer is its one diff. A query that starts within a gap has kept no rows.
//!
//! A query that has failed is suspended in the same way, by a [verdict](super::verdicts).
//!
//! An operator's query that keeps tenants apart is not suspended for the gaps of single tenants. At either end of one it starts again from
//! scratch, without the tenants that any of its views lacks. So their rows leave its answer and come back, and it has their gaps as its own.
//!
//! A watch has the gaps of all its queries, and unless it is [partial](super::behind), no event of it is of a cut within one. Its other queries' diffs are merged
//! across the gap, so a tenant's history reaches back to the last cut up to the floor that is in none of its gaps,
//! while the disk has room.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cutwater_history::Kept;
use cutwater_protocol::{Cut, Gaps, Marks, QueryId, StreamGaps, Tenants};
use cutwater_rows::Changes;
use cutwater_topology::{Network, Shard, View};

use super::{Tenant, compiled::Tenancy, switch::Switch};
use crate::{
    backlog::Backlog,
    earliest,
    events::{ReadRequest, Requester, TenantEvent},
};

/// What a tenant keeps of gaps, which as a rule is nothing.
#[derive(Default)]
pub(crate) struct Suspensions {
    /// The last answer of each query that is suspended.
    pub(super) answers: BTreeMap<QueryId, Arc<Changes>>,
    /// The same from a manifest, until the tenant has come to its cut and suspended them again.
    restored: BTreeMap<QueryId, Arc<Changes>>,
    /// Each query's gaps, up to the tenant's cut or the manifest's.
    pub(super) gaps: BTreeMap<QueryId, StreamGaps>,
    /// The tenants that each query in the engine is without, if any.
    pub(super) without: BTreeMap<QueryId, Tenants>,
    /// That of each query that has one, from its compilation on.
    pub(super) tenancies: BTreeMap<QueryId, Arc<Tenancy>>,
    /// The reads that wait for a gap to end.
    pub(crate) reads: BTreeMap<(Cut, Requester), ReadRequest>,
}

/// What the marks of a view mean to a tenant. Only the operator can do without some of its rows: those that are a tenant's.
pub(crate) fn marks_for(tenant: &str, marks: Marks) -> Marks {
    match tenant {
        _ if marks.include(tenant) => Marks::All,
        Shard::OPERATOR => marks,
        _ => Marks::default(),
    }
}

impl Suspensions {
    /// Which of its gaps a query is in at a cut.
    pub(super) fn marks_at(&self, query: QueryId, cut: Cut) -> Marks {
        self.gaps.get(&query).map(|gaps| gaps.at(cut)).unwrap_or_default()
    }

    /// The column of a query's answer that names the tenant, if it keeps tenants apart.
    pub(super) fn column(&self, query: QueryId) -> Option<usize> {
        if let Tenancy::Apart(_, column) = **self.tenancies.get(&query)? { Some(column) } else { None }
    }

    /// What the marks of its views mean to a query.
    fn marks_of(&self, query: QueryId, marks: Marks) -> Marks {
        if marks == Marks::default() || self.column(query).is_some() { marks } else { Marks::All }
    }

    /// What is to be said of a query, if it does not.
    pub(super) fn mixing(&self, query: QueryId) -> Option<&str> {
        match &**self.tenancies.get(&query)? {
            Tenancy::Apart(..) => None,
            Tenancy::Mixed(why) => Some(why),
            Tenancy::Unnamed => Some("has no tenant in its answer, as it reads no view with a `tenant_column`"),
        }
    }

    /// The cuts at which any of these queries has no whole answer.
    pub(crate) fn gaps_of(&self, queries: &[QueryId]) -> Gaps {
        let queries = if self.gaps.is_empty() { &[] } else { queries };
        queries
            .iter()
            .filter_map(|query| self.gaps.get(query))
            .fold(Gaps::default(), |all, gaps| all.union(&gaps.any()))
    }

    /// The last cut up to this one at which a query has an answer, whole or not.
    pub(super) fn last_answered(&self, query: QueryId, through: Cut) -> Cut {
        self.gaps.get(&query).map_or(through, |gaps| gaps.all.last_outside(through))
    }

    /// Takes a query that has left the engine at a cut.
    pub(super) fn suspend(&mut self, query: QueryId, cut: Cut, last_answer: Arc<Changes>) {
        self.answers.insert(query, last_answer);
        self.gaps.entry(query).or_default().set(cut, &Marks::All);
        self.without.remove(&query);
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
        self.tenancies.extend(from.tenancies.get(&query).map(|tenancy| (query, tenancy.clone())));
        self.answers.contains_key(&query)
    }

    /// Adds a query's gaps up to a cut, and its last answer if it is suspended there. Fails if that is gone.
    pub(super) fn keep(&self, query: QueryId, cut: Cut, kept: &mut Kept) -> Option<()> {
        kept.tenant_columns.extend(self.column(query).map(|column| (query, column)));
        let Some(mut gaps) = self.gaps.get(&query).cloned() else { return Some(()) };
        let answer = match gaps.all.contains(cut) {
            true => Some(self.answers.get(&query).filter(|_| gaps.next_bound(cut).is_none())?.clone()),
            false => None,
        };
        gaps.set(cut.next(), &gaps.at(cut));
        kept.gaps.extend((!gaps.is_empty()).then_some((query, (gaps, answer))));
        Some(())
    }

    /// Takes those back.
    pub(super) fn restore(&mut self, query: QueryId, kept: &mut Kept) {
        let apart = |column| (query, Arc::new(Tenancy::Apart(Default::default(), column)));
        self.tenancies.extend(kept.tenant_columns.remove(&query).map(apart));
        if let Some((gaps, answer)) = kept.gaps.remove(&query) {
            self.gaps.insert(query, gaps);
            self.restored.extend(answer.map(|answer| (query, answer)));
        }
    }

    /// Forgets a query, but for its tenancy and its gaps before the last cut at which it has an answer.
    pub(super) fn end(&mut self, query: QueryId, last_answered: Option<Cut>) {
        if last_answered.is_none() {
            self.tenancies.remove(&query);
        }
        self.without.remove(&query);
        self.answers.remove(&query);
        self.restored.remove(&query);
        if let Some((mut gaps, last)) = self.gaps.remove(&query).zip(last_answered) {
            gaps.set(last.next(), &Marks::default());
            self.gaps.extend((!gaps.is_empty()).then_some((query, gaps)));
        }
    }
}

impl Tenant {
    /// Whether any of its queries has a gap, or the registry may have an answer at a wait.
    pub(crate) fn has_gaps(&self) -> bool {
        !self.suspensions.gaps.is_empty() || self.pins.are_saved
    }

    /// The cuts at which any query has such a gap that all answers are kept.
    pub(super) fn all_gaps(&self) -> Gaps {
        let each = self.suspensions.gaps.iter().map(|(&id, gaps)| self.pinning_gaps(id, gaps.any()));
        each.fold(Gaps::default(), |all, gaps| all.union(&gaps))
    }

    /// For each such gap of each query, the last cut before it.
    pub(super) fn cuts_before_gaps(&self) -> impl Iterator<Item = (QueryId, Cut)> {
        self.suspensions.gaps.iter().flat_map(move |(&id, gaps)| {
            let firsts = gaps.tenants.values().chain([&gaps.all]).flat_map(Gaps::iter).map(|(first, _)| first);
            let firsts = firsts.filter(move |&first| self.is_operator() || !self.verdicts.is_in_gap(id, first));
            firsts.map(move |first| (id, first.previous())).filter(|&(_, before)| !gaps.all.contains(before))
        })
    }

    /// What is to be said of a query, if it would wait with any tenant of a program that does not.
    pub(crate) fn why_waits(&self, query: QueryId, network: &Network) -> Option<String> {
        let mut views = self.views_of(&[query]).into_iter().filter_map(|view| network.views.get(&view));
        let widening = views.find(|view| network.widens_gaps(view)).map(|View { name, .. }| {
            format!("reads the view `{name}`, whose `tenant_column` must name the column in which its program has the tenant")
        });
        // One that names no tenants is no mistake: its watch waits only while another of its queries has a tenant behind.
        let is_mixed = self.suspensions.tenancies.get(&query).is_some_and(|it| matches!(**it, Tenancy::Mixed(_)));
        widening.or_else(|| self.suspensions.mixing(query).filter(|_| is_mixed).map(str::to_owned))
    }

    /// The next cut at which a query may have to be suspended or resumed.
    pub(super) fn next_switch(&self, backlog: &Backlog) -> Option<Cut> {
        let mut next = self.verdicts.due.keys().next().map(|&(cut, _)| cut.max(self.cut.next()));
        for (view, gaps) in &backlog.gaps {
            let Some(readers) = self.views.get(view).map(|state| &state.readers) else { continue };
            let Some(&(first, _)) = readers.first() else { continue };
            let own = (!self.is_operator()).then(|| StreamGaps { all: gaps.of(&self.name), ..StreamGaps::default() });
            let gaps = own.as_ref().unwrap_or(gaps);
            let mut starts = readers.range((self.cut.next(), QueryId(0))..).map(|&(start, _)| start);
            next = earliest(next, gaps.next_bound(self.cut.max(first)));
            next = earliest(next, starts.find(|&start| gaps.at(start) != Marks::default()));
        }
        next
    }

    /// The queries whose views have gaps at a cut, each with whom it has to do without there.
    pub(super) fn marked_by_views(&self, cut: Cut, backlog: &Backlog) -> BTreeMap<QueryId, Marks> {
        let mut marked = BTreeMap::<_, Marks>::new();
        for (view, gaps) in &backlog.gaps {
            let marks = marks_for(&self.name, gaps.at(cut));
            let Some(state) = self.views.get(view).filter(|_| marks != Marks::default()) else { continue };
            for &(_, id) in state.readers.iter().filter(|&&(start, _)| start <= cut) {
                let others = marked.remove(&id).unwrap_or_default();
                marked.insert(id, self.suspensions.marks_of(id, others.union(marks.clone())));
            }
        }
        marked
    }

    /// Gives the queries that a task has started at a late start the gaps that their views have had before.
    pub(super) fn take_passed_gaps(&mut self, reached: Cut, start: Cut, backlog: &Backlog) {
        if backlog.passed_gaps.is_empty() || reached < start {
            return;
        }
        for (&(_, id), compiled) in self.unstarted.range(..(start.next(), QueryId(0))) {
            let of_views = Vec::from_iter(compiled.views.iter().filter_map(|view| backlog.passed_gaps.get(view)));
            let next_bound = |&cut: &Cut| of_views.iter().filter_map(|gaps| gaps.next_bound(cut)).min();
            let mut own = StreamGaps::default();
            for cut in std::iter::successors(Some(self.queries[&id].first_cut), next_bound) {
                let marks = of_views.iter().map(|gaps| gaps.at(cut)).fold(Marks::default(), Marks::union);
                own.set(cut, &self.suspensions.marks_of(id, marks_for(&self.name, marks)));
            }
            // A fork may have them from its tenant.
            if !own.is_empty() {
                self.suspensions.gaps.entry(id).or_insert(own);
            }
        }
    }

    /// What the gaps at a cut call for.
    pub(super) fn switch_at(&self, cut: Cut, backlog: &Backlog) -> Switch {
        let Suspensions { answers, without, .. } = &self.suspensions;
        let mut marked = BTreeMap::from_iter(answers.keys().chain(without.keys()).map(|&id| (id, Marks::default())));
        marked.extend(self.marked_by_views(cut, backlog));
        let mut switch = Switch::default();
        for (&(at, id), &work) in self.verdicts.due.range(..=(cut, QueryId(u64::MAX))) {
            switch.verdicts.push((at, id));
            switch.tried.extend(work.map(|work| (id, work)));
            marked.extend(self.verdicts.is_in_gap(id, cut).then_some((id, Marks::All)));
        }
        for (id, marks) in marked {
            let (query, last, is_judged) = (&self.queries[&id], answers.get(&id), self.verdicts.is_in_gap(id, cut));
            let marks = if is_judged { Marks::All } else { marks };
            let lacks = Some(marks.tenants()).filter(|tenants| !tenants.is_empty());
            let restarts = lacks != without.get(&id) && !self.unstarted.contains_key(&(query.registered, id));
            if last.is_none() && (marks == Marks::All || restarts) {
                switch.suspended.insert(id, Arc::default());
                switch.judged.extend((is_judged && !self.suspensions.restored.contains_key(&id)).then_some(id));
            }
            if marks != Marks::All && (last.is_some() || restarts) {
                let text = query.text.clone().expect("a live query has rules");
                switch.resumed.insert(id, (text, last.cloned().unwrap_or_default()));
            }
            switch.without.extend(lacks.map(|tenants| (id, tenants.clone())));
        }
        switch
    }

    /// Records a switch that a task has made.
    pub(super) fn finish_switch(&mut self, cut: Cut, mut switch: Switch, events: &mut Vec<TenantEvent>) {
        let mut restored = std::mem::take(&mut self.suspensions.restored);
        switch.suspended.retain(|id, _| !switch.resumed.contains_key(id));
        for (id, mut answer) in switch.suspended {
            if let Some(query) = self.queries.get_mut(&id).filter(|query| query.failure.is_none()) {
                if let Some(last) = restored.remove(&id) {
                    (query.answer_bytes, answer) = (last.size(), last);
                }
                self.suspensions.suspend(id, cut, answer);
                events.push(TenantEvent::Changed(id));
            }
        }
        switch.without.retain(|&id, _| self.live(id).is_some());
        // A tenant may have skipped from the manifest's cut to beyond a gap.
        let Suspensions { gaps, answers, .. } = &self.suspensions;
        let open = gaps.iter().filter(|(id, gaps)| gaps.is_open() && !answers.contains_key(id)).map(|(id, _)| id);
        for id in BTreeSet::from_iter(open.chain(switch.resumed.keys()).chain(switch.without.keys()).copied()) {
            if self.live(id).is_some() {
                let marks = Marks::Of(switch.without.get(&id).cloned().unwrap_or_default());
                self.suspensions.gaps.entry(id).or_default().set(cut, &marks);
            }
            self.suspensions.answers.remove(&id);
            self.pending_reads.append(&mut self.suspensions.reads);
            events.push(TenantEvent::Changed(id));
        }
        self.suspensions.without = switch.without;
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
        tenant.suspensions.gaps.entry(query).or_default().all.set(Cut(7), true);
        let saved =
            QueryAttribute::GapAnswer { epoch: Epoch { began: 1, nonce: 1 }, since: cut, cut, size: 0, note: &[] };
        tenant.queries.entry(query).or_default().apply_attribute(Sign::Insert, saved);
        assert_eq!(floors.map(|floor| tenant.end_of_wait(cut, floor)), [None; 2]);

        tenant.suspensions.gaps.entry(query).or_default().all.set(Cut(900), false);
        assert_eq!(floors.map(|floor| tenant.end_of_wait(cut, floor)), [Some(Cut(900)); 2]);
    }
}
