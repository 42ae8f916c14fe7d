//! How a topic's records become a relation's rows: a value is a JSON object, whose fields are matched to columns by name.
//!
//! A record's key, if it has one, is the relation's key, and the value may not say otherwise. So a tombstone deletes the
//! row that the records before it wrote, and the rows are the same whether the topic has been compacted or not.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use cutwater_api::Row;
use serde_json::{Map, Value, value::RawValue};

use super::Options;
use crate::{Column, ColumnType, Relation, Sink};

/// What a value takes in a write beyond its text, at most.
const VALUE_BYTES: usize = 21;

/// The relation that a topic feeds.
pub(super) struct Topic {
    pub(super) relation: Relation,
    /// For each column, what stands for a field that is null or missing.
    nulls: Vec<Option<Value>>,
}

/// What one record does.
#[derive(Debug, PartialEq)]
pub(super) enum Change {
    Upsert(Row),
    /// It has null outside the key.
    Delete(Row),
}

/// Two keys could become one row. To leave such a record out would keep the row that an earlier version made of its key.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct AmbiguousKey(String);

type Fields = Map<String, Value>;

impl Topic {
    /// The topics that the options name, by their names.
    pub(super) fn map_all(sink: &Sink, options: &Options) -> Result<BTreeMap<String, Topic>> {
        let mut topics = BTreeMap::<String, Topic>::new();
        for (relation, name) in &options.topics {
            let is_new = topics.values().all(|other| other.relation.name != *relation);
            ensure!(is_new, "the relation `{relation}` can be fed from only one topic");
            let topic = Topic::new(Relation::find(sink.relations(), relation)?, &options.nulls)?;
            ensure!(topics.insert(name.clone(), topic).is_none(), "topic `{name}` can feed only one relation");
        }
        for (path, _) in &options.nulls {
            let has = |topic: &Topic| topic.relation.columns.iter().any(|it| path_of(&topic.relation, it) == *path);
            ensure!(topics.values().any(has), "--null names `{path}`, which is no RELATION.COLUMN that is fed");
        }
        Ok(topics)
    }

    fn new(relation: Relation, nulls: &[(String, String)]) -> Result<Topic> {
        let null = |column: &Column| {
            let given = nulls.iter().rfind(|(path, _)| *path == path_of(&relation, column));
            given.map(|(_, text)| column.parse(text.as_bytes()).context("--null does not fit")).transpose()
        };
        Ok(Topic { nulls: relation.columns.iter().map(null).collect::<Result<_>>()?, relation })
    }

    /// An error names the column, if one is at fault.
    pub(super) fn convert(&self, key: Option<&[u8]>, value: Option<&[u8]>) -> Result<Change> {
        let key = key.filter(|_| self.relation.has_key_columns()).map(|key| self.convert_key(key)).transpose()?;
        let Some(value) = value else {
            let key = key.context("a tombstone needs a key, and so does its relation")?;
            self.relation.check_size(&key)?;
            return Ok(Change::Delete(key));
        };
        let fields = parse_fields(value, &self.relation.columns)?;
        let convert = |(index, column): (usize, &Column)| {
            let field = fields.get(&column.name);
            let Some(key) = key.as_ref().filter(|_| column.is_key) else { return self.convert_field(index, field) };
            let agrees = field.is_none() || self.convert_field(index, field)? == key[index];
            ensure!(agrees, "column `{}`: the record's key and its value differ", column.name);
            Ok(key[index].clone())
        };
        let row = self.relation.columns.iter().enumerate().map(convert).collect::<Result<Row>>()?;
        self.relation.check_size(&row)?;
        Ok(Change::Upsert(row))
    }

    /// What a record that does not fit does: it deletes the row that it would have replaced, if that can be told.
    pub(super) fn leave_out(&self, key: Option<&[u8]>, value: Option<&[u8]>) -> Option<Change> {
        if key.is_some() {
            return self.convert(key, None).ok();
        }
        let fields = parse_fields(value?, self.relation.columns.iter().filter(|column| column.is_key)).ok()?;
        self.convert(Some(&serde_json::to_vec(&fields).ok()?), None).ok()
    }

