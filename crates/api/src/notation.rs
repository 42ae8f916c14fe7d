//! Names and values within a sentence for people.

use serde_json::Value;

/// How many names of a list are given.
const MAX_NAMES: usize = 4;

/// The first few names, and how many more there are.
pub fn some_of(names: &[String]) -> String {
    match names.split_at_checked(MAX_NAMES) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

/// A symbol that would be mistaken is quoted as in JSON. Other people's are shown too, so none gets to send control characters to a terminal.
pub fn show_value(value: &Value) -> String {
    let plain = |character: char| character.is_alphanumeric() || "_-./:@".contains(character);
    match value.as_str() {
        Some(text) if !matches!(text, "" | "_") && text.chars().all(plain) && text.parse::<i64>().is_err() => {
            text.to_owned()
        }
        _ => value.to_string().chars().map(escape_control).collect(),
    }
}

/// JSON leaves some control characters as they are, among them U+009B, which begins a terminal's commands.
pub fn escape_control(character: char) -> String {
    if character.is_control() { format!("\\u{:04x}", u32::from(character)) } else { character.into() }
}
