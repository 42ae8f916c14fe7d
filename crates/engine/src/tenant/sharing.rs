//! Takes a tenant to a later version of its public views, within its budget.
//!
//! A view can gain any number of rows under a key that is read, and each index that the tenant holds grows with it.
//! Both are charged before they are spent. If they do not fit, the queries that they are for fail.

use std::collections::BTreeMap;

use cutwater_rows::{Row, Value};
use foldhash::HashSet;

use super::{
    Outcome, Tenant,
    cache::{Paths, PublicCache, Update},
    public::hash_key,
    read_set::QuerySlot,
};
use crate::{budget::OverBudget, symbols::Symbols};

impl Tenant {
    /// Stages the changes of the public views up to a version, or to the latest if that is earlier. This takes time in
    /// proportion to those changes or to the tenant's size, whichever is less, and its work is not metered.
    pub fn advance_public(&mut self, version: u64) {
        self.assert_finished();
        for view in self.views.shared() {
            self.apply_removals();
            let update = loop {
                match self.afford(view, version) {
                    Ok(update) => break update,
                    Err(slots) => slots.into_iter().for_each(|slot| self.fail_for_bytes(slot)),
                }
            };
            self.views.advance(view, update, (&mut self.context.symbols, self.parallelism));
        }
    }

    /// The version that a cache comes to and its update, or else some queries that make that too large.
    fn afford(&self, view: usize, version: u64) -> Result<(u64, Update), Vec<QuerySlot>> {
        let ((cache, paths), room) = (self.views.cache(view), self.headroom().bytes as usize);
        let version = version.min(cache.view.latest()).max(cache.version);
        if let Some(index) = cache.outgrown_index(version, room) {
            let reads_it = |&slot: &QuerySlot| {
                self.slots[slot as usize].as_ref().is_some_and(|query| self.views.is_indexed_by(&index, &query.refs))
            };
            return Err(self.slot_of.values().copied().filter(reads_it).collect());
        }
        let update = cache.update_to(version, &paths, &self.reads, self.views.budget);
        let room = room + update.lost.iter().map(|row| cache.row_bytes + row.len()).sum::<usize>();
        if self.fits(&update, cache, room) { Ok((version, update)) } else { Err(self.gaining_most(&update, &paths)) }
    }

    /// Whether the rows that a cache gains take no more than `room` bytes, with their new symbols.
    fn fits(&self, update: &Update, cache: &PublicCache, room: usize) -> bool {
        let (mut bytes, mut new) = (update.gained.len() * cache.row_bytes, HashSet::default());
        // No value is encoded in less than a byte.
        if bytes + update.gained.iter().map(|row| row.len() * Symbols::bytes_of(1)).sum::<usize>() <= room {
            return true;
        }
        for value in update.gained.iter().flat_map(|row| Row::from_bytes(row).values()) {
            if let Value::Symbol(text) = value
                && bytes <= room
                && !self.context.symbols.contains(text)
                && new.insert(text)
            {
                bytes += Symbols::bytes_of(text.len());
            }
        }
        bytes <= room
    }

    /// The queries that read the most of what a cache gains.
    fn gaining_most(&self, update: &Update, paths: Paths) -> Vec<QuerySlot> {
        let mut by_key = BTreeMap::<_, usize>::new();
        for (row, (path, columns)) in update.gained.iter().flat_map(|row| paths.iter().map(move |path| (row, path))) {
            let hash = hash_key(row, columns);
            if self.reads.has(*path, hash) {
                *by_key.entry((*path, hash)).or_default() += row.len();
            }
        }
        let mut by_query = BTreeMap::<_, usize>::new();
        for ((path, hash), bytes) in by_key {
            self.reads.readers(path, hash).for_each(|(slot, _)| *by_query.entry(slot).or_default() += bytes);
        }
        let most = by_query.values().copied().max();
        by_query.into_iter().filter(|&(_, bytes)| Some(bytes) == most).map(|(slot, _)| slot).collect()
    }

    fn fail_for_bytes(&mut self, slot: QuerySlot) {
        let id = self.slots[slot as usize].as_ref().expect("a query in its slot").id;
        self.failed.push((id, Outcome::Failed(OverBudget::Bytes(self.budget.bytes))));
        self.remove_query(slot);
    }
}
