//! The rows of a file, one at a time.

use std::io::Read;

use cutwater_rows::{Type, Value};
use smallvec::SmallVec;

use crate::{
    Column, Delimiter, EMPTY_ROW, Error, Header, Remark, Syntax,
    header::{self, Layout},
    lines::Lines,
    record::{Csv, Record},
};

/// The values of a row, in the order of its relation's columns.
pub type Values<'a> = SmallVec<[Value<'a>; 16]>;

/// Reads the rows of one relation from a file.
pub struct RowReader<'a> {
    lines: Lines<'a>,
    /// Those of the relation, and those of them that the file has.
    all_columns: &'a [Column<'a>],
    columns: &'a [Column<'a>],
    syntax: Syntax<'a>,
    header: Header,
    /// Made at the first line of CSV.
    csv: Option<Csv>,
    record: Record,
    /// Known from the first record on.
    layout: Option<Layout>,
    /// How many fields the first record had.
    first_width: usize,
    /// Whether the latest record was the header.
    follows_header: bool,
    warning: Option<Remark>,
}

impl<'a> RowReader<'a> {
    /// A reader at the beginning of a file.
    pub fn new(file: impl Read + 'a, columns: &'a [Column<'a>], syntax: Syntax<'a>, header: Header) -> Self {
        let (lines, record) = (Lines::new(file), Record::default());
        RowReader {
            lines,
            all_columns: columns,
            columns,
            syntax,
            header,
            csv: None,
            record,
            layout: None,
            first_width: 0,
            follows_header: false,
            warning: None,
        }
    }

    /// The next row, or none at the end of the file.
    pub fn next_row(&mut self) -> Result<Option<Values<'_>>, Error> {
        while self.next_record()? {
            let is_first = self.layout.is_none();
            if is_first && self.take_header()? {
                continue;
            }
            // Facts may have been saved from a log, whose rows are as each producer sent them.
            if self.csv.is_none()
                && self.header != Header::Present
                && header::required(self.all_columns) < self.all_columns.len()
            {
                self.columns = &self.all_columns[..header::given(&self.record, self.all_columns, Header::Absent)];
                self.layout = Some(Layout::in_order(self.columns));
            }
            self.check_that_it_is_no_markup()?;
            self.check_that_it_is_a_row(is_first)?;
            return self.values().map(Some).map_err(|mut fault| {
                if is_first && self.header == Header::Unknown && self.csv.is_some() {
                    fault.message += ". If this line is a title, remove it; if it is a header, give --header";
                }
                fault.into()
            });
        }
        Ok(None)
    }

    /// The latest line that has been read.
    pub fn line(&self) -> u64 {
        self.lines.number
    }

    /// Whether that line has no end, as when an export breaks off.
    pub fn is_within_a_line(&self) -> bool {
        self.lines.end.is_empty()
    }

    /// The first line that was taken for a row, and may not be meant as one.
    pub fn warning(&self) -> Option<&Remark> {
        self.warning.as_ref()
    }

