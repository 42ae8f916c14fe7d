//! Writes chunks: from the words of an evaluator, from plain rows, or from some rows of another chunk.

use std::{hash::Hash, ops::Range};

use foldhash::HashMap;

use super::{Chunk, Columns, HEAD_BYTES, MAX_EXPANSION, MAX_ROWS, MIN_ROWS, columns::Layout};
use crate::{ChangesBuilder, Sign, Value, varint};

/// A longer row stays plain, so that it can be sent in parts.
const MAX_ROW_BYTES: usize = 4 << 10;
/// So many rows at most are coded a column at a time. The limits are checked between two such batches.
const BATCH_ROWS: usize = 2048;
const FIRST_BATCH_ROWS: usize = 32;
/// Where rows turn out to repeat too little, so many times as many go plain before the next try.
const PLAIN_FACTOR: usize = 4;
/// Upper bounds on the headers of a chunk and of each column.
const CHUNK_HEADER_BYTES: usize = HEAD_BYTES + 12;
const COLUMN_HEADER_BYTES: usize = 12;

/// See [`ChangesBuilder::push_chunk`].
#[inline]
pub(crate) fn push_chunk<'v, K: Copy + Eq + Hash>(
    out: &mut ChangesBuilder,
    (sign, rows, width): (Sign, Range<usize>, usize),
    max_bytes: usize,
    key: impl Fn(usize, usize) -> K,
    value: impl Fn(usize, K) -> Value<'v>,
) -> usize {
    let (key, value) = (&key, &value);
    let values = |row| (0..width).map(move |column| value(column, key(row, column)));
    let (mut plain_rows, mut plain_bytes) = (MIN_ROWS, max_bytes);
    if rows.len() >= MIN_ROWS && (1..=MAX_ROW_BYTES).contains(&values(rows.start).map(Value::size).sum()) {
        let chunk = ChunkBuilder::from_keys(rows.clone(), width, max_bytes, key, value);
        if chunk.write(sign, out) {
            return chunk.rows;
        }
        (plain_rows, plain_bytes) =
            (plain_rows.max(PLAIN_FACTOR * chunk.rows), max_bytes.max(PLAIN_FACTOR * chunk.size));
    }
    let (enough, mut taken) = (out.size() + plain_bytes, 0);
    while taken < rows.len().min(plain_rows) && out.size() < enough {
        out.push_values(sign, values(rows.start + taken));
        taken += 1;
    }
    taken
}

/// A chunk under construction. Its columns may have codes and values beyond those that it has accepted.
struct ChunkBuilder<'v> {
    columns: Vec<ColumnBuilder<'v>>,
    rows: usize,
    /// As plain rows.
    size: usize,
    /// Those of the rows of a batch.
    lengths: Vec<usize>,
}

#[derive(Clone, Default)]
struct ColumnBuilder<'v> {
    values: Vec<Value<'v>>,
    /// That of each value.
    sizes: Vec<u32>,
    codes: Vec<u16>,
    accepted: Counts,
    proposed: Counts,
}

/// What the size of a column depends on.
#[derive(Clone, Copy, Default)]
struct Counts {
    rows: usize,
    runs: usize,
    values: usize,
    dictionary_bytes: usize,
    /// With a value for each row.
    direct_bytes: usize,
}

impl Counts {
    /// The smallest layout, after the length of its values and codes.
    fn best(self) -> (usize, Layout) {
        let each = if self.values <= 256 { (self.rows, Layout::Narrow) } else { (2 * self.rows, Layout::Wide) };
        let (codes, layout) = each.min((4 * self.runs, Layout::Runs));
        (self.dictionary_bytes + codes, layout).min((self.direct_bytes, Layout::Direct))
    }
}

/// An upper bound on the length of a chunk.
fn stored_size(columns: impl Iterator<Item = Counts>) -> usize {
    CHUNK_HEADER_BYTES + columns.map(|counts| COLUMN_HEADER_BYTES + counts.best().0).sum::<usize>()
}

impl<'v> ChunkBuilder<'v> {
    fn new(width: usize) -> Self {
        ChunkBuilder { columns: vec![ColumnBuilder::default(); width], rows: 0, size: 0, lengths: Vec::new() }
    }

