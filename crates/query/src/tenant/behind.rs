//! Who is behind in a partial watch, and where their rows from before their gaps are to be had.
//!
//! A tenant is behind while any of the watch's queries lacks its rows. The watch then has that tenant's rows of *all* its queries as of
//! the last cut at which none did. Those are in the history, or else in the registry's gap answers. If they are in neither, as for a
//! query that is younger than the gap, the watch has no event there and waits like any other. So it does if one of its queries does not
//! say whose each row is, even if that query has no gap itself.
//!
//! An acknowledged cursor at which tenants are behind outlasts the history like any other. Its answers are saved as the history has them,
//! and the gap answers from before its gaps are kept with it. The query for which a tenant is behind may fail or be deleted, so the answers of the
//! others say so too.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cutwater_protocol::{Behind, BehindDigest, BehindFrom, Cut, Gaps, QueryId, SourcePositions, StreamGaps, Tenants};
use cutwater_rows::{Changes, ChangesBuilder, Sign, Value};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{
    Tenant,
    combination::{Lack, Version},
    query::{Query, Saved},
};
use crate::events::{SavedAnswer, TenantEvent};

/// So many ways in which ended queries may have left tenants behind are compared with a cursor's digest.
const MAX_GUESSES: usize = 256;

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
    /// The client has no answers yet of the last so many.
    pub(crate) added: usize,
    pub(crate) floor: Cut,
}

/// Takes a saved answer apart: what its [prefix](Tenant::prefix_of_acked) says, if it has one, and its rows.
pub(super) fn split_prefix(saved: &Changes) -> (Tenants, Vec<Behind>, Changes) {
    if saved.first_sign() != Some(Sign::Delete) {
        return (Tenants::new(), Vec::new(), saved.clone());
    }
    let (mut lacks, mut others) = (Tenants::new(), BTreeMap::<_, Behind>::new());
    for (_, row) in saved.iter().take_while(|&(sign, _)| sign == Sign::Delete) {
        match Vec::from_iter(row.values())[..] {
            [tenant, Value::Number(cut), Value::Number(other)] => {
                others.entry(other).or_default().0.insert(tenant.to_string().into(), Cut(cut as u64));
            }
            ref names => lacks.extend(names.iter().map(|name| name.to_string().into())),
        }
    }
    (lacks, others.into_values().collect(), saved.iter().filter(|&(sign, _)| sign == Sign::Insert).collect())
}

impl Tenant {
    /// What goes before the inserts of an answer that is saved for an acknowledged cursor: a delete for each tenant that it lacks. Further
    /// ones, each with a cut and a number, say who is behind for those other queries of that cursor that have other gaps.
    pub(crate) fn prefix_of_acked(&self, query: QueryId, cut: Cut, floor: Cut) -> Bytes {
        let mut names = ChangesBuilder::default();
        for tenant in self.suspensions.marks_at(query, cut).tenants() {
            names.push_values(Sign::Delete, [(**tenant).into()]);
        }
        let behind = |queries: &[QueryId]| Past::of(self, queries, floor).behind_at(cut).0;
        let (mut seen, mut others) = (Vec::new(), BTreeSet::new());
        for (&id, gaps) in self.suspensions.gaps.iter().take_while(|_| self.is_operator()) {
            if !gaps.tenants.is_empty() && !seen.contains(&gaps) && self.queries[&id].acked_cuts().contains(&cut) {
                seen.push(gaps);
                others.insert(behind(&[query, id]));
            }
        }
        others.remove(&behind(&[query]));
        for (number, other) in (0..).zip(others) {
            for (tenant, last) in other {
                names
                    .push_values(Sign::Delete, [(*tenant).into(), Value::Number(last.0 as i64), Value::Number(number)]);
            }
        }
        names.finish().pack()
    }

