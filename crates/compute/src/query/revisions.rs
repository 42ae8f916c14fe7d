//! Which revision is in force at each cut that an evaluator has read of the registry.
//!
//! The registry's stream alone says when a revision takes effect. The catalog, which comes by another way and at any time,
//! only says what that revision is.

use std::sync::Arc;

use cutwater_protocol::Cut;
use cutwater_topology::{Network, Quotas, Revision, RevisionId};

/// Each revision with its first cut, in order. The first also stands for all earlier cuts.
pub(crate) struct Revisions(Vec<(Cut, Revision)>);

impl Revisions {
    pub(crate) fn new(cut: Cut, revision: Revision) -> Self {
        Revisions(vec![(cut, revision)])
    }

    pub(crate) fn push(&mut self, cut: Cut, revision: Revision) {
        self.0.push((cut, revision));
    }

    /// The last one, with its first cut.
    pub(crate) fn latest(&self) -> (RevisionId, Cut) {
        let (cut, revision) = self.0.last().expect("there is always one");
        (revision.id, *cut)
    }

    /// The network of the last one.
    pub(crate) fn network(&self) -> &Arc<Network> {
        &self.at(Cut(u64::MAX)).network
    }

    /// The one in force at a cut.
    pub(crate) fn at(&self, cut: Cut) -> &Revision {
        &self.0[self.index_at(cut)].1
    }

    /// Those that come into force after a cut.
    pub(crate) fn after(&self, cut: Cut) -> &[(Cut, Revision)] {
        &self.0[self.index_at(cut) + 1..]
    }

    /// The highest quotas that a tenant has from a cut on. So one that is behind is held to no quota before its time.
    pub(crate) fn quotas(&self, tenant: &str, cut: Cut) -> Quotas {
        let quotas = self.0[self.index_at(cut)..].iter().map(|(_, revision)| revision.network.quotas.of(tenant));
        quotas.reduce(Quotas::max).expect("there is always one")
    }

    /// Forgets those that are in force at no cut from this one on.
    pub(crate) fn forget_before(&mut self, cut: Cut) {
        self.0.drain(..self.index_at(cut));
    }

    fn index_at(&self, cut: Cut) -> usize {
        self.0.iter().rposition(|&(first, _)| first <= cut).unwrap_or(0)
    }
}
