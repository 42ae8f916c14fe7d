//! What Postgres's catalog says of tables, the publication and the replication slot.

use std::{ops::RangeInclusive, thread, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use pg_walstream::ReplicationError;

use super::connection::{Connection, Lsn, SAFE_PATH, identifier, is_transient, literal};

/// Publications have had row filters and column lists since this version, and the queries here ask about them.
const OLDEST_SERVER: i32 = 15_00_00;
/// How often a standby asks for the slot.
const STANDBY_POLL: Duration = Duration::from_millis(200);
/// Ends a deadlock by way of another of the feed's connections, which Postgres cannot see.
const BRIEF_WAIT: &str = "SET LOCAL lock_timeout = '1s'";

/// A table as the catalog has it.
#[derive(Debug, PartialEq)]
pub(super) struct Definition {
    /// With the OID, this tells the table from one of the same name in another database.
    pub(super) system: String,
    pub(super) oid: u32,
    /// With its schema, and quoted.
    pub(super) name: String,
    /// Those that logical replication sends, in its order. It leaves generated ones out.
    pub(super) columns: Vec<Attribute>,
}

/// A column of a table.
#[derive(Debug, PartialEq)]
pub(super) struct Attribute {
    pub(super) name: String,
    /// A column that was dropped and added again has another.
    pub(super) number: u16,
    pub(super) type_id: u32,
    pub(super) type_modifier: i32,
    /// Whether it is in the index that is the table's replica identity, or else in its primary key.
    pub(super) is_key: bool,
}

pub(super) fn check_server(sql: &mut Connection) -> Result<()> {
    ensure!(sql.0.server_version() >= OLDEST_SERVER, "a feed needs Postgres 15 or later");
    // A server that has been put back, or is about to be promoted, takes connections before it can be followed.
    if sql.exists("SELECT 1 WHERE pg_is_in_recovery()")? {
        let why = "Postgres is in recovery, and a feed needs the primary";
        return Err(ReplicationError::TransientConnection(why.into()).into());
    }
    let is_logical = sql.exists("SELECT 1 WHERE current_setting('wal_level') = 'logical'")?;
    ensure!(is_logical, "Postgres needs `ALTER SYSTEM SET wal_level = logical`, and then a restart");
    Ok(())
}

/// The table that SQL means by this name.
pub(super) fn definition(sql: &mut Connection, table: &str) -> Result<Definition> {
    // Only this runs under the user's `search_path`, so it names the schema of all that it uses.
    let resolve = format!("SELECT pg_catalog.to_regclass({})::pg_catalog.oid", literal(table));
    let [oid] = sql.query(&format!("RESET search_path; {resolve}; {SAFE_PATH}"))?.remove(0);
    let found = sql.query(&format!(
        "SELECT (pg_control_system()).system_identifier, c.oid, format('%I.%I', nspname, relname),
                relkind = 'r' AND relpersistence = 'p'
         FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = nullif('{oid}', '')::oid"
    ))?;
    let [system, oid, name, is_plain] =
        found.into_iter().next().with_context(|| format!("there is no table {table}"))?;
    ensure!(is_plain == "t", "{name} is a view, or is partitioned or unlogged; only an ordinary table can be fed");
    // While a deferrable key is being changed two rows may share it, so it does not identify a row.
    let columns: Vec<[String; 6]> = sql.query(&format!(
        "SELECT attname, attnum, atttypid, atttypmod, EXISTS (
             SELECT FROM pg_index WHERE indrelid = attrelid AND indimmediate AND attnum = ANY (indkey[:indnkeyatts - 1])
             AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END),
             attgenerated
         FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
         WHERE attrelid = {oid} AND attnum > 0 AND NOT attisdropped ORDER BY attnum"
    ))?;
    let (columns, generated): (Vec<_>, Vec<_>) = columns.into_iter().partition(|[.., generated]| generated.is_empty());
    if let Some([column, ..]) = generated.iter().find(|[.., is_key, _]| is_key == "t") {
        bail!(
            "the key of {name} has the generated column `{column}`, which Postgres does not send; \
             give the table a replica identity index without it"
        );
    }
    let attribute = |[name, number, type_id, modifier, is_key, _]: [String; 6]| {
        let (number, type_id, type_modifier) = (number.parse()?, type_id.parse()?, modifier.parse()?);
        Ok(Attribute { name, number, type_id, type_modifier, is_key: is_key == "t" })
    };
    Ok(Definition {
        system,
        oid: oid.parse()?,
        name,
        columns: columns.into_iter().map(attribute).collect::<Result<_>>()?,
    })
}

