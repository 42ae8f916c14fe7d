//! Holds the growth of a tenant's views to its budget, as far as that is for its queries.
//!
//! A public view can gain any number of rows under a key that is read, and the indexes of any view grow with it.
//! Both are charged before they are spent, but the commit may be about to free the room for them. So the verdict judges
//! them, and here they are only bounded. Indexes may grow by a budget. Rows may take the room that there is: beyond
//! that their readers, which may be about to leave those keys, are rebuilt, and fetch only what they still search for.

use std::collections::BTreeMap;

use cutwater_engine::{budget::OverBudget, eval::store::TableId};
use cutwater_plan::QueryId;
use cutwater_rows::{Changes, Row, Value};
use cutwater_store::symbols::Symbols;
use foldhash::HashSet;

use crate::{
    Basis, Tenant,
    cache::{Paths, PublicCache, Update},
    clamp_amount,
    commit::Commit,
    public::hash_key,
    read_set::QuerySlot,
};

impl Tenant {
    /// Stages the changes of the public views up to a version, or to the latest if that is earlier. This takes time in
    /// proportion to those changes or to the tenant's size, whichever is less, and its work is not metered.
    pub fn advance_public(&mut self, version: u64) {
        self.advance_public_after(0, version);
    }

    /// The same, if no version up to the one that is `passed` has changed a key of its [interests](Tenant::take_interests). Those take no time.
    pub fn advance_public_after(&mut self, passed: u64, version: u64) {
        self.assert_finished();
        let behind = self.views.behind(version);
        self.afford_public_indexes(&behind, version);
        for view in behind {
            if self.views.pass(view, passed, &self.reads) && passed == version {
                continue;
            }
            self.views.budget = self.ceiling(self.rebuilding).size.bytes as usize;
            let update = loop {
                match self.afford(view, version).or_else(|_| self.swept().afford(view, version)) {
                    Ok(update) => break update,
                    Err(_) if self.dissolve(&mut Commit::default()) => {}
                    Err(slots) => slots.into_iter().for_each(|slot| self.rebuild_or_fail(slot)),
                }
            };
            self.views.advance(view, update, &mut self.context.symbols);
        }
    }

    /// Whether a version of the public views may have changed a key that it reads now.
    pub fn may_read_changes_of(&self, version: u64) -> bool {
        self.views.caches().any(|cache| cache.may_read_changes_of(version))
    }

    /// Whether they have [affordable sizes](Tenant::affordable_sizes) at a version.
    pub fn affords_public(&self, version: u64) -> bool {
        self.affordable_sizes().into_iter().all(|(view, size)| self.views.public_view(view).size(version) <= size)
    }

    /// The public views for whose indexes it is charged, each with a number of rows up to which it is sure to fit its budget. A
    /// version with more needs a commit, whichever keys it changes.
    pub fn affordable_sizes(&self) -> Vec<(usize, usize)> {
        let row_bytes = || self.views.charged_caches().map(|(_, cache)| cache.index_bytes() as i64).sum();
        let spare_rows = || (clamp_amount(self.budget.bytes) - self.most_bytes()).div_euclid(row_bytes());
        let size = |cache: &PublicCache| cache.size.saturating_add_signed(spare_rows() as isize);
        self.views.charged_caches().map(|(view, cache)| (view, size(cache))).collect()
    }

    /// The public views that its queries search.
    pub fn searched_public_views(&self) -> impl Iterator<Item = usize> {
        self.views.indexed_public_views()
    }

    /// Makes sure that the indexes of some public views may grow up to a version.
    fn afford_public_indexes(&mut self, views: &[usize], version: u64) {
        if views.is_empty() {
            return;
        }
        self.apply_removals();
        let (mut sizes, mut missed, mut last) = (Vec::new(), BTreeMap::new(), Vec::new());
        for (view, cache) in self.views.charged_caches().filter(|(view, _)| views.contains(view)) {
            let [before, size] = [version - 1, version].map(|at| cache.view.size(cache.reachable(at)) as i64);
            missed.insert(view, before - cache.size as i64);
            last.push((view, size - before));
            sizes.push((view, size));
        }
        // The versions before this one had no commit. If one would have ended no query, what they added is nobody's growth now.
        let bytes = self.index_bytes(&missed).map(|(bytes, _)| bytes).sum::<i64>();
        if self.rebuilding.is_none() && self.settled.size.bytes + bytes <= self.limit(Some(Basis::Merged)).size.bytes {
            self.settled.size.bytes += bytes;
        } else {
            last.extend(missed);
        }
        last.into_iter().for_each(|(view, rows)| self.note_growth(view, rows));
        sizes.into_iter().for_each(|(view, size)| self.bound_indexes(view, size, 0));
    }