    /// A key is a JSON object. For one column it may also be a JSON string, or plain text.
    fn convert_key(&self, key: &[u8]) -> Result<Row> {
        let columns = &self.relation.columns;
        let is_single = columns.iter().filter(|column| column.is_key).count() == 1;
        let json = serde_json::from_slice(key).ok();
        let convert = |(index, column): (usize, &Column)| match &json {
            _ if !column.is_key => Ok(Value::Null),
            Some(Value::Object(fields)) => self.convert_field(index, fields.get(&column.name)),
            _ if !is_single => bail!("a key of several columns must be a JSON object"),
            Some(Value::String(text)) => self.unless_taken(index, column.parse_upstream(text.as_bytes())?),
            _ => self.unless_taken(index, column.parse_upstream(key)?),
        };
        let row = columns.iter().enumerate().map(convert).collect::<Result<_>>().context("in the key")?;
        let is_foreign = |field: &&String| !columns.iter().any(|column| column.is_key && column.name == **field);
        if let Some(field) = json.as_ref().and_then(Value::as_object).and_then(|it| it.keys().find(is_foreign)) {
            bail!(AmbiguousKey(format!(
                "the key has the field `{field:.60}`, so two keys could become one row; the relation needs it in its key"
            )));
        }
        Ok(row)
    }

    fn convert_field(&self, index: usize, field: Option<&Value>) -> Result<Value> {
        let column = &self.relation.columns[index];
        let converted = match field.unwrap_or(&Value::Null) {
            Value::Null => self.nulls[index].clone().with_context(|| {
                let (name, path) = (&column.name, path_of(&self.relation, column));
                format!("column `{name}` is null or missing, and no --null {path}=VALUE says what stands for that")
            }),
            Value::String(text) => column.parse_upstream(text.as_bytes()),
            Value::Bool(truth) if column.kind == ColumnType::Number => Ok(i64::from(*truth).into()),
            Value::Number(number) if number.is_i64() && column.kind == ColumnType::Number => Ok(number.clone().into()),
            Value::Number(number) if !number.is_f64() => column.parse(number.to_string().as_bytes()),
            Value::Bool(truth) => Ok(truth.to_string().into()),
            other => bail!("column `{}`: {:.60} is no string, integer or boolean", column.name, other.to_string()),
        }?;
        if field.is_some_and(|it| !it.is_null()) { self.unless_taken(index, converted) } else { Ok(converted) }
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
        let (Change::Upsert(row) | Change::Delete(row)) = self;
        row.iter().map(|value| VALUE_BYTES + value.as_str().map_or(0, str::len)).sum()
    }
}

/// Parses only the fields of these columns. Another may have JSON that no [`Value`] holds, such as `1e999`.
fn parse_fields<'a>(value: &[u8], columns: impl IntoIterator<Item = &'a Column>) -> Result<Fields> {
    let texts: BTreeMap<String, &RawValue> = serde_json::from_slice(value).context("the value is not a JSON object")?;
    let parse = |(name, text): (&String, &&RawValue)| {
        Ok((name.clone(), serde_json::from_str(text.get()).with_context(|| format!("column `{name}`"))?))
    };
    columns.into_iter().filter_map(|column| texts.get_key_value(&column.name)).map(parse).collect()
}

