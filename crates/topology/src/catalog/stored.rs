//! A catalog as the registry and each host's data folder keep it: compressed JSON.
//!
//! It holds each revision's text and ids, and nothing that a compiler has made, so a later build reads it too. To the registry
//! it is opaque, so a new field is no new format of the logs.

use std::{convert::Infallible, sync::Arc};

use cutwater_runtime::Fatal;
use serde::{Deserialize, Serialize};

use super::{Catalog, numbering::Ids};
use crate::{Definition, Network, OLDEST_SPOKEN_FORMAT};

const FORMATS_OF_0_2: std::ops::RangeInclusive<u32> = 4..=6;

#[derive(Serialize, Deserialize)]
struct StoredNetwork {
    definition: Arc<Definition>,
    ids: Ids,
}

impl Catalog<StoredNetwork> {
    fn compress(&self) -> Vec<u8> {
        lz4_flex::block::compress_prepend_size(&serde_json::to_vec(self).expect("every catalog can be encoded"))
    }

    fn decompress(bytes: &[u8]) -> Result<Self, Fatal> {
        let json = lz4_flex::block::decompress_size_prepended(bytes).map_err(Fatal::malformed::<Catalog>)?;
        serde_json::from_slice(&json).map_err(Fatal::malformed::<Catalog>)
    }
}

impl Catalog {
    /// Its stored form.
    pub fn encode(&self) -> Vec<u8> {
        let store = |_, network: &Arc<Network>| {
            Ok::<_, Infallible>(StoredNetwork { definition: network.definition.clone(), ids: Ids::of(network) })
        };
        let Ok(stored) = self.convert(store);
        stored.compress()
    }

    /// The [digest](Catalog::cluster) in a stored form, which is read without compiling anything.
    pub fn digest_in(bytes: &[u8]) -> Option<[u8; 32]> {
        #[derive(Deserialize)]
        struct DigestOnly {
            cluster: [u8; 32],
        }
        let json = lz4_flex::block::decompress_size_prepended(bytes).ok()?;
        serde_json::from_slice(&json).ok().map(|DigestOnly { cluster }| cluster)
    }

    /// The [digest of the ids](Catalog::ids_digest) of a stored form. Nothing is compiled.
    pub fn ids_digest_in(bytes: &[u8]) -> Option<u64> {
        Some(Catalog::decompress(bytes).ok()?.ids_digest_by(|network| &network.definition))
    }

    /// The version that brought the latest revocation of a stored form. Nothing is compiled.
    pub fn revoked_in(bytes: &[u8]) -> Option<u64> {
        Some(Catalog::decompress(bytes).ok()?.revocations.version)
    }

    /// Reads the stored form. It compiles only the revisions that a `known` catalog lacks, and takes over its limits.
    pub fn decode(bytes: &[u8], known: Option<&Catalog>) -> Result<Catalog, Fatal> {
        Catalog::compile(Catalog::decompress(bytes)?, known)
    }

    /// The same for a host that has gone back to a version which may not take the staged revision. It then has the version
    /// from before that was staged, like any host that has yet to hear of it.
    pub fn decode_unless_staged(bytes: &[u8], known: Option<&Catalog>) -> Result<Catalog, Fatal> {
        Catalog::decode(bytes, known).or_else(|refusal| {
            let mut stored = Catalog::decompress(bytes)?;
            stored.version = stored.staged.take().ok_or(refusal)?.revision.id.0 - 1;
            let mut catalog = Catalog::compile(stored, known)?;
            catalog.drop_unused_nodes();
            Ok(catalog)
        })
    }

    /// Refuses rules to which the version that stored them, in this format, gave another meaning. Answers would change with no diff.
    pub fn check_meaning(&self, format: u32) -> Result<(), Fatal> {
        let mut revisions = self.all_revisions().filter(|_| FORMATS_OF_0_2.contains(&format));
        revisions.try_for_each(|revision| revision.network.definition.check_as_in_0_2()).map_err(|errors| {
            Fatal::config(format!(
                "version 0.2.0 runs these atoms as the test, and this one would read the relation. Start version 0.2.0 again, \
                 or restore the backup with it, `apply` rules in which the relation has another name, wait for the retention, \
                 and then upgrade\n\n{errors}"
            ))
        })
    }

    fn compile(mut stored: Catalog<StoredNetwork>, known: Option<&Catalog>) -> Result<Catalog, Fatal> {
        // All hosts have then changed their build together, as this one talks to none that sends an earlier format.
        stored.format = stored.format.max(OLDEST_SPOKEN_FORMAT);
        stored.convert(|id, StoredNetwork { definition, ids }| {
            let compiled = known.filter(|known| known.cluster == stored.cluster).and_then(|known| known.revision(id));
            let is_same = |network: &&Arc<Network>| network.definition == *definition && Ids::of(network) == *ids;
            if let Some(network) = compiled.map(|revision| &revision.network).filter(is_same) {
                return Ok(network.clone());
            }
            let checked = Network::check(definition).map_err(|errors| {
                Fatal::config(format!(
                    "this version does not take a network that the cluster runs, so start the later one on this host. To go back \
                     after that, `cutwater rollback` or `apply` a network that this version takes, and wait for the retention\n\n{errors}"
                ))
            })?;
            let limits = known.map(|known| known.network().limits).unwrap_or_default();
            Ok(Arc::new(Network { limits, ..ids.restore(&checked, &stored.past.sources) }))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Layout, Placement};

    #[test]
    fn rules_that_version_0_2_reads_otherwise_are_refused_if_that_has_stored_them() {
        let rules =
            ".decl cidr_contains(a: symbol, b: symbol) .decl r(a: symbol) .output r r(a) :- cidr_contains(a, a).";
        let text = "[sources.s]\nschema = 's.dl'\n[programs.p]\nrules = 'p.dl'";
        let network =
            Network::check(&Definition::new(text, [("s.dl", ".decl r(x: number)"), ("p.dl", rules)])).unwrap();
        let layout = Layout::plan(&network, &Placement::default()).unwrap();
        let catalog = Catalog::first(network, layout);
        assert_eq!([3, 4, 6, 7].map(|format| catalog.check_meaning(format).is_ok()), [true, false, false, true]);
    }
}
