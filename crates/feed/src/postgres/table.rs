//! How a table's rows become a relation's: columns are matched by name, and values converted from their text.
//!
//! The relation's key must be the table's. Then rows correspond one to one, whichever other columns are left out, and a
//! delete, of which Postgres sends only the key, says enough.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, ensure};
use cutwater_api::Row;
use pg_walstream::ColumnInfo;
use serde_json::Value;

use super::{
    Options, RESNAPSHOT, catalog,
    catalog::{Attribute, Definition},
    connection::Connection,
    encoding::{Encoding, SECOND_CODE},
    json,
};
use crate::{Column, ColumnType, Relation, Sink};

/// The OIDs of the types `boolean` and `character(n)`.
pub(super) const BOOLEAN: u32 = 16;
const PADDED: u32 = 1042;

/// A table, and the relation that it feeds.
pub(super) struct Table {
    pub(super) definition: Definition,
    pub(super) relation: Relation,
    /// The last columns of the source's relation that the table lacks. They get their defaults, and `relation` is without them.
    pub(super) left_out: Vec<String>,
    /// For each column of the relation, the index of the table's.
    places: Vec<usize>,
    /// For each column of the relation, what stands for `NULL`.
    nulls: Vec<Option<Value>>,
    /// Whether its key has text in an encoding with several codes for one character.
    may_have_second_codes: bool,
    skip_bad_rows: bool,
}

/// One value of a row, as text. `None` is `NULL`.
pub(super) type Cell<'a> = Option<&'a [u8]>;

impl Table {
    /// The tables that the options name, as they are now.
    pub(super) fn map_all(sql: &mut Connection, relations: &[Relation], options: &Options) -> Result<Vec<Table>> {
        let mut tables: Vec<Table> = Vec::new();
        let encoding = Encoding::of_database(sql)?;
        for (relation, table) in &options.tables {
            let is_new = tables.iter().all(|other| other.relation.name != *relation);
            ensure!(is_new, "the relation `{relation}` can be fed from only one table");
            let relation = Relation::find(relations, relation)?;
            tables.push(Table::map(catalog::definition(sql, table)?, relation, &encoding, options)?);
        }
        Relation::check_nulls(&Vec::from_iter(tables.iter().map(|table| &table.relation)), &options.nulls)?;
        Ok(tables)
    }

    fn map(definition: Definition, mut relation: Relation, encoding: &Encoding, options: &Options) -> Result<Table> {
        let Definition { name, columns, .. } = &definition;
        let is_left_out = |last: &mut Column| last.default.is_some() && !definition.has_column_like(&last.name);
        let left_out = std::iter::from_fn(|| relation.columns.pop_if(is_left_out)).map(|it| it.name).collect();
        let place = |column: &Column| {
            let place = columns.iter().position(|attribute| attribute.name == column.name);
            place.with_context(|| {
                format!("table {name} has no column `{}`, or it is generated or in another letter case", column.name)
            })
        };
        let places = relation.columns.iter().map(place).collect::<Result<Vec<_>>>()?;
        relation.check_key_is_plain()?;
        for column in relation.json_columns() {
            let (path, attribute) = (relation.path_of(&relation.columns[column]), &columns[places[column]]);
            ensure!(
                json::fits(attribute),
                "in table {name}, `{}` is no json, jsonb or array, so declare `{path}` a symbol",
                attribute.name
            );
        }

        let key = Vec::from_iter(columns.iter().filter(|attribute| attribute.is_key).map(|it| &it.name));
        ensure!(
            !key.is_empty(),
            "table {name} needs a primary key that is not deferrable, or a replica identity index"
        );
        let own_key = Vec::from_iter(relation.columns.iter().filter(|column| column.is_key).map(|it| &it.name));
        let is_same = own_key.len() == key.len() && key.iter().all(|column| own_key.contains(column));
        ensure!(is_same, "to be fed from {name}, the source needs `keys.{} = {key:?}`", relation.name);

        let (nulls, skip_bad_rows) = (relation.nulls(&options.nulls)?, options.skip_bad_rows);
        let may_have_second_codes =
            encoding.has_second_codes() && relation.columns.iter().any(|it| it.is_key && it.kind == ColumnType::Symbol);
        Ok(Table { definition, relation, left_out, places, nulls, may_have_second_codes, skip_bad_rows })
    }

