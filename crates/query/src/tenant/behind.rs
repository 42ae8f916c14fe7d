//! Who is behind in a partial watch, and where their rows from before their gaps are to be had.
//!
//! A tenant is behind while any of the watch's queries lacks its rows. The watch then has that tenant's rows of *all* its queries as of
//! the last cut at which none did. Those are in the history, or else in the registry's gap answers. If they are in neither, as for a
//! query that is younger than the gap, the watch has no event there and waits like any other.
//!
//! An acknowledged cursor at which tenants are behind outlasts the history like any other. Its answers are saved as the history has them,
//! and the gap answers from before its gaps are kept with it.

use std::collections::BTreeSet;

use bytes::Bytes;
use cutwater_protocol::{Behind, BehindFrom, Cut, Gaps, QueryId, SourcePositions, StreamGaps, Tenants};
use cutwater_rows::{Changes, ChangesBuilder, Sign};
use serde::{Deserialize, Serialize};

use super::{
    Tenant,
    combination::{Lack, Version},
    query::Saved,
};
use crate::events::{SavedAnswer, TenantEvent};

/// What the registry keeps beside each of the operator's gap answers, for an evaluator that starts when the floor has passed its cut.
#[derive(Serialize, Deserialize)]
pub(super) struct GapNote {
    /// The tenants whose gaps had begun earlier.
    pub(super) lacks: Tenants,
    pub(super) positions: SourcePositions,
}

/// The past of some queries.
#[derive(Clone, Copy)]
pub(crate) struct Past<'a> {
    /// Their tenant, which has their history and their saved answers.
    pub(crate) tenant: &'a Tenant,
    /// That or its fork, whichever has come further, and so has their gaps.
    pub(crate) foremost: &'a Tenant,
    pub(crate) queries: &'a [QueryId],
    pub(crate) floor: Cut,
}

/// Takes a saved answer apart: the tenants that its [prefix](Tenant::prefix_of_acked) names, if it has one, and its rows.
pub(super) fn split_prefix(saved: &Changes) -> (Tenants, Changes) {
    if saved.first_sign() != Some(Sign::Delete) {
        return (Tenants::new(), saved.clone());
    }
    let names = saved.iter().take_while(|&(sign, _)| sign == Sign::Delete).flat_map(|(_, row)| row.values());
    (
        names.map(|name| name.to_string().into()).collect(),
        saved.iter().filter(|&(sign, _)| sign == Sign::Insert).collect(),
    )
}

impl Tenant {
    /// What goes before the inserts of an answer that is saved for an acknowledged cursor: a delete for each tenant that it lacks.
    pub(crate) fn prefix_of_acked(&self, query: QueryId, cut: Cut) -> Bytes {
        let mut names = ChangesBuilder::default();
        for tenant in self.suspensions.marks_at(query, cut).tenants() {
            names.push_values(Sign::Delete, [(**tenant).into()]);
        }
        names.finish().pack()
    }

    /// The acknowledged cuts at which a query may lack some tenants. Where only its saved answer can tell, that is fetched.
    pub(super) fn partial_acks(&self, events: &mut Vec<TenantEvent>) -> BTreeSet<Cut> {
        let mut cuts = BTreeSet::new();
        for (&id, query) in self.queries.iter().filter(|&(&id, _)| self.suspensions.column(id).is_some()) {
            for cut in query.acked_cuts() {
                let follows_a_gap = query.gap_answers.range(..cut).next().is_some();
                let is_partial = match query.saved_as(cut).filter(|_| cut < query.since && follows_a_gap) {
                    Some(Saved { lacks: None, .. }) => {
                        events.push(TenantEvent::FetchAnswer(SavedAnswer { tenant: self.id, query: id, cut }));
                        true
                    }
                    Some(saved) => saved.is_partial(),
                    None => !self.suspensions.marks_at(id, cut).tenants().is_empty(),
                };
                cuts.extend(is_partial.then_some(cut));
            }
        }
        cuts
    }

    /// The note for a gap answer, once its cut's positions are known.
    pub(crate) fn gap_note(&self, query: QueryId, cut: Cut) -> Option<Bytes> {
        if !self.is_operator() {
            return Some(Bytes::new());
        }
        let positions = self.gap_answers.positions.get(&cut)?.clone();
        let lacks = self.suspensions.marks_at(query, cut).tenants().clone();
        Some(cutwater_runtime::encode(&GapNote { lacks, positions }).into())
    }

    /// A cut whose positions some note waits for.
    pub(crate) fn wants_positions(&self) -> Option<Cut> {
        let mut cuts = self.gap_answers.due.keys().map(|&(cut, _)| cut);
        cuts.find(|cut| !self.gap_answers.positions.contains_key(cut))
    }
}