    /// With as many of the first rows as fit, which may be none.
    fn from_keys<K: Copy + Eq + Hash>(
        rows: Range<usize>,
        width: usize,
        max_bytes: usize,
        key: impl Fn(usize, usize) -> K,
        value: impl Fn(usize, K) -> Value<'v>,
    ) -> Self {
        let (mut chunk, mut batch) = (ChunkBuilder::new(width), rows.start..rows.start + FIRST_BATCH_ROWS);
        let (mut dictionaries, mut keys, mut new) = (vec![HashMap::default(); width], Vec::new(), Vec::new());
        loop {
            for (index, (column, dictionary)) in chunk.columns.iter_mut().zip(&mut dictionaries).enumerate() {
                // Keys and values are fetched in loops of their own, so that their cache misses overlap.
                keys.clear();
                keys.extend(batch.clone().map(|row| key(row, index)));
                assign_codes(&keys, dictionary, &mut column.codes, &mut new);
                column.values.extend(new.drain(..).map(|key| value(index, key)));
            }
            if !chunk.accept(max_bytes) {
                return chunk;
            }
            let stored = stored_size(chunk.columns.iter().map(|column| column.accepted));
            let fitting = |used: usize, most: usize| (most - used) * chunk.rows / used;
            let room = fitting(stored, max_bytes).min(fitting(chunk.size, MAX_EXPANSION * max_bytes));
            let left = rows.len().min(MAX_ROWS) - chunk.rows;
            if left == 0 || room < left.min(FIRST_BATCH_ROWS) {
                return chunk;
            }
            batch = batch.end..batch.end + left.min(room).min(7 * chunk.rows).min(BATCH_ROWS);
        }
    }

    /// Accepts the rows that its columns have been given since, unless one is long or they do not fit.
    fn accept(&mut self, max_bytes: usize) -> bool {
        self.lengths.clear();
        self.lengths.resize(self.columns[0].codes.len() - self.rows, 0);
        self.columns.iter_mut().for_each(|column| column.propose(&mut self.lengths));
        let entry = |&length: &usize| length + if length < 64 { 1 } else { 2 };
        let size = self.size + self.lengths.iter().map(entry).sum::<usize>();
        let fits = self.lengths.iter().all(|&length| length <= MAX_ROW_BYTES)
            && size <= max_bytes.saturating_mul(MAX_EXPANSION)
            && stored_size(self.columns.iter().map(|column| column.proposed)) <= max_bytes;
        if fits {
            (self.rows, self.size) = (self.rows + self.lengths.len(), size);
            self.columns.iter_mut().for_each(|column| column.accepted = column.proposed);
        }
        fits
    }

    /// Adds it to a list, unless it saves less than a quarter, which would not pay for dividing it. Returns whether it did.
    fn write(&self, sign: Sign, out: &mut ChangesBuilder) -> bool {
        let stored = stored_size(self.columns.iter().map(|column| column.accepted));
        if 4 * stored > 3 * self.size {
            return false;
        }
        out.push_entries(self.size, |bytes| {
            let start = bytes.len();
            bytes.reserve(stored);
            bytes.extend_from_slice(&[0x80 | u8::from(sign == Sign::Insert), 0, 0, 0, 0, 0]);
            [self.rows, self.size, self.columns.len()].into_iter().for_each(|number| varint::put(bytes, number as u64));
            self.columns.iter().for_each(|column| column.write(bytes));
            let length = (bytes.len() - start - HEAD_BYTES) as u32;
            bytes[start + 2..start + HEAD_BYTES].copy_from_slice(&length.to_le_bytes());
        });
        true
    }
}

/// Appends the code of each key, and to `new` the keys that had none.
#[inline]
fn assign_codes<K: Copy + Eq + Hash>(keys: &[K], known: &mut HashMap<K, u16>, codes: &mut Vec<u16>, new: &mut Vec<K>) {
    let mut last = None;
    known.reserve(keys.len().min(FIRST_BATCH_ROWS.max(7 * known.len())));
    codes.extend(keys.iter().map(|&key| match last {
        Some((same, code)) if same == key => code,
        _ => {
            let next = known.len() as u16;
            let code = *known.entry(key).or_insert_with(|| {
                new.push(key);
                next
            });
            last = Some((key, code));
            code
        }
    }));
}

