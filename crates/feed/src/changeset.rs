//! The net effect of some changes to a source, which is sent as one transaction.
//!
//! Every change sets a key to a row or to nothing, whatever was there. So only the last change of each key matters, as in
//! a compacted Kafka topic. For the same reason, repeating a sequence of changes over some prefix of it does no harm.

use std::collections::BTreeMap;

use cutwater_api::{Row, Transaction};
use foldhash::HashMap;

use crate::Relation;

/// What a value takes in JSON beyond its text, at most.
const VALUE_BYTES: usize = 21;

#[derive(Default)]
pub(crate) struct Changeset {
    /// By the relation's name, which is all that stays the same through a revision.
    relations: BTreeMap<String, RelationChanges>,
    bytes: usize,
}

#[derive(Default)]
struct RelationChanges {
    is_cleared: bool,
    /// Each changed key, in the form that deletes its row, and the row that it has now.
    rows: HashMap<Row, Option<Row>>,
}

impl Changeset {
    /// About the size of all the changes that went into it.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn clear(&mut self, relation: &Relation) {
        self.relations.insert(relation.name.clone(), RelationChanges { is_cleared: true, ..Default::default() });
    }

    pub(crate) fn set(&mut self, relation: &Relation, key: Row, row: Option<Row>) {
        let values = row.as_ref().unwrap_or(&key).iter();
        self.bytes += values.map(|value| VALUE_BYTES + value.as_str().map_or(0, str::len)).sum::<usize>();
        self.relations.entry(relation.name.clone()).or_default().rows.insert(key, row);
    }

    /// Adds changes that came after its own.
    pub(crate) fn append(&mut self, later: Changeset) {
        self.bytes += later.bytes;
        for (name, changes) in later.relations {
            let own = self.relations.entry(name).or_default();
            if changes.is_cleared {
                *own = changes;
            } else {
                own.rows.extend(changes.rows);
            }
        }
    }

    pub(crate) fn into_transaction(self) -> Transaction {
        let mut transaction = Transaction::default();
        for (name, RelationChanges { is_cleared, rows }) in self.relations {
            let (mut deletes, mut inserts) = (Vec::new(), Vec::new());
            for (key, row) in rows {
                match row {
                    Some(row) => inserts.push(row),
                    None => deletes.push(key),
                }
            }
            transaction.clear.extend(is_cleared.then(|| name.clone()));
            transaction.delete.extend((!deletes.is_empty()).then(|| (name.clone(), deletes)));
            transaction.insert.extend((!inserts.is_empty()).then(|| (name.clone(), inserts)));
        }
        transaction
    }
}
