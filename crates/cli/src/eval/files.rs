//! Soufflé's files of rows.
//!
//! A file has a row on each line and a tab between columns. The one row of a relation without columns is `()`.

use std::{
    fs, io,
    io::{BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result};
use cutwater_datalog::{
    Diagnostic, Diagnostics, File,
    plan::{Column, Relation},
    transfer::Transfer,
};
use cutwater_rows::{Changes, ChangesBuilder, Row, Sign, Type, Value};

use crate::counted;

const EMPTY_ROW: &str = "()";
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
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let name = path.display().to_string();
    String::from_utf8(bytes).map(|text| File::new(&name, text)).map_err(|error| {
        let file = File::new(&name, String::from_utf8_lossy(error.as_bytes()));
        let at = error.utf8_error().valid_up_to();
        Diagnostics::from(Diagnostic::new(&file, at..at, "this is not UTF-8")).into()
    })
}

pub fn parse_facts(file: &File, relation: &Relation, format: Format) -> Result<Changes, Vec<Diagnostic>> {
    let (mut rows, mut values, mut errors) = (ChangesBuilder::default(), Vec::new(), Vec::new());
    // A blank line is a row only where it can be one: the empty symbol.
    let blank_is_a_row = matches!(&relation.columns[..], [only] if only.kind == Type::Symbol);
    for line in file.text.lines().skip(format.headers.into()).filter(|line| blank_is_a_row || !line.is_empty()) {
        match parse_line(line, relation, format.delimiter, &mut values) {
            Ok(()) => rows.push_values(Sign::Insert, values.iter().copied()),
            Err((part, message)) => {
                let start = part.as_ptr().addr() - file.text.as_ptr().addr();
                let between = if format.delimiter == "\t" { "tabs" } else { "the delimiter" };
                let help = format!(
                    "a line is one row of {}, with {between} between",
                    declaration(&relation.name, &relation.columns)
                );
                errors.push(Diagnostic::new(file, start..start + part.len(), message).with_help(help));
            }
        }
        if errors.len() == MAX_BAD_LINES {
            break;
        }
    }
    if errors.is_empty() { Ok(rows.finish()) } else { Err(errors) }
}

/// Reads the values of a line, or tells the part of it that is wrong, and why.
fn parse_line<'a>(
    line: &'a str,
    relation: &Relation,
    delimiter: &str,
    values: &mut Vec<Value<'a>>,
) -> Result<(), (&'a str, String)> {
    let (wanted, mut found, mut not_a_number) = (relation.columns.len(), 0, None);
    values.clear();
    for cell in cells(line, delimiter) {
        match relation.columns.get(found).map(|column| column.kind) {
            Some(Type::Symbol) => values.push(cell.into()),
            Some(Type::Number) => match cell.parse().or_else(|_| cell.trim().parse()) {
                Ok(number) => values.push(Value::Number(number)),
                Err(_) => not_a_number = not_a_number.or(Some(cell)),
            },
            None => {}
        }
        found += 1;
    }
    if found != wanted && !(wanted == 0 && line == EMPTY_ROW) {
        return Err((line, format!("expected {}, found {found}", counted(wanted, "column"))));
    }
    not_a_number.map_or(Ok(()), |cell| Err((cell, "not a number of 64 bits".to_owned())))
}

/// As `line.split(delimiter)`, which takes longer to prepare its search than a line takes to read.
fn cells<'a>(line: &'a str, delimiter: &str) -> impl Iterator<Item = &'a str> {
    let mut rest = Some(line);
    std::iter::from_fn(move || {
        let text = rest?;
        let end = match delimiter.as_bytes() {
            &[only] => text.bytes().position(|byte| byte == only),
            _ => text.find(delimiter),
        };
        rest = end.map(|end| &text[end + delimiter.len()..]);
        Some(&text[..end.unwrap_or(text.len())])
    })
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
