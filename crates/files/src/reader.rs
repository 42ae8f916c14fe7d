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
    /// Names in the header that are known to misspell no column.
    others: &'a [String],
    /// Made at the first line of CSV.
    csv: Option<Csv>,
    record: Record,
    /// Known from the first record on.
    layout: Option<Layout>,
    /// How many fields the first record had.
    first_width: usize,
    /// The first record, if that was a header.
    header_record: Option<Record>,
    /// How many records there have been, less that.
    rows: u64,
    warning: Option<Remark>,
    /// What is to be said of the latest record, if it proves to be the last.
    warning_at_end: Option<Remark>,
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
            others: &[],
            csv: None,
            record,
            layout: None,
            first_width: 0,
            header_record: None,
            rows: 0,
            warning: None,
            warning_at_end: None,
        }
    }

    /// Takes these names in a header for other columns, however like one of the relation's they are.
    #[must_use]
    pub fn with_other_columns(self, others: &'a [String]) -> Self {
        RowReader { others, ..self }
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
        self.warning = self.warning.take().or(self.warning_at_end.take());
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
            match self.syntax {
                Syntax::Csv(_) => self.check_form()?,
                Syntax::Facts(delimiter) if self.layout.is_none() => self.check_form_of_facts(delimiter),
                Syntax::Facts(_) => {}
            }
            match (self.syntax, &mut self.csv) {
                (Syntax::Facts(delimiter), _) => self.record.split(&self.lines, delimiter),
                (_, Some(csv)) => csv.read(&mut self.lines, &mut self.record)?,
                _ if self.lines.text.trim().is_empty() => continue,
                (Syntax::Csv(delimiter), None) => {
                    let announced =
                        header::announced_delimiter(&self.lines.text).filter(|_| self.header != Header::Absent);
                    let csv = self.csv.insert(Csv::new(match (delimiter, announced) {
                        (Delimiter::Given(byte), _) | (_, Some(byte)) => byte,
                        (Delimiter::Usually(usual), None) => {
                            let (byte, doubt) = header::find_delimiter(&self.lines, self.columns, usual)?;
                            self.warning = self.warning.take().or(doubt);
                            byte
                        }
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

    /// Refuses a file that does not begin as CSV. Where a row is expected, such a line only raises a doubt.
    fn check_form(&mut self) -> Result<(), Remark> {
        let Some(form) = header::other_form(&self.lines.text) else { return Ok(()) };
        let remark = self
            .lines
            .remark(0, format!("this looks like {form}, and not CSV. If it is CSV, put its first value in quotes"));
        if self.csv.is_none() && self.header != Header::Absent {
            return Err(remark);
        }
        // An export puts no quotes around an empty array or object.
        if self.csv.is_none() || !["{}", "[]"].iter().any(|empty| self.lines.text.starts_with(empty)) {
            self.warning.get_or_insert(remark);
        }
        Ok(())
    }

    /// Raises a doubt if facts begin like an error page. They have no quotes, so it is a flag that settles it.
    fn check_form_of_facts(&mut self, delimiter: &str) {
        let is_in_doubt =
            matches!(self.header, Header::Unknown | Header::Present) && !self.lines.text.contains(delimiter);
        if let Some(form) = header::other_form(&self.lines.text).filter(|_| is_in_doubt) {
            let doubt = format!("this looks like {form}, and not facts. If it is a row, give --no-header");
            self.warning.get_or_insert(self.lines.remark(0, doubt));
        }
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
        let absent = &self.all_columns[self.columns.len()..];
        if header != Header::Ignored {
            named.iter().try_for_each(|layout| header::check_spelling(&self.record, layout, absent, self.others))?;
        }
        if let Some(Column { name, .. }) = absent.first()
            && self.record.len() > self.columns.len()
            && header == Header::Unknown
        {
            let doubt = format!(
                "this header has no column `{name}`, so every row gets its default. Give --header if that is meant"
            );
            self.warning = Some(self.record.remark(0, doubt));
        }
        (self.first_width, self.header_record) = (self.record.len(), named.is_some().then(|| self.record.clone()));
        self.layout = Some(named.unwrap_or_else(|| Layout::in_order(self.columns)));
        Ok(self.header_record.is_some())
    }

    /// Refuses what joining files or printing a table leaves among the rows.
    fn check_that_it_is_no_markup(&mut self) -> Result<(), Remark> {
        let (header, earlier_rows) = (self.header_record.as_ref(), self.rows);
        self.rows += 1;
        let fault = if self.record.field(0).starts_with('\u{feff}') {
            "this begins with a byte order mark, as where two files were joined. Give each file by itself"
        } else if self.header == Header::Present && header.is_some_and(|header| self.record.repeats(header)) {
            "this repeats the header. Remove it; if it is a row, quote it otherwise than the header, in CSV"
        } else if header.is_some() && earlier_rows == 0 && self.csv.is_some() && self.record.is_underline() {
            "this only underlines the header. Remove it, or export CSV; if it is a row, put its values in quotes"
        } else if self.record.is_footer() {
            "this only counts the rows of a printed table. Remove it, or export CSV; if it is a row, put it in quotes, in CSV"
        } else {
            let doubt =
                "this may only count the rows above it, and is read as a row. Remove it; or put it in quotes, in CSV";
            // Facts without a header are no printed table, and have no quotes that could settle this.
            let may_count = (self.csv.is_some() || header.is_some()) && self.record.may_count(earlier_rows);
            self.warning_at_end = may_count.then(|| self.record.remark(0, doubt));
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
            "this looks like a header, and is read as a row, since facts have none. Remove it, or give --header or --no-header"
        } else if is_in_doubt && is_csv && is_first && !self.columns.is_empty() && has_only_symbols(self.columns) {
            "this names no column, and is read as a row. Give --header if it is a header, or else --no-header"
        } else if self.header == Header::Present && self.is_header_below_a_title() {
            "this looks like the header, and is read as a row. Remove what is above it, or name the columns in the first line"
        } else if self.header == Header::Present && self.is_second_header() {
            "this looks like a second header, and is read as a row. Give each page by itself; or, if it is a row, quote it otherwise than the header, in CSV"
        } else if record.is_blank() {
            "this is blank, and is read as a row of empty symbols. Remove it; or, if it is a row, write it as \"\" in CSV"
        } else {
            return Ok(());
        };
        self.warning.get_or_insert_with(|| record.remark(0, doubt));
        Ok(())
    }

    fn is_header_below_a_title(&self) -> bool {
        let names_all = |record| header::names_every_column(record, self.columns);
        names_all(&self.record) && !self.header_record.as_ref().is_some_and(names_all)
    }

    fn is_second_header(&self) -> bool {
        self.header_record.as_ref().is_some_and(|header| header.quoted_fields() == self.record.quoted_fields())
            && header::names_every_column(&self.record, self.columns)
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
            if self.csv.is_some() && record.is_null(place) {
                let advice = "Export a value in its place; or, if it is a symbol, put it in quotes";
                return Err(record
                    .remark(place, format!("column `{name}`: \\N stands for a null, and rows have none. {advice}")));
            }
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