fn path_of(relation: &Relation, column: &Column) -> String {
    format!("{}.{}", relation.name, column.name)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// What a record does to `vm(name: symbol, zone: symbol, port: number)`, in which a missing zone is `none`.
    fn convert(keys: &[&str], key: Option<&str>, value: Option<&str>) -> String {
        let columns = [("name", ColumnType::Symbol), ("zone", ColumnType::Symbol), ("port", ColumnType::Number)]
            .map(|(name, kind)| Column { name: name.into(), kind, is_key: keys.contains(&name) });
        let relation = Relation { name: "vm".into(), columns: columns.into(), has_key: !keys.is_empty() };
        let topic = Topic::new(relation, &[("vm.zone".into(), "none".into())]).unwrap();
        match topic.convert(key.map(str::as_bytes), value.map(str::as_bytes)) {
            Ok(Change::Upsert(row)) => format!("+{}", json!(row)),
            Ok(Change::Delete(row)) => format!("-{}", json!(row)),
            Err(error) if error.is::<AmbiguousKey>() => format!("{error:#}; it cannot be skipped"),
            Err(error) => format!("{error:#}"),
        }
    }

    #[test]
    fn a_key_is_an_object_a_string_or_plain_text_and_a_tombstone_deletes_by_it() {
        for key in [r#"{"name": "007"}"#, r#""007""#, "007"] {
            assert_eq!(convert(&["name"], Some(key), Some(r#"{"port": 22, "other": [1.5]}"#)), r#"+["007","none",22]"#);
            assert_eq!(convert(&["name"], Some(key), None), r#"-["007",null,null]"#);
        }
        assert_eq!(convert(&["port"], Some("22"), None), "-[null,null,22]");
        assert_eq!(convert(&["name", "port"], Some(r#"{"port": 22, "name": "a"}"#), None), r#"-["a",null,22]"#);
    }

    #[test]
    fn two_keys_never_become_one_number() {
        for key in ["022", "+22", "22 ", r#""022""#, r#"{"port": "022"}"#] {
            assert!(convert(&["port"], Some(key), None).ends_with("must be written as 22"), "{key}");
        }
    }

    #[test]
    fn nor_do_two_keys_that_differ_in_a_field_which_the_relations_key_lacks() {
        for value in [None, Some(r#"{"port": 22}"#)] {
            let said = convert(&["name"], Some(r#"{"name": "a", "zone": "eu"}"#), value);
            assert!(said.starts_with("the key has the field `zone`") && said.ends_with("cannot be skipped"), "{said}");
        }
    }

    #[test]
    fn nor_do_a_null_and_the_value_that_stands_for_it() {
        assert_eq!(convert(&["name", "zone"], Some(r#"{"name": "a"}"#), None), r#"-["a","none",null]"#);
        assert!(
            convert(&["name", "zone"], Some(r#"{"name": "a", "zone": "none"}"#), None).ends_with("cannot be skipped")
        );
    }

    #[test]
    fn without_a_key_in_the_record_or_in_the_relation_all_comes_from_the_value() {
        let value = Some(r#"{"name": 7, "zone": true, "port": "-9223372036854775808"}"#);
        assert_eq!(convert(&["name"], None, value), r#"+["7","true",-9223372036854775808]"#);
        assert_eq!(convert(&[], Some("ignored"), value), r#"+["7","true",-9223372036854775808]"#);
    }

    #[test]
    fn what_does_not_fit_is_named() {
        for (value, error) in [
            (r#"{"name": "b", "port": 1}"#, "column `name`: the record's key and its value differ"),
            (r#"{"port": null}"#, "column `port` is null or missing, and no --null vm.port=VALUE"),
            (r#"{"port": 1.5}"#, "column `port`: 1.5 is no string, integer or boolean"),
            (r#"{"port": 9223372036854775808}"#, "column `port`: \"9223372036854775808\" is not an integer of 64 bits"),
            (&format!(r#"{{"port": 1, "zone": "{}"}}"#, "z".repeat(1 << 20)), "column `zone`: the symbols of a row"),
            ("[1]", "the value is not a JSON object"),
            ("", "the value is not a JSON object"),
        ] {
            let said = convert(&["name"], Some("a"), Some(value));
            assert!(said.starts_with(error), "{said}");
        }
        assert!(convert(&["name", "port"], Some("a"), None).contains("several columns must be a JSON object"));
        assert!(convert(&[], Some("a"), None).starts_with("a tombstone needs a key"));
    }
}
