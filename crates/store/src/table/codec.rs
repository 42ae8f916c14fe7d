//! Between encoded rows and the words of tables. Both are columnar, so a text is interned or copied once for each chunk.

use std::iter::Peekable;

use cutwater_rows::{Changes, ChangesBuilder, Chunk, STREAM_CHUNK_BYTES, Sign, Type, Value};
use smallvec::SmallVec;

use super::{
    NONE, Table, clusters,
    hash::RowId,
    record::OMITTED,
    words::{BATCH_ROWS, Column, Columns, OwnedColumns, few, join_words, split_numbers, width, word_at},
};
use crate::{
    buffer::Buffer,
    parallel::{BULK_MORSELS, Parallelism, parallel_map},
    symbols::{Symbols, prefetch_text},
};

/// A piece of a result ends with the row or the chunk that takes it to this size, as plain rows.
pub const PIECE_BYTES: usize = 24 << 10;

/// Less is not worth counting beforehand, to make room for it.
const RESERVED_BYTES: usize = 1 << 10;

/// Threads count no more chunks at once.
const BULK_CHUNKS: usize = 128;

/// Fewer rows are encoded one by one, and would wait for each text in turn.
const PLAIN_ROWS: usize = 32;

/// Rows that no table holds, as a [`Column`] for each word: those of a chunk, or those that a join has derived.
#[derive(Default)]
pub struct Gathered {
    columns: OwnedColumns,
    rows: usize,
    /// How many of them have been encoded.
    encoded: usize,
}

/// The texts of all of so many columns go together, so that the cache misses overlap in a chunk of one row too.
#[inline]
fn texts<'a>(coded: &cutwater_rows::Columns<'a>, columns: usize) -> SmallVec<[&'a [u8]; 16]> {
    let mut texts = SmallVec::new();
    for values in (0..columns).map(|at| coded.get(at).values).filter(|it| matches!(it[0], Value::Symbol(_))) {
        texts.extend(
            values.iter().map(|value| if let Value::Symbol(text) = *value { text } else { unreachable!("a symbol") }),
        );
    }
    texts
}

impl Gathered {
    /// The most words that are worth gathering for a chunk.
    const WORDS: usize = 1 << 18;

    /// Interns the texts of the `wanted` columns, and skips the others.
    pub fn decode(chunk: &Chunk, wanted: &[usize], symbols: &mut Symbols) -> Gathered {
        let coded = chunk.decode(wanted);
        let texts = texts(&coded, wanted.len());
        let words = if texts.is_empty() { Buffer::default() } else { symbols.intern_all(&texts) };
        Gathered::expand(&coded, (wanted.len(), chunk.len()), &words)
    }

    /// The same with several chunks, on threads. Only the new texts are left to one.
    pub fn decode_in_bulk(
        chunks: &[Chunk],
        wanted: &[usize],
        symbols: &mut Symbols,
        parallelism: Parallelism,
    ) -> Vec<Gathered> {
        let mut searched = parallel_map(parallelism, chunks, |chunk| {
            let coded = chunk.decode(wanted);
            let texts = texts(&coded, wanted.len());
            let words = symbols.find_all(&texts);
            let new: (Vec<_>, Vec<_>) = texts.into_iter().enumerate().filter(|&(at, _)| words[at] == NONE).unzip();
            (coded, chunk.len(), words, new)
        });
        for (_, _, words, (places, texts)) in &mut searched {
            places.iter().zip(&*symbols.intern_all(texts)).for_each(|(&at, &word)| words[at] = word);
        }
        parallel_map(parallelism, searched, |(coded, rows, words, _)| {
            Gathered::expand(&coded, (wanted.len(), rows), &words)
        })
    }

    /// So many columns and rows, given the words of their [`texts`].
    #[inline]
    fn expand(coded: &cutwater_rows::Columns, (width, rows): (usize, usize), mut words: &[u32]) -> Gathered {
        let mut columns = OwnedColumns::new();
        for cutwater_rows::Column { values, codes } in (0..width).map(|at| coded.get(at)) {
            let mut push = |dictionary: Buffer| match dictionary.len() {
                1 => columns.push(dictionary),
                _ => {
                    let mut column = Buffer::new();
                    codes.expand(&dictionary, &mut column);
                    columns.push(column);
                }
            };
            let number =
                |value: &Value| if let Value::Number(number) = *value { number } else { unreachable!("a number") };
            match values[0] {
                Value::Symbol(_) => {
                    push(words.split_off(..values.len()).expect("a word for each text").iter().copied().collect())
                }
                Value::Number(_) => {
                    split_numbers(&Buffer::from_iter(values.iter().map(number))).into_iter().for_each(push)
                }
            }
        }
        Gathered { columns, rows, encoded: 0 }
    }

