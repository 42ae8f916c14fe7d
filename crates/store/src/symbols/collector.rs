//! Garbage collection of symbols, by mark and sweep.
//!
//! Marking reads every row, so a collection waits until its cost is amortized by enough new symbols or deleted rows.
//!
//! A program's collection is incremental: it does a *slice* after each step, so that no step waits for all of it. The rows are
//! marked from the last to the first, as a table only ever moves them down. A word can get into a record that has been marked
//! only with a touched row, and those are marked before each commit: the write barrier of Dijkstra et al. (1978).

use crate::{
    symbols::Symbols,
    table::{Table, hash::RowId},
};

/// Symbols may always grow by this much between sweeps.
const MIN_GROWTH_BYTES: usize = 2048;
/// They may also grow by their own size, or by that of the tables, divided by these.
const SYMBOLS_SHARE: usize = 2;
const TABLES_SHARE: usize = 32;
/// A sweep is also due once the tables have shrunk by this factor.
const SHRINKAGE: usize = 4;
/// A slice has so many rows or symbols, and so many more for each row that its step has touched. So it keeps ahead of the garbage.
const SLICE_ITEMS: usize = 1 << 12;
const ITEMS_PER_CHANGE: usize = 32;

/// Knows when a sweep is due, and how far it has come.
#[derive(Default)]
pub struct SymbolCollector {
    /// The size of the symbols after the last sweep, and the greatest size of the tables since.
    symbol_bytes: usize,
    table_bytes: usize,
    /// Whether the next sweep is due whatever those say.
    is_due: bool,
    collection: Option<Box<Collection>>,
    /// How many rows the last step has touched.
    changes: usize,
    /// How many sweeps there have been.
    pub sweeps: u64,
}

crate::image_of_fields!(SymbolCollector { symbol_bytes, table_bytes, is_due, collection, changes, sweeps });

/// One that is under way.
struct Collection {
    marks: Marks,
    /// So many tables have been marked, and the next from this id on.
    tables: usize,
    marked_from: RowId,
    /// The words below this have yet to be swept.
    unswept: u32,
}

crate::image_of_fields!(Collection { marks, tables, marked_from, unswept });

/// A bit for each word that there was at the start.
struct Marks(Vec<u64>);

crate::image_of_fields!(Marks { 0 });

impl SymbolCollector {
    /// Makes the next sweep due, and whole.
    pub fn hasten(&mut self) {
        (self.is_due, self.collection) = (true, None);
    }

    /// If it is due, frees each symbol that is neither in `tables`, whose size is `table_bytes`, nor `held` elsewhere.
    pub fn sweep<'a>(
        &mut self,
        symbols: &mut Symbols,
        table_bytes: usize,
        tables: impl Iterator<Item = &'a Table>,
        held: impl Iterator<Item = &'a u32>,
    ) {
        self.is_due |= self.is_worthwhile(symbols, table_bytes);
        self.sweep_slice(symbols, table_bytes, tables, held);
    }

    /// Does a slice of that, between steps. The tables must be the same each time, and pass [`SymbolCollector::before_commit`].
    pub fn sweep_slice<'a>(
        &mut self,
        symbols: &mut Symbols,
        table_bytes: usize,
        tables: impl Iterator<Item = &'a Table>,
        held: impl Iterator<Item = &'a u32>,
    ) {
        symbols.recent = 0;
        if !self.is_worthwhile(symbols, table_bytes) && !self.is_due && self.collection.is_none() {
            return;
        }
        let collection = self.collection.get_or_insert_with(|| {
            let (marks, unswept) = (Marks::new(symbols), symbols.bound() as u32);
            Box::new(Collection { marks, tables: 0, marked_from: RowId::MAX, unswept })
        });
        let mut items = if self.is_due { usize::MAX } else { SLICE_ITEMS + ITEMS_PER_CHANGE * self.changes };
        if collection.mark(tables, held, &mut items) && collection.sweep(symbols, items) {
            let (symbol_bytes, sweeps) = (symbols.bytes(), self.sweeps + 1);
            *self = SymbolCollector { symbol_bytes, table_bytes, sweeps, ..SymbolCollector::default() };
        }
    }

    /// Keeps the symbols of the rows that a step has touched from a collection that is under way.
    pub fn before_commit(&mut self, tables: &[Table]) {
        self.changes = tables.iter().map(|table| table.touched().len()).sum();
        if let Some(collection) = &mut self.collection {
            tables.iter().for_each(|table| collection.marks.add_rows(table, table.touched().iter().copied()));
        }
    }

    fn is_worthwhile(&mut self, symbols: &Symbols, table_bytes: usize) -> bool {
        self.table_bytes = self.table_bytes.max(table_bytes);
        let growth = MIN_GROWTH_BYTES.max(self.symbol_bytes / SYMBOLS_SHARE).max(table_bytes / TABLES_SHARE);
        symbols.bytes() > self.symbol_bytes + growth || table_bytes < self.table_bytes / SHRINKAGE
    }
}

