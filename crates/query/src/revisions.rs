//! Which revision is in force at each cut that an evaluator has read of the registry.
//!
//! The registry's stream alone says when a revision takes effect. The catalog, which comes by another way and at any time,
//! only says what that revision is.

use std::sync::Arc;

use cutwater_protocol::Cut;
use cutwater_topology::{Network, QuotaTable, Quotas, Revision, RevisionId};

pub(crate) struct Revisions {
    /// Each revision with its first cut, in order. The first also stands for all earlier cuts.
    kept: Vec<(Cut, Revision)>,
    /// The ids of those before, each with the first cut of the next. A slow reader may still be within an event of any.
    forgotten: Vec<(RevisionId, Cut)>,
}

impl Revisions {
    pub(crate) fn new(cut: Cut, revision: Revision) -> Self {
        Revisions { kept: vec![(cut, revision)], forgotten: Vec::new() }
    }

    /// The same, after those that were in force [before](Revisions::before) that cut.
    pub(crate) fn following(forgotten: Vec<(RevisionId, Cut)>, cut: Cut, revision: Revision) -> Self {
        Revisions { kept: vec![(forgotten.last().map_or(cut, |&(_, until)| until), revision)], forgotten }
    }

    /// The ids of those that have been replaced by a cut, each with the first cut of the next.
    pub(crate) fn before(&self, cut: Cut) -> Vec<(RevisionId, Cut)> {
        let kept = self.kept.windows(2).map(|pair| (pair[0].1.id, pair[1].0));
        self.forgotten.iter().copied().chain(kept).take_while(|&(_, until)| until <= cut).collect()
    }

    pub(crate) fn push(&mut self, cut: Cut, revision: Revision) {
        self.kept.push((cut, revision));
    }

    /// The last one, with its first cut.
    pub(crate) fn latest(&self) -> (RevisionId, Cut) {
        let (cut, revision) = self.kept.last().expect("there is always one");
        (revision.id, *cut)
    }

    /// The network of the last one.
    pub(crate) fn network(&self) -> &Arc<Network> {
        &self.at(Cut(u64::MAX)).network
    }

    /// The one in force at a cut from the floor on.
    pub(crate) fn at(&self, cut: Cut) -> &Revision {
        &self.kept[self.index_at(cut)].1
    }

    /// The id of the one in force at any cut.
    pub(crate) fn id_at(&self, cut: Cut) -> RevisionId {
        let forgotten = self.forgotten.get(self.forgotten.partition_point(|&(_, until)| until <= cut));
        forgotten.map_or_else(|| self.at(cut).id, |&(id, _)| id)
    }

    /// Those that come into force after a cut.
    pub(crate) fn after(&self, cut: Cut) -> &[(Cut, Revision)] {
        &self.kept[self.index_at(cut) + 1..]
    }

    /// The highest quotas that a tenant has from a cut on. So one that is behind is held to no quota before its time.
    pub(crate) fn quotas(&self, tenant: &str, cut: Cut) -> Quotas {
        let quotas = self.kept[self.index_at(cut)..].iter().map(|(_, revision)| revision.network.quotas.of(tenant));
        quotas.reduce(Quotas::max).expect("there is always one")
    }

    /// The highest that it has ever had, given the catalog's `former` ones.
    pub(crate) fn highest_quotas(&self, tenant: &str, former: Option<&QuotaTable>) -> Quotas {
        former.iter().fold(self.quotas(tenant, Cut(0)), |quotas, former| quotas.max(former.of(tenant)))
    }

    /// Forgets all but the ids of those that are in force at no cut from this one on.
    pub(crate) fn forget_before(&mut self, cut: Cut) {
        let oldest = self.index_at(cut);
        self.forgotten.extend(self.kept.windows(2).take(oldest).map(|pair| (pair[0].1.id, pair[1].0)));
        self.kept.drain(..oldest);
    }

    fn index_at(&self, cut: Cut) -> usize {
        self.kept.iter().rposition(|&(first, _)| first <= cut).unwrap_or(0)
    }
}
