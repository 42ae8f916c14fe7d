//! The table of changes. It adds up to the answers' tables: a row is in one of those if its latest change is an insert.
//! Unless the table is trimmed, such a row also has an odd number of changes.
//!
//! Each statement that writes an answer's table records its rows, which keeps that true. Where it may not be true to begin
//! with, [`catch_up`] first records the difference. The times for which it may lack changes are its [gaps](super::gaps).

use std::{collections::BTreeSet, rc::Rc};

use anyhow::Result;
use cutwater_client::event::Sign;

use super::{
    SINKS, TABLES,
    connection::{Connection, EQUALS},
    gaps::Gaps,
    table::Table,
};

/// Those that the sink writes.
pub(super) const COLUMNS: &str = "cut, time, query, change, \"row\"";
const HAS_ID: &str = "SELECT FROM pg_attribute WHERE attrelid = $1::regclass AND attname = 'id'
    AND atttypid IN ('int4'::regtype, 'int8'::regtype)";
const PRESENT: &str = "pg_temp.cutwater_present";
const LACKING: &str = "pg_temp.cutwater_lacking";

/// The cut and the time under which changes are recorded.
#[derive(Clone)]
pub(super) struct Stamp {
    pub(super) cut: String,
    pub(super) time: String,
}

/// Which queries are to add up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    /// Those whose tables are given.
    Given,
    /// Also those that have no table any more.
    All,
}

/// Makes the table `name` add up to some tables, by query. It reads all of each.
///
/// A query that another subscription may record there is left alone, as nothing says whose its changes are.
/// An odd number of changes calls for a delete only if most are inserts, as the first insert may have been trimmed.
pub(super) fn catch_up(
    connection: &mut Connection,
    name: &str,
    subscription: &str,
    tables: &[(String, Rc<Table>)],
    scope: Scope,
    stamp: &Stamp,
) -> Result<()> {
    let columns = "query pg_catalog.text, \"row\" pg_catalog.jsonb";
    connection.execute(&format!(
        "CREATE TABLE {PRESENT} ({columns}); CREATE TABLE {LACKING} ({columns}, is_present boolean)"
    ))?;
    for (query, table) in tables {
        if connection.has_relation(&table.qualified)? && connection.has_rows(&table.qualified)? {
            let (row, rows) = (table.row_as_json(), table.select_all().sql);
            let sql = format!("INSERT INTO {PRESENT} SELECT $1, {row} FROM (SELECT DISTINCT * FROM ({rows}) t) t");
            connection.query(&sql, &[query])?;
        }
    }
    let (changes, sinks, listing) =
        (connection.qualified(name)?, connection.qualified(SINKS)?, connection.qualified(TABLES)?);
    let of_others = format!(
        "SELECT query FROM {listing} l WHERE NOT subscription {EQUALS} $1 AND NOT EXISTS (
            SELECT FROM {sinks} s WHERE s.subscription {EQUALS} l.subscription AND NOT s.changes {EQUALS} $2)"
    );
    // A table of the user's own may have nothing that gives its changes an order.
    let id = if connection.inspect(HAS_ID, &[&changes])?.is_empty() { "NULL::bigint" } else { "id" };
    let sql = format!(
        "INSERT INTO {LACKING} SELECT query, \"row\", pg_catalog.bool_or(is_present)
            FROM (SELECT query::pg_catalog.text, \"row\"::pg_catalog.jsonb, false,
                    CASE WHEN change::pg_catalog.text {EQUALS} 'insert' THEN 1 ELSE -1 END, {id} FROM {changes}
                WHERE NOT pg_catalog.starts_with(change::pg_catalog.text, 'gap')
                UNION ALL SELECT *, true, 0, NULL FROM {PRESENT}) r (query, \"row\", is_present, weight, id)
            WHERE ($3::pg_catalog.jsonb {EQUALS} 'null' OR $3 OPERATOR(pg_catalog.?) query) AND NOT query {EQUALS} ANY ({of_others})
            GROUP BY query, \"row\" HAVING (pg_catalog.count(*) OPERATOR(pg_catalog.%) 2) {EQUALS} 1
                AND (pg_catalog.bool_or(is_present) OR pg_catalog.sum(weight) OPERATOR(pg_catalog.>) 0)
                OR NOT pg_catalog.bool_or(is_present) {EQUALS} (
                    pg_catalog.max(id) {EQUALS} COALESCE(pg_catalog.max(id) FILTER (WHERE weight {EQUALS} 1), -1))"
    );
    let queries = (scope == Scope::Given).then(|| Vec::from_iter(tables.iter().map(|(query, _)| query)));
    connection.query(&sql, &[subscription, name, &serde_json::to_string(&queries)?])?;
    // As parameters, the values take the types of the table's columns, which may be the user's own.
    let append = format!(
        "INSERT INTO {changes} ({COLUMNS}) SELECT $1, $2, $3, $4, \"row\" FROM {LACKING}
            WHERE is_present {EQUALS} $5 AND query {EQUALS} $6"
    );
    let lists = connection.query(&format!("SELECT DISTINCT is_present, query FROM {LACKING} ORDER BY 1, 2"), &[])?;
    let mut departed = BTreeSet::from_iter(lists.iter().map(|list| list[1].clone()));
    tables.iter().for_each(|(query, _)| _ = departed.remove(query));
    Gaps::of_departed(departed.into_iter()).record(connection, name, stamp)?;
    for list in lists {
        let (is_present, query) = (&list[0], &list[1]);
        let sign = if is_present == "t" { Sign::Insert } else { Sign::Delete };
        connection.query(&append, &[&stamp.cut, &stamp.time, query, sign.name(), is_present, query])?;
    }
    connection.execute(&format!("DROP TABLE {PRESENT}, {LACKING}"))
}
