//! A catalog as the registry and each host's data folder keep it: compressed JSON.
//!
//! It holds each revision's text and ids, and nothing that a compiler has made, so a later build reads it too. A revision
//! leaves out the files that the one before has. To the registry it is opaque, so a new field is no new format of the logs.

use std::{convert::Infallible, sync::Arc};

use cutwater_runtime::Fatal;
use serde::{Deserialize, Serialize};

use super::{Catalog, Roster, numbering::Ids};
use crate::{Definition, Network, OLDEST_SPOKEN_FORMAT, definition::Omitted};

const FORMATS_OF_0_2: std::ops::RangeInclusive<u32> = 4..=6;

#[derive(Serialize, Deserialize)]
struct StoredNetwork {
    definition: Arc<Definition>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    omitted: Option<Omitted>,
    ids: Ids,
}

impl Catalog<StoredNetwork> {
    fn compress(&self) -> Vec<u8> {
        lz4_flex::block::compress_prepend_size(&serde_json::to_vec(self).expect("every catalog can be encoded"))
    }

    fn decompress(bytes: &[u8]) -> Result<Self, Fatal> {
        let json = lz4_flex::block::decompress_size_prepended(bytes).map_err(Fatal::malformed::<Catalog>)?;
        let mut stored: Self = serde_json::from_slice(&json).map_err(Fatal::malformed::<Catalog>)?;
        let mut before = None;
        for revision in stored.revisions.iter_mut().chain(stored.staged.as_mut().map(|it| &mut it.revision)) {
            let StoredNetwork { definition, omitted, .. } = &mut revision.network;
            let whole = definition.restored(omitted.take().as_ref(), before.as_deref());
            *definition = whole.ok_or_else(|| Fatal::malformed::<Catalog>("a revision lacks a file"))?;
            before = Some(definition.clone());
        }
        Ok(stored)
    }
}

