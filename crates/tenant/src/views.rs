//! A tenant's views, stored once, with the summaries and indexes that its queries share.
//!
//! Like the shared arrangements of differential dataflow (McSherry et al., 2020), these are built for the first query
//! that needs them. Each is reached by a reference-counted *access path*, and is freed with the last reference.

use std::{collections::BTreeMap, sync::Arc};

use cutwater_engine::{
    budget::{BYTES_PER_WORK, COUNT_WORK, Limit, MAX_INDEXES, Meter, Metered, Size},
    eval::store::{Store, SummaryShape, TableId, Uncounted},
    views::{Catalog, PathId},
};
use cutwater_rows::Type;
use cutwater_store::{
    buffer::Buffer,
    parallel::Parallelism,
    reserve,
    symbols::Symbols,
    table::{IndexId, IntervalColumns, Table, codec, hash::extend_hash, prefetch::prefetch, words::Column},
};
use prefetch_index::prefetch_index;

use crate::{
    cache::{Interest, PublicCache, Update},
    public::{Columns, PublicView, SharedRow},
    read_set::ReadSet,
};

/// An interval index counts for this many, as it takes that much more memory.
const INTERVAL_INDEX_WEIGHT: usize = 3;

/// How many indexes of a view's table count against nothing, like its rows, and what a row is charged for each further one.
const FREE_INDEXES: usize = 8;
const INDEX_BYTES: usize = 16;

/// What a path is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Reads are recorded by its key.
    Read,
    /// It has an index on its key. With columns, that is an interval index.
    Index(Option<IntervalColumns>),
    /// It has an index on its key of one column, in place of a summary. The two kinds of path may share an index.
    FreeIndex,
    /// It keeps a summary, and has no key.
    Summary,
}

impl Purpose {
    /// For how many indexes it counts.
    fn indexes(self) -> usize {
        match self {
            Purpose::Index(Some(_)) => INTERVAL_INDEX_WEIGHT,
            Purpose::Index(None) => 1,
            Purpose::Read | Purpose::FreeIndex | Purpose::Summary => 0,
        }
    }
}

/// One key by which queries read or search one table.
pub(crate) struct AccessPath {
    pub table: TableId,
    /// Where the words of the key are in a row.
    pub offsets: Box<[u32]>,
    pub purpose: Purpose,
    /// Which words of the key are symbols.
    is_symbol: Box<[bool]>,
    pub index: Option<IndexId>,
    refs: u32,
    /// If it is read and leads to a public view or a summary of one: that view's number, and its columns in the key.
    public: Option<Box<(usize, Columns)>>,
}

impl AccessPath {
    /// The hashes of a batch of keys, as a column. A key may be a computed symbol that no table holds, whose word could change
    /// while the read lasts. So it is the text that counts.
    pub fn hashes(&self, keys: &[Column], symbols: &Symbols) -> Buffer {
        let (mut hashes, digests) = (Buffer::of(0), symbols.digests());
        for (&column, &is_symbol) in keys.iter().zip(&self.is_symbol) {
            let (value, first) = (|word: u32| if is_symbol { digests[word as usize] } else { word }, hashes[0]);
            if let &[word] = column {
                hashes.iter_mut().for_each(|hash| *hash = extend_hash(*hash, value(word)));
            } else {
                hashes.resize(column.len(), first);
                hashes.iter_mut().zip(column).for_each(|(hash, &word)| *hash = extend_hash(*hash, value(word)));
            }
        }
        hashes
    }
}

/// What one query needs of the views.
#[derive(Default)]
pub(crate) struct PathRefs(Vec<PathId>);

impl PathRefs {
    pub fn contains(&self, path: PathId) -> bool {
        self.0.contains(&path)
    }
}

#[derive(Default)]
pub(crate) struct Views {
    /// It is empty while a query runs alone, as the engine then has it.
    pub store: Store,
    /// The number of each view that has a table, in order.
    numbers: Vec<(usize, TableId)>,
    paths: Vec<Option<AccessPath>>,
    /// By the number of their view.
    caches: BTreeMap<usize, Box<PublicCache>>,
    /// For each view's table that has more than the free indexes, what each of its rows is charged.
    surcharges: BTreeMap<TableId, usize>,
    /// All the memory that the tenant may have.
    pub budget: usize,
    /// The numbers of the views that queries read, and whether all count as such.
    read: Vec<usize>,
    pub are_all_read: bool,
    /// Whether the query that runs is only being measured, and will forget its reads.
    pub skips_fetches: bool,
    /// At least the memory of the texts that are doubtful, as `garbage` tells.
    pub doubtful_bytes: usize,
    /// How many rows have ever been fetched.
    pub fetched_rows: usize,
    /// By how many bytes the summaries that were made within this step have grown in it.
    pub late_growths: Vec<(TableId, i64)>,
}

