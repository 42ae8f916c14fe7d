//! `cutwater up --join`: asks a gateway of a running cluster where that is, in place of a network file and flags.
//!
//! Only a host with an empty folder asks to join, so a restart does not undo a drain. The catalog itself comes from the registry, as
//! for any host: a gateway does not name its cluster, and may be behind.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use cutwater_api::{Join, Membership};
use cutwater_client::Client;
use cutwater_membership::{State, places_of};
use cutwater_topology::{Catalog, Host};

use super::{Found, folder, wakeups::Wakeups};
use crate::data_dir::{ClusterRecord, DataDir};

/// For how long a host that has a catalog waits for an answer.
const RESTART_TIMEOUT: Duration = Duration::from_secs(1);

/// The machine that joins.
pub struct Newcomer {
    pub host: Host,
    pub port: Option<u16>,
    pub tls: bool,
}

/// `found` is what the folder holds, if anything.
pub fn join(
    client: Client,
    data: &DataDir,
    record: Option<&ClusterRecord>,
    found: Option<State>,
    Newcomer { host, port, tls }: Newcomer,
) -> Result<Found> {
    let answer = match (record, &found) {
        (None, _) => {
            Ok(client.join(&host.name, &Join { zone: host.zone, port, tls: Some(tls) }).context("cannot join")?)
        }
        (_, Some(State::Joining(_))) => client.membership(&host.name),
        _ => client.with_timeout(RESTART_TIMEOUT).membership(&host.name),
    };
    let Membership { catalog, retention_ms, tls: has_tls } = match answer {
        Ok(membership) => membership,
        Err(error) => {
            tracing::warn!(%error, "no gateway answers, so this host goes by its folder");
            let state = found.expect("a folder with a record is not empty");
            return Ok(Found { retention: record.and_then(|record| record.retention), ..state.into() });
        }
    };
    ensure!(tls == has_tls, Join::TLS_DIFFERS);
    let own = found.as_ref().map(|state| &**state.catalog());
    let latest = Catalog::decode(&BASE64_STANDARD.decode(&catalog)?, own)?;
    ensure!(
        own.is_none_or(|own| own.cluster == latest.cluster),
        "{} belongs to another cluster: choose another --data",
        data.0.display()
    );
    let retention = Some(Duration::from_millis(retention_ms));
    Ok(match found.filter(|state| state.known().is_some()) {
        Some(state) => {
            let told = state.catalog().undoes_moves_of(&latest).then(|| places_of(&latest.layout));
            Found { told, retention, ..state.into() }
        }
        None => Found { retention, ..State::Joining(Arc::new(latest)).into() },
    })
}

/// Waits for the catalog that its heartbeats bring about, in which the cluster counts on this host as a witness. No node runs before.
pub fn finish(host: &str, mut catalog: Arc<Catalog>, data: &DataDir, wakeups: &Wakeups) -> Result<Arc<Catalog>> {
    while catalog.is_joining(host) {
        tracing::info!("waits for the cluster to record that this host has joined");
        let (known, origin) = wakeups.wait_for_catalog()?;
        folder::save_first_catalog(data, &known, origin)?;
        catalog = known.catalog;
    }
    Ok(catalog)
}
