//! How a table's rows become a relation's: columns are matched by name, and values converted from their text.
//!
//! The relation's key must be the table's. Then rows correspond one to one, whichever other columns are left out, and a
//! delete, of which Postgres sends only the key, says enough.

use anyhow::{Context, Result, anyhow, bail, ensure};
use cutwater_api::Row;
use pg_walstream::ColumnInfo;
use serde_json::Value;

use super::{
    Options, RESNAPSHOT, catalog,
    catalog::{Attribute, Definition},
    connection::Connection,
};
use crate::{Column, ColumnType, Relation, Sink};

/// The OIDs of the types `boolean` and `character(n)`.
const BOOLEAN: u32 = 16;
const PADDED: u32 = 1042;

/// A table, and the relation that it feeds.
pub(super) struct Table {
    pub(super) definition: Definition,
    pub(super) relation: Relation,
    /// Of the definition and the relation's name. Checkpoints hold it, so it may never be computed otherwise.
    pub(super) checksum: u32,
    /// For each column of the relation, the index of the table's.
    pub(super) places: Vec<usize>,
    /// For each column of the relation, what stands for `NULL`.
    nulls: Vec<Option<Value>>,
    skip_bad_rows: bool,
}

/// One value of a row.
#[derive(Clone, Copy)]
pub(super) enum Cell<'a> {
    Text(&'a [u8]),
    Null,
    /// A large value that an update left as it was, and that Postgres therefore did not log.
    Unchanged,
}

impl Table {
    /// The tables that the options name, as they are now.
    pub(super) fn map_all(sql: &mut Connection, relations: &[Relation], options: &Options) -> Result<Vec<Table>> {
        let mut tables: Vec<Table> = Vec::new();
        for (relation, table) in &options.tables {
            let is_new = tables.iter().all(|other| other.relation.name != *relation);
            ensure!(is_new, "the relation `{relation}` can be fed from only one table");
            let relation = Relation::find(relations, relation)?;
            tables.push(Table::map(catalog::definition(sql, table)?, relation, options)?);
        }
        for (path, _) in &options.nulls {
            let has = |table: &Table| table.relation.columns.iter().any(|it| path_of(&table.relation, it) == *path);
            ensure!(tables.iter().any(has), "--null names `{path}`, which is no RELATION.COLUMN that is fed");
        }
        Ok(tables)
    }

    fn map(definition: Definition, relation: Relation, options: &Options) -> Result<Table> {
        let Definition { system, oid, name, columns } = &definition;
        let place = |column: &Column| {
            let place = columns.iter().position(|attribute| attribute.name == column.name);
            place.with_context(|| format!("table {name} has no column `{}`, or it is generated", column.name))
        };
        let places = relation.columns.iter().map(place).collect::<Result<Vec<_>>>()?;

        let key = Vec::from_iter(columns.iter().filter(|attribute| attribute.is_key).map(|it| &it.name));
        ensure!(
            !key.is_empty(),
            "table {name} needs a primary key that is not deferrable, or a replica identity index"
        );
        let own_key = Vec::from_iter(relation.columns.iter().filter(|column| column.is_key).map(|it| &it.name));
        let is_same = own_key.len() == key.len() && key.iter().all(|column| own_key.contains(column));
        ensure!(is_same, "to be fed from {name}, the source needs `keys.{} = {key:?}`", relation.name);

        let null = |column: &Column| {
            let given = options.nulls.iter().rfind(|(path, _)| *path == path_of(&relation, column));
            given.map(|(_, text)| column.parse(text.as_bytes()).context("--null does not fit")).transpose()
        };
        let nulls = relation.columns.iter().map(null).collect::<Result<_>>()?;

        let describe = |Attribute { name, number, type_id, type_modifier, is_key }: &Attribute| {
            format!(" {name} {number} {type_id} {type_modifier} {is_key}")
        };
        let text = format!("{} {system} {oid}{}", relation.name, String::from_iter(columns.iter().map(describe)));
        let (checksum, skip_bad_rows) = (crc32c::crc32c(text.as_bytes()), options.skip_bad_rows);
        Ok(Table { definition, relation, checksum, places, nulls, skip_bad_rows })
    }

    /// Fails unless the catalog still has the table as it was.
    pub(super) fn check_definition(&self, sql: &mut Connection) -> Result<()> {
        let (old, new) = (&self.definition, catalog::definition(sql, &self.definition.name)?);
        ensure!(old.oid == new.oid, "table {} has been replaced; {RESNAPSHOT}", old.name);
        self.check_columns(&old.columns, &new.columns, |column| &column.name)
    }

