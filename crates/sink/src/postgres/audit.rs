//! Notices a trigger that changes any row of an answer, without reading the tables for each event.
//!
//! Postgres counts the rows that a transaction writes to each table. If that is what the sink wrote, nothing else has written.
//! Otherwise a trigger may have set only columns of the user's, so such a table is summed up before and after each event.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use anyhow::{Result, ensure};
use cutwater_client::event::Sign;

use super::{
    connection::{Connection, EQUALS},
    table::{Checksum, Table},
};
use crate::Setback;

/// What one event has done to some tables.
pub(super) struct Audit {
    /// By the tables' names.
    entries: BTreeMap<String, Entry>,
    /// Whether Postgres counts writes. If not, all the tables are summed up.
    is_counted: bool,
}

/// The names of the tables that are to be summed up.
#[derive(Default)]
pub(super) struct Suspects {
    /// For each event, as a trigger writes to them.
    written: BTreeSet<String>,
    /// Until an event passes. They got a new file, which `CLUSTER` or `VACUUM FULL` in another session explains as well.
    rewritten: BTreeSet<String>,
}

struct Entry {
    table: Rc<Table>,
    /// What Postgres should say of it.
    activity: Activity,
    /// What its rows should sum up to, if it is summed up.
    checksum: Option<Checksum>,
}

#[derive(PartialEq)]
struct Activity {
    /// The rows inserted, updated and deleted, since some time before the transaction.
    writes: i64,
    /// These change with a `TRUNCATE`.
    files: String,
}

impl Audit {
    /// Gives none if the database has no triggers.
    pub(super) fn begin(
        connection: &mut Connection,
        tables: &[&Rc<Table>],
        suspects: &Suspects,
    ) -> Result<Option<Audit>> {
        let sql = "SELECT pg_catalog.current_setting('track_counts') FROM pg_catalog.pg_trigger WHERE NOT tgisinternal LIMIT 1";
        let Some(setting) = connection.query(sql, &[])?.pop() else { return Ok(None) };
        let is_counted = setting[0] == "on";
        let mut entries = BTreeMap::new();
        for (&table, activity) in tables.iter().zip(activities(connection, tables)?) {
            let is_suspect = suspects.written.contains(&table.name) || suspects.rewritten.contains(&table.name);
            let checksum = (is_suspect || !is_counted).then(|| table.checksum(connection)).transpose()?;
            entries.insert(table.name.clone(), Entry { table: table.clone(), activity, checksum });
        }
        Ok(Some(Audit { entries, is_counted }))
    }

    /// The sink has written these rows.
    pub(super) fn note(&mut self, table: &Table, sign: Sign, rows: Checksum) {
        if let Some(Entry { activity, checksum, .. }) = self.entries.get_mut(&table.name) {
            activity.writes += rows.count;
            *checksum = checksum.map(|checksum| checksum.after(sign, rows));
        }
    }

    /// Runs the deferred triggers, and checks the tables. If it finds more that triggers write to, the event must be tried again.
    pub(super) fn end(self, connection: &mut Connection, suspects: &mut Suspects) -> Result<()> {
        connection.execute("SET CONSTRAINTS ALL IMMEDIATE")?;
        let found = activities(connection, &Vec::from_iter(self.entries.values().map(|entry| &entry.table)))?;
        let mut unchecked = Vec::new();
        for (Entry { table, activity, checksum }, found) in self.entries.values().zip(found) {
            if self.is_counted && *activity == found {
                continue;
            }
            if let Some(expected) = checksum {
                ensure!(table.checksum(connection)? == *expected, table.blame_trigger());
                continue;
            }
            let name = &table.name;
            if activity.writes == found.writes {
                suspects.rewritten.insert(name.clone());
                unchecked.push(format!("the table {name:?} was rewritten, so this diff will read all of it"));
            } else {
                suspects.written.insert(name.clone());
                unchecked.push(format!("a trigger may write to the table {name:?}, so each diff will read all of it"));
            }
        }
        ensure!(unchecked.is_empty(), Setback::Again(unchecked.join("; ")));
        suspects.rewritten.clear();
        Ok(())
    }
}

/// That of each table, with its partitions.
fn activities(connection: &mut Connection, tables: &[&Rc<Table>]) -> Result<Vec<Activity>> {
    let writes = ["inserted", "updated", "deleted"].map(|how| format!("pg_catalog.pg_stat_get_xact_tuples_{how}(id)"));
    let sql = format!(
        "SELECT a.* FROM pg_catalog.jsonb_array_elements_text($1) WITH ORDINALITY t (name, n), LATERAL (
            WITH RECURSIVE parts (id) AS (SELECT pg_catalog.to_regclass(name)::pg_catalog.oid
                UNION ALL SELECT inhrelid FROM pg_catalog.pg_inherits, parts WHERE inhparent {EQUALS} id)
            SELECT COALESCE(pg_catalog.sum({}), 0), pg_catalog.array_agg(pg_catalog.pg_relation_filenode(id) ORDER BY id)
            FROM parts) a ORDER BY n",
        writes.join(" OPERATOR(pg_catalog.+) ")
    );
    let names = serde_json::to_string(&Vec::from_iter(tables.iter().map(|table| &table.qualified)))?;
    let rows = connection.query(&sql, &[&names])?;
    rows.iter().map(|row| Ok(Activity { writes: row[0].parse()?, files: row[1].clone() })).collect()
}
