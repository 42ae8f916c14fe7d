//! One event's transaction. Its rows are [staged](super::staging), and then written with one statement for each query and sign.
//!
//! Deletes go first, so a unique index holds throughout if it holds for each answer. Each statement also says whether it has
//! written just the rows that it was given, which a trigger can prevent. What else triggers do is [audited](super::audit).
//!
//! A whole answer, as of a snapshot, is compared with what its table has. So triggers see only the difference.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use anyhow::{Context, Result, ensure};
use cutwater_client::event::Sign;
use cutwater_client::{Error, ErrorCode, Event, EventKind, Row};

use super::{
    Database, SINKS, Session, TABLES,
    audit::{Audit, Suspects},
    changes::{self, Scope, Stamp},
    connection::{Connection, EQUALS},
    gaps::Gaps,
    names,
    plan::{Join, Statement},
    staging::{List, Staging},
    table::{Checksum, Table},
};
use crate::Setback;

pub(super) struct Transaction<'a> {
    database: &'a Database<'a>,
    connection: Connection,
    /// By query, as they are after the event.
    tables: BTreeMap<String, Rc<Table>>,
    /// The queries that the event adds, and those that it removes. A snapshot does both to all.
    added: Vec<(String, Rc<Table>)>,
    removed: Vec<(String, Rc<Table>)>,
    stamp: Stamp,
    /// Whether the table of changes is known to have those of the earlier events.
    is_recorded: bool,
    gaps: Gaps,
    staging: Staging,
    suspects: &'a RefCell<Suspects>,
    /// It begins before the first statement that may run a trigger.
    audit: Option<Audit>,
}

