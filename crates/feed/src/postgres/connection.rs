//! A connection to Postgres, whose values all come as text, and in the same form whatever the server's settings.

use std::{fmt, str::FromStr};

use anyhow::{Context, Result};
pub(super) use cutwater_libpq::identifier;
use cutwater_libpq::{self as libpq, Conninfo, Handle};
use pg_walstream::{format_lsn, parse_lsn};

use super::catalog;

/// Keeps other users' functions and operators out of the feed's queries (CVE-2018-1058).
pub(super) const SAFE_PATH: &str = "SET search_path = pg_catalog, pg_temp";
/// These fix how values are written, keep a long snapshot from being ended or filtered in silence, and save planning.
/// Postgres would check the bytes of `SQL_ASCII` as it converts them, and could not name the row that has a bad one.
/// The keepalives have it drop a feed whose machine has died, and so free the slot's lock, in half a minute.
const SETTINGS: &str = "SET datestyle = 'ISO'; SET timezone = 'UTC'; SET intervalstyle = 'postgres';
    SET extra_float_digits = 3; SET bytea_output = 'hex'; SET standard_conforming_strings = on;
    SET quote_all_identifiers = off; SET client_min_messages = warning; SET row_security = off;
    SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0;
    SET idle_session_timeout = 0;
    SET default_transaction_isolation = 'read committed'; SET jit = off; SET plan_cache_mode = force_generic_plan;
    SET tcp_keepalives_idle = 15; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3;
    SELECT set_config('client_encoding', 'SQL_ASCII', false) WHERE current_setting('server_encoding') = 'SQL_ASCII'";
/// The versions that brought slots for failover and `transaction_timeout`, and the publishing of generated columns.
pub(super) const POSTGRES_17: i32 = 17_00_00;
pub(super) const POSTGRES_18: i32 = 18_00_00;
/// Those of a slot that is gone or has lost log, or whose log is from when the publication was gone.
const SPOILT_SQLSTATES: [&str; 2] = ["55000", "42704"];
/// What Postgres may say of a new slot, if it has reloaded its settings while it made that.
const DISTURBED_SLOT: &str = "cannot build an initial slot snapshot";

/// A place in Postgres's write-ahead log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lsn(pub(super) u64);

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format_lsn(self.0))
    }
}

impl FromStr for Lsn {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Lsn> {
        parse_lsn(text).ok().map(Lsn).with_context(|| format!("{text:?} is no LSN"))
    }
}

/// Something has come in the way that a new session may not meet.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Interrupted(pub(super) String);

pub(super) struct Connection(pub(super) Handle);

impl Connection {
    pub(super) fn open(conninfo: &Conninfo) -> Result<Connection> {
        let handle = conninfo.connect().map_err(|error| {
            let message = error.message.replace("server is in hot standby mode", catalog::IN_RECOVERY);
            if error.refuses_login() { anyhow::Error::msg(message) } else { Interrupted(message).into() }
        });
        let mut connection = Connection(handle.context("cannot connect to Postgres")?);
        if connection.0.server_version() >= POSTGRES_17 {
            connection.execute("SET transaction_timeout = 0")?;
        }
        connection.execute(SAFE_PATH)?;
        catalog::check_server(&mut connection)?;
        connection.execute(SETTINGS)?;
        Ok(connection)
    }

    /// One that takes the commands of replication as well as SQL.
    pub(super) fn open_for_replication(conninfo: &Conninfo) -> Result<Connection> {
        let mut connection = Connection::open(&conninfo.clone().with("replication", "database"))?;
        // No keepalive is sent while an answer to a dead feed is unacknowledged.
        connection.execute("SET tcp_user_timeout = 30000")?;
        Ok(connection)
    }

    pub(super) fn execute(&mut self, sql: &str) -> Result<()> {
        Ok(self.0.execute(sql).map(drop)?)
    }

    /// The first columns of the last statement's small result. `NULL` is the empty string.
    pub(super) fn query<const N: usize>(&mut self, sql: &str) -> Result<Vec<[String; N]>> {
        let first = |mut row: Vec<String>| std::array::from_fn(|column| std::mem::take(&mut row[column]));
        Ok(self.0.execute(sql)?.into_iter().map(first).collect())
    }

    /// Whether a query has any row.
    pub(super) fn exists(&mut self, sql: &str) -> Result<bool> {
        Ok(!self.0.execute(sql)?.is_empty())
    }
}

/// Whether another session may do better. Any other error would come again and again.
pub(super) fn is_transient(error: &anyhow::Error) -> bool {
    let is_passing = |error: &libpq::Error| error.is_transient() || error.message.contains(DISTURBED_SLOT);
    error.is::<Interrupted>() || error.downcast_ref().is_some_and(is_passing)
}

/// Whether only a new slot can get past an error.
pub(super) fn spoils_slot(error: &anyhow::Error) -> bool {
    SPOILT_SQLSTATES.iter().any(|sqlstate| has_sqlstate(error, sqlstate))
}

pub(super) fn has_sqlstate(error: &anyhow::Error, sqlstate: &str) -> bool {
    matches!(error.downcast_ref(), Some(libpq::Error { code: Some(code), .. }) if code == sqlstate)
}

/// A string, quoted for SQL.
pub(super) fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
