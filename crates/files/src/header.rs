//! What a file's first line says of the rest: its delimiter, and which field is which column.

use std::io::Read;

use cutwater_rows::Type;

use crate::{
    Column, Header, Remark,
    lines::Lines,
    record::{Csv, Record},
};

/// What spreadsheets and exports put between fields.
const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// How files begin that hold no table, and would pass for one with a single column.
const OTHER_FORMS: [(&str, &[&str]); 3] = [
    ("JSON", &["{\"", "{}", "[{", "[[", "[\"", "[]"]),
    (MARKUP, &["<!", "<?", "<html"]),
    ("a block of Markdown", &["```"]),
];
const MARKUP: &str = "HTML or XML";
/// A misspelt name has at most one wrong letter in about so many.
const LETTERS_PER_SLIP: usize = 4;

/// Where each column of the relation is among a record's fields.
pub(crate) struct Layout {
    pub places: Vec<usize>,
    /// How many fields a record has.
    pub width: usize,
}

impl Layout {
    pub fn in_order(columns: &[Column]) -> Layout {
        Layout { places: (0..columns.len()).collect(), width: columns.len() }
    }

    /// That which a first record names, or none if it is a row.
    pub fn of(first: &Record, columns: &[Column], header: Header) -> Result<Option<Layout>, Remark> {
        if let Header::Absent | Header::Ignored = header {
            return Ok((header == Header::Ignored).then(|| Layout::in_order(columns)));
        }
        let places = columns.iter().map(|column| place_of(column, first, columns)).collect::<Result<Vec<_>, _>>()?;
        if places.iter().all(Option::is_none) {
            return Ok((header == Header::Present).then(|| Layout::in_order(columns)));
        }
        let Some(missing) = places.iter().position(Option::is_none) else {
            return Ok(Some(Layout { places: places.into_iter().flatten().collect(), width: first.len() }));
        };
        let is_in_order = places.iter().zip(0..).all(|(place, index)| place.is_none_or(|place| place == index));
        let advice = match (header, is_in_order) {
            (Header::Present, true) => return Ok(Some(Layout::in_order(columns))),
            (Header::Present, false) => "",
            (_, true) => "; or give --header to take the columns in order, or --no-header if this is a row",
            (_, false) => "; or give --no-header if this is a row",
        };
        let name = columns[missing].name;
        Err(first.remark(0, format!("this looks like a header, but has no column `{name}`. Name one so{advice}")))
    }
}

/// How many columns have no default.
pub(crate) fn required(columns: &[Column]) -> usize {
    columns.iter().take_while(|column| column.default.is_none()).count()
}

/// How many of the columns a file has, going by the names in its first record, or else by its number of fields.
pub(crate) fn given(first: &Record, columns: &[Column], header: Header) -> usize {
    let (least, has_names) = (required(columns), matches!(header, Header::Unknown | Header::Present));
    let last_named = columns.iter().rposition(|column| names(first, column));
    let by_name = last_named.filter(|_| has_names && columns[..least].iter().all(|column| names(first, column)));
    by_name.map_or(first.len(), |last| last + 1).clamp(least, columns.len())
}

/// The field that names a column: exactly, or else but for letter case, spaces, `-` and `_`.
fn place_of(column: &Column, record: &Record, columns: &[Column]) -> Result<Option<usize>, Remark> {
    let is_exact = record.fields().any(|field| field == column.name);
    let is_only_one_so_named = || columns.iter().filter(|other| is_alike(other.name, column.name)).count() == 1;
    let mut places = (0..record.len()).filter(|&index| match record.field(index) {
        field if is_exact => field == column.name,
        field => is_alike(field, column.name) && is_only_one_so_named(),
    });
    match (places.next(), places.next()) {
        (_, Some(second)) => Err(record.remark(
            second,
            format!("two columns are named `{}`. Rename one, or give --no-header if this is a row", column.name),
        )),
        (first, None) => Ok(first),
    }
}

fn letters(text: &str) -> impl Iterator<Item = char> {
    text.chars().filter(|it| !" -_".contains(*it)).flat_map(char::to_lowercase)
}

fn is_alike(field: &str, name: &str) -> bool {
    letters(field).next().is_some() && letters(field).eq(letters(name))
}

