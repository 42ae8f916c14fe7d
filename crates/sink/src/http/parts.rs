//! Divides an event that is too large for one POST.
//!
//! Each part is an event in its own right, which follows the one before. So a receiver that knows nothing of parts takes each row once.
//! The rows are sorted, with the deletes first, so every sink counts them alike, and can go on from the cursor of a part.

use std::{collections::BTreeMap, fmt, ops::Range};

use anyhow::Result;
use cutwater_client::event::Sign;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

/// The members that say which answers begin anew. Only the first part has them.
const OF_FIRST: [&str; 3] = ["queries", "added", "removed"];
/// What a query's changes take besides its name and its rows.
const QUERY_BYTES: usize = r#""":{"insert":[],"delete":[]},"#.len();
/// The most that a part adds to the head, besides the cursors in its own.
const PART_BYTES: usize = 128;

/// The cursor of a receiver that has had only some parts of an event.
#[derive(Clone, Copy)]
pub(super) struct PartCursor<'a> {
    /// The cursor that the event follows. That is empty for a snapshot.
    pub(super) base: &'a str,
    /// The event's own.
    pub(super) event: &'a str,
    /// How many of its rows those parts have.
    pub(super) rows: usize,
}

impl<'a> PartCursor<'a> {
    pub(super) fn parse(cursor: &'a str) -> Option<Self> {
        let (base, rest) = cursor.split_once('!')?;
        let (event, rows) = rest.split_once('!')?;
        Some(PartCursor { base, event, rows: rows.parse().ok()? })
    }
}

impl fmt::Display for PartCursor<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}!{}!{}", self.base, self.event, self.rows)
    }
}

/// An event's body, in memory.
pub(super) struct Parts<'a> {
    head: BTreeMap<&'a str, &'a RawValue>,
    rows: Vec<(Sign, &'a str, &'a RawValue)>,
}

#[derive(Default, Deserialize, Serialize)]
struct Change<'a> {
    #[serde(borrow)]
    insert: Vec<&'a RawValue>,
    delete: Vec<&'a RawValue>,
}

impl<'a> Parts<'a> {
    pub(super) fn parse(body: &'a str) -> Result<Self> {
        let mut head: BTreeMap<&str, &RawValue> = serde_json::from_str(body)?;
        let changes: BTreeMap<&str, Change> = serde_json::from_str(head.remove("changes").map_or("{}", RawValue::get))?;
        let mut rows = Vec::new();
        for (query, Change { insert, delete }) in changes {
            rows.extend(insert.into_iter().map(|row| (Sign::Insert, query, row)));
            rows.extend(delete.into_iter().map(|row| (Sign::Delete, query, row)));
        }
        rows.sort_unstable_by_key(|&(sign, query, row)| (sign, query, row.get()));
        Ok(Parts { head, rows })
    }

    pub(super) fn rows(&self) -> usize {
        self.rows.len()
    }

    /// The rows of the part that begins at a row, and has at most `limit` bytes. A larger row goes alone, as the receiver may take it.
    pub(super) fn next(&self, first: usize, limit: usize, cursor: PartCursor) -> Range<usize> {
        let members = self.members(first).map(|(name, value)| name.len() + value.get().len() + 4);
        let mut size = members.sum::<usize>() + PART_BYTES + 2 * (cursor.base.len() + cursor.event.len());
        let mut last_query = None;
        let fits = |&&(_, query, row): &&(_, &'a str, &RawValue)| {
            size += row.get().len()
                + 1
                + if last_query.replace(query) == Some(query) { 0 } else { query.len() + QUERY_BYTES };
            size <= limit
        };
        let count = self.rows.iter().skip(first).take_while(fits).count();
        first..(first + count.max(1)).min(self.rows.len())
    }

    /// The body of a part.
    pub(super) fn render(&self, rows: Range<usize>, previous: Option<&str>, cursor: &str) -> Result<String> {
        let mut own = vec![
            ("previous", to_raw_value(&previous)?),
            ("cursor", to_raw_value(cursor)?),
            ("part", to_raw_value(&rows.start)?),
            ("last", to_raw_value(&(rows.end == self.rows.len()))?),
        ];
        if rows.start > 0 {
            own.push(("event", to_raw_value("diff")?));
        }
        let head =
            BTreeMap::from_iter(self.members(rows.start).chain(own.iter().map(|(name, value)| (*name, &**value))));
        let mut changes = BTreeMap::<_, Change>::new();
        for &(sign, query, row) in &self.rows[rows] {
            let change = changes.entry(query).or_default();
            if sign == Sign::Insert { &mut change.insert } else { &mut change.delete }.push(row);
        }
        let (head, changes) = (serde_json::to_string(&head)?, serde_json::to_string(&changes)?);
        Ok(format!(r#"{},"changes":{changes}}}"#, head.strip_suffix('}').expect("an object")))
    }

    /// Those of the head that belong in the part which begins at a row.
    fn members(&self, first: usize) -> impl Iterator<Item = (&str, &RawValue)> {
        let members = self.head.iter().map(|(&name, &value)| (name, value));
        members.filter(move |(name, _)| first == 0 || !OF_FIRST.contains(name))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn the_parts_fit_their_limit_and_have_each_row_once_with_the_deletes_first() {
        let rows = |sign| Vec::from_iter((0..200).map(|n| json!([format!("{sign}\"é{}", "x".repeat(n % 30)), n])));
        let change = json!({"insert": rows("+"), "delete": rows("-")});
        let body = json!({"event": "diff", "cursor": "9-c", "previous": "7-c", "added": ["a"], "changes": {"a": change, "b": change}});
        let body = body.to_string();
        let parts = Parts::parse(&body).unwrap();
        for limit in (350..3000).step_by(37) {
            let (mut at, mut seen) = (PartCursor { base: "7-c", event: "9-c", rows: 0 }, Vec::new());
            while at.rows < parts.rows() {
                let (previous, range) = (at.to_string(), parts.next(at.rows, limit, at));
                at.rows = range.end;
                let text = parts.render(range.clone(), Some(&previous), &at.to_string()).unwrap();
                let part: Value = serde_json::from_str(&text).unwrap();
                assert!(text.len() <= limit && part.get("added").is_some() == (range.start == 0));
                for sign in ["delete", "insert"] {
                    for (query, change) in part["changes"].as_object().unwrap() {
                        seen.extend(
                            change[sign].as_array().unwrap().iter().map(|row| (sign, query.clone(), row.to_string())),
                        );
                    }
                }
            }
            assert!(seen.len() == 800 && seen.is_sorted_by(|earlier, later| earlier < later));
        }
    }
}
