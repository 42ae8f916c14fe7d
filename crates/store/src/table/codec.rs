//! Between encoded rows and the words of tables.

use std::ops::Range;

use cutwater_rows::{Changes, ChangesBuilder, Row, Sign, Type, Value};
use smallvec::{SmallVec, smallvec};

use crate::{
    parallel::{PARTITIONS, Parallelism, parallel_map},
    symbols::{BATCH_TEXTS, Symbols, same_text},
    table::{
        Lists, Record, Table,
        words::{BATCH_ROWS, Batch, join_words, split_words, width},
    },
};

/// A piece of a result ends with the row that takes it to this size.
pub const PIECE_BYTES: usize = 24 << 10;

/// Reads some columns of changes as the rows of a table.
struct Parser<'a> {
    wanted: SmallVec<[Option<Wanted>; 8]>,
    symbol_offsets: SmallVec<[u32; 8]>,
    width: usize,
    texts: Vec<&'a [u8]>,
}

/// A column of the changes that the table has.
#[derive(Clone, Copy)]
struct Wanted {
    /// Where its words go in a row.
    offset: usize,
    /// The place of its latest text among those of the batch.
    latest: Option<u32>,
}

/// Turns each change into a row of a table, which has these of its columns, and hands that to `count` with its sign.
pub fn decode<const N: usize>(
    (changes, columns): (&[Changes], &[usize]),
    table: &mut Table,
    (symbols, parallelism): (&mut Symbols, Parallelism),
    lists: &mut Lists<N>,
    count: impl Fn(&mut Record, i64, &mut Lists<N>) + Sync,
) {
    let bytes = changes.iter().map(Changes::size).sum::<usize>();
    if bytes > parallelism.bytes() {
        let rounds = bytes.div_ceil(PARTITIONS * parallelism.bytes());
        for shares in divide(changes, bytes.div_ceil(rounds * PARTITIONS)).chunks(PARTITIONS) {
            table.count_all(
                &mut parse_in_parallel(shares, columns, table, (symbols, parallelism)),
                parallelism,
                lists,
                &count,
            );
        }
        return;
    }
    let (mut parser, mut batch) = (Parser::new(columns, table), Batch::default());
    for changes in changes {
        let mut changes = changes.iter();
        while parser.parse(&mut changes, &mut batch, |texts| symbols.intern_all(texts)) {
            table.drain(&mut batch, |table, id, change| table.update(id, |row| count(row, change, lists)));
        }
    }
}

/// Divides changes into shares of about this size. To split a list is to read it, so only a long one is split.
fn divide(changes: &[Changes], size: usize) -> Vec<Vec<Changes>> {
    let (mut shares, mut before) = (Vec::new(), 0);
    for mut list in changes.iter().cloned() {
        while !list.is_empty() {
            let front = list.split_front(if list.size() > 2 * size { size } else { list.size() });
            shares.resize(before / size + 1, Vec::new());
            before += front.size();
            shares.last_mut().expect("a share").push(front);
        }
    }
    shares
}

/// Workers cannot intern. They number the unknown texts from the symbols' bound on, and replace those numbers
/// afterwards.
fn parse_in_parallel(
    shares: &[Vec<Changes>],
    columns: &[usize],
    table: &Table,
    (symbols, parallelism): (&mut Symbols, Parallelism),
) -> Vec<Batch> {
    let bound = symbols.bound() as u32;
    let parsed = parallel_map(parallelism, shares, |share| {
        let (mut parser, mut batch, mut unknown) = (Parser::new(columns, table), Batch::default(), Vec::new());
        let mut number = |text| {
            unknown.push(text);
            bound + unknown.len() as u32 - 1
        };
        for changes in share {
            let mut changes = changes.iter();
            while parser.parse(&mut changes, &mut batch, |texts| symbols.find_all(texts, &mut number)) {}
        }
        (batch, unknown)
    });
    let (mut batches, unknown): (Vec<_>, Vec<_>) = parsed.into_iter().unzip();
    let intern = |texts: &Vec<_>| Vec::from_iter(texts.chunks(BATCH_TEXTS).flat_map(|texts| symbols.intern_all(texts)));
    let words = Vec::from_iter(unknown.iter().map(intern));
    parallel_map(
        parallelism,
        batches.iter_mut().zip(words).filter(|(_, words)| !words.is_empty()),
        |(batch, words)| {
            let replace = |word: u32| word.checked_sub(bound).map_or(word, |number| words[number as usize]);
            replace_symbols(&mut batch.words, &table.symbol_offsets(), table.width(), replace);
        },
    );
    batches
}

impl<'a> Parser<'a> {
    fn new(columns: &[usize], table: &Table) -> Self {
        let mut wanted = smallvec![None; columns.iter().max().map_or(0, |last| last + 1)];
        for (at, &column) in columns.iter().enumerate() {
            wanted[column] = Some(Wanted { offset: table.offsets(at).start as usize, latest: None });
        }
        let texts = Vec::with_capacity(BATCH_TEXTS);
        Parser { wanted, symbol_offsets: table.symbol_offsets(), width: table.width(), texts }
    }

