//! The net effect of some changes to a source, which is sent as one transaction.
//!
//! Every change sets a key to a row or to nothing, whatever was there. So only the last change of each key matters, as in
//! a compacted Kafka topic. For the same reason, repeating a sequence of changes over some prefix of it does no harm.

use std::collections::BTreeMap;

use cutwater_api::{Clear, Row, Transaction, exact_json};
use foldhash::HashMap;
use serde::Serialize;
use serde_json::Value;

use crate::Relation;

/// What a value takes in JSON beyond its text, at most.
const VALUE_BYTES: usize = 21;
const INFALLIBLE: &str = "rows and names are always JSON";

#[derive(Default)]
pub(crate) struct Changeset {
    /// By the relation's name, which is all that stays the same through a revision.
    relations: BTreeMap<String, RelationChanges>,
    bytes: usize,
}

#[derive(Default)]
struct RelationChanges {
    json_columns: Vec<usize>,
    /// All the rows that follow are within it.
    cleared: Option<Clear>,
    /// Each changed key, in the form that deletes its row, and the row that it has now.
    rows: HashMap<Row, Option<Row>>,
    /// The rows that were [loaded](Changeset::load), as JSON with a comma after each.
    loaded: Vec<u8>,
}

impl Changeset {
    /// About the size of all the changes that went into it.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn clear(&mut self, relation: &Relation, cleared: Clear) {
        self.relations.remove(&relation.name);
        self.of(relation).cleared = Some(cleared);
    }

    fn of(&mut self, relation: &Relation) -> &mut RelationChanges {
        if !self.relations.contains_key(&relation.name) {
            let changes = RelationChanges { json_columns: relation.json_columns(), ..Default::default() };
            self.relations.insert(relation.name.clone(), changes);
        }
        self.relations.get_mut(&relation.name).expect("it is there by now")
    }

    pub(crate) fn set(&mut self, relation: &Relation, key: Row, row: Option<Row>) {
        self.bytes += bytes_of(row.as_ref().unwrap_or(&key));
        self.of(relation).rows.insert(key, row);
    }

    /// Adds a row whose key nothing else changes. It is encoded while it is in the cache, and is never hashed.
    pub(crate) fn load(&mut self, relation: &Relation, row: &Row) {
        let RelationChanges { loaded, json_columns, .. } = self.of(relation);
        push_row(loaded, row, json_columns);
        self.bytes += bytes_of(row);
    }

    /// Whether it takes changes that come after its own.
    pub(crate) fn can_append(&self) -> bool {
        self.relations.values().all(|changes| changes.loaded.is_empty())
    }

    /// Adds changes that came after its own.
    pub(crate) fn append(&mut self, later: Changeset) {
        assert!(self.can_append(), "nothing changes a row that was loaded");
        self.bytes += later.bytes;
        for (name, changes) in later.relations {
            let own = self.relations.entry(name).or_default();
            if changes.cleared.is_some() {
                *own = changes;
            } else {
                own.rows.extend(changes.rows);
                (own.loaded, own.json_columns) = (changes.loaded, changes.json_columns);
            }
        }
    }

    /// The JSON of a transaction with these changes, and with the other fields of `head`.
    pub(crate) fn encode(self, mut head: Transaction) -> Vec<u8> {
        let (mut json, mut deletes) = (Vec::with_capacity(self.bytes), Vec::new());
        json.extend(br#"{"insert":{"#);
        for (name, RelationChanges { json_columns, cleared, rows, mut loaded }) in self.relations {
            let mut deleted = Vec::new();
            for (key, row) in rows {
                match row {
                    Some(row) => push_row(&mut loaded, &row, &json_columns),
                    None => push_row(&mut deleted, &key, &json_columns),
                }
            }
            for (out, rows) in [(&mut json, loaded), (&mut deletes, deleted)] {
                if let Some(rows) = rows.strip_suffix(b",") {
                    push(out, &name, b':');
                    [b"[", rows, b"],"].into_iter().for_each(|part| out.extend(part));
                }
            }
            head.clear.extend(cleared);
        }
        json.pop_if(|last| *last == b',');
        json.extend(br#"},"delete":{"#);
        json.extend(deletes.strip_suffix(b",").unwrap_or_default());
        json.push(b'}');
        let head = serde_json::to_string(&head).expect(INFALLIBLE);
        let Ok(Value::Object(fields)) = exact_json::from_slice(head.as_bytes()) else {
            unreachable!("a transaction is an object")
        };
        for (name, value) in fields.iter().filter(|(name, _)| !matches!(&***name, "insert" | "delete")) {
            json.push(b',');
            push(&mut json, name, b':');
            json.extend(exact_json::to_string(value).bytes());
        }
        json.push(b'}');
        json
    }
}

/// What a row counts for in a write. Narrow rows count for more than their JSON, which bounds how many a write has.
pub fn bytes_of(row: &Row) -> usize {
    row.iter().map(|value| VALUE_BYTES + value.as_str().map_or(0, str::len)).sum()
}

/// What a row takes of a request's body, with its escapes.
pub fn encoded_bytes_of(row: &Row, json_columns: &[usize]) -> usize {
    let mut json = Vec::with_capacity(bytes_of(row));
    push_row(&mut json, row, json_columns);
    json.len()
}

/// With a comma after it. The text of a `json` column has been checked, and is written as it is.
fn push_row(json: &mut Vec<u8>, row: &Row, json_columns: &[usize]) {
    json.push(b'[');
    for (column, value) in row.iter().enumerate() {
        match value.as_str().filter(|_| json_columns.contains(&column)) {
            Some(text) => json.extend(text.bytes().chain([b','])),
            None => push(json, value, b','),
        }
    }
    json.pop_if(|last| *last == b',');
    json.extend(b"],");
}

fn push(json: &mut Vec<u8>, value: &impl Serialize, separator: u8) {
    serde_json::to_writer(&mut *json, value).expect(INFALLIBLE);
    json.push(separator);
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::{Column, ColumnType};

    #[test]
    fn it_encodes_the_transaction_that_has_its_net_effect() {
        let column = Column { name: "name".into(), kind: ColumnType::Symbol, is_key: true, default: None };
        let [a, b, c] =
            ["a", "b", "c"].map(|it| Relation { name: it.into(), columns: vec![column.clone()], has_key: true });
        let (head, row) = (Transaction { seq: Some(7), ..Transaction::default() }, |text: &str| vec![json!(text)]);
        let decode = |changes: Changeset| serde_json::from_slice::<Transaction>(&changes.encode(head.clone())).unwrap();
        assert_eq!(decode(Changeset::default()), head);

        let (mut changes, mut later) = (Changeset::default(), Changeset::default());
        changes.set(&b, row("x"), Some(row("x")));
        changes.set(&c, row("y"), Some(row("y")));
        later.set(&b, row("x"), None);
        later.clear(&a, "a".into());
        ["\"],", "\n"].into_iter().for_each(|text| later.load(&a, &row(text)));
        changes.append(later);
        assert!(!changes.can_append());
        let insert = json!({"a": [["\"],"], ["\n"]], "c": [["y"]]});
        let expected = json!({"seq": 7, "clear": ["a"], "delete": {"b": [["x"]]}, "insert": insert});
        assert_eq!(decode(changes), serde_json::from_value(expected).unwrap());
    }
}
