//! What the indexes in a source's rows stand for.
//!
//! The catalog gives each relation an index, and the source's own log records that before a row can have it. So rows and
//! their meaning are lost and kept together. An index is never given twice: a relation that was staged and discarded leaves a hole.
//!
//! The tables of a source's successive revisions are thus prefixes of one another, and of the table in its log.
//!
//! A relation may gain last columns that have defaults. The log hears of those only once their revision is in force, so none is ever
//! taken back, and no earlier cut has a row with one. A digest leaves them out, as a write that has none need not wait for them.

use cutwater_plan::{Column, Constant};
use cutwater_rows::Arity;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::Source;

/// A relation of a source. Like the table, it is stored by the names of its fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    /// Its name.
    pub name: String,
    /// Its columns.
    pub columns: Vec<Column>,
    /// The indexes of its key's columns, if it has a key.
    pub key: Option<Vec<usize>>,
    /// The defaults of its last columns.
    #[serde(default)]
    pub defaults: Vec<Constant>,
    /// The indexes of the columns that hold canonical JSON.
    #[serde(default)]
    pub json_columns: Vec<usize>,
}

/// Why the rows of a relation would get another meaning.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Incompatibility {
    /// Its columns have other names or types, or another order.
    #[error("would have other columns; add a relation with another name, and bridge the two with a rule")]
    Columns,
    /// It has another key.
    #[error("would have other keys; add a relation with another name, and bridge the two with a rule")]
    Keys,
    /// A last column with a default is gone.
    #[error(
        "would lose the column `{0}`, which its rows may have; keep it with its default, and leave it out of the programs' inputs"
    )]
    LostColumn(String),
    /// In this relation, this new column has no default.
    #[error("would gain the column `{1}`, which its rows lack; give the source `defaults.{0}.{1} = VALUE`")]
    NoDefault(String, String),
    /// This column has lost this default.
    #[error("must keep {1} as the default of `{0}`, since its rows that lack the column would change")]
    OtherDefault(String, String),
    /// This column had no default.
    #[error("has had the column `{0}` without a default, and only a new column can be given one")]
    LateDefault(String),
}

impl Declaration {
    /// How many columns it has, and their defaults.
    pub fn arity(&self) -> Arity {
        Arity::new(self.required().len(), self.defaults.iter().map(Constant::value))
    }

    /// Fails unless it is an `earlier` one, perhaps with further last columns that have defaults.
    pub fn extends(&self, earlier: &Declaration) -> Result<(), Incompatibility> {
        let shared = self.columns.len().clamp(earlier.required().len(), earlier.columns.len());
        let is_json = |it: &Declaration, column| it.json_columns.contains(&column);
        let has_same_json = (0..shared).all(|column| is_json(self, column) == is_json(earlier, column));
        if self.name != earlier.name || !self.columns.starts_with(&earlier.columns[..shared]) || !has_same_json {
            return Err(Incompatibility::Columns);
        }
        if self.key != earlier.key {
            return Err(Incompatibility::Keys);
        }
        if let Some(lost) = earlier.columns.get(shared) {
            return Err(Incompatibility::LostColumn(lost.name.clone()));
        }
        self.columns.iter().enumerate().try_for_each(|(index, Column { name, .. })| {
            Err(match (earlier.default_of(index), self.default_of(index)) {
                (_, None) if index >= shared => Incompatibility::NoDefault(self.name.clone(), name.clone()),
                (None, Some(_)) if index < shared => Incompatibility::LateDefault(name.clone()),
                (Some(old), new) if new != Some(old) => {
                    Incompatibility::OtherDefault(name.clone(), format!("{:?}", old.value()))
                }
                _ => return Ok(()),
            })
        })
    }

    fn required(&self) -> &[Column] {
        &self.columns[..self.columns.len() - self.defaults.len()]
    }

    fn default_of(&self, column: usize) -> Option<&Constant> {
        self.defaults.get(column.checked_sub(self.required().len())?)
    }
}

/// The relations that a source has had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelationTable {
    /// The source's name.
    pub source: String,
    /// By index. `None` is a hole.
    pub relations: Vec<Option<Declaration>>,
}

/// Stands for a [`RelationTable`], less the holes at its end. The default is that of an empty one, which begins every table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableDigest(u64);

