//! Between encoded rows and the words of tables.

use cutwater_rows::{Changes, ChangesBuilder, Sign, Type, Value};

use super::table::{Batch, Table, join_words, split_words, width};
use crate::symbols::Symbols;

/// Counts each change in a table that has these of its columns, which are in ascending order.
pub(super) fn decode(changes: &Changes, columns: &[usize], table: &mut Table, symbols: &mut Symbols) {
    let (mut batch, mut words) = (Batch::default(), Vec::with_capacity(table.width()));
    // Neighbouring rows tend to share values, and comparing a text is cheaper than interning it.
    let mut recent: Vec<Option<(&[u8], u32)>> = vec![None; columns.len()];
    for (sign, row) in changes.iter() {
        let (mut values, mut passed) = (row.values(), 0);
        for (&column, recent) in columns.iter().zip(&mut recent) {
            match (values.nth(column - passed).expect("a value for each column"), *recent) {
                (Value::Number(number), _) => words.extend(split_words(number)),
                (Value::Symbol(text), Some((same, word))) if text == same => words.push(word),
                (Value::Symbol(text), _) => words.push(recent.insert((text, symbols.intern(text))).1),
            }
            passed = column + 1;
        }
        assert_eq!(words.len(), table.width(), "a row has the types of its relation");
        if batch.push(words.drain(..), sign.count()) {
            table.add_all(&mut batch);
        }
    }
    table.add_all(&mut batch);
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
