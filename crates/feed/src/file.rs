//! Rows from a file: CSV as in RFC 4180, or Soufflé's `.facts`, which has tabs between columns and no quotes.
//!
//! A CSV file's first line is a header if it names every column of the relation. Columns are then found by name, and
//! others are ignored. Otherwise each line has the relation's columns, in order.

use std::{
    io,
    io::{BufRead, BufReader, Read},
};

use anyhow::{Context, Result, ensure};
use cutwater_api::Row;

use crate::{ColumnType, Relation};

/// How Soufflé writes the one row of a relation without columns.
const EMPTY_ROW: &[u8] = b"()";
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// How a file is written.
#[derive(Clone, Copy, Debug)]
pub enum Format {
    /// CSV, with this byte between columns.
    Csv(u8),
    /// Soufflé's `.facts`.
    Facts,
}

/// Gives `take` each row of a file, up to the first that does not fit. That error names the line and the column.
pub fn read(file: impl Read, format: Format, relation: &Relation, take: impl FnMut(Row) -> Result<()>) -> Result<()> {
    match format {
        Format::Csv(delimiter) => read_csv(file, delimiter, relation, take),
        Format::Facts => read_facts(file, relation, take),
    }
}

fn read_csv(file: impl Read, comma: u8, relation: &Relation, mut take: impl FnMut(Row) -> Result<()>) -> Result<()> {
    let file = StrictQuotes { file, comma, place: Place::FileStart, line: 1, opened_on: 1 };
    let mut reader = csv::ReaderBuilder::new().delimiter(comma).has_headers(false).flexible(true).from_reader(file);
    let (mut record, mut is_first) = (csv::ByteRecord::new(), true);
    let (mut places, mut width) = (Vec::from_iter(0..relation.columns.len()), relation.columns.len());
    while reader.read_byte_record(&mut record)? {
        let place_of = |name: &str| record.iter().position(|field| field.trim_ascii() == name.as_bytes());
        if std::mem::take(&mut is_first)
            && width > 0
            && let Some(named) = relation.columns.iter().map(|column| place_of(&column.name)).collect()
        {
            (places, width) = (named, record.len());
            continue;
        }
        let row = check_width(record.len(), width).and_then(|()| parse(relation, places.iter().map(|&at| &record[at])));
        take(row.with_context(|| format!("line {}", record.position().map_or(0, csv::Position::line)))?)?;
    }
    Ok(())
}

/// Passes CSV on, and fails at a quote that is never closed, or has text after it. The crate `csv` accepts both, and so
/// takes all the lines after a stray quote for one value.
struct StrictQuotes<R> {
    file: R,
    comma: u8,
    place: Place,
    line: u64,
    /// The line of the latest opening quote.
    opened_on: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    FileStart,
    FieldStart,
    Unquoted,
    Quoted,
    /// After a quote that ends its field, unless another follows.
    AfterQuote,
}

impl<R> StrictQuotes<R> {
    fn pass(&mut self, byte: u8) -> io::Result<()> {
        self.place = match (self.place, byte) {
            (Place::Quoted, b'"') => Place::AfterQuote,
            (Place::Quoted, _) | (Place::AfterQuote, b'"') => Place::Quoted,
            _ if [self.comma, b'\r', b'\n'].contains(&byte) => Place::FieldStart,
            (Place::AfterQuote, _) => return Err(self.error(&format!("has text after its end, on line {}", self.line))),
            (Place::FileStart | Place::FieldStart, b'"') => {
                self.opened_on = self.line;
                Place::Quoted
            }
            _ => Place::Unquoted,
        };
        self.line += u64::from(byte == b'\n');
        Ok(())
    }

    fn error(&self, fault: &str) -> io::Error {
        io::Error::other(format!(
            "line {}: a quoted value {fault}; a quote within one is written twice",
            self.opened_on
        ))
    }
}

