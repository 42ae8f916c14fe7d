//! The catalog, as the registry holds it: opaque bytes under a version, and the views of the present revision.
//!
//! Queries and catalogs are entries of one log. So a query is registered either before a revision, which then finds it, or
//! after, and is then checked against that revision's views, however stale the gateway that compiled it.

use cutwater_protocol::catalog::{CatalogChange, StoredCatalog};
use cutwater_topology::{RevisionId, ViewId};
use serde::{Deserialize, Serialize};

/// The catalog in the registry.
#[derive(Default, Serialize, Deserialize)]
pub struct CatalogState {
    /// Its bytes and its tag.
    pub stored: StoredCatalog,
    pub(super) revision: RevisionId,
    /// `None` at version 0, whose views every gateway has.
    views: Option<Vec<ViewId>>,
}

impl CatalogState {
    pub(super) fn is_followed_by(&self, change: &CatalogChange) -> bool {
        change.catalog.tag.version == self.stored.tag.version + 1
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
    read.iter().all(|view| *view == ViewId::CLOCK || views.binary_search(view).is_ok())
}
