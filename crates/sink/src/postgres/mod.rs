//! Keeps a table of Postgres equal to each answer.
//!
//! Each event is one transaction, which begins by moving the cursor in `cutwater_sinks` from the one that the event follows. So the
//! tables are always the answers at that cursor. `cutwater_sink_tables` says which tables those are: no other's rows are ever deleted.

mod connection;
mod event;
mod table;
mod transaction;

use std::{collections::BTreeMap, io::Read, rc::Rc, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use cutwater_api::subscriptions::SubscriptionState;
use cutwater_client::{Client, Event, EventKind};
use cutwater_libpq::Conninfo;

use self::{connection::Connection, event::Part, table::Table, transaction::Transaction};
use crate::{Checkpoint, Options, Setback, Target};

const SINKS: &str = "cutwater_sinks";
const TABLES: &str = "cutwater_sink_tables";
/// The first half of the key of the sinks' advisory locks.
const LOCK_CLASS: i32 = i32::from_be_bytes(*b"cwsk");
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
    fn table_of<'a>(&'a self, query: &'a String) -> &'a String {
        self.tables.get(query).unwrap_or(query)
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
        let conninfo = Conninfo::parse(database)?.with("tcp_user_timeout", &options.lease.as_millis().to_string());
        let conninfo = conninfo.with("keepalives_idle", "1").with("keepalives_interval", "1");
        let (subscription, (tenant, cursor)) = (&options.subscription, Default::default());
        Ok(Database { client, subscription, conninfo, layout, tenant, session: None, cursor })
    }

    fn take_session(&mut self) -> Result<Session> {
        if let Some(session) = self.session.take() {
            return Ok(session);
        }
        let mut connection = Connection::open(&self.conninfo, self.layout.schema.as_deref())?;
        let changes =
            "id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, cut bigint NOT NULL, time timestamptz NOT NULL,
            query text NOT NULL, change text NOT NULL, \"row\" jsonb NOT NULL";
        let own = [
            (SINKS, "subscription text PRIMARY KEY, tenant text NOT NULL, cursor text NOT NULL, unchanged_since text NOT NULL,
                cut bigint NOT NULL, time timestamptz NOT NULL, positions jsonb NOT NULL, lease bigint NOT NULL,
                stale jsonb NOT NULL, behind jsonb NOT NULL"),
            (TABLES, "name text PRIMARY KEY, subscription text NOT NULL, query text NOT NULL, columns jsonb NOT NULL"),
        ];
        for (name, columns) in own.into_iter().chain(self.layout.changes.as_deref().zip(Some(changes))) {
            let name = connection.qualified(name)?;
            if !connection.has_relation(&name)? {
                // Two sinks may start at once.
                connection.execute(&format!(
                    "SELECT pg_advisory_xact_lock({LOCK_CLASS}::bigint); CREATE TABLE IF NOT EXISTS {name} ({columns})"
                ))?;
            }
        }
        if let Some(name) = &self.layout.changes {
            let sql = format!("SELECT cut, time, query, change, \"row\" FROM {} LIMIT 0", connection.qualified(name)?);
            connection.execute(&sql).with_context(|| format!("cannot use {name:?} as the table of changes"))?;
        }
        Ok(Session { connection, tables: None })
    }

    fn tables(&self, connection: &mut Connection) -> Result<BTreeMap<String, Rc<Table>>> {
        let sql = format!("SELECT query, name, columns FROM {} WHERE subscription = $1", connection.qualified(TABLES)?);
        let rows = connection.query(&sql, &[self.subscription])?;
        let table = |row: &[String]| Table::new(connection, row[1].clone(), serde_json::from_str(&row[2])?);
        rows.iter().map(|row| Ok((row[0].clone(), table(row)?.into()))).collect()
    }

    /// Ends the session of an earlier holder of the lease, which may have been paused within a transaction.
    fn fence(&self, connection: &mut Connection) -> Result<()> {
        let (key, name) = ("hashtext($1) & 2147483647", format!("{}.{}", connection.schema, self.subscription));
        let holders = format!(
            "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND classid = {LOCK_CLASS} AND objid = ({key})
                AND objsubid = 2 AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND pid <> pg_backend_pid()"
        );
        while connection.query(&format!("SELECT WHERE pg_try_advisory_lock({LOCK_CLASS}, {key})"), &[&name])?.is_empty()
        {
            connection.query(&holders, &[&name])?;
            thread::sleep(LOCK_INTERVAL);
        }
        Ok(())
    }

    /// The compare-and-set.
    fn move_cursor(&self, connection: &mut Connection, event: &Event) -> Result<()> {
        let sql = format!(
            "INSERT INTO {} AS old VALUES ($1, $2, $3, $3, $4, $5, $6, $7, $10, $11) ON CONFLICT (subscription) DO UPDATE
                SET cursor = $3, unchanged_since = CASE WHEN $8 THEN old.unchanged_since ELSE $3 END,
                cut = $4, time = $5, positions = $6, lease = $7, stale = $10, behind = $11
                WHERE old.cursor = $9 RETURNING 1",
            connection.qualified(SINKS)?
        );
        let [cut, lease] = [event.cut_info.cut, event.lease.unwrap_or_default()].map(|number| number.to_string());
        let (positions, is_progress) =
            (serde_json::to_string(&event.cut_info.positions)?, (event.kind == EventKind::Progress).to_string());
        let behind = event.cut_info.behind.iter().map(|(tenant, at)| (storable(tenant), at));
        let values = [
            self.subscription,
            &self.tenant,
            &event.cursor,
            &cut,
            &event.cut_info.time,
            &positions,
            &lease,
            &is_progress,
            &self.cursor,
            &serde_json::to_string(&event.cut_info.stale)?,
            &serde_json::to_string(&BTreeMap::from_iter(behind))?,
        ];
        ensure!(!connection.query(&sql, &values)?.is_empty(), Setback::Elsewhere);
        Ok(())
    }
}

/// A tenant's name without the one character that Postgres cannot store.
fn storable(tenant: &str) -> String {
    tenant.replace('\0', "\u{fffd}")
}

impl Target for Database<'_> {
    fn connect(&mut self, subscription: &SubscriptionState) -> Result<()> {
        self.tenant = storable(subscription.tenant.as_deref().unwrap_or_default());
        self.session = None;
        self.session = Some(self.take_session()?);
        Ok(())
    }

    fn checkpoint(&mut self, _: &SubscriptionState) -> Result<Option<Checkpoint>> {
        let Session { mut connection, .. } = self.take_session()?;
        let sql = format!(
            "SELECT tenant, cursor, unchanged_since FROM {} WHERE subscription = $1",
            connection.qualified(SINKS)?
        );
        let row = connection.query(&sql, &[self.subscription])?.pop();
        ensure!(
            row.as_ref().is_none_or(|row| row[0] == self.tenant),
            "this schema has another tenant's subscription of the same name; give --schema"
        );
        self.cursor = row.as_ref().map(|row| row[1].clone()).unwrap_or_default();
        let mut has_its_tables = true;
        for (query, table) in self.tables(&mut connection)? {
            has_its_tables &=
                table.name == *self.layout.table_of(&query) && connection.has_relation(&table.qualified)?;
        }
        self.session = Some(Session { connection, tables: None });
        Ok(row
            .filter(|_| has_its_tables)
            .map(|row| Checkpoint { cursor: row[1].clone(), unchanged_since: row[2].clone() }))
    }

    fn apply(&mut self, kind: EventKind, cursor: &str, data: &mut dyn Read) -> Result<()> {
        let Session { mut connection, tables } = self.take_session()?;
        let tables =
            tables.map_or_else(|| self.fence(&mut connection).and_then(|()| self.tables(&mut connection)), Ok)?;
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
}
