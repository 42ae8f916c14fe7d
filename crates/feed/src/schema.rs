//! A source's relations, as a feed needs them to convert rows.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use cutwater_api::{Row, exact_json, status};
use cutwater_client::Client;
use cutwater_plan::json;
use serde_json::Value;

use crate::sink::retry;

/// The most that a cluster lets the symbols of one row come to.
const ROW_BYTES: usize = 1 << 20;

/// A relation of the source that is fed.
#[derive(Clone, Debug)]
pub struct Relation {
    /// Its name.
    pub name: String,
    /// Its columns, in order.
    pub columns: Vec<Column>,
    /// Whether the network file gives it a key, which may have no columns.
    pub has_key: bool,
}

/// A column of a [`Relation`].
#[derive(Clone, Debug)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// What it holds.
    pub kind: ColumnType,
    /// Whether it is part of the relation's key.
    pub is_key: bool,
    /// Its value in a row that lacks it.
    pub default: Option<Value>,
}

/// What a [`Column`] holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnType {
    /// Text.
    Symbol,
    /// A signed integer of 64 bits.
    Number,
    /// Any JSON. Until it is sent, a row has its canonical text, so that no number is rounded.
    Json,
}

/// A restore has undone the revision that added it.
#[derive(Debug, thiserror::Error)]
#[error(
    "the relation `{0}` has lost a column, as in a restore, and the feed waits for it. `apply` the network file that has \
     it, or restart the feed to go on without"
)]
pub(crate) struct LostColumn(String);

impl Relation {
    /// Asks the cluster for a source's relations.
    pub fn list(client: &Client, source: &str) -> Result<Vec<Relation>, cutwater_client::Error> {
        Ok(retry(|| client.relations(source))?.into_iter().map(Relation::new).collect())
    }

    /// The one with this name.
    pub fn find(relations: &[Relation], name: &str) -> Result<Relation> {
        relations.iter().find(|relation| relation.name == name).cloned().with_context(|| {
            let names = Vec::from_iter(relations.iter().map(|relation| &*relation.name));
            format!("the source has no relation `{name}`, only {}", names.join(", "))
        })
    }

    /// The relations, less the columns that they have gained since they were first seen. `widths` remembers that, by name.
    /// It fails if one that is `fed` has fewer, as its rows would get defaults when the columns return.
    pub(crate) fn narrow(
        relations: &[Relation],
        fed: &[&str],
        widths: &mut BTreeMap<String, usize>,
    ) -> Result<Vec<Relation>, LostColumn> {
        let mut relations = relations.to_vec();
        for Relation { name, columns, .. } in &mut relations {
            let width = *widths.entry(name.clone()).or_insert(columns.len());
            if columns.len() < width && fed.contains(&&**name) {
                return Err(LostColumn(name.clone()));
            }
            columns.truncate(width);
        }
        Ok(relations)
    }

    fn new(status::Relation { name, columns, key, defaults }: status::Relation) -> Relation {
        let column = |status::Column { name, r#type }| {
            let (kind, default) = match (&*r#type, defaults.get(&name)) {
                ("json", default) => (ColumnType::Json, default.map(|value| exact_json::to_string(value).into())),
                ("number", default) => (ColumnType::Number, default.cloned()),
                (_, default) => (ColumnType::Symbol, default.cloned()),
            };
            Column { kind, is_key: key.as_ref().is_some_and(|key| key.contains(&name)), default, name }
        };
        Relation { name, columns: columns.into_iter().map(column).collect(), has_key: key.is_some() }
    }

    /// Whether it has a key that tells rows apart. Only such a key can stand for the keys of another system.
    pub fn has_key_columns(&self) -> bool {
        self.columns.iter().any(|column| column.is_key)
    }

    /// Fails if its key has JSON, in which two keys of another system could become one.
    pub(crate) fn check_key_is_plain(&self) -> Result<()> {
        let column = self.columns.iter().find(|column| column.is_key && column.kind == ColumnType::Json);
        column.map_or(Ok(()), |it| bail!("`{}` is in a key that is fed, so declare it a symbol", self.path_of(it)))
    }

    /// The indexes of its `json` columns.
    pub fn json_columns(&self) -> Vec<usize> {
        (0..self.columns.len()).filter(|&column| self.columns[column].kind == ColumnType::Json).collect()
    }

    /// Fails, naming its longest column, if a cluster would refuse a row for its size.
    pub fn check_size(&self, row: &Row) -> Result<()> {
        let size = |value: &Value| value.as_str().map_or(0, str::len);
        let longest = || row.iter().zip(&self.columns).max_by_key(|(value, _)| size(value)).map(|(_, it)| &it.name);
        let fits = row.iter().map(size).sum::<usize>() <= ROW_BYTES;
        ensure!(fits, "column `{}`: the symbols of a row may come to 1 MiB", longest().expect("a long column"));
        Ok(())
    }

    /// For each column, the value that `--null` lets stand for null. JSON has its own.
    pub(crate) fn nulls(&self, given: &[(String, String)]) -> Result<Vec<Option<Value>>> {
        let null = |column: &Column| {
            let given = given.iter().rfind(|(path, _)| *path == self.path_of(column));
            let text = given.map(|(_, text)| &**text).or((column.kind == ColumnType::Json).then_some("null"));
            text.map(|text| column.parse(text.as_bytes()).context("--null does not fit")).transpose()
        };
        self.columns.iter().map(null).collect()
    }

    /// Fails unless each `--null` names a column of these relations.
    pub(crate) fn check_nulls(fed: &[&Relation], given: &[(String, String)]) -> Result<()> {
        for (path, _) in given {
            let has = |relation: &&Relation| relation.columns.iter().any(|it| relation.path_of(it) == *path);
            ensure!(fed.iter().any(has), "--null names `{path}`, which is no RELATION.COLUMN that is fed");
        }
        Ok(())
    }

    /// As `--null` names a column.
    pub(crate) fn path_of(&self, column: &Column) -> String {
        format!("{}.{}", self.name, column.name)
    }

    /// What deletes the row with the same key: null in all other columns. Without a key that is the row itself.
    pub fn key_of(&self, row: &Row) -> Row {
        let value = |(value, column): (&Value, &Column)| match column.is_key || !self.has_key {
            true => value.clone(),
            false => Value::Null,
        };
        row.iter().zip(&self.columns).map(value).collect()
    }
}

impl Column {
    /// The value that a text stands for. An error names the column.
    pub fn parse(&self, text: &[u8]) -> Result<Value> {
        let text = str::from_utf8(text).ok().with_context(|| format!("column `{}`: this is not UTF-8", self.name))?;
        match self.kind {
            ColumnType::Symbol => return Ok(text.into()),
            ColumnType::Json => {
                let canonical = json::canonical(text.as_bytes());
                return canonical.map(Value::from).map_err(|why| anyhow!("column `{}`: {why}", self.name));
            }
            ColumnType::Number => {}
        }
        let number = text.trim().parse::<i64>().ok().map(Value::from);
        number.with_context(|| format!("column `{}`: {text:.60?} is not an integer of 64 bits", self.name))
    }

    /// The same for a system that tells keys apart by their text. There `007` and `7` are two, which must not become one.
    pub(crate) fn parse_upstream(&self, text: &[u8]) -> Result<Value> {
        let value = self.parse(text)?;
        if let Some(number) = value.as_i64().filter(|_| self.is_key) {
            let (name, text) = (&self.name, String::from_utf8_lossy(text));
            ensure!(number.to_string() == text, "column `{name}`: in a key, {text:.60?} must be written as {number}");
        }
        Ok(value)
    }
}
