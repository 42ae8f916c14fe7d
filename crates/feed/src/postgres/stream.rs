//! Logical replication: turns the slot's stream of `pgoutput` messages into transactions of the sink.
//!
//! In version 1 of that protocol Postgres sends only committed transactions, each in one piece, in the order of their
//! commits. After a reconnection the first new one to come is thus the one that was broken off.

use std::{
    convert::Infallible,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail};
use cutwater_libpq::{self as libpq, Received};
use foldhash::HashMap;
use pg_walstream::{
    ColumnData, LogicalReplicationMessage as Message, LogicalReplicationParser, TupleData, parse_keepalive_message,
    system_time_to_postgres_timestamp,
};

use super::{
    RESNAPSHOT, Session,
    checkpoint::{Checkpoint, Commit},
    connection::{Connection, Interrupted, Lsn, identifier, is_transient, literal, spoils_slot},
    fingerprint,
    progress::Progress,
    publication,
    table::Cell,
};

/// How often the feed looks whether a change of a table has made the publication harmful.
const PROTECT_EVERY: Duration = Duration::from_millis(200);
/// With very many partitions it looks less often: it pauses so many times as long as a look takes, up to a limit.
const PROTECT_PAUSES: u32 = 40;
const PROTECT_AT_LEAST_EVERY: Duration = Duration::from_secs(2);
/// How often Postgres is told what is durable.
const FEEDBACK_EVERY: Duration = Duration::from_secs(1);
/// How often an idle checkpoint is moved, so that the slot does not keep other tables' log.
const HEARTBEAT_EVERY: Duration = Duration::from_secs(10);
/// For how long Postgres may ask in vain that all be confirmed, before it is let go without that.
const SHUTDOWN_WAIT: Duration = Duration::from_secs(3);
/// The first bytes of the replication protocol's messages.
const XLOG_DATA: u8 = b'w';
const KEEPALIVE: u8 = b'k';
const STATUS_UPDATE: u8 = b'r';
/// What precedes the `pgoutput` message in the first of those.
const XLOG_HEADER_BYTES: usize = 25;
/// The first bytes of the `pgoutput` messages that have names in them. The feed needs only the first.
const RELATION: u8 = b'R';
const TYPE: u8 = b'Y';
const ORIGIN: u8 = b'O';
const RESUMED: &str = "each table has got its large values as the stream began";

/// By the OID of a table or partition that the stream has announced: the index of each table that it feeds, and where
/// that one's columns are in its tuples.
type Layouts = HashMap<u32, Vec<(usize, Vec<usize>)>>;

