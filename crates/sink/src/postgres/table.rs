//! The table of one answer, and the statements that change it.
//!
//! A row is found by an index on a hash of its columns. One on the columns themselves would refuse rows of more than 2.7 kB.
//!
//! The statements take their rows from a relation `given`, which has the answer's columns. They run under the role's search
//! path, so they name the schema of each function, operator and type.

use std::{cell::Cell, str::FromStr};

use anyhow::{Context, Result};
use cutwater_api::status::Column;
use cutwater_client::event::Sign;
use cutwater_libpq::identifier;
use sha2::{Digest, Sha256};

use super::{
    connection::{Connection, EQUALS},
    fitness,
    plan::{Join, Statement},
};

const HAS_INDEX: &str = "SELECT FROM pg_index JOIN pg_class ON oid = indexrelid
    WHERE indrelid = $1::regclass AND indisvalid AND starts_with(relname, $2)";
pub(super) struct Table {
    pub(super) name: String,
    /// The same for SQL, with its schema.
    pub(super) qualified: String,
    pub(super) columns: Vec<Column>,
    /// Whether this session has seen its index.
    pub(super) is_indexed: Cell<bool>,
}

/// Tells whether two relations have the same rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Checksum {
    pub(super) count: i64,
    /// Of the rows' hashes.
    sum: i128,
}

impl Checksum {
    /// What it is once some rows are inserted or deleted.
    pub(super) fn after(self, sign: Sign, rows: Checksum) -> Checksum {
        match sign {
            Sign::Insert => Checksum { count: self.count + rows.count, sum: self.sum + rows.sum },
            Sign::Delete => Checksum { count: self.count - rows.count, sum: self.sum - rows.sum },
        }
    }
}

impl FromStr for Checksum {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Checksum> {
        let (count, sum) = text.trim_matches(['(', ')']).split_once(',').context("Postgres gave no checksum")?;
        Ok(Checksum { count: count.parse()?, sum: sum.parse()? })
    }
}

/// `bigint` is a keyword, which no schema can redefine.
pub(super) fn sql_type(column: &Column) -> &'static str {
    if column.r#type == "number" { "bigint" } else { "pg_catalog.text" }
}

fn hash_function(column: &Column) -> &'static str {
    if column.r#type == "number" { "hashint8extended" } else { "hashtextextended" }
}

impl Table {
    pub(super) fn new(connection: &Connection, name: String, columns: Vec<Column>) -> Result<Table> {
        Ok(Table { qualified: connection.qualified(&name)?, name, columns, is_indexed: Cell::new(false) })
    }

    /// Makes it, or checks the one of its name.
    pub(super) fn prepare(&self, connection: &mut Connection) -> Result<()> {
        let qualified = &self.qualified;
        if connection.has_relation(qualified)? {
            fitness::check(connection, self)?;
        } else {
            // Without that identity, a publication of all tables would have deletes refused.
            connection
                .execute(&format!("{}; ALTER TABLE {qualified} REPLICA IDENTITY FULL", self.create(qualified)))?;
        }
        self.ensure_index(connection)
    }

    /// Makes its index, unless it has that.
    pub(super) fn ensure_index(&self, connection: &mut Connection) -> Result<()> {
        let Table { name, qualified, .. } = self;
        // Databases have indexes of this name, so it may not be computed otherwise.
        let hashed = self.each("", |index, it| format!("{}({}, {index}) # ", hash_function(it), identifier(&it.name)));
        let stem = format!("cutwater_{:.16x}", Sha256::digest(format!("{name} {hashed}0")));
        if connection.inspect(HAS_INDEX, &[qualified, &stem])?.is_empty() {
            // A table that was renamed keeps its index's name.
            let (mut index, mut taken) = (stem.clone(), 0);
            while connection.has_relation(&connection.qualified(&index)?)? {
                taken += 1;
                index = format!("{stem}_{taken}");
            }
            connection.execute(&format!("CREATE INDEX {index} ON {qualified} ({})", self.hash("")))?;
        }
        self.is_indexed.set(true);
        Ok(())
    }

    /// That of all its rows.
    pub(super) fn checksum(&self, connection: &mut Connection) -> Result<Checksum> {
        connection.query(&format!("SELECT {}", self.checksum_of(&self.qualified)), &[])?[0][0].parse()
    }

    pub(super) fn blame_trigger(&self) -> String {
        format!("a trigger keeps the table {:?} from equalling the answer", self.name)
    }

    /// Makes a table with its columns.
    pub(super) fn create(&self, qualified: &str) -> String {
        let definitions = self.each(", ", |_, it| format!("{} {} NOT NULL", identifier(&it.name), sql_type(it)));
        format!("CREATE TABLE {qualified} ({definitions})")
    }

