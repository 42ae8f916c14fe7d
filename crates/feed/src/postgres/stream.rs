//! Logical replication: turns the slot's stream of `pgoutput` messages into transactions of the sink.
//!
//! In version 1 of that protocol Postgres sends only committed transactions, each in one piece, in the order of their
//! commits. After a reconnection the first new one to come is thus the one that was broken off.

use std::{
    convert::Infallible,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use pg_walstream::{
    CancellationToken, ColumnData, LogicalReplicationMessage as Message, LogicalReplicationParser, ReplicationError,
    TupleData, parse_keepalive_message,
};

use super::{
    RESNAPSHOT, Session,
    checkpoint::{Checkpoint, Commit},
    connection::{Connection, Lsn, identifier, is_transient},
    progress::Progress,
    table::{Cell, Table},
};

/// How often Postgres is told what is durable.
const FEEDBACK_EVERY: Duration = Duration::from_secs(1);
/// How often an idle checkpoint is moved, so that the slot does not keep other tables' log.
const HEARTBEAT_EVERY: Duration = Duration::from_secs(10);
/// For how long Postgres may ask in vain that all be confirmed, before it is let go without that.
const SHUTDOWN_WAIT: Duration = Duration::from_secs(3);
/// The first bytes of the replication protocol's two messages.
const XLOG_DATA: u8 = b'w';
const KEEPALIVE: u8 = b'k';
/// What precedes the `pgoutput` message in the first of those.
const XLOG_HEADER_BYTES: usize = 25;

impl Session<'_> {
    /// Follows the slot. No commit leaves the sink unless the catalog is still as the checkpoint has it.
    pub(super) fn stream(&mut self, progress: Progress) -> Result<Infallible> {
        let (mut sql, fingerprinter) = (Connection::open(&self.options.database)?, self.fingerprinter.clone());
        let catalog = progress.checkpoint().catalog.clone().expect("a stream begins at a fingerprint");
        self.sink.set_guard(move || fingerprinter.verify(&mut sql, &catalog));

        let (slot, publication) = (&self.options.slot, identifier(&self.options.slot));
        let parameters = [("proto_version", "1"), ("publication_names", &publication)];
        // It would also end a live feed that waits for its sink. From here on there is `wal_sender_timeout`.
        self.replication.execute("RESET tcp_user_timeout")?;
        self.replication.0.start_replication(slot, progress.received().0, &parameters)?;
        tracing::info!(slot, "following Postgres from {}", progress.checkpoint().lsn);
        tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(self.follow(progress))
    }

    async fn follow(&mut self, mut progress: Progress) -> Result<Infallible> {
        let (mut parser, never) = (LogicalReplicationParser::with_protocol_version(1), CancellationToken::new());
        let (mut last_feedback, mut last_heartbeat) = (Instant::now(), Instant::now());
        let mut asked_since = None;
        loop {
            let mut asked = None;
            // Postgres would end a connection that gave no feedback during a slow write, and send its transaction again.
            let next = match self.sink.await_room(FEEDBACK_EVERY)? {
                true => tokio::time::timeout(FEEDBACK_EVERY, self.replication.0.get_copy_data_async(&never)).await.ok(),
                false => None,
            };
            match next.transpose().map_err(explain)? {
                Some(data) if data.first() == Some(&XLOG_DATA) && data.len() > XLOG_HEADER_BYTES => {
                    let message = parser.parse_wal_message_bytes(data.slice(XLOG_HEADER_BYTES..))?.message;
                    self.apply(message, &mut progress)?;
                }
                Some(data) if data.first() == Some(&KEEPALIVE) => {
                    let keepalive = parse_keepalive_message(&data)?;
                    progress.keep_alive(Lsn(keepalive.wal_end))?;
                    asked = keepalive.reply_requested.then_some(keepalive.wal_end);
                }
                _ => {}
            }
            // Postgres does not shut down until all that it has sent is confirmed, and asks until then.
            if (asked.is_some() || last_heartbeat.elapsed() >= HEARTBEAT_EVERY) && progress.advance_idle() {
                self.commit(progress.checkpoint())?;
                last_heartbeat = Instant::now();
            }
            if asked.is_some() || last_feedback.elapsed() >= FEEDBACK_EVERY {
                let durable = self.sink.durable_checkpoint()?.context("a stream begins at a checkpoint")?;
                let Lsn(lsn) = progress.confirmable(Checkpoint::parse(&durable)?.lsn);
                self.replication.0.send_standby_status_update(lsn, lsn, lsn, false).await?;
                last_feedback = Instant::now();
                match asked.filter(|&sent| sent > lsn) {
                    // Without a flushed position the received one will do for a shutdown, and the slot keeps the rest.
                    Some(sent) if asked_since.get_or_insert(last_feedback).elapsed() >= SHUTDOWN_WAIT => {
                        self.replication.0.send_standby_status_update(sent, 0, 0, false).await?;
                    }
                    Some(_) => {}
                    None => asked_since = None,
                }
            }
        }
    }

    fn apply(&mut self, message: Message, progress: &mut Progress) -> Result<()> {
        let fed_from = |oid: u32| self.tables.iter().filter(move |table| table.definition.oid == oid);
        match message {
            Message::Begin { final_lsn, xid, timestamp } => {
                progress.begin(Commit { lsn: Lsn(final_lsn), xid, time: timestamp })?;
                self.sink.set_checkpoint_of_parts(progress.checkpoint().to_string());
            }
            Message::Commit { end_lsn, .. } => {
                let is_new = progress.commit(Lsn(end_lsn));
                if is_new {
                    self.commit(progress.checkpoint())?;
                }
            }
            Message::Relation { relation_id, columns, .. } => {
                fed_from(relation_id).try_for_each(|table| table.check_announced(&columns))?;
            }
            _ if !progress.is_applying() => {}
            Message::Insert { relation_id, tuple } => {
                fed_from(relation_id).try_for_each(|table| table.upsert(self.sink, cells(table, &tuple)))?;
            }
            Message::Update { relation_id, old_tuple, new_tuple, .. } => {
                for table in fed_from(relation_id) {
                    let Some(old_tuple) = &old_tuple else {
                        table.upsert(self.sink, cells(table, &new_tuple))?;
                        continue;
                    };
                    // The old row has its key, which may have changed, and its other columns only if they are logged.
                    let (old, new) = (cells(table, old_tuple), cells(table, &new_tuple));
                    table.delete(self.sink, &old)?;
                    table.upsert(self.sink, |column| match (old(column), new(column)) {
                        (old @ Cell::Text(_), Cell::Unchanged) => old,
                        (_, new) => new,
                    })?;
                }
            }
            Message::Delete { relation_id, old_tuple, .. } => {
                fed_from(relation_id).try_for_each(|table| table.delete(self.sink, cells(table, &old_tuple)))?;
            }
            Message::Truncate { relation_ids, .. } => {
                relation_ids.into_iter().flat_map(fed_from).for_each(|table| self.sink.clear(&table.relation));
            }
            _ => {}
        }
        Ok(())
    }
}

/// The cell of a tuple for each column of the table's relation.
fn cells<'a>(table: &'a Table, tuple: &'a TupleData) -> impl Fn(usize) -> Cell<'a> {
    |column| match tuple.get_column(table.places[column]).filter(|data| !ColumnData::is_null(data)) {
        Some(data) if data.is_unchanged() => Cell::Unchanged,
        Some(data) => Cell::Text(data.as_bytes()),
        None => Cell::Null,
    }
}

/// What Postgres cannot send, such as a row of over 128 MiB as text, stays in the slot's way.
fn explain(error: ReplicationError) -> anyhow::Error {
    match error {
        ReplicationError::Protocol(_) if !is_transient(&error) => {
            anyhow::Error::from(error).context(format!("the next change cannot be read; to pass it, {RESNAPSHOT}"))
        }
        error => error.into(),
    }
}
