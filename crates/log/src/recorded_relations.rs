//! Reads `source-relations`, in which a folder of format 8 or 9 has recorded what its rows mean.
//!
//! The logs of those formats declare nothing, so they are given the catalog's relations. That would be wrong if the registry had
//! been put back from a copy just before the upgrade. This file is all that can show it.

use std::{collections::BTreeMap, io};

use cutwater_runtime::{Disk, Fatal};
use cutwater_topology::{Catalog, Declaration, RelationTable};
use serde::Deserialize;

use crate::{startup::SOURCE, storage::small_file};

const FILE: &str = "source-relations";
/// The key of the sources that have been in force, of whichever server. Each other key is the name of one of the folder's logs.
const IN_FORCE: &str = "sources";

#[derive(Default)]
pub(crate) struct RecordedRelations {
    in_force: Vec<RelationTable>,
    /// Of the folder's own logs, with the relations that were staged.
    own: Vec<RelationTable>,
}

#[derive(Deserialize)]
struct SourceRecord {
    name: String,
    relations: Vec<Option<Declaration>>,
}

impl RecordedRelations {
    /// It is empty if the file is missing or damaged.
    pub(crate) fn read(disk: &dyn Disk) -> io::Result<Self> {
        let mut recorded = RecordedRelations::default();
        for (key, json) in small_file::read::<BTreeMap<String, Vec<u8>>>(disk, FILE)?.unwrap_or_default() {
            if let Some(source) = key.strip_prefix(SOURCE) {
                recorded
                    .own
                    .push(RelationTable { source: source.to_owned(), relations: serde_json::from_slice(&json)? });
            } else if key == IN_FORCE {
                let table = |SourceRecord { name, relations }| RelationTable { source: name, relations };
                recorded.in_force = serde_json::from_slice::<Vec<_>>(&json)?.into_iter().map(table).collect();
            }
        }
        Ok(recorded)
    }

    /// What the rows of a source mean, which a catalog that is `known` says only if they were never recorded.
    pub(crate) fn table_of(self, source: &str, known: Option<RelationTable>) -> Option<RelationTable> {
        let Some(recorded) = self.own.into_iter().chain(self.in_force).find(|table| table.source == source) else {
            return known;
        };
        // The record stopped at the upgrade.
        let continues = |known: &RelationTable| {
            recorded.iter().all(|(index, old)| known.get(index).is_some_and(|new| new.extends(old).is_ok()))
        };
        known.filter(continues).or(Some(recorded))
    }

    /// Refuses a catalog that lacks a relation which has been in force, or that has given a recorded index to another.
    pub(crate) fn check(&self, catalog: &Catalog) -> Result<(), Fatal> {
        let tables = self.in_force.iter().map(|table| (table, true)).chain(self.own.iter().map(|table| (table, false)));
        for (recorded, was_in_force) in tables {
            let present =
                catalog.source_named(&recorded.source).map(|id| catalog.relation_table(id)).unwrap_or_default();
            let is_lost =
                |&(index, old): &(usize, _)| present.get(index).map_or(was_in_force, |new| new.extends(old).is_err());
            if let Some((_, lost)) = recorded.iter().find(is_lost) {
                return Err(Fatal::NeedsRecovery(format!(
                    "this folder has known `{}.{}`, which the catalog lacks at that place",
                    recorded.source, lost.name
                )));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::simulated::SimulatedDisk;
    use cutwater_topology::{Definition, Layout, Network};

    use super::*;

    const A: &str = r#"{"name": "a", "columns": [{"name": "x", "kind": "Number"}], "key": null}"#;

    /// Whether a folder that has recorded `a`, and then `b` under this key, starts by a catalog with these relations.
    fn starts(key: &str, relations: &str) -> bool {
        let (disk, both) = (SimulatedDisk::new(0), format!("[{A}, {}]", A.replace("\"a\"", "\"b\"")));
        let json =
            if key == IN_FORCE { format!(r#"[{{"name": "s", "server": 0, "relations": {both}}}]"#) } else { both };
        small_file::write(&disk, FILE, &BTreeMap::from([(key, json.into_bytes())])).unwrap();
        let schema = format!(".decl {relations}(x: number)");
        let network = Network::check(&Definition::new("sources.s.schema = 's.dl'", [("s.dl", &*schema)])).unwrap();
        RecordedRelations::read(&disk).unwrap().check(&Catalog::first(network, Layout::default())).is_ok()
    }

    #[test]
    fn a_folder_is_not_upgraded_by_a_catalog_that_has_lost_one_of_its_relations() {
        assert_eq!(["a, b, c", "a", "a, c"].map(|relations| starts(IN_FORCE, relations)), [true, false, false]);
        // There `b` may only have been staged.
        assert_eq!(["a, b, c", "a", "a, c"].map(|relations| starts("source-s", relations)), [true, true, false]);
    }
}