    /// The table's column for each of the relation's.
    pub(super) fn attributes(&self) -> impl Iterator<Item = &Attribute> {
        self.places.iter().map(|&place| &self.definition.columns[place])
    }

    /// Of the relation's name, the table and its fed columns. Checkpoints hold the checksums, so none may be computed otherwise.
    pub(super) fn checksum(&self) -> u32 {
        self.checksum_with(self.attributes())
    }

    pub(super) fn checksum_of_all_columns(&self) -> u32 {
        self.checksum_with(self.definition.columns.iter())
    }

    fn checksum_with<'a>(&self, columns: impl Iterator<Item = &'a Attribute>) -> u32 {
        let describe = |Attribute { name, number, type_id, type_modifier, is_key, .. }: &Attribute| {
            format!(" {name} {number} {type_id} {type_modifier} {is_key}")
        };
        let (relation, Definition { system, oid, .. }) = (&self.relation.name, &self.definition);
        crc32c::crc32c(format!("{relation} {system} {oid}{}", String::from_iter(columns.map(describe))).as_bytes())
    }

    /// Of what stands for `NULL` in each column, and of whether keys are refused that versions up to 0.6.0 took.
    pub(super) fn checksum_of_values(&self) -> u32 {
        crc32c::crc32c(serde_json::json!([self.relation.name, self.nulls]).to_string().as_bytes())
            .wrapping_add(self.may_have_second_codes.into())
    }

    /// Whether any run of version 0.5.0 has made the same values: there is no `--null`, domain over `boolean` or such key.
    pub(super) fn has_only_plain_values(&self) -> bool {
        self.nulls.iter().all(Option::is_none)
            && !self.may_have_second_codes
            && self.attributes().all(|it| it.base_type_id != BOOLEAN || it.type_id == BOOLEAN)
    }

    /// Whether the stream's changes of the table with this OID are this one's.
    pub(super) fn includes(&self, oid: u32) -> bool {
        oid == self.definition.oid || self.definition.leaves.iter().any(|leaf| leaf.oid == oid)
    }

    /// Fails unless the catalog still has the table with its key and the fed columns as they were. Gives all as it is now.
    pub(super) fn check_definition(&self, sql: &mut Connection) -> Result<Definition> {
        let (old, new) = (&self.definition, catalog::definition(sql, &self.definition.name)?);
        ensure!(old.oid == new.oid, "table {} has been replaced; {RESNAPSHOT}", old.name);
        self.find_columns(&new.columns, |old, new| old == new)?;
        for name in &self.left_out {
            ensure!(!new.has_column_like(name), "table {} has gained the column `{name}`; {RESNAPSHOT}", old.name);
        }
        self.check_key(new.columns.iter().filter(|it| it.is_key).map(|it| &*it.name))?;
        Ok(new)
    }

    /// The index of each fed column among these, which the stream announces for the table or a partition.
    pub(super) fn find_announced(&self, announced: &[ColumnInfo]) -> Result<Vec<usize>> {
        let places = self.find_columns(announced, |old, new| {
            (&*old.name, old.type_id, old.type_modifier) == (&*new.name, new.type_id, new.type_modifier)
        })?;
        // With `REPLICA IDENTITY FULL`, every column is marked.
        if !announced.iter().all(ColumnInfo::is_key) {
            self.check_key(announced.iter().filter(|it| it.is_key()).map(|it| &*it.name))?;
        }
        Ok(places)
    }

    fn find_columns<T>(&self, columns: &[T], is_same: impl Fn(&Attribute, &T) -> bool) -> Result<Vec<usize>> {
        let find = |old: &Attribute| {
            let place = columns.iter().position(|new| is_same(old, new));
            place.with_context(|| {
                format!("table {} has changed, at column `{}`; {RESNAPSHOT}", self.definition.name, old.name)
            })
        };
        self.attributes().map(find).collect()
    }

    fn check_key<'a>(&self, key: impl Iterator<Item = &'a str>) -> Result<()> {
        let own = BTreeSet::from_iter(self.attributes().filter(|it| it.is_key).map(|it| &*it.name));
        ensure!(own == key.collect(), "table {} has another key than it had; {RESNAPSHOT}", self.definition.name);
        Ok(())
    }

    /// Inserts or replaces a row, given a cell for each column of the relation.
    pub(super) fn upsert<'a>(&self, sink: &mut Sink, cell: impl Fn(usize) -> Cell<'a>) -> Result<()> {
        match self.row(&cell)? {
            Some(row) => Ok(sink.insert(&self.relation, row)?),
            None => self.delete(sink, cell),
        }
    }

    /// `None` if it does not fit, and is left out.
    pub(super) fn row<'a>(&self, cell: &impl Fn(usize) -> Cell<'a>) -> Result<Option<Row>> {
        let row = (0..self.places.len()).map(|index| self.convert(index, cell(index))).collect::<Result<Row>>();
        match row.and_then(|row| self.relation.check_size(&row).map(|()| row)) {
            Ok(row) => Ok(Some(row)),
            Err(error) if self.skip_bad_rows => {
                tracing::warn!("leaving out {}: {error}", self.describe_row(cell));
                Ok(None)
            }
            Err(error) => Err(anyhow!(
                "{}: {error}. To go on, leave the row out with --skip-bad-rows, or mend it and {RESNAPSHOT}",
                self.describe_row(cell)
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
        let Attribute { base_type_id: type_id, element_type_id, .. } = self.definition.columns[self.places[index]];
        let is_boolean = type_id == BOOLEAN;
        match (cell, column.kind) {
            (Some([SECOND_CODE, ..]), _) if self.may_have_second_codes => Err(anyhow!(
                "column `{}`: a character of this key has another code too, so two keys could become one row; a key must be \
                 as `convert_from(convert_to(KEY, 'UTF8'), 'UTF8')` gives it",
                column.name
            )),
            (Some(text), ColumnType::Number) if is_boolean => Ok(i64::from(text == b"t").into()),
            (Some(text), ColumnType::Symbol) if is_boolean => Ok((text == b"t").to_string().into()),
            // Postgres itself ignores the padding, so it tells no two keys apart.
            (Some(text), ColumnType::Number) if type_id == PADDED => {
                column.parse_upstream(&text[..text.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1)])
            }
            (Some(text), ColumnType::Json) if let Some(element) = element_type_id => {
                let array = str::from_utf8(text).map_err(Into::into).and_then(|text| json::of_array(text, element));
                column.parse(array.with_context(|| format!("column `{}`", column.name))?.as_bytes())
            }
            (Some(text), _) => column.parse_upstream(text),
            (None, _) => self.nulls[index].clone().with_context(|| {
                let path = self.relation.path_of(column);
                format!("column `{}` is NULL, and no --null {path}=VALUE says what stands for that", column.name)
            }),
        }
    }

    /// As in "the row of public.vm with id = 7".
    fn describe_row<'a>(&self, cell: &impl Fn(usize) -> Cell<'a>) -> String {
        let part = |(index, column): (usize, &Column)| match cell(index) {
            Some(text) if column.is_key => {
                Some(format!("{} = {:.60}", column.name, String::from_utf8_lossy(text).escape_debug().to_string()))
            }
            _ => None,
        };
        let key = Vec::from_iter(self.relation.columns.iter().enumerate().filter_map(part));
        format!("the row of {} with {}", self.definition.name, key.join(" and "))
    }
}
