//! A catalog as the registry and each host's data folder keep it: compressed JSON.
//!
//! It holds each revision's text and ids, and nothing that a compiler has made, so a later build reads it too. To the registry
//! it is opaque, so a new field is no new format of the logs.

use std::{convert::Infallible, sync::Arc};

use cutwater_runtime::Fatal;
use serde::{Deserialize, Serialize};

use super::{Catalog, numbering::Ids};
use crate::{Definition, Network, OLDEST_SPOKEN_FORMAT};

#[derive(Serialize, Deserialize)]
struct StoredNetwork {
    definition: Arc<Definition>,
    ids: Ids,
}

impl Catalog {
    /// Its stored form.
    pub fn encode(&self) -> Vec<u8> {
        let store = |_, network: &Arc<Network>| {
            Ok::<_, Infallible>(StoredNetwork { definition: network.definition.clone(), ids: Ids::of(network) })
        };
        let Ok(stored) = self.convert(store);
        lz4_flex::block::compress_prepend_size(&serde_json::to_vec(&stored).expect("every catalog can be encoded"))
    }

    /// Reads the stored form. It compiles only the revisions that a `known` catalog lacks, and takes over its limits.
    pub fn decode(bytes: &[u8], known: Option<&Catalog>) -> Result<Catalog, Fatal> {
        let json = lz4_flex::block::decompress_size_prepended(bytes).map_err(Fatal::malformed::<Catalog>)?;
        let mut stored: Catalog<StoredNetwork> = serde_json::from_slice(&json).map_err(Fatal::malformed::<Catalog>)?;
        // All hosts have then changed their build together, as this one talks to none that sends an earlier format.
        stored.format = stored.format.max(OLDEST_SPOKEN_FORMAT);
        stored.convert(|id, StoredNetwork { definition, ids }| {
            let compiled = known.filter(|known| known.cluster == stored.cluster).and_then(|known| known.revision(id));
            let is_same = |network: &&Arc<Network>| network.definition == *definition && Ids::of(network) == *ids;
            if let Some(network) = compiled.map(|revision| &revision.network).filter(is_same) {
                return Ok(network.clone());
            }
            let checked = Network::check(definition).map_err(|errors| {
                Fatal::config(format!("this version does not take a network that the cluster runs\n\n{errors}"))
            })?;
            let limits = known.map(|known| known.network().limits).unwrap_or_default();
            Ok(Arc::new(Network { limits, ..ids.restore(&checked, &stored.past.sources) }))
        })
    }
}
