//! What `up` does so that hosts can change their build.

use std::sync::Arc;

use anyhow::{Result, bail};
use cutwater_membership::PASSING_OVER;
use cutwater_protocol::catalog::StoredCatalog;
use cutwater_runtime::Build;
use cutwater_topology::{Catalog, FORMAT};

use crate::data_dir::ClusterRecord;

/// The catalog that a folder has. If this version does not take a staged revision, the other hosts discard that once they hear it.
pub fn open_catalog(stored: &StoredCatalog) -> Result<Arc<Catalog>> {
    let catalog = Catalog::decode_unless_staged(&stored.bytes, None)?;
    if catalog.version == stored.tag.version {
        return Ok(catalog.into());
    }
    if catalog.layout.hosts.len() == 1 {
        return Ok(Catalog::decode(&stored.bytes, None)?.into());
    }
    tracing::warn!("{PASSING_OVER}");
    Ok(catalog.into())
}

/// Refuses to run by a later format than the build speaks.
pub fn check_format(format: u32, Build { version, formats }: &Build) -> Result<()> {
    let gone_on = format!("the cluster has gone on to format {format}, and cannot go back");
    match format {
        _ if format <= formats.max => Ok(()),
        ..=FORMAT => bail!("{gone_on}: start this host without --max-format {}; its data is unharmed", formats.max),
        _ => bail!(
            "{gone_on}: version {version} speaks only {formats}, so start a later one; this host's data is unharmed"
        ),
    }
}

/// Refuses a folder whose rules had another meaning in the version that last ran in it.
pub fn check_meaning(record: Option<&ClusterRecord>, catalog: &Catalog) -> Result<()> {
    Ok(record.map_or(Ok(()), |record| catalog.check_meaning(record.format))?)
}
