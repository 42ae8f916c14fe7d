//! Which tables a sink refuses, as it could not keep them equal to their answers.

use anyhow::{Result, bail, ensure};

use super::{
    connection::Connection,
    table::{Table, sql_type},
};

const FAULTS: &str = include_str!("faults.sql");
const UNLOGGED: &str = "SELECT oid::regclass FROM pg_class WHERE relpersistence <> 'p' AND relkind = 'r'
    AND oid = ANY (ARRAY(SELECT relid FROM pg_partition_tree($1::regclass)) || $1::regclass)";
const COLUMNS: &str =
    "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = $1::regclass";

/// The name of a table or of one of its partitions, if that is unlogged.
pub(super) fn unlogged(connection: &mut Connection, qualified: &str) -> Result<Option<String>> {
    Ok(connection.inspect(UNLOGGED, &[qualified])?.concat().pop())
}

/// Fails if a table or one of its partitions is unlogged.
fn check_logged(connection: &mut Connection, qualified: &str) -> Result<()> {
    let Some(name) = unlogged(connection, qualified)? else { return Ok(()) };
    bail!("{name} is unlogged, so a crash of Postgres empties it; run `ALTER TABLE {name} SET LOGGED`")
}

/// Fails unless the sink will find again what it records in a table, such as that of changes.
pub(super) fn check_records(connection: &mut Connection, qualified: &str) -> Result<()> {
    ensure!(
        connection.inspect("SELECT WHERE row_security_active($1::regclass)", &[qualified])?.is_empty(),
        "row-level security may hide rows of {qualified} from the sink; let its role own the table, or give it BYPASSRLS"
    );
    check_logged(connection, qualified)
}

/// Fails unless a table can hold its answer. It may have more columns.
pub(super) fn check(connection: &mut Connection, Table { name, qualified, columns, .. }: &Table) -> Result<()> {
    check_logged(connection, qualified)?;
    let found = connection.inspect(COLUMNS, &[qualified])?;
    for wanted @ [column, kind] in columns.iter().map(|it| [&it.name, sql_type(it).trim_start_matches("pg_catalog.")]) {
        ensure!(
            found.iter().any(|it| *it == wanted),
            "the table {name:?} has no column {column:?} of the type {kind}; alter or drop it, or give --table"
        );
    }
    let names = serde_json::to_string(&Vec::from_iter(columns.iter().map(|column| &column.name)))?;
    let faults = connection.inspect(FAULTS, &[qualified, &names])?.concat();
    ensure!(faults.is_empty(), "the table {name:?} cannot be kept equal to an answer, as {}", faults[0]);
    Ok(())
}