    /// Adds the next [`BATCH_ROWS`] changes to a batch. Returns whether there was any.
    #[inline]
    fn parse(
        &mut self,
        changes: &mut impl Iterator<Item = (Sign, Row<'a>)>,
        batch: &mut Batch,
        words_of: impl FnOnce(&[&'a [u8]]) -> SmallVec<[u32; BATCH_TEXTS]>,
    ) -> bool {
        let Parser { wanted, symbol_offsets, width, texts } = self;
        let (rows, first) = (batch.numbers.len(), batch.words.len());
        batch.words.resize(first + BATCH_ROWS * *width, 0);
        for (sign, row) in changes.take(BATCH_ROWS) {
            read(row, wanted, &mut batch.words[batch.numbers.len() * *width..], texts);
            batch.numbers.push(sign.count());
        }
        batch.words.truncate(batch.numbers.len() * *width);
        if !texts.is_empty() {
            let words = words_of(texts);
            replace_symbols(&mut batch.words[first..], symbol_offsets, *width, |place| words[place as usize]);
            wanted.iter_mut().flatten().for_each(|wanted| wanted.latest = None);
            texts.clear();
        }
        batch.numbers.len() > rows
    }
}

#[inline]
fn replace_symbols(rows: &mut [u32], offsets: &[u32], width: usize, replace: impl Fn(u32) -> u32) {
    for &offset in offsets {
        let mut at = offset as usize;
        while let Some(word) = rows.get_mut(at) {
            *word = replace(*word);
            at += width;
        }
    }
}

/// Writes the words of a row. For a symbol that is, yet, its place among `texts`.
#[inline(always)]
fn read<'a>(row: Row<'a>, wanted: &mut [Option<Wanted>], words: &mut [u32], texts: &mut Vec<&'a [u8]>) {
    for (wanted, value) in wanted.iter_mut().zip(row.values()) {
        let Some(Wanted { offset, latest }) = wanted else { continue };
        match value {
            Value::Number(number) => words[*offset..][..2].copy_from_slice(&split_words(number)),
            Value::Symbol(text) => {
                // Neighbouring rows tend to share values, and comparing a text is cheaper than interning it.
                let place = latest.filter(|&place| same_text(texts[place as usize], text)).unwrap_or_else(|| {
                    texts.push(text);
                    texts.len() as u32 - 1
                });
                words[*offset] = *latest.insert(place);
            }
        }
    }
}

/// The value whose words come first.
#[inline]
pub fn value<'a>(kind: Type, words: &[u32], symbols: &'a Symbols) -> Value<'a> {
    match kind {
        Type::Symbol => Value::Symbol(symbols.text(words[0])),
        Type::Number => Value::Number(join_words(words)),
    }
}

/// Appends an insertion (1) or a deletion (-1).
#[inline]
pub fn encode(out: &mut ChangesBuilder, change: i64, kinds: &[Type], mut words: &[u32], symbols: &Symbols) {
    let values = kinds.iter().map(|&kind| {
        let value = value(kind, words, symbols);
        words = &words[width(kind)..];
        value
    });
    out.push_values(if change > 0 { Sign::Insert } else { Sign::Delete }, values);
}

/// Encoded changes, in lists of about [`PIECE_BYTES`]. So a large result is never copied to make room for more.
#[derive(Default)]
pub struct Pieces {
    /// The lists that are complete.
    pub full: Vec<Changes>,
    /// How many rows, and bytes, have ever been added.
    pub rows: usize,
    /// The size of all that has been added.
    pub bytes: usize,
    last: ChangesBuilder,
}

impl Pieces {
    /// Adds every row of a batch for a table, as an insertion (1) or a deletion (-1).
    pub fn add_batch(&mut self, batch: &mut Batch, change: i64, table: &Table, symbols: &Symbols) {
        (0..batch.numbers.len()).for_each(|at| self.add(change, table, batch.row(at, table.width()), symbols));
        batch.clear();
    }

    /// Runs a morsel over a partition of a table's touched rows, and adds those whose change is `wanted`.
    pub fn add_touched(
        &mut self,
        table: &Table,
        partition: &mut Range<usize>,
        wanted: impl Fn(i64) -> bool,
        (symbols, parallelism): (&Symbols, Parallelism),
    ) {
        let enough = self.bytes + parallelism.bytes();
        for id in partition.take(parallelism.work).map(|place| table.touched()[place]) {
            if wanted(table.change(id)) {
                self.add(table.change(id), table, table.words(id), symbols);
            }
            if self.bytes >= enough {
                return;
            }
        }
    }

    /// All that it holds. No list is empty.
    pub fn finish(&mut self) -> Vec<Changes> {
        if !self.last.is_empty() {
            self.full.push(self.last.finish());
        }
        std::mem::take(&mut self.full)
    }

    #[inline(always)]
    fn add(&mut self, change: i64, table: &Table, words: &[u32], symbols: &Symbols) {
        let before = self.last.size();
        encode(&mut self.last, change, table.kinds(), words, symbols);
        self.rows += 1;
        self.bytes += self.last.size() - before;
        if self.last.size() >= PIECE_BYTES {
            self.full.push(self.last.finish());
        }
    }
}
