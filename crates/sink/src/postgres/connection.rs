//! The sink's connection. Values reach Postgres only as parameters or as the data of a `COPY`, and names only quoted.

use anyhow::{Context, Result, ensure};
use cutwater_libpq::{Conninfo, Error, Handle, identifier};
use serde_json::Value;

use crate::Setback;

/// The path keeps other users' functions out of the sink's statements. An event may take any time to come.
const SETTINGS: &str = "SET search_path = pg_catalog, pg_temp; SET client_min_messages = warning; SET jit = off;
    SET default_transaction_isolation = 'read committed'; SET row_security = off;
    SELECT set_config(name, '0', false) FROM pg_settings
    WHERE name IN ('statement_timeout', 'transaction_timeout', 'idle_in_transaction_session_timeout', 'idle_session_timeout')";
/// Postgres cuts a longer name off.
const NAME_BYTES: usize = 63;

pub(super) struct Connection {
    handle: Handle,
    /// That of all the sink's tables.
    pub(super) schema: String,
    /// The statement of the `COPY` that is under way.
    copying: Option<String>,
}

/// How Postgres is to join.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Join {
    Index,
    Hash,
}

fn explain(error: Error) -> anyhow::Error {
    if error.is_transient() { Setback::Unreachable(error.message).into() } else { error.into() }
}

/// A name, quoted.
pub(super) fn quoted(name: &str) -> Result<String> {
    ensure!((1..=NAME_BYTES).contains(&name.len()), "a name in Postgres has 1 to {NAME_BYTES} bytes, unlike {name:?}");
    Ok(identifier(name))
}

impl Connection {
    pub(super) fn open(conninfo: &Conninfo, schema: Option<&str>) -> Result<Connection> {
        let handle =
            conninfo.connect().map_err(|error| if error.refuses_login() { error.into() } else { explain(error) });
        let mut connection =
            Connection { handle: handle.context("cannot connect to Postgres")?, schema: String::new(), copying: None };
        let current = connection.query("SELECT pg_catalog.current_schema()", &[])?.concat().concat();
        connection.schema = schema.map_or(current, str::to_owned);
        ensure!(!connection.schema.is_empty(), "no schema of the search path exists; give --schema");
        connection.execute(SETTINGS)?;
        connection.join_by(Join::Index)?;
        Ok(connection)
    }

    /// Leaves the planner no choice. After a large diff its statistics are far off, and it would scan a table to delete one row.
    pub(super) fn join_by(&mut self, join: Join) -> Result<()> {
        let (index, hash) = (join == Join::Index, join == Join::Hash);
        self.execute(&format!(
            "SET enable_nestloop = {index}; SET enable_hashjoin = {hash}; SET enable_seqscan = {hash};
            SET enable_mergejoin = off; SET enable_bitmapscan = off"
        ))
    }

    /// A table's name, with its schema.
    pub(super) fn qualified(&self, table: &str) -> Result<String> {
        Ok(format!("{}.{}", quoted(&self.schema)?, quoted(table)?))
    }

    /// Runs statements that have no parameters.
    pub(super) fn execute(&mut self, sql: &str) -> Result<()> {
        self.end_copy()?;
        self.handle.execute(sql).map(drop).map_err(explain)
    }

    pub(super) fn query(&mut self, sql: &str, parameters: &[&str]) -> Result<Vec<Vec<String>>> {
        self.end_copy()?;
        self.handle.execute_with(sql, parameters).map_err(explain)
    }

    /// Whether there is a table or an index of a [qualified](Connection::qualified) name.
    pub(super) fn has_relation(&mut self, name: &str) -> Result<bool> {
        Ok(!self.query("SELECT WHERE to_regclass($1) IS NOT NULL", &[name])?.is_empty())
    }

    /// Sends lines to a `COPY … FROM STDIN`, which stays open for more until another statement comes.
    pub(super) fn copy(&mut self, statement: &str, lines: &str) -> Result<()> {
        if self.copying.as_deref() != Some(statement) {
            self.execute(statement)?;
            self.copying = Some(statement.to_owned());
        }
        self.handle.send(lines.as_bytes()).map_err(explain)
    }

    fn end_copy(&mut self) -> Result<()> {
        self.copying.take().map_or(Ok(()), |_| self.handle.end_copy().map_err(explain))
    }
}

/// Appends a line in the text format of `COPY`.
pub(super) fn push_line<'a>(out: &mut String, values: impl IntoIterator<Item = &'a Value>) {
    use std::fmt::Write;
    for (index, value) in values.into_iter().enumerate() {
        out.extend((index > 0).then_some('\t'));
        let Value::String(text) = value else {
            write!(out, "{value}").expect("a string takes any write");
            continue;
        };
        for character in text.chars() {
            match character {
                '\\' => out.push_str("\\\\"),
                '\t' => out.push_str("\\t"),
                '\n' => out.push_str("\\n"),
                '\r' => out.push_str("\\r"),
                other => out.push(other),
            }
        }
    }
    out.push('\n');
}
