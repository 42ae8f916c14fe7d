//! Keeps a table of Postgres equal to each answer.
//!
//! Each event is one transaction, which begins by moving the cursor in `cutwater_sinks` from the one that the event follows. So the
//! tables are always the answers at that cursor. `cutwater_sink_tables` says which tables those are: no other's rows are ever deleted.

mod audit;
mod changes;
mod connection;
mod fitness;
mod gaps;
mod names;
mod plan;
mod staging;
mod table;
mod transaction;

use std::{cell::RefCell, collections::BTreeMap, io::Read, rc::Rc, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use cutwater_api::{Descent, subscriptions::SubscriptionState};
use cutwater_client::event::{self, Part};
use cutwater_client::{Client, Event, EventKind};
use cutwater_libpq::Conninfo;

use self::{
    audit::Suspects,
    connection::{Connection, EQUALS, storable},
    gaps::{Earlier, LastEvent},
    table::Table,
    transaction::Transaction,
};
use crate::{Checkpoint, Lease, Options, Setback, Target, rivals};

const SINKS: &str = "cutwater_sinks";
const TABLES: &str = "cutwater_sink_tables";
const SINKS_COLUMNS: &str = "subscription pg_catalog.text PRIMARY KEY, tenant pg_catalog.text NOT NULL,
    cursor pg_catalog.text NOT NULL, unchanged_since pg_catalog.text NOT NULL, cut bigint NOT NULL,
    time pg_catalog.timestamptz NOT NULL, positions pg_catalog.jsonb NOT NULL, lease bigint NOT NULL,
    stale pg_catalog.jsonb NOT NULL, behind pg_catalog.jsonb NOT NULL";
/// Where the last event was recorded: in which table of changes, if any, and the number of that table's file. And the time of the first.
const RECORD_COLUMNS: [&str; 3] =
    ["changes pg_catalog.text", "changes_file pg_catalog.oid", "began pg_catalog.timestamptz"];
const TABLES_COLUMNS: &str = "name pg_catalog.text PRIMARY KEY, subscription pg_catalog.text NOT NULL,
    query pg_catalog.text NOT NULL, columns pg_catalog.jsonb NOT NULL";
const CHANGES_COLUMNS: &str = "id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, cut bigint NOT NULL,
    time pg_catalog.timestamptz NOT NULL, query pg_catalog.text NOT NULL, change pg_catalog.text NOT NULL,
    \"row\" pg_catalog.jsonb NOT NULL";
/// The first half of the key of the sinks' advisory locks.
const LOCK_CLASS: i32 = i32::from_be_bytes(*b"cwsk");
/// That of the lock which marks a transaction that takes the target from another cluster.
const OUSTING_CLASS: i32 = i32::from_be_bytes(*b"cwso");
const UNDEFINED_TABLE: &str = "42P01";
const LOCK_INTERVAL: Duration = Duration::from_millis(20);

/// Which tables a sink writes.
pub struct Layout {
    /// Their schema, unless it is the first of the search path.
    pub schema: Option<String>,
    /// By query, those that have other names.
    pub tables: BTreeMap<String, String>,
    /// The one that gets every insert and delete.
    pub changes: Option<String>,
}

impl Layout {
    fn table_of(&self, query: &str) -> String {
        self.tables.get(query).cloned().unwrap_or_else(|| names::of_table(query, self.changes.as_deref()))
    }
}

/// A database that a sink writes to.
pub struct Database<'a> {
    client: &'a Client,
    subscription: &'a str,
    conninfo: Conninfo,
    layout: Layout,
    /// The subscription's, or the empty string for the operator.
    tenant: String,
    /// A failure closes it, and so rolls back.
    session: Option<Session>,
    /// The cursor that the next event follows, or the empty string.
    cursor: String,
    /// For events with rows, and for `progress`, which runs fewer triggers.
    suspects: [RefCell<Suspects>; 2],
    /// The last complaint of a missing table, and the cursor at that time.
    missed: Option<(String, String)>,
}

