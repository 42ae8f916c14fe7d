//! The one reader of users' files of rows, for `write`, `eval` and `test`.
//!
//! A file as people save it gives the same rows as a clean one, or an error that names the line and the cause. Where
//! two readings are possible, the reader refuses or warns, and says which option settles it.
//!
//! `lines` turns bytes into lines, `record` splits those into fields, `header` decides which field is which column,
//! and `reader` gives the rows.

mod header;
mod lines;
mod reader;
mod record;
#[cfg(test)]
mod tests;

use std::io;

use cutwater_rows::{Type, Value};
pub use lines::{NOT_TEXT, decoded};
pub use reader::{RowReader, Values};

/// How Soufflé writes the one row of a relation without columns.
pub const EMPTY_ROW: &str = "()";

/// What no symbol in a file of facts can have.
pub const NOT_IN_FACTS: [char; 5] = ['\t', '\n', '\r', '\0', '\x1a'];

/// A column of the relation that a file is read for.
#[derive(Clone, Copy, Debug)]
pub struct Column<'a> {
    /// What a header calls it.
    pub name: &'a str,
    /// What it holds.
    pub kind: Type,
    /// Its value in a file that lacks it. Only last columns have one.
    pub default: Option<Value<'a>>,
}

/// How the fields of a file are written.
#[derive(Clone, Copy, Debug)]
pub enum Syntax<'a> {
    /// RFC 4180, but spaces around a value count only within quotes.
    Csv(Delimiter),
    /// Soufflé's, with this text between fields. There are no quotes, and every character counts.
    Facts(&'a str),
}

/// The byte between the fields of CSV.
#[derive(Clone, Copy, Debug)]
pub enum Delimiter {
    /// The user has named it.
    Given(u8),
    /// This one, unless the first line shows another.
    Usually(u8),
}

/// What a file's first line is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header {
    /// In CSV, a header if it names every column, and a row if it names none. In facts, a row.
    Unknown,
    /// A header. If it lacks some column's name, the columns are in the relation's order.
    Present,
    /// A header whose names do not count, as with Soufflé's `headers=true`.
    Ignored,
    /// A row.
    Absent,
}

/// Why a row was not read.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file could not be read.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A line is wrong. The lines after it can still be read.
    #[error(transparent)]
    Line(#[from] Remark),
}

/// An error or a warning about a line.
#[derive(Clone, Debug, thiserror::Error)]
#[error("line {line}: {message}")]
pub struct Remark {
    /// Counted from 1.
    pub line: u64,
    /// That line.
    pub text: String,
    /// The byte of it at which the fault begins.
    pub at: usize,
    /// What is wrong, and what to do.
    pub message: String,
}