impl Catalog {
    /// Its stored form.
    pub fn encode(&self) -> Vec<u8> {
        let mut before = None;
        let store = |_, network: &Arc<Network>| {
            let (definition, omitted) =
                network.definition.abridged(before.replace(network.definition.clone()).as_deref());
            Ok::<_, Infallible>(StoredNetwork { definition, omitted, ids: Ids::of(network) })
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

    /// The roster of a stored form, if that is of this one's cluster. Nothing is compiled.
    pub fn roster_in(&self, bytes: &[u8]) -> Option<Roster> {
        Catalog::decompress(bytes).ok().filter(|stored| stored.cluster == self.cluster).map(|stored| stored.roster())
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
        let limits = known.map(|known| known.network().limits).unwrap_or_default();
        let mut before: Option<Arc<Network>> = None;
        stored.convert(|id, StoredNetwork { definition, ids, .. }| {
            let compiled = known.filter(|known| known.cluster == stored.cluster).and_then(|known| known.revision(id));
            let is_same = |network: &&Arc<Network>| network.definition == *definition && Ids::of(network) == *ids;
            if let Some(network) = compiled.map(|revision| &revision.network).filter(is_same) {
                return Ok(before.insert(network.clone()).clone());
            }
            let checked = Network::check(definition).map_err(|errors| {
                Fatal::config(format!(
                    "this version does not take a network that the cluster runs, so start the later one on this host. To go back \
                     after that, `cutwater rollback` or `apply` a network that this version takes, and wait for the retention\n\n{errors}"
                ))
            })?;
            let mut network = Network { limits, ..ids.restore(&checked, &stored.past.sources) };
            before.iter().for_each(|before| network.share_with(before));
            Ok(before.insert(network.into()).clone())
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Cut, Epoch, Layout, PackedCatalog, Placement, Revision, StageError, StageOptions};

    #[test]
    fn revisions_that_leave_a_file_alone_neither_store_nor_pack_nor_hold_it_again() {
        let facts = String::from_iter((0..5000u64).map(|n| format!("r({}).", n.pow(3) % 999_983)));
        let network = |queries: u64| {
            let text = format!("sources.s.schema = 's.dl'\nprograms.p.rules = 'p.dl'\nquotas.t.queries = {queries}");
            let rules = format!(".decl r(x: number) .output r {facts}");
            Network::check(&Definition::new(&text, [("s.dl", ".decl r(x: number)"), ("p.dl", &rules)])).unwrap()
        };
        let mut catalog = Catalog::first(network(0), Layout::plan(&network(0), &Placement::default()).unwrap());
        let options = StageOptions { breaks_queries: false, drops_facts: false, timeout: Duration::MAX };
        let sizes = Vec::from_iter((1..=8).map(|n| {
            let at = (Epoch { began: 1, nonce: 1 }, Cut(n));
            catalog = catalog.stage(&network(n), at, options).unwrap().commit().record_cut(at).into();
            (catalog.encode().len(), PackedCatalog::new(&catalog).0.len())
        }));
        assert!(sizes[7].0.abs_diff(sizes[0].0).max(sizes[7].1 - sizes[0].1) < facts.len() / 8, "{sizes:?}");

        let staged = catalog.stage(&network(9), (Epoch { began: 1, nonce: 1 }, Cut(9)), options).unwrap();
        let mut later = PackedCatalog::new(&staged).unpack().unwrap();
        later.share_with(&catalog);
        let plan = |revision: &Revision| revision.network.programs.values().next().unwrap().plan.clone();
        assert!(later.all_revisions().rev().take(2).all(|it| Arc::ptr_eq(&plan(it), &plan(catalog.present()))));

        let decoded = Catalog::decode(&catalog.encode(), None).unwrap();
        for read in [&*catalog, &decoded, &PackedCatalog::new(&catalog).unpack().unwrap()] {
            for (n, revision) in (0..).zip(&read.revisions) {
                let (own, whole) = (&revision.network.definition, network(n).definition);
                assert!(*own == whole && own.digest() == whole.digest());
                assert!(Arc::ptr_eq(&plan(revision), &plan(&read.revisions[0])));
            }
        }
    }

    fn with_rules(rules: &str) -> Network {
        let text = "sources.s.schema = 's.dl'\nprograms.p.rules = 'p.dl'\nviews.r.from = 'p.r'";
        let rules = format!(".decl r(x: number) .output r {rules}");
        Network::check(&Definition::new(text, [("s.dl", ".decl r(x: number)"), ("p.dl", &rules)])).unwrap()
    }

    fn apply(catalog: &Catalog, network: &Network) -> Result<Catalog, StageError> {
        let options = StageOptions { breaks_queries: false, drops_facts: false, timeout: Duration::MAX };
        let at = (Epoch { began: 1, nonce: 1 }, Cut(catalog.version + 1));
        Ok(catalog.stage(network, at, options)?.commit().record_cut(at))
    }

    fn first() -> Catalog {
        let layout = Layout::plan(&with_rules(""), &Placement::default()).unwrap();
        Arc::unwrap_or_clone(Catalog::first(with_rules(""), layout))
    }

    #[test]
    fn no_step_of_a_catalog_unpacks_a_plan() {
        let earlier = apply(&first(), &with_rules("r(1).")).unwrap();
        let catalog = apply(&earlier, &with_rules("r(2).")).unwrap();
        let decoded = Catalog::decode(&catalog.encode(), None).unwrap();
        let mut unpacked = PackedCatalog::new(&catalog).unpack().unwrap();
        unpacked.share_with(&earlier);
        for read in [catalog, decoded, unpacked] {
            assert!(read.continues(&earlier) && read.collect(read.present().in_force_at.unwrap()).is_some());
            let mut programs = read.revisions.iter().flat_map(|revision| &revision.network.programs);
            assert!(programs.clone().all(|(_, program)| !program.plan.is_unpacked()));
            assert!(programs.all(|(_, program)| {
                postcard::to_stdvec(&program.plan.encoded()) == postcard::to_stdvec(&**program.plan)
            }));
        }
    }

    #[test]
    fn large_replaced_revisions_admit_only_a_rollback_until_the_floor_has_passed_them() {
        let large = |n: u32| with_rules(&format!("r({n}). // {}", "x".repeat(12 << 20)));
        let full = (1..=4).fold(first(), |catalog, n| apply(&catalog, &large(n)).unwrap());
        assert_eq!(apply(&full, &with_rules("r(5).")).err(), Some(StageError::TooLarge));
        assert!(apply(&full, &large(3)).is_ok());
        let collected = full.collect(full.revisions[2].in_force_at.unwrap()).unwrap();
        assert!(apply(&collected, &with_rules("r(5).")).is_ok());
    }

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
