//! The registry as the snapshots of formats 3 to 9 have it.
//!
//! Their encoding names no fields, so these types never change. A present type that is used here as it is must leave its
//! definition here before it changes: the golden files of `cutwater-log` tell.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_protocol::{Cut, Epoch, QueryId};
use serde::Deserialize;

use crate::{
    LastingCursors, Registered, Registry, answers::Usage, catalog::CatalogState, format3_limits::Shares,
    versions::Versions,
};

/// In formats 3 and 4.
#[derive(Deserialize)]
pub struct Registry3 {
    names: BTreeMap<String, BTreeMap<String, QueryId>>,
    queries: BTreeMap<QueryId, Registered>,
    seal: Option<(Epoch, Cut)>,
    unsaved: BTreeSet<((Epoch, Cut), QueryId)>,
    saved: Usage,
    shares: Shares,
    query_bytes: u64,
}

/// From format 5 on.
#[derive(Deserialize)]
pub struct Registry5(Registry3, CatalogState);

impl From<Registry3> for Registry {
    fn from(Registry3 { names, queries, seal, unsaved, saved, shares, query_bytes }: Registry3) -> Self {
        Registry { names, queries, seal, unsaved, saved, shares, query_bytes, ..Registry::default() }
    }
}

impl From<Registry5> for Registry {
    fn from(Registry5(earlier, catalog): Registry5) -> Self {
        Registry { catalog, ..earlier.into() }
    }
}

/// What format 7 has after that.
#[derive(Default, Deserialize)]
pub struct Additions7(Versions);

/// And format 8 after that.
#[derive(Default, Deserialize)]
pub struct Additions8(LastingCursors, BTreeMap<QueryId, u64>);

/// Gives a registry what was stored apart from it.
pub fn add(registry: &mut Registry, Additions7(versions): Additions7, Additions8(lasting, work): Additions8) {
    (registry.versions, registry.lasting, registry.work) = (versions, lasting, work);
}