struct Session {
    connection: Connection,
    /// By query, once it has taken over from any other sink.
    tables: Option<BTreeMap<String, Rc<Table>>>,
}

impl<'a> Database<'a> {
    /// `database` is a connection string, as libpq takes it.
    pub fn new(client: &'a Client, options: &'a Options, database: &str, layout: Layout) -> Result<Self> {
        // A sink that is cut off from Postgres alone still renews its lease, until this ends the connection.
        // It also ends one whose server does not read, so nothing is sent while a trigger may run.
        let conninfo = Conninfo::parse(database)?.with("tcp_user_timeout", &options.lease.as_millis().to_string());
        let conninfo = conninfo.with("keepalives_idle", "1").with("keepalives_interval", "1");
        let subscription = &options.subscription;
        let (tenant, session, cursor, suspects, missed) = Default::default();
        Ok(Database { client, subscription, conninfo, layout, tenant, session, cursor, suspects, missed })
    }

    /// The subscription, and its tenant as that is stored now, and as versions up to 0.6.0 stored it.
    fn key(&self) -> [String; 3] {
        [self.subscription.to_owned(), storable(&self.tenant).into(), self.tenant.replace('\0', "\u{fffd}")]
    }

    fn take_session(&mut self) -> Result<Session> {
        if let Some(session) = self.session.take() {
            return Ok(session);
        }
        let mut connection = Connection::open(&self.conninfo, self.layout.schema.as_deref())?;
        let sinks_columns = format!("{SINKS_COLUMNS}, {}", RECORD_COLUMNS.join(", "));
        let own = [(SINKS, &*sinks_columns), (TABLES, TABLES_COLUMNS)];
        let mut names = Vec::new();
        for (name, columns) in own.into_iter().chain(self.layout.changes.as_deref().zip(Some(CHANGES_COLUMNS))) {
            let name = connection.qualified(name)?;
            if !connection.has_relation(&name)? {
                // Two sinks may start at once.
                connection.execute(&format!(
                    "SELECT pg_catalog.pg_advisory_xact_lock({LOCK_CLASS}::bigint); CREATE TABLE IF NOT EXISTS {name} ({columns})"
                ))?;
            }
            names.push(name);
        }
        for name in names {
            fitness::check_records(&mut connection, &name).or_else(|error| self.fail_check(&mut connection, error))?;
        }
        if let Some(name) = &self.layout.changes {
            let sql = format!("SELECT {} FROM {} LIMIT 0", changes::COLUMNS, connection.qualified(name)?);
            connection.execute(&sql).with_context(|| format!("cannot use {name:?} as the table of changes"))?;
        }
        Ok(Session { connection, tables: None })
    }

    fn tables(&self, connection: &mut Connection) -> Result<BTreeMap<String, Rc<Table>>> {
        let sql = format!(
            "SELECT query, name, columns FROM {} WHERE subscription {EQUALS} $1",
            connection.qualified(TABLES)?
        );
        let rows = connection.query(&sql, &[self.subscription])?;
        let table = |row: &[String]| Table::new(connection, row[1].clone(), serde_json::from_str(&row[2])?);
        rows.iter().map(|row| Ok((row[0].clone(), table(row)?.into()))).collect()
    }

    /// Makes a session the one that writes, and gives the tables. No step before this may wait for an earlier sink's locks.
    fn take_over(&self, connection: &mut Connection, ousts: bool) -> Result<BTreeMap<String, Rc<Table>>> {
        self.fence(connection, ousts)?;
        if !has_column(connection, "began")? || !has_column(connection, "changes_file")? {
            add_record_columns(connection)?;
        }
        self.tables(connection)
    }

