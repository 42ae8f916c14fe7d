//! The snapshot: makes the replication slot anew, and replaces the relations with the tables as the slot first sees them.
//!
//! A snapshot cannot be resumed, as Postgres keeps it only for one transaction. One that is broken off stays out of every
//! cut, and the next begins by clearing it.

use anyhow::{Context, Result};
use pg_walstream::ReplicationError;

use super::{Session, catalog, check_catalog, checkpoint::Checkpoint, connection::identifier, reader::Reader};

/// After so many rows the feed looks whether it still has the slot's connection. Without that a standby takes over.
const CHECK_EVERY_ROWS: u64 = 10_000;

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

        let [snapshot] = self.replication.query("SELECT pg_export_snapshot()")?.remove(0);
        let reader = Reader::open(&self.options.database, &snapshot)?;
        self.tables.iter().try_for_each(|table| reader.lock(&table.definition))?;
        self.tables.iter().try_for_each(|table| table.check_definition(&mut self.replication))?;
        let catalog = self.fingerprinter.take(&mut self.replication)?;
        check_catalog(&mut self.sql, &self.tables, slot)?;
        self.check_unaltered(&catalog)?;

        self.attempts.broken_snapshots += 1;
        self.sink.restart();
        self.tables.iter().for_each(|table| self.sink.clear(&table.relation));
        self.copy_tables(&reader)?;
        self.check_unaltered(&catalog)?;
        drop(reader);
        self.replication.execute("COMMIT")?;
        let checkpoint = Checkpoint::new(lsn.parse()?, &self.tables, catalog);
        self.commit(&checkpoint)?;
        tracing::info!(position = self.sink.flush()?, "the snapshot is written");
        self.attempts.broken_snapshots = 0;
        Ok(checkpoint)
    }

    /// Gives the sink every row.
    fn copy_tables(&mut self, reader: &Reader) -> Result<()> {
        for table in &self.tables {
            let mut rows = 0;
            reader.copy(table, |cells| {
                rows += 1;
                if rows % CHECK_EVERY_ROWS == 0 {
                    self.replication.execute("SELECT 1")?;
                }
                table.upsert(self.sink, |column| cells[column])
            })?;
            tracing::info!(rows, "has read {}", table.definition.name);
        }
        Ok(())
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