impl Views {
    #[inline]
    pub fn tables(&self) -> &[Table] {
        &self.store.tables
    }

    #[inline]
    pub fn path(&self, path: PathId) -> &AccessPath {
        self.paths[path as usize].as_ref().expect("a path in use")
    }

    pub fn paths(&self) -> impl Iterator<Item = (PathId, &AccessPath)> {
        (0..).zip(&self.paths).filter_map(|(id, path)| Some((id, path.as_ref()?)))
    }

    /// Asks for the lists that each commit goes through.
    pub fn prefetch(&self) {
        prefetch(&*self.numbers);
        prefetch(&*self.read);
        prefetch(&*self.store.summaries);
        prefetch(&*self.paths);
        self.store.tables.iter().for_each(|table| prefetch_index(std::slice::from_ref(table), 0));
        self.caches.values().for_each(|cache| prefetch(&**cache));
    }

    /// The table of a view. If it is new, it has these columns.
    pub fn table(&mut self, view: usize, kinds: impl FnOnce() -> Box<[Type]>) -> TableId {
        let at = self.numbers.binary_search_by_key(&view, |&(view, _)| view).unwrap_or_else(|at| {
            self.numbers.insert(at, (view, self.store.add_table(Table::new(kinds(), 0))));
            at
        });
        let table = self.numbers[at].1;
        self.caches.entry(view).and_modify(|cache| cache.set_table(table, self.store.tables[table as usize].width()));
        table
    }

    /// Makes the table of a view, which has none yet, a cache of a public view.
    pub fn share(&mut self, view: usize, public: &PublicView) {
        self.caches.entry(view).or_insert_with(|| Box::new(PublicCache::new(public.clone())));
    }

    pub fn public_view(&self, view: usize) -> &PublicView {
        &self.caches[&view].view
    }

    pub fn is_shared(&self, view: usize) -> bool {
        self.caches.contains_key(&view)
    }

    /// The numbers of the public views that have changed since their caches last advanced, if they are to up to a version.
    pub fn behind(&self, version: u64) -> Vec<usize> {
        self.caches
            .iter()
            .filter(|(_, cache)| cache.reachable(version) > cache.version)
            .map(|(&view, _)| view)
            .collect()
    }

    /// Takes a cache up to a version that changes none of its keys, unless an index has to be built for that. Returns whether it has.
    pub fn pass(&mut self, view: usize, version: u64, reads: &ReadSet) -> bool {
        let cache = self.caches.get_mut(&view).expect("a shared view");
        let Some((version, size)) = cache.passable(version) else { return false };
        debug_assert!(
            !cache.view.is_readable(version)
                || cache.update_to(version, &paths_into(&self.paths, view), reads, self.budget).is_empty(),
            "a version was passed over that changes a key which is read"
        );
        (cache.version, cache.size) = (version, size);
        true
    }

    pub fn caches(&self) -> impl Iterator<Item = &PublicCache> {
        self.caches.values().map(|cache| &**cache)
    }

    /// The cache of a public view, and the paths into it.
    pub fn cache(&self, view: usize) -> (&PublicCache, Vec<(PathId, Columns)>) {
        (&self.caches[&view], paths_into(&self.paths, view))
    }

    /// The caches that are charged for indexes of their views, each with its view.
    pub fn charged_caches(&self) -> impl Iterator<Item = (usize, &PublicCache)> {
        self.caches.iter().map(|(&view, cache)| (view, &**cache)).filter(|(_, cache)| cache.index_bytes() > 0)
    }

    /// The public views of which it holds any index, be that free or not.
    pub fn indexed_public_views(&self) -> impl Iterator<Item = usize> {
        self.caches.iter().filter(|(_, cache)| cache.has_indexes()).map(|(&view, _)| view)
    }