    /// How many rows it has.
    pub fn len(&self) -> usize {
        self.rows
    }

    /// The words at some offsets, of all its rows. Without rows there are none.
    pub fn columns(&self, offsets: impl Iterator<Item = usize>) -> Columns<'_> {
        few(offsets.take_while(|_| self.rows > 0).map(|offset| &self.columns[offset][..]))
    }

    /// Its rows a batch at a time: the words at some offsets, and how many rows those are.
    pub fn batches(&self, offsets: impl Iterator<Item = usize> + Clone) -> impl Iterator<Item = (Columns<'_>, usize)> {
        (0..self.rows).step_by(BATCH_ROWS).map(move |first| {
            let rows = first..self.rows.min(first + BATCH_ROWS);
            let columns = offsets.clone().map(|offset| &self.columns[offset][..]);
            (few(columns.map(|column| column.get(rows.clone()).unwrap_or(column))), rows.len())
        })
    }

    /// Adds a batch of rows. Returns whether it is time to encode them.
    pub fn add(&mut self, columns: &[Column], rows: usize) -> bool {
        self.columns.resize_with(columns.len(), Buffer::new);
        for (own, &column) in
            self.columns.iter_mut().zip(columns).filter(|(own, new)| own.len() != 1 || own[..] != ***new)
        {
            let only = own.first().copied().unwrap_or(0);
            own.resize(self.rows, only);
            own.extend_from_slice(column);
            if self.rows > 0 {
                own.resize(self.rows + rows, column[0]);
            }
        }
        self.rows += rows;
        self.rows * columns.len().max(4) >= Gathered::WORDS
    }

    /// Whether all have been encoded.
    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    /// Appends the next of them, as insertions (1) or deletions (-1), until `out` is a piece. They may be [grouped](clusters) by a column.
    pub fn encode(
        &mut self,
        out: &mut ChangesBuilder,
        (change, group): (i64, Option<usize>),
        kinds: &[Type],
        symbols: &Symbols,
    ) {
        if let Some(group) = group.filter(|_| self.encoded == 0) {
            let offset = kinds[..group].iter().map(|&kind| width(kind)).sum::<usize>();
            if let Some(order) = clusters::order(self.columns[offset].iter().copied()) {
                for column in self.columns.iter_mut().filter(|column| column.len() > 1) {
                    *column = order.iter().map(|&at| column[at as usize]).collect();
                }
            }
        }
        let (mut columns, first) = (self.columns.iter().map(|column| &column[..]), self.encoded);
        let pairs = few(kinds.iter().map(|&kind| pair(kind, &mut columns, &[0])));
        let columns = &pairs[..];
        let words = |row: usize, column: usize| columns[column].map(|words| word_at(words, first + row));
        self.encoded += encode(out, (change, STREAM_CHUNK_BYTES), group, (kinds, self.rows - first), symbols, words);
        drop(pairs);
        if self.encoded == self.rows {
            self.columns.clear();
            (self.rows, self.encoded) = (0, 0);
        }
    }
}

/// Counts changes in a table that has all their columns. `counted` is shown their ids, a batch at a time.
pub fn load(table: &mut Table, lists: &[Changes], symbols: &mut Symbols, mut counted: impl FnMut(&[RowId])) {
    let all = few(0..table.kinds().len());
    if lists.iter().map(Changes::size).sum::<usize>() >= RESERVED_BYTES {
        table.reserve(lists.iter().map(Changes::growth).sum::<i64>().max(0) as usize);
    }
    for chunk in lists.iter().flat_map(Changes::chunks) {
        for (columns, rows) in Gathered::decode(&chunk, &all, symbols).batches(0..table.width()) {
            counted(&table.add_all(&columns, rows, chunk.sign().count()));
        }
    }
}

/// The same on threads. Only the order of the touched rows differs.
pub fn load_in_bulk(table: &mut Table, lists: &[Changes], symbols: &mut Symbols, parallelism: Parallelism) {
    let growth = lists.iter().map(Changes::growth).sum::<i64>();
    table.reserve(growth.max(0) as usize);
    let (all, offsets) = (Vec::from_iter(0..table.kinds().len()), Vec::from_iter(0..table.width()));
    let mut chunks = lists.iter().flat_map(Changes::chunks).peekable();
    while let Some(group) = take_bulk(&mut chunks, parallelism) {
        let (change, rows) = (group[0].sign().count(), group.iter().map(Chunk::len).sum());
        let decoded = Gathered::decode_in_bulk(&group, &all, symbols, parallelism.for_bulk(rows));
        table.count_in_bulk(parallelism, (&Vec::from_iter(&decoded), &offsets), |_, _, row| (row.add(change), false).1);
        table.index_in_bulk(parallelism);
    }
}