impl Session<'_> {
    /// Follows the slot. No commit leaves the sink unless the catalog is still as the checkpoint has it.
    pub(super) fn stream(&mut self, progress: Progress) -> Result<Infallible> {
        let (mut sql, fingerprinter) = (Connection::open(&self.conninfo)?, self.fingerprinter.clone());
        fingerprint::prepare(&mut sql)?;
        let catalog = progress.checkpoint().catalog.clone().expect("a stream begins at a fingerprint");
        self.sink.set_guard(move || fingerprinter.verify(&mut sql, &catalog));

        for table in &self.tables {
            self.attempts.large_values.entry(table.relation.name.clone()).or_default().resume(progress.checkpoint());
        }

        let (slot, name) = (&self.options.slot, identifier(&self.options.slot));
        // It would also end a live feed that waits for its sink. From here on there is `wal_sender_timeout`.
        self.replication.execute("RESET tcp_user_timeout")?;
        self.replication.execute(&format!("SET client_encoding = {}", self.encoding.literal()))?;
        let (start, publication) = (progress.received(), literal(&name));
        self.replication.execute(&format!(
            "START_REPLICATION SLOT {name} LOGICAL {start} (proto_version '1', publication_names {publication})"
        ))?;
        tracing::info!(slot, "following Postgres from {}", progress.checkpoint().lsn);
        self.follow(progress)
    }

    fn follow(&mut self, mut progress: Progress) -> Result<Infallible> {
        let (mut parser, mut layouts) = (LogicalReplicationParser::with_protocol_version(1), Layouts::default());
        let [mut last_feedback, mut last_heartbeat, mut next_protection] = [Instant::now(); 3];
        let mut asked_since = None;
        loop {
            let mut asked = None;
            // Postgres would end a connection that gave no feedback during a slow write, and send its transaction again.
            let next = match self.sink.await_room(FEEDBACK_EVERY)? {
                true => self.replication.0.receive(PROTECT_EVERY).map_err(explain)?,
                false => Received::Nothing,
            };
            match next {
                Received::Data(data) if data[0] == XLOG_DATA && data.len() > XLOG_HEADER_BYTES => {
                    if let Some(message) = self.parse(&mut parser, &data[XLOG_HEADER_BYTES..])? {
                        self.apply(message, &mut progress, &mut layouts)?;
                    }
                }
                Received::Data(data) if data[0] == KEEPALIVE => {
                    let keepalive = parse_keepalive_message(&data)?;
                    progress.keep_alive(Lsn(keepalive.wal_end))?;
                    asked = keepalive.reply_requested.then_some(keepalive.wal_end);
                }
                Received::End => bail!(Interrupted("Postgres has ended the stream".into())),
                Received::Data(_) | Received::Nothing => {}
            }
            self.turn.check(&mut self.sql)?;
            let now = Instant::now();
            if now >= next_protection {
                publication::protect(&mut self.sql, &self.options.slot, &self.tables)?;
                self.sink.note_connected();
                next_protection =
                    Instant::now() + (now.elapsed() * PROTECT_PAUSES).clamp(PROTECT_EVERY, PROTECT_AT_LEAST_EVERY);
            }
            // Postgres does not shut down until all that it has sent is confirmed, and asks until then.
            if (asked.is_some() || last_heartbeat.elapsed() >= HEARTBEAT_EVERY) && progress.advance_idle() {
                self.commit(progress.checkpoint())?;
                last_heartbeat = Instant::now();
            }
            if asked.is_some() || last_feedback.elapsed() >= FEEDBACK_EVERY {
                let durable = self.sink.durable_checkpoint()?.context("a stream begins at a checkpoint")?;
                let Lsn(lsn) = progress.confirmable(Checkpoint::parse(&durable)?.lsn);
                self.send_status(lsn, lsn)?;
                last_feedback = Instant::now();
                match asked.filter(|&sent| sent > lsn) {
                    // Without a flushed position the received one will do for a shutdown, and the slot keeps the rest.
                    Some(sent) if asked_since.get_or_insert(last_feedback).elapsed() >= SHUTDOWN_WAIT => {
                        self.send_status(sent, 0)?;
                    }
                    Some(_) => {}
                    None => asked_since = None,
                }
            }
        }
    }

    fn send_status(&mut self, received: u64, flushed: u64) -> Result<()> {
        let now = system_time_to_postgres_timestamp(SystemTime::now()).cast_unsigned();
        let fields = [received, flushed, flushed, now].map(u64::to_be_bytes);
        Ok(self.replication.0.send(&[&[STATUS_UPDATE], fields.as_flattened(), &[false.into()]].concat())?)
    }

    fn parse(&mut self, parser: &mut LogicalReplicationParser, bytes: &[u8]) -> Result<Option<Message>> {
        let parsed = match bytes[0] {
            RELATION => parser.parse_wal_message(&self.encoding.decode_relation(&mut self.sql, bytes)?),
            TYPE | ORIGIN => return Ok(None),
            _ => parser.parse_wal_message(bytes),
        };
        Ok(Some(parsed?.message))
    }

    fn apply(&mut self, message: Message, progress: &mut Progress, layouts: &mut Layouts) -> Result<()> {
        match message {
            Message::Begin { final_lsn, xid, timestamp } => {
                progress.begin(Commit { lsn: Lsn(final_lsn), xid, time: timestamp })?;
                self.sink.set_checkpoint_of_parts(progress.checkpoint().to_string());
            }
            Message::Commit { end_lsn, .. } => {
                let is_new = progress.commit(Lsn(end_lsn));
                if is_new {
                    self.fingerprinter.note_commit(progress.checkpoint().last.expect("it has just committed").xid);
                    self.commit(progress.checkpoint())?;
                }
            }
            Message::Relation { relation_id, columns, .. } => {
                let fed = self.tables.iter().enumerate().filter(|(_, table)| table.includes(relation_id));
                let found = fed.map(|(index, table)| Ok((index, table.find_announced(&columns)?)));
                layouts.insert(relation_id, found.collect::<Result<_>>()?);
            }
            _ if !progress.is_applying() => {}
            Message::Insert { relation_id, tuple } => self.change(layouts, relation_id, None, Some(&tuple))?,
            Message::Update { relation_id, old_tuple, new_tuple, .. } => {
                self.change(layouts, relation_id, old_tuple.as_ref(), Some(&new_tuple))?;
            }
            Message::Delete { relation_id, old_tuple, .. } => {
                self.change(layouts, relation_id, Some(&old_tuple), None)?
            }
            // That of a partition changes the fingerprint, so nothing after it is written.
            Message::Truncate { relation_ids, .. } => {
                for table in self.tables.iter().filter(|table| relation_ids.contains(&table.definition.oid)) {
                    self.sink.clear(&table.relation);
                    self.attempts.large_values.get_mut(&table.relation.name).expect(RESUMED).clear();
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// An update has an old tuple only if its key has changed or is large, or with `REPLICA IDENTITY FULL`.
    fn change(&mut self, layouts: &Layouts, oid: u32, old: Option<&TupleData>, new: Option<&TupleData>) -> Result<()> {
        for (index, places) in
            layouts.get(&oid).context("Postgres has sent a change of a table that it has not announced")?
        {
            let table = &self.tables[*index];
            let large_values = self.attempts.large_values.get_mut(&table.relation.name).expect(RESUMED);
            let mut decode = |tuple| {
                self.encoding.decode_cells(
                    &mut self.sql,
                    &table.relation,
                    places.iter().map(|&place| cell(tuple, place)),
                )
            };
            let (old_cells, new_cells) = (old.map(&mut decode).transpose()?, new.map(decode).transpose()?);
            let before = |column: usize| old_cells.as_ref().or(new_cells.as_ref())?[column].as_deref();
            let kept = large_values.take(table, before);
            if old.is_some() {
                table.delete(self.sink, before)?;
            }
            let Some((new, after)) = new.zip(new_cells.as_ref()) else { continue };
            let value = |(column, &place): (usize, &usize)| {
                if !new.get_column(place).is_some_and(ColumnData::is_unchanged) {
                    return Ok(after[column].as_deref());
                }
                let earlier = before(column).or_else(|| kept.get(column)?.as_deref());
                earlier.map(Some).ok_or_else(|| large_values.miss(table, column))
            };
            let cells = places.iter().enumerate().map(value).collect::<Result<Vec<_>, _>>()?;
            large_values.keep(table, |column| cells[column]);
            table.upsert(self.sink, |column| cells[column])?;
        }
        Ok(())
    }
}

/// What is not in the tuple counts as `NULL`.
fn cell(tuple: &TupleData, place: usize) -> Cell<'_> {
    tuple.get_column(place).filter(|data| !data.is_null() && !data.is_unchanged()).map(ColumnData::as_bytes)
}

/// What Postgres cannot send, such as a row of over 1 GB as text, stays in the slot's way.
fn explain(error: libpq::Error) -> anyhow::Error {
    match anyhow::Error::from(error) {
        error if is_transient(&error) || spoils_slot(&error) => error,
        error => error.context(format!("the next change cannot be read; to pass it, {RESNAPSHOT}")),
    }
}
