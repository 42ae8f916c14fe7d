//! How a key is spelled: all that can differ between two keys which name the same row, such as `a`, `"a"` and `{"id": "a"}`.
//!
//! To Kafka those are different keys, so one's tombstone leaves the others, and compaction keeps a record of each. A topic is
//! therefore held to one spelling. Then its keys and its rows correspond one to one, and no key need be remembered.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::connect::{Datum, Message};
use crate::Relation;

/// The choices that some keys have shown, each by its number. Checkpoints hold them, so they may never be numbered otherwise.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Spelling(BTreeMap<u16, u16>);

/// Below this, a choice is how a class of characters is written.
const HEX_CASE: u16 = 0xff;
/// These two are added to a column's index: the JSON type of its value, and whether a null is written or left out.
const TYPE: u16 = 0x100;
const NULL: u16 = 0x4000;
/// This is added to the set of columns that a key has: a checksum of all that is around their values.
const LAYOUT: u16 = 0x8000;

impl Spelling {
    pub(super) fn of(key: &[u8], relation: &Relation) -> Spelling {
        let Some(message) = Message::parse_key(key) else { return Spelling([(LAYOUT | 1, 0)].into()) };
        let (mut spelling, mut values, mut present) = (Spelling::default(), Vec::new(), 0);
        let fields = message.payload().fields();
        for (index, column) in (0..).zip(relation.columns.iter().filter(|column| column.is_key)) {
            let value = fields.as_ref().map_or(Some(message.payload()), |fields| fields.get(&column.name));
            match value.map(Datum::json) {
                None | Some("null") => _ = spelling.0.insert(NULL + index, value.is_some().into()),
                Some(json) => spelling.note_value(index, json),
            }
            present ^= u16::from(value.is_some()) << (index % 15);
            values.extend(value.map(|value| (value.json().as_ptr().addr() - key.as_ptr().addr(), value.json().len())));
        }
        values.sort_unstable();
        let (mut checksum, mut end) = (0, 0);
        for (start, length) in values.into_iter().chain([(key.len(), 0)]) {
            (checksum, end) = (crc32c::crc32c_append(checksum + 1, &key[end..start]) >> 1, start + length);
        }
        spelling.0.insert(LAYOUT | present, (checksum as u16).max(1));
        spelling
    }

    fn note_value(&mut self, index: u16, json: &str) {
        let Some(mut rest) = json.strip_prefix('"').and_then(|it| it.strip_suffix('"')) else {
            self.0.insert(TYPE + index, matches!(json, "true" | "false").into());
            return;
        };
        self.0.insert(TYPE + index, 2);
        while let Some(first) = rest.chars().next() {
            let (code, length) = match rest.as_bytes() {
                [b'\\', b'u', ..] => (u32::from_str_radix(&rest[2..6], 16).expect("it is JSON"), 6),
                [b'\\', b'b' | b'f' | b'n' | b'r' | b't', ..] => (u32::from(b'\n'), 2),
                [b'\\', escaped, ..] => (u32::from(*escaped), 2),
                _ => (first.into(), first.len_utf8()),
            };
            if let Some(letter) = rest[..length].chars().skip(2).find(char::is_ascii_alphabetic) {
                self.0.insert(HEX_CASE, letter.is_ascii_uppercase().into());
            }
            self.0.insert(class_of(code), if first == '\\' { length as u16 } else { 0 });
            rest = &rest[length..];
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What the two have chosen differently, if anything.
    pub(super) fn difference(&self, other: &Spelling) -> Option<&'static str> {
        let (&choice, _) = other.0.iter().rfind(|(choice, way)| self.0.get(choice).is_some_and(|own| own != *way))?;
        Some(match choice {
            LAYOUT.. => "its form, its spaces, the order of its fields or its schema",
            NULL.. => "whether it writes a null",
            TYPE.. => "the type of a value",
            _ => "how it escapes a character",
        })
    }

    pub(super) fn learn(&mut self, other: &Spelling) {
        self.0.extend(&other.0);
    }
}

/// Every writer of JSON that we know of treats all the characters of a class alike.
fn class_of(code: u32) -> u16 {
    match code {
        0x08..=0x0a | 0x0c | 0x0d => 0,
        0..0x20 => 1,
        0x20..0x80 if b"\"\\/<>&'=+`\x7f".contains(&(code as u8)) => code as u16,
        0x20..0x80 => 2,
        0x80..0xa0 => 3,
        0x2028 | 0x2029 => 4,
        0x2000..0x2100 => 5,
        0xd800..0xe000 | 0x10000.. => 6,
        _ => 7,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Column, ColumnType};

    fn agree(columns: &[&str], a: &str, b: &str) -> bool {
        let column =
            |name: &&str| Column { name: (*name).into(), kind: ColumnType::Symbol, is_key: true, default: None };
        let relation = Relation { name: "vm".into(), columns: columns.iter().map(column).collect(), has_key: true };
        Spelling::of(a.as_bytes(), &relation).difference(&Spelling::of(b.as_bytes(), &relation)).is_none()
    }

    #[test]
    fn no_two_spellings_of_one_key_agree() {
        let wrapped = r#"{"schema":null,"payload":{"a":7}}"#;
        let sevens = ["7", r#""7""#, r#" "7""#, r#""\u0037""#, r#"{"a":7}"#, r#"{"a": 7}"#, r#"{"a":"7"}"#, wrapped];
        let accents = ["é/", r#""é/""#, r#""é\/""#, r#""\u00e9/""#, r#""\u00E9/""#, r#""é\u002f""#];
        let pairs = [r#"{"a":1,"b":null}"#, r#"{"b":null,"a":1}"#, r#"{"a":1}"#, r#"{"a":true}"#, r#"{"a":2,"a":1}"#];
        for (columns, keys) in [(&["a"][..], &sevens[..]), (&["a"], &accents), (&["a", "b"], &pairs)] {
            for (a, b) in keys.iter().flat_map(|a| keys.iter().map(move |b| (a, b))) {
                assert_eq!(agree(columns, a, b), a == b, "{a} {b}");
            }
        }
    }

    #[test]
    fn the_keys_of_one_writer_agree() {
        for (a, b) in [("a", "7"), ("true", "{a"), (r#""a\n""#, r#""\u0001\"""#), (r#""é\u003c""#, r#""\u2028😀""#)]
        {
            assert!(agree(&["a"], a, b), "{a} {b}");
        }
        for other in [r#"{"a":-22.5,"b":"yz"}"#, r#"{"a":1,"b":null}"#, r#"{"a":1}"#] {
            assert!(agree(&["a", "b"], r#"{"a":1,"b":"x"}"#, other), "{other}");
        }
    }
}
