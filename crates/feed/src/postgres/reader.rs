//! Reads tables with `COPY`, on a connection of its own that shares the snapshot of the slot's.
//!
//! To plan any query of a table, Postgres evaluates what is constant in the expressions of its indexes and statistics. That
//! runs its owner's functions as whoever asks. `COPY` plans nothing, and `pg_walstream` does not offer it.

use std::{borrow::Cow, pin::pin};

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use pg_walstream::ReplicationError::{self, Protocol, TransientConnection};
use tokio::runtime::Runtime;
use tokio_postgres::{Client, Error, SimpleQueryMessage, config::SslNegotiation};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{
    catalog::Definition,
    connection::{SAFE_PATH, SETTINGS, identifier, literal},
    conninfo::{self, Conninfo},
    table::{Cell, Table},
};

/// How the SQLSTATEs begin of a connection that has failed or been ended, and of a server that has too many.
const LOST_SQLSTATES: [&str; 3] = ["08", "57P", "53300"];

/// Its locks last until it is dropped.
pub(super) struct Reader {
    client: Client,
    /// It reads from the socket only while rows are asked for.
    runtime: Runtime,
}

impl Reader {
    /// Begins a transaction with a snapshot that another has exported.
    pub(super) fn open(database: &str, snapshot: &str) -> Result<Reader> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let conninfo = Conninfo::parse(&conninfo::complete(database))?;
        let client = runtime.block_on(connect(&conninfo)).context("cannot connect to Postgres")?;
        let reader = Reader { client, runtime };
        reader.exists(&format!("{SAFE_PATH}; {SETTINGS}"))?;
        let import =
            format!("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT {}", literal(snapshot));
        reader.exists(&import).map_err(|error| TransientConnection(format!("the slot's snapshot is gone: {error}")))?;
        Ok(reader)
    }

    /// Keeps a table as it is. `TRUNCATE` and a rewrite do not respect snapshots, so after either this one is of no use.
    pub(super) fn lock(&self, Definition { name, oid, .. }: &Definition) -> Result<()> {
        let row = format!("SELECT 1 FROM pg_class WHERE oid = {oid}");
        self.exists(&format!("LOCK TABLE ONLY {name} IN ACCESS SHARE MODE"))?;
        if !self.exists(&format!("{row} AND relfilenode = pg_relation_filenode({})", literal(name)))? {
            return Err(TransientConnection(format!("{name} was rewritten or replaced during the snapshot")).into());
        }
        // `COPY` would refuse it too, but only once the source has part of the snapshot.
        let is_whole = "has_table_privilege(oid, 'SELECT') AND NOT row_security_active(oid)";
        ensure!(
            self.exists(&format!("{row} AND {is_whole}"))?,
            "the feed's user must be able to select all of {name}, with no row-level security"
        );
        Ok(())
    }

    /// Gives each row of a table, as a cell for each column of its relation.
    pub(super) fn copy(&self, table: &Table, mut take: impl FnMut(&[Cell<'_>]) -> Result<()>) -> Result<()> {
        // No lock keeps the name of its schema.
        self.lock(&table.definition)?;
        let (name, columns) = (&table.definition.name, &table.relation.columns);
        let list = Vec::from_iter(columns.iter().map(|column| identifier(&column.name))).join(", ");
        self.runtime.block_on(async {
            let mut lines =
                pin!(self.client.copy_out(&format!("COPY {name} ({list}) TO STDOUT")).await.map_err(classify)?);
            // Postgres sends each row in a message of its own.
            while let Some(line) = lines.try_next().await.map_err(classify)? {
                let fields = line.strip_suffix(b"\n").context("COPY has sent part of a row")?;
                let values = Vec::from_iter(fields.split(|&byte| byte == b'\t').map(unescape));
                ensure!(values.len() == columns.len(), "COPY has sent a row of {} columns", values.len());
                take(&Vec::from_iter(values.iter().map(|value| value.as_deref().map_or(Cell::Null, Cell::Text))))?;
            }
            Ok(())
        })
    }

    /// Runs statements, and says whether they have given any row.
    fn exists(&self, sql: &str) -> Result<bool> {
        let messages = self.runtime.block_on(self.client.simple_query(sql)).map_err(classify)?;
        Ok(messages.iter().any(|message| matches!(message, SimpleQueryMessage::Row(_))))
    }
}

async fn connect(conninfo: &Conninfo) -> Result<Client> {
    let tls = conninfo.verification.client_config()?;
    let attempts = async {
        let mut failure = None;
        for config in &conninfo.attempts {
            let mut tls = tls.clone();
            tls.alpn_protocols
                .extend((config.get_ssl_negotiation() == SslNegotiation::Direct).then(|| b"postgresql".into()));
            match config.connect(MakeRustlsConnect::new(tls)).await {
                Ok((client, connection)) => {
                    tokio::spawn(connection);
                    return Ok(client);
                }
                Err(error) if error.code().is_some() => return Err(classify(error)),
                Err(error) => failure = Some(classify(error)),
            }
        }
        Err(failure.expect("there is a way to connect"))
    };
    let outcome = tokio::time::timeout(conninfo.timeout, attempts).await;
    Ok(outcome.unwrap_or_else(|_| Err(TransientConnection("`connect_timeout` has passed".into())))?)
}

/// The same error as the other connections would give.
fn classify(error: Error) -> ReplicationError {
    let Some(refusal) = error.as_db_error() else {
        return TransientConnection(format!("{:#}", anyhow::Error::from(error)));
    };
    let code = refusal.code().code();
    let kind = if LOST_SQLSTATES.iter().any(|lost| code.starts_with(lost)) { TransientConnection } else { Protocol };
    kind(format!("[{code}] {refusal}"))
}

/// A value in the text format of `COPY`. `None` is `NULL`.
fn unescape(field: &[u8]) -> Option<Cow<'_, [u8]>> {
    if !field.contains(&b'\\') {
        return Some(field.into());
    }
    let (mut value, mut bytes) = (Vec::with_capacity(field.len()), field.iter().copied());
    while let Some(byte) = bytes.next() {
        value.push(match (byte == b'\\').then(|| bytes.next()).flatten() {
            Some(b'N') => return None,
            Some(b'b') => 0x08,
            Some(b't') => b'\t',
            Some(b'n') => b'\n',
            Some(b'v') => 0x0b,
            Some(b'f') => 0x0c,
            Some(b'r') => b'\r',
            escaped => escaped.unwrap_or(byte),
        });
    }
    Some(value.into())
}
