//! Which network files `up` takes, once the catalog and no longer the file says what the cluster runs.
//!
//! It takes one that the cluster has had, one that this folder has been started with, and any after `restore`. Settings count, and
//! comments do not. It changes nothing by them, and does not let the operator believe that it has.

use anyhow::{Result, bail};
use cutwater_topology::{Catalog, Network, RevisionId};

use crate::data_dir::{ClusterRecord, DataDir};

/// How many differences between two networks are listed.
const MAX_DIFFERENCES: usize = 50;

pub fn is_taken(network: &Network, catalog: &Catalog, record: Option<&ClusterRecord>) -> bool {
    let mut own = record.into_iter().flat_map(|record| record.given.iter().chain([&record.definition]));
    own.any(|definition| definition.describes(network)) || catalog.has_had(network)
}

/// Refuses a network that [is not taken](is_taken), and else says what of it is not in force.
pub fn check(network: &Network, catalog: &Catalog, data: &DataDir) -> Result<()> {
    if is_taken(network, catalog, data.record()?.as_ref()) {
        return announce(network, catalog);
    }
    let (present, folder) = (Network::check(&catalog.network().definition)?, data.0.display());
    let differences = list(network.all_differences(&present));
    if network.differences(&present).is_empty() {
        bail!(
            "the cluster of {folder} has been changed, so only `cutwater apply` changes its quotas and `memory`:{differences}\n\
             apply this file while the other hosts run; or start with the values that it had, and then apply it"
        );
    }
    let has_other_hosts = catalog.layout.hosts.len() > 1;
    let unheard = if has_other_hosts {
        "\nif it was applied while this host was down, the registry has to be up to say so"
    } else {
        ""
    };
    bail!(
        "the data in {folder} belongs to another network:{differences}\nstart it with a network that it has had, and then \
         change it with `cutwater apply`{unheard}"
    )
}

/// Says how a network differs from the one in force, if it does.
pub fn announce(network: &Network, catalog: &Catalog) -> Result<()> {
    if !catalog.network().definition.has_texts_of(&network.definition) {
        warn(network.all_differences(&Network::check(&catalog.network().definition)?), catalog);
    }
    Ok(())
}

/// The same for a host that has started by its own file, and now gets the catalog that was made from another host's.
pub fn announce_replaced(own: &Catalog, next: &Catalog) {
    if own.version == 0 && next.present().id == RevisionId::FIRST {
        warn(own.network().changed_settings(next.network()), next);
    }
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
