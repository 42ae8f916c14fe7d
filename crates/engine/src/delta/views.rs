//! A tenant's views, held once, with the summaries and indexes that its queries share.
//!
//! A query leases what it needs of these. The last one to give a lease back frees the summary or the index.

use std::hash::BuildHasher;

use cutwater_rows::Type;

use super::{
    budget::{COUNT_WORK, Limit, Meter, Metered},
    store::{Shape, Store, TableId, Uncounted},
    table::{IndexId, Table},
};
use crate::{slots::hash_from, symbols::Symbols};

/// How many indexes one table may have. Five columns can need no more.
pub(super) const MAX_INDEXES: usize = 30;

/// A path's place among [`Views::paths`].
pub(super) type PathId = u32;

/// One way in which queries search one table.
pub(super) struct Path {
    pub table: TableId,
    /// Where the words of the key are in a row.
    pub offsets: Box<[u32]>,
    /// Whether any query has recorded reads along it.
    pub is_read: bool,
    /// Which words of the key are symbols.
    is_symbol: Box<[bool]>,
    index: Option<IndexId>,
    leases: u32,
}

impl Path {
    /// The hash of a key, and the bytes of text in it. A key may be a computed symbol that no table holds, whose word
    /// could change while the read lasts. So it is the text that counts.
    #[inline]
    pub fn hash(&self, key: impl Iterator<Item = u32>, symbols: &Symbols) -> (u32, usize) {
        let mut bytes = 0;
        let values = key.zip(&self.is_symbol).map(|(word, &is_symbol)| {
            if !is_symbol {
                return word.into();
            }
            bytes += symbols.text(word).len();
            foldhash::fast::FixedState::default().hash_one(symbols.text(word))
        });
        (hash_from(1, values), bytes)
    }
}

/// What one query needs of the views. A summary is leased as the path with no key into it.
#[derive(Default)]
pub(super) struct Leases(Vec<PathId>);

#[derive(Default)]
pub(super) struct Views {
    pub store: Store,
    /// The number of each view that has a table, in order.
    numbers: Vec<(usize, TableId)>,
    paths: Vec<Option<Path>>,
}

impl Views {
    #[inline]
    pub fn tables(&self) -> &[Table] {
        &self.store.tables
    }

    #[inline]
    pub fn path(&self, path: PathId) -> &Path {
        self.paths[path as usize].as_ref().expect("a leased path")
    }

    pub fn paths(&self) -> impl Iterator<Item = (PathId, &Path)> {
        (0..).zip(&self.paths).filter_map(|(id, path)| Some((id, path.as_ref()?)))
    }

    /// The table of a view. If it is new, it has these columns.
    pub fn table(&mut self, view: usize, kinds: impl FnOnce() -> Box<[Type]>) -> TableId {
        let at = self.numbers.binary_search_by_key(&view, |&(view, _)| view).unwrap_or_else(|at| {
            self.numbers.insert(at, (view, self.store.add_table(Table::new(kinds(), 0))));
            at
        });
        self.numbers[at].1
    }

    /// The table of a summary, which is up to date. Only between steps.
    pub fn lease_summary(
        &mut self,
        shape: Shape,
        leases: &mut Leases,
        symbols: &Symbols,
        meter: &mut Meter,
    ) -> Metered<TableId> {
        let known = self.store.summaries.len();
        let summary = self.store.summary(shape);
        let table = self.store.summaries[summary].table;
        self.lease_path(table, &[], false, leases, meter)?;
        if summary == known {
            self.store.refresh(summary, Uncounted::All, symbols, meter)?;
            self.store.tables[table as usize].commit();
        }
        Ok(table)
    }

    /// The path into a table by the words at these offsets, and its index if it needs one. Only between steps.
    pub fn lease_path(
        &mut self,
        table: TableId,
        offsets: &[u32],
        is_read: bool,
        leases: &mut Leases,
        meter: &mut Meter,
    ) -> Metered<(PathId, Option<IndexId>)> {
        let known = self.paths().find(|(_, path)| path.table == table && *path.offsets == *offsets).map(|(id, _)| id);
        let id = known.map_or_else(|| self.add_path(table, offsets, meter), Ok)?;
        let path = self.paths[id as usize].as_mut().expect("a path in use");
        path.is_read |= is_read;
        if !leases.0.contains(&id) {
            path.leases += 1;
            leases.0.push(id);
        }
        let index = path.index;
        meter.spend(self.paths.len())?;
        Ok((id, index))
    }

    pub fn release(&mut self, leases: Leases) {
        for id in leases.0 {
            let slot = &mut self.paths[id as usize];
            slot.as_mut().expect("a leased path").leases -= 1;
            let Some(Path { table, index, .. }) = slot.take_if(|path| path.leases == 0) else { continue };
            if let Some(index) = index {
                self.store.tables[table as usize].drop_index(index);
            }
            if self.paths().all(|(_, path)| path.table != table) {
                self.store.remove_summary(table);
            }
        }
    }

    /// Whether a query with these leases reads a table.
    pub fn is_leased(&self, table: TableId, leases: &Leases) -> bool {
        leases.0.iter().any(|&path| self.path(path).table == table)
    }

    fn add_path(&mut self, id: TableId, offsets: &[u32], meter: &mut Meter) -> Metered<PathId> {
        let indexes = self.paths().filter(|(_, path)| path.table == id && path.index.is_some()).count();
        let table = &mut self.store.tables[id as usize];
        let mut index = None;
        if table.needs_index(offsets) {
            if indexes == MAX_INDEXES {
                return Err(Limit::Indexes);
            }
            meter.spend(table.present() * (COUNT_WORK + indexes))?;
            index = Some(table.index(offsets));
        }
        let symbols = table.symbol_offsets();
        let is_symbol = offsets.iter().map(|offset| symbols.contains(offset)).collect();

        let free = self.paths.iter().position(Option::is_none).unwrap_or_else(|| {
            self.paths.push(None);
            self.paths.len() - 1
        });
        self.paths[free] =
            Some(Path { table: id, offsets: offsets.into(), is_read: false, is_symbol, index, leases: 0 });
        Ok(free as PathId)
    }
}
