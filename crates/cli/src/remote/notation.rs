//! Rows and positions as people write them: `placed(vm-1, "subnet 4", 22)` and `eu1:907`.
//!
//! A bare integer is a number, and any other bare word a symbol. A symbol that would be mistaken is quoted as in JSON.
//! A bare JSON array or object is one symbol, whatever commas it has.
//! A bare `_` is refused, since it reads as a wildcard and a row has none. Only a pattern takes it as one.
//! Whatever is shown can be read back.

use cutwater_api::notation::escape_control;
pub use cutwater_api::notation::show_value;
use cutwater_client::{CutInfo, Positions, Row, show_positions};
use serde::de::IgnoredAny;
use serde_json::Value;

const ROW_FORM: &str = "write a row as in `placed(vm-1, \"subnet 4\", 22)`";
pub const NO_WILDCARD: &str = "`_` is no wildcard here: give the row's value, or write \"_\" for that symbol";

/// The relation and the values of a row.
pub fn parse_row(text: &str) -> Result<(String, Row), &'static str> {
    let (relation, row) = parse_pattern(text)?;
    if row.contains(&Value::Null) { Err(NO_WILDCARD) } else { Ok((relation, row)) }
}

/// The same, with `null` for each `_`.
pub fn parse_pattern(text: &str) -> Result<(String, Row), &'static str> {
    let (relation, rest) = text.split_once('(').ok_or(ROW_FORM)?;
    let mut rest = rest.trim_end().strip_suffix(')').ok_or(ROW_FORM)?.trim();
    let mut row = Row::new();
    while !rest.is_empty() {
        if !row.is_empty() {
            rest = rest.strip_prefix(',').ok_or(ROW_FORM)?.trim_start();
        }
        let (value, length) = parse_value(rest).ok_or(ROW_FORM)?;
        row.push(if &rest[..length] == "_" { Value::Null } else { value });
        rest = rest[length..].trim_start();
    }
    Ok((relation.trim().to_owned(), row))
}

/// The value that a text starts with, and how many bytes it takes.
fn parse_value(text: &str) -> Option<(Value, usize)> {
    if text.starts_with('"') {
        let mut strings = serde_json::Deserializer::from_str(text).into_iter::<String>();
        return Some((strings.next()?.ok()?.into(), strings.byte_offset()));
    }
    let mut documents = serde_json::Deserializer::from_str(text).into_iter::<IgnoredAny>();
    if text.starts_with(['{', '[']) && documents.next()?.is_ok() {
        let (document, rest) = text.split_at(documents.byte_offset());
        if rest.trim_start().chars().next().is_none_or(|next| next == ',') {
            return Some((document.into(), document.len()));
        }
    }
    let word = text.split(',').next()?.trim_end();
    (!word.is_empty()).then(|| (word.parse::<i64>().map_or_else(|_| word.into(), Value::from), word.len()))
}

/// Reads the symbols in some columns of a row as the JSON that they spell. Any other symbol there is a JSON string.
pub fn read_json_texts(row: &mut Row, json_columns: &[usize]) {
    for (_, value) in row.iter_mut().enumerate().filter(|(column, _)| json_columns.contains(column)) {
        if let Some(json) = as_json(value) {
            *value = json;
        }
    }
}

pub fn as_json(value: &Value) -> Option<Value> {
    cutwater_api::exact_json::from_slice(value.as_str()?.as_bytes()).ok()
}

pub fn show_row(relation: &str, row: &Row) -> String {
    format!("{relation}({})", row.iter().map(show_value).collect::<Vec<_>>().join(", "))
}

/// A transaction's `meta` after two spaces, or nothing.
pub fn show_meta(meta: Option<&cutwater_client::Meta>) -> String {
    meta.map(|meta| format!("  {}", String::from_iter(meta.as_str().chars().map(escape_control)))).unwrap_or_default()
}

/// Rules on one line. They may be another's, too.
pub fn show_text(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join(" ").chars().map(escape_control).collect()
}

pub fn parse_position(text: &str) -> Result<(String, u64), &'static str> {
    let parsed = text.split_once(':').and_then(|(source, position)| Some((source.to_owned(), position.parse().ok()?)));
    parsed.ok_or("write a position as SOURCE:NUMBER")
}

/// What meets all of these conditions: the greatest position of each source.
pub fn greatest(conditions: impl IntoIterator<Item = (String, u64)>) -> Positions {
    let mut positions = Positions::new();
    for (source, position) in conditions {
        let known = positions.entry(source).or_default();
        *known = position.max(*known);
    }
    positions
}

pub fn show_stamp(CutInfo { cut, time, positions, stale, behind, .. }: &CutInfo) -> String {
    let stale = if stale.is_empty() { String::new() } else { format!("  stale: {}", stale.join(",")) };
    let behind =
        behind.iter().map(|(tenant, at)| format!("  behind: {} at cut {}", show_value(&tenant.clone().into()), at.cut));
    let behind = String::from_iter(behind);
    format!("cut {cut}  {time}  {}{stale}{behind}", show_positions(positions))
}

/// A row as the HTTP interface has it.
pub fn json_row(values: &[cutwater_rows::Value]) -> Row {
    let json = |value: &cutwater_rows::Value| match value {
        cutwater_rows::Value::Symbol(_) => value.to_string().into(),
        cutwater_rows::Value::Number(number) => (*number).into(),
    };
    values.iter().map(json).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn what_is_shown_can_be_read_back() {
        let row = vec![json!("vm-1"), json!(-22), json!("22"), json!(""), json!("a, \"b\")\n"), json!("\u{9b}2J")];
        let shown = show_row("r", &row);
        assert_eq!(shown, r#"r(vm-1, -22, "22", "", "a, \"b\")\n", "\u009b2J")"#);
        assert_eq!(parse_row(&shown), Ok(("r".to_owned(), row)));
        assert_eq!(parse_row(" r ( ) "), Ok(("r".to_owned(), Row::new())));
    }

    #[test]
    fn an_underscore_is_a_symbol_only_in_quotes() {
        assert_eq!(parse_row("flaw(glibc, _ )"), Err(NO_WILDCARD));
        let row = vec![json!("_"), json!("_a")];
        assert_eq!(parse_row(&show_row("r", &row)), Ok(("r".to_owned(), row)));
    }

    #[test]
    fn a_malformed_row_is_refused() {
        for text in ["r", "r(a", "r(a,)", "r(,a)", "r(\"a)", "r(\"a\" b)"] {
            assert_eq!(parse_row(text), Err(ROW_FORM), "{text}");
        }
    }
}
