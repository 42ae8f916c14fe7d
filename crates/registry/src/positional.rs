//! The registry as the snapshots of formats 3 to 9 have it.
//!
//! Their encoding names no fields, so these types never change. A present type that is used here as it is must leave its
//! definition here before it changes: the golden files of `cutwater-log` tell.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_protocol::{Cut, Epoch, QueryId, log::Query};
use cutwater_topology::ViewId;
use serde::Deserialize;

use crate::{
    Registered, Registry,
    answers::{Saving, Usage},
    catalog::CatalogState,
    cursors::KeptCursor,
    format3_limits::Shares,
    gap_answers::GapAnswers,
    versions::Versions,
};

/// In formats 3 and 4.
#[derive(Deserialize)]
pub struct Registry3 {
    names: BTreeMap<String, BTreeMap<String, QueryId>>,
    queries: BTreeMap<QueryId, Registered3>,
    seal: Option<(Epoch, Cut)>,
    unsaved: BTreeSet<((Epoch, Cut), QueryId)>,
    saved: Usage,
    shares: Shares,
    query_bytes: u64,
}

#[derive(Deserialize)]
struct Registered3 {
    tenant: String,
    name: String,
    text: String,
    known: Query3,
    answer: Saving,
}

#[derive(Deserialize)]
struct Query3 {
    id: QueryId,
    views: Vec<ViewId>,
    acked: Option<(Epoch, Cut)>,
    failure: Option<String>,
}

/// From format 5 on.
#[derive(Deserialize)]
pub struct Registry5(Registry3, CatalogState);

impl From<Registry3> for Registry {
    fn from(Registry3 { names, queries, seal, unsaved, saved, shares, query_bytes }: Registry3) -> Self {
        let mut registry = Registry { names, seal, unsaved, saved, shares, query_bytes, ..Registry::default() };
        for Registered3 { tenant, name, text, known, answer } in queries.into_values() {
            let Query3 { id, views, acked, failure } = known;
            let known = Query {
                id,
                views,
                acked,
                failure,
                acked_behind: Default::default(),
                ended: None,
                has_parameters: false,
                verdict: None,
            };
            let kept = KeptCursor { references: 1, answer, ..KeptCursor::default() };
            registry.cursors.extend(known.acked.map(|acked| ((id, acked), kept)));
            registry.queries.insert(id, Registered { tenant, name, text, known, last_answered: None });
        }
        registry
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
pub struct Additions8 {
    seals: BTreeMap<QueryId, (Epoch, Cut)>,
    postponed: BTreeSet<QueryId>,
    gap_answers: GapAnswers<(), ()>,
    work: BTreeMap<QueryId, u64>,
}

/// Gives a registry what was stored apart from it.
pub fn add(registry: &mut Registry, Additions7(versions): Additions7, later: Additions8) {
    let Additions8 { seals, postponed, gap_answers, work } = later;
    (registry.versions, registry.seals, registry.gap_answers, registry.work) =
        (versions, seals, gap_answers.into(), work);
    registry.cursors.iter_mut().for_each(|((id, _), kept)| kept.is_postponed = postponed.contains(id));
}
