//! The fields of one row of a file.

use std::ops::Range;

use csv_core::ReadFieldResult;

use crate::{Error, Remark, lines::Lines};

/// What the footer of a printed table calls rows, in common languages.
const ROWS: [&str; 19] = [
    "row",
    "rows",
    "Zeile",
    "Zeilen",
    "ligne",
    "lignes",
    "fila",
    "filas",
    "riga",
    "righe",
    "linha",
    "linhas",
    "rad",
    "rader",
    "строка",
    "строки",
    "строк",
    "行",
    "行记录",
];

#[derive(Clone, Default)]
pub(crate) struct Record {
    /// The line that it begins on.
    line: u64,
    /// Holds its values.
    text: String,
    fields: Vec<Range<usize>>,
    /// The indexes of the fields that are in quotes.
    quoted: Vec<usize>,
}

impl Record {
    pub fn len(&self) -> usize {
        self.fields.len()
    }

    pub fn field(&self, index: usize) -> &str {
        &self.text[self.fields[index].clone()]
    }

    pub fn fields(&self) -> impl Iterator<Item = &str> {
        (0..self.len()).map(|index| self.field(index))
    }

    /// Whether it has nothing but delimiters and spaces, as a spreadsheet's empty row.
    pub fn is_blank(&self) -> bool {
        self.quoted.is_empty() && self.fields().all(|field| field.trim_start().is_empty())
    }

    /// Whether it is like the line under the header of a table from Markdown, `psql` or `sqlcmd`.
    pub fn is_underline(&self) -> bool {
        self.quoted.is_empty() && self.text.contains("--") && self.text.chars().all(|it| "-:+".contains(it))
    }

    /// Whether it is like `(2 rows)`, which `psql` and `sqlcmd` print under a table.
    pub fn is_footer(&self) -> bool {
        let inner = self.text.strip_prefix('(').and_then(|text| text.strip_suffix(')'));
        let parts = inner.filter(|_| self.len() == 1 && self.quoted.is_empty()).and_then(|text| text.split_once(' '));
        let names_rows = |words: &str| words.split([' ', '(']).any(|it| ROWS.contains(&it));
        parts.is_some_and(|(count, words)| count.parse::<u64>().is_ok() && names_rows(words))
    }

    /// Whether it is one phrase that begins with this number, as a count of rows does in most tools and languages.
    pub fn may_count(&self, rows: u64) -> bool {
        let phrase = self.text.trim_start_matches(['(', '[', ' ']);
        let (count, words) = phrase.split_at(phrase.find(|it: char| !it.is_ascii_digit()).unwrap_or(0));
        let has_words =
            || words.starts_with(|it: char| it == ' ' || !it.is_ascii()) && words.contains(char::is_alphabetic);
        self.len() == 1 && self.quoted.is_empty() && count.parse() == Ok(rows) && has_words()
    }

    /// Whether it has the same values as another, and the same of them in quotes.
    pub fn repeats(&self, other: &Record) -> bool {
        self.fields().eq(other.fields()) && self.quoted == other.quoted
    }

    pub fn quoted_fields(&self) -> usize {
        self.quoted.len()
    }

    pub fn has_unquoted(&self, character: char) -> bool {
        self.fields().enumerate().any(|(index, field)| field.contains(character) && !self.quoted.contains(&index))
    }

    /// Whether a field is how the text exports of Postgres and MySQL write a null.
    pub fn is_null(&self, index: usize) -> bool {
        self.field(index) == r"\N" && !self.quoted.contains(&index)
    }

    /// A remark on one of its fields.
    pub fn remark(&self, index: usize, message: impl Into<String>) -> Remark {
        Remark { line: self.line, text: self.text.clone(), at: self.fields[index].start, message: message.into() }
    }

    fn begin(&mut self, lines: &Lines) {
        self.line = lines.number;
        self.quoted.clear();
        self.text.clear();
        self.fields.clear();
    }

