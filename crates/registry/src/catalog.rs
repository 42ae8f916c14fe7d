//! The catalog, as the registry holds it: opaque bytes under a version, and the views of the present revision.
//!
//! Queries and catalogs are entries of one log. So a query is registered either before a revision, which then finds it, or
//! after, and is then checked against that revision's views, however stale the gateway that compiled it.

use std::sync::OnceLock;

use cutwater_protocol::catalog::{CatalogChange, StoredCatalog};
use cutwater_topology::{Catalog, RevisionId, ViewId};
use serde::{Deserialize, Serialize};

/// The catalog in the registry.
#[derive(Default, Serialize, Deserialize)]
pub struct CatalogState {
    /// Its bytes and its tag.
    pub stored: StoredCatalog,
    pub(super) revision: RevisionId,
    /// `None` at version 0, whose views every gateway has.
    views: Option<Vec<ViewId>>,
    /// The version that brought the latest revocation, once that has been read from the bytes.
    #[serde(skip)]
    revoked_in: OnceLock<u64>,
}

impl CatalogState {
    /// The earliest version by which a gateway may serve: one with every revocation, and with the present revision.
    pub fn required_version(&self) -> u64 {
        let read = || Catalog::revoked_in(&self.stored.bytes).unwrap_or(self.stored.tag.version);
        self.revision.0.max(*self.revoked_in.get_or_init(read))
    }

    pub(super) fn is_followed_by(&self, change: &CatalogChange) -> bool {
        change.catalog.tag.version == self.stored.tag.version + 1
    }

    pub(super) fn has_views(&self, read: &[ViewId]) -> bool {
        self.views.as_ref().is_none_or(|views| are_among(read, views))
    }
}

impl From<CatalogChange> for CatalogState {
    fn from(CatalogChange { catalog, revision, views, .. }: CatalogChange) -> Self {
        CatalogState { stored: catalog, revision, views: Some(views), revoked_in: OnceLock::new() }
    }
}

/// Whether some views are all in a list that is in order.
pub(super) fn are_among(read: &[ViewId], views: &[ViewId]) -> bool {
    read.iter().all(|view| *view == ViewId::CLOCK || views.binary_search(view).is_ok())
}
