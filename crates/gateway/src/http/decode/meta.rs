//! A transaction's `meta`. It is kept as it was written, so that no number is rounded, but for the space between its tokens.

use cutwater_api::parse_meta;
use serde_json::value::RawValue;

/// The longest, without that space.
const META_BYTES: usize = 1 << 10;
/// It goes into the operator's events, and JSON parsers refuse a document that is nested much deeper.
const MAX_DEPTH: usize = 32;

/// Checks it, and puts it on one line.
pub(super) fn compact(meta: &RawValue) -> Result<String, String> {
    let (mut text, mut depth, mut is_in_string, mut is_escaped) = (String::new(), 0, false, false);
    for character in meta.get().chars() {
        match character {
            _ if is_escaped => is_escaped = false,
            '\\' => is_escaped = true,
            '"' => is_in_string = !is_in_string,
            _ if is_in_string => {}
            '{' | '[' => depth += 1,
            '}' | ']' => depth -= 1,
            _ if character.is_ascii_whitespace() => continue,
            _ => {}
        }
        text.push(character);
        if text.len() > META_BYTES || depth > MAX_DEPTH {
            return Err(format!("`meta` may be {META_BYTES} bytes, and {MAX_DEPTH} levels deep"));
        }
    }
    match parse_meta(&text) {
        Ok(_) => Ok(text),
        Err(_) => Err("`meta` must be an object, with strings of Unicode and numbers within a double's range".into()),
    }
}
