//! Rows, strings and keys as JSON.
//!
//! A control character takes six bytes of text, and a row may have millions. So rows are written a fragment at a time,
//! and the writer may stop after any.

use bytes::Bytes;
use cutwater_rows::{Fragment, Row, Unpacker, Value};
use serde::Serialize;

use super::chunk::ChunkEncoder;

/// For each byte, whether a string cannot hold it as it is. Most of the work on a row is to find that it has none.
const IS_ESCAPED: [bool; 256] = {
    let mut table = [false; 256];
    table.split_at_mut(0x20).0.copy_from_slice(&[true; 0x20]);
    (table[b'"' as usize], table[b'\\' as usize]) = (true, true);
    table
};

/// Writes the rows of a list, with commas between them, as its bytes come.
#[derive(Default)]
pub(crate) struct RowEncoder {
    unpacker: Unpacker,
    /// The chunk that has been written in part.
    chunk: Option<Box<ChunkEncoder>>,
    /// Whether the list has a row yet.
    has_rows: bool,
    /// Within a long row, what must come before its next value.
    separator: Option<&'static [u8]>,
    json: Option<Box<JsonColumns>>,
}

/// The columns of a source's relation whose texts are JSON, and are written as they are. Its rows come in no coded chunk.
struct JsonColumns {
    columns: Vec<usize>,
    /// How many values of a long row have begun.
    begun: usize,
}

impl JsonColumns {
    /// Does as [`put_fragment`].
    fn put(
        &mut self,
        out: &mut Vec<u8>,
        part: Fragment<'_>,
        has_rows: &mut bool,
        separator: &mut Option<&'static [u8]>,
    ) {
        match part {
            Fragment::Row(row) => {
                out.extend(std::mem::replace(has_rows, true).then_some(b','));
                return put_source_row(out, row, &self.columns);
            }
            Fragment::Begin => self.begun = 0,
            Fragment::Number(_) | Fragment::Null | Fragment::Symbol => self.begun += 1,
            Fragment::Text(_) | Fragment::End => {}
        }
        match part {
            Fragment::Symbol if self.columns.contains(&(self.begun - 1)) => {
                out.extend_from_slice(separator.replace(b",").unwrap_or_default())
            }
            Fragment::Text(text) if self.columns.contains(&(self.begun - 1)) => out.extend_from_slice(text),
            _ => put_fragment(out, part, has_rows, separator),
        }
    }
}

/// Writes a row as its source takes it, given the columns that hold JSON.
pub(crate) fn put_source_row(out: &mut Vec<u8>, row: Row<'_>, json_columns: &[usize]) {
    out.push(b'[');
    put_each(out, row.values().enumerate(), |out, (column, value)| {
        put_cell(out, value, json_columns.contains(&column))
    });
    out.push(b']');
}

/// The same for one value.
pub(super) fn put_cell(out: &mut Vec<u8>, value: Value<'_>, is_json: bool) {
    match value {
        Value::Symbol(text) if is_json && value != Value::NULL => out.extend_from_slice(text),
        _ => put_value(out, value),
    }
}

impl RowEncoder {
    pub(crate) fn feed(&mut self, part: Bytes) {
        self.unpacker.feed(part);
    }

    /// Writes a fragment, and more until `out` is long enough. Returns false if it needs another part before that.
    #[inline]
    pub(crate) fn render(&mut self, out: &mut Vec<u8>, limit_bytes: usize) -> bool {
        loop {
            if let Some(chunk) = &mut self.chunk {
                if chunk.render(out, limit_bytes, std::mem::replace(&mut self.has_rows, true)) {
                    self.chunk = None;
                }
                if out.len() >= limit_bytes {
                    return true;
                }
            }
            let is_long_enough = self.unpacker.unpack(|fragment| {
                match &mut self.json {
                    None => put_fragment(out, fragment, &mut self.has_rows, &mut self.separator),
                    Some(json) => json.put(out, fragment, &mut self.has_rows, &mut self.separator),
                }
                out.len() < limit_bytes
            });
            self.chunk = self.unpacker.take_chunk().map(|chunk| ChunkEncoder::new(chunk).into());
            if is_long_enough || self.chunk.is_none() {
                return is_long_enough;
            }
        }
    }

    /// The next row is the first of another list.
    pub(crate) fn begin_list(&mut self) {
        self.has_rows = false;
    }

    /// These columns of the rows that follow hold JSON.
    pub(crate) fn set_json_columns(&mut self, columns: &[usize]) {
        self.json = (!columns.is_empty()).then(|| JsonColumns { columns: columns.to_vec(), begun: 0 }.into());
    }

    /// Whether it has stopped within a row, and so perhaps within a string.
    pub(crate) fn is_within_row(&self) -> bool {
        self.separator.is_some()
    }
}

