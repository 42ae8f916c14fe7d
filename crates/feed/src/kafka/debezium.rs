//! Debezium's change events, in which the row is within `before` and `after`, or has been flattened and marked `__deleted`.
//!
//! Each record is judged by its own shape, so a topic may change from one form to another.

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;

use super::connect::{Datum, Fields};
use crate::Relation;

/// The fields of an envelope. A table may have columns of these names too.
const ENVELOPE: [&str; 8] = ["before", "after", "source", "op", "ts_ms", "ts_us", "ts_ns", "transaction"];
/// What the transformation `ExtractNewRecordState` adds to a row, if it rewrites deletes.
const DELETED: &str = "__deleted";
/// What stands for a large value that an update left as it was.
const PLACEHOLDER: &str = "__debezium_unavailable_value";
/// That as text, its bytes in base 64 and in hexadecimal, and the UUID of version 3 that they name.
const PLACEHOLDER_TEXTS: [&str; 4] = [
    PLACEHOLDER,
    "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==",
    "5f5f646562657a69756d5f756e617661696c61626c655f76616c7565",
    "b68a35a7-17ad-35b3-af2a-ae46edb4545a",
];
/// No form of it is longer, even with indentation. So no large value is parsed again.
const PLACEHOLDER_BYTES: usize = 1024;

/// What a record's value says.
pub(super) enum Event<'a> {
    /// An insert, a row of a snapshot, or a record that is not Debezium's.
    Put(Fields<'a>),
    Update {
        before: Option<Fields<'a>>,
        after: Fields<'a>,
    },
    Delete {
        before: Option<Fields<'a>>,
    },
    Truncate,
}

impl<'a> Event<'a> {
    pub(super) fn of(fields: Fields<'a>, relation: &Relation) -> Result<Event<'a>> {
        let is_object = |name: &&str| fields.get(name).is_some_and(|it| it.json().starts_with('{'));
        let mut columns = relation.columns.iter().map(|column| &*column.name);
        let beside = columns.clone().filter(|name| !ENVELOPE.contains(name) && fields.get(name).is_some());
        let is_flat = beside.clone().next().is_some() && !is_extended_envelope(&fields, relation)?;
        let is_envelope = !is_flat && ["before", "after", "source"].iter().any(is_object);
        let operation = fields.get("op").filter(|_| is_envelope).map(Datum::json);
        let before = || fields.get("before").and_then(Datum::fields);
        let after = || {
            let row =
                fields.get("after").and_then(Datum::fields).context("Debezium's record has no object in `after`")?;
            let Some(name) = beside.clone().find(|name| row.get(name).is_none()) else { return Ok(row) };
            bail!(
                "`{name}` is beside Debezium's `after`, and not within it; have the connector flatten its records first"
            )
        };
        Ok(match operation {
            Some(r#""c""# | r#""r""#) => Event::Put(after()?),
            Some(r#""u""#) => Event::Update { before: before(), after: after()? },
            Some(r#""d""#) => Event::Delete { before: before() },
            Some(r#""t""#) => Event::Truncate,
            Some(other) if columns.clone().all(|name| name != "op") => {
                bail!("Debezium's `op` {other:.60} changes no row")
            }
            _ => {
                let is_deleted = fields.get(DELETED).is_some_and(|it| matches!(it.json(), "true" | r#""true""#));
                let is_fed = columns.any(|name| name == DELETED);
                if is_deleted && !is_fed { Event::Delete { before: Some(fields) } } else { Event::Put(fields) }
            }
        })
    }
}

/// Whether a value that has a column at its top is yet an envelope, to which a transformation has added that field.
/// A row of an audit table may look much the same, so it fails where the value does not show which it is.
fn is_extended_envelope(fields: &Fields<'_>, relation: &Relation) -> Result<bool> {
    let names = || relation.columns.iter().map(|column| &*column.name);
    let object = |name| fields.get(name).and_then(Datum::fields);
    let (images, row) = (["before", "after"].map(|it| fields.get(it)), object("after").or_else(|| object("before")));
    let is_change = matches!(unquoted(fields, "op"), Some("c" | "r" | "u" | "d" | "t"));
    let names_connector = object("source").is_some_and(|source| source.get("connector").is_some());
    let may_hold_row = match &row {
        Some(row) => names().any(|name| row.get(name).is_some()),
        None => images.iter().all(|image| image.is_some_and(|it| it.is_null())),
    };
    if !is_change || !(names_connector || may_hold_row) {
        return Ok(false);
    }

    // Whether a column has the same value at the top and within the row, if it is in both.
    let agrees = |name: &str| Some(unquoted(fields, name)? == unquoted(row.as_ref()?, name)?);
    let at_top = || relation.columns.iter().filter(|column| fields.get(&column.name).is_some());
    let (is_whole, feeds_op) = (at_top().count() == relation.columns.len(), names().any(|name| name == "op"));
    let has_own_key = at_top().any(|column| column.is_key && agrees(&column.name) == Some(false));
    if (feeds_op && is_whole) || (has_own_key && !names_connector) {
        return Ok(false);
    }
    let only_repeats_key = !is_whole && at_top().all(|column| column.is_key && agrees(&column.name) == Some(true));
    let images = images.iter().flatten().count();
    let name = at_top().map(|column| &*column.name).find(|name| !ENVELOPE.contains(name)).unwrap_or("op");
    ensure!(
        !feeds_op && ((names_connector && images > 0) || (only_repeats_key && images == 2)),
        "`{name}` is beside Debezium's `after`, `before` or `source`, so \
         this may be Debezium's change event, or a plain row with a field `op`. If it is an event, have the connector \
         flatten its records; if it is a row, rename that field, or feed it and give every column a field"
    );
    Ok(true)
}

fn unquoted<'a>(fields: &Fields<'a>, name: &str) -> Option<&'a str> {
    Some(fields.get(name)?.json().trim_matches('"'))
}

/// Fails if this string, or this JSON, is any form of the placeholder.
pub(super) fn check_available(text: &[u8]) -> Result<()> {
    let is_json = text.len() <= PLACEHOLDER_BYTES && matches!(text.first(), Some(b'[' | b'{'));
    let is_unavailable = PLACEHOLDER_TEXTS.iter().any(|it| it.as_bytes() == text)
        || (is_json && serde_json::from_slice(text).is_ok_and(|value| is_placeholder(&value)));
    ensure!(
        !is_unavailable,
        "Debezium has left out this large value, as the update did not change it; give the table REPLICA IDENTITY FULL"
    );
    Ok(())
}

/// An array of integers or dates has its bytes. Any other array, and a map, has it as the only element.
fn is_placeholder(value: &Value) -> bool {
    match value {
        Value::String(text) => PLACEHOLDER_TEXTS.contains(&&**text),
        Value::Array(elements) if elements.len() == 1 => is_placeholder(&elements[0]),
        Value::Array(elements) => *elements == PLACEHOLDER.as_bytes(),
        Value::Object(entries) => entries.len() == 1 && entries.values().all(is_placeholder),
        _ => false,
    }
}
