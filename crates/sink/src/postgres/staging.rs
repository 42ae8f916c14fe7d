//! Where an event's rows wait until all of them have come: a short list in memory, and a long one in a temporary table.
//!
//! Nothing of the user's runs meanwhile. So Postgres takes the rows as fast as they come, however slow the tables are, and
//! neither its connection nor the gateway's stalls.

use std::{borrow::Cow, collections::BTreeMap, rc::Rc};

use anyhow::Result;
use cutwater_client::Row;
use cutwater_client::event::Sign;

use super::{
    connection::{Connection, push_line, storable},
    table::Table,
};

/// A list goes to a temporary table once it has this size, and then in batches of this size.
const BATCH_BYTES: usize = 128 << 10;
/// Once the lists in memory have this size together, all further ones go to temporary tables.
const MEMORY_BYTES: usize = 64 << 20;
/// The host of Postgres takes a parameter of this size at once, even while Postgres does not read.
const WINDOW_BYTES: usize = 8 << 10;
const NO_ROWS: &str = "[]";

#[derive(Default)]
pub(super) struct Staging {
    lists: BTreeMap<(Sign, String), List>,
    open: Option<OpenList>,
    /// That of the lists in memory.
    bytes: usize,
    temporary_tables: Vec<String>,
}

/// The rows of one query and sign.
pub(super) struct List {
    /// The statement that gives them.
    pub(super) select: String,
    /// Its one parameter, if it has one.
    pub(super) parameter: Option<String>,
}

/// A list whose rows are still coming.
struct OpenList {
    key: (Sign, String),
    table: Rc<Table>,
    temporary_table: Option<String>,
    /// The rows that have not been sent, as lines of a `COPY`.
    lines: String,
    /// The same as JSON, each after a comma, while there is no temporary table.
    json: String,
}

impl List {
    pub(super) fn is_long(&self) -> bool {
        self.parameter.as_ref().is_none_or(|rows| rows.len() > WINDOW_BYTES)
    }

    pub(super) fn empty(table: &Table) -> List {
        List { select: table.select_listed(), parameter: Some(NO_ROWS.to_owned()) }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.parameter.as_deref() == Some(NO_ROWS)
    }
}

impl Staging {
    pub(super) fn begin_list(
        &mut self,
        connection: &mut Connection,
        query: &str,
        sign: Sign,
        table: Rc<Table>,
    ) -> Result<()> {
        self.end_list(connection)?;
        let (key, (lines, json)) = ((sign, query.to_owned()), Default::default());
        self.open = Some(OpenList { key, table, temporary_table: None, lines, json });
        Ok(())
    }

    pub(super) fn push(&mut self, connection: &mut Connection, mut row: Row) -> Result<()> {
        let list = self.open.as_mut().expect("a row is in a list");
        for value in &mut row {
            // No text of Postgres can have a zero, and one tenant's symbol must not stop the sink of all.
            if let Some(Cow::Owned(text)) = value.as_str().map(storable) {
                *value = text.into();
            }
        }
        push_line(&mut list.lines, &row);
        let is_full = list.lines.len() >= BATCH_BYTES;
        if list.temporary_table.is_none() {
            list.json.extend([",", &serde_json::to_string(&row)?]);
            if is_full || self.bytes >= MEMORY_BYTES {
                let name = format!("pg_temp.cutwater_rows_{}", self.temporary_tables.len());
                connection.execute(&list.table.create(&name))?;
                self.temporary_tables.push(list.temporary_table.insert(name).clone());
            }
        }
        if let Some(name) = list.temporary_table.as_ref().filter(|_| is_full) {
            connection.copy(name, &list.lines)?;
            list.lines.clear();
        }
        Ok(())
    }

    /// The lists that have rows, by sign and query. Those of deletes are first.
    pub(super) fn take_lists(&mut self, connection: &mut Connection) -> Result<BTreeMap<(Sign, String), List>> {
        self.end_list(connection)?;
        Ok(std::mem::take(&mut self.lists))
    }

    /// Drops the temporary tables.
    pub(super) fn close(self, connection: &mut Connection) -> Result<()> {
        if self.temporary_tables.is_empty() {
            return Ok(());
        }
        connection.execute(&format!("DROP TABLE {}", self.temporary_tables.join(", ")))
    }

    fn end_list(&mut self, connection: &mut Connection) -> Result<()> {
        let Some(OpenList { key, table, temporary_table, lines, json }) = self.open.take() else { return Ok(()) };
        if let Some(name) = temporary_table {
            connection.copy(&name, &lines)?;
            self.lists.insert(key, List { select: format!("TABLE {name}"), parameter: None });
        } else if let Some(rows) = json.strip_prefix(',') {
            self.bytes += rows.len();
            self.lists.insert(key, List { select: table.select_listed(), parameter: Some(format!("[{rows}]")) });
        }
        Ok(())
    }
}
