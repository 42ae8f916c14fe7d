//! An evaluator's manifest: all that it needs, besides its runs, to go on from a cut that all its tenants had passed.
//!
//! docs/model.md says why the diffs up to that cut may be kept.

use std::{collections::BTreeMap, io, sync::Arc};

use cutwater_protocol::{Cut, Epoch, Lineage, Marks, QueryId, StreamGaps};
use cutwater_rows::Changes;
use cutwater_runtime::{Disk, is_damage, record, record::Scan};
use cutwater_topology::{FORMAT, RevisionId, Shard, ViewId};
use serde::{Deserialize, Serialize};

use super::{
    queue::Span,
    run::{self, Run, RunInfo},
};

const NAME: &str = "manifest-";

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub(super) resume: Resume,
    pub(super) kept: Kept,
    pub(super) spans: Vec<(QueryId, Span)>,
    pub(super) runs: Vec<RunInfo>,
}

/// The cut of a manifest, and what the streams must still say of it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Resume {
    pub(crate) shard: Shard,
    pub(crate) epoch: Epoch,
    pub(crate) lineage: Lineage,
    pub(crate) cut: Cut,
    /// Which gaps each view is in there.
    pub(crate) gaps: BTreeMap<ViewId, Marks>,
    /// The cut at which the last process without a manifest started.
    pub(crate) first_cut: Cut,
}

/// What the streams at that cut do not tell.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Kept {
    /// The earlier revisions, each with the first cut of the next.
    pub(crate) revisions: Vec<(RevisionId, Cut)>,
    /// In the order of their ids, once they have been read back.
    pub(crate) queries: Vec<KeptQuery>,
    /// The gaps of each query that has any, and its last answer if it is suspended.
    pub(crate) gaps: BTreeMap<QueryId, (StreamGaps, Option<Arc<Changes>>)>,
    /// For each query that has failed before the cut, the last at which it has an answer, and why.
    pub(crate) failures: BTreeMap<QueryId, (Cut, String)>,
    /// The tenants' column in each answer of the operator's that has one. A query that has failed is not compiled again.
    pub(crate) tenant_columns: BTreeMap<QueryId, usize>,
}

/// The fields of a [`Query`](crate::tenant::Query) that say how far back its history goes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct KeptQuery {
    pub(crate) id: QueryId,
    pub(crate) first_cut: Cut,
    pub(crate) since: Cut,
    pub(crate) trimmed: Cut,
}

impl Kept {
    pub(crate) fn query(&self, id: QueryId) -> Option<KeptQuery> {
        self.queries.binary_search_by_key(&id, |query| query.id).ok().map(|index| self.queries[index])
    }
}

impl Manifest {
    /// The manifest of this shard with its runs, if a disk has all of those. Any other run is removed.
    pub(super) fn recover(disk: &dyn Disk, shard: Shard) -> io::Result<Option<(Manifest, Vec<Run>)>> {
        let found = match disk.list()?.contains(&name()).then(|| Manifest::read(disk)).transpose() {
            Err(error) if is_damage(&error) => None,
            found => found?.filter(|(manifest, _)| manifest.resume.shard == shard),
        };
        let runs = found.iter().flat_map(|(_, runs)| runs).map(|run| run::file_name(run.info.id));
        let named = Vec::from_iter(runs.chain(found.iter().map(|_| name())));
        let is_stale = |name: &String| (name.ends_with(run::SUFFIX) || name.starts_with(NAME)) && !named.contains(name);
        disk.list()?.into_iter().filter(is_stale).try_for_each(|name| disk.remove(&name))?;
        Ok(found)
    }

    fn read(disk: &dyn Disk) -> io::Result<(Manifest, Vec<Run>)> {
        let mut manifest: Manifest = Scan::new(&*disk.open(&name())?).next_value()?;
        manifest.kept.queries.sort_unstable_by_key(|query| query.id);
        let runs = manifest.runs.drain(..).map(|info| Run::open(disk, info)).collect::<io::Result<_>>()?;
        Ok((manifest, runs))
    }

    pub(super) fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut bytes = Vec::new();
        record::put_value(&mut bytes, self);
        disk.replace(&name(), &bytes)
    }

    /// Has the next process replay from the floor.
    pub(crate) fn remove(disk: &dyn Disk) -> io::Result<()> {
        disk.remove(&name())
    }
}

fn name() -> String {
    format!("{NAME}{FORMAT}")
}