impl RelationTable {
    /// Its stored form: JSON, as in the catalog.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("every table can be encoded")
    }

    /// Reads the stored form.
    pub fn decode(bytes: &[u8]) -> serde_json::Result<RelationTable> {
        serde_json::from_slice(bytes)
    }

    /// The relation at an index.
    pub fn get(&self, index: usize) -> Option<&Declaration> {
        self.relations.get(index)?.as_ref()
    }

    /// Its relations, each with its index.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &Declaration)> {
        self.relations.iter().enumerate().filter_map(|(index, relation)| Some((index, relation.as_ref()?)))
    }

    /// The digests of its prefixes that end in a relation, the shortest first.
    pub fn prefix_digests(&self) -> impl Iterator<Item = TableDigest> {
        self.iter().scan(Sha256::new_with_prefix(&self.source), |hasher, (index, relation)| {
            let relation = (index, &relation.name, relation.required(), &relation.key);
            hasher.update(postcard::to_stdvec(&relation).expect("every relation can be encoded"));
            Some(TableDigest(u64::from_le_bytes(*hasher.clone().finalize().first_chunk().expect("a digest is longer"))))
        })
    }

    /// The digest of the whole.
    pub fn digest(&self) -> TableDigest {
        self.prefix_digests().last().unwrap_or_default()
    }
}

impl Source {
    /// Its relations, the removed ones too.
    pub fn table(&self) -> RelationTable {
        let relations = self.relations.iter().enumerate().map(|(index, relation)| {
            let (name, columns, key) =
                (relation.name.clone(), relation.columns.clone(), self.keys.get(&index).cloned());
            let (defaults, json_columns) = (self.defaults_of(index).to_vec(), relation.json_columns.clone());
            (!name.is_empty()).then_some(Declaration { name, columns, key, defaults, json_columns })
        });
        RelationTable { source: self.name.clone(), relations: relations.collect() }
    }

    /// Fills in its `table_digest`, from its other fields.
    pub(crate) fn with_table_digest(self) -> Source {
        Source { table_digest: self.table().digest(), ..self }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::{Catalog, Cut, Definition, Epoch, Layout, Network, PackedCatalog, Placement, SourceId, StageOptions};

    const AT: (Epoch, Cut) = (Epoch { began: 1, nonce: 1 }, Cut(1));

    fn network(settings: &str, schema: &str) -> Network {
        Network::check(&Definition::new(&format!("{settings}\nschema = 's.dl'"), [("s.dl", schema)])).unwrap()
    }

    #[test]
    fn another_source_name_column_type_or_key_gives_another_digest() {
        let digests = [
            ("[sources.s]", ".decl r(x: number)"),
            ("[sources.t]", ".decl r(x: number)"),
            ("[sources.s]", ".decl q(x: number)"),
            ("[sources.s]", ".decl r(y: number)"),
            ("[sources.s]", ".decl r(x: symbol)"),
            ("[sources.s]\nkeys.r = ['x']", ".decl r(x: number)"),
        ]
        .map(|(settings, schema)| network(settings, schema).sources[0].table_digest);
        assert!(digests.iter().enumerate().all(|(index, digest)| !digests[..index].contains(digest)));
    }

    #[test]
    fn the_table_of_each_committed_revision_is_a_prefix_of_the_catalogs_whatever_was_discarded() {
        let with = |names: &str| network("[sources.s]", &format!(".decl {names}(x: number)"));
        let options = StageOptions { breaks_queries: false, drops_facts: true, timeout: Duration::MAX };
        let stage = |catalog: &Catalog, names| catalog.stage(&with(names), AT, options).unwrap();
        let first = Catalog::first(with("a"), Layout::plan(&with("a"), &Placement::default()).unwrap());
        let discarded = stage(&first, "a, b");
        let same = stage(&discarded.discard(String::new()), "a").commit().record_cut(AT);
        let last = PackedCatalog::new(&stage(&same, "b, c").commit()).unpack().unwrap();
        let prefixes = Vec::from_iter(last.relation_table(SourceId(0)).prefix_digests());
        let digests = Vec::from_iter(last.revisions.iter().map(|it| it.network.sources[0].table_digest));
        assert_eq!(digests, [prefixes[0], prefixes[0], prefixes[2]]);
        assert!(!prefixes.contains(&discarded.relation_table(SourceId(0)).digest()));
    }
}