impl<'a> Transaction<'a> {
    pub(super) fn begin(
        database: &'a Database,
        mut connection: Connection,
        mut tables: BTreeMap<String, Rc<Table>>,
        event: Event,
    ) -> Result<Self> {
        let queries = |tables: &BTreeMap<String, _>| -> BTreeSet<String> {
            if database.layout.changes.is_some() { tables.keys().cloned().collect() } else { BTreeSet::new() }
        };
        let before = queries(&tables);
        let (added, removed) = match event.kind {
            EventKind::Snapshot => (&event.queries, Vec::from_iter(std::mem::take(&mut tables))),
            _ => (&event.added, event.removed.iter().filter_map(|query| tables.remove_entry(query)).collect()),
        };
        // Several statements take no parameter, so the table is named by its type.
        let has_cursor_triggers = connection.exists(&format!(
            "BEGIN; SET CONSTRAINTS ALL DEFERRED; SELECT FROM pg_catalog.pg_trigger WHERE tgrelid {EQUALS} (
                SELECT typrelid FROM pg_catalog.pg_type
                WHERE oid {EQUALS} pg_catalog.pg_typeof((SELECT whole_row FROM {} whole_row LIMIT 0))::pg_catalog.oid)",
            connection.qualified(SINKS)?
        ))?;
        let suspects = &database.suspects[usize::from(event.kind == EventKind::Progress)];
        let audit = match has_cursor_triggers {
            true => Audit::begin(&mut connection, &Vec::from_iter(tables.values()), &suspects.borrow())?,
            false => None,
        };
        let (is_recorded, earlier) = database.move_cursor(&mut connection, &event)?;
        // The tables that a snapshot replaces may have been tampered with.
        let is_recorded = is_recorded && event.kind != EventKind::Snapshot;
        let stamp = Stamp { cut: event.cut_info.cut.to_string(), time: event.cut_info.time.clone() };
        let with_table = |query: &String| Ok((query.clone(), table_for(database, &connection, query, &event)?.into()));
        let added = added.iter().map(with_table).collect::<Result<Vec<_>>>()?;
        tables.extend(added.clone());
        let (gaps, staging) = (Gaps::of(&event, earlier, &before, &queries(&tables)), Staging::default());
        Ok(Transaction {
            database,
            connection,
            tables,
            added,
            removed,
            stamp,
            is_recorded,
            gaps,
            staging,
            suspects,
            audit,
        })
    }

    pub(super) fn begin_list(&mut self, query: &str, sign: Sign) -> Result<()> {
        let table = self.tables.get(query);
        let table = table.ok_or_else(|| Setback::Diverged(format!("{TABLES} lacks the query `{query}`")))?;
        self.staging.begin_list(&mut self.connection, query, sign, table.clone())
    }

    pub(super) fn push(&mut self, row: Row) -> Result<()> {
        self.staging.push(&mut self.connection, row)
    }

    pub(super) fn commit(mut self) -> Result<Session> {
        let lists = self.staging.take_lists(&mut self.connection)?;
        if !(lists.is_empty()
            && self.added.is_empty()
            && self.removed.is_empty()
            && self.gaps.is_empty()
            && self.is_recorded)
        {
            self.write(lists)?;
        } else if let Some(audit) = self.audit.take() {
            audit.end(&mut self.connection, &mut self.suspects.borrow_mut())?;
        }
        self.staging.close(&mut self.connection)?;
        self.connection.execute("COMMIT")?;
        Ok(Session { connection: self.connection, tables: Some(self.tables) })
    }

    fn write(&mut self, mut lists: BTreeMap<(Sign, String), List>) -> Result<()> {
        let mut answers = BTreeMap::new();
        for (query, table) in &self.added {
            let answer = lists.remove(&(Sign::Insert, query.clone())).unwrap_or_else(|| List::empty(table));
            answers.insert(query.clone(), answer);
        }
        for ((sign, query), rows) in &lists {
            let table = &self.tables[query];
            if *sign == Sign::Delete && (rows.is_long() || !table.is_indexed.get()) {
                table.ensure_index(&mut self.connection)?;
            }
        }
        let staying = self.tables.iter().filter(|(query, _)| !answers.contains_key(*query));
        let staying = Vec::from_iter(staying.map(|(query, table)| (query.clone(), table.clone())));
        let audited = Vec::from_iter(staying.iter().map(|(_, table)| table));
        let suspects = &mut *self.suspects.borrow_mut();
        let mut audit = match self.audit.take() {
            None => Audit::begin(&mut self.connection, &audited, suspects)?,
            begun => begun,
        };

        if let Some(name) = &self.database.layout.changes {
            self.gaps.record(&mut self.connection, name, &self.stamp)?;
        }
        self.catch_up(&staying)?;
        let predecessors = self.change_queries()?;
        // A query may leave one table for another, so all these deletes are recorded before any insert.
        for (new, old) in &predecessors {
            self.record_replacement(old, new, Sign::Delete)?;
        }
        for (new, old) in &predecessors {
            self.replace_answer(old, new, &answers[new])?;
            self.record_replacement(old, new, Sign::Insert)?;
        }
        let fresh = answers.iter().filter(|(query, rows)| !predecessors.contains_key(*query) && !rows.is_empty());
        let diffs = lists.iter().map(|((sign, query), rows)| (*sign, query, rows));
        for (sign, query, rows) in diffs.chain(fresh.map(|(query, rows)| (Sign::Insert, query, rows))) {
            let written = self.write_list(query, sign, rows)?;
            audit.iter_mut().for_each(|audit| audit.note(&self.tables[query], sign, written));
        }

        let Some(audit) = audit else { return Ok(()) };
        audit.end(&mut self.connection, suspects)?;
        for (query, answer) in &answers {
            let table = &self.tables[query].clone();
            ensure!(self.equals(table, answer)?, table.blame_trigger());
        }
        Ok(())
    }

    /// Makes the table of changes add up to the tables as they are before the event, where that is in doubt.
    fn catch_up(&mut self, staying: &[(String, Rc<Table>)]) -> Result<()> {
        let Some(name) = &self.database.layout.changes else { return Ok(()) };
        let (tables, scope) = match self.is_recorded {
            false => (&[staying, &self.removed].concat(), Scope::All),
            true if self.removed.is_empty() => return Ok(()),
            true => (&self.removed, Scope::Given),
        };
        changes::catch_up(&mut self.connection, name, self.database.subscription, tables, scope, &self.stamp)
    }

    /// If one query takes another's table, records all its rows: as deletes of `old`, or as inserts of `new`.
    fn record_replacement(&mut self, old: &str, new: &str, sign: Sign) -> Result<()> {
        if old != new && self.database.layout.changes.is_some() {
            let (table, query) = (&self.tables[new].clone(), if sign == Sign::Delete { old } else { new });
            self.run(table, None, &table.select_all(), Some((query, sign)))?;
        }
        Ok(())
    }

    /// An added query begins with an empty table, unless it takes over the table and the columns of a removed one. Gives that one, by the added.
    fn change_queries(&mut self) -> Result<BTreeMap<String, String>> {
        let (added, removed) = (std::mem::take(&mut self.added), std::mem::take(&mut self.removed));
        let listing = self.connection.qualified(TABLES)?;
        let mut filled = BTreeMap::new();
        for (query, old) in &removed {
            self.connection.query(&format!("DELETE FROM {listing} WHERE name {EQUALS} $1"), &[&old.name])?;
            if self.connection.has_relation(&old.qualified)? && self.connection.has_rows(&old.qualified)? {
                filled.insert(&old.name, (query, old));
            }
        }
        let mut predecessors = BTreeMap::new();
        for (query, table) in &added {
            self.claim(query, table)?;
            match filled.get(&table.name) {
                Some(&(predecessor, old)) if old.columns == table.columns => {
                    predecessors.insert(query.clone(), predecessor.clone());
                    filled.remove(&table.name);
                }
                Some(_) => {}
                None => ensure!(
                    !self.connection.has_rows(&table.qualified)?,
                    "the table {:?} has rows that this sink did not write; empty it, or give --table {query}=ANOTHER",
                    table.name
                ),
            }
        }
        for (query, old) in filled.into_values() {
            self.run(old, None, &old.delete_all(), Some((query, Sign::Delete)))?;
        }
        Ok(predecessors)
    }

    /// Lists a table as a query's, and makes it ready.
    fn claim(&mut self, query: &str, table: &Table) -> Result<()> {
        let (name, listing) = (&table.name, self.connection.qualified(TABLES)?);
        let sql = format!("INSERT INTO {listing} VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING RETURNING 1");
        let values = [name, self.database.subscription, query, &serde_json::to_string(&table.columns)?];
        let is_taken = [SINKS, TABLES].contains(&&**name)
            || self.database.layout.changes.as_ref() == Some(name)
            || self.connection.query(&sql, &values)?.is_empty();
        ensure!(!is_taken, "a sink uses the table {name:?} for something else; give --table {query}=ANOTHER");
        table.prepare(&mut self.connection)
    }

    /// Makes a table that has the answer of `old` equal to that of `new`. The table of changes is by query, so it gets the
    /// difference only if those are one.
    fn replace_answer(&mut self, old: &str, new: &str, answer: &List) -> Result<()> {
        let (table, query) = (&self.tables[new].clone(), (old == new).then_some(new));
        self.run(table, Some(answer), &table.delete_others(), query.zip(Some(Sign::Delete)))?;
        self.run(table, Some(answer), &table.insert_missing(), query.zip(Some(Sign::Insert)))?;
        if !self.equals(table, answer)? {
            self.run(table, None, &table.delete_repeats(), None)?;
            ensure!(self.equals(table, answer)?, table.blame_trigger());
        }
        Ok(())
    }

    fn equals(&mut self, table: &Table, answer: &List) -> Result<bool> {
        Ok(self.run(table, Some(answer), &table.select_all(), None)?.is_some())
    }

    /// Inserts or deletes rows of a query, and records that.
    fn write_list(&mut self, query: &str, sign: Sign, rows: &List) -> Result<Checksum> {
        let table = &self.tables[query].clone();
        let statement = table.write_given(sign, rows.parameter.is_none());
        self.run(table, Some(rows), &statement, Some((query, sign)))?.ok_or_else(|| match sign {
            Sign::Delete => Setback::Diverged(format!("something else has changed the table {:?}", table.name)).into(),
            Sign::Insert => anyhow::Error::msg(table.blame_trigger()),
        })
    }

    /// Runs one of a table's statements, and records its rows in the table of changes. Gives their checksum if they are the given ones.
    fn run(
        &mut self,
        table: &Table,
        given: Option<&List>,
        statement: &Statement,
        record: Option<(&str, Sign)>,
    ) -> Result<Option<Checksum>> {
        let nothing = List::empty(table);
        let given @ List { select, parameter } = given.unwrap_or(&nothing);
        if parameter.is_some() && given.is_long() {
            self.lock(table)?;
        }
        let mut parameters = Vec::from_iter(parameter.as_deref());
        let mut sql = format!("WITH given AS NOT MATERIALIZED ({select}), changed AS ({})", statement.sql);
        if let Some((name, (query, sign))) = self.database.layout.changes.as_ref().zip(record) {
            let (name, columns, row) = (self.connection.qualified(name)?, changes::COLUMNS, table.row_as_json());
            let values = Vec::from_iter((1..=4).map(|number| format!("${}", parameters.len() + number))).join(", ");
            // A table that was tampered with may have had a row twice.
            let rows = if sign == Sign::Delete { "(SELECT DISTINCT * FROM changed) changed" } else { "changed" };
            sql += &format!(", recorded AS (INSERT INTO {name} ({columns}) SELECT {values}, {row} FROM {rows})");
            parameters.extend([&self.stamp.cut, &self.stamp.time, query, sign.name()]);
        }
        // Nothing runs `changed` before it is read, which `CASE` puts after the condition.
        let (first, changed) = (statement.join.map_or("true".into(), Join::undo), table.checksum_of("changed"));
        sql += &format!(" SELECT {}, CASE WHEN {first} THEN {changed} END", table.checksum_of("given"));
        if let Some(join) = statement.join {
            self.connection.execute(&join.force())?;
        }
        let checksums = self.connection.query(&sql, &parameters)?.concat();
        (checksums[0] == checksums[1]).then(|| checksums[0].parse()).transpose()
    }

    /// Takes a statement's locks ahead of it. Postgres would wait for them before it reads the parameters, and a connection
    /// that is not read from times out.
    fn lock(&mut self, table: &Table) -> Result<()> {
        let names = [&table.name].into_iter().chain(&self.database.layout.changes);
        let names = names.map(|name| self.connection.qualified(name)).collect::<Result<Vec<_>>>()?;
        self.connection.execute(&format!("LOCK {} IN ROW EXCLUSIVE MODE", names.join(", ")))
    }
}

fn table_for(database: &Database, connection: &Connection, query: &str, event: &Event) -> Result<Table> {
    let mut columns = match database.client.columns(database.subscription, query, &event.cursor) {
        // It or its cut has been forgotten meanwhile, so the next stream will have another event.
        Err(Error::Refused(why)) if matches!(why.code, ErrorCode::UnknownQuery | ErrorCode::CursorGone) => {
            Err(Setback::Unreachable(why.detail))?
        }
        columns => columns?,
    };
    columns.iter_mut().for_each(|column| column.name = names::of_column(&column.name));
    Table::new(connection, database.layout.table_of(query), columns)
        .with_context(|| format!("--table {query} will not do"))
}