    /// Ends the session of an earlier holder of the lease, which may have been paused within a transaction.
    /// But one that is taking the target from another cluster is waited for, unless this sink `ousts` that too.
    fn fence(&self, connection: &mut Connection, ousts: bool) -> Result<()> {
        let (key, name) = ("hashtext($1) & 2147483647", format!("{}.{}", connection.schema, self.subscription));
        let holders = format!(
            "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND classid = {LOCK_CLASS} AND objid = ({key})
                AND objsubid = 2 AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND pid <> pg_backend_pid()
                AND ({ousts} OR pid NOT IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid = {OUSTING_CLASS} AND pid IS NOT NULL))"
        );
        while connection
            .inspect(&format!("SELECT WHERE pg_try_advisory_lock({LOCK_CLASS}, {key})"), &[&name])?
            .is_empty()
        {
            connection.inspect(&holders, &[&name])?;
            thread::sleep(LOCK_INTERVAL);
        }
        Ok(())
    }

    /// Fails unless the tables can still be taken for the answers at the stored cursor.
    fn check_tables(&self, connection: &mut Connection) -> Result<()> {
        for (query, table) in self.tables(connection)? {
            let diverged = |what| Setback::Diverged(format!("the table {:?} {what}", table.name));
            ensure!(!self.cursor.is_empty(), diverged("has no cursor"));
            ensure!(table.name == self.layout.table_of(&query), diverged("is no longer its query's"));
            ensure!(connection.has_relation(&table.qualified)?, diverged("is missing"));
            fitness::check(connection, &table)?;
        }
        Ok(())
    }

    /// Passes on the failure of a check, but first forgets what it knew of any table in use that is unlogged. Once that is logged
    /// again, nothing else would show that it may have lost its rows.
    fn fail_check(&self, connection: &mut Connection, error: anyhow::Error) -> Result<()> {
        let sinks = connection.qualified(SINKS)?;
        let (own, key) = (format!("subscription {EQUALS} $1 AND {}", is_tenants()), self.key());
        let key = key.each_ref().map(String::as_str);
        for table in self.tables(connection)?.into_values() {
            if connection.has_relation(&table.qualified)? && fitness::unlogged(connection, &table.qualified)?.is_some()
            {
                connection.query(&format!("DELETE FROM {sinks} s WHERE {own}"), &key)?;
            }
        }
        if let Some(name) = &self.layout.changes
            && fitness::unlogged(connection, &connection.qualified(name)?)?.is_some()
            && has_column(connection, "changes_file")?
        {
            connection.query(&format!("UPDATE {sinks} s SET changes_file = NULL WHERE {own}"), &key)?;
        }
        Err(error)
    }

    /// The sink makes a missing table again when it asks for the checkpoint. If that has not helped, it is one that a trigger uses.
    fn retry_if_missing(&mut self, error: anyhow::Error) -> anyhow::Error {
        let code = error.downcast_ref::<cutwater_libpq::Error>().and_then(|error| error.code.as_deref());
        let missed = (format!("{error:#}"), self.cursor.clone());
        if code != Some(UNDEFINED_TABLE) || self.missed.as_ref() == Some(&missed) {
            return error;
        }
        Setback::Again(self.missed.insert(missed).0.clone()).into()
    }

    fn read_checkpoint(&mut self) -> Result<Option<Checkpoint>> {
        let Session { mut connection, .. } = self.take_session()?;
        let sinks = connection.qualified(SINKS)?;
        let sql =
            format!("SELECT {}, cursor, unchanged_since FROM {sinks} s WHERE subscription {EQUALS} $1", is_tenants());
        let row = connection.query(&sql, &self.key().each_ref().map(String::as_str))?.pop();
        ensure!(
            row.as_ref().is_none_or(|row| row[0] == "t"),
            "this schema has another tenant's subscription of the same name; give --schema"
        );
        self.cursor = row.as_ref().map(|row| row[1].clone()).unwrap_or_default();
        self.check_tables(&mut connection).or_else(|error| self.fail_check(&mut connection, error))?;
        self.session = Some(Session { connection, tables: None });
        Ok(row.map(|row| Checkpoint { cursor: row[1].clone(), unchanged_since: row[2].clone(), may_be_ahead: false }))
    }

    fn write_event(&mut self, kind: EventKind, cursor: &str, data: &mut dyn Read) -> Result<()> {
        let Session { mut connection, tables } = self.take_session()?;
        let ousted = rivals::ousted_by(kind, cursor, &self.cursor);
        let tables = tables.map_or_else(|| self.take_over(&mut connection, ousted.is_some()), Ok)?;
        if ousted.is_some() {
            let sql = format!("SELECT cursor FROM {} WHERE subscription {EQUALS} $1", connection.qualified(SINKS)?);
            let latest = connection.query(&sql, &[self.subscription])?.concat().pop();
            if let Some(latest) = latest.filter(|it| Some(Descent::split(it).0) == ousted) {
                self.cursor = latest;
            }
        }
        let (mut idle, mut transaction) = (Some((connection, tables)), None);
        event::read(data, |part| match (part, &mut transaction) {
            (Part::Head(head), None) => {
                let (connection, tables) = idle.take().expect("an event has one head");
                transaction = Some(Transaction::begin(
                    self,
                    connection,
                    tables,
                    Event { kind, cursor: cursor.to_owned(), ..*head },
                )?);
                Ok(())
            }
            (Part::List(query, sign), Some(transaction)) => transaction.begin_list(query, sign),
            (Part::Row(row), Some(transaction)) => transaction.push(row),
            _ => unreachable!("the head comes first, and once"),
        })?;
        self.session = Some(transaction.expect("a whole event has a head").commit()?);
        cursor.clone_into(&mut self.cursor);
        Ok(())
    }

    /// The compare-and-set. Gives whether the last event was recorded in the table of changes as that is now, and
    /// what the row has said of earlier events.
    fn move_cursor(&self, connection: &mut Connection, event: &Event) -> Result<(bool, Earlier)> {
        if rivals::ousted_by(event.kind, &event.cursor, &self.cursor).is_some() {
            connection.execute(&format!("SELECT pg_catalog.pg_advisory_xact_lock_shared({OUSTING_CLASS}, 0)"))?;
        }
        let sinks = connection.qualified(SINKS)?;
        // A table gets a new file when it is made, truncated or logged again. A partitioned one has none, so the
        // newest of its partitions' stands for it. That is still there after one is added, or an old one dropped.
        let changes = format!("(CASE WHEN NOT $13 {EQUALS} '' THEN $13 END)::pg_catalog.regclass");
        let parts =
            format!("SELECT pg_catalog.pg_relation_filenode(relid) FROM pg_catalog.pg_partition_tree({changes})");
        let file = format!(
            "COALESCE(pg_catalog.pg_relation_filenode({changes}), ({parts} ORDER BY 1 DESC NULLS LAST LIMIT 1),
                {changes}::pg_catalog.oid, 0)"
        );
        let [time, began] = ["e.time", "COALESCE(e.began, e.time)"].map(gaps::as_text);
        let sql = format!(
            "WITH earlier AS (SELECT * FROM {sinks} WHERE subscription {EQUALS} $1), moved AS (
                INSERT INTO {sinks} AS s (subscription, tenant, cursor, unchanged_since, cut, time, positions, lease, stale,
                    behind, changes, changes_file, began)
                SELECT $1, $2, $3, $3, $4, $5, $6, $7, $10, $11, $12, {file}, $5
                WHERE $9 {EQUALS} '' OR EXISTS (TABLE earlier)
                ON CONFLICT (subscription) DO UPDATE
                SET tenant = $2, cursor = $3, unchanged_since = CASE WHEN $8 THEN s.unchanged_since ELSE $3 END,
                cut = $4, time = $5, positions = $6, lease = $7, stale = $10, behind = $11,
                changes = $12, changes_file = excluded.changes_file, began = COALESCE(s.began, s.time)
                WHERE s.cursor {EQUALS} $9 RETURNING changes_file)
            SELECT moved.changes_file {EQUALS} e.changes_file OR e.changes_file {EQUALS} ANY ({parts}),
                e.changes {EQUALS} $12, {time}, e.behind {EQUALS} '{{}}', {began}
            FROM moved LEFT JOIN earlier e ON true"
        );
        let changes = self.layout.changes.as_deref();
        let [cut, lease] = [event.cut_info.cut, event.lease.unwrap_or_default()].map(|number| number.to_string());
        let (positions, is_progress) =
            (serde_json::to_string(&event.cut_info.positions)?, (event.kind == EventKind::Progress).to_string());
        let behind = event.cut_info.behind.iter().map(|(tenant, at)| (storable(tenant), at));
        let values = [
            self.subscription,
            &storable(&self.tenant),
            &event.cursor,
            &cut,
            &event.cut_info.time,
            &positions,
            &lease,
            &is_progress,
            &self.cursor,
            &serde_json::to_string(&event.cut_info.stale)?,
            &serde_json::to_string(&BTreeMap::from_iter(behind))?,
            changes.unwrap_or_default(),
            &changes.map(|name| connection.qualified(name)).transpose()?.unwrap_or_default(),
        ];
        let row = connection.query(&sql, &values)?.pop().ok_or_else(Setback::elsewhere)?;
        let last = (row[1] == "t").then(|| LastEvent {
            time: row[2].clone(),
            had_tenants_behind: row[3] != "t",
            is_in_another_file: row[0] != "t",
        });
        Ok((row[0] == "t", Earlier { last, began: Some(row[4].clone()).filter(|time| !time.is_empty()) }))
    }
}