/// Refuses a header in which a field that would be ignored is nearly the name of a column that would get its default.
pub(crate) fn check_spelling(
    header: &Record,
    layout: &Layout,
    absent: &[Column],
    others: &[String],
) -> Result<(), Remark> {
    for index in (0..header.len()).filter(|index| !layout.places.contains(index)) {
        let field = header.field(index);
        let is_near = |column: &&Column| {
            let [field, name] = [field, column.name].map(|text| String::from_iter(letters(text)));
            strsim::osa_distance(&field, &name) <= (name.len() + 1) / LETTERS_PER_SLIP
        };
        if let Some(Column { name, .. }) = absent.iter().find(is_near)
            && !others.iter().any(|other| is_alike(field, other))
        {
            let advice = "Correct it; or, if it is another column, give --header and name it with --other-column";
            return Err(header.remark(index, format!("this header has {field:.60?}, and no column `{name}`. {advice}")));
        }
    }
    Ok(())
}

fn names(record: &Record, column: &Column) -> bool {
    record.fields().any(|field| is_alike(field, column.name))
}

pub(crate) fn names_every_column(record: &Record, columns: &[Column]) -> bool {
    !columns.is_empty() && columns.iter().all(|column| names(record, column))
}

/// What a line looks like, if that is not CSV at all.
pub(crate) fn other_form(line: &str) -> Option<&'static str> {
    let line = Some(line.trim_start()).filter(|line| line.starts_with(['{', '[', '<', '`']))?;
    if line.starts_with('<') && line.contains("</") {
        return Some(MARKUP);
    }
    let begins = String::from_iter(line.chars().filter(|it| !it.is_whitespace()).take(5)).to_lowercase();
    let is_opening = begins == "{" || begins == "[";
    let found = OTHER_FORMS.iter().find(|(_, starts)| is_opening || starts.iter().any(|it| begins.starts_with(it)));
    found.map(|&(form, _)| form)
}

/// The delimiter that Excel's line `sep=;` names.
pub(crate) fn announced_delimiter(line: &str) -> Option<u8> {
    match line.strip_prefix("sep=")?.as_bytes() {
        &[delimiter] => Some(delimiter),
        _ => None,
    }
}

/// The delimiter with which the first line names the most columns, or else has as many as the relation.
///
/// It refuses a line that names none and fits a second one too. Values often have a bar, so that only raises a doubt.
pub(crate) fn find_delimiter(lines: &Lines, columns: &[Column], usual: u8) -> Result<(u8, Option<Remark>), Remark> {
    let split = |delimiter| {
        let (mut line, mut record) = (Lines::new(lines.text.as_bytes().chain(&b"\n"[..])), Record::default());
        // A quoted value may go on in the next line, so what comes before a fault counts.
        let _ = line.advance().and_then(|_| Csv::new(delimiter).read(&mut line, &mut record));
        record
    };
    let readings = DELIMITERS.map(|delimiter| {
        let record = split(delimiter);
        (delimiter, columns.iter().filter(|column| names(&record, column)).count(), record.len())
    });
    let merit = |&&(delimiter, named, width): &&_| {
        (
            named,
            (required(columns)..=columns.len()).contains(&width),
            delimiter == usual && width > 1,
            width,
            delimiter == usual,
        )
    };
    let &(best, named, best_width) = readings.iter().max_by_key(merit).expect("some delimiters");
    let takes = |(field, column): (&str, &Column)| column.kind == Type::Symbol || field.parse::<i64>().is_ok();
    let may_be_bar = best_width > 1 && split(best).has_unquoted('|') && split(b'|').fields().zip(columns).all(takes);
    let fits = |&&(delimiter, _, width): &&(u8, _, _)| {
        delimiter != best && width >= required(columns).max(2) && (delimiter != b'|' || may_be_bar)
    };
    let Some(&(other, ..)) = readings.iter().find(fits).filter(|_| named == 0) else { return Ok((best, None)) };
    let [one, another] = [best, other].map(char::from);
    let doubt = lines
        .remark(0, format!("its columns may be separated by {one:?} or by {another:?}; say which with --delimiter"));
    if other == b'|' { Ok((best, Some(doubt))) } else { Err(doubt) }
}
