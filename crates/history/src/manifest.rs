//! An evaluator's manifest: all that it needs, besides its runs, to go on from a cut that all its tenants had passed.
//!
//! docs/model.md says why the diffs up to that cut may be kept.

use std::{collections::BTreeMap, io, sync::Arc};

use cutwater_protocol::{Cut, Epoch, Lineage, Marks, QueryId, StreamGaps};
use cutwater_rows::Changes;
use cutwater_runtime::{Disk, is_damage, record, record::Scan, transfer::Prefix};
use cutwater_topology::{FORMAT, RevisionId, Shard, ViewId};
use serde::{Deserialize, Serialize};

use crate::{
    queue::Span,
    run::{self, Run, RunInfo},
};

const NAME: &str = "manifest-";

/// The file.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub(crate) resume: Resume,
    pub(crate) kept: Kept,
    pub(crate) spans: Vec<(QueryId, Span)>,
    pub(crate) runs: Vec<RunInfo>,
}

/// The cut of a manifest, and what the streams must still say of it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Resume {
    /// Whose it is.
    pub shard: Shard,
    /// The cut's epoch.
    pub epoch: Epoch,
    /// The branches up to the cut.
    pub lineage: Lineage,
    /// The cut.
    pub cut: Cut,
    /// Which gaps each view is in there.
    pub gaps: BTreeMap<ViewId, Marks>,
    /// The cut at which the last process without a manifest started.
    pub first_cut: Cut,
}

/// What the streams at that cut do not tell.
#[derive(Default, Serialize, Deserialize)]
pub struct Kept {
    /// The earlier revisions, each with the first cut of the next.
    pub revisions: Vec<(RevisionId, Cut)>,
    /// In the order of their ids, once they have been read back.
    pub queries: Vec<KeptQuery>,
    /// The gaps of each query that has any, and its last answer if it is suspended.
    pub gaps: BTreeMap<QueryId, (StreamGaps, Option<Arc<Changes>>)>,
    /// For each query that is suspended for a verdict, the first cut of that gap.
    #[serde(default)]
    pub verdicts: BTreeMap<QueryId, Cut>,
    /// For each query that has failed before the cut, the last at which it has an answer, and why.
    pub failures: BTreeMap<QueryId, (Cut, String)>,
    /// The tenants' column in each answer of the operator's that has one. A query that has failed is not compiled again.
    pub tenant_columns: BTreeMap<QueryId, usize>,
}

/// How far back a query's history goes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct KeptQuery {
    /// Which.
    pub id: QueryId,
    /// The cut of its registration, or the one at which the last process without a manifest started.
    pub first_cut: Cut,
    /// It has every diff after this cut.
    pub since: Cut,
    /// The last cut whose diff has gone to the quota.
    pub trimmed: Cut,
}

impl Kept {
    /// What is kept of a query.
    pub fn query(&self, id: QueryId) -> Option<KeptQuery> {
        self.queries.binary_search_by_key(&id, |query| query.id).ok().map(|index| self.queries[index])
    }
}

impl Manifest {
    /// The manifest of this shard with its runs, if a disk has all of those. Any other run is removed.
    pub(crate) fn recover(disk: &dyn Disk, shard: Shard) -> io::Result<Option<(Manifest, Vec<Run>)>> {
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

    pub(crate) fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut bytes = Vec::new();
        record::put_value(&mut bytes, self);
        disk.replace(&name(), &bytes)
    }

    /// The manifest on a disk and then all runs, or nothing if there is no manifest.
    pub fn files(disk: &dyn Disk) -> io::Result<Vec<Prefix>> {
        if !disk.list()?.contains(&name()) {
            return Ok(Vec::new());
        }
        let manifest = Prefix::whole(disk, name());
        let runs = disk.list()?.into_iter().filter(|name| name.ends_with(run::SUFFIX));
        [manifest].into_iter().chain(runs.map(|name| Prefix::whole(disk, name))).collect()
    }

    /// Has the next process replay from the floor.
    pub fn remove(disk: &dyn Disk) -> io::Result<()> {
        disk.remove(&name())
    }
}

fn name() -> String {
    format!("{NAME}{FORMAT}")
}
