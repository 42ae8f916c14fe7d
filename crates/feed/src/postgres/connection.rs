//! A connection to Postgres, whose values all come as text, and in the same form whatever the server's settings.

use std::{fmt, str::FromStr};

use anyhow::{Context, Result};
use pg_walstream::{PgReplicationConnection, ReplicationError, format_lsn, parse_lsn};

use super::{catalog, conninfo, fingerprint};

/// Keeps other users' functions and operators out of the feed's queries (CVE-2018-1058).
pub(super) const SAFE_PATH: &str = "SET search_path = pg_catalog, pg_temp";
/// These fix how values are written, keep a long snapshot from being ended or filtered in silence, and save planning.
/// Postgres would check the bytes of `SQL_ASCII` as it converts them, and could not name the row that has a bad one.
/// The keepalives have it drop a feed whose machine has died, and so free the slot's lock, in half a minute.
pub(super) const SETTINGS: &str = "SET datestyle = 'ISO'; SET timezone = 'UTC'; SET intervalstyle = 'postgres';
    SET extra_float_digits = 3; SET bytea_output = 'hex'; SET standard_conforming_strings = on;
    SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0; SET row_security = off;
    SET default_transaction_isolation = 'read committed'; SET jit = off; SET plan_cache_mode = force_generic_plan;
    SET tcp_keepalives_idle = 15; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3;
    SELECT set_config('client_encoding', 'SQL_ASCII', false) WHERE current_setting('server_encoding') = 'SQL_ASCII'";
/// Errors of a statement that another session has caused: a deadlock, a lock's timeout, a cancellation.
const TRANSIENT_SQLSTATES: [&str; 3] = ["[40P01]", "[55P03]", "[57014]"];
/// The class of errors with which Postgres ends a session as it goes down. The library takes any during SCRAM for a wrong password.
const SHUTDOWN: &str = "(SQLSTATE 57P";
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

pub(super) struct Connection(pub(super) PgReplicationConnection);

impl Connection {
    pub(super) fn open(database: &str) -> Result<Connection> {
        // A server that is short of processes, or a proxy without one, breaks the protocol in many ways.
        let connection = PgReplicationConnection::connect(&conninfo::complete(database)).map_err(|error| match error {
            ReplicationError::Protocol(why) => ReplicationError::TransientConnection(why),
            ReplicationError::Authentication(why) if why.contains(SHUTDOWN) => {
                ReplicationError::TransientConnection(why)
            }
            error => error,
        });
        let mut connection = Connection(connection.map_err(explain).context("cannot connect to Postgres")?);
        connection.execute(&format!("{SAFE_PATH}; {SETTINGS}"))?;
        catalog::check_server(&mut connection)?;
        connection.execute("SET idle_session_timeout = 0")?;
        fingerprint::prepare(&mut connection)?;
        Ok(connection)
    }

    /// One that takes the commands of replication as well as SQL.
    pub(super) fn open_for_replication(database: &str) -> Result<Connection> {
        let mut connection = Connection::open(&conninfo::with(database, "replication=database"))?;
        // No keepalive is sent while an answer to a dead feed is unacknowledged.
        connection.execute("SET tcp_user_timeout = 30000")?;
        Ok(connection)
    }

    pub(super) fn execute(&mut self, sql: &str) -> Result<()> {
        Ok(self.0.exec(sql).map(drop)?)
    }

    /// The first columns of a small result. `NULL` is the empty string.
    pub(super) fn query<const N: usize>(&mut self, sql: &str) -> Result<Vec<[String; N]>> {
        let result = self.0.exec(sql)?;
        let row = |row| std::array::from_fn(|column| result.get_value(row, column as i32).unwrap_or_default());
        Ok((0..result.ntuples()).map(row).collect())
    }

    /// Whether a query has any row.
    pub(super) fn exists(&mut self, sql: &str) -> Result<bool> {
        Ok(self.0.exec(sql)?.ntuples() > 0)
    }
}

/// Whether an error is one of the connection, so that another may do better. Any other would come again and again.
pub(super) fn is_transient(error: &ReplicationError) -> bool {
    use ReplicationError::{Backend, Io, Protocol, ReplicationConnection, Timeout, TransientConnection};
    match error {
        TransientConnection(_) | ReplicationConnection(_) | Timeout(_) | Io(_) | Backend(_) => true,
        Protocol(why) => TRANSIENT_SQLSTATES.iter().any(|code| why.starts_with(code)) || why.contains(DISTURBED_SLOT),
        _ => false,
    }
}

/// A string, quoted for SQL.
pub(super) fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// A name, quoted for SQL.
pub(super) fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Adds the way on for a certificate that OpenSSL takes and rustls does not, such as those of Postgres's manual.
fn explain(error: ReplicationError) -> anyhow::Error {
    let (reason, error) = (error.to_string(), anyhow::Error::from(error));
    if !reason.contains("CaUsedAsEndEntity") && !reason.contains("UnsupportedCertVersion") {
        return error;
    }
    error.context(
        "the feed can check only a certificate of X.509 version 3 that is not marked as an authority's. Make the server's \
         with the extension basicConstraints=CA:FALSE; or, to check nothing, give sslmode=require and no sslrootcert",
    )
}