impl<R: Read> Read for StrictQuotes<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read(buffer)?;
        if length == 0 && self.place == Place::Quoted {
            return Err(self.error("is never closed"));
        }
        let bytes = &buffer[..length];
        let text = bytes.strip_prefix(BYTE_ORDER_MARK).filter(|_| self.place == Place::FileStart).unwrap_or(bytes);
        text.iter().try_for_each(|&byte| self.pass(byte))?;
        Ok(length)
    }
}

fn read_facts(file: impl Read, relation: &Relation, mut take: impl FnMut(Row) -> Result<()>) -> Result<()> {
    // A blank line is a row only where it can be one: the empty symbol.
    let blank_is_a_row = matches!(&relation.columns[..], [only] if only.kind == ColumnType::Symbol);
    for (line, number) in BufReader::new(file).split(b'\n').zip(1u64..) {
        let line = line?;
        let line = line.strip_suffix(b"\r").unwrap_or(&line);
        let fields = line.split(|&byte| byte == b'\t');
        if relation.columns.is_empty() && line == EMPTY_ROW {
            take(Row::new())?;
        } else if blank_is_a_row || !line.is_empty() {
            let row =
                check_width(fields.clone().count(), relation.columns.len()).and_then(|()| parse(relation, fields));
            take(row.with_context(|| format!("line {number}"))?)?;
        }
    }
    Ok(())
}

fn check_width(found: usize, expected: usize) -> Result<()> {
    ensure!(found == expected, "it has {found} columns, and should have {expected}");
    Ok(())
}

fn parse<'a>(relation: &Relation, fields: impl Iterator<Item = &'a [u8]>) -> Result<Row> {
    let row = relation.columns.iter().zip(fields).map(|(column, text)| column.parse(text)).collect::<Result<_>>()?;
    relation.check_size(&row)?;
    Ok(row)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Column;

    fn check(format: Format, text: &str) -> String {
        let column = |name: &str, kind| Column { name: name.into(), kind, is_key: false };
        let columns = vec![column("vm", ColumnType::Symbol), column("port", ColumnType::Number)];
        let (relation, mut rows) = (Relation { name: "open".into(), columns, has_key: false }, Vec::new());
        let outcome = read(text.as_bytes(), format, &relation, |row| {
            rows.push(row);
            Ok(())
        });
        outcome.map_or_else(|error| format!("{error:#}"), |()| serde_json::to_string(&rows).unwrap())
    }

    #[test]
    fn csv_has_quotes_and_perhaps_a_header() {
        assert_eq!(check(Format::Csv(b','), "\"a,\n\"\"b\",22\r\n7,-1"), r#"[["a,\n\"b",22],["7",-1]]"#);
        assert_eq!(check(Format::Csv(b';'), "\u{feff}port;note;vm\n22;x;a\n"), r#"[["a",22]]"#);
    }

    #[test]
    fn a_stray_quote_swallows_no_lines() {
        let check = |text| check(Format::Csv(b','), text);
        assert!(check("port,vm\n1,\"a\n2,b\n").starts_with("line 2: a quoted value is never closed"));
        assert!(
            check("port,vm\n1,\"a\n2,\"b\"\n").starts_with("line 2: a quoted value has text after its end, on line 3")
        );
        assert_eq!(check("\u{feff}\"a,\"\"\",\"1\"\r\n5\" disk,\"2\""), r#"[["a,\"",1],["5\" disk",2]]"#);
    }

    #[test]
    fn facts_have_no_quotes() {
        assert_eq!(check(Format::Facts, "\"a,b\t22\r\n\n\t1\n"), r#"[["\"a,b",22],["",1]]"#);
    }

    #[test]
    fn an_error_names_the_line_and_the_column() {
        let expected = r#"line 3: column `port`: "ssh" is not an integer of 64 bits"#;
        assert_eq!(check(Format::Csv(b','), "vm,port\na,22\nb,ssh\n"), expected);
        assert_eq!(check(Format::Facts, "a\t1\nb\n"), "line 2: it has 1 columns, and should have 2");
    }
}