    /// Moves to the next record that is not blank.
    fn next_record(&mut self) -> Result<bool, Error> {
        while self.lines.advance()? {
            match (self.syntax, &mut self.csv) {
                (Syntax::Facts(delimiter), _) => self.record.split(&self.lines, delimiter),
                (_, Some(csv)) => csv.read(&mut self.lines, &mut self.record)?,
                _ if self.lines.text.trim().is_empty() => continue,
                (Syntax::Csv(delimiter), None) => {
                    let announced =
                        header::announced_delimiter(&self.lines.text).filter(|_| self.header != Header::Absent);
                    if self.header == Header::Unknown {
                        header::check_form(&self.lines)?;
                    }
                    let csv = self.csv.insert(Csv::new(match (delimiter, announced) {
                        (Delimiter::Given(byte), _) | (_, Some(byte)) => byte,
                        (Delimiter::Usually(usual), None) => header::find_delimiter(&self.lines, self.columns, usual)?,
                    }));
                    if announced.is_some() {
                        continue;
                    }
                    csv.read(&mut self.lines, &mut self.record)?;
                }
            }
            if !self.record.is_blank() || self.is_row_of_empty_symbols() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Facts have no quotes, so an empty symbol can be written in no other way.
    fn is_row_of_empty_symbols(&self) -> bool {
        let given = &self.all_columns[..header::given(&self.record, self.all_columns, Header::Absent)];
        self.csv.is_none() && self.record.len() == given.len() && has_only_symbols(given)
    }

    /// Settles the layout, and says whether the first record was a header.
    fn take_header(&mut self) -> Result<bool, Remark> {
        let header = if self.header == Header::Unknown && self.csv.is_none() { Header::Absent } else { self.header };
        self.columns = &self.all_columns[..header::given(&self.record, self.all_columns, header)];
        let named = Layout::of(&self.record, self.columns, header)?;
        if let Some(Column { name, .. }) = self.all_columns.get(self.columns.len())
            && self.record.len() > self.columns.len()
        {
            let doubt = format!("this header has no column `{name}`, so every row gets its default");
            self.warning = Some(self.record.remark(0, doubt));
        }
        (self.first_width, self.follows_header) = (self.record.len(), named.is_some());
        self.layout = Some(named.unwrap_or_else(|| Layout::in_order(self.columns)));
        Ok(self.follows_header)
    }

    /// Refuses what joining files or printing a table leaves among the rows.
    fn check_that_it_is_no_markup(&mut self) -> Result<(), Remark> {
        let fault = if self.record.field(0).starts_with('\u{feff}') {
            "this begins with a byte order mark, as where two files were joined. Give each file by itself"
        } else if std::mem::take(&mut self.follows_header) && self.csv.is_some() && self.record.is_underline() {
            "this only underlines the header. Remove it, or export CSV; if it is a row, put its values in quotes"
        } else {
            return Ok(());
        };
        Err(self.record.remark(0, fault))
    }

    /// Whether the record is wider than the first, and an empty last field could be its last column's, after a value with a delimiter.
    fn may_have_split_a_value(&self) -> bool {
        let Layout { places, width } = self.layout.as_ref().expect("a first record");
        let ends_in_a_number =
            self.columns.iter().zip(places).any(|(column, place)| place + 1 == *width && column.kind == Type::Number);
        self.record.len() > self.first_width.max(*width) && !ends_in_a_number
    }

    /// Refuses, or warns of, a record that fits the relation and may yet be something else.
    fn check_that_it_is_a_row(&mut self, is_first: bool) -> Result<(), Remark> {
        let (record, is_csv) = (&self.record, self.csv.is_some());
        let is_in_doubt = self.header == Header::Unknown;
        let doubt = if is_in_doubt && (is_csv || is_first) && header::names_every_column(record, self.columns) {
            if is_csv {
                let advice = "Remove what is above it; or, if it is a row, give --header or --no-header";
                return Err(record.remark(0, format!("this looks like a header, but is not the first line. {advice}")));
            }
            "this looks like a header, and is read as a row, since facts have none"
        } else if is_in_doubt && is_csv && is_first && !self.columns.is_empty() && has_only_symbols(self.columns) {
            "this names no column, and is read as a row. Give --header if it is a header, or else --no-header"
        } else if record.is_blank() {
            "this is blank, and is read as a row of empty symbols"
        } else {
            return Ok(());
        };
        self.warning.get_or_insert_with(|| record.remark(0, doubt));
        Ok(())
    }

    fn values(&self) -> Result<Values<'_>, Remark> {
        let (record, Layout { places, width }) = (&self.record, self.layout.as_ref().expect("a first record"));
        let has_its_width = record.len() >= *width && record.fields().skip(*width).all(str::is_empty);
        let is_empty_row = *width == 0 && record.fields().eq([EMPTY_ROW]);
        if (!has_its_width || self.may_have_split_a_value()) && !is_empty_row {
            let (plural, found) = (if *width == 1 { "" } else { "s" }, record.len());
            let advice = match self.syntax {
                Syntax::Facts("\t") if found == 1 => "; facts have tabs between their columns",
                Syntax::Csv(_) if found > *width => "; put a value that has the delimiter in quotes",
                _ => "",
            };
            return Err(record.remark(0, format!("expected {width} column{plural}, found {found}{advice}")));
        }
        let mut values = Values::new();
        for (Column { name, kind, .. }, &place) in self.columns.iter().zip(places) {
            let text = record.field(place);
            values.push(match kind {
                Type::Symbol => text.into(),
                Type::Number => Value::Number(text.parse().or_else(|_| text.trim().parse()).map_err(|_| {
                    record.remark(place, format!("column `{name}`: {text:.60?} is not an integer of 64 bits"))
                })?),
            });
        }
        values.extend(self.all_columns[self.columns.len()..].iter().filter_map(|column| column.default));
        Ok(values)
    }
}

fn has_only_symbols(columns: &[Column]) -> bool {
    columns.iter().all(|column| column.kind == Type::Symbol)
}
