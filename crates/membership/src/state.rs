//! The states of a host.
//!
//! ```text
//!   Empty ─────┬── every log host has none, or the founder sends its catalog ──▶ Founding ── the cluster has an id ──▶ Member
//!   Restoring ─┤                                                                                                        ▲
//!   Joining ───┴── a replica sends its cluster's catalog ───────────────────────────────────────────────────────────────┘
//! ```
//!
//! No host goes back to the left, and within one cluster none goes back to an earlier catalog.

use std::sync::Arc;

use cutwater_protocol::{ClusterId, catalog::StoredCatalog};
use cutwater_topology::Catalog;

use crate::{HostLogs, Origin};

/// A catalog that a host goes by, and the form in which it keeps that.
#[derive(Clone, Debug)]
pub struct Known {
    /// The catalog.
    pub catalog: Arc<Catalog>,
    /// Its stored form, which names its cluster once that has an id.
    pub stored: StoredCatalog,
}

impl Known {
    /// A catalog that no registry has sent.
    pub fn new(catalog: Arc<Catalog>) -> Known {
        Known { stored: StoredCatalog::new(&catalog), catalog }
    }

    /// For one that was found in a folder: until its cluster has an id, the host may be the one that is founding that.
    pub(crate) fn origin(&self) -> Origin {
        if self.stored.cluster.is_some() { Origin::Cluster } else { Origin::Own }
    }

    /// The same, as the catalog of this cluster.
    pub fn of(self, cluster: Option<ClusterId>) -> Known {
        Known { stored: StoredCatalog { cluster, ..self.stored }, ..self }
    }
}

/// What a host has. In the first three states it runs no node, and its catalog only says where to ask.
#[derive(Clone, Debug)]
pub enum State {
    /// Nothing, but what follows from its network file and its flags. With a permit it may found that cluster.
    Empty(Arc<Catalog>),
    /// A backup, from which it begins this cluster unless that is running.
    Restoring(Arc<Catalog>),
    /// It knows that it has a cluster, as it has joined one or lost its catalog, and so never founds.
    Joining(Arc<Catalog>),
    /// A catalog whose cluster has no id, as its log servers have yet to meet.
    Founding(Known),
    /// A catalog of a cluster that has been founded.
    Member(Known),
}

impl From<Known> for State {
    fn from(known: Known) -> State {
        if known.stored.cluster.is_some() { State::Member(known) } else { State::Founding(known) }
    }
}

impl State {
    /// The catalog that the host goes by, or else the one that says where to ask.
    pub fn catalog(&self) -> &Arc<Catalog> {
        match self {
            State::Empty(catalog) | State::Restoring(catalog) | State::Joining(catalog) => catalog,
            State::Founding(known) | State::Member(known) => &known.catalog,
        }
    }

    /// The catalog that the host goes by, if it has one.
    pub fn known(&self) -> Option<&Known> {
        match self {
            State::Founding(known) | State::Member(known) => Some(known),
            _ => None,
        }
    }

    pub(crate) fn cluster(&self) -> Option<ClusterId> {
        self.known()?.stored.cluster
    }

    /// The only way to another state.
    pub(crate) fn change(&mut self, next: Known, origin: Origin, logs: &HostLogs) {
        let (cluster, version) = (next.stored.cluster, next.stored.tag.version);
        assert_eq!(version, next.catalog.version, "a catalog is kept with its own stored form");
        assert!(logs.cluster.is_none_or(|own| cluster == Some(own)), "a host goes with its logs");
        match (&*self, origin) {
            (State::Empty(own) | State::Restoring(own), Origin::Own) => {
                assert!(Arc::ptr_eq(own, &next.catalog) && cluster.is_none(), "a host begins only what was ordered");
                assert!(!logs.have_entries, "no cluster is begun over entries");
            }
            (_, Origin::Own) => panic!("only an empty or a restored host begins a cluster"),
            (State::Empty(_) | State::Joining(_), Origin::Cluster) => {}
            (State::Restoring(own), Origin::Cluster) => {
                assert!(own.cluster == next.catalog.cluster && cluster.is_some(), "a backup yields to its own cluster");
            }
            (State::Founding(own), Origin::Cluster) => {
                let is_alike = own.catalog.cluster == next.catalog.cluster;
                assert!(!is_alike || version >= own.stored.tag.version, "a catalog never goes back");
                assert!(is_alike || !logs.have_entries || logs.cluster.is_some(), "entries keep their network");
            }
            (State::Member(own), Origin::Cluster) => {
                assert!(cluster.is_some(), "a member stays one");
                assert!(cluster != own.stored.cluster || version > own.stored.tag.version, "a catalog never goes back");
            }
        }
        *self = next.into();
    }
}
