//! The gaps in the table of changes: the times for which it may lack some.
//!
//! A merged diff and a snapshot have only the net change since the last event, a sink may have run without the table, and a tenant that
//! is behind keeps its rows. For each query, such a time begins with a row `gap` and ends with a row `gap_end`. The two have the same
//! `row`, so a statement that replays the table up to some time finds a gap as it finds a row of the answer.

use std::collections::BTreeSet;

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
            let has_gap = skips || was_open || is_open;
            (has_gap && !(was_open && is_open)).then(|| (query.clone(), !was_open, !is_open))
        };
        Gaps { since: last.map(|it| it.time), bounds: before.union(after).filter_map(bounds).collect() }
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
        let sql = format!("INSERT INTO {changes} ({COLUMNS}) VALUES ($1, $2, $3, $4, $5)");
        // The time before the first entries is no gap.
        for (query, begins, ends) in self.bounds.iter().filter(|(_, _, ends)| since.is_some() || !ends) {
            if *begins {
                connection.query(&sql, &[&stamp.cut, since.as_ref().unwrap_or(&stamp.time), query, "gap", ROW])?;
            }
            if *ends {
                connection.query(&sql, &[&stamp.cut, &stamp.time, query, "gap_end", ROW])?;
            }
        }
        Ok(())
    }
}

/// An expression for a time in ISO 8601, whatever the session's style of dates.
pub(super) fn as_text(time: &str) -> String {
    format!("pg_catalog.to_jsonb({time}) OPERATOR(pg_catalog.#>>) '{{}}'")
}
