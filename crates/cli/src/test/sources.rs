//! The rows of a test's sources, which change as those of a cluster's sources do.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, ensure};
use cutwater_api::{Changes as Transaction, Clear, exact_json};
use cutwater_plan::{Column, json};
use cutwater_rows::{Changes, Row, Sign, Type, Value};
use cutwater_topology::{Network, Output};

use crate::eval::{files::declaration, network::SourceRelation};

/// Each relation's encoded rows, by their keys. The key of a relation that has none is the whole row.
#[derive(Clone, Default)]
pub struct Sources(BTreeMap<Output, BTreeMap<Vec<u8>, Vec<u8>>>);

impl Sources {
    pub fn facts(&self) -> impl Iterator<Item = (Output, Changes)> {
        let inserted = |row| (Sign::Insert, Row::from_bytes(row));
        self.0.iter().map(move |(output, rows)| (*output, rows.values().map(Vec::as_slice).map(inserted).collect()))
    }

    /// Clears, then deletes, then inserts.
    pub fn apply(&mut self, network: &Network, source: &str, transaction: &Transaction) -> Result<()> {
        let find = |relation| SourceRelation::find(network, &format!("{source}.{relation}"));
        for clear in &transaction.clear {
            match clear {
                Clear::Whole(relation) => drop(self.0.remove(&find(relation)?.output)),
                Clear::Where { relation, r#where } => self.clear_where(&find(relation)?, r#where)?,
            }
        }
        for (sign, by_relation) in [(Sign::Delete, &transaction.delete), (Sign::Insert, &transaction.insert)] {
            for (relation, rows) in by_relation {
                let relation = find(relation)?;
                rows.iter().try_for_each(|row| self.change(&relation, sign, row))?;
            }
        }
        Ok(())
    }

    fn clear_where(&mut self, relation: &SourceRelation, given: &BTreeMap<String, serde_json::Value>) -> Result<()> {
        let (name, columns) = (&relation.relation.name, &relation.relation.columns);
        let leading =
            columns.get(..given.len()).filter(|_| relation.arity.default_of(given.len().max(1) - 1).is_none());
        let values =
            leading.and_then(|it| it.iter().map(|column| given.get(&column.name).cloned()).collect::<Option<Vec<_>>>());
        let values = values
            .filter(|it| !it.is_empty())
            .ok_or_else(|| anyhow!("`where` must name leading columns of `{name}`"))?;
        let prefix = encode_for(relation, &columns[..given.len()], &values, |_| false)?;
        self.0.entry(relation.output).or_default().retain(|_, row| !row.starts_with(&prefix));
        Ok(())
    }

    /// Inserts or deletes a row. Outside the key of a deleted row, null matches any value.
    pub fn change(&mut self, relation: &SourceRelation, sign: Sign, row: &cutwater_api::Row) -> Result<()> {
        let may_be_null = |column| sign == Sign::Delete && relation.key.is_some_and(|key| !key.contains(&column));
        let columns = &relation.relation.columns;
        let given = if relation.arity.default_of(row.len()).is_some() { &columns[..row.len()] } else { columns };
        let row = encode_for(relation, given, row, may_be_null)?;
        self.change_encoded(relation, sign, Row::from_bytes(&row));
        Ok(())
    }

    pub fn change_encoded(&mut self, relation: &SourceRelation, sign: Sign, row: Row) {
        let whole = Row::encode(relation.arity.values_of(row));
        let (rows, mut key) = (self.0.entry(relation.output).or_default(), whole.clone());
        if let Some(columns) = relation.key {
            row.project(columns, &mut key);
        }
        match sign {
            Sign::Insert => drop(rows.insert(key, whole)),
            Sign::Delete if rows.get(&key).is_some_and(|old| relation.arity.matches(row, Row::from_bytes(old))) => {
                drop(rows.remove(&key))
            }
            Sign::Delete => {}
        }
    }
}

/// As [`encode`], for some leading columns of a source's relation, which may hold JSON.
fn encode_for(
    relation: &SourceRelation,
    columns: &[Column],
    row: &cutwater_api::Row,
    may_be_null: impl Fn(usize) -> bool,
) -> Result<Vec<u8>> {
    let mut row = row.clone();
    for (column, value) in row.iter_mut().enumerate() {
        if relation.relation.json_columns.contains(&column) && !(value.is_null() && may_be_null(column)) {
            *value = json::canonical(exact_json::to_string(value).as_bytes())?.into();
        }
    }
    encode(&relation.relation.name, columns, &row, may_be_null)
}

/// The bytes of a row, if it fits these columns.
pub fn encode(
    name: &str,
    columns: &[Column],
    row: &cutwater_api::Row,
    may_be_null: impl Fn(usize) -> bool,
) -> Result<Vec<u8>> {
    let misfit =
        || anyhow!("{} is no row of {}", exact_json::to_string(&row.clone().into()), declaration(name, columns));
    ensure!(row.len() == columns.len(), misfit());
    let values = row.iter().zip(columns).enumerate().map(|(at, (value, column))| match column.kind {
        _ if value.is_null() && may_be_null(at) => Some(Value::NULL),
        Type::Symbol => value.as_str().map(Value::from),
        Type::Number => value.as_i64().map(Value::from),
    });
    Ok(Row::encode(values.collect::<Option<Vec<_>>>().ok_or_else(misfit)?))
}