    /// Fails queries until the indexes of a view fit the limit if it has so many rows and gains some more, and until all
    /// indexes together grow by no more than the limit. Otherwise the verdict could not be passed.
    fn bound_indexes(&mut self, view: usize, rows: i64, more: i64) {
        let limit = self.limit(self.rebuilding).size.bytes;
        let mut grown = self.grown_views.clone();
        *grown.entry(view).or_default() += more;
        while (rows + more) * self.views.index_bytes(view) as i64 > limit {
            self.fail_for_index(view);
        }
        while self.index_bytes(&grown).map(|(bytes, _)| bytes.max(0)).sum::<i64>() > limit {
            let (_, view) = self.index_bytes(&grown).max().expect("a view that has grown");
            self.fail_for_index(view);
        }
    }

    /// Fails the newest query that needs the last index of a view, as the verdict would.
    fn fail_for_index(&mut self, view: usize) {
        if self.dissolve(&mut Commit::default()) {
            return;
        }
        self.fail_for_bytes(self.slot_of[self.users_of_last_index(view).last().expect("an index that is charged")]);
    }

    /// Whether any index of a view is charged. Only then may a query fail while its changes are staged.
    pub fn has_charged_indexes(&self, view: usize) -> bool {
        self.views.index_bytes(view) > 0
    }

    /// Notes that a view gains so many rows at this cut.
    pub(crate) fn note_growth(&mut self, view: usize, rows: i64) {
        if self.views.index_bytes(view) > 0 || !self.moving.is_empty() {
            *self.grown_views.entry(view).or_default() += rows;
        }
    }

    /// What so many rows of some views are charged for their indexes, each with its view.
    pub(crate) fn index_bytes(&self, rows: &BTreeMap<usize, i64>) -> impl Iterator<Item = (i64, usize)> {
        rows.iter().map(|(&view, rows)| (rows * self.views.index_bytes(view) as i64, view))
    }

    /// In order.
    pub(crate) fn users_of_last_index(&self, view: usize) -> Vec<QueryId> {
        let paths = self.views.last_index(view);
        let users = self.slots_where(|query| paths.iter().any(|&path| query.refs.contains(path)));
        users.into_iter().map(|slot| self.query(slot).id).collect()
    }

    /// Makes sure that the indexes of an own view may grow by some changes of its table.
    pub(crate) fn afford_indexes(&mut self, view: usize, table: TableId, lists: &[Changes]) {
        if self.views.surcharge(table) > 0 {
            self.apply_removals();
            let growth = lists.iter().map(Changes::growth).sum();
            self.bound_indexes(view, self.views.tables()[table as usize].present() as i64, growth);
        }
    }

    /// The tenant without its garbage.
    fn swept(&mut self) -> &Tenant {
        self.sweep_now();
        self
    }

    /// The version that a cache comes to and its update, or else some queries that make that too large.
    fn afford(&self, view: usize, version: u64) -> Result<(u64, Update), Vec<QuerySlot>> {
        let ((cache, paths), room) = (self.views.cache(view), self.room().bytes as usize);
        let version = cache.reachable(version);
        let update = cache.update_to(version, &paths, &self.reads, self.views.budget);
        let row_bytes = cache.row_bytes + cache.table.map_or(0, |table| self.views.surcharge(table));
        let room = room + update.lost.iter().map(|row| row_bytes + row.len()).sum::<usize>();
        if self.fits(&update, row_bytes, room) {
            Ok((version, update))
        } else {
            Err(self.gaining_most(&update, &paths))
        }
    }

    /// Whether the rows that a cache gains take no more than `room` bytes, with their new symbols.
    fn fits(&self, update: &Update, row_bytes: usize, room: usize) -> bool {
        let (mut bytes, mut new) = (update.gained.len() * row_bytes, HashSet::default());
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

    /// Has the next commit evaluate a query from scratch, unless that is due already and has not made room.
    fn rebuild_or_fail(&mut self, slot: QuerySlot) {
        let Some(query) = self.slots[slot as usize].take_if(|query| query.rebuild.is_none()) else {
            return self.fail_for_bytes(slot);
        };
        self.rebuild_alone(query, slot);
        self.has_restarted = true;
    }

    fn fail_for_bytes(&mut self, slot: QuerySlot) {
        let id = self.slots[slot as usize].as_ref().expect("a query in its slot").id;
        let mut failed = std::mem::take(&mut self.failed);
        self.fail(id, OverBudget::Bytes(self.budget.bytes), &mut failed);
        self.failed = failed;
    }
}
