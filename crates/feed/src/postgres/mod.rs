//! Feeds a source from Postgres: a snapshot, and then logical replication with `pgoutput`.
//!
//! As in Debezium and Materialize, the snapshot is the one that Postgres exports when the replication slot is made, so the
//! slot's stream begins exactly where the snapshot ends. The snapshot, and each Postgres transaction, is one commit of the
//! [`Sink`]. So at every cut, the relations are the tables as they were at one LSN, which the checkpoint names.
//!
//! The slot is never advanced beyond the durable checkpoint. One that is found beyond it, or gone, therefore cannot
//! continue this source's history, and a new snapshot is taken. So it is if the catalog's [`fingerprint`] has changed, or
//! the stream's [`progress`] shows another history. Subscribers see only the net change.

mod catalog;
mod checkpoint;
mod connection;
mod encoding;
mod fingerprint;
mod json;
mod large_values;
mod progress;
mod publication;
mod reader;
mod snapshot;
mod stream;
mod table;
mod turn;

use std::{collections::BTreeMap, convert::Infallible, thread, time::Duration};

use anyhow::{Result, ensure};
use cutwater_client::Client;
use cutwater_libpq::Conninfo;

use self::{
    checkpoint::Checkpoint,
    connection::{Connection, is_transient, spoils_slot},
    encoding::Encoding,
    fingerprint::Fingerprinter,
    large_values::{LargeValues, Unlogged},
    progress::{Diverged, Progress},
    table::Table,
    turn::{CutOff, Turn},
};
use crate::{ColumnType, PRODUCER, Relation, Sink, SinkError, schema::LostColumn, sink::retry};

/// The pause before connecting again.
const RECONNECT_AFTER: Duration = Duration::from_millis(500);
/// The feed stops after so many snapshots in a row have been broken off. The logs keep them all, as the source is held.
const BROKEN_SNAPSHOTS: u32 = 8;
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

impl Options {
    /// The names of the relations that are written.
    fn relations(&self) -> Vec<&str> {
        self.tables.iter().map(|(relation, _)| &**relation).chain(self.lsn_relation.as_deref()).collect()
    }
}

/// What one session leaves for the next.
#[derive(Default)]
struct Attempts {
    /// Whether a feed of this source ever has, in any process. Until then, a failure is taken for a mistake in the options.
    has_connected: bool,
    /// Whether `--resnapshot` has yet to be done, or a snapshot for the sake of [`LargeValues`] or of a [`LostColumn`].
    is_snapshot_ordered: bool,
    /// Whether the slot has proved useless, which the catalog need not show.
    is_slot_spoilt: bool,
    /// How many snapshots in a row have been broken off, or are under way.
    broken_snapshots: u32,
    /// How many columns of each relation are fed. A revision may add more.
    widths: BTreeMap<String, usize>,
    /// Whether a relation was last seen with fewer. The feed then opens no sink, whose writes would be heartbeats.
    lacks_column: bool,
    has_had_session: bool,
    /// By the names of the relations.
    large_values: BTreeMap<String, LargeValues>,
}

/// Feeds a source until there is an error that only the operator can mend. A lost connection is none.
pub fn run(client: Client, source: &str, options: &Options) -> Result<Infallible> {
    let conninfo = Conninfo::parse(&options.database)?;
    let has_connected = retry(|| client.producer_state(source, PRODUCER))?.is_some();
    let mut attempts = Attempts { has_connected, is_snapshot_ordered: options.resnapshot, ..Attempts::default() };
    let relations = Relation::narrow(&Relation::list(&client, source)?, &options.relations(), &mut attempts.widths)?;
    loop {
        let mut turn = Turn::new(&client, source, &options.slot);
        let error = match connect(&conninfo, (&client, source), &relations, options, &mut attempts, &mut turn) {
            Ok((replication, mut sink)) => {
                let Err(error) = Session::open(&mut sink, replication, &conninfo, options, &mut attempts, turn)
                    .and_then(Session::run);
                if sink.is_held() {
                    tracing::warn!("the source has part of a transaction, and stays as it was until a feed goes on");
                }
                // What a feed that gives way has queued is dropped, as if it had been killed.
                if !error.is::<CutOff>() {
                    sink.close()?;
                }
                error
            }
            Err(error) => error,
        };
        if !attempts.should_retry(&error) {
            return Err(error);
        }
        if attempts.broken_snapshots >= BROKEN_SNAPSHOTS {
            return Err(error.context(format!("{BROKEN_SNAPSHOTS} snapshots in a row have been broken off")));
        }
        tracing::warn!("connecting to Postgres again: {error:#}");
        thread::sleep(RECONNECT_AFTER);
    }
}

