//! The snapshot: makes the replication slot anew, and replaces the relations with the tables as the slot first sees them.
//!
//! A snapshot cannot be resumed, as Postgres keeps it only for one transaction. One that is broken off stays out of every
//! cut, and the next begins by clearing it.

use std::time::Duration;

use anyhow::{Result, ensure};

use super::{
    Session,
    catalog::{self, Definition},
    check_catalog,
    checkpoint::Checkpoint,
    connection::Interrupted,
    publication,
    reader::{self, Reader},
};
use crate::{Sink, SinkError};

/// After so many rows the feed looks whether it still has the slot's connection. Without that a standby takes over.
const CHECK_EVERY_ROWS: u64 = 10_000;
/// How long one wait for the sink lasts.
const SINK_POLL: Duration = Duration::from_secs(1);

impl Session<'_> {
    /// Takes a snapshot, and gives its checkpoint.
    pub(super) fn snapshot(&mut self) -> Result<Checkpoint> {
        let slot = &self.options.slot;
        // A feed that cannot go on leaves nothing behind that it has no use for.
        self.fingerprinter.take(&mut self.sql)?;
        self.tables.iter().try_for_each(|table| reader::check_privileges(&mut self.sql, table))?;
        publication::publish(&mut self.sql, slot, &self.tables)?;
        catalog::drop_slot(&mut self.sql, slot)?;
        self.make_slot_and_copy().inspect_err(|_| {
            // Only while this connection lasts is the slot sure not to be another feed's.
            _ = self.replication.execute("ROLLBACK").and_then(|()| catalog::drop_slot(&mut self.replication, slot));
        })
    }

    fn make_slot_and_copy(&mut self) -> Result<Checkpoint> {
        let slot = &self.options.slot;
        let lsn = catalog::create_slot(&mut self.replication, slot)?;
        tracing::info!(slot, "taking a snapshot at {lsn}");

        let [snapshot, ids] = self.replication.query("SELECT pg_export_snapshot(), pg_current_snapshot()")?.remove(0);
        catalog::await_commits(&mut self.sql, &ids)?;
        let mut reader = Reader::open(&self.conninfo, &snapshot)?;
        for table in &self.tables {
            let Definition { name, leaves, .. } = &table.definition;
            let is_same = table.check_definition(&mut self.replication)?.leaves == *leaves;
            ensure!(is_same, Interrupted(format!("{name} or its partitions were altered as the snapshot began")));
            leaves.iter().try_for_each(|leaf| reader.lock(leaf))?;
        }
        let catalog = self.fingerprinter.take(&mut self.replication)?;
        check_catalog(&mut self.sql, &self.tables, slot)?;
        self.check_unaltered(&catalog)?;

        self.attempts.broken_snapshots += 1;
        self.sink.restart();
        self.tables.iter().for_each(|table| self.sink.clear(&table.relation));
        self.copy_tables(&mut reader)?;
        self.check_unaltered(&catalog)?;
        drop(reader);
        self.replication.execute("COMMIT")?;
        let checkpoint = Checkpoint::new(lsn, &self.tables, catalog);
        self.await_sink(Sink::await_room)?;
        self.commit(&checkpoint)?;
        self.await_sink(Sink::await_flush)?;
        tracing::info!(position = self.sink.flush()?, "the snapshot is written");
        self.attempts.broken_snapshots = 0;
        Ok(checkpoint)
    }

    fn await_sink(&mut self, is_ready: fn(&Sink, Duration) -> Result<bool, SinkError>) -> Result<()> {
        while !is_ready(self.sink, SINK_POLL)? {
            self.turn.check(&mut self.sql)?;
        }
        Ok(())
    }

    /// Gives the sink every row.
    fn copy_tables(&mut self, reader: &mut Reader) -> Result<()> {
        for table in &self.tables {
            let mut rows = 0;
            let large_values = self.attempts.large_values.entry(table.relation.name.clone()).or_default();
            large_values.clear();
            for leaf in &table.definition.leaves {
                reader.copy(table, leaf, &self.encoding.literal(), |stored| {
                    rows += 1;
                    if rows % CHECK_EVERY_ROWS == 0 {
                        self.replication.execute("SELECT 1")?;
                    }
                    let cells = self.encoding.decode_cells(
                        &mut self.sql,
                        &table.relation,
                        stored.iter().map(Option::as_deref),
                    )?;
                    let cell = |column: usize| cells[column].as_deref();
                    large_values.keep(table, cell);
                    let Some(row) = table.row(&cell)? else { return Ok(()) };
                    while self.sink.is_half_full() && !self.sink.await_room(SINK_POLL)? {
                        self.turn.check(&mut self.sql)?;
                    }
                    Ok(self.sink.load(&table.relation, &row)?)
                })?;
            }
            tracing::info!(rows, "has read {}", table.definition.name);
        }
        Ok(())
    }

    /// Fails unless the catalog is as the snapshot sees it. Values are written by the present one, and no lock keeps a type.
    fn check_unaltered(&mut self, catalog: &str) -> Result<()> {
        let why = "a table, one of its types or the publication was altered during the snapshot";
        ensure!(self.fingerprinter.take(&mut self.sql)? == catalog, Interrupted(why.into()));
        Ok(())
    }
}
