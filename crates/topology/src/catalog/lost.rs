//! Puts back the sources and relations that a catalog has lost, as its registry was put back from a copy and the sources' folders were not.
//!
//! Those folders rest on all that the catalog had said of a source. Its rows name their relation by an index, the `follows` of
//! other logs name it by its id, and its log is on one set of servers. None of that follows from a network's text, but from the
//! order of the revisions. So the log servers record it, and a lost source comes back with all three, as if it had been removed.
//!
//! So does a relation that has no rows: its log's entries, a held state and its key still go by its index.

use std::sync::Arc;

use cutwater_runtime::NodeId;
use serde::{Deserialize, Serialize};

use super::{Catalog, KnownRelations};
use crate::{Publisher, SourceId};

/// What a catalog says of its sources, in the order of their ids.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SourceRecords(Vec<SourceRecord>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct SourceRecord {
    name: String,
    /// One of the servers of its log.
    server: Option<NodeId>,
    relations: KnownRelations,
}

impl SourceRecords {
    /// Its stored form: JSON, as in the catalog.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("any sources can be encoded")
    }

    /// Reads the stored form.
    pub fn decode(bytes: &[u8]) -> Option<SourceRecords> {
        serde_json::from_slice(bytes).ok()
    }

    /// Adds a source whose log a `server` has, unless that is known.
    pub fn insert(&mut self, name: &str, server: NodeId, relations: KnownRelations) {
        if self.0.iter().all(|known| known.name != name) {
            self.0.push(SourceRecord { name: name.to_owned(), server: Some(server), relations });
        }
    }
}

impl Catalog {
    /// All its sources, without the relations that are only staged.
    pub fn source_records(&self) -> SourceRecords {
        let record = |source| SourceRecord {
            name: self.source_name(source).expect("a source of the table").to_owned(),
            server: self.layout.copies(Publisher::Source(source)).first().copied(),
            relations: self.past.sources.lasting_relations(source, self.network()),
        };
        SourceRecords(self.past.sources.ids().map(record).collect())
    }

    /// Whether a source of this name has an id, be it removed or staged.
    pub fn knows_source(&self, name: &str) -> bool {
        self.past.sources.find(name).is_some()
    }

    /// How many ids it takes to cover the sources of the present revision, and those that have been put back since.
    pub fn lasting_sources(&self) -> usize {
        let last = self.past.sources.ids().rfind(|&source| !self.is_only_staged(source));
        self.network().sources.len().max(last.map_or(0, |SourceId(id)| id + 1))
    }

    /// The next version, which has the sources and relations of an `earlier` catalog that this one lacks. `None` if there are
    /// none, other than relations whose index or name is now another's. A staged revision that is in the way of one is discarded.
    pub fn with_lost_sources(&self, earlier: &SourceRecords) -> Option<Catalog> {
        let mut next = self.put_back_into(self.next(), earlier);
        if self.staged.is_some() && next.count_lacking(earlier) > 0 {
            let reason =
                "it would have taken the place of a relation that a restore of the registry had undone; apply it again";
            let without = self.put_back_into(self.discard(reason.to_owned()), earlier);
            if without.count_lacking(earlier) < next.count_lacking(earlier) {
                next = without;
            }
        }
        (next.past.sources != self.past.sources).then_some(next)
    }

    /// How many `earlier` relations of the sources that it knows are not at their indexes.
    fn count_lacking(&self, earlier: &SourceRecords) -> usize {
        let count = |SourceRecord { name, relations, .. }: &SourceRecord| {
            Some(relations.not_in(&self.known_relations(SourceId(self.past.sources.find(name)?))).count())
        };
        earlier.0.iter().filter_map(count).sum()
    }

    fn put_back_into(&self, mut next: Catalog, earlier: &SourceRecords) -> Catalog {
        for SourceRecord { name, server, relations } in &earlier.0 {
            if let Some(id) = self.past.sources.find(name) {
                next.past.sources.put_back_relations(SourceId(id), relations, self.network());
                continue;
            }
            let layout = Arc::make_mut(&mut next.layout);
            // A server takes new logs in the order of their ids.
            self.past.sources.ids().for_each(|source| layout.add_log(Publisher::Source(source)));
            next.past.lost_sources.remove(name);
            layout.add_log_at(Publisher::Source(next.past.sources.put_back(name, relations.clone())), *server);
        }
        next
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Cut, Definition, Epoch, Layout, Network, Placement, StageOptions};

    const AT: (Epoch, Cut) = (Epoch { began: 1, nonce: 1 }, Cut(1));

    fn network(sources: &[&str]) -> Network {
        network_with(sources, "r")
    }

    fn network_with(sources: &[&str], relations: &str) -> Network {
        let text = String::from_iter(sources.iter().map(|name| format!("sources.{name}.schema = 's.dl'\n")));
        Network::check(&Definition::new(&text, [("s.dl", &*format!(".decl {relations}(x: number)"))])).unwrap()
    }