/// Whether [`SINKS`] has it.
fn has_column(connection: &mut Connection, name: &str) -> Result<bool> {
    let sql = "SELECT FROM pg_attribute WHERE attrelid = $1::regclass AND attname = $2";
    Ok(!connection.inspect(sql, &[&connection.qualified(SINKS)?, name])?.is_empty())
}

/// Readers and other subscriptions' sinks queue behind this while it waits for its lock, so it waits only briefly.
fn add_record_columns(connection: &mut Connection) -> Result<()> {
    let additions = RECORD_COLUMNS.map(|column| format!("ADD IF NOT EXISTS {column}")).join(", ");
    let sinks = connection.qualified(SINKS)?;
    let sql = format!("BEGIN; SET LOCAL lock_timeout = '2s'; ALTER TABLE {sinks} {additions}; COMMIT");
    connection.execute(&sql).with_context(|| format!("cannot add columns to {SINKS}"))
}

/// The condition that a row `s` of [`SINKS`] is a tenant's, given [`Database::key`]. One without `changes` is of a version up to 0.6.0.
fn is_tenants() -> String {
    let changes = "pg_catalog.to_jsonb(s.*) OPERATOR(pg_catalog.->>) 'changes'";
    format!("tenant {EQUALS} CASE WHEN ({changes}) IS NULL THEN $3 ELSE $2 END")
}

impl Target for Database<'_> {
    fn connect(&mut self, subscription: &SubscriptionState) -> Result<()> {
        self.tenant = subscription.tenant.clone().unwrap_or_default();
        self.session = None;
        self.session = Some(self.take_session()?);
        Ok(())
    }

    fn checkpoint(&mut self, _: &SubscriptionState) -> Result<Option<Checkpoint>> {
        self.read_checkpoint().map_err(|error| self.retry_if_missing(error))
    }

    fn stored_cursor(&self) -> Option<&str> {
        Some(&*self.cursor).filter(|cursor| !cursor.is_empty())
    }

    fn apply(&mut self, kind: EventKind, cursor: &str, data: &mut dyn Read, _: &Lease) -> Result<()> {
        self.write_event(kind, cursor, data).map_err(|error| self.retry_if_missing(error))
    }
}