impl Past<'_> {
    /// The gaps of a partial watch: it has no event within those for all, and a tenant is behind within its own.
    pub(crate) fn gaps(self) -> StreamGaps {
        let mut distinct =
            Vec::from_iter(self.queries.iter().filter_map(|query| self.foremost.suspensions.gaps.get(query)));
        distinct.dedup();
        let each = || distinct.iter();
        let all = each().fold(Gaps::default(), |all, gaps| all.union(&gaps.all));
        let mut gaps = StreamGaps { all, ..StreamGaps::default() };
        for tenant in BTreeSet::from_iter(each().flat_map(|gaps| gaps.tenants.keys())) {
            for (first, end) in each().fold(Gaps::default(), |own, gaps| own.union(&gaps.of(tenant))).iter() {
                match self.last_with(tenant, first.previous()) {
                    Some(last) => gaps.tenants.entry(tenant.clone()).or_default().insert((last.next(), end)),
                    None => gaps.all.insert((first, end)),
                }
            }
        }
        gaps
    }

    /// The same for a client that has a version already. No tenant's rows go back from that, so it waits out the gaps that began earlier.
    /// A query has such gaps if it is added to a subscription in which the tenant was not as far behind.
    pub(crate) fn gaps_after(self, (cut, behind): Version) -> Gaps {
        let StreamGaps { mut all, tenants } = self.gaps();
        for (tenant, gaps) in tenants {
            gaps.iter().filter(|&(first, _)| first <= behind.cut_of(&tenant, cut)).for_each(|gap| all.insert(gap));
        }
        all
    }

    /// Who is behind at a cut.
    pub(crate) fn behind_at(self, cut: Cut) -> Behind {
        let within = self.gaps().tenants.into_iter().filter(|(_, gaps)| gaps.contains(cut));
        Behind(within.map(|(tenant, gaps)| (tenant, gaps.last_outside(cut))).collect())
    }

    /// The same at a client's cursor, which may be an acknowledged one from before the history.
    pub(crate) fn behind_at_cursor(self, cut: Cut) -> Result<Behind, Lack> {
        let mut tenants = Tenants::new();
        for (id, query) in self.queries.iter().map(|&id| (id, &self.tenant.queries[&id])) {
            tenants.extend(if cut >= query.since {
                self.foremost.suspensions.marks_at(id, cut).tenants().clone()
            } else {
                let unfetched = Lack::Unfetched(SavedAnswer { tenant: self.tenant.id, query: id, cut });
                query.saved_as(cut).ok_or(Lack::Gone)?.lacks.clone().ok_or(unfetched)?
            });
        }
        let known = self.behind_at(cut);
        let last = |tenant: &str| known.0.get(tenant).copied().or_else(|| self.last_with(tenant, cut));
        let behind = tenants.into_iter().map(|tenant| last(&tenant).map(|last| (tenant, last)));
        behind.collect::<Option<_>>().map(Behind).ok_or(Lack::Gone)
    }

    /// Whether a client at a cut would need rows that the queries lack there.
    pub(crate) fn is_in_gap(self, cut: Cut, behind: &Behind) -> bool {
        let gaps = self.gaps();
        gaps.all.contains(cut) || gaps.tenants_at(cut).iter().any(|tenant| !behind.0.contains_key(tenant))
    }

    /// What a gateway is to know of those who are behind from a cut on.
    pub(crate) fn describe(self, cut: Cut, behind: Behind) -> Box<BehindFrom> {
        let positions = behind.0.values().filter_map(|&cut| Some((cut, self.positions(cut)?))).collect();
        Box::new(BehindFrom { cut, behind, positions })
    }

    /// The query for which a partial watch waits within an open gap of one tenant, if any, and why.
    pub(crate) fn obstacle(self, since: Cut) -> Option<(usize, String)> {
        let suspensions = &self.foremost.suspensions;
        if self.queries.iter().any(|query| suspensions.answers.contains_key(query)) {
            let why = |query| suspensions.mixing(query).filter(|_| suspensions.answers.contains_key(&query));
            return self.queries.iter().enumerate().find_map(|(index, &query)| Some((index, why(query)?.to_owned())));
        }
        let before = since.previous();
        let lacks =
            |id: &QueryId| self.tenant.queries[id].since > before && self.tenant.queries[id].saved_as(before).is_none();
        let youngest = self.queries.iter().enumerate().filter(|&(_, id)| lacks(id)).max_by_key(|&(_, id)| id)?;
        let why = "has no answer from before a tenant began to wait: it is younger, or that answer could not be saved";
        Some((youngest.0, why.to_owned()))
    }

    /// Whether a query's rows of a tenant at a cut can be had.
    pub(super) fn has_rows(self, id: QueryId, tenant: &str, cut: Cut) -> bool {
        if cut >= self.tenant.queries[&id].since {
            self.foremost.suspensions.gaps.get(&id).is_none_or(|gaps| !gaps.lack(tenant, cut))
        } else {
            let lacks = self.tenant.queries[&id].saved_as(cut).and_then(|saved| saved.lacks.as_ref());
            lacks.is_some_and(|lacks| !lacks.contains(tenant))
        }
    }

    /// The cut as of which a tenant is behind, given the last before the part of its gap that is known.
    fn last_with(self, tenant: &str, before: Cut) -> Option<Cut> {
        let with_tenants = || self.queries.iter().filter(|&&id| self.foremost.suspensions.column(id).is_some());
        // Before a query's history the gap may go further back, to one of its gap answers.
        let unknown = with_tenants().map(|id| &self.tenant.queries[id]).filter(|query| before < query.since);
        let saved = unknown.flat_map(|query| query.gap_answers.range(..before).map(|(&cut, _)| cut));
        BTreeSet::from_iter(saved.chain([before])).into_iter().rfind(|&cut| {
            with_tenants().all(|&id| self.has_rows(id, tenant, cut))
                && (cut >= self.floor || self.positions(cut).is_some())
        })
    }

    fn positions(self, cut: Cut) -> Option<SourcePositions> {
        let noted =
            || self.queries.iter().find_map(|id| self.tenant.queries[id].gap_answers.get(&cut)?.positions.as_ref());
        self.tenant.gap_answers.positions.get(&cut).or_else(noted).cloned()
    }
}