/// Whether a publication has every change of a table, to every row and column.
pub(super) fn is_published(sql: &mut Connection, publication: &str, table: u32) -> Result<bool> {
    // Since Postgres 16 this locks the tables, and so might wait for a migration that waits for the snapshot.
    sql.exists(&format!(
        "{BRIEF_WAIT}; SELECT 1 FROM pg_publication p, pg_get_publication_tables(pubname::text) t
         WHERE pubname = {} AND relid = {table} AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
         AND NOT (pubviaroot AND (SELECT relispartition FROM pg_class WHERE oid = relid))
         AND NOT EXISTS (SELECT FROM pg_publication_rel
                         WHERE prpubid = p.oid AND prrelid = relid AND (prqual IS NOT NULL OR prattrs IS NOT NULL))",
        literal(publication)
    ))
}

/// Adds a table to a publication, and makes that if there is none. It needs no privilege if that has been done.
pub(super) fn publish(sql: &mut Connection, publication: &str, table: &Definition) -> Result<()> {
    if is_published(sql, publication, table.oid)? {
        return Ok(());
    }
    let exists = sql.exists(&format!("SELECT 1 FROM pg_publication WHERE pubname = {}", literal(publication)))?;
    let (verb, preposition) = if exists { ("ALTER", "ADD") } else { ("CREATE", "FOR") };
    let command = format!("{verb} PUBLICATION {} {preposition} TABLE ONLY {}", identifier(publication), table.name);
    let refusal = match sql.0.exec(&command) {
        Err(error) if is_transient(&error) => return Err(error.into()),
        outcome => outcome.err().map(|error| format!(" ({error})")).unwrap_or_default(),
    };
    let is_whole = is_published(sql, publication, table.oid)?;
    ensure!(is_whole, "the publication must have all changes to {}, as after `{command}`{refusal}", table.name);
    Ok(())
}

/// Waits until nobody else uses the slot. A lock keeps other feeds from it for as long as this connection lasts.
pub(super) fn lock_slot(connection: &mut Connection, slot: &str) -> Result<()> {
    let key = format!("hashtextextended({}, 0)", literal(&format!("cutwater feed {slot}")));
    let mut try_lock = || connection.exists(&format!("SELECT 1 WHERE pg_try_advisory_lock({key})"));
    if !try_lock()? {
        tracing::warn!(slot, "standing by, as another feed has the replication slot");
        // A statement that waited would hold a snapshot, and so hold up `VACUUM` and `CREATE INDEX CONCURRENTLY`.
        while !try_lock()? {
            thread::sleep(STANDBY_POLL);
        }
    }
    let readers = format!(
        "SELECT active_pid FROM pg_replication_slots WHERE slot_name = {} AND database = current_database() AND active",
        literal(slot)
    );
    if let Some([pid]) = connection.query(&readers)?.pop() {
        tracing::warn!(slot, pid, "waiting for a process that reads the replication slot; --slot can name another");
        while connection.exists(&readers)? {
            thread::sleep(STANDBY_POLL);
        }
    }
    Ok(())
}

/// The LSNs from which a slot can go on. `None` if it is gone, or Postgres has removed log that it needs.
pub(super) fn slot_range(sql: &mut Connection, slot: &str) -> Result<Option<RangeInclusive<Lsn>>> {
    let found = sql.query(&format!(
        "SELECT confirmed_flush_lsn, pg_current_wal_insert_lsn() FROM pg_replication_slots
         WHERE slot_name = {} AND database = current_database() AND wal_status <> 'lost'
         AND confirmed_flush_lsn IS NOT NULL",
        literal(slot)
    ))?;
    found.first().map(|[first, last]| Ok(first.parse()?..=last.parse()?)).transpose()
}

/// Drops a slot, if there is one. A slot of the same name in another database is somebody else's.
pub(super) fn drop_slot(sql: &mut Connection, slot: &str) -> Result<()> {
    let slots = format!("pg_replication_slots WHERE slot_name = {}", literal(slot));
    let is_foreign = sql.exists(&format!("SELECT 1 FROM {slots} AND database IS DISTINCT FROM current_database()"))?;
    ensure!(!is_foreign, "the replication slot `{slot}` is not this database's; choose another name with --slot");
    sql.execute(&format!("SELECT pg_drop_replication_slot(slot_name) FROM {slots}"))
}
