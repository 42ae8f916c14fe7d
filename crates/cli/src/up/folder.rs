//! The [`State`] in which `up` finds its folder, and what it records there before any node starts.

use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use cutwater_membership::{Known, Origin, State};
use cutwater_topology::{Catalog, Network};

use super::upgrade;
use crate::{
    data_dir::{ClusterRecord, DataDir},
    init::Permit,
};

/// The state of a folder that has had a cluster.
///
/// Without a catalog, version 0 follows from the record, unless the host came to its cluster later. No version before 0.6.0 stored it.
pub fn state(data: &DataDir, record: Option<&ClusterRecord>) -> Result<Option<State>> {
    let stored = data.catalog()?;
    if !stored.bytes.is_empty() {
        return Ok(Some(passed_over(Known { catalog: upgrade::open_catalog(&stored)?, stored }).into()));
    }
    let Some(record) = record else { return Ok(None) };
    let mut first = Catalog::first(recorded_network(record, data)?, record.layout.clone());
    let is_derived = record.digest.is_none_or(|digest| digest == first.cluster);
    // Another build may have come to another digest, which the labels have.
    if let Some(digest) = record.digest.or(record.plan.as_ref().map(|plan| plan.cluster)) {
        Arc::make_mut(&mut first).cluster = digest;
    }
    Ok(Some(if is_derived { Known::new(first).into() } else { State::Joining(first) }))
}

/// A host that has passed over a staged revision is like one that has yet to hear of it.
fn passed_over(known: Known) -> Known {
    if known.catalog.version == known.stored.tag.version {
        return known;
    }
    Known::new(known.catalog).of(known.stored.cluster)
}

/// The network with which this host was first started.
pub fn recorded_network(record: &ClusterRecord, data: &DataDir) -> Result<Network> {
    let folder = data.0.display();
    Network::check(&record.definition)
        .map_err(|errors| anyhow!("this version does not take the network that {folder} belongs to\n\n{errors}"))
}

/// Makes a catalog the folder's. Only a host that is founding keeps its permit, so that a crash does not leave it half done.
pub fn save_catalog(data: &DataDir, Known { stored, .. }: &Known, origin: Origin) -> Result<()> {
    if origin == Origin::Cluster {
        Permit(data).withdraw()?;
    }
    if data.catalog().is_ok_and(|saved| saved == *stored) { Ok(()) } else { data.save_catalog(stored) }
}

/// The same as `up` starts. On a full disk an earlier catalog will do, as if the host had yet to hear of this one.
pub fn save_first_catalog(data: &DataDir, known: &Known, origin: Origin) -> Result<()> {
    let Err(error) = save_catalog(data, known, origin) else { return Ok(()) };
    ensure!(Catalog::digest_in(&data.catalog()?.bytes) == Some(known.catalog.cluster), error);
    tracing::warn!("{error:#}");
    Ok(())
}
