//! Fencing tokens (Kleppmann, 2016) for catalogs, by which a source's log refuses a gateway that has missed a change.
//!
//! A gateway checks a write's token and encodes its rows by its own catalog, and needs no registry for that. So a change that
//! bears on either is also recorded in the source's log, as a *fence*. After it, the log takes no request by an earlier catalog.

use serde::{Deserialize, Serialize};

use super::{Catalog, Staged};
use crate::{Network, SourceId};

/// Names one version of one cluster's catalog. Entries of sources hold it, so its fields never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogStamp {
    /// The start of [`Catalog::cluster`].
    pub cluster: [u8; 4],
    /// See [`Catalog::version`].
    pub version: u64,
}

impl CatalogStamp {
    /// Whether a fence keeps it out. One that came with a backup does not, as a restored cluster uses versions again.
    pub fn is_before(self, fence: CatalogStamp) -> bool {
        self.cluster == fence.cluster && self.version < fence.version
    }
}

impl Catalog {
    /// Names this version.
    pub fn stamp(&self) -> CatalogStamp {
        CatalogStamp { cluster: *self.cluster.first_chunk().expect("a digest is longer"), version: self.version }
    }

    /// The last step before a commit. The sources that it makes `alone` are written so, or one of its cuts could hide a change, and
    /// the relations that must be empty are closed. `None` if the staged revision needs no such step, or has taken it.
    pub fn switch_writes(&self) -> Option<Catalog> {
        let staged = self.staged.as_ref().filter(|staged| !staged.has_switched_writes)?;
        let is_needed = self.source_ids().any(|source| self.awaits_fence(source));
        is_needed
            .then(|| Catalog { staged: Some(Staged { has_switched_writes: true, ..staged.clone() }), ..self.next() })
    }

    /// Whether a source's changes are written as `alone`.
    pub fn writes_alone(&self, source: SourceId) -> bool {
        let begun = self.staged.iter().filter(|staged| staged.has_switched_writes);
        let mut revisions = begun.map(|staged| &staged.revision).chain([self.present()]);
        revisions.any(|revision| revision.network.sources.get(source.0).is_some_and(|source| source.is_alone))
    }

    /// Whether the commit of the staged revision waits for a fence at a source.
    pub fn awaits_fence(&self, source: SourceId) -> bool {
        self.is_becoming_alone(source) || !self.must_be_empty(source).is_empty()
    }

    fn is_becoming_alone(&self, source: SourceId) -> bool {
        let is_alone = |network: &Network| network.sources.get(source.0).map(|source| source.is_alone);
        self.staged.as_ref().is_some_and(|staged| is_alone(&staged.revision.network) == Some(true))
            && is_alone(self.network()) == Some(false)
            && !self.is_only_staged(source)
    }

    /// The fence that a commit needs at a source, until its log has recorded that.
    pub fn pending_fence(&self, source: SourceId) -> Option<CatalogStamp> {
        let &(_, version) = self.past.unfenced.iter().find(|(it, _)| *it == source)?;
        Some(CatalogStamp { version, ..self.stamp() })
    }

    /// Forgets the pending fences that have been recorded. `None` if none has.
    pub fn without_fences(&self, is_recorded: impl Fn(SourceId, u64) -> bool) -> Option<Catalog> {
        self.past.unfenced.iter().any(|&(source, version)| is_recorded(source, version)).then(|| {
            let mut next = self.next();
            next.past.unfenced.retain(|&(source, version)| !is_recorded(source, version));
            next
        })
    }

    /// As this version commits a network: a source needs a fence if that changes its `alone`, closes it to tenants, or removes it or a relation.
    /// What a revision adds, an earlier gateway cannot write.
    pub(super) fn require_fences(&mut self, next: &Network) {
        let present = self.network().clone();
        for (index, (new, old)) in next.sources.iter().zip(&present.sources).enumerate() {
            if new.is_alone != old.is_alone
                || old.is_open_to_tenants && !new.is_open_to_tenants
                || new.is_removed && !old.is_removed
                || !present.relations_lost_in(next, SourceId(index)).is_empty()
            {
                self.past.unfenced.retain(|(source, _)| source.0 != index);
                self.past.unfenced.push((SourceId(index), self.version));
            }
        }
    }
}