    /// What the caches and the indexes of the views are charged, beside their symbols.
    pub fn charged_bytes(&self) -> usize {
        let indexes = self.surcharges.iter().map(|(&table, bytes)| self.store.tables[table as usize].present() * bytes);
        self.caches.values().map(|cache| cache.bytes()).chain(indexes).sum()
    }

    /// What each row of a view's table is charged for its indexes.
    pub fn surcharge(&self, table: TableId) -> usize {
        self.surcharges.get(&table).copied().unwrap_or(0)
    }

    /// What each row of a view is charged for the indexes that grow with it. Of a public view, those are the shared ones.
    pub fn index_bytes(&self, view: usize) -> usize {
        let own = || self.table_of(view).map_or(0, |table| self.surcharge(table));
        self.caches.get(&view).map_or_else(own, |cache| cache.index_bytes())
    }

    /// The paths that need the last of those indexes.
    pub fn last_index(&self, view: usize) -> Vec<PathId> {
        if let Some(cache) = self.caches.get(&view) {
            let is_last = |key: &Columns| cache.last_index().is_some_and(|last| Arc::ptr_eq(key, last));
            return paths_into(&self.paths, view).iter().filter(|(_, key)| is_last(key)).map(|&(id, _)| id).collect();
        }
        let paths =
            self.paths().filter(|(_, path)| Some(path.table) == self.table_of(view) && path.purpose.indexes() > 0);
        Vec::from_iter(paths.max_by_key(|(_, path)| path.index).map(|(id, _)| id))
    }

    fn table_of(&self, view: usize) -> Option<TableId> {
        self.numbers.binary_search_by_key(&view, |&(view, _)| view).ok().map(|at| self.numbers[at].1)
    }

    /// The tables of the views that are the tenant's own, and that queries read.
    pub fn own_tables(&self) -> impl Iterator<Item = &Table> {
        let own = self.numbers.iter().filter(|&&(view, _)| !self.is_shared(view) && !self.is_unread(view));
        own.map(|&(_, table)| &self.store.tables[table as usize])
    }

    /// Those, the caches and the summaries.
    pub fn read_tables(&self) -> impl Iterator<Item = &Table> {
        let is_unread = |id| self.numbers.iter().any(|&(view, table)| table == id && self.is_unread(view));
        (0..).zip(self.tables()).filter(move |&(id, _)| !is_unread(id)).map(|(_, table)| table)
    }

    /// Whether a view is the tenant's own, and no query reads it.
    fn is_unread(&self, view: usize) -> bool {
        !self.are_all_read && !self.is_shared(view) && !self.read.contains(&view)
    }

    /// A query is to read a view.
    pub fn note_read(&mut self, view: usize) {
        if !self.read.contains(&view) {
            reserve(&mut self.read, 1);
            self.read.push(view);
        }
    }

    /// Keeps those of the views that are still read. Any text may have come from the others.
    pub fn retain_read(&mut self, is_read: impl Fn(&usize) -> bool) {
        let unread = Vec::from_iter(self.read.extract_if(.., |view| !is_read(view)));
        if unread.into_iter().any(|view| self.own_table(view).is_some()) {
            self.doubt(usize::MAX);
        }
    }

    pub fn doubt(&mut self, bytes: usize) {
        self.doubtful_bytes = self.doubtful_bytes.saturating_add(bytes);
    }

    /// Whether any cache holds a text.
    pub fn caches_texts(&self) -> bool {
        let mut tables = self.caches.values().filter_map(|cache| Some(&self.store.tables[cache.table? as usize]));
        tables.any(|table| table.held() > 0 && table.kinds().contains(&Type::Symbol))
    }

    /// The table of a view, if that is the tenant's own and has had any rows.
    pub fn own_table(&self, view: usize) -> Option<&Table> {
        let &(_, table) = self.numbers.iter().find(|&&(number, _)| number == view && !self.is_shared(view))?;
        Some(&self.store.tables[table as usize])
    }

    /// How many rows the views have, or had when the step began.
    pub fn held(&self) -> usize {
        self.numbers.iter().map(|&(_, table)| self.store.tables[table as usize].held()).sum()
    }

