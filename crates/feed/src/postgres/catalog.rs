//! What Postgres's catalog says of tables and of the replication slot.

use std::{ops::RangeInclusive, thread, time::Duration};

use anyhow::{Context, Result, bail, ensure};

use super::connection::{Connection, Interrupted, Lsn, POSTGRES_17, SAFE_PATH, identifier, literal};

/// Publications have had row filters and column lists since this version, and the queries here ask about them.
const OLDEST_SERVER: i32 = 15_00_00;
/// How often a standby asks for the slot.
pub(super) const STANDBY_POLL: Duration = Duration::from_millis(200);
pub(super) const IN_RECOVERY: &str = "Postgres is in recovery, and a feed needs the primary";

/// Whether a row of `pg_attribute` is in its table's key. While a deferrable one is being changed, two rows may share it.
const IS_KEY: &str = "EXISTS (
    SELECT FROM pg_index WHERE indrelid = attrelid AND indimmediate AND attnum = ANY (indkey[:indnkeyatts - 1])
    AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END)";

/// A table as the catalog has it.
#[derive(Debug, PartialEq)]
pub(super) struct Definition {
    /// With the OID, this tells the table from one of the same name in another database.
    pub(super) system: String,
    pub(super) oid: u32,
    /// With its schema, and quoted.
    pub(super) name: String,
    /// All but the generated ones.
    pub(super) columns: Vec<Attribute>,
    /// The names of those.
    pub(super) generated: Vec<String>,
    /// The tables that hold its rows: itself, or the partitions that have none of their own.
    pub(super) leaves: Vec<Leaf>,
}

impl Definition {
    /// Whether it has a column of this name, if only a generated one or one in another letter case.
    pub(super) fn has_column_like(&self, name: &str) -> bool {
        self.columns.iter().map(|it| &it.name).chain(&self.generated).any(|own| own.eq_ignore_ascii_case(name))
    }
}

#[derive(Debug, PartialEq)]
pub(super) struct Leaf {
    pub(super) oid: u32,
    pub(super) name: String,
    /// Whether an update logs all of the old row.
    pub(super) is_identity_full: bool,
}

/// A column of a table.
#[derive(Debug, PartialEq)]
pub(super) struct Attribute {
    pub(super) name: String,
    /// A column that was dropped and added again has another.
    pub(super) number: u16,
    pub(super) type_id: u32,
    pub(super) type_modifier: i32,
    /// That of the type which is left once all domains are taken off.
    pub(super) base_type_id: u32,
    /// The same for its elements, if it is an array that has commas between them.
    pub(super) element_type_id: Option<u32>,
    /// Whether it is in the index that is the table's replica identity, or else in its primary key.
    pub(super) is_key: bool,
}

pub(super) fn check_server(sql: &mut Connection) -> Result<()> {
    ensure!(sql.0.server_version() >= OLDEST_SERVER, "a feed needs Postgres 15 or later");
    // A server that has been put back, or is about to be promoted, takes connections before it can be followed.
    if sql.exists("SELECT 1 WHERE pg_is_in_recovery()")? {
        bail!(Interrupted(IN_RECOVERY.into()));
    }
    let is_logical = sql.exists("SELECT 1 WHERE current_setting('wal_level') = 'logical'")?;
    ensure!(is_logical, "Postgres needs `ALTER SYSTEM SET wal_level = logical`, and then a restart");
    Ok(())
}

/// The table that SQL means by this name.
pub(super) fn definition(sql: &mut Connection, table: &str) -> Result<Definition> {
    // Only this runs under the user's `search_path`, so it names the schema of all that it uses.
    let resolve = format!("RESET search_path; SELECT pg_catalog.to_regclass({})::pg_catalog.oid", literal(table));
    let [oid] = sql.query(&resolve)?.remove(0);
    let found = sql.query(&format!(
        "{SAFE_PATH}; SELECT (pg_control_system()).system_identifier, c.oid, format('%I.%I', nspname, relname)
         FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = nullif('{oid}', '')::oid"
    ))?;
    let [system, oid, name] = found.into_iter().next().with_context(|| format!("there is no table {table}"))?;
    let (leaves, (columns, generated)) = (leaves(sql, &oid)?, columns(sql, &oid, &name)?);
    Ok(Definition { system, oid: oid.parse()?, name, columns, generated, leaves })
}

/// Those that can be fed, and the names of the generated ones.
fn columns(sql: &mut Connection, oid: &str, table: &str) -> Result<(Vec<Attribute>, Vec<String>)> {
    let [base, element] = ["atttypid", "a.typelem"].map(|id| {
        format!(
            "(WITH RECURSIVE base (id, depth) AS (
                  SELECT {id}, 0
                  UNION ALL SELECT typbasetype, depth + 1 FROM base JOIN pg_type t ON t.oid = id AND typtype = 'd'
              ) SELECT id FROM base ORDER BY depth DESC LIMIT 1)"
        )
    });
    let columns: Vec<[String; 8]> = sql.query(&format!(
        "SELECT attname, attnum, atttypid, atttypmod, {base},
             (SELECT {element} FROM pg_type a
              WHERE a.oid = {base} AND a.typoutput = 'array_out'::regproc AND a.typdelim = ','),
             {IS_KEY}, attgenerated
         FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
         WHERE attrelid = {oid} AND attnum > 0 AND NOT attisdropped ORDER BY attnum"
    ))?;
    let (columns, generated): (Vec<_>, Vec<_>) = columns.into_iter().partition(|[.., generated]| generated.is_empty());
    if let Some([column, ..]) = generated.iter().find(|[.., is_key, _]| is_key == "t") {
        bail!(
            "the key of {table} has the generated column `{column}`, which cannot be fed; \
             give the table a replica identity index without it"
        );
    }
    let attribute = |[name, number, type_id, modifier, base, element, is_key, _]: [String; 8]| {
        let (number, type_id, type_modifier) = (number.parse()?, type_id.parse()?, modifier.parse()?);
        let (base_type_id, element_type_id) = (base.parse()?, element.parse().ok());
        Ok(Attribute { name, number, type_id, type_modifier, base_type_id, element_type_id, is_key: is_key == "t" })
    };
    let generated = generated.into_iter().map(|[name, ..]| name).collect();
    Ok((columns.into_iter().map(attribute).collect::<Result<_>>()?, generated))
}