impl Collection {
    /// Marks so many more rows. Returns whether all have been.
    fn mark<'a>(
        &mut self,
        tables: impl Iterator<Item = &'a Table>,
        held: impl Iterator<Item = &'a u32>,
        items: &mut usize,
    ) -> bool {
        for table in tables.skip(self.tables) {
            let end = self.marked_from.min(table.bound());
            self.marked_from = (end as usize).saturating_sub(*items) as RowId;
            table.visit_symbols(self.marked_from..end, |word| self.marks.add(word));
            if self.marked_from > 0 {
                return false;
            }
            (self.tables, self.marked_from, *items) = (self.tables + 1, RowId::MAX, *items - end as usize);
        }
        if std::mem::replace(&mut self.tables, usize::MAX) < usize::MAX {
            held.for_each(|&word| self.marks.add(word));
        }
        true
    }

    /// Sweeps so many more words. Returns whether all have been.
    fn sweep(&mut self, symbols: &mut Symbols, items: usize) -> bool {
        let words = (self.unswept as usize).saturating_sub(items) as u32..self.unswept;
        self.unswept = words.start;
        symbols.retain_among(words, |word| self.marks.has(word));
        self.unswept == 0
    }
}

impl Marks {
    fn new(symbols: &Symbols) -> Marks {
        Marks(vec![0; symbols.bound().div_ceil(64)])
    }

    #[inline]
    fn has(&self, word: u32) -> bool {
        self.0[word as usize / 64] & 1 << (word % 64) != 0
    }

    #[inline]
    fn add(&mut self, word: u32) {
        if let Some(bits) = self.0.get_mut(word as usize / 64) {
            *bits |= 1 << (word % 64);
        }
    }

    fn add_rows(&mut self, table: &Table, ids: impl Iterator<Item = RowId>) {
        let offsets = table.symbol_offsets();
        for id in ids.take_while(|_| !offsets.is_empty()) {
            table.key(id, &offsets).for_each(|word| self.add(word));
        }
    }
}

/// The memory of the symbols that are in some tables or among some constants, and in none of the `others`.
pub fn bytes_only_in<'a>(
    (tables, constants): (impl Iterator<Item = &'a Table>, impl Iterator<Item = &'a u32>),
    others: impl Iterator<Item = &'a Table>,
    symbols: &Symbols,
) -> usize {
    let [mut held, mut in_others] = [(); 2].map(|()| Marks::new(symbols));
    tables.for_each(|table| table.visit_symbols(0..table.bound(), |word| held.add(word)));
    others.for_each(|table| table.visit_symbols(0..table.bound(), |word| in_others.add(word)));
    constants.for_each(|&word| held.add(word));
    let words = (0..symbols.bound() as u32).filter(|&word| held.has(word) && !in_others.has(word));
    words.map(|word| Symbols::bytes_of(symbols.text(word).len())).sum()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use cutwater_rows::Type;

    use super::*;

    /// Names come back after they have gone, and go from one table to the other, while the tables grow and then shrink.
    #[test]
    fn a_collection_in_slices_frees_no_symbol_in_use() {
        let (mut symbols, mut collector) = (Symbols::default(), SymbolCollector::default());
        let (mut tables, mut names) =
            ([(); 2].map(|()| Table::new([Type::Symbol].into(), 0)), [BTreeSet::new(), BTreeSet::new()]);
        let (random, mut slices) = (&mut fastrand::Rng::with_seed(1), 0);
        for step in 0..9000 {
            for _ in 0..30 {
                let (to, mut name) = (random.usize(..2), random.u32(..200_000));
                let mut add = |to: usize, name: u32, change| {
                    tables[to].add_all(&[&[symbols.intern(name.to_string().as_bytes())]], 1, change);
                };
                if let Some(&old) = names[1 - to].range(name..).next().filter(|_| step > 2000) {
                    add(1 - to, names[1 - to].take(&old).unwrap(), -1);
                    name = if random.bool() { old } else { name };
                }
                if (step < 6000 || random.u8(..3) == 0) && names[to].insert(name) {
                    add(to, name, 1);
                }
            }
            collector.before_commit(&tables);
            tables.iter_mut().for_each(Table::commit);
            // As if the tables had shrunk, so that one collection follows another.
            collector.table_bytes = usize::MAX;
            collector.sweep_slice(&mut symbols, 0, tables.iter(), [].iter());
            slices += u64::from(collector.collection.is_some());
            for (table, names) in tables.iter().zip(&names).filter(|_| step % 500 == 499) {
                let name = |id| str::from_utf8(symbols.text(table.word(id, 0))).unwrap().parse().unwrap();
                assert_eq!(&BTreeSet::from_iter(table.ids().map(name)), names);
            }
        }
        assert!(slices > 5 * collector.sweeps && symbols.bytes() < 100_000, "{slices} {}", symbols.bytes());
    }
}
