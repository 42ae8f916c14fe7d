//! The gaps in the table of changes: the times for which it may lack some.
//!
//! A merged diff and a snapshot have only the net change since the last event, a sink may have run without the table, a tenant that
//! is behind keeps its rows, and a query that is added was not recorded until then. For each query, such a time begins with a row `gap`
//! and ends with a row `gap_end`. The two have the same `row`, so a statement that replays the table up to some time finds a gap as it
//! finds a row of the answer.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use cutwater_client::{Event, EventKind};

use super::{
    changes::{COLUMNS, Stamp},
    connection::Connection,
};
use crate::Setback;

const ROW: &str = r#"{"gap in the record": true}"#;

/// What the sink's row said of the last event, if that was for the same table of changes.
pub(super) struct LastEvent {
    pub(super) time: String,
    pub(super) had_tenants_behind: bool,
}

/// The rows that an event adds for its gaps.
#[derive(Default)]
pub(super) struct Gaps {
    /// The time of the last event. Without it, they begin at the table's last entry.
    since: Option<String>,
    /// By query: whether one begins, and whether one ends.
    bounds: Vec<(String, bool, bool)>,
    /// The queries that the last event lacked. Each one's gap begins at its own last entry, or else at the table's first.
    added: BTreeSet<String>,
}

impl Gaps {
    /// For an event that leads from some queries to others.
    pub(super) fn of(
        event: &Event,
        last: Option<LastEvent>,
        before: &BTreeSet<String>,
        after: &BTreeSet<String>,
    ) -> Gaps {
        let skips = event.merged || event.kind == EventKind::Snapshot || last.is_none();
        let (was_open, is_open) =
            (last.as_ref().is_some_and(|it| it.had_tenants_behind), !event.cut_info.behind.is_empty());
        let bounds = |query: &String| {
            let (was_open, is_open) = (was_open && before.contains(query), is_open && after.contains(query));
            let has_gap = skips || was_open || is_open || !before.contains(query);
            (has_gap && !(was_open && is_open)).then(|| (query.clone(), !was_open, !is_open))
        };
        let bounds = before.union(after).filter_map(bounds).collect();
        let added = if last.is_some() { after - before } else { BTreeSet::new() };
        Gaps { since: last.map(|it| it.time), bounds, added }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.bounds.is_empty()
    }

    /// Appends them to the table `name`. One of the user's own may take only inserts and deletes, which must not stop the sink.
    pub(super) fn record(&self, connection: &mut Connection, name: &str, stamp: &Stamp) -> Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        connection.execute("SAVEPOINT gaps")?;
        match self.append(connection, name, stamp) {
            Ok(()) => connection.execute("RELEASE gaps"),
            Err(error) if error.is::<Setback>() => Err(error),
            Err(error) => {
                let time = &stamp.time;
                tracing::warn!(
                    "the table {name:?} lacks changes from before {time}, and takes no `gap` or `gap_end`: {error:#}"
                );
                connection.execute("ROLLBACK TO gaps; RELEASE gaps")
            }
        }
    }

    fn append(&self, connection: &mut Connection, name: &str, stamp: &Stamp) -> Result<()> {
        let changes = connection.qualified(name)?;
        let since = match &self.since {
            Some(since) => Some(since.clone()),
            None => {
                let sql = format!(
                    "SELECT {} FROM {changes} WHERE $1::pg_catalog.jsonb OPERATOR(pg_catalog.?) query::pg_catalog.text",
                    as_text("pg_catalog.max(time)")
                );
                let queries = serde_json::to_string(&Vec::from_iter(self.bounds.iter().map(|(query, ..)| query)))?;
                Some(connection.query(&sql, &[&queries])?.concat().concat()).filter(|time| !time.is_empty())
            }
        };
        let of_added = self.starts_of_added(connection, &changes)?;
        let sql = format!("INSERT INTO {changes} ({COLUMNS}) VALUES ($1, $2, $3, $4, $5)");
        for (query, begins, ends) in &self.bounds {
            let since = if self.added.contains(query) { of_added.get(query) } else { since.as_ref() };
            // The time before the first entries is no gap.
            if since.is_none() && *ends {
                continue;
            }
            if *begins {
                connection.query(&sql, &[&stamp.cut, since.unwrap_or(&stamp.time), query, "gap", ROW])?;
            }
            if *ends {
                connection.query(&sql, &[&stamp.cut, &stamp.time, query, "gap_end", ROW])?;
            }
        }
        Ok(())
    }

    /// When the gap of each added query begins. None does in an empty table.
    fn starts_of_added(&self, connection: &mut Connection, changes: &str) -> Result<BTreeMap<&String, String>> {
        if self.added.is_empty() {
            return Ok(BTreeMap::new());
        }
        let (last, first) = (as_text("pg_catalog.max(time)"), as_text("pg_catalog.min(pg_catalog.min(time)) OVER ()"));
        let sql = format!("SELECT query::pg_catalog.text, {last}, {first} FROM {changes} GROUP BY query");
        let rows = connection.query(&sql, &[])?;
        let lasts = BTreeMap::from_iter(rows.iter().map(|row| (&row[0], &row[1])));
        let start = |query| lasts.get(query).copied().or(rows.first().map(|row| &row[2]));
        Ok(self.added.iter().filter_map(|query| Some((query, start(query)?.clone()))).collect())
    }
}

/// An expression for a time in ISO 8601, whatever the session's style of dates.
pub(super) fn as_text(time: &str) -> String {
    format!("pg_catalog.to_jsonb({time}) OPERATOR(pg_catalog.#>>) '{{}}'")
}
