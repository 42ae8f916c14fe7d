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

/// What the sink's row said of earlier events.
pub(super) struct Earlier {
    /// The time of the first.
    pub(super) began: Option<String>,
    /// The last, if that was for the same table of changes.
    pub(super) last: Option<LastEvent>,
}

pub(super) struct LastEvent {
    pub(super) time: String,
    pub(super) had_tenants_behind: bool,
    /// Whether the table has another file since. It may have been made anew or truncated, or only rewritten.
    pub(super) is_in_another_file: bool,
}

/// The rows that an event adds for its gaps.
pub(super) struct Gaps {
    /// See [`Earlier::began`].
    began: Option<String>,
    all: Vec<Gap>,
    /// The queries whose entries may have been lost, with whether a gap of theirs ends at the event. One that has none left has a gap.
    doubtful: BTreeMap<String, bool>,
}

/// That of one query.
struct Gap {
    query: String,
    /// The time of the last event, if that was recorded and had the query.
    since: Option<String>,
    /// Whether it was not open before the event, and whether it is not after it.
    begins: bool,
    ends: bool,
}

impl Gaps {
    /// For an event that leads from some queries to others.
    pub(super) fn of(
        event: &Event,
        Earlier { began, last }: Earlier,
        before: &BTreeSet<String>,
        after: &BTreeSet<String>,
    ) -> Gaps {
        let skips = event.merged || event.kind == EventKind::Snapshot || last.is_none();
        let (was_open, is_open) =
            (last.as_ref().is_some_and(|it| it.had_tenants_behind), !event.cut_info.behind.is_empty());
        let gap = |query: &String| {
            let (was_open, is_open) = (was_open && before.contains(query), is_open && after.contains(query));
            let has_gap = skips || was_open || is_open || !before.contains(query);
            let since = last.as_ref().filter(|_| before.contains(query)).map(|it| it.time.clone());
            (has_gap && !(was_open && is_open)).then(|| Gap {
                query: query.clone(),
                since,
                begins: !was_open,
                ends: !is_open,
            })
        };
        let doubtful = before.iter().filter(|_| last.as_ref().is_some_and(|it| it.is_in_another_file));
        let doubtful = doubtful.map(|query| (query.clone(), !(is_open && after.contains(query)))).collect();
        Gaps { doubtful, all: before.union(after).filter_map(gap).collect(), began }
    }

    /// For queries that have left the subscription at some time that was not recorded.
    pub(super) fn of_departed(queries: impl Iterator<Item = String>) -> Gaps {
        Gaps {
            began: None,
            doubtful: BTreeMap::new(),
            all: queries.map(|query| Gap { query, since: None, begins: true, ends: true }).collect(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.all.is_empty() && self.doubtful.is_empty()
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
        let (last_entries, earliest) = self.starts(connection, &changes)?;
        let sql = format!("INSERT INTO {changes} ({COLUMNS}) VALUES ($1, $2, $3, $4, $5)");
        let is_lost = |query: &String| self.doubtful.contains_key(query) && !last_entries.contains_key(query);
        let lost = self.doubtful.iter().filter(|(query, _)| is_lost(query));
        let lost =
            Vec::from_iter(lost.map(|(query, &ends)| Gap { query: query.clone(), since: None, begins: true, ends }));
        for Gap { query, since, begins, ends } in self.all.iter().filter(|gap| !is_lost(&gap.query)).chain(&lost) {
            let since = since.as_ref().or(last_entries.get(query)).or(earliest.as_ref());
            // Nothing has been recorded before the sink's first event, and its row says when that was.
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

    /// Where a gap begins that does not at the last event: at its query's last entry. Without one, that is at the sink's first
    /// event, if it has had any, or at the table's first entry if that is earlier.
    fn starts(&self, connection: &mut Connection, changes: &str) -> Result<(BTreeMap<String, String>, Option<String>)> {
        if self.doubtful.is_empty() && self.all.iter().all(|gap| gap.since.is_some()) {
            return Ok(Default::default());
        }
        let last = as_text("pg_catalog.max(time)");
        let first = as_text("LEAST(pg_catalog.min(pg_catalog.min(time)) OVER (), $1)");
        let sql = format!("SELECT query::pg_catalog.text, {last}, {first} FROM {changes} GROUP BY query");
        let rows = connection.query(&sql, &[self.began.as_deref().unwrap_or("infinity")])?;
        let earliest = self.began.as_ref().map(|began| rows.first().map_or(began, |row| &row[2]).clone());
        Ok((rows.into_iter().map(|row| (row[0].clone(), row[1].clone())).collect(), earliest))
    }
}

/// An expression for a time in ISO 8601, whatever the session's style of dates.
pub(super) fn as_text(time: &str) -> String {
    format!("pg_catalog.to_jsonb({time}) OPERATOR(pg_catalog.#>>) '{{}}'")
}
