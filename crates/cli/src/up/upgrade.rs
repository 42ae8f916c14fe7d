//! What `up` does so that hosts can change their build one at a time.
//!
//! Until a cluster has been changed, each host works out its catalog from the network and the flags. Another build might
//! come to another layout or digest, and would not be let in. So it takes both from the folder, with the format.

use std::sync::Arc;

use anyhow::{Result, bail};
use cutwater_log_client::PASSING_OVER;
use cutwater_protocol::catalog::StoredCatalog;
use cutwater_runtime::Build;
use cutwater_topology::{Catalog, FORMAT};

use super::following::Known;
use crate::data_dir::{ClusterRecord, Plan};

/// The plan that a folder has from another build.
pub fn inherited<'a>(record: Option<&'a ClusterRecord>, build: &Build) -> Option<&'a Plan> {
    record?.plan.as_ref().filter(|plan| plan.planner != *build)
}

/// Makes version 0 of the catalog the same as at the other hosts, whichever build they run.
pub fn agree(mut first: Arc<Catalog>, record: Option<&ClusterRecord>, build: &Build) -> Arc<Catalog> {
    let catalog = Arc::make_mut(&mut first);
    catalog.format = build.formats.max;
    if catalog.layout.hosts.len() > 1 {
        // From a format that is no longer spoken, all hosts change together.
        let spoken = record.map(|record| record.format).filter(|&format| format >= build.formats.min);
        catalog.format = spoken.unwrap_or(catalog.format);
        catalog.planner = Some(build.clone());
        if let Some(Plan { planner, cluster }) = inherited(record, build) {
            (catalog.planner, catalog.cluster) = (Some(planner.clone()), *cluster);
        }
    }
    first
}

/// Has a host with an empty folder begin in the format of its cluster, and not in the latest, so that it can still go back.
pub fn keep_to(format: u32, known: &mut Known) {
    let first = Arc::make_mut(&mut known.first);
    first.format = first.format.min(format);
    known.catalog = known.first.clone();
}

/// The catalog that a folder has. If this version does not take a staged revision, the other hosts discard that once they hear it.
pub fn open_catalog(stored: &StoredCatalog, first: &Arc<Catalog>) -> Result<Arc<Catalog>> {
    if stored.tag.version == 0 {
        return Ok(first.clone());
    }
    let catalog = Catalog::decode_unless_staged(&stored.bytes, Some(first))?;
    if catalog.version == stored.tag.version {
        return Ok(catalog.into());
    }
    if catalog.layout.hosts.len() == 1 {
        return Ok(Catalog::decode(&stored.bytes, Some(first))?.into());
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

#[cfg(test)]
mod tests {
    use cutwater_runtime::Formats;
    use cutwater_topology::{Definition, Layout, Network, Placement};

    use super::*;

    #[test]
    fn another_build_takes_the_digest_and_the_format_from_the_folder() {
        let build = |max: u32| Build { version: max.to_string(), formats: Formats { min: max - 1, max } };
        let definition = Definition::new("[sources.s]\nschema = 's.dl'", [("s.dl", ".decl r(x: number)")]);
        let network = Network::check(&definition).unwrap();
        let hosts = ["a", "b", "c"].map(|name| name.parse().unwrap()).into();
        let layout = Layout::plan(&network, &Placement { hosts, ..Placement::default() }).unwrap();
        let first = Catalog::first(network, layout.clone());
        let record = ClusterRecord {
            format: 8,
            definition,
            given: None,
            layout,
            host: "a".into(),
            secret_file: "secret".into(),
            tls: false,
            retention: None,
            plan: Some(Plan { planner: build(8), cluster: [8; 32] }),
            unplanned: None,
        };
        let agreed = |record, max| {
            let catalog = agree(first.clone(), record, &build(max));
            (catalog.format, catalog.cluster)
        };
        assert_eq!(agreed(None, 9), (9, first.cluster));
        assert_eq!(agreed(Some(&record), 8), (8, first.cluster));
        assert_eq!(agreed(Some(&record), 9), (8, [8; 32]));
        assert_eq!(agreed(Some(&record), 10), (10, [8; 32]));
    }
}