impl ColumnBuilder<'_> {
    /// Counts the rows beyond those that are accepted, and adds the size of its value to the length of each.
    fn propose(&mut self, lengths: &mut [usize]) {
        let Counts { rows, runs, values, dictionary_bytes, mut direct_bytes } = self.accepted;
        self.sizes.extend(self.values[values..].iter().map(|value| value.size().min(MAX_ROW_BYTES + 1) as u32));
        for (length, &code) in lengths.iter_mut().zip(&self.codes[rows..]) {
            let size = self.sizes[usize::from(code)] as usize;
            *length += size;
            direct_bytes += size;
        }
        let codes = &self.codes[rows.saturating_sub(1)..];
        let changes: u32 = codes.iter().zip(&codes[1..]).map(|(code, next)| u32::from(code != next)).sum();
        self.proposed = Counts {
            rows: self.codes.len(),
            runs: runs.max(1) + changes as usize,
            values: self.values.len(),
            dictionary_bytes: dictionary_bytes + self.sizes[values..].iter().sum::<u32>() as usize,
            direct_bytes,
        };
    }

    fn write(&self, out: &mut Vec<u8>) {
        let Counts { rows, values, dictionary_bytes, .. } = self.accepted;
        let ((length, layout), codes) = (self.accepted.best(), &self.codes[..rows]);
        let (count, value_bytes) = if layout == Layout::Direct { (rows, length) } else { (values, dictionary_bytes) };
        for number in [layout as usize, count, value_bytes, length - value_bytes] {
            varint::put(out, number as u64);
        }
        if layout != Layout::Direct {
            self.values[..values].iter().for_each(|value| value.encode(out));
        }
        match layout {
            Layout::Direct => codes.iter().for_each(|&code| self.values[usize::from(code)].encode(out)),
            Layout::Runs => {
                for run in codes.chunk_by(|code, next| code == next) {
                    out.extend_from_slice([run[0], (run.len() - 1) as u16].map(u16::to_le_bytes).as_flattened());
                }
            }
            Layout::Narrow => out.extend(codes.iter().map(|&code| code as u8)),
            Layout::Wide => out.extend(codes.iter().flat_map(|code| code.to_le_bytes())),
        }
    }
}

/// Copies subsets of the rows of a coded chunk. It works on the codes, and neither hashes nor compares a value.
pub(crate) struct Selector<'a> {
    sign: Sign,
    columns: Columns<'a>,
    cells: Vec<u32>,
    /// For each value, its code in the subset at hand plus one, or else 0.
    new_codes: Vec<u32>,
    subset: ChunkBuilder<'a>,
}

impl<'a> Selector<'a> {
    pub(crate) fn new(chunk: Chunk<'a>) -> Self {
        let (columns, subset) = (chunk.decode_all(), ChunkBuilder::new(chunk.width()));
        let (cells, new_codes) = (columns.cells(0..chunk.len()), vec![0; columns.values().len()]);
        Selector { sign: chunk.sign(), columns, cells, new_codes, subset }
    }

    /// Adds the rows with these indexes to a list.
    pub(crate) fn copy(&mut self, rows: &[u16], out: &mut ChangesBuilder) {
        if rows.len() >= MIN_ROWS && self.copy_coded(rows, out) {
            return;
        }
        let (values, width) = (self.columns.values(), self.subset.columns.len());
        for &row in rows {
            let row = &self.cells[usize::from(row) * width..][..width];
            out.push_values(self.sign, row.iter().map(|&cell| values[cell as usize]));
        }
    }

    fn copy_coded(&mut self, rows: &[u16], out: &mut ChangesBuilder) -> bool {
        let Selector { sign, columns, cells, new_codes, subset } = self;
        let (values, width) = (columns.values(), subset.columns.len());
        (subset.rows, subset.size) = (0, 0);
        for (index, column) in subset.columns.iter_mut().enumerate() {
            let cells = rows.iter().map(|&row| cells[usize::from(row) * width + index] as usize);
            column.accepted = Counts::default();
            column.values.clear();
            column.sizes.clear();
            column.codes.clear();
            column.codes.extend(cells.clone().map(|cell| {
                if new_codes[cell] == 0 {
                    column.values.push(values[cell]);
                    new_codes[cell] = column.values.len() as u32;
                }
                (new_codes[cell] - 1) as u16
            }));
            cells.for_each(|cell| new_codes[cell] = 0);
        }
        assert!(subset.accept(usize::MAX), "a chunk has no long row");
        subset.write(*sign, out)
    }
}