/// Opens the connection for the slot, waits for its turn at that, and opens the sink.
fn connect(
    conninfo: &Conninfo,
    (client, source): (&Client, &str),
    relations: &[Relation],
    options: &Options,
    attempts: &mut Attempts,
    turn: &mut Turn<'_>,
) -> Result<(Connection, Sink)> {
    let mut replication = Connection::open_for_replication(conninfo)?;
    // This comes first, as what makes the publication harmful also stops the feed.
    publication::prepare(&mut replication)?;
    publication::protect(&mut replication, &options.slot, &[])?;
    // A standby that is set up wrongly should say so now, and not when it is needed.
    find_lsn_relation(relations, options)?;
    Table::map_all(&mut replication, relations, options)?;
    attempts.has_connected = true;
    if attempts.lacks_column {
        Relation::narrow(&Relation::list(client, source)?, &options.relations(), &mut attempts.widths)?;
        attempts.lacks_column = false;
    }
    let sink = turn.take(&mut replication, &options.relations())?;
    Ok((replication, sink))
}

fn find_lsn_relation(relations: &[Relation], options: &Options) -> Result<Option<Relation>> {
    let Some(name) = &options.lsn_relation else { return Ok(None) };
    let relation = Relation::find(relations, name)?;
    let fits = matches!(&relation.columns[..], [only] if only.kind == ColumnType::Symbol);
    ensure!(fits, "the relation for the LSN must have one column, a symbol");
    ensure!(options.tables.iter().all(|(fed, _)| fed != name), "the relation for the LSN cannot be fed from a table");
    Ok(Some(relation))
}

impl Attempts {
    /// The tables, with the columns that are fed. Of those that were added since, it takes as many as the checkpoint has,
    /// which another feed may have written. A first session that must take a snapshot takes all.
    fn map_tables(&mut self, sql: &mut Connection, sink: &Sink, options: &Options) -> Result<Vec<Table>> {
        let checkpoint = sink.checkpoint().and_then(|text| Checkpoint::parse(text).ok());
        let is_first = !std::mem::replace(&mut self.has_had_session, true);
        if is_first && (self.is_snapshot_ordered || checkpoint.is_none()) {
            self.widths.clear();
        }
        loop {
            let relations = Relation::narrow(sink.relations(), &options.relations(), &mut self.widths)?;
            let tables = Table::map_all(sql, &relations, options)?;
            let unknown = tables.iter().filter(|table| checkpoint.as_ref().is_some_and(|it| !it.has_table(table)));
            let mut gained = sink.relations().iter().filter(|it| it.columns.len() > self.widths[&it.name]);
            match gained.find(|it| unknown.clone().any(|table| table.relation.name == it.name)) {
                Some(relation) => *self.widths.entry(relation.name.clone()).or_default() += 1,
                None => return Ok(tables),
            }
        }
    }

    /// Whether a new session may do better than the one that has ended with this error.
    fn should_retry(&mut self, error: &anyhow::Error) -> bool {
        if error.is::<Unlogged>() || error.is::<LostColumn>() {
            (self.is_snapshot_ordered, self.lacks_column) = (true, error.is::<LostColumn>());
            return true;
        }
        if error.is::<Diverged>() || spoils_slot(error) {
            // If a new slot was to be made already, another is of no more use.
            return self.has_connected && !std::mem::replace(&mut self.is_slot_spoilt, true);
        }
        let is_outdated =
            matches!(error.downcast_ref(), Some(SinkError::Rewound | SinkError::BecameAlone | SinkError::Vetoed(_)));
        self.has_connected && (is_outdated || error.is::<CutOff>() || is_transient(error))
    }
}

/// The work of one connection to Postgres.
struct Session<'a> {
    sink: &'a mut Sink,
    options: &'a Options,
    attempts: &'a mut Attempts,
    turn: Turn<'a>,
    /// Of the one server that all its connections go to.
    conninfo: Conninfo,
    /// For the slot and its snapshot.
    replication: Connection,
    /// For the catalog as it is now, which the other cannot read during a snapshot or while it streams.
    sql: Connection,
    encoding: Encoding,
    tables: Vec<Table>,
    fingerprinter: Fingerprinter,
    lsn_relation: Option<Relation>,
}