    /// Takes the present line as facts.
    pub fn split(&mut self, lines: &Lines, delimiter: &str) {
        self.begin(lines);
        self.text.push_str(&lines.text);
        let mut start = 0;
        // `split` takes longer to prepare its search than a line takes to read.
        let find = |text: &str| match delimiter.as_bytes() {
            &[only] => text.bytes().position(|byte| byte == only),
            _ => text.find(delimiter),
        };
        while let Some(length) = find(&self.text[start..]) {
            self.fields.push(start..start + length);
            start += length + delimiter.len();
        }
        self.fields.push(start..self.text.len());
    }
}

/// Splits CSV. The library takes any text for CSV, so this also refuses a stray quote, which would swallow the lines after it.
pub(crate) struct Csv {
    delimiter: u8,
    parser: csv_core::Reader,
    /// The present field, as it is written.
    written: String,
    value: Vec<u8>,
}

impl Csv {
    pub fn new(delimiter: u8) -> Csv {
        let parser = csv_core::ReaderBuilder::new().delimiter(delimiter).build();
        Csv { delimiter, parser, written: String::new(), value: Vec::new() }
    }

    /// Reads the record that begins on the present line. A quoted value may take more lines.
    pub fn read(&mut self, lines: &mut Lines, record: &mut Record) -> Result<(), Error> {
        record.begin(lines);
        let mut at = 0;
        loop {
            let rest = &lines.text[at..];
            let is_padding = |it: char| it.is_whitespace() && it != char::from(self.delimiter);
            at += rest.len() - rest.trim_start_matches(is_padding).len();
            let start = record.text.len();
            if lines.text[at..].starts_with('"') {
                at = self.read_quoted(lines, at, &mut record.text)?;
                record.quoted.push(record.fields.len());
            } else {
                let field = lines.text[at..].split(char::from(self.delimiter)).next().unwrap_or_default();
                record.text.push_str(field.trim_end());
                at += field.len();
            }
            record.fields.push(start..record.text.len());
            if at == lines.text.len() {
                return Ok(());
            }
            at += 1;
        }
    }

    /// Appends the value whose quote is `at` a byte of the present line, and gives the byte at which its field ends.
    fn read_quoted(&mut self, lines: &mut Lines, mut at: usize, out: &mut String) -> Result<usize, Error> {
        let opened_on = lines.number;
        let stray = |lines: &Lines, fault: &str| Remark {
            line: opened_on,
            ..lines.remark(0, format!("a quoted value {fault}; a quote within one is written twice"))
        };
        self.parser.reset();
        self.written.clear();
        self.value.clear();
        loop {
            if let Some(length) = self.parse(&lines.text[at..]) {
                at += length;
                break;
            }
            at = lines.text.len();
            if self.parse(if lines.end.is_empty() { "\n" } else { lines.end }).is_some() {
                break;
            }
            if !lines.advance()? {
                return Err(stray(lines, "is never closed").into());
            }
            at = 0;
        }
        let padding = self.written.len() - self.written.trim_end().len();
        let value = str::from_utf8(&self.value).expect("UTF-8, less some quotes");
        let value = &value[..value.len() - padding];
        let quotes = value.bytes().filter(|&byte| byte == b'"').count();
        if !self.written.trim_end().ends_with('"') || self.written.len() != value.len() + quotes + 2 + padding {
            return Err(stray(lines, &format!("has text after its end, on line {}", lines.number)).into());
        }
        out.push_str(value);
        Ok(at)
    }

    /// Takes more of a quoted field. If that ends in the text, it gives where.
    fn parse(&mut self, text: &str) -> Option<usize> {
        let (mut read, mut part) = (0, [0; 256]);
        while read < text.len() {
            let (result, taken, made) = self.parser.read_field(&text.as_bytes()[read..], &mut part);
            self.value.extend_from_slice(&part[..made]);
            read += taken;
            if let ReadFieldResult::Field { .. } = result {
                self.written.push_str(&text[..read - 1]);
                return Some(read - 1);
            }
        }
        self.written.push_str(text);
        None
    }
}