    /// Fails unless these columns, which the stream announces, are the table's.
    pub(super) fn check_announced(&self, announced: &[ColumnInfo]) -> Result<()> {
        let old = Vec::from_iter(self.definition.columns.iter().map(|it| (&*it.name, it.type_id, it.type_modifier)));
        let new = Vec::from_iter(announced.iter().map(|it| (&*it.name, it.type_id, it.type_modifier)));
        self.check_columns(&old, &new, |column| column.0)?;
        // With `REPLICA IDENTITY FULL`, every column is marked.
        let (old, new) = (self.definition.columns.iter().map(|it| it.is_key), announced.iter().map(ColumnInfo::is_key));
        let has_same_key = new.clone().all(|is_key| is_key) || old.eq(new);
        ensure!(has_same_key, "table {} has another key than it had; {RESNAPSHOT}", self.definition.name);
        Ok(())
    }

    fn check_columns<T: PartialEq>(&self, old: &[T], new: &[T], name: impl Fn(&T) -> &str) -> Result<()> {
        let same = old.iter().zip(new).take_while(|(old, new)| old == new).count();
        let Some(column) = old.get(same).or(new.get(same)) else { return Ok(()) };
        bail!("table {} has changed, at column `{}`; {RESNAPSHOT}", self.definition.name, name(column))
    }

    /// Inserts or replaces a row, given a cell for each column of the relation.
    pub(super) fn upsert<'a>(&self, sink: &mut Sink, cell: impl Fn(usize) -> Cell<'a>) -> Result<()> {
        let row = (0..self.places.len()).map(|index| self.convert(index, cell(index))).collect::<Result<Row>>();
        match row.and_then(|row| self.relation.check_size(&row).map(|()| row)) {
            Ok(row) => Ok(sink.insert(&self.relation, row)?),
            Err(error) if self.skip_bad_rows => {
                tracing::warn!("leaving out {}: {error}", self.describe_row(&cell));
                self.delete(sink, cell)
            }
            Err(error) => Err(anyhow!(
                "{}: {error}. To go on, leave the row out with --skip-bad-rows, or mend it and {RESNAPSHOT}",
                self.describe_row(&cell)
            )),
        }
    }

    /// Deletes the row with this key. One whose key does not fit was never inserted.
    pub(super) fn delete<'a>(&self, sink: &mut Sink, cell: impl Fn(usize) -> Cell<'a>) -> Result<()> {
        let value = |(index, column): (usize, &Column)| match column.is_key {
            true => self.convert(index, cell(index)),
            false => Ok(Value::Null),
        };
        let Ok(key) = self.relation.columns.iter().enumerate().map(value).collect() else { return Ok(()) };
        Ok(sink.delete(&self.relation, &key)?)
    }

    fn convert(&self, index: usize, cell: Cell<'_>) -> Result<Value> {
        let column = &self.relation.columns[index];
        let type_id = self.definition.columns[self.places[index]].type_id;
        let is_boolean = type_id == BOOLEAN;
        match (cell, column.kind) {
            (Cell::Text(text), ColumnType::Number) if is_boolean => Ok(i64::from(text == b"t").into()),
            (Cell::Text(text), ColumnType::Symbol) if is_boolean => Ok((text == b"t").to_string().into()),
            // Postgres itself ignores the padding, so it tells no two keys apart.
            (Cell::Text(text), ColumnType::Number) if type_id == PADDED => {
                column.parse_upstream(&text[..text.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1)])
            }
            (Cell::Text(text), _) => column.parse_upstream(text),
            (Cell::Null, _) => self.nulls[index].clone().with_context(|| {
                let path = path_of(&self.relation, column);
                format!("column `{}` is NULL, and no --null {path}=VALUE says what stands for that", column.name)
            }),
            (Cell::Unchanged, _) => {
                bail!("column `{}` is too large to be logged again, without REPLICA IDENTITY FULL", column.name)
            }
        }
    }

    /// As in "the row of public.vm with id = 7".
    fn describe_row<'a>(&self, cell: &impl Fn(usize) -> Cell<'a>) -> String {
        let part = |(index, column): (usize, &Column)| match cell(index) {
            Cell::Text(text) if column.is_key => {
                Some(format!("{} = {:.60}", column.name, String::from_utf8_lossy(text).escape_debug().to_string()))
            }
            _ => None,
        };
        let key = Vec::from_iter(self.relation.columns.iter().enumerate().filter_map(part));
        format!("the row of {} with {}", self.definition.name, key.join(" and "))
    }
}

fn path_of(relation: &Relation, column: &Column) -> String {
    format!("{}.{}", relation.name, column.name)
}
