//! The sink's connection. Values reach Postgres only as parameters or as the data of a `COPY`, and names only quoted.
//!
//! It keeps the role's search path, which the user's triggers need. Others may own functions and operators on that path, so a
//! statement either names the schema of all that it uses, or goes through [`Connection::inspect`].

use std::borrow::Cow;

use anyhow::{Context, Result, ensure};
use cutwater_libpq::{Conninfo, Error, Handle, identifier};
use serde_json::Value;

use crate::Setback;

/// An event may take any time to come.
const SETTINGS: &str = "SET client_min_messages = warning;
    SET default_transaction_isolation = 'read committed';
    SELECT set_config(name, '0', false) FROM pg_settings
    WHERE name IN ('statement_timeout', 'transaction_timeout', 'idle_in_transaction_session_timeout', 'idle_session_timeout')";
const SAFE_PATH: &str = "SET search_path = pg_catalog, pg_temp; SET jit = off";
const OWN_PATH: &str = "RESET search_path; RESET jit";
/// A database that is read-only, as during a switchover, or whose disk is full. A sink's retries cost the cluster nothing.
const PASSING_SQLSTATES: [&str; 2] = ["25006", "53100"];
/// `=`, whatever the search path.
pub(super) const EQUALS: &str = "OPERATOR(pg_catalog.=)";
/// Postgres cuts a longer name off.
pub(super) const NAME_BYTES: usize = 63;

pub(super) struct Connection {
    handle: Handle,
    /// That of all the sink's tables.
    pub(super) schema: String,
    /// The table of the `COPY` that is under way.
    copying: Option<String>,
}

fn explain(error: Error) -> anyhow::Error {
    let may_pass = error.is_transient() || error.code.as_deref().is_some_and(|code| PASSING_SQLSTATES.contains(&code));
    if may_pass { Setback::Unreachable(error.message).into() } else { error.into() }
}

/// A name, quoted.
pub(super) fn quoted(name: &str) -> Result<String> {
    ensure!((1..=NAME_BYTES).contains(&name.len()), "a name in Postgres has 1 to {NAME_BYTES} bytes, unlike {name:?}");
    Ok(identifier(name))
}

/// A text without the one character that Postgres cannot store. Different texts stay different.
pub(super) fn storable(text: &str) -> Cow<'_, str> {
    if !text.contains('\0') && !text.contains('\u{ffff}') {
        return text.into();
    }
    text.replace('\u{ffff}', "\u{ffff}\u{ffff}").replace('\0', "\u{ffff}0").into()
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
        connection.execute(&format!("{SAFE_PATH}; {SETTINGS}; {OWN_PATH}"))?;
        let encoding = connection.query("SHOW server_encoding", &[])?.concat().concat();
        ensure!(
            matches!(&*encoding, "UTF8" | "SQL_ASCII"),
            "the database's encoding, {encoding}, cannot store every symbol; use one with the encoding UTF8"
        );
        Ok(connection)
    }

    /// A table's name, with its schema.
    pub(super) fn qualified(&self, table: &str) -> Result<String> {
        Ok(format!("{}.{}", quoted(&self.schema)?, quoted(table)?))
    }

    /// Runs statements that have no parameters.
    pub(super) fn execute(&mut self, sql: &str) -> Result<()> {
        self.exists(sql).map(drop)
    }

    /// The same, and says whether the last has given any row.
    pub(super) fn exists(&mut self, sql: &str) -> Result<bool> {
        self.end_copy()?;
        self.handle.execute(sql).map(|rows| !rows.is_empty()).map_err(explain)
    }

    pub(super) fn query(&mut self, sql: &str, parameters: &[&str]) -> Result<Vec<Vec<String>>> {
        self.end_copy()?;
        self.handle.execute_with(sql, parameters).map_err(explain)
    }

    /// The same for a statement that runs nothing of the user's. It finds only the system's functions, operators and types.
    pub(super) fn inspect(&mut self, sql: &str, parameters: &[&str]) -> Result<Vec<Vec<String>>> {
        self.execute(SAFE_PATH)?;
        let rows = self.query(sql, parameters)?;
        self.execute(OWN_PATH)?;
        Ok(rows)
    }

    pub(super) fn has_rows(&mut self, table: &str) -> Result<bool> {
        Ok(!self.query(&format!("SELECT FROM {table} LIMIT 1"), &[])?.is_empty())
    }

    /// Whether there is a table or an index of a [qualified](Connection::qualified) name.
    pub(super) fn has_relation(&mut self, name: &str) -> Result<bool> {
        Ok(!self.query("SELECT WHERE pg_catalog.to_regclass($1) IS NOT NULL", &[name])?.is_empty())
    }

    /// Sends lines to a table by a `COPY`, which stays open for more until another statement comes.
    pub(super) fn copy(&mut self, table: &str, lines: &str) -> Result<()> {
        if self.copying.as_deref() != Some(table) {
            self.execute(&format!("COPY {table} FROM STDIN"))?;
            self.copying = Some(table.to_owned());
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
