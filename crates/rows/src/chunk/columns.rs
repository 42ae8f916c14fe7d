//! Reads the columns of a chunk.

use std::ops::Range;

use smallvec::{SmallVec, smallvec};

use super::Chunk;
use crate::{Row, Value, packed, varint};

/// Some columns of a chunk. Their texts and codes stay in its bytes.
pub struct Columns<'a> {
    /// The dictionaries, one after another.
    values: SmallVec<[Value<'a>; 32]>,
    columns: SmallVec<[(Range<usize>, Codes<'a>); 8]>,
}

/// One of them.
#[derive(Clone, Copy)]
pub struct Column<'c, 'a> {
    /// Its dictionary, which may have a value more than once. Some row has each.
    pub values: &'c [Value<'a>],
    /// Which of those each row has.
    pub codes: Codes<'a>,
}

/// For each row, an index into a dictionary.
#[derive(Clone, Copy)]
pub struct Codes<'a> {
    layout: Layout,
    rows: u32,
    bytes: &'a [u8],
}

/// How codes are stored. All are little-endian.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Layout {
    /// Not at all: each row has a value of its own.
    Direct,
    /// For each run of equal codes, 16 bits of code and 16 of its length less one.
    Runs,
    /// In 8 bits each.
    Narrow,
    /// In 16 bits each.
    Wide,
}

impl<'a> Chunk<'a> {
    /// These columns, which must be distinct, in this order. Others are skipped.
    #[inline]
    pub fn decode(&self, wanted: &[usize]) -> Columns<'a> {
        let mut places: SmallVec<[Option<u32>; 16]> = smallvec![None; wanted.iter().max().map_or(0, |last| last + 1)];
        (0..).zip(wanted).for_each(|(place, &column)| places[column] = Some(place));
        let (rows, codes) = (self.rows, Codes { layout: Layout::Direct, rows: self.rows as u32, bytes: &[] });
        let mut decoded = Columns { values: SmallVec::new(), columns: SmallVec::new() };
        decoded.columns.extend((0..wanted.len()).map(|place| (place * rows..(place + 1) * rows, codes)));
        match self.coded {
            Some((_, columns)) => decoded.read_coded(columns, &places),
            None => decoded.transpose(self, &places),
        }
        decoded
    }

    /// All of its columns.
    pub fn decode_all(&self) -> Columns<'a> {
        self.decode(&SmallVec::<[_; 16]>::from_iter(0..self.width()))
    }

    /// Shows `visit` each row.
    #[inline]
    pub(crate) fn for_each(&self, mut visit: impl FnMut(Row<'_>)) {
        if !self.is_coded() {
            return packed::entries(self.bytes).for_each(|(_, row)| visit(row));
        }
        let (columns, mut row) = (self.decode_all(), Vec::new());
        let values = columns.values();
        for cells in columns.cells(0..self.rows).chunks(self.width()) {
            row.clear();
            cells.iter().for_each(|&cell| values[cell as usize].encode(&mut row));
            visit(Row::from_bytes(&row));
        }
    }
}

impl<'a> Columns<'a> {
    #[inline]
    fn transpose(&mut self, chunk: &Chunk<'a>, places: &[Option<u32>]) {
        self.values.resize(self.columns.len() * chunk.rows, Value::Number(0));
        let values = &mut self.values[..];
        for (index, (_, row)) in packed::entries(chunk.bytes).enumerate() {
            for (place, value) in places.iter().zip(row.values()) {
                if let &Some(place) = place {
                    values[place as usize * chunk.rows + index] = value;
                }
            }
        }
    }

    fn read_coded(&mut self, mut bytes: &'a [u8], places: &[Option<u32>]) {
        for place in places {
            let [layout, count, values, codes] = [(); 4].map(|()| varint::take(&mut bytes) as usize);
            let [values, codes] = [values, codes].map(|length| bytes.split_off(..length).expect("a whole column"));
            let &Some(place) = place else { continue };
            let (range, own) = &mut self.columns[place as usize];
            *range = self.values.len()..self.values.len() + count;
            (own.layout, own.bytes) = ([Layout::Direct, Layout::Runs, Layout::Narrow, Layout::Wide][layout], codes);
            self.values.reserve(count);
            self.values.extend(Row::from_bytes(values).values());
        }
    }

    /// The column at this place among those that were wanted.
    #[inline]
    pub fn get(&self, place: usize) -> Column<'_, 'a> {
        let (values, codes) = self.columns[place].clone();
        Column { values: &self.values[values], codes }
    }

    /// The dictionaries one after another, in the order of the chunk's columns.
    pub fn values(&self) -> &[Value<'a>] {
        &self.values
    }

    /// Some rows, one after another, each value as its index among [`Columns::values`].
    pub fn cells(&self, rows: Range<usize>) -> Vec<u32> {
        let width = self.columns.len();
        let mut cells = vec![0; rows.len() * width];
        for (place, (values, codes)) in self.columns.iter().enumerate() {
            let first = values.start;
            codes.visit(rows.clone(), |row, code| cells[(row - rows.start) * width + place] = (first + code) as u32);
        }
        cells
    }
}

impl Codes<'_> {
    /// Appends for each row what its code picks of some items, of which there is one for each value of the dictionary.
    #[inline]
    pub fn expand<T: Copy>(self, items: &[T], out: &mut Vec<T>) {
        match self.layout {
            Layout::Direct => out.extend_from_slice(&items[..self.rows as usize]),
            Layout::Runs => self.runs().for_each(|(code, length)| out.resize(out.len() + length, items[code])),
            Layout::Narrow => out.extend(self.bytes.iter().map(|&code| items[usize::from(code)])),
            Layout::Wide => out.extend(self.bytes.as_chunks().0.iter().map(|&code| items[read_u16(code)])),
        }
    }

    /// Shows `visit` the index and the code of each row, in order.
    #[inline]
    pub fn for_each(self, visit: impl FnMut(usize, usize)) {
        self.visit(0..self.rows as usize, visit);
    }

    #[inline]
    fn visit(self, rows: Range<usize>, mut visit: impl FnMut(usize, usize)) {
        match self.layout {
            Layout::Direct => rows.for_each(|row| visit(row, row)),
            Layout::Runs => {
                let mut start = 0;
                for (code, length) in self.runs() {
                    (start.max(rows.start)..(start + length).min(rows.end)).for_each(|row| visit(row, code));
                    start += length;
                }
            }
            Layout::Narrow => rows.for_each(|row| visit(row, self.bytes[row].into())),
            Layout::Wide => rows.for_each(|row| visit(row, read_u16(self.bytes.as_chunks().0[row]))),
        }
    }

    /// Each with its code and its length.
    #[inline]
    fn runs(self) -> impl Iterator<Item = (usize, usize)> {
        self.bytes.as_chunks().0.iter().map(|&[a, b, c, d]| (read_u16([a, b]), read_u16([c, d]) + 1))
    }
}

#[inline]
fn read_u16(bytes: [u8; 2]) -> usize {
    u16::from_le_bytes(bytes).into()
}