    fn layout(sources: &[&str]) -> Layout {
        Layout::plan(&network(sources), &Placement { log_servers: Some(9), ..Placement::default() }).unwrap()
    }

    fn stage(catalog: &Catalog, sources: &[&str]) -> Catalog {
        catalog.stage(&network(sources), AT, StageOptions { breaks_queries: false, timeout: Duration::MAX }).unwrap()
    }

    fn apply(catalog: &Catalog, sources: &[&str]) -> Catalog {
        stage(catalog, sources).commit().record_cut(AT)
    }

    /// A catalog in which `refused` was only staged and `us` came before `eu`, and the first one with those put back.
    fn undone_and_mended() -> (Catalog, Catalog) {
        let first = Catalog::first(network(&["a", "b"]), layout(&["a", "b"]));
        let undone = stage(&first, &["a", "b", "refused"]).discard(String::new());
        let undone = apply(&apply(&undone, &["a", "b", "us"]), &["a", "b", "eu", "us"]);
        let mended = first.with_lost_sources(&undone.source_records()).unwrap();
        (undone, mended)
    }

    #[test]
    fn lost_sources_get_their_ids_servers_and_relations_back_whatever_is_staged_next() {
        let (undone, mended) = undone_and_mended();
        let refused = stage(&mended, &["a", "b", "eu"]).discard(String::new());
        for catalog in [&mended, &refused, &apply(&mended, &["a", "b"]), &apply(&mended, &["a", "b", "eu", "us"])] {
            assert_eq!(catalog.source_records().0[3..], undone.source_records().0[3..]);
            assert!(catalog.with_lost_sources(&undone.source_records()).is_none());
            assert_eq!([2, 3, 4].map(|id| catalog.is_only_staged(SourceId(id))), [true, false, false]);
        }
    }

    #[test]
    fn a_relation_that_was_in_force_keeps_its_index_though_the_registry_goes_back_to_before_it_or_to_when_it_was_staged()
     {
        let options = StageOptions { breaks_queries: false, timeout: Duration::MAX };
        let stage =
            |catalog: &Catalog, relations| catalog.stage(&network_with(&["a", "b"], relations), AT, options).unwrap();
        let first = Catalog::first(network(&["a", "b"]), layout(&["a", "b"]));
        let staged = stage(&first, "undone, r");
        assert!(first.with_lost_sources(&staged.source_records()).is_none());
        let records = staged.commit().source_records();
        let mended = |catalog: &Catalog| catalog.with_lost_sources(&records).unwrap();
        let discard = |catalog: &Catalog| catalog.discard(String::new());
        for mended in [mended(&first), discard(&mended(&staged)), mended(&discard(&staged))] {
            assert!(mended.with_lost_sources(&records).is_none());
            let later = stage(&mended, "later, r");
            assert_eq!([1, 2].map(|index| later.relation_name(SourceId(0), index)), [Some("undone"), Some("later")]);
        }
        assert!(stage(&first, "later, r").commit().with_lost_sources(&records).is_none());
    }

    #[test]
    fn a_staged_revision_is_discarded_only_if_it_has_the_index_or_the_name_of_a_lost_relation() {
        let options = StageOptions { breaks_queries: false, timeout: Duration::MAX };
        let stage =
            |catalog: &Catalog, relations| catalog.stage(&network_with(&["a", "b"], relations), AT, options).unwrap();
        let first = Catalog::first(network(&["a", "b"]), layout(&["a", "b"]));
        let staged = stage(&first, "undone, r");
        let (at_once, sent_again) = (staged.commit(), stage(&staged.discard(String::new()), "undone, r").commit());
        for (catalog, undone) in [(&staged, &sent_again), (&stage(&first, "later, r"), &at_once)] {
            let mended = catalog.with_lost_sources(&undone.source_records()).unwrap();
            assert!(mended.staged.is_none() && mended.version == catalog.version + 1);
            assert_eq!(mended.source_records(), undone.source_records());
        }
        assert!(staged.with_lost_sources(&at_once.source_records()).unwrap().staged.is_some());
    }

    #[test]
    fn a_staged_catalog_knows_the_digest_of_the_table_before_it() {
        let (_, mended) = undone_and_mended();
        for before in [&mended, &stage(&mended, &["a", "new"]).discard(String::new())] {
            let staged = stage(before, &["a", "eu", "new", "refused"]);
            assert_ne!(staged.source_table_digest(), before.source_table_digest());
            assert_eq!(staged.source_table_digest_before_staging(), before.source_table_digest());
        }
    }

    #[test]
    fn a_backup_covers_them_and_its_cluster_has_their_logs() {
        let (_, mended) = undone_and_mended();
        assert_eq!(mended.lasting_sources(), 5);
        let restored = mended.restore(&network(&["a", "b"]), layout(&["a", "b"]), 1, AT);
        assert_eq!(restored.layout.copies(Publisher::Source(SourceId(4))).len(), 3);
    }
}
