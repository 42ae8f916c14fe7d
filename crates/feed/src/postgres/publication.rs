//! The publication, which must have every change of the fed tables, and must not make the database refuse any.
//!
//! Postgres refuses to update or delete in a published table unless it can publish the row's replica identity. So the feed
//! publishes no table for which it cannot, and takes one out of its publication as soon as a migration has made it so.

use anyhow::{Result, bail, ensure};

use super::{
    RESNAPSHOT,
    catalog::Definition,
    connection::{Connection, POSTGRES_18, has_sqlstate, identifier, is_transient, literal},
    table::Table,
};

const HARMS: &str = include_str!("harms.sql");
/// This is below `deadlock_timeout`, so the feed gives way before Postgres would end a migration that waits for it.
const BRIEF_WAIT: &str = "SET LOCAL lock_timeout = '500ms'";
const LOCK_NOT_AVAILABLE: &str = "55P03";
/// Without this, Postgres 18 cannot publish `REPLICA IDENTITY FULL` of a table that has a generated column.
const WITH_GENERATED: &str = "(publish_generated_columns = stored)";

/// Is called once for each connection on which the publication is [protected](protect).
pub(super) fn prepare(sql: &mut Connection) -> Result<()> {
    sql.execute(&format!("PREPARE harms (name, oid[]) AS {HARMS}"))
}

/// Mends what harm the publication does, if it is the feed's own. Fails if one of these tables cannot be in it without harm.
pub(super) fn protect(sql: &mut Connection, publication: &str, tables: &[Table]) -> Result<()> {
    let oids = Vec::from_iter(tables.iter().map(|table| table.definition.oid.to_string())).join(",");
    let (alter, mut refusal) = (format!("ALTER PUBLICATION {}", identifier(publication)), None);
    for [harm, table, leaf, is_fed, can_mend] in
        sql.query(&format!("EXECUTE harms ({}, '{{{oids}}}')", literal(publication)))?
    {
        let (cause, remedy) = match &*harm {
            "no option" => {
                change(sql, &format!("{alter} SET {WITH_GENERATED}"))?;
                continue;
            }
            "stored" => ("a generated column in its replica identity", format!("run `{alter} SET {WITH_GENERATED}`")),
            "virtual" => {
                ("REPLICA IDENTITY FULL and a virtual generated column", "give it REPLICA IDENTITY DEFAULT".into())
            }
            _ => (
                "no replica identity",
                "give it a primary key that is not deferrable, or a replica identity index".into(),
            ),
        };
        let why = format!("{leaf} has {cause}, so Postgres refuses its updates and deletes while it is published");
        if can_mend == "t" {
            change(sql, &format!("{alter} DROP TABLE ONLY {table}"))?;
            tracing::warn!("has taken {table} out of the publication: {why}. To feed it, {remedy}, and {RESNAPSHOT}");
        }
        if is_fed == "t" {
            refusal = Some(format!("{why}; {remedy}"));
        }
    }
    refusal.map_or(Ok(()), |refusal| bail!(refusal))
}

/// Whether a publication has every change of a table, to every row and column.
pub(super) fn has_whole(sql: &mut Connection, publication: &str, table: &Definition) -> Result<bool> {
    // `pg_get_publication_tables` would lock the tables, and so might wait for a migration that waits for the snapshot.
    let (oid, leaves) = (table.oid, Vec::from_iter(table.leaves.iter().map(|leaf| leaf.oid.to_string())).join(","));
    sql.exists(&format!(
        "WITH RECURSIVE line (start, id) AS (
             SELECT id, id FROM unnest('{{{leaves}}}'::oid[] || {oid}::oid) id
             UNION SELECT start, inhparent FROM line JOIN pg_inherits ON inhrelid = id JOIN pg_class c ON c.oid = id
             WHERE relispartition
         )
         SELECT 1 FROM pg_publication p
         WHERE pubname = {} AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
         AND NOT (pubviaroot AND (SELECT relispartition FROM pg_class WHERE oid = {oid}))
         AND (puballtables OR EXISTS (
             SELECT FROM line JOIN pg_class c ON c.oid = id WHERE start = {oid} AND (
                 id IN (SELECT prrelid FROM pg_publication_rel WHERE prpubid = p.oid)
                 OR relnamespace IN (SELECT pnnspid FROM pg_publication_namespace WHERE pnpubid = p.oid))))
         AND NOT EXISTS (
             SELECT FROM pg_publication_rel r WHERE prpubid = p.oid AND prrelid IN (SELECT id FROM line)
             AND (prqual IS NOT NULL OR prattrs IS NOT NULL OR to_jsonb(r) ->> 'prexcept' = 'true'))",
        literal(publication)
    ))
}

/// Adds those that it lacks to a publication, all or none, and makes that if there is none. Else it needs no privilege.
pub(super) fn publish(sql: &mut Connection, publication: &str, tables: &[Table]) -> Result<()> {
    let mut missing = Vec::new();
    for Table { definition, .. } in tables {
        if !missing.contains(&definition) && !has_whole(sql, publication, definition)? {
            missing.push(definition);
        }
    }
    if missing.is_empty() {
        return Ok(());
    }
    let (name, list) =
        (identifier(publication), Vec::from_iter(missing.iter().map(|it| format!("ONLY {}", it.name))).join(", "));
    let command = match sql.exists(&format!("SELECT 1 FROM pg_publication WHERE pubname = {}", literal(publication)))? {
        true => format!("ALTER PUBLICATION {name} ADD TABLE {list}"),
        false if sql.0.server_version() >= POSTGRES_18 => {
            format!("CREATE PUBLICATION {name} FOR TABLE {list} WITH {WITH_GENERATED}")
        }
        false => format!("CREATE PUBLICATION {name} FOR TABLE {list}"),
    };
    let refusal = match change(sql, &command) {
        Err(error) if is_transient(&error) => return Err(error.context("cannot publish the tables")),
        outcome => outcome.err().map(|error| format!(" ({error})")).unwrap_or_default(),
    };
    for table in missing {
        let is_whole = has_whole(sql, publication, table)?;
        ensure!(is_whole, "the publication must have all changes to {}, as after `{command}`{refusal}", table.name);
    }
    Ok(())
}

/// Runs a statement that locks tables, and waits for them in short turns.
fn change(sql: &mut Connection, statement: &str) -> Result<()> {
    let mut has_warned = false;
    loop {
        match sql.execute(&format!("{BRIEF_WAIT}; {statement}")) {
            Err(error) if has_sqlstate(&error, LOCK_NOT_AVAILABLE) => {}
            outcome => return outcome,
        }
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!("waiting for a lock, to run `{statement}`");
        }
    }
}
