//! Which network files `up` takes. The catalog says what the cluster runs, and the file only where an empty host is to ask.
//!
//! It takes one that the cluster has had, one that this folder has been started with, and any on an empty or a restored folder. Settings
//! count, and comments do not. It changes nothing by them, and does not let the operator believe that it has.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use cutwater_membership::{Inquiry, Known, Origin};
use cutwater_runtime::{Secrets, process::Datagrams};
use cutwater_topology::{Catalog, Network, NodeKind};

use super::{log_folders::LogFolders, wakeups::Wakeups};
use crate::data_dir::{ClusterRecord, DataDir};

/// For how long the other hosts are given to send a later catalog, before a network that this one has never had is refused.
const ASKING_TIME: Duration = Duration::from_secs(3);
/// How many differences between two networks are listed.
const MAX_DIFFERENCES: usize = 50;

/// Makes an [`Inquiry`] on a port of its own.
pub struct Inquirer<'a> {
    host: &'a str,
    datagrams: Datagrams,
    inquiry: Inquiry,
}

impl<'a> Inquirer<'a> {
    pub fn new(host: &'a str, secrets: &Secrets) -> Result<Self> {
        let datagrams = Datagrams::bind(host, 0, secrets.clone()).context("cannot open a UDP port")?;
        Ok(Inquirer { host, inquiry: Inquiry::new(host.to_owned(), datagrams.port()?, fastrand::u64(..)), datagrams })
    }

    /// Whether the host has a log server by the latest catalog, as the answers so far show. It asks again.
    pub fn confirms_log_server(&mut self, own: &Known) -> bool {
        self.datagrams.receive().into_iter().for_each(|call| self.inquiry.receive(call));
        self.inquiry.ask(own, |host, port, call| self.datagrams.send(host, port, call));
        let mut nodes = own.catalog.layout.nodes_on(self.host);
        self.inquiry.is_latest(own) && nodes.any(|(_, node)| matches!(node.kind, NodeKind::Log { .. }))
    }
}

/// Gives the catalog to start by, and says what of the network is not in force; or refuses the network.
///
/// A host `can_wait` for a registry that is down, unless that is known to need its nodes. It may not start before it has heard this host.
pub fn check(
    network: &Network,
    mut latest: (Known, Origin),
    record: Option<&ClusterRecord>,
    data: &DataDir,
    log_folders: &LogFolders,
    wakeups: &Wakeups,
    mut can_wait: impl FnMut(&Known) -> Result<bool>,
) -> Result<(Known, Origin)> {
    let mut own = record.into_iter().flat_map(|record| record.given.iter().chain([&record.definition]));
    let is_own = own.any(|definition| definition.describes(network));
    let mut has_warned = false;
    while !is_own && !latest.0.catalog.has_had(network) {
        // The other hosts may have gone on to this network while this one was down.
        let (catalog, waits) = (&latest.0.catalog, can_wait(&latest.0)?);
        let Some(later) = (catalog.layout.hosts.len() > 1).then(|| wakeups.wait(ASKING_TIME)).transpose()?.flatten()
        else {
            // Or no host that is up could save its catalog. The supervisor gets that once the registry runs.
            let unsaved = if has_warned { None } else { log_folders.registry_catalog(catalog) };
            if let Some(unsaved) = unsaved.filter(|it| it.has_had(network)) {
                return announce(network, &unsaved).map(|()| latest);
            }
            if !waits {
                return Err(refusal(network, catalog, data)?);
            }
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(
                    "this host has never had this network, and waits for the log servers to say whether the cluster has. Start \
                     their hosts, or give this one a network that it has had"
                );
            }
            continue;
        };
        latest = later;
    }
    announce(network, &latest.0.catalog).map(|()| latest)
}

fn refusal(network: &Network, catalog: &Catalog, data: &DataDir) -> Result<anyhow::Error> {
    let (present, folder) = (Network::check(&catalog.network().definition)?, data.0.display());
    let differences = list(network.all_differences(&present));
    if network.differences(&present).is_empty() {
        return Ok(anyhow!(
            "only `cutwater apply` changes the quotas and `memory` of the cluster of {folder}:{differences}\n\
             apply this file while the other hosts run; or start with the values that it had, and then apply it"
        ));
    }
    let has_other_hosts = catalog.layout.hosts.len() > 1;
    let unheard = if has_other_hosts {
        "\nif it was applied while this host was down, the registry has to be up to say so"
    } else {
        ""
    };
    Ok(anyhow!(
        "the data in {folder} belongs to another network:{differences}\nstart it with a network that it has had, and then \
         change it with `cutwater apply`{unheard}"
    ))
}

/// Says how a network differs from the one in force, if it does.
pub fn announce(network: &Network, catalog: &Catalog) -> Result<()> {
    if !catalog.network().definition.has_texts_of(&network.definition) {
        warn(network.all_differences(&Network::check(&catalog.network().definition)?), catalog);
    }
    Ok(())
}

fn warn(differences: Vec<String>, catalog: &Catalog) {
    if !differences.is_empty() {
        tracing::warn!(
            "the cluster goes on with revision {}, which is not this network; `cutwater apply` would bring into force that:{}",
            catalog.present().number,
            list(differences)
        );
    }
}

fn list(mut differences: Vec<String>) -> String {
    if differences.len() > MAX_DIFFERENCES {
        let more = differences.split_off(MAX_DIFFERENCES).len();
        differences.push(format!("and {more} more"));
    }
    differences.iter().flat_map(|difference| ["\n  ", difference]).collect()
}
