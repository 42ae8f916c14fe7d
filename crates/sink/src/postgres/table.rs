//! The table of one answer, and the statements that change it.
//!
//! A row is found by an index on a hash of its columns. One on the columns themselves would refuse rows of more than 2.7 kB.

use anyhow::{Result, ensure};
use cutwater_api::status::Column;
use cutwater_libpq::identifier;
use sha2::{Digest, Sha256};

use super::connection::{Connection, quoted};

/// Where a whole answer waits to be compared with a table that has rows, or many rows to be deleted.
pub(super) const STAGING: &str = "pg_temp.cutwater_answer";

#[derive(Clone)]
pub(super) struct Table {
    pub(super) name: String,
    /// The same for SQL, with its schema.
    pub(super) qualified: String,
    pub(super) columns: Vec<Column>,
}

fn sql_type(column: &Column) -> &'static str {
    if column.r#type == "number" { "bigint" } else { "text" }
}

impl Table {
    pub(super) fn new(connection: &Connection, name: String, columns: Vec<Column>) -> Result<Table> {
        columns.iter().try_for_each(|column| quoted(&column.name).map(drop))?;
        Ok(Table { qualified: connection.qualified(&name)?, name, columns })
    }

    /// Makes it, or checks that the one of its name has the answer's columns. It may have more.
    pub(super) fn prepare(&self, connection: &mut Connection) -> Result<()> {
        let Table { name, qualified, columns } = self;
        if !connection.has_relation(qualified)? {
            let definitions =
                self.each(", ", |_, column| format!("{} {} NOT NULL", identifier(&column.name), sql_type(column)));
            // Without that identity, a publication of all tables would have deletes refused.
            connection.execute(&format!(
                "CREATE TABLE {qualified} ({definitions}); ALTER TABLE {qualified} REPLICA IDENTITY FULL"
            ))?;
        }
        let sql = "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = $1::regclass";
        let found = connection.query(sql, &[qualified])?;
        for wanted @ [column, kind] in columns.iter().map(|column| [&column.name, sql_type(column)]) {
            ensure!(
                found.iter().any(|it| *it == wanted),
                "the table {name:?} has no column {column:?} of the type {kind}; alter or drop it, or give --table"
            );
        }
        let hash = self.hash(|_, column| identifier(&column.name));
        let index = format!("cutwater_{:.16x}", Sha256::digest(format!("{name} {hash}")));
        if !connection.has_relation(&connection.qualified(&index)?)? {
            connection.execute(&format!("CREATE INDEX {index} ON {qualified} (({hash}))"))?;
        }
        Ok(())
    }

    pub(super) fn has_rows(&self, connection: &mut Connection) -> Result<bool> {
        Ok(!connection.query(&format!("SELECT FROM {} LIMIT 1", self.qualified), &[])?.is_empty())
    }

    /// Into itself, or into [`STAGING`].
    pub(super) fn copy_into(&self, target: &str) -> String {
        format!("COPY {target} {} FROM STDIN", self.column_list())
    }

    pub(super) fn create_staging(&self) -> String {
        format!("CREATE TABLE {STAGING} AS SELECT {} FROM {} WITH NO DATA", self.names(), self.qualified)
    }

    /// Deletes the rows in its parameter, which is a JSON array of them, and counts those.
    pub(super) fn delete_listed(&self) -> String {
        self.delete("jsonb_array_elements($1::jsonb) l(r)", |index, column| {
            format!("(l.r->>{index})::{}", sql_type(column))
        })
    }

    /// The same for the rows of [`STAGING`].
    pub(super) fn delete_staged(&self) -> String {
        self.delete(&format!("{STAGING} s"), |_, column| format!("s.{}", identifier(&column.name)))
    }

    fn delete(&self, rows: &str, value: impl Fn(usize, &Column) -> String + Copy) -> String {
        let (own, other) = (self.hash(|_, column| format!("t.{}", identifier(&column.name))), self.hash(value));
        let delete =
            format!("DELETE FROM {} t USING {rows} WHERE {own} = {other} AND {}", self.qualified, self.equals(value));
        format!("WITH deleted AS ({delete} RETURNING 1) SELECT count(*) FROM deleted")
    }

    /// The statements that make it equal to [`STAGING`]: a `DELETE` and an `INSERT`.
    pub(super) fn reconcile(&self) -> [String; 2] {
        let (table, equal) = (&self.qualified, self.equals(|_, column| format!("s.{}", identifier(&column.name))));
        [
            format!("DELETE FROM {table} t WHERE NOT EXISTS (SELECT FROM {STAGING} s WHERE {equal})"),
            format!(
                "INSERT INTO {table} {} SELECT * FROM {STAGING} s WHERE NOT EXISTS (SELECT FROM {table} t WHERE {equal})",
                self.column_list()
            ),
        ]
    }

    /// The `RETURNING` that gives each changed row as a JSON object.
    pub(super) fn returning(&self) -> String {
        format!("RETURNING (SELECT to_jsonb(answer.*) FROM (SELECT {}) answer)", self.names())
    }

    fn names(&self) -> String {
        self.each(", ", |_, column| identifier(&column.name))
    }

    fn column_list(&self) -> String {
        if self.columns.is_empty() { String::new() } else { format!("({})", self.names()) }
    }

    /// That the row `t` has these values.
    fn equals(&self, value: impl Fn(usize, &Column) -> String) -> String {
        self.each("", |index, column| format!("t.{} = {} AND ", identifier(&column.name), value(index, column)))
            + "true"
    }

    fn hash(&self, value: impl Fn(usize, &Column) -> String) -> String {
        let function = |column| if sql_type(column) == "text" { "hashtextextended" } else { "hashint8extended" };
        self.each("", |index, column| format!("{}({}, {index}) # ", function(column), value(index, column))) + "0"
    }

    fn each<'a>(&'a self, separator: &str, text: impl Fn(usize, &'a Column) -> String) -> String {
        Vec::from_iter(self.columns.iter().enumerate().map(|(index, column)| text(index, column))).join(separator)
    }
}
