//! One event's transaction. Its rows go to Postgres in batches while the rest are still coming.
//!
//! A whole answer, as of a snapshot, is compared with what its table has. So triggers and the table of changes see only the difference.

use std::{collections::BTreeMap, rc::Rc};

use anyhow::{Context, Result, ensure};
use cutwater_client::{Error, ErrorCode, Event, EventKind, Row};
use serde_json::{Map, Value};

use super::{
    Database, SINKS, Session, TABLES,
    connection::{Connection, Join, push_line},
    event::Sign,
    table::{STAGING, Table},
};
use crate::Setback;

/// A batch is sent once it has this size.
const BATCH_BYTES: usize = 128 << 10;

pub(super) struct Transaction<'a> {
    database: &'a Database<'a>,
    connection: Connection,
    /// By query.
    tables: BTreeMap<String, Rc<Table>>,
    /// Without its changes.
    event: Event,
    /// The table of changes with its columns, for SQL.
    changes: Option<String>,
    /// The queries whose whole answers are to replace the rows that their tables have.
    replacing: Vec<String>,
    list: Option<List>,
}

/// The rows of one query and sign that have yet to be sent.
struct List {
    query: String,
    sign: Sign,
    table: Rc<Table>,
    /// Whether they are a whole answer, which replaces the rows that the table has.
    is_answer: bool,
    /// Whether they go to [`STAGING`]. Deletes do once they fill a batch.
    is_staged: bool,
    /// With those that have been sent.
    count: usize,
    /// As lines of a `COPY`.
    rows: String,
    /// Deletes that are not staged, as JSON, each after a comma.
    listed: String,
    /// The same, as lines for the table of changes.
    changes: String,
}

impl Sign {
    fn name(self) -> &'static str {
        if self == Sign::Insert { "insert" } else { "delete" }
    }
}

impl<'a> Transaction<'a> {
    pub(super) fn begin(
        database: &'a Database,
        mut connection: Connection,
        tables: BTreeMap<String, Rc<Table>>,
        event: Event,
    ) -> Result<Self> {
        connection.execute("BEGIN")?;
        database.move_cursor(&mut connection, &event)?;
        let changes = database.layout.changes.as_ref().map(|name| connection.qualified(name)).transpose()?;
        let changes = changes.map(|table| format!("{table} (cut, time, query, change, \"row\")"));
        let (added, removed) = match event.kind {
            EventKind::Snapshot => (event.queries.clone(), tables.keys().cloned().collect()),
            _ => (event.added.clone(), event.removed.clone()),
        };
        let mut transaction =
            Transaction { database, connection, tables, event, changes, replacing: Vec::new(), list: None };
        transaction.change_queries(added, removed)?;
        Ok(transaction)
    }

    pub(super) fn begin_list(&mut self, query: &str, sign: Sign) -> Result<()> {
        self.end_list()?;
        let table = self
            .tables
            .get(query)
            .ok_or_else(|| Setback::Diverged(format!("{TABLES} lacks the query `{query}`")))?
            .clone();
        let is_staged = sign == Sign::Insert && self.replacing.extract_if(.., |name| name == query).count() > 0;
        if is_staged {
            self.connection.execute(&table.create_staging())?;
        }
        self.list = Some(List {
            query: query.to_owned(),
            sign,
            table,
            is_answer: is_staged,
            is_staged,
            listed: String::new(),
            count: 0,
            rows: String::new(),
            changes: String::new(),
        });
        Ok(())
    }

    pub(super) fn push(&mut self, mut row: Row) -> Result<()> {
        let list = self.list.as_mut().expect("a row is in a list");
        for value in &mut row {
            // No text of Postgres can have a zero, and one tenant's symbol must not stop the sink of all.
            if let Some(text) = value.as_str().filter(|text| text.contains('\0') || text.contains('\u{ffff}')) {
                *value = text.replace('\u{ffff}', "\u{ffff}\u{ffff}").replace('\0', "\u{ffff}0").into();
            }
        }
        list.count += 1;
        push_line(&mut list.rows, &row);
        if list.sign == Sign::Delete && !list.is_staged {
            list.listed.extend([",", &serde_json::to_string(&row)?]);
        }
        if self.changes.is_some() && !list.is_answer {
            let object = Value::Object(Map::from_iter(list.table.columns.iter().map(|it| it.name.clone()).zip(row)));
            let texts =
                [&*self.event.cut_info.time, &list.query, list.sign.name(), &object.to_string()].map(Value::from);
            push_line(&mut list.changes, [&self.event.cut_info.cut.into()].into_iter().chain(&texts));
        }
        if list.rows.len() < BATCH_BYTES {
            return Ok(());
        } else if list.sign == Sign::Delete && !std::mem::replace(&mut list.is_staged, true) {
            self.connection.execute(&list.table.create_staging())?;
        }
        self.flush()
    }

    pub(super) fn commit(mut self) -> Result<Session> {
        // An empty answer has no list.
        while let Some(query) = self.replacing.last().cloned() {
            self.begin_list(&query, Sign::Insert)?;
        }
        self.end_list()?;
        self.connection.execute("COMMIT")?;
        Ok(Session { connection: self.connection, tables: Some(self.tables) })
    }