    /// Selects the rows in the first parameter, which is a JSON array of them.
    pub(super) fn select_listed(&self) -> String {
        let value =
            |index, it| format!("(l.r OPERATOR(pg_catalog.->>) {index})::{} AS {}", sql_type(it), identifier(&it.name));
        format!("SELECT {} FROM pg_catalog.jsonb_array_elements($1) l(r)", self.each(", ", value))
    }

    pub(super) fn select_all(&self) -> Statement {
        Statement { sql: format!("SELECT {} FROM {} t", self.outcome(), self.qualified), join: None }
    }

    pub(super) fn delete_all(&self) -> Statement {
        self.delete("", None)
    }

    /// Inserts or deletes the given rows. Many are taken in the order of the index, and so come to each of its pages once.
    pub(super) fn write_given(&self, sign: Sign, are_many: bool) -> Statement {
        let order = if are_many { format!("ORDER BY {}", self.hash("given.")) } else { String::new() };
        if sign == Sign::Insert { self.insert(&order, None) } else { self.delete_given(&order) }
    }

    /// Only a look-up in the index on the hash can serve this. `IS TRUE` hides the columns from the user's indexes. With a plain
    /// `=` of the hashes, the planner could also scan a whole index, and read all of `given` for each row.
    fn delete_given(&self, order: &str) -> Statement {
        let (own, other, equal) = (self.hash("t."), self.hash("given."), self.equals_given());
        let [from, to] =
            [">=", "<="].map(|operator| format!("({own}, 0) OPERATOR(pg_catalog.{operator}) ({other}, 0)"));
        let clauses = format!("USING (SELECT * FROM given {order}) given WHERE {from} AND {to} AND ({equal}) IS TRUE");
        self.delete(&clauses, Some(Join::Index))
    }

    pub(super) fn delete_others(&self) -> Statement {
        self.delete(&format!("WHERE NOT EXISTS (SELECT FROM given WHERE {})", self.equals_given()), Some(Join::Hash))
    }

    /// Leaves one of each row that it has several times.
    pub(super) fn delete_repeats(&self) -> Statement {
        let (table, outcome) = (&self.qualified, self.outcome());
        let clauses = format!(
            "USING (SELECT tableoid, ctid, pg_catalog.row_number() OVER (PARTITION BY {outcome}) n FROM {table} t) r
                WHERE t.tableoid {EQUALS} r.tableoid AND t.ctid {EQUALS} r.ctid AND r.n OPERATOR(pg_catalog.>) 1"
        );
        self.delete(&clauses, Some(Join::Hash))
    }

    /// Inserts the given rows that it lacks.
    pub(super) fn insert_missing(&self) -> Statement {
        let (table, equal) = (&self.qualified, self.equals_given());
        self.insert(&format!("WHERE NOT EXISTS (SELECT FROM {table} t WHERE {equal})"), Some(Join::Hash))
    }

    fn delete(&self, clauses: &str, join: Option<Join>) -> Statement {
        Statement { sql: format!("DELETE FROM {} t {clauses} RETURNING {}", self.qualified, self.outcome()), join }
    }

    fn insert(&self, clauses: &str, join: Option<Join>) -> Statement {
        let columns = if self.columns.is_empty() { String::new() } else { format!("({})", self.names()) };
        let (table, outcome) = (&self.qualified, self.outcome());
        let sql = format!(
            "INSERT INTO {table} AS t {columns} OVERRIDING SYSTEM VALUE SELECT * FROM given {clauses} RETURNING {outcome}"
        );
        Statement { sql, join }
    }

    /// A row with its columns, as a JSON object.
    pub(super) fn row_as_json(&self) -> String {
        format!("(SELECT pg_catalog.to_jsonb(answer.*) FROM (SELECT {}) answer)", self.names())
    }

    /// The [`Checksum`] of a relation with its columns.
    pub(super) fn checksum_of(&self, relation: &str) -> String {
        format!("(SELECT ROW(pg_catalog.count(*), COALESCE(pg_catalog.sum({}), 0)) FROM {relation})", self.hash(""))
    }

    /// What a statement gives of each row `t`. An answer may have no columns, but a `RETURNING` must.
    fn outcome(&self) -> String {
        self.each("", |_, column| format!("t.{}, ", identifier(&column.name))) + "1"
    }

    fn names(&self) -> String {
        self.each(", ", |_, column| identifier(&column.name))
    }

    fn equals_given(&self) -> String {
        self.each("", |_, column| format!("t.{0} {EQUALS} given.{0} AND ", identifier(&column.name))) + "true"
    }

    fn hash(&self, prefix: &str) -> String {
        let term = |index, it| {
            let (function, name) = (hash_function(it), identifier(&it.name));
            format!("pg_catalog.{function}({prefix}{name}, {index}) OPERATOR(pg_catalog.#) ")
        };
        format!("({}0)", self.each("", term))
    }

    fn each<'a>(&'a self, separator: &str, text: impl Fn(usize, &'a Column) -> String) -> String {
        Vec::from_iter(self.columns.iter().enumerate().map(|(index, column)| text(index, column))).join(separator)
    }
}