/// Writes a fragment, and updates the two fields of a [`RowEncoder`] that say where in its list it is.
#[inline]
fn put_fragment(out: &mut Vec<u8>, fragment: Fragment<'_>, has_rows: &mut bool, separator: &mut Option<&'static [u8]>) {
    let Some(before) = *separator else {
        if std::mem::replace(has_rows, true) {
            out.push(b',');
        }
        out.push(b'[');
        match fragment {
            Fragment::Row(row) => put_values(out, row),
            _ => *separator = Some(b""),
        }
        return;
    };
    *separator = match fragment {
        Fragment::Text(text) => return put_text(out, text),
        Fragment::Number(number) => {
            out.extend_from_slice(before);
            put_json(out, &number);
            Some(b",")
        }
        Fragment::Null => {
            out.extend_from_slice(before);
            out.extend_from_slice(b"null");
            Some(b",")
        }
        Fragment::Symbol => {
            out.extend_from_slice(before);
            out.push(b'"');
            Some(b"\",")
        }
        Fragment::End => {
            out.extend_from_slice(before.strip_suffix(b",").unwrap_or_default());
            out.push(b']');
            None
        }
        Fragment::Row(_) | Fragment::Begin => unreachable!("a row within a row"),
    };
}

/// Writes a row's values, and closes it.
#[inline]
fn put_values(out: &mut Vec<u8>, row: Row<'_>) {
    put_each(out, row.values(), put_value);
    out.push(b']');
}

#[inline]
pub(super) fn put_value(out: &mut Vec<u8>, value: Value<'_>) {
    match value {
        Value::Number(number) => put_json(out, &number),
        Value::NULL => out.extend_from_slice(b"null"),
        Value::Symbol(text) => {
            out.push(b'"');
            put_text(out, text);
            out.push(b'"');
        }
    }
}

/// Whether a string cannot hold a text as it is.
#[inline]
fn needs_escapes(text: &[u8]) -> bool {
    // Without a branch, so that it is a few vector instructions.
    let in_block =
        |block: &[u8; 16]| block.iter().fold(false, |any, &it| any | (it < 0x20) | (it == b'"') | (it == b'\\'));
    match text.last_chunk() {
        Some(last) => text.as_chunks().0.iter().any(in_block) || in_block(last),
        None => text.iter().any(|&byte| IS_ESCAPED[usize::from(byte)]),
    }
}

/// Writes whole characters of a string, without its quotes.
#[inline]
pub(crate) fn put_text(out: &mut Vec<u8>, text: &[u8]) {
    if needs_escapes(text) {
        let quote = out.len();
        put_json(out, &String::from_utf8_lossy(text));
        out.pop();
        out.remove(quote);
    } else {
        out.extend_from_slice(text);
    }
}

/// Writes items with commas between them.
pub(crate) fn put_each<T>(out: &mut Vec<u8>, items: impl IntoIterator<Item = T>, mut put: impl FnMut(&mut Vec<u8>, T)) {
    for (index, item) in items.into_iter().enumerate() {
        if index > 0 {
            out.push(b',');
        }
        put(out, item);
    }
}

pub(crate) fn put_key(out: &mut Vec<u8>, key: &str) {
    put_json(out, key);
    out.push(b':');
}

pub(crate) fn put_json(out: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    serde_json::to_writer(out, value).expect("a vector takes any write");
}

/// Writes the member `meta`, after another. Its text was checked when it was written.
pub(super) fn put_meta(out: &mut Vec<u8>, meta: Option<&str>) {
    if let Some(meta) = meta {
        out.extend_from_slice(b",\"meta\":");
        out.extend_from_slice(meta.as_bytes());
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use cutwater_rows::{Changes, ChangesBuilder, Sign};
    use fastrand::Rng;
    use serde_json::json;

    use super::*;

    /// Some rows, short and long, with every kind of character; and what they are in JSON.
    pub(crate) fn any_rows(rng: &mut Rng, sign: Sign) -> (Changes, Vec<serde_json::Value>) {
        let (mut changes, mut rows) = (ChangesBuilder::default(), Vec::new());
        for _ in 0..rng.usize(..6) {
            let (width, most) = (rng.usize(..5), [1, 20, 500, 3000][rng.usize(..4)]);
            let is_chunk = most <= 20 && rng.u8(..4) == 0;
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
            if is_chunk {
                let picks = Vec::from_iter((0..260).map(|_| Vec::from_iter((0..width).map(|_| rng.usize(..width)))));
                let (values, key) = (Vec::from_iter(values), |row: usize, column: usize| picks[row][column]);
                let count = changes.push_chunk(sign, 0..picks.len(), width, 1 << 16, key, |_, pick| values[pick]);
                rows.extend(picks[..count].iter().map(|picks| picks.iter().map(|&pick| row[pick].clone()).collect()));
            } else {
                changes.push_values(sign, values);
                rows.push(row.into());
            }
        }
        (changes.finish(), rows)
    }

    /// Cuts bytes into parts, none of which is empty.
    pub(crate) fn any_split(rng: &mut Rng, mut bytes: Bytes) -> Vec<Bytes> {
        let most = [1, 7, 1500, 20_000][rng.usize(..4)];
        Vec::from_iter(std::iter::from_fn(|| {
            (!bytes.is_empty()).then(|| bytes.split_to(rng.usize(1..=most).min(bytes.len())))
        }))
    }

    #[test]
    fn any_rows_cut_anywhere_are_written_as_if_they_were_whole() {
        for mut rng in (0..1000).map(Rng::with_seed) {
            let (changes, expected) = any_rows(&mut rng, Sign::Insert);
            let (mut rows, mut out) = (RowEncoder::default(), b"[".to_vec());
            for part in any_split(&mut rng, changes.bytes().clone()) {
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