    /// The acknowledged cuts at which a query may lack some tenants. Where only its saved answer can tell, that is fetched.
    pub(super) fn partial_acks(&self, events: &mut Vec<TenantEvent>) -> BTreeSet<Cut> {
        let mut cuts = BTreeSet::new();
        for (&id, query) in self.queries.iter().filter(|&(&id, _)| self.suspensions.column(id).is_some()) {
            for cut in query.acked_cuts() {
                let follows_a_gap = query.gap_answers.range(..cut).next().is_some();
                let is_partial = match query.acked_answer(cut).filter(|_| follows_a_gap) {
                    Some(Saved { rows: None, .. }) => {
                        events.push(TenantEvent::FetchAnswer(SavedAnswer { tenant: self.id, query: id, cut }));
                        true
                    }
                    Some(saved) => saved.is_partial() || !saved.others.is_empty(),
                    None => {
                        query.saved_at(cut).is_some_and(Saved::is_partial)
                            || !self.suspensions.marks_at(id, cut).tenants().is_empty()
                    }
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
        let positions = self.pins.positions.get(&cut)?.clone()?;
        let lacks = self.suspensions.marks_at(query, cut).tenants().clone();
        Some(cutwater_runtime::encode(&GapNote { lacks, positions }).into())
    }

    /// A cut whose positions some note waits for.
    pub(crate) fn wants_positions(&self) -> Option<Cut> {
        self.pins.positions.iter().find_map(|(&cut, read)| read.is_none().then_some(cut))
    }
}

impl<'a> Past<'a> {
    /// As a tenant itself knows it, whatever its fork does.
    pub(super) fn of(tenant: &'a Tenant, queries: &'a [QueryId], floor: Cut) -> Self {
        Past { tenant, foremost: tenant, queries, added: 0, floor }
    }

    /// The gaps of a partial watch: it has no event within those for all, and a tenant is behind within its own.
    pub(crate) fn gaps(self) -> StreamGaps {
        let gaps = self.gaps_by_tenant();
        if self.queries.iter().all(|&id| self.foremost.suspensions.column(id).is_some()) {
            return gaps;
        }
        StreamGaps { all: gaps.any(), ..StreamGaps::default() }
    }

    /// The same for the queries that name tenants. It tells which rows a client at some cut can have.
    fn gaps_by_tenant(self) -> StreamGaps {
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
        let within = self.gaps_by_tenant().tenants.into_iter().filter(|(_, gaps)| gaps.contains(cut));
        Behind(within.map(|(tenant, gaps)| (tenant, gaps.last_outside(cut))).collect())
    }

    /// The same at a client's cursor. Some of its queries may have ended, and what the others' answers have noted of such is only a guess
    /// until the digest has confirmed it.
    pub(crate) fn behind_at_cursor(self, cut: Cut, digest: BehindDigest) -> Result<Behind, Lack> {
        let own = self.known_behind_at(cut)?;
        if own.digest() == digest {
            return Ok(own);
        }
        let mut others = BTreeSet::new();
        for &query in self.queries {
            let Some(saved) = self.tenant.queries[&query].acked_answer(cut) else { continue };
            saved.rows.as_ref().ok_or(Lack::Unfetched(SavedAnswer { tenant: self.tenant.id, query, cut }))?;
            others.extend(saved.others.iter().map(|behind| &behind.0));
        }
        let mut guesses = others.into_iter().powerset().take(MAX_GUESSES).map(|some| {
            let mut all = own.clone();
            for (tenant, &last) in some.into_iter().flatten() {
                all.0.insert(tenant.clone(), last.min(all.cut_of(tenant, last)));
            }
            all
        });
        guesses.find(|guess| guess.digest() == digest).ok_or(Lack::Gone)
    }

    /// As far as the queries themselves tell, at a cut that may be an acknowledged one from before the history.
    fn known_behind_at(self, cut: Cut) -> Result<Behind, Lack> {
        let mut tenants = Tenants::new();
        for (id, query) in self.queries.iter().map(|&id| (id, &self.tenant.queries[&id])) {
            tenants.extend(if self.has_answer(id, cut) {
                self.foremost.suspensions.marks_at(id, cut).tenants().clone()
            } else if query.failure.is_some() {
                continue;
            } else {
                let unfetched = Lack::Unfetched(SavedAnswer { tenant: self.tenant.id, query: id, cut });
                query.saved_at(cut).ok_or(Lack::Gone)?.lacks.clone().ok_or(unfetched)?
            });
        }
        let known = self.behind_at(cut);
        let last = |tenant: &str| known.0.get(tenant).copied().or_else(|| self.last_with(tenant, cut));
        let behind = tenants.into_iter().map(|tenant| last(&tenant).map(|last| (tenant, last)));
        behind.collect::<Option<_>>().map(Behind).ok_or(Lack::Gone)
    }

    /// Whether a client at a cut would need rows that the queries lack there.
    pub(crate) fn is_in_gap(self, cut: Cut, behind: &Behind) -> bool {
        let gaps = self.gaps_by_tenant();
        let is_lacked = |tenant: &str| self.queries.iter().any(|&id| !self.has_rows(id, tenant, cut));
        gaps.all.contains(cut) || gaps.tenants_at(cut).iter().any(|it| !behind.0.contains_key(it) && is_lacked(it))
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
        let mixing = |(index, &query)| Some((index, suspensions.mixing(query)?.to_owned()));
        if let Some(found) = self.queries.iter().enumerate().find_map(mixing) {
            return Some(found);
        }
        let before = since.previous();
        let lacks =
            |id: &QueryId| self.tenant.queries[id].since > before && self.tenant.queries[id].saved_at(before).is_none();
        let youngest = self.queries.iter().enumerate().filter(|&(_, id)| lacks(id)).max_by_key(|&(_, id)| id)?;
        let why = "has no answer from before a tenant began to wait: it is younger, or that answer could not be saved";
        Some((youngest.0, why.to_owned()))
    }

    /// Whether a query's history leads back to a cut, or has only been trimmed there, so that its answer can be recomputed.
    pub(crate) fn has_answer(self, id: QueryId, cut: Cut) -> bool {
        let Query { since, trimmed, first_cut, .. } = *self.tenant.queries[&id];
        cut >= since || since == trimmed && cut >= self.floor.max(first_cut)
    }

    /// Whether a query's rows of a tenant at a cut can be had.
    pub(super) fn has_rows(self, id: QueryId, tenant: &str, cut: Cut) -> bool {
        if self.has_answer(id, cut) {
            self.foremost.suspensions.gaps.get(&id).is_none_or(|gaps| !gaps.lack(tenant, cut))
        } else {
            let lacks = self.tenant.queries[&id].saved_at(cut).and_then(|saved| saved.lacks.as_ref());
            lacks.is_some_and(|lacks| !lacks.contains(tenant))
        }
    }

    /// The cut as of which a tenant is behind, given the last before the part of its gap that is known.
    fn last_with(self, tenant: &str, before: Cut) -> Option<Cut> {
        let with_tenants = || self.queries.iter().filter(|&&id| self.foremost.suspensions.column(id).is_some());
        // Before a query's history the gap may go further back, to one of its gap answers.
        let unknown = with_tenants().map(|id| &self.tenant.queries[id]).filter(|query| before < query.since);
        let saved = unknown.flat_map(|query| query.gap_answers.range(..before).map(|(&cut, _)| cut));
        // No answer is saved once its query has failed, but a client that has the query has those rows. One that is added needs them,
        // so whether it has failed since makes no difference to its span. Nor does a verdict count: that query comes back with a diff from those rows.
        let kept = &self.queries[..self.queries.len() - self.added];
        let client_has = |id: QueryId, cut| {
            let query = &self.tenant.queries[&id];
            query.failure.is_some() && cut < query.since && kept.contains(&id)
        };
        BTreeSet::from_iter(saved.chain([before])).into_iter().rfind(|&cut| {
            with_tenants().all(|&id| self.has_rows(id, tenant, cut) || client_has(id, cut))
                && (cut >= self.floor || self.positions(cut).is_some())
        })
    }

    fn positions(self, cut: Cut) -> Option<SourcePositions> {
        let noted =
            || self.queries.iter().find_map(|id| self.tenant.queries[id].gap_answers.get(&cut)?.positions.as_ref());
        self.tenant.pins.positions.get(&cut).and_then(Option::as_ref).or_else(noted).cloned()
    }
}