/// `pg_partition_tree` would lock them, and would not keep to the transaction's snapshot.
fn leaves(sql: &mut Connection, oid: &str) -> Result<Vec<Leaf>> {
    let found = sql.query(&format!(
        "WITH RECURSIVE tree (id) AS (
             SELECT {oid}::oid
             UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id JOIN pg_class c ON c.oid = inhrelid
             WHERE relispartition AND NOT inhdetachpending
         ), keys (id, names) AS (
             SELECT id, ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = id AND {IS_KEY} ORDER BY 1)
             FROM tree JOIN pg_class c ON c.oid = id
         )
         SELECT id, format('%I.%I', nspname, relname), relkind = 'r' AND relpersistence = 'p', relreplident = 'f',
                names = (SELECT names FROM keys WHERE id = {oid}) OR (SELECT names FROM keys WHERE id = {oid}) = '{{}}'
         FROM keys JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace
         WHERE relkind <> 'p' ORDER BY id"
    ))?;
    let leaf = |[oid, name, is_plain, is_full, has_same_key]: [String; 5]| {
        ensure!(is_plain == "t", "{name} is a view, or is foreign or unlogged, so Postgres logs no changes of it");
        ensure!(
            is_full == "t" || has_same_key == "t",
            "the partition {name} needs the replica identity that its table has, or REPLICA IDENTITY FULL"
        );
        Ok(Leaf { oid: oid.parse()?, name, is_identity_full: is_full == "t" })
    };
    found.into_iter().map(leaf).collect()
}

/// Waits until no process reads the slot.
pub(super) fn await_readers(connection: &mut Connection, slot: &str) -> Result<()> {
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

/// Makes a slot, and gives its LSN. It leaves a transaction open, with the snapshot at which the slot's stream begins.
pub(super) fn create_slot(replication: &mut Connection, slot: &str) -> Result<Lsn> {
    if replication.exists("SELECT 1 WHERE current_setting('max_slot_wal_keep_size') = '-1'")? {
        tracing::warn!(
            "while no feed runs, Postgres will keep its log until its disk is full; set max_slot_wal_keep_size"
        );
    }
    replication.execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ")?;
    let failover = if replication.0.server_version() >= POSTGRES_17 { ", FAILOVER" } else { "" };
    let command = format!("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput (SNAPSHOT 'use'{failover})", identifier(slot));
    let [_, lsn] = replication.query(&command)?.pop().context("Postgres made no replication slot")?;
    lsn.parse()
}

/// Waits until all sessions see the commits of a slot's snapshot, which is made from the log. Till then a failover may undo them.
pub(super) fn await_commits(sql: &mut Connection, snapshot: &str) -> Result<()> {
    // If nothing has committed lately, a slot's snapshot ends before it begins, and Postgres cannot read its own text of that.
    let ids = snapshot.split(':').take(2).map(str::parse).collect::<Result<Vec<u64>, _>>()?;
    if matches!(ids[..], [oldest, next] if next <= oldest) {
        return Ok(());
    }
    let unseen = format!(
        "SELECT 1 FROM CAST({} AS pg_snapshot) s,
             generate_series(pg_snapshot_xmin(s)::text::bigint, pg_snapshot_xmax(s)::text::bigint - 1) id
         WHERE pg_visible_in_snapshot(id::text::xid8, s)
         AND NOT pg_visible_in_snapshot(id::text::xid8, pg_current_snapshot())",
        literal(snapshot)
    );
    if sql.exists(&unseen)? {
        tracing::warn!("waiting for a transaction that waits for a standby");
        while sql.exists(&unseen)? {
            thread::sleep(STANDBY_POLL);
        }
    }
    Ok(())
}

/// Has standbys copy a slot that was made without that, where Postgres can.
pub(super) fn enable_failover(replication: &mut Connection, slot: &str) -> Result<()> {
    let lacks = format!("SELECT 1 FROM pg_replication_slots WHERE slot_name = {} AND NOT failover", literal(slot));
    if replication.0.server_version() >= POSTGRES_17 && replication.exists(&lacks)? {
        replication.execute(&format!("ALTER_REPLICATION_SLOT {} (FAILOVER true)", identifier(slot)))?;
    }
    Ok(())
}

/// Drops a slot, if there is one. A slot of the same name in another database is somebody else's.
pub(super) fn drop_slot(sql: &mut Connection, slot: &str) -> Result<()> {
    let slots = format!("pg_replication_slots WHERE slot_name = {}", literal(slot));
    let is_foreign = sql.exists(&format!("SELECT 1 FROM {slots} AND database IS DISTINCT FROM current_database()"))?;
    ensure!(!is_foreign, "the replication slot `{slot}` is not this database's; choose another name with --slot");
    sql.execute(&format!("SELECT pg_drop_replication_slot(slot_name) FROM {slots}"))
}
