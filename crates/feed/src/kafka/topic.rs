//! How a topic's records become a relation's rows: a value is a JSON object, whose fields are matched to columns by name.
//! It may be wrapped as [Kafka Connect](super::connect) and [Debezium](super::debezium) do.
//!
//! A record's key, if it has one, is the relation's key, and the value may not say otherwise. So a tombstone deletes the
//! row that the records before it wrote, and the rows are the same whether the topic has been compacted or not.

use std::{borrow::Cow, cell::Cell, collections::BTreeMap};

use anyhow::{Context, Result, bail, ensure};
use cutwater_api::Row;
use serde_json::Value;

use super::{
    Options,
    connect::{self, Datum, Fields, Message},
    debezium::{self, Event},
    spelling::Spelling,
};
use crate::{Column, ColumnType, Relation, changeset::bytes_of};

/// The first byte of what the serializers of a schema registry write.
const REGISTRY_MAGIC: u8 = 0;

/// The relation that a topic feeds.
pub(super) struct Topic {
    pub(super) relation: Relation,
    /// For each column, what stands for a field that is null, or is missing and has no default.
    nulls: Vec<Option<Value>>,
    keys: Keys,
    has_decoded_inner_decimals: Cell<bool>,
}

/// Which spelling a topic's keys must have.
enum Keys {
    AsTheFirst,
    Like(Spelling),
    Any,
}

/// What one record does.
#[derive(Debug, PartialEq)]
pub(super) enum Change {
    Upsert(Row),
    /// It has null outside the key.
    Delete(Row),
    /// An update that may change the key.
    Move {
        from: Row,
        to: Row,
    },
    Truncate,
}

/// Two keys could become one row. To leave such a record out would keep the row that an earlier version made of its key.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct AmbiguousKey(String);

impl Topic {
    /// The topics that the options name, by their names.
    pub(super) fn map_all(relations: &[Relation], options: &Options) -> Result<BTreeMap<String, Topic>> {
        let mut topics = BTreeMap::<String, Topic>::new();
        for (relation, name) in &options.topics {
            let is_new = topics.values().all(|other| other.relation.name != *relation);
            ensure!(is_new, "the relation `{relation}` can be fed from only one topic");
            let topic = Topic::new(Relation::find(relations, relation)?, &options.nulls)?;
            ensure!(topics.insert(name.clone(), topic).is_none(), "topic `{name}` can feed only one relation");
        }
        Relation::check_nulls(&Vec::from_iter(topics.values().map(|topic| &topic.relation)), &options.nulls)?;
        for (relation, example) in &options.keys {
            let topic = topics.values_mut().find(|it| it.relation.name == *relation && it.relation.has_key_columns());
            let topic =
                topic.with_context(|| format!("--key names `{relation}`, which is no fed relation with a key"))?;
            topic.keys = if example == "any" {
                Keys::Any
            } else {
                topic.convert_key(example.as_bytes()).context("--key does not fit")?;
                Keys::Like(Spelling::of(example.as_bytes(), &topic.relation))
            };
        }
        Ok(topics)
    }

    fn new(relation: Relation, nulls: &[(String, String)]) -> Result<Topic> {
        relation.check_key_is_plain()?;
        let nulls = relation.nulls(nulls)?;
        Ok(Topic { nulls, relation, keys: Keys::AsTheFirst, has_decoded_inner_decimals: Cell::new(false) })
    }

    /// Whether a field that it has converted had an encoded decimal within an array, a map or a struct.
    pub(super) fn has_decoded_inner_decimals(&self) -> bool {
        self.has_decoded_inner_decimals.get()
    }

    /// That of the operator's example.
    pub(super) fn given_spelling(&self) -> Option<&Spelling> {
        if let Keys::Like(spelling) = &self.keys { Some(spelling) } else { None }
    }

    /// It is empty, and so agrees with any other, where the spelling does not matter.
    pub(super) fn spelling_of(&self, key: Option<&[u8]>) -> Spelling {
        let key = self.used_key(key).filter(|_| !matches!(self.keys, Keys::Any));
        key.map(|key| Spelling::of(key, &self.relation)).unwrap_or_default()
    }

