//! Feeds a source from Postgres: a snapshot, and then logical replication with `pgoutput`.
//!
//! As in Debezium and Materialize, the snapshot is the one that Postgres exports when the replication slot is made, so the
//! slot's stream begins exactly where the snapshot ends. The snapshot, and each Postgres transaction, is one commit of the
//! [`Sink`]. So at every cut, the relations are the tables as they were at one LSN, which the checkpoint names.
//!
//! The slot is never advanced beyond the durable checkpoint. One that is found beyond it, or gone, therefore cannot
//! continue this source's history, and a new snapshot is taken. Subscribers see only the net change.

mod catalog;
mod checkpoint;
mod connection;
mod snapshot;
mod stream;
mod table;

use std::{convert::Infallible, thread, time::Duration};

use anyhow::{Result, ensure};
use cutwater_client::Client;
use pg_walstream::ReplicationError;

use self::{
    checkpoint::Checkpoint,
    connection::{Connection, Lsn},
    table::Table,
};
use crate::{ColumnType, PRODUCER, Relation, Sink, SinkError};

/// The pause before connecting again.
const RECONNECT_AFTER: Duration = Duration::from_millis(500);
/// What an operator can always do about a feed that has stopped.
const RESNAPSHOT: &str = "run the feed once with --resnapshot";

/// What to copy, and from where.
pub struct Options {
    /// A connection string, as libpq takes it.
    pub database: String,
    /// The name of the replication slot, and of the publication.
    pub slot: String,
    /// Each relation's name, with its table as SQL names it.
    pub tables: Vec<(String, String)>,
    /// `RELATION.COLUMN`, with the text that stands for `NULL` in it.
    pub nulls: Vec<(String, String)>,
    /// Whether a row that does not fit is left out. If not, it stops the feed.
    pub skip_bad_rows: bool,
    /// Whether to begin with a snapshot, whatever the checkpoint.
    pub resnapshot: bool,
    /// A relation whose one row is to be the LSN that the others stand for.
    pub lsn_relation: Option<String>,
}

/// Feeds a source until there is an error that only the operator can mend. A lost connection is none.
pub fn run(mut client: Client, source: &str, options: &Options) -> Result<Infallible> {
    let relations = Relation::list(&client, source)?;
    let lsn_relation = options.lsn_relation.as_ref().map(|name| Relation::find(&relations, name)).transpose()?;
    let fits = |relation: &Relation| matches!(&relation.columns[..], [only] if only.kind == ColumnType::Symbol);
    ensure!(lsn_relation.as_ref().is_none_or(fits), "the relation for the LSN must have one column, a symbol");

    let (mut resnapshot, mut has_connected) = (options.resnapshot, false);
    loop {
        // The producer is taken over only by a feed that has the slot. So a second one is a standby, and fences nobody.
        let error = match connect(&relations, options, &mut has_connected) {
            Ok((replication, sql, tables)) => {
                let mut sink = Sink::open(client, source, PRODUCER)?;
                let lsn_relation = lsn_relation.as_ref();
                let session = Session { sink: &mut sink, options, replication, sql, tables, lsn_relation };
                let Err(error) = session.run(&mut resnapshot);
                if sink.is_held() {
                    tracing::warn!("the source has part of a transaction, and stays as it was until a feed goes on");
                }
                client = sink.close()?;
                error
            }
            Err(error) => error,
        };
        if !has_connected || !is_transient(&error) {
            return Err(error);
        }
        tracing::warn!("connecting to Postgres again: {error:#}");
        thread::sleep(RECONNECT_AFTER);
    }
}

/// Opens a session's two connections, waits for its turn at the slot, and finds the tables as they are by then.
fn connect(
    relations: &[Relation],
    options: &Options,
    has_connected: &mut bool,
) -> Result<(Connection, Connection, Vec<Table>)> {
    let mut replication = Connection::open_for_replication(&options.database)?;
    catalog::check_server(&mut replication)?;
    // A standby that is set up wrongly should say so now, and not when it is needed.
    Table::map_all(&mut replication, relations, options)?;
    *has_connected = true;
    catalog::lock_slot(&mut replication, &options.slot)?;
    let mut sql = Connection::open(&options.database)?;
    let tables = Table::map_all(&mut sql, relations, options)?;
    Ok((replication, sql, tables))
}

/// Whether a new session may do better. It finds out by itself what has become of the slot.
fn is_transient(error: &anyhow::Error) -> bool {
    if let Some(SinkError::Rewound) = error.downcast_ref() {
        return true;
    }
    let Some(error) = error.downcast_ref::<ReplicationError>() else { return false };
    !error.is_permanent() || matches!(error, ReplicationError::ReplicationSlot(_))
}

/// The work of one connection to Postgres.
struct Session<'a> {
    sink: &'a mut Sink,
    options: &'a Options,
    /// For the slot and the snapshot.
    replication: Connection,
    /// For the catalog, which the other cannot read while it streams.
    sql: Connection,
    tables: Vec<Table>,
    lsn_relation: Option<&'a Relation>,
}

impl Session<'_> {
    fn run(mut self, resnapshot: &mut bool) -> Result<Infallible> {
        let resumed = if *resnapshot { None } else { self.resume_from()? };
        let lsn = resumed.map_or_else(|| self.snapshot(), Ok)?;
        *resnapshot = false;
        self.stream(lsn)
    }

    /// The checkpoint's LSN, if the slot can go on from there.
    fn resume_from(&mut self) -> Result<Option<Lsn>> {
        let Some(checkpoint) = self.sink.checkpoint().map(Checkpoint::parse).transpose()? else { return Ok(None) };
        checkpoint.check_tables(&self.tables)?;
        let can_resume = catalog::slot_range(&mut self.sql, &self.options.slot)?;
        if !can_resume.is_some_and(|range| range.contains(&checkpoint.lsn)) {
            tracing::warn!(slot = self.options.slot, "the replication slot has lost what follows {}", checkpoint.lsn);
            return Ok(None);
        }
        self.check_catalog()?;
        Ok(Some(checkpoint.lsn))
    }

    /// Fails if a table has changed, or its changes are no longer published. The stream need not show either.
    fn check_catalog(&mut self) -> Result<()> {
        for table in &self.tables {
            table.check_definition(&mut self.sql)?;
            let is_published = catalog::is_published(&mut self.sql, &self.options.slot, table.definition.oid)?;
            let (name, publication) = (&table.definition.name, &self.options.slot);
            ensure!(is_published, "table {name} is no longer whole in the publication `{publication}`; {RESNAPSHOT}");
        }
        Ok(())
    }

    /// Ends a transaction of the sink, after which the relations are the tables as of this LSN.
    fn commit(&mut self, lsn: Lsn) -> Result<()> {
        if let Some(relation) = self.lsn_relation {
            self.sink.clear(relation);
            self.sink.insert(relation, vec![lsn.to_string().into()])?;
        }
        Ok(self.sink.commit(Some(Checkpoint::new(lsn, &self.tables).to_string()))?)
    }
}
