//! Digests of what a catalog's ids stand for. An id is used again only after the registry has been put back from a copy, and
//! these tell the two uses apart.

use std::collections::BTreeSet;

use serde::Serialize;
use sha2::{Digest, Sha256};

use super::{Catalog, Revision, RevisionId};
use crate::{Definition, NodeKind, Output, ProgramId, Publisher};

impl Catalog {
    /// Equal for two catalogs of a cluster that have the same revisions, revocations, programs and evaluators, wherever those run. Nodes
    /// compare it in their handshake, so every build must come to the same.
    pub fn ids_digest(&self) -> u64 {
        self.ids_digest_by(|network| &network.definition)
    }

    /// A digest of all that a program's stream follows from, other than the logs. It is for one build.
    pub fn rules_digest(&self, program: ProgramId) -> u64 {
        let network = self.network_of(program).expect("a program of the catalog");
        let (mut digest, mut upstream) = (Sha256::new(), BTreeSet::from([program]));
        while let Some(id) = upstream.pop_last() {
            let program = &network.programs[&id];
            add(&mut digest, &(id, program.plan.encoded(), &program.inputs, program.workers));
            for &Output { publisher, relation } in program.inputs.iter().flat_map(|(_, from)| from) {
                match publisher {
                    Publisher::Program(input) => drop(upstream.insert(input)),
                    Publisher::Source(id) => {
                        add(&mut digest, &(self.source_name(id), self.relation_name(id, relation)))
                    }
                    Publisher::Cuts | Publisher::Registry => {}
                }
            }
        }
        finish(digest)
    }
}

impl<N> Catalog<N> {
    pub(super) fn ids_digest_by(&self, definition: impl Fn(&N) -> &Definition) -> u64 {
        let mut digest = Sha256::new();
        for Revision { id, network, staged_at, in_force_at, .. } in
            self.revisions.iter().chain(self.staged.as_ref().map(|staged| &staged.revision))
        {
            // Hosts may have the first network with other comments and quotas.
            let text = (*id != RevisionId::FIRST).then(|| definition(network).digest());
            add(&mut digest, &(id, text, staged_at, in_force_at));
        }
        add(&mut digest, &self.staged.is_some());
        for (id, node) in self.layout.iter() {
            if matches!(node.kind, NodeKind::Program { .. } | NodeKind::Query { .. }) {
                add(&mut digest, &(id, &node.kind));
            }
        }
        // So a gateway that starts by a catalog from before a revocation serves nothing.
        if self.revocations.version > 0 {
            add(&mut digest, &self.revocations.version);
        }
        finish(digest)
    }
}

fn add(digest: &mut Sha256, part: &impl Serialize) {
    digest.update(postcard::to_stdvec(part).expect("every catalog can be encoded"));
}

fn finish(digest: Sha256) -> u64 {
    u64::from_le_bytes(*digest.finalize().first_chunk().expect("a digest is longer"))
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use super::*;
    use crate::{Cut, Epoch, Layout, Network, Placement, StageOptions};

    const EPOCH: Epoch = Epoch { began: 1, nonce: 1 };

    /// `p` takes one number, and `q` reads `p`.
    fn network(number: u32, comment: &str) -> Network {
        let text = "[sources.s]\nschema = 's.dl'\n[programs.p]\nrules = 'p.dl'\ninputs.r = 's.r'\n\
                    [programs.q]\nrules = 'q.dl'\ninputs.r = 'p.o'";
        let rules = |body: &str| format!(".decl r(x: number) .input r .decl o(x: number) .output o o(x) :- {body}.");
        let (p, q) = (rules(&format!("r(x), x = {number}")), rules("r(x)"));
        let files = [("s.dl", ".decl r(x: number)"), ("p.dl", &p), ("q.dl", &q)];
        Network::check(&Definition::new(&format!("{text}\n# {comment}"), files)).unwrap()
    }

    fn first() -> Arc<Catalog> {
        Catalog::first(network(0, ""), Layout::plan(&network(0, ""), &Placement::default()).unwrap())
    }

    fn apply(catalog: &Catalog, network: &Network, cut: u64) -> Catalog {
        let (at, options) =
            ((EPOCH, Cut(cut)), StageOptions { breaks_queries: false, drops_facts: true, timeout: Duration::MAX });
        catalog.stage(network, at, options).unwrap().commit().record_cut(at)
    }

    #[test]
    fn other_rules_under_the_same_ids_have_other_digests() {
        let [undone, present] = [1, 2].map(|number| apply(&first(), &network(number, ""), 1));
        assert_eq!(undone.layout, present.layout);
        assert_ne!(undone.ids_digest(), present.ids_digest());
        for &program in present.network().programs.keys() {
            assert_ne!(undone.rules_digest(program), present.rules_digest(program));
            assert_eq!(apply(&present, &network(2, "later"), 2).rules_digest(program), present.rules_digest(program));
        }
    }

    #[test]
    fn the_digest_of_the_ids_outlasts_storing_and_a_move() {
        let present = apply(&first(), &network(1, ""), 1);
        let moved = present.move_nodes(&Vec::from_iter(present.layout.iter().map(|(id, _)| (id, 0)))).unwrap();
        assert_eq!(Catalog::ids_digest_in(&moved.encode()), Some(present.ids_digest()));
    }

    #[test]
    fn no_catalog_continues_an_undone_one_though_the_revision_that_differs_has_been_collected() {
        let [undone, present] = [1, 2].map(|number| apply(&first(), &network(number, ""), 1));
        let later = apply(&present, &network(2, "later"), 2).collect((EPOCH, Cut(2))).unwrap();
        assert!(later.continues(&present) && !later.continues(&undone));
    }

    #[test]
    fn nor_one_that_has_the_same_rules_from_another_cut() {
        let [undone, present] = [1, 2].map(|cut| apply(&first(), &network(1, ""), cut));
        assert!(present.next().continues(&present) && !present.next().continues(&undone));
    }
}
