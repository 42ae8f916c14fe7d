//! Writes chunks: from the words of an evaluator, from plain rows, or from some rows of another chunk.

use std::{hash::Hash, ops::Range};

use foldhash::HashMap;

use super::{Chunk, Columns, HEAD_BYTES, MAX_EXPANSION, MAX_ROWS, MIN_ROWS, columns::Layout};
use crate::{ChangesBuilder, Sign, Value, varint};

/// A longer row stays plain, so that it can be sent in parts.
const MAX_ROW_BYTES: usize = 4 << 10;
/// So many rows at most are coded a column at a time. The limits are checked between two such batches.
const BATCH_ROWS: usize = 2048;
const FIRST_BATCH_ROWS: usize = super::MIN_GROUP_ROWS;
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
    (min_rows, max_bytes): (usize, usize),
    key: impl Fn(usize, usize) -> K,
    value: impl Fn(usize, K) -> Value<'v>,
) -> usize {
    let (key, value) = (&key, &value);
    let values = |row| (0..width).map(move |column| value(column, key(row, column)));
    let (mut plain_rows, mut plain_bytes) = (MIN_ROWS, max_bytes);
    if rows.len() >= min_rows && (1..=MAX_ROW_BYTES).contains(&values(rows.start).map(Value::size).sum()) {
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
}

#[derive(Clone, Default)]
struct ColumnBuilder<'v> {
    values: Vec<Value<'v>>,
    /// That of each value, and the least and the greatest of those.
    sizes: Vec<u32>,
    extremes: [u32; 2],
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
        ChunkBuilder { columns: vec![ColumnBuilder::default(); width], rows: 0, size: 0 }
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
        let (mut dictionaries, mut keys) =
            (vec![Dictionary { keys: Vec::new(), codes: HashMap::default() }; width], Vec::new());
        loop {
            for (index, (column, dictionary)) in chunk.columns.iter_mut().zip(&mut dictionaries).enumerate() {
                // Keys and values are fetched in loops of their own, so that their cache misses overlap.
                keys.clear();
                keys.extend(batch.clone().map(|row| key(row, index)));
                dictionary.encode(&keys, &mut column.codes);
                column.values.extend(dictionary.keys[column.values.len()..].iter().map(|&key| value(index, key)));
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
        let rows = self.columns[0].codes.len();
        let values = self.columns.iter_mut().map(ColumnBuilder::propose).sum::<usize>();
        let Some(size) = self.headers(self.rows..rows).map(|headers| self.size + headers + values) else {
            return false;
        };
        let fits = size <= max_bytes.saturating_mul(MAX_EXPANSION)
            && stored_size(self.columns.iter().map(|column| column.proposed)) <= max_bytes;
        if fits {
            (self.rows, self.size) = (rows, size);
            self.columns.iter_mut().for_each(|column| column.accepted = column.proposed);
        }
        fits
    }

    /// The size of the headers that some rows would have if they were plain, unless one is long.
    fn headers(&self, rows: Range<usize>) -> Option<usize> {
        let header = |length: usize| (length <= MAX_ROW_BYTES).then_some(if length < 64 { 1 } else { 2 });
        let [least, most] = [0, 1].map(|end| header(self.columns.iter().map(|it| it.extremes[end] as usize).sum()));
        if least == most {
            return Some(least? * rows.len());
        }
        let mut lengths = vec![0; rows.len()];
        for ColumnBuilder { sizes, codes, .. } in &self.columns {
            lengths
                .iter_mut()
                .zip(&codes[rows.clone()])
                .for_each(|(sum, &code)| *sum += sizes[usize::from(code)] as usize);
        }
        lengths.into_iter().map(header).sum()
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

/// The distinct keys of a column, by code, and the code of each.
#[derive(Clone)]
struct Dictionary<K> {
    keys: Vec<K>,
    codes: HashMap<K, u16>,
}

impl<K: Copy + Eq + Hash> Dictionary<K> {
    /// Appends the code of each key. Keys often repeat the last, or come again in their first order, and those need no hashing.
    #[inline]
    fn encode(&mut self, mut keys: &[K], codes: &mut Vec<u16>) {
        self.codes.reserve(keys.len().min(FIRST_BATCH_ROWS.max(7 * self.keys.len())));
        codes.reserve(keys.len());
        while let Some((&key, rest)) = keys.split_first() {
            let code = *self.codes.entry(key).or_insert_with(|| {
                self.keys.push(key);
                (self.keys.len() - 1) as u16
            });
            codes.push(code);
            let (later, mut more) = (&self.keys[usize::from(code) + 1..], 0);
            if rest.first() == Some(&key) {
                more = rest.iter().take_while(|&&next| next == key).count();
                codes.resize(codes.len() + more, code);
            } else if rest.first() == later.first() {
                more = rest.iter().zip(later).take_while(|(next, known)| next == known).count();
                codes.extend((0..more as u16).map(|step| code + 1 + step));
            }
            keys = &rest[more..];
        }
    }
}

impl ColumnBuilder<'_> {
    /// Counts the rows beyond those that are accepted. Returns the size of their values.
    fn propose(&mut self) -> usize {
        let Counts { rows, runs, values, dictionary_bytes, direct_bytes } = self.accepted;
        self.sizes.extend(self.values[values..].iter().map(|value| value.size().min(MAX_ROW_BYTES + 1) as u32));
        let known = if values == 0 { [u32::MAX, 0] } else { self.extremes };
        self.extremes = self.sizes[values..].iter().fold(known, |[least, most], &it| [least.min(it), most.max(it)]);
        let added = match self.extremes {
            [least, most] if least == most => least as usize * (self.codes.len() - rows),
            _ => self.codes[rows..].iter().map(|&code| self.sizes[usize::from(code)] as usize).sum(),
        };
        let codes = &self.codes[rows.saturating_sub(1)..];
        let changes: u32 = codes.iter().zip(&codes[1..]).map(|(code, next)| u32::from(code != next)).sum();
        self.proposed = Counts {
            rows: self.codes.len(),
            runs: runs.max(1) + changes as usize,
            values: self.values.len(),
            dictionary_bytes: dictionary_bytes + self.sizes[values..].iter().sum::<u32>() as usize,
            direct_bytes: direct_bytes + added,
        };
        added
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
    /// A little more than the mean size of its rows.
    row_bytes: usize,
    /// For each value, its code in the subset at hand plus one, or else 0.
    new_codes: Vec<u32>,
    subset: ChunkBuilder<'a>,
}

impl<'a> Selector<'a> {
    pub(crate) fn new(chunk: Chunk<'a>) -> Self {
        let (columns, subset) = (chunk.decode_all(), ChunkBuilder::new(chunk.width()));
        let (cells, new_codes) = (columns.cells(0..chunk.len()), vec![0; columns.values().len()]);
        let row_bytes = chunk.size() / chunk.len() * 17 / 16 + 1;
        Selector { sign: chunk.sign(), columns, cells, row_bytes, new_codes, subset }
    }

    /// Adds the rows with these indexes to a list.
    pub(crate) fn copy(&mut self, rows: &[u16], out: &mut ChangesBuilder) {
        if rows.len() >= MIN_ROWS && self.copy_coded(rows, out) {
            return;
        }
        let (values, width) = (self.columns.values(), self.subset.columns.len());
        out.push_entries(0, |bytes| bytes.reserve(rows.len() * self.row_bytes));
        for &row in rows {
            let row = &self.cells[usize::from(row) * width..][..width];
            out.push_values(self.sign, row.iter().map(|&cell| values[cell as usize]));
        }
    }

    fn copy_coded(&mut self, rows: &[u16], out: &mut ChangesBuilder) -> bool {
        let Selector { sign, columns, cells, new_codes, subset, .. } = self;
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