/// The next chunks of one sign, as many as threads count at once.
pub fn take_bulk<'c>(
    chunks: &mut Peekable<impl Iterator<Item = Chunk<'c>>>,
    parallelism: Parallelism,
) -> Option<Vec<Chunk<'c>>> {
    let (sign, mut group, mut rows) = (chunks.peek()?.sign(), Vec::new(), 0);
    while let Some(chunk) =
        chunks.next_if(|it| it.sign() == sign && group.len() < BULK_CHUNKS && rows < BULK_MORSELS * parallelism.rows())
    {
        rows += group.push_mut(chunk).len();
    }
    Some(group)
}

/// Appends one row of a table, as an insertion (1) or a deletion (-1).
pub fn encode_row(out: &mut ChangesBuilder, change: i64, table: &Table, id: RowId, symbols: &Symbols) {
    encode_rows(out, (change, STREAM_CHUNK_BYTES), table, &[id], symbols);
}

/// The same with the first of several, in chunks of at most so many bytes, until `out` is a piece. Returns how many it has taken.
pub fn encode_rows(
    out: &mut ChangesBuilder,
    form: (i64, usize),
    table: &Table,
    ids: &[RowId],
    symbols: &Symbols,
) -> usize {
    encode_columns(out, form, (table, table.kinds().len()), ids, symbols)
}

/// The same for a stream, with rows that may have been [grouped](clusters) by a column.
pub fn encode_groups(
    out: &mut ChangesBuilder,
    (change, group): (i64, Option<usize>),
    table: &Table,
    ids: &[RowId],
    symbols: &Symbols,
) -> usize {
    encode_table(out, (change, STREAM_CHUNK_BYTES), group, (table, table.kinds().len()), ids, symbols)
}

/// The same as [`encode_rows`], with only the first so many columns.
pub fn encode_columns(
    out: &mut ChangesBuilder,
    form: (i64, usize),
    columns: (&Table, usize),
    ids: &[RowId],
    symbols: &Symbols,
) -> usize {
    encode_table(out, form, None, columns, ids, symbols)
}

fn encode_table(
    out: &mut ChangesBuilder,
    form: (i64, usize),
    group: Option<usize>,
    (table, columns): (&Table, usize),
    ids: &[RowId],
    symbols: &Symbols,
) -> usize {
    let (rows, mut places) = (table.records.rows(), table.records.places.iter().map(|&place| place as usize));
    let places = few(table.kinds().iter().map(|&kind| pair(kind, &mut places, OMITTED as usize)));
    let places = &places[..];
    encode(out, form, group, (&table.kinds()[..columns], ids.len()), symbols, |row, column| {
        let ([low, high], id) = (places[column], ids[row]);
        [rows.get(id, low), if high == OMITTED as usize { 0 } else { rows.get(id, high) }]
    })
}

/// The two items of a number, or that of a symbol and another.
fn pair<T: Copy>(kind: Type, items: &mut impl Iterator<Item = T>, other: T) -> [T; 2] {
    std::array::from_fn(|word| if word < width(kind) { items.next().expect("one for each word") } else { other })
}

#[inline]
fn encode(
    out: &mut ChangesBuilder,
    (change, chunk_bytes): (i64, usize),
    group: Option<usize>,
    (kinds, rows): (&[Type], usize),
    symbols: &Symbols,
    words: impl Fn(usize, usize) -> [u32; 2],
) -> usize {
    let value = |column: usize, key: i64| match kinds[column] {
        Type::Symbol => {
            // A chunk copies its texts only once it has them all.
            let text = symbols.text(key as u32);
            prefetch_text(text);
            Value::Symbol(text)
        }
        Type::Number => Value::Number(key),
    };
    let (sign, key) =
        (if change > 0 { Sign::Insert } else { Sign::Delete }, |row, column| join_words(&words(row, column)));
    if rows < PLAIN_ROWS {
        let columns = (0..kinds.len()).filter(|&column| kinds[column] == Type::Symbol);
        let mut words = Buffer::new();
        columns.for_each(|column| words.extend((0..rows).map(|row| key(row, column) as u32)));
        symbols.prefetch(&words);
    }
    let mut done = 0;
    while done < rows && (done == 0 || out.size() < PIECE_BYTES) {
        done += match group.filter(|_| rows >= PLAIN_ROWS) {
            None => out.push_chunk(sign, done..rows, kinds.len(), chunk_bytes, key, value),
            Some(group) => {
                let length = clusters::first_length(rows - done, |row| key(done + row, group) == key(done, group));
                out.push_group(sign, done..done + length, kinds.len(), chunk_bytes, key, value)
            }
        };
    }
    done
}
