//! Rows, and the little else that goes with them, as JSON.
//!
//! A control character takes six bytes of text, and a row may have millions. So rows are written a fragment at a time,
//! and the writer may stop after any.

use bytes::Bytes;
use cutwater_rows::{Fragment, Row, Unpacker, Value};
use serde::Serialize;

/// For each byte, whether a string cannot hold it as it is. Most of the work on a row is to find that it has none.
const IS_ESCAPED: [bool; 256] = {
    let mut table = [false; 256];
    table.split_at_mut(0x20).0.copy_from_slice(&[true; 0x20]);
    (table[b'"' as usize], table[b'\\' as usize]) = (true, true);
    table
};

/// Writes the rows of a list, with commas between them, as its bytes come.
#[derive(Default)]
pub(super) struct Rows {
    unpacker: Unpacker,
    pen: Pen,
}

impl Rows {
    pub(super) fn feed(&mut self, part: Bytes) {
        self.unpacker.feed(part);
    }

    /// Writes a fragment, and more until `out` is long enough. Returns false if it needs another part before that.
    #[inline]
    pub(super) fn render(&mut self, out: &mut Vec<u8>, enough: usize) -> bool {
        self.unpacker.unpack(|fragment| {
            self.pen.put(out, fragment);
            out.len() < enough
        })
    }

    /// The next row is the first of another list.
    pub(super) fn begin_list(&mut self) {
        self.pen.has_any = false;
    }

    /// Whether it has stopped within a row, and so perhaps within a string.
    pub(super) fn is_within_row(&self) -> bool {
        self.pen.separator.is_some()
    }
}

#[derive(Default)]
struct Pen {
    has_any: bool,
    /// Within a long row, what must come before its next value.
    separator: Option<&'static [u8]>,
}

impl Pen {
    #[inline]
    fn put(&mut self, out: &mut Vec<u8>, fragment: Fragment<'_>) {
        let Some(separator) = self.separator else {
            if std::mem::replace(&mut self.has_any, true) {
                out.push(b',');
            }
            out.push(b'[');
            match fragment {
                Fragment::Row(row) => put_values(out, row),
                _ => self.separator = Some(b""),
            }
            return;
        };
        self.separator = match fragment {
            Fragment::Text(text) => return put_text(out, text),
            Fragment::Number(number) => {
                out.extend_from_slice(separator);
                put_json(out, &number);
                Some(b",")
            }
            Fragment::Symbol => {
                out.extend_from_slice(separator);
                out.push(b'"');
                Some(b"\",")
            }
            Fragment::End => {
                out.extend_from_slice(separator.strip_suffix(b",").unwrap_or_default());
                out.push(b']');
                None
            }
            Fragment::Row(_) | Fragment::Begin => unreachable!("a row within a row"),
        };
    }
}

/// Writes a row's values, and closes it.
#[inline]
fn put_values(out: &mut Vec<u8>, row: Row<'_>) {
    put_each(out, row.values(), |out, value| match value {
        Value::Number(number) => put_json(out, &number),
        Value::Symbol(text) => {
            out.push(b'"');
            put_text(out, text);
            out.push(b'"');
        }
    });
    out.push(b']');
}

/// Writes whole characters of a string, without its quotes.
#[inline]
pub(super) fn put_text(out: &mut Vec<u8>, text: &[u8]) {
    if text.iter().any(|&byte| IS_ESCAPED[usize::from(byte)]) {
        let quote = out.len();
        put_json(out, &String::from_utf8_lossy(text));
        out.pop();
        out.remove(quote);
    } else {
        out.extend_from_slice(text);
    }
}

/// Writes items with commas between them.
pub(super) fn put_each<T>(out: &mut Vec<u8>, items: impl IntoIterator<Item = T>, mut put: impl FnMut(&mut Vec<u8>, T)) {
    for (index, item) in items.into_iter().enumerate() {
        if index > 0 {
            out.push(b',');
        }
        put(out, item);
    }
}

pub(super) fn put_key(out: &mut Vec<u8>, key: &str) {
    put_json(out, key);
    out.push(b':');
}

pub(super) fn put_json(out: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    serde_json::to_writer(out, value).expect("a vector takes any write");
}

#[cfg(test)]
pub(super) mod tests {
    use cutwater_rows::{Changes, ChangesBuilder, Sign};
    use fastrand::Rng;
    use serde_json::json;

    use super::*;

    /// Some rows, short and long, with every kind of character; and what they are in JSON.
    pub(in crate::http) fn any_rows(rng: &mut Rng, sign: Sign) -> (Changes, Vec<serde_json::Value>) {
        let (mut changes, mut rows) = (ChangesBuilder::default(), Vec::new());
        for _ in 0..rng.usize(..6) {
            let (width, most) = (rng.usize(..5), [1, 20, 500, 3000][rng.usize(..4)]);
            let value = |_| match rng.u8(..3) {
                0 => json!(rng.i64(..) >> rng.u8(..64)),
                _ => {
                    let length = rng.usize(..most);
                    let character = |_| ['a', '"', '\\', '\n', '\x01', 'é', '€', '🌊'][rng.usize(..8)];
                    json!(String::from_iter((0..length).map(character)))
                }
            };
            let row = Vec::from_iter((0..width).map(value));
            let values =
                row.iter().map(|value| value.as_str().map_or_else(|| value.as_i64().unwrap().into(), Value::from));
            changes.push_values(sign, values);
            rows.push(row.into());
        }
        (changes.finish(), rows)
    }

    /// Cuts bytes into parts, none of which is empty.
    pub(in crate::http) fn any_split(rng: &mut Rng, mut bytes: Bytes) -> Vec<Bytes> {
        let most = [1, 7, 1500, 20_000][rng.usize(..4)];
        Vec::from_iter(std::iter::from_fn(|| {
            (!bytes.is_empty()).then(|| bytes.split_to(rng.usize(1..=most).min(bytes.len())))
        }))
    }

    #[test]
    fn any_rows_cut_anywhere_are_written_as_if_they_were_whole() {
        for mut rng in (0..1000).map(Rng::with_seed) {
            let (changes, expected) = any_rows(&mut rng, Sign::Insert);
            let (mut rows, mut out) = (Rows::default(), b"[".to_vec());
            for part in any_split(&mut rng, changes.into_bytes()) {
                rows.feed(part);
                let mut fragment = Vec::new();
                while rows.render(&mut fragment, 0) {
                    assert!(str::from_utf8(&fragment).unwrap().len() < 7 << 10);
                    out.append(&mut fragment);
                }
            }
            assert_eq!(String::from_utf8(out).unwrap() + "]", serde_json::to_string(&expected).unwrap());
        }
    }
}
