//! Garbage collection of symbols, by mark and sweep.
//!
//! Marking reads every row, so a collection waits until its cost is amortized by enough new symbols or deleted rows.

use crate::{
    symbols::Symbols,
    table::{Table, words::gather},
};

/// Symbols may always grow by this much between sweeps.
const MIN_GROWTH_BYTES: usize = 2048;
/// They may also grow by their own size, or by that of the tables, divided by these.
const SYMBOLS_SHARE: usize = 2;
const TABLES_SHARE: usize = 32;
/// A sweep is also due once the tables have shrunk by this factor.
const SHRINKAGE: usize = 4;

/// Knows when a sweep is due.
#[derive(Default)]
pub struct SymbolCollector {
    /// The size of the symbols after the last sweep, and the greatest size of the tables since.
    symbol_bytes: usize,
    table_bytes: usize,
    /// Whether the next sweep is due whatever those say.
    is_due: bool,
    /// How many there have been.
    pub sweeps: u64,
}

impl SymbolCollector {
    /// Makes the next sweep due.
    pub fn hasten(&mut self) {
        self.is_due = true;
    }

    /// If it is due, frees each symbol that is neither in `tables`, whose size is `table_bytes`, nor `held` elsewhere.
    pub fn sweep<'a>(
        &mut self,
        symbols: &mut Symbols,
        table_bytes: usize,
        tables: impl Iterator<Item = &'a Table>,
        held: impl Iterator<Item = &'a u32>,
    ) {
        self.table_bytes = self.table_bytes.max(table_bytes);
        let growth = MIN_GROWTH_BYTES.max(self.symbol_bytes / SYMBOLS_SHARE).max(table_bytes / TABLES_SHARE);
        if !self.is_due && symbols.bytes() <= self.symbol_bytes + growth && table_bytes >= self.table_bytes / SHRINKAGE
        {
            return;
        }
        let mut in_use = mark(tables, symbols);
        held.for_each(|&word| in_use[word as usize] = true);
        symbols.retain(|word| in_use[word as usize]);
        *self = SymbolCollector { symbol_bytes: symbols.bytes(), table_bytes, is_due: false, sweeps: self.sweeps + 1 };
    }
}

/// The memory of the symbols that are in some tables or among some constants, and in none of the `others`.
pub fn bytes_only_in<'a>(
    (tables, constants): (impl Iterator<Item = &'a Table>, impl Iterator<Item = &'a u32>),
    others: impl Iterator<Item = &'a Table>,
    symbols: &Symbols,
) -> usize {
    let (mut is_held, is_in_others) = (mark(tables, symbols), mark(others, symbols));
    constants.for_each(|&word| is_held[word as usize] = true);
    let words = (0..symbols.bound()).filter(|&word| is_held[word] && !is_in_others[word]);
    words.map(|word| Symbols::bytes_of(symbols.text(word as u32).len())).sum()
}

/// For each word, whether any of some tables holds it.
fn mark<'a>(tables: impl Iterator<Item = &'a Table>, symbols: &Symbols) -> Vec<bool> {
    let mut is_held = vec![false; symbols.bound()];
    for table in tables {
        let offsets = table.symbol_offsets();
        for id in table.ids() {
            gather(table.words(id), &offsets).for_each(|word| is_held[word as usize] = true);
        }
    }
    is_held
}