    /// Frees the rows of a view that no query reads. Only between steps.
    pub fn clear(&mut self, view: usize) {
        if let Some(&(_, table)) = self.numbers.iter().find(|(number, _)| *number == view) {
            assert!(self.paths().all(|(_, path)| path.table != table), "a view that is read was cleared");
            self.store.tables[table as usize].clear();
        }
    }

    /// Stages the changes of a cache up to a version of its view. Only between steps.
    pub fn advance(&mut self, view: usize, (version, update): (u64, Update), symbols: &mut Symbols) {
        if let Some(table) = self.caches[&view].table.filter(|_| !update.gained.is_empty()) {
            self.doubt(most_text_bytes(&self.store.tables[table as usize], &update.gained));
        }
        let cache = self.caches.get_mut(&view).expect("a shared view");
        let changes = cache.advance(version, update);
        if let Some(table) = cache.table.filter(|_| changes.iter().any(|changes| !changes.is_empty())) {
            codec::load(&mut self.store.tables[table as usize], &changes, symbols, |_| {});
        }
    }

    /// Frees the cached rows that no read matches any more, in a step of its own that no query needs to see.
    pub fn evict(&mut self, reads: &mut ReadSet, symbols: &mut Symbols, parallelism: Parallelism) {
        let ended =
            reads.take_ended(|path| self.paths[path as usize].as_ref().is_some_and(|path| path.public.is_some()));
        if ended.as_ref().is_some_and(Vec::is_empty) {
            return;
        }
        for (&view, cache) in &mut self.caches {
            let changes = cache.evict(ended.as_deref(), &paths_into(&self.paths, view), reads);
            let Some(table) = cache.table.filter(|_| !changes.is_empty()) else { continue };
            codec::load(&mut self.store.tables[table as usize], &[changes], symbols, |_| {});
            self.store.refresh_all(symbols, parallelism);
            self.store.commit();
        }
    }

    /// Ends the interest in keys that are no longer read, once those are the majority. Only while no query runs.
    pub fn drop_unread_keys(&mut self, reads: &ReadSet) {
        for (&view, cache) in self.caches.iter_mut().filter(|(_, cache)| cache.has_many_keys(reads)) {
            cache.drop_unread_keys(&paths_into(&self.paths, view), reads);
        }
    }

    pub fn take_interests(&mut self) -> Vec<Interest> {
        self.caches.iter_mut().flat_map(|(&view, cache)| cache.take_interests(view)).collect()
    }

    /// Whether a path leads to a cache, so that a key has to be fetched before its first search.
    #[inline]
    pub fn is_public(&self, path: PathId) -> bool {
        self.path(path).public.is_some()
    }

    /// Copies the rows of a public view that searches for keys with these hashes could find.
    pub fn fetch(
        &mut self,
        store: &mut Store,
        (path, hashes): (PathId, &[u32]),
        symbols: &mut Symbols,
        meter: &mut Meter,
    ) -> Metered {
        if self.skips_fetches {
            return Ok(());
        }
        let (view, columns) = self.path(path).public.as_deref().cloned().expect("a path into a public view");
        let cache = self.caches.get_mut(&view).expect("a shared view");
        let (public, table) = (cache.view.clone(), cache.table.expect("a view with a path"));
        cache.fetched.extend(hashes);
        for rows in public.find(cache.version, &columns, hashes) {
            meter.spend(rows.iter().map(|row| COUNT_WORK + row.len() / BYTES_PER_WORK).sum())?;
            let text_bytes = most_text_bytes(&store.tables[table as usize], &rows);
            let (before, changes) = (cache.bytes() + symbols.bytes(), cache.insert(rows));
            if changes.is_empty() {
                continue;
            }
            self.doubtful_bytes = self.doubtful_bytes.saturating_add(text_bytes);
            let mut rows = Vec::new();
            codec::load(&mut store.tables[table as usize], &[changes], symbols, |ids| rows.extend_from_slice(ids));
            self.fetched_rows += rows.len();
            let summaries = store.summaries.iter().filter(|summary| summary.shape.source == table).count();
            let growth = store.extend_summaries(table, &rows, symbols).max(0) as usize;
            let growth = growth + rows.len() * self.surcharges.get(&table).unwrap_or(&0);
            meter.grow(Size::of_bytes(growth + cache.bytes() + symbols.bytes() - before))?;
            meter.spend(rows.len() * summaries)?;
        }
        Ok(())
    }

