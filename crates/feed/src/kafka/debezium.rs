//! Debezium's change events, in which the row is within `before` and `after`, or has been flattened and marked `__deleted`.
//!
//! Each record is judged by its own shape, so a topic may change from one form to another.

use std::borrow::Cow;

use anyhow::{Context, Result, bail, ensure};

use super::connect::{Datum, Fields};
use crate::Relation;

/// The fields of an envelope. A table may have columns of these names too.
const ENVELOPE: [&str; 8] = ["before", "after", "source", "op", "ts_ms", "ts_us", "ts_ns", "transaction"];
/// What the transformation `ExtractNewRecordState` adds to a row, if it rewrites deletes.
const DELETED: &str = "__deleted";
/// What stands for a large value that an update left as it was: as text, and as bytes in base 64.
const UNAVAILABLE: [&str; 2] = ["__debezium_unavailable_value", "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=="];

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
        let is_flat = columns.clone().any(|name| !ENVELOPE.contains(&name) && fields.get(name).is_some());
        let is_envelope = !is_flat && ["before", "after", "source"].iter().any(is_object);
        let operation = fields.get("op").filter(|_| is_envelope).map(Datum::json);
        let before = || fields.get("before").and_then(Datum::fields);
        let after =
            || fields.get("after").and_then(Datum::fields).context("Debezium's record has no object in `after`");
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

pub(super) fn unless_unavailable(text: Cow<'_, str>) -> Result<Cow<'_, str>> {
    // An array or a map has it as its only element.
    let is_unavailable = UNAVAILABLE.iter().any(|it| text.trim_start_matches(['[', '{', '"']).starts_with(it));
    ensure!(
        !is_unavailable,
        "Debezium has left out this large value, as the update did not change it; give the table REPLICA IDENTITY FULL"
    );
    Ok(text)
}