    /// A record's key, if it has one and so has the relation.
    fn used_key<'a>(&self, key: Option<&'a [u8]>) -> Option<&'a [u8]> {
        key.filter(|&key| self.relation.has_key_columns() && key != connect::NO_KEY)
    }

    /// With the index of each column that has one. Checkpoints hold them.
    pub(super) fn checksums_of_nulls(&self) -> impl Iterator<Item = (usize, u32)> {
        let checksum = |null: &Value| crc32c::crc32c(null.to_string().as_bytes());
        self.nulls.iter().enumerate().filter_map(move |(index, null)| Some((index, checksum(null.as_ref()?))))
    }

    /// An error names the column, if one is at fault.
    pub(super) fn convert(&self, key: Option<&[u8]>, value: Option<&[u8]>) -> Result<Change> {
        let key = self.used_key(key).map(|key| self.convert_key(key)).transpose()?;
        let message = value.map(parse_value).transpose()?;
        let Some(payload) = message.as_ref().map(Message::payload).filter(|payload| !payload.is_null()) else {
            return key.map(Change::Delete).context("a tombstone needs a key, and so does its relation");
        };
        let fields = payload.fields().context("the value is not a JSON object")?;
        let event = Event::of(fields, &self.relation)?;
        let has_key = self.relation.has_key_columns();
        Ok(match event {
            Event::Update { .. } | Event::Delete { .. } if !has_key => {
                bail!("the relation needs a key to follow Debezium's updates and deletes")
            }
            Event::Update { before: Some(before), after } if key.is_none() => {
                Change::Move { from: self.key_in(&before)?, to: self.convert_row(None, &after)? }
            }
            Event::Put(after) | Event::Update { after, .. } => Change::Upsert(self.convert_row(key.as_ref(), &after)?),
            Event::Delete { before } => Change::Delete(match key {
                Some(key) => key,
                None => self.key_in(&before.context("Debezium's delete has neither a key nor `before`")?)?,
            }),
            Event::Truncate => Change::Truncate,
        })
    }

    /// What a record that does not fit does: it deletes the row that it would have replaced, if that can be told.
    pub(super) fn leave_out(&self, key: Option<&[u8]>, value: Option<&[u8]>) -> Option<Change> {
        if self.used_key(key).is_some() || !self.relation.has_key_columns() {
            return self.convert(key, None).ok();
        }
        let message = parse_value(value?).ok()?;
        match Event::of(message.payload().fields()?, &self.relation).ok()? {
            Event::Put(row) | Event::Update { before: Some(row), .. } | Event::Update { after: row, .. } => {
                self.key_in(&row).ok().map(Change::Delete)
            }
            Event::Delete { .. } | Event::Truncate => None,
        }
    }

    fn convert_row(&self, key: Option<&Row>, fields: &Fields<'_>) -> Result<Row> {
        self.check_place(fields)?;
        let convert = |(index, column): (usize, &Column)| {
            let field = fields.get(&column.name);
            let Some(key) = key.filter(|_| column.is_key) else { return self.convert_field(index, field) };
            let agrees = field.is_none() || self.convert_field(index, field)? == key[index];
            ensure!(agrees, "column `{}`: the record's key and its value differ", column.name);
            Ok(key[index].clone())
        };
        let row = self.relation.columns.iter().enumerate().map(convert).collect::<Result<Row>>()?;
        self.relation.check_size(&row)?;
        Ok(row)
    }

    /// Fails if the row is in some other envelope, or under other names. With `--null`, it would pass for a row of nulls.
    fn check_place(&self, fields: &Fields<'_>) -> Result<()> {
        let columns = &self.relation.columns;
        if columns.iter().any(|column| fields.get(&column.name).is_some()) {
            return Ok(());
        }
        for (name, field) in fields.iter() {
            if let Some(column) = columns.iter().find(|column| column.name.eq_ignore_ascii_case(name)) {
                bail!("the value has the field `{name}`, but the column is `{}`", column.name);
            }
            let has_a_column = |inner: Fields<'_>| columns.iter().any(|column| inner.get(&column.name).is_some());
            ensure!(
                !field.first().fields().is_some_and(has_a_column),
                "the value has its columns within `{name:.60}`, and the only envelopes that the feed reads are \
                 Debezium's and Kafka Connect's"
            );
        }
        Ok(())
    }

    /// A key is a JSON object. For one column it may also be a JSON string, or plain text.
    fn convert_key(&self, key: &[u8]) -> Result<Row> {
        ensure!(
            key.first() != Some(&REGISTRY_MAGIC),
            "the key is binary, or of a schema registry, and not JSON or text"
        );
        let (columns, message) = (&self.relation.columns, Message::parse_key(key));
        let payload = message.as_ref().map(Message::payload);
        let Some(fields) = payload.and_then(Datum::fields) else {
            let is_single = columns.iter().filter(|column| column.is_key).count() == 1;
            ensure!(is_single, "in the key: a key of several columns must be a JSON object");
            let convert = |index: usize| match payload {
                Some(_) => self.convert_field(index, payload),
                None => self.unless_taken(index, parse(&columns[index], key)?),
            };
            return self.key_from(convert).context("in the key");
        };
        let row = self.key_in(&fields).context("in the key")?;
        let is_foreign = |field: &&str| !columns.iter().any(|column| column.is_key && column.name == *field);
        if let Some(field) = fields.iter().map(|(name, _)| name).find(is_foreign) {
            bail!(AmbiguousKey(format!(
                "the key has the field `{field:.60}`, so two keys could become one row; the relation needs it in its key"
            )));
        }
        Ok(row)
    }

    fn key_in(&self, fields: &Fields<'_>) -> Result<Row> {
        self.key_from(|index| self.convert_field(index, fields.get(&self.relation.columns[index].name)))
    }

    fn key_from(&self, convert: impl Fn(usize) -> Result<Value>) -> Result<Row> {
        let value = |(index, column): (usize, &Column)| if column.is_key { convert(index) } else { Ok(Value::Null) };
        let row = self.relation.columns.iter().enumerate().map(value).collect::<Result<Row>>()?;
        self.relation.check_size(&row)?;
        Ok(row)
    }

    fn convert_field(&self, index: usize, field: Option<Datum<'_>>) -> Result<Value> {
        let column = &self.relation.columns[index];
        if let (None, Some(default)) = (field, &column.default) {
            return Ok(default.clone());
        }
        let Some(field) = field.filter(|field| !field.is_null()) else {
            return self.nulls[index].clone().with_context(|| {
                let (name, path) = (&column.name, self.relation.path_of(column));
                format!("column `{name}` is null or missing, and no --null {path}=VALUE says what stands for that")
            });
        };
        let value = match (field.json(), column.kind) {
            (truth @ ("true" | "false"), ColumnType::Number) => i64::from(truth == "true").into(),
            (_, ColumnType::Json) => {
                let text = self.text_of(column, field)?;
                debezium::check_available(text.as_bytes()).with_context(|| format!("column `{}`", column.name))?;
                // Debezium gives a document as a string, and so does Connect a decimal.
                let is_document = text.trim_start().starts_with(['{', '['])
                    && serde_json::from_str::<serde::de::IgnoredAny>(&text).is_ok();
                column.parse(if is_document || field.is_decimal() { &text } else { field.json() }.as_bytes())?
            }
            _ => parse(column, self.text_of(column, field)?.as_bytes())?,
        };
        self.unless_taken(index, value)
    }

    fn text_of<'a>(&self, column: &Column, field: Datum<'a>) -> Result<Cow<'a, str>> {
        let text = field.text().with_context(|| format!("column `{}`", column.name))?;
        if field.json().starts_with(['{', '[']) && !field.is_decimal() && text != field.json() {
            self.has_decoded_inner_decimals.set(true);
        }
        Ok(text)
    }

    /// In a key, the value that stands for null must stand for nothing else.
    fn unless_taken(&self, index: usize, value: Value) -> Result<Value> {
        let Column { name, is_key, .. } = &self.relation.columns[index];
        let is_taken = *is_key && self.nulls[index].as_ref() == Some(&value);
        let why = || {
            format!(
                "column `{name}`: {value} also stands for null, so two keys could become one row; give --null another, and --resnapshot"
            )
        };
        ensure!(!is_taken, AmbiguousKey(why()));
        Ok(value)
    }
}

impl Change {
    /// No less than the sink counts for it.
    pub(super) fn bytes(&self) -> usize {
        match self {
            Change::Upsert(row) | Change::Delete(row) => bytes_of(row),
            Change::Move { from, to } => bytes_of(from) + bytes_of(to),
            Change::Truncate => 1,
        }
    }
}

fn parse(column: &Column, text: &[u8]) -> Result<Value> {
    debezium::check_available(text).with_context(|| format!("column `{}`", column.name))?;
    column.parse_upstream(text)
}

fn parse_value(value: &[u8]) -> Result<Message<'_>> {
    ensure!(
        value.first() != Some(&REGISTRY_MAGIC),
        "the value is not a JSON object, but begins as those of a schema registry do; the feed reads no Avro or Protobuf"
    );
    Message::parse(value).context("the value is not a JSON object")
}

#[cfg(test)]
mod tests;
