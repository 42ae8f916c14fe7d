//! Says whose growth it is if a view's indexes or a cache have grown, which no run of one query accounts for.
//!
//! It is that of the queries that need them at the verdict: the users of the view's last index, and the readers of each
//! row that a cache has gained, whoever fetched it. A row that it has lost is set against that, for all who did read it.
//! This is only worked out for a tenant that is beyond its budget.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::QueryId;
use cutwater_rows::{Row, Sign, Value};
use cutwater_store::{symbols::Symbols, table::Table};
use foldhash::HashMap;

use crate::{
    Tenant,
    public::{SharedRow, hash_key},
    read_set::QuerySlot,
    verdict::{Growth, Need},
};

/// The bytes of some rows of caches, by the queries that read their keys, in order.
type ByReaders = BTreeMap<Vec<QueryId>, i64>;

impl Tenant {
    /// Notes that a view gains so many rows at this cut.
    pub(crate) fn note_growth(&mut self, view: usize, rows: i64) {
        if self.views.index_bytes(view) > 0 || !self.moving.is_empty() {
            *self.grown_views.entry(view).or_default() += rows;
        }
    }

    pub(crate) fn note_freed(&mut self, query: QueryId, need: Need) {
        let freed = self.freed.entry(query).or_default();
        *freed = *freed + need;
    }

    /// Some queries that run alone are about to be restarted. They keep the credit for the rows that go with their keys.
    pub(crate) fn note_forgotten_keys(&mut self, slots: &[QuerySlot]) {
        let ids = HashMap::from_iter(slots.iter().map(|&slot| (slot, self.query(slot).id)));
        let paths = Vec::from_iter(self.views.caches().flat_map(|(_, paths)| paths).map(|(path, _)| path));
        self.forgotten_keys
            .extend(self.reads.ever_read(&paths).filter_map(|(key, slot)| Some((key, *ids.get(&slot)?))));
    }

    /// What so many rows of some views are charged for their indexes, each with its view.
    pub(crate) fn index_bytes(&self, rows: &BTreeMap<usize, i64>) -> impl Iterator<Item = (i64, usize)> {
        rows.iter().map(|(&view, rows)| (rows * self.views.index_bytes(view) as i64, view))
    }

    /// In order.
    pub(crate) fn users_of_last_index(&self, view: usize) -> Vec<QueryId> {
        let paths = self.views.last_index(view);
        let users = self.slots_where(|query| paths.iter().any(|&path| query.refs.contains(path)));
        users.into_iter().flat_map(|slot| &self.slots[slot as usize]).map(|query| query.id).collect()
    }

    pub(crate) fn index_growths(&self) -> Vec<Growth> {
        let growths = self.index_bytes(&self.grown_views).filter(|&(bytes, _)| bytes > 0).flat_map(|(bytes, view)| {
            let users = self.users_of_last_index(view).into_iter();
            users.map(move |query| Growth { query, need: Need::of_bytes(bytes), freed: 0 })
        });
        growths.collect()
    }

    /// What the caches have gained since the last verdict. Up to as much of what they have lost counts as freed.
    pub(crate) fn cache_growths(&self, are_all_rebuilt: bool) -> Vec<Growth> {
        let mut growths = Vec::new();
        for (view, changed) in self.views.changed() {
            let (gained, all) = self.bytes_by_readers(view, &changed, Sign::Insert);
            if gained.is_empty() {
                continue;
            }
            let (lost, all_lost) = self.bytes_by_readers(view, &changed, Sign::Delete);
            // A rebuild of all forgets who has read which keys. So the rows that nobody is known to have left are shared.
            let left = lost.get(&Vec::new()).copied().filter(|_| are_all_rebuilt).unwrap_or(0);
            let lost = by_query(&lost, all_lost);
            for (query, bytes) in by_query(&gained, all) {
                let share = (i128::from(bytes) * i128::from(left) / i128::from(all.max(1))).min(bytes.into()) as i64;
                let freed = bytes.min(share + lost.get(&query).unwrap_or(&0));
                growths.push(Growth { query, need: Need::of_bytes(bytes), freed });
            }
        }
        growths
    }