    /// The table of a summary, which is up to date. Within a step, the others must be.
    fn acquire_summary(
        &mut self,
        shape: SummaryShape,
        refs: &mut PathRefs,
        symbols: &Symbols,
        meter: &mut Meter,
    ) -> Metered<TableId> {
        let known = self.store.summaries.len();
        let summary = self.store.summary(shape);
        let table = self.store.summaries[summary].table;
        self.acquire_path(table, &[], Purpose::Summary, refs, meter)?;
        if summary == known {
            self.store.refresh(summary, Uncounted::Old, symbols, meter)?;
            self.store.tables[table as usize].commit();
            let before = self.store.size_of(table).bytes;
            self.store.refresh(summary, Uncounted::Changes, symbols, meter)?;
            let growth = self.store.size_of(table).bytes - before;
            self.late_growths.extend((growth > 0).then_some((table, growth)));
        }
        Ok(table)
    }

    /// The path into a table by the words at these offsets.
    fn acquire_path(
        &mut self,
        table: TableId,
        offsets: &[u32],
        purpose: Purpose,
        refs: &mut PathRefs,
        meter: &mut Meter,
    ) -> Metered<PathId> {
        let is_same = |path: &AccessPath| path.table == table && *path.offsets == *offsets && path.purpose == purpose;
        let known = self.paths().find(|(_, path)| is_same(path)).map(|(id, _)| id);
        let id = known.map_or_else(|| self.add_path(table, offsets, purpose, meter), Ok)?;
        if !refs.0.contains(&id) {
            self.paths[id as usize].as_mut().expect("a path in use").refs += 1;
            refs.0.push(id);
        }
        meter.spend(self.paths.len())?;
        Ok(id)
    }

    pub fn release(&mut self, refs: PathRefs) {
        for id in refs.0 {
            let slot = &mut self.paths[id as usize];
            slot.as_mut().expect("a path in use").refs -= 1;
            let Some(AccessPath { table, index, .. }) = slot.take_if(|path| path.refs == 0) else { continue };
            if let Some(index) = index {
                if self.paths().all(|(_, path)| (path.table, path.index) != (table, Some(index))) {
                    self.store.tables[table as usize].drop_index(index);
                }
                self.set_surcharge(table, self.indexes_of(table));
            }
            if self.paths().all(|(_, path)| path.table != table) {
                self.store.remove_summary(table);
            }
        }
        self.caches.iter_mut().for_each(|(&view, cache)| cache.release_indexes(&paths_into(&self.paths, view)));
    }

    /// Whether a query with these references reads a table.
    pub fn is_used(&self, table: TableId, refs: &PathRefs) -> bool {
        refs.0.iter().any(|&path| self.path(path).table == table)
    }

    /// If a table is a cache or a summary of one: its view, and that view's index by the words at these offsets.
    fn public_key(&mut self, id: TableId, offsets: &[u32], meter: &mut Meter) -> Metered<Option<(usize, Columns)>> {
        let shape = self.store.summaries.iter().find(|summary| summary.table == id).map(|summary| &summary.shape);
        let source = Some(shape.map_or(id, |shape| shape.source));
        let Some((&view, cache)) = self.caches.iter_mut().find(|(_, cache)| cache.table == source) else {
            return Ok(None);
        };
        let table = &self.store.tables[id as usize];
        let starting_at = |&offset: &u32| (0..table.kinds().len()).find(|&at| table.offsets(at).start == offset);
        let columns = offsets.iter().filter_map(starting_at).map(|at| shape.map_or(at, |shape| shape.columns[at]));
        Ok(Some((view, cache.acquire_index(&columns.collect::<Vec<_>>(), self.budget, meter)?)))
    }

    /// For how many indexes those of a table count.
    fn indexes_of(&self, table: TableId) -> usize {
        self.paths().filter(|(_, path)| path.table == table).map(|(_, path)| path.purpose.indexes()).sum()
    }

    /// A summary has none, as all its memory is charged.
    fn set_surcharge(&mut self, table: TableId, indexes: usize) {
        self.surcharges.remove(&table);
        if indexes > FREE_INDEXES && self.numbers.iter().any(|&(_, own)| own == table) {
            self.surcharges.insert(table, surcharge(indexes));
        }
    }

