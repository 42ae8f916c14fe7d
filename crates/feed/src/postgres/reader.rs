//! Reads tables with `COPY`, on a connection of its own that shares the snapshot of the slot's.
//!
//! To plan any query of a table, Postgres evaluates what is constant in the expressions of its indexes and statistics. That
//! runs its owner's functions as whoever asks. `COPY` of a table plans nothing, so each partition is read by itself.

use std::{borrow::Cow, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use cutwater_libpq::{Conninfo, Received};

use super::{
    catalog::Leaf,
    connection::{Connection, Interrupted, has_sqlstate, identifier, literal},
    table::Table,
};

const UNDEFINED_TABLE: &str = "42P01";
/// How long one wait for rows lasts. It is simply repeated.
const POLL: Duration = Duration::from_secs(1);

/// Its locks last until it is dropped.
pub(super) struct Reader(Connection);

/// `COPY` would refuse a table too, but only once it is published and the source has part of the snapshot.
pub(super) fn check_privileges(sql: &mut Connection, table: &Table) -> Result<()> {
    let leaves = Vec::from_iter(table.definition.leaves.iter().map(|leaf| leaf.oid.to_string())).join(",");
    let columns = Vec::from_iter(table.attributes().map(|column| literal(&column.name))).join(",");
    let withheld = sql.query(&format!(
        "SELECT leaf::regclass FROM unnest('{{{leaves}}}'::oid[]) leaf, unnest(ARRAY[{columns}]) name
         WHERE row_security_active(leaf) OR NOT has_column_privilege(leaf, name, 'SELECT') LIMIT 1"
    ))?;
    let Some([name]) = withheld.first() else { return Ok(()) };
    bail!("the feed's user must be able to select the fed columns of {name} itself, with no row-level security")
}

impl Reader {
    /// Begins a transaction with a snapshot that another has exported.
    pub(super) fn open(conninfo: &Conninfo, snapshot: &str) -> Result<Reader> {
        let mut sql = Connection::open(conninfo)?;
        let import =
            format!("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT {}", literal(snapshot));
        sql.execute(&import).map_err(|error| Interrupted(format!("the slot's snapshot is gone: {error}")))?;
        Ok(Reader(sql))
    }

    /// Keeps a table as it is. `TRUNCATE` and a rewrite do not respect snapshots, so after either this one is of no use.
    pub(super) fn lock(&mut self, Leaf { name, oid, .. }: &Leaf) -> Result<()> {
        // Unlike `LOCK`, this needs no right on the columns that are not fed. It plans nothing before it is executed.
        match self.0.execute(&format!("PREPARE reading AS SELECT FROM ONLY {name}; DEALLOCATE reading")) {
            Err(error) if has_sqlstate(&error, UNDEFINED_TABLE) => {
                bail!(Interrupted(format!("{name} was dropped or renamed")))
            }
            outcome => outcome?,
        }
        let is_same = self.0.exists(&format!(
            "SELECT 1 FROM pg_class WHERE oid = {oid} AND relfilenode = pg_relation_filenode({})",
            literal(name)
        ))?;
        ensure!(is_same, Interrupted(format!("{name} was rewritten or replaced during the snapshot")));
        Ok(())
    }

    /// Gives each row of a table or a partition, as a value for each column of its relation. `encoding` is in SQL.
    pub(super) fn copy(
        &mut self,
        table: &Table,
        leaf: &Leaf,
        encoding: &str,
        mut take: impl FnMut(&[Option<Cow<'_, [u8]>>]) -> Result<()>,
    ) -> Result<()> {
        // No lock keeps the name of its schema.
        self.lock(leaf)?;
        let columns = Vec::from_iter(table.attributes().map(|column| identifier(&column.name)));
        self.0.execute(&format!("COPY {} ({}) TO STDOUT (ENCODING {encoding})", leaf.name, columns.join(", ")))?;
        loop {
            // Postgres sends each row in a message of its own.
            let line = match self.0.0.receive(POLL)? {
                Received::Data(line) => line,
                Received::Nothing => continue,
                Received::End => return Ok(()),
            };
            let fields = line.strip_suffix(b"\n").context("COPY has sent part of a row")?;
            let values = Vec::from_iter(fields.split(|&byte| byte == b'\t').map(unescape));
            ensure!(values.len() == columns.len(), "COPY has sent a row of {} columns", values.len());
            take(&values)?;
        }
    }
}

/// A value in the text format of `COPY`. `None` is `NULL`.
fn unescape(field: &[u8]) -> Option<Cow<'_, [u8]>> {
    if !field.contains(&b'\\') {
        return Some(field.into());
    }
    let (mut value, mut bytes) = (Vec::with_capacity(field.len()), field.iter().copied());
    while let Some(byte) = bytes.next() {
        value.push(match (byte == b'\\').then(|| bytes.next()).flatten() {
            Some(b'N') => return None,
            Some(b'b') => 0x08,
            Some(b't') => b'\t',
            Some(b'n') => b'\n',
            Some(b'v') => 0x0b,
            Some(b'f') => 0x0c,
            Some(b'r') => b'\r',
            escaped => escaped.unwrap_or(byte),
        });
    }
    Some(value.into())
}