    /// A query that takes over the table and the columns of a removed one finds its rows there. Any other begins with an empty table.
    fn change_queries(&mut self, added: Vec<String>, removed: Vec<String>) -> Result<()> {
        let added = added.into_iter().map(|query| Ok((self.table_for(&query)?, query))).collect::<Result<Vec<_>>>()?;
        let (listing, subscription) = (self.connection.qualified(TABLES)?, self.database.subscription);
        for (query, old) in Vec::from_iter(removed.iter().filter_map(|query| self.tables.remove_entry(query))) {
            self.connection.query(&format!("DELETE FROM {listing} WHERE name = $1"), &[&old.name])?;
            if self.connection.has_relation(&old.qualified)? && old.has_rows(&mut self.connection)? {
                match added.iter().find(|(new, _)| (&new.name, &new.columns) == (&old.name, &old.columns)) {
                    Some((_, successor)) => self.replacing.push(successor.clone()),
                    None => self.change_rows(&query, &old, Sign::Delete, &format!("DELETE FROM {}", old.qualified))?,
                }
            }
        }
        for (table, query) in added {
            let (name, remedy) = (&table.name, format!("give --table {query}=ANOTHER"));
            let sql = format!("INSERT INTO {listing} VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING RETURNING 1");
            let is_taken = [SINKS, TABLES].contains(&&**name)
                || self.database.layout.changes.as_ref() == Some(name)
                || self
                    .connection
                    .query(&sql, &[name, subscription, &query, &serde_json::to_string(&table.columns)?])?
                    .is_empty();
            ensure!(!is_taken, "a sink uses the table {name:?} for something else; {remedy}");
            table.prepare(&mut self.connection)?;
            let is_free = self.replacing.contains(&query) || !table.has_rows(&mut self.connection)?;
            ensure!(is_free, "the table {name:?} has rows that this sink did not write; empty it, or {remedy}");
            self.tables.insert(query, table.into());
        }
        Ok(())
    }

    fn table_for(&self, query: &String) -> Result<Table> {
        let Database { client, subscription, layout, .. } = self.database;
        let columns = match client.columns(subscription, query, &self.event.cursor) {
            // It has ended meanwhile, so the next stream will have another event.
            Err(Error::Refused(why)) if matches!(why.code, ErrorCode::UnknownQuery | ErrorCode::QueryFailed) => {
                Err(Setback::Unreachable(why.detail))?
            }
            columns => columns?,
        };
        Table::new(&self.connection, layout.table_of(query).clone(), columns)
            .with_context(|| format!("the query `{query}` needs --table, or other columns"))
    }

    /// Runs a `DELETE` or an `INSERT`, and records its rows in the table of changes.
    fn change_rows(&mut self, query: &str, table: &Table, sign: Sign, statement: &str) -> Result<()> {
        let Some(changes) = &self.changes else { return self.connection.execute(statement) };
        let sql = format!(
            "WITH changed(r) AS ({statement} {}) INSERT INTO {changes} SELECT $1, $2, $3, $4, r FROM changed",
            table.returning()
        );
        self.connection
            .query(&sql, &[&self.event.cut_info.cut.to_string(), &self.event.cut_info.time, query, sign.name()])
            .map(drop)
    }

    fn flush(&mut self) -> Result<()> {
        let Some(list) = self.list.as_mut().filter(|list| !list.rows.is_empty()) else { return Ok(()) };
        if list.is_staged || list.sign == Sign::Insert {
            let target = if list.is_staged { STAGING } else { &list.table.qualified };
            self.connection.copy(&list.table.copy_into(target), &list.rows)?;
        }
        if let Some(table) = self.changes.as_ref().filter(|_| !list.is_answer) {
            self.connection.copy(&format!("COPY {table} FROM STDIN"), &list.changes)?;
        }
        list.rows.clear();
        list.changes.clear();
        Ok(())
    }

    fn end_list(&mut self) -> Result<()> {
        self.flush()?;
        let Some(List { query, sign, table, is_answer, is_staged, count, listed, .. }) = self.list.take() else {
            return Ok(());
        };
        if is_answer {
            self.connection.join_by(Join::Hash)?;
            for (sign, statement) in [Sign::Delete, Sign::Insert].into_iter().zip(table.reconcile()) {
                self.change_rows(&query, &table, sign, &statement)?;
            }
            self.connection.join_by(Join::Index)?;
        } else if sign == Sign::Delete && count > 0 {
            let deleted = match is_staged {
                true => self.connection.query(&table.delete_staged(), &[])?,
                false => self.connection.query(&table.delete_listed(), &[&format!("[{}]", &listed[1..])])?,
            };
            let altered = Setback::Diverged(format!("something else has changed the table {:?}", table.name));
            ensure!(deleted == [[count.to_string()]], altered);
        }
        if is_staged { self.connection.execute(&format!("DROP TABLE {STAGING}")) } else { Ok(()) }
    }
}