    fn add_path(&mut self, id: TableId, offsets: &[u32], purpose: Purpose, meter: &mut Meter) -> Metered<PathId> {
        let public = if purpose == Purpose::Read { self.public_key(id, offsets, meter)?.map(Box::new) } else { None };
        let (indexes, rows, mut index) = (self.indexes_of(id), self.store.tables[id as usize].present(), None);
        if let Purpose::Index(ends) = purpose {
            if indexes + purpose.indexes() > MAX_INDEXES {
                return Err(Limit::Indexes);
            }
            meter.spend(rows * (COUNT_WORK * purpose.indexes() + indexes))?;
            meter.grow(Size::of_bytes(rows * (surcharge(indexes + purpose.indexes()) - surcharge(indexes))))?;
            self.set_surcharge(id, indexes + purpose.indexes());
            index = Some(self.store.tables[id as usize].index(offsets, ends));
        } else if purpose == Purpose::FreeIndex {
            meter.spend(rows * COUNT_WORK)?;
            index = Some(self.store.tables[id as usize].index(offsets, None));
        }
        let symbols = self.store.tables[id as usize].symbol_offsets();
        let is_symbol = offsets.iter().map(|offset| symbols.contains(offset)).collect();

        let free = self.paths.iter().position(Option::is_none).unwrap_or_else(|| {
            reserve(&mut self.paths, 1);
            self.paths.push(None);
            self.paths.len() - 1
        });
        self.paths[free] =
            Some(AccessPath { table: id, offsets: offsets.into(), purpose, is_symbol, index, refs: 0, public });
        Ok(free as PathId)
    }
}

/// The views while a query is planned, with what that query has acquired of them.
pub(crate) struct QueryCatalog<'a> {
    pub views: &'a mut Views,
    pub refs: &'a mut PathRefs,
}

impl Catalog for QueryCatalog<'_> {
    fn tables(&self) -> &[Table] {
        self.views.tables()
    }

    fn is_public(&self, view: usize) -> bool {
        self.views.is_shared(view)
    }

    fn table(&mut self, view: usize, kinds: Box<[Type]>) -> TableId {
        self.views.table(view, || kinds)
    }

    fn summary(&mut self, shape: SummaryShape, symbols: &Symbols, meter: &mut Meter) -> Metered<TableId> {
        self.views.acquire_summary(shape, self.refs, symbols, meter)
    }

    fn index(
        &mut self,
        table: TableId,
        offsets: &[u32],
        ends: Option<IntervalColumns>,
        meter: &mut Meter,
    ) -> Metered<IndexId> {
        let path = self.views.acquire_path(table, offsets, Purpose::Index(ends), self.refs, meter)?;
        Ok(self.views.path(path).index.expect("the path of an index"))
    }

    fn free_index(&mut self, table: TableId, column: usize, meter: &mut Meter) -> Metered<IndexId> {
        let offsets = Vec::from_iter(self.views.tables()[table as usize].offsets(column));
        let path = self.views.acquire_path(table, &offsets, Purpose::FreeIndex, self.refs, meter)?;
        Ok(self.views.path(path).index.expect("the path of an index"))
    }

    fn path(&mut self, table: TableId, offsets: &[u32], meter: &mut Meter) -> Metered<PathId> {
        self.views.acquire_path(table, offsets, Purpose::Read, self.refs, meter)
    }
}

/// At least the memory of the texts in some rows for a table.
fn most_text_bytes<'a>(table: &Table, rows: impl IntoIterator<Item = &'a SharedRow>) -> usize {
    match table.symbol_offsets().len() {
        0 => 0,
        texts => rows.into_iter().map(|row| row.len() + texts * Symbols::bytes_of(0)).sum(),
    }
}

/// What a row of a view is charged for so many indexes.
fn surcharge(indexes: usize) -> usize {
    indexes.saturating_sub(FREE_INDEXES) * INDEX_BYTES
}

/// The paths along which a public view is read, each with its key.
fn paths_into(paths: &[Option<AccessPath>], view: usize) -> Vec<(PathId, Columns)> {
    let public = (0..).zip(paths).filter_map(|(id, path)| Some((id, path.as_ref()?.public.as_deref()?)));
    public.filter(|(_, (of, _))| *of == view).map(|(id, (_, key))| (id, key.clone())).collect()
}
