//! Soufflé's files of rows.
//!
//! A file has a row on each line and a tab between columns. The one row of a relation without columns is `()`.

use std::{
    fs, io,
    io::{BufWriter, Read, Write},
    path::Path,
};

use anyhow::{Context, Result};
use cutwater_datalog::{Diagnostic, Diagnostics, File, transfer::Transfer};
use cutwater_files::{EMPTY_ROW, Header, NOT_TEXT, Remark, RowReader, Syntax, decoded};
use cutwater_plan::{Column, Relation, json};
use cutwater_rows::{Arity, Changes, ChangesBuilder, Row, Sign, Value};

/// How many bad lines of one file are shown.
const MAX_BAD_LINES: usize = 10;

/// What the parameters of `.input` and `.output` may change.
#[derive(Clone, Copy)]
pub struct Format<'a> {
    delimiter: &'a str,
    headers: bool,
}

impl<'a> Format<'a> {
    pub const PLAIN: Format<'a> = Format { delimiter: "\t", headers: false };

    pub fn of(transfer: &'a Transfer) -> Format<'a> {
        Format { delimiter: &transfer.delimiter, headers: transfer.headers }
    }
}

/// As in `link(from: symbol, cost: number)`.
pub fn declaration(name: &str, columns: &[Column]) -> String {
    format!("{name}({})", Vec::from_iter(columns.iter().map(|it| format!("{}: {}", it.name, it.kind))).join(", "))
}

/// A file of text.
pub fn read(path: &Path) -> Result<File> {
    let mut bytes = Vec::new();
    let outcome = decoded(open(path)?).read_to_end(&mut bytes);
    let file = File::new(path.display().to_string(), String::from_utf8(bytes)?);
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            let at = file.text.len();
            Err(Diagnostics::from(Diagnostic::new(&file, at..at, NOT_TEXT)).into())
        }
        outcome => outcome.map(|_| file).with_context(|| format!("cannot read {}", path.display())),
    }
}

pub fn open(path: &Path) -> Result<fs::File> {
    fs::File::open(path).with_context(|| format!("cannot read {}", path.display()))
}

/// The rows of a file of facts. Its bad lines are added to `errors`.
pub fn read_rows(
    (name, file): (&Path, impl Read),
    (relation, arity): (&Relation, &Arity),
    format: Format,
    errors: &mut Vec<Diagnostic>,
) -> Result<Changes> {
    let columns = relation.columns.iter().zip(0..);
    let columns = Vec::from_iter(columns.map(|(it, at)| cutwater_files::Column {
        name: &it.name,
        kind: it.kind,
        default: arity.default_of(at),
    }));
    let header = if format.headers { Header::Ignored } else { Header::Unknown };
    let mut reader = RowReader::new(file, &columns, Syntax::Facts(format.delimiter), header);
    let (mut rows, most_errors) = (ChangesBuilder::default(), errors.len() + MAX_BAD_LINES);
    while errors.len() < most_errors {
        let pushed = reader.next_row().map(|row| row.map(|values| push_row(&mut rows, &values, relation)));
        match pushed {
            Ok(Some(Ok(()))) => {}
            Ok(Some(Err(message))) => {
                let mut error = Diagnostic::new(&File::new(name.display().to_string(), ""), 0..0, message);
                error.line = reader.line() as usize;
                errors.push(error);
            }
            Ok(None) => break,
            Err(cutwater_files::Error::Io(error)) => {
                return Err(error).with_context(|| format!("cannot read {}", name.display()));
            }
            Err(cutwater_files::Error::Line(Remark { line, text, at, message })) => {
                let help = format!("a line is one row of {}", declaration(&relation.name, &relation.columns));
                let mut error = Diagnostic::new(&File::new(name.display().to_string(), text), at..at, message);
                error.line = line as usize;
                errors.push(error.with_help(help));
            }
        }
    }
    if let Some(warning) = reader.warning() {
        tell!("warning: {}: {warning}", name.display());
    }
    Ok(rows.finish())
}

/// Adds a row, with its `json` columns in canonical form.
fn push_row(rows: &mut ChangesBuilder, values: &[Value], relation: &Relation) -> Result<(), String> {
    let canonical = |&column: &usize| {
        let text = json::canonical(values[column].to_string().as_bytes());
        text.map_err(|why| format!("column `{}`: {why}", relation.columns[column].name))
    };
    let texts = relation.json_columns.iter().map(canonical).collect::<Result<Vec<_>, _>>()?;
    let stored =
        |(column, &value)| relation.json_columns.binary_search(&column).map_or(value, |at| texts[at][..].into());
    rows.push_values(Sign::Insert, values.iter().enumerate().map(stored));
    Ok(())
}

/// Sorted by value, so that two runs can be compared.
pub fn write_rows(to: impl Write, mut rows: Vec<Row>, columns: &[Column], format: Format) -> io::Result<()> {
    rows.sort_unstable_by(|a, b| a.values().cmp(b.values()));
    let mut out = BufWriter::new(to);
    let delimiter = format.delimiter;
    if format.headers {
        writeln!(out, "{}", Vec::from_iter(columns.iter().map(|column| &*column.name)).join(delimiter))?;
    }
    for row in rows {
        let mut values = row.values();
        write!(out, "{}", values.next().unwrap_or(EMPTY_ROW.into()))?;
        values.try_for_each(|value| write!(out, "{delimiter}{value}"))?;
        writeln!(out)?;
    }
    out.flush()
}

pub fn write_file(path: &Path, rows: Vec<Row>, columns: &[Column], format: Format) -> Result<()> {
    let written = fs::File::create(path).and_then(|file| write_rows(file, rows, columns, format));
    written.with_context(|| format!("cannot write {}", path.display()))
}
