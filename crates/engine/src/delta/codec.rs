//! Between encoded rows and the words of tables.

use cutwater_rows::{Changes, ChangesBuilder, Row, Sign, Type, Value};
use smallvec::{SmallVec, smallvec};

use super::{
    table::Table,
    words::{BATCH_ROWS, Batch, join_words, split_words, width},
};
use crate::symbols::{BATCH_TEXTS, Symbols, same_text};

/// A column of the changes that the table has.
#[derive(Clone, Copy)]
struct Wanted {
    /// Where its words go in a row.
    offset: usize,
    /// The place of its latest text among those of the batch.
    latest: Option<u32>,
}

/// Turns each change into a row of a table, which has these of its columns, and has `count` drain them into it.
pub(super) fn decode(
    changes: &Changes,
    columns: &[usize],
    table: &mut Table,
    symbols: &mut Symbols,
    mut count: impl FnMut(&mut Table, &mut Batch),
) {
    let mut wanted: SmallVec<[Option<Wanted>; 8]> = smallvec![None; columns.iter().max().map_or(0, |last| last + 1)];
    for (at, &column) in columns.iter().enumerate() {
        wanted[column] = Some(Wanted { offset: table.offsets(at).start as usize, latest: None });
    }
    let (symbol_offsets, width) = (table.symbol_offsets(), table.width());
    let (mut changes, mut batch, mut texts) =
        (changes.iter().peekable(), Batch::default(), Vec::with_capacity(BATCH_TEXTS));
    while changes.peek().is_some() {
        for (sign, row) in changes.by_ref().take(BATCH_ROWS) {
            batch.numbers.push(sign.count());
            let start = batch.words.len();
            batch.words.extend(std::iter::repeat_n(0, width));
            read(row, &mut wanted, &mut batch.words[start..], &mut texts);
        }
        let interned = symbols.intern_all(&texts);
        for &offset in &symbol_offsets {
            let places = batch.words[offset as usize..].iter_mut().step_by(width);
            places.for_each(|word| *word = interned[*word as usize]);
        }
        count(table, &mut batch);
        wanted.iter_mut().flatten().for_each(|wanted| wanted.latest = None);
        texts.clear();
    }
}

/// Writes the words of a row. For a symbol that is, as yet, its place among `texts`.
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
pub(super) fn value<'a>(kind: Type, words: &[u32], symbols: &'a Symbols) -> Value<'a> {
    match kind {
        Type::Symbol => Value::Symbol(symbols.text(words[0])),
        Type::Number => Value::Number(join_words(words)),
    }
}

/// Appends a row that comes (1) or goes (-1).
#[inline]
pub(super) fn encode(out: &mut ChangesBuilder, change: i64, kinds: &[Type], mut words: &[u32], symbols: &Symbols) {
    let values = kinds.iter().map(|&kind| {
        let value = value(kind, words, symbols);
        words = &words[width(kind)..];
        value
    });
    out.push_values(if change > 0 { Sign::Insert } else { Sign::Delete }, values);
}
