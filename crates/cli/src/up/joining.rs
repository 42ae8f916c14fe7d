//! `cutwater up --join`: gets the catalog from a gateway of a running cluster, in place of a network file and flags.
//!
//! Only a host with an empty folder asks to join, so a restart does not undo a drain. One with a folder asks only for the latest
//! catalog, and can do without. It takes that only if most of the registry's replicas have moved while it was down: a gateway does not
//! name its cluster, as they do, and the folder may be another cluster's.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use cutwater_api::{Join, Membership};
use cutwater_client::Client;
use cutwater_protocol::catalog::{CatalogTag, StoredCatalog};
use cutwater_runtime::{Build, NodeId};
use cutwater_topology::{Catalog, Host, Publisher};

use super::{following::Known, preflight, upgrade};
use crate::data_dir::DataDir;

/// For how long a host that has a folder waits for an answer.
const RESTART_TIMEOUT: Duration = Duration::from_secs(1);

/// The machine that joins.
pub struct Newcomer {
    pub host: Host,
    pub port: Option<u16>,
    pub tls: bool,
}

/// Gives the catalog to start by, which is then in the folder, and the cluster's retention if that is known.
pub fn join(
    client: Client,
    data: &DataDir,
    Newcomer { host, port, tls }: Newcomer,
    build: &Build,
) -> Result<(Known, Option<Duration>)> {
    let Some(record) = data.record()? else {
        preflight::is_this_machine(&host.name)?;
        let membership = client.join(&host.name, &Join { zone: host.zone, port }).context("cannot join")?;
        // A folder that has lost only its record may know more than the gateway.
        let stored = data.catalog().unwrap_or_default();
        let known = Catalog::decode(&stored.bytes, None).ok().filter(|_| stored.tag.version > 0).map(Arc::new);
        let (catalog, retention) = adopt(data, &membership, known.clone(), known.map(|known| known.cluster), tls)?;
        return Ok((Known { first: catalog.clone(), catalog, tag: data.catalog()?.tag }, Some(retention)));
    };
    preflight::is_folder_of(&host.name, &record, data)?;
    let first = Catalog::first(preflight::check_recorded(&record, data)?, record.layout.clone());
    let (first, stored) = (upgrade::agree(first, Some(&record), build), data.catalog()?);
    // The record alone does not give the ids of a cluster that had been changed when the host joined.
    if stored.tag.version == 0 && record.unplanned.is_some() {
        let membership = client.membership(&host.name).with_context(|| {
            format!(
                "{} has lost its catalog, and the cluster has not sent one; start its other hosts first",
                data.0.display()
            )
        })?;
        let (catalog, retention) = adopt(data, &membership, None, record.unplanned, tls)?;
        return Ok((Known { first, catalog, tag: data.catalog()?.tag }, Some(retention)));
    }
    let known = upgrade::open_catalog(&stored, &first)?;
    let (catalog, retention) = match client.with_timeout(RESTART_TIMEOUT).membership(&host.name) {
        Ok(membership) => {
            let (catalog, retention) = adopt(data, &membership, Some(known.clone()), Some(known.cluster), tls)?;
            (catalog, Some(retention))
        }
        Err(error) => {
            tracing::warn!(%error, "going by the catalog in the folder");
            (known, record.retention)
        }
    };
    Ok((Known { first, catalog, tag: data.catalog()?.tag }, retention))
}

/// Saves and gives the cluster's catalog, unless the `known` one will do. It must be of the folder's `cluster`.
fn adopt(
    data: &DataDir,
    membership: &Membership,
    known: Option<Arc<Catalog>>,
    cluster: Option<[u8; 32]>,
    tls: bool,
) -> Result<(Arc<Catalog>, Duration)> {
    ensure!(
        tls == membership.tls,
        "give --tls-cert and --tls-key if, and only if, the cluster's other hosts have them"
    );
    let (bytes, retention) =
        (BASE64_STANDARD.decode(&membership.catalog)?, Duration::from_millis(membership.retention_ms));
    let catalog = Catalog::decode(&bytes, known.as_deref())?;
    ensure!(
        cluster.is_none_or(|cluster| cluster == catalog.cluster),
        "{} belongs to another cluster: choose another --data",
        data.0.display()
    );
    let follows = |known: &Catalog| catalog.continues(known) && !catalog.undoes_moves_of(known);
    if let Some(known) = known.clone().filter(|known| !follows(known) || finds_registry(known, &catalog)) {
        return Ok((known, retention));
    }
    if catalog.version > 0 {
        let stored = StoredCatalog { tag: CatalogTag::of(catalog.version, &bytes), bytes: bytes.into(), cluster: None };
        if let Err(error) = data.save_catalog(&stored) {
            // On a full disk, it starts as if no gateway had answered.
            let Some(known) = known else { return Err(error) };
            tracing::warn!("{error:#}");
            return Ok((known, retention));
        }
    }
    Ok((Arc::new(catalog), retention))
}

/// Whether most of the registry's replicas are still where an earlier catalog has them.
fn finds_registry(earlier: &Catalog, latest: &Catalog) -> bool {
    let has_moved = |&replica: &NodeId| earlier.layout.node(replica).address() != latest.layout.node(replica).address();
    earlier.layout.copies(Publisher::Registry).into_iter().filter(has_moved).count() < 2
}

#[cfg(test)]
mod tests {
    use cutwater_topology::{Definition, Layout, Network, Placement};

    use super::*;

    #[test]
    fn a_folder_keeps_its_catalog_while_that_leads_to_most_of_the_registry() {
        let definition = Definition::new("[sources.s]\nschema = 's.dl'", [("s.dl", ".decl r(x: number)")]);
        let (network, hosts) = (Network::check(&definition).unwrap(), ["a", "b", "c"].map(|it| it.parse().unwrap()));
        let layout = Layout::plan(&network, &Placement { hosts: hosts.into(), ..Placement::default() }).unwrap();
        let known = Catalog::first(network, layout);
        let moves = Vec::from_iter(known.layout.copies(Publisher::Registry).into_iter().map(|replica| (replica, 0)));
        for (moved, version) in [(0, 0), (1, 0), (2, 1), (3, 1)] {
            let catalog = BASE64_STANDARD.encode(known.move_nodes(&moves[..moved]).unwrap().encode());
            let (membership, folder) =
                (Membership { catalog, retention_ms: 1, tls: false }, tempfile::tempdir().unwrap());
            let data = DataDir(folder.path().to_owned());
            let (taken, _) = adopt(&data, &membership, Some(known.clone()), Some(known.cluster), false).unwrap();
            assert_eq!([taken.version, data.catalog().unwrap().tag.version], [version; 2], "{moved} have moved");

            // Nor does it go back to the catalog of a gateway that is behind.
            let behind = Membership { catalog: BASE64_STANDARD.encode(known.next().encode()), ..membership };
            let later = Arc::new(taken.next().next());
            let (kept, _) = adopt(&data, &behind, Some(later.clone()), Some(known.cluster), false).unwrap();
            assert_eq!([kept.version, data.catalog().unwrap().tag.version], [later.version, version]);

            // Nor to that of a second cluster, which has gone further from before the moves.
            let second = known.next().next().next().next().next();
            let second = Membership { catalog: BASE64_STANDARD.encode(second.encode()), ..behind };
            let (kept, _) = adopt(&data, &second, Some(later.clone()), Some(known.cluster), false).unwrap();
            assert_eq!(kept.version, later.version, "{moved} have moved");
        }
    }
}
