//! The snapshot: makes the replication slot anew, and replaces the relations with the tables as the slot first sees them.
//!
//! A snapshot cannot be resumed, as Postgres keeps it only for one transaction. One that is broken off stays out of every
//! cut, and the next begins by clearing it.

use anyhow::{Context, Result};
use pg_walstream::ReplicationError;

use super::{
    Session, catalog, check_catalog,
    checkpoint::Checkpoint,
    connection::{Connection, identifier},
    table::{Cell, Table},
};
use crate::Sink;

/// How many rows are fetched at a time.
const FETCH_ROWS: usize = 2000;

impl Session<'_> {
    /// Takes a snapshot, and gives its checkpoint.
    pub(super) fn snapshot(&mut self) -> Result<Checkpoint> {
        let slot = &self.options.slot;
        for table in &self.tables {
            catalog::publish(&mut self.sql, slot, &table.definition)?;
        }
        catalog::drop_slot(&mut self.sql, slot)?;
        self.replication.execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ")?;
        let command = format!("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput (SNAPSHOT 'use')", identifier(slot));
        let [_, lsn] = self.replication.query(&command)?.pop().context("Postgres made no replication slot")?;
        tracing::info!(slot, "taking a snapshot at {lsn}");

        self.tables.iter().try_for_each(|table| lock(&mut self.replication, table))?;
        let catalog = self.fingerprinter.take(&mut self.replication)?;
        check_catalog(&mut self.sql, &self.tables, slot)?;
        self.check_unaltered(&catalog)?;
        self.tables.iter().try_for_each(|table| declare(&mut self.replication, &mut self.sql, table))?;

        self.attempts.broken_snapshots += 1;
        self.sink.restart();
        self.tables.iter().for_each(|table| self.sink.clear(&table.relation));
        for table in &self.tables {
            let rows = copy(&mut self.replication, self.sink, table)?;
            tracing::info!(rows, "has read {}", table.definition.name);
        }
        self.check_unaltered(&catalog)?;
        self.replication.execute("COMMIT")?;
        let checkpoint = Checkpoint::new(lsn.parse()?, &self.tables, catalog);
        self.commit(&checkpoint)?;
        tracing::info!(position = self.sink.flush()?, "the snapshot is written");
        self.attempts.broken_snapshots = 0;
        Ok(checkpoint)
    }

    /// Fails unless the catalog is as the snapshot sees it. Values are written by the present one, and no lock keeps a type.
    fn check_unaltered(&mut self, catalog: &str) -> Result<()> {
        if self.fingerprinter.take(&mut self.sql)? != catalog {
            let why = "a table, one of its types or the publication was altered during the snapshot";
            return Err(ReplicationError::TransientConnection(why.into()).into());
        }
        Ok(())
    }
}

/// Keeps a table as it is. `TRUNCATE` and a rewrite do not respect snapshots, so after either this one is of no use.
fn lock(connection: &mut Connection, table: &Table) -> Result<()> {
    let (name, oid) = (&table.definition.name, table.definition.oid);
    connection.execute(&format!("LOCK TABLE ONLY {name} IN ACCESS SHARE MODE"))?;
    if !connection
        .exists(&format!("SELECT 1 FROM pg_class WHERE oid = {oid} AND relfilenode = pg_relation_filenode(oid)"))?
    {
        return Err(ReplicationError::TransientConnection(format!("{name} was rewritten as the snapshot began")).into());
    }
    table.check_definition(connection)
}

/// Opens the cursor that reads a table. Postgres plans it now, and never again.
fn declare(connection: &mut Connection, sql: &mut Connection, table: &Table) -> Result<()> {
    let columns = Vec::from_iter(table.relation.columns.iter().map(|column| identifier(&column.name))).join(", ");
    let (cursor, name) = (cursor_of(table), &table.definition.name);
    sql.execute("BEGIN")?;
    catalog::lock_out_foreign_code(sql, &table.definition)?;
    connection.execute(&format!("DECLARE {cursor} NO SCROLL CURSOR FOR SELECT {columns} FROM ONLY {name}"))?;
    sql.execute("COMMIT")
}

fn cursor_of(table: &Table) -> String {
    format!("snapshot_{:08x}", table.checksum)
}

/// Gives the sink every row of a table, and returns how many there are.
fn copy(connection: &mut Connection, sink: &mut Sink, table: &Table) -> Result<u64> {
    let (cursor, mut count) = (cursor_of(table), 0);
    loop {
        let rows = connection.0.exec(&format!("FETCH {FETCH_ROWS} FROM {cursor}"))?;
        if rows.ntuples() == 0 {
            return connection.execute(&format!("CLOSE {cursor}")).map(|()| count);
        }
        for row in 0..rows.ntuples() {
            table.upsert(sink, |column| rows.get_bytes(row, column as i32).map_or(Cell::Null, Cell::Text))?;
            count += 1;
        }
    }
}
