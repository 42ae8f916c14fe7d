//! The catalog, as the registry holds it: opaque bytes under a version, and the views of the present revision.
//!
//! Queries and catalogs are entries of one log. So a query is registered either before a revision, which then finds it, or
//! after, and is then checked against that revision's views, however stale the gateway that compiled it.

use cutwater_protocol::catalog::{CatalogChange, CatalogTag, StoredCatalog};
use cutwater_topology::{RevisionId, ViewId};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CatalogState {
    pub(crate) stored: StoredCatalog,
    pub(super) revision: RevisionId,
    /// `None` at version 0, whose views every gateway has.
    views: Option<Vec<ViewId>>,
}

impl CatalogState {
    pub(super) fn is_followed_by(&self, change: &CatalogChange) -> bool {
        change.catalog.tag.version == self.stored.tag.version + 1
    }

    /// The change to a next version with the same revision, which has these bytes. `first` is the views of version 0.
    pub(crate) fn change_to(&self, bytes: Vec<u8>, first: impl FnOnce() -> Vec<ViewId>) -> CatalogChange {
        let catalog = StoredCatalog {
            tag: CatalogTag::of(self.stored.tag.version + 1, &bytes),
            bytes: bytes.into(),
            cluster: None,
        };
        let views = self.views.clone().unwrap_or_else(first);
        CatalogChange { catalog, revision: self.revision, views, spares_queries_of: None }
    }

    pub(super) fn has_views(&self, read: &[ViewId]) -> bool {
        self.views.as_ref().is_none_or(|views| are_among(read, views))
    }
}

impl From<CatalogChange> for CatalogState {
    fn from(CatalogChange { catalog, revision, views, .. }: CatalogChange) -> Self {
        CatalogState { stored: catalog, revision, views: Some(views) }
    }
}

/// Whether some views are all in a list that is in order.
pub(super) fn are_among(read: &[ViewId], views: &[ViewId]) -> bool {
    read.iter().all(|view| views.binary_search(view).is_ok())
}