    /// Who reads the rows that a cache has gained, or else who did read those that it has lost; and how large they are in all.
    fn bytes_by_readers(&self, view: usize, changed: &HashMap<SharedRow, Sign>, sign: Sign) -> (ByReaders, i64) {
        let (cache, paths) = self.views.cache(view);
        let rows = Vec::from_iter(changed.iter().filter(|(_, of)| **of == sign).map(|(row, _)| row));
        let kept = cache.rows().filter(|row| !changed.contains_key(*row));
        let holders = self.holders_of_texts(&rows, kept);
        let share = |text: &[u8]| holders.get(text).map_or(0, |&rows| Symbols::bytes_of(text.len()).div_ceil(rows));
        let row_bytes = cache.row_bytes + cache.table.map_or(0, |table| self.views.surcharge(table));
        let (mut all, mut by_key, mut by_readers) = (0, HashMap::<_, i64>::default(), ByReaders::new());
        let mut former = HashMap::<_, Vec<_>>::default();
        let id_of = |slot: QuerySlot| self.slots[slot as usize].as_ref().map(|query| query.id);
        let left = self.reads.left().filter_map(|(key, slot)| Some((key, id_of(slot)?)));
        for (key, id) in left.chain(self.forgotten_keys.iter().copied()).filter(|_| sign == Sign::Delete) {
            former.entry(key).or_default().push(id);
        }
        for row in rows {
            let bytes = (row_bytes + texts(row).map(share).sum::<usize>()) as i64;
            all += bytes;
            let keys = paths.iter().map(|(path, columns)| (*path, hash_key(row, columns)));
            let mut read = keys.filter(|key| self.reads.has(key.0, key.1) || former.contains_key(key)).peekable();
            if read.peek().is_none() {
                *by_readers.entry(Vec::new()).or_default() += bytes;
            }
            read.for_each(|key| *by_key.entry(key).or_default() += bytes);
        }
        for ((path, hash), bytes) in by_key {
            let present = self.reads.readers(path, hash).filter_map(|(slot, _)| id_of(slot));
            let readers = BTreeSet::from_iter(present.chain(former.remove(&(path, hash)).unwrap_or_default()));
            *by_readers.entry(Vec::from_iter(readers)).or_default() += bytes;
        }
        (by_readers, all)
    }

    /// If some queries were removed in this order: for each, the bytes of cached rows and of symbols that would be garbage from then on.
    pub(crate) fn garbage_after_each(&self, queries: &[QueryId]) -> Vec<i64> {
        let places = HashMap::from_iter(queries.iter().enumerate().map(|(place, id)| (self.slot_of[id], place)));
        let (never, symbols) = (queries.len(), &self.context.symbols);
        let place_of = |slot| places.get(&slot).copied().unwrap_or(never);
        let (mut garbage, mut last_holders) = (vec![0; never + 1], HashMap::<&[u8], usize>::default());
        let mut hold = |text, place: usize| {
            let last = last_holders.entry(text).or_default();
            *last = place.max(*last);
        };
        for (cache, paths) in self.views.caches() {
            let row_bytes = cache.row_bytes + cache.table.map_or(0, |table| self.views.derived_row_bytes(table));
            let mut last_readers = HashMap::default();
            let mut last_reader = |path, hash| {
                let last = || self.reads.readers(path, hash).map(|(slot, _)| place_of(slot)).max();
                *last_readers.entry((path, hash)).or_insert_with(last)
            };
            for row in cache.rows() {
                let place = paths.iter().filter_map(|(path, key)| last_reader(*path, hash_key(row, key))).max();
                let place = place.unwrap_or(0);
                garbage[place] += row_bytes as i64;
                texts(row).for_each(|text| hold(text, place));
            }
        }
        for (slot, query) in (0..).zip(&self.slots).filter_map(|(slot, query)| Some((slot, query.as_ref()?))) {
            let held =
                query.derived.store.tables.iter().flat_map(words).chain(query.derived.code.symbols.iter().copied());
            held.for_each(|word| hold(symbols.text(word), place_of(slot)));
        }
        self.views.own_tables().flat_map(words).for_each(|word| _ = last_holders.remove(symbols.text(word)));
        last_holders.into_iter().for_each(|(text, place)| garbage[place] += Symbols::bytes_of(text.len()) as i64);
        garbage
    }

    /// How often some rows hold each text that neither the `kept` rows nor the tenant's own views do.
    fn holders_of_texts<'a>(
        &self,
        rows: &[&'a SharedRow],
        kept: impl Iterator<Item = &'a SharedRow>,
    ) -> HashMap<&'a [u8], usize> {
        let mut holders = HashMap::<_, usize>::default();
        rows.iter().flat_map(|row| texts(row)).for_each(|text| *holders.entry(text).or_default() += 1);
        if !holders.is_empty() {
            kept.flat_map(|row| texts(row)).for_each(|text| _ = holders.remove(text));
            let own = self.views.own_tables().flat_map(words);
            own.for_each(|word| _ = holders.remove(self.context.symbols.text(word)));
        }
        holders
    }
}

/// How much each reads. That is no more than `all`, though it may read one row by several keys.
fn by_query(by_readers: &ByReaders, all: i64) -> BTreeMap<QueryId, i64> {
    let mut sums = BTreeMap::new();
    for (readers, bytes) in by_readers {
        for &query in readers {
            let sum = sums.entry(query).or_default();
            *sum = all.min(*sum + bytes);
        }
    }
    sums
}

/// The symbols of each row of a table.
pub(crate) fn words(table: &Table) -> impl Iterator<Item = u32> {
    table.symbol_offsets().into_iter().flat_map(move |offset| table.ids().map(move |row| table.word(row, offset)))
}

fn texts(row: &[u8]) -> impl Iterator<Item = &[u8]> {
    Row::from_bytes(row).values().filter_map(|value| if let Value::Symbol(text) = value { Some(text) } else { None })
}