impl<'a> Session<'a> {
    /// Finds the tables as they are now, which may be long after a standby has connected.
    fn open(
        sink: &'a mut Sink,
        mut replication: Connection,
        conninfo: &Conninfo,
        options: &'a Options,
        attempts: &'a mut Attempts,
        turn: Turn<'a>,
    ) -> Result<Self> {
        let conninfo = conninfo.pinned_to(&replication.0);
        let mut sql = Connection::open(&conninfo)?;
        [&mut sql, &mut replication].into_iter().try_for_each(fingerprint::prepare)?;
        publication::prepare(&mut sql)?;
        let tables = attempts.map_tables(&mut sql, sink, options)?;
        let encoding = Encoding::of_database(&mut sql)?;
        publication::protect(&mut sql, &options.slot, &tables)?;
        let lsn_relation = find_lsn_relation(sink.relations(), options)?;
        let fingerprinter = Fingerprinter::new(&options.slot, &tables);
        Ok(Session {
            sink,
            options,
            attempts,
            turn,
            conninfo,
            replication,
            sql,
            encoding,
            tables,
            fingerprinter,
            lsn_relation,
        })
    }

    fn run(mut self) -> Result<Infallible> {
        let resumed = if self.attempts.is_snapshot_ordered { None } else { self.resume()? };
        let progress = resumed.map_or_else(|| self.snapshot().map(Progress::after_snapshot), Ok)?;
        (self.attempts.is_snapshot_ordered, self.attempts.is_slot_spoilt) = (false, false);
        let Err(error) = self.stream(progress);
        if let Some(SinkError::Vetoed(_)) = error.downcast_ref() {
            drop(self.replication);
            self.fingerprinter.await_transactions(&mut self.sql)?;
            publication::protect(&mut self.sql, &self.options.slot, &self.tables)?;
            // The next session would stop too, but could not say which column has changed.
            check_catalog(&mut self.sql, &self.tables, &self.options.slot)?;
        }
        Err(error)
    }

    /// Where the stream begins, if the slot can go on from the checkpoint.
    fn resume(&mut self) -> Result<Option<Progress>> {
        let Some(checkpoint) = self.sink.checkpoint().map(Checkpoint::parse).transpose()? else { return Ok(None) };
        checkpoint.check_tables(&self.tables)?;
        let (slot, lsn) = (&self.options.slot, checkpoint.lsn);
        let (range, catalog) = (catalog::slot_range(&mut self.sql, slot)?, self.fingerprinter.take(&mut self.sql)?);
        let present = checkpoint.clone().of(&self.tables, catalog.clone());
        let Some(progress) = range.and_then(|range| Progress::resume(present, range)) else {
            tracing::warn!(slot, "the replication slot has lost what follows {lsn}, or cannot show that it has not");
            return Ok(None);
        };
        check_catalog(&mut self.sql, &self.tables, slot)?;
        let comparable = match checkpoint.covers_all_columns() {
            true => self.fingerprinter.take_with_all_columns(&mut self.sql)?,
            false => catalog,
        };
        if checkpoint.catalog != Some(comparable) {
            tracing::warn!("a table, one of its types or the publication may have been altered since {lsn}");
            return Ok(None);
        }
        if !checkpoint.has_values_of(&self.tables) {
            tracing::warn!("the source's rows may have been made with another --null, or by an earlier version");
            return Ok(None);
        }
        catalog::enable_failover(&mut self.replication, slot)?;
        Ok((!self.attempts.is_slot_spoilt).then_some(progress))
    }

    /// Ends a transaction of the sink, after which the relations are the tables as of this checkpoint.
    fn commit(&mut self, checkpoint: &Checkpoint) -> Result<()> {
        if let Some(relation) = &self.lsn_relation {
            self.sink.clear(relation);
            self.sink.insert(relation, vec![checkpoint.lsn.to_string().into()])?;
        }
        self.attempts.large_values.values_mut().for_each(|values| values.commit(checkpoint));
        Ok(self.sink.commit(Some(checkpoint.to_string()))?)
    }
}

/// Fails if a table has changed, or its changes are no longer published. The stream need not show either.
fn check_catalog(sql: &mut Connection, tables: &[Table], publication: &str) -> Result<()> {
    for table in tables {
        table.check_definition(sql)?;
        let (name, is_published) =
            (&table.definition.name, publication::has_whole(sql, publication, &table.definition)?);
        ensure!(is_published, "table {name} is no longer whole in the publication `{publication}`; {RESNAPSHOT}");
    }
    Ok(())
}
