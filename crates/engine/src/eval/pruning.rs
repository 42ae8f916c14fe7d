//! Subsumption in a recursion: only a row that improves on its group is joined.
//!
//! A pruned relation has two tables. Its rules derive *candidates*, and read the *chosen* rows. Both are ordinary
//! recursive tables, and a chosen row has one derivation, its candidate. So `dred` deletes exactly what has lost its
//! support, and nothing counts to infinity. This module only decides which candidates are chosen:
//!
//! - Candidates are taken from a priority queue, best first, as in Dijkstra's algorithm, so most groups choose once.
//! - A rule may derive a number better than the one it read, as a negative weight does. That candidate waits for the
//!   next sweep of the queue, which bounds the work by that of Bellman-Ford.
//! - When a chosen row is overdeleted, the best remaining candidate of its group is queued.
//! - A row that a better one has displaced is deleted at the end of the step, once its successor has derived its
//!   consequences. If the successor itself depends on it, both are overdeleted and chosen again, and then both stay.
//! - Each sweep may displace a row in every group, so displaced rows are also *collected* between sweeps. That deletes
//!   what follows from them too, as in Tarjan's subtree disassembly (1981). A group that so loses its row waits for what
//!   the successors derive, and falls back on its other candidates only once the queue is empty. Until then a candidate
//!   is queued only when it is inserted, so collections cannot undo one another for ever.
//!
//! Between steps, each group that has candidates has chosen the best, and seldom any other.

use std::{collections::BTreeMap, iter::successors};

use cutwater_datalog::plan::{Extreme, Subsumption};
use cutwater_store::table::{
    IndexId, NEW, Table,
    hash::RowId,
    words::{BATCH_ROWS, Batch, join_words},
};

use crate::{
    budget::{COUNT_WORK, Meter, Metered},
    eval::{
        dred,
        store::{Store, TableId, size_of_table},
    },
};

/// How many collected rows each displaced one pays for.
const COLLECTED_PER_DISPLACED: usize = 16;

/// The two tables of a pruned relation.
pub struct Pruning {
    pub candidates: TableId,
    pub chosen: TableId,
    best: Extreme,
    /// The offsets of the number, of the group's words, and of all words.
    number: usize,
    group: Box<[u32]>,
    whole: Box<[u32]>,
    /// In each table, the index on the group. The row that a group chose last is moved to the front of its chain.
    candidates_by_group: IndexId,
    chosen_by_group: IndexId,
}

impl Pruning {
    /// Adds the table of the chosen rows.
    pub fn new(candidates: TableId, Subsumption { column, best }: Subsumption, store: &mut Store) -> Pruning {
        let table = &store.tables[candidates as usize];
        let (number, whole) = (table.offsets(column), Box::from_iter(0..table.width() as u32));
        let group: Box<[u32]> = whole.iter().copied().filter(|offset| !number.contains(offset)).collect();
        let chosen = store.add_table(Table::new(table.kinds().into(), dred::PAYLOAD_WORDS));
        let [candidates_by_group, chosen_by_group] =
            [candidates, chosen].map(|table| store.tables[table as usize].index(&group, None));
        let number = number.start as usize;
        Pruning { candidates, chosen, best, number, group, whole, candidates_by_group, chosen_by_group }
    }

    /// Lower is better.
    #[inline]
    fn priority(&self, words: &[u32]) -> i64 {
        self.best.key(join_words(&words[self.number..]))
    }

    /// The head of a chosen row's chain, present or not.
    fn first_of_group(&self, chosen: &Table, id: RowId) -> RowId {
        chosen.first(self.chosen_by_group, chosen.words(id), &self.group).expect("a row is in a chain")
    }

    fn tables<'s>(&self, store: &'s mut Store) -> [&'s mut Table; 2] {
        store.tables.get_disjoint_mut([self.candidates as usize, self.chosen as usize]).expect("two tables")
    }
}

/// Chooses rows for the pruned relations of one stratum, during one step.
pub(crate) struct Pruner<'a> {
    prunings: &'a [Pruning],
    /// Candidates, by their priority and the place of their relation in `prunings`.
    queue: BTreeMap<(i64, usize), Vec<RowId>>,
    /// The priority that the sweep has reached.
    sweep: i64,
    /// Chosen rows, each with the index of its relation: those that were overdeleted, and those that better ones
    /// displaced.
    overdeleted: Vec<(usize, RowId)>,
    displaced: Vec<(usize, RowId)>,
}

impl<'a> Pruner<'a> {
    pub fn new(prunings: &'a [Pruning]) -> Pruner<'a> {
        Pruner { prunings, queue: BTreeMap::new(), sweep: i64::MIN, overdeleted: Vec::new(), displaced: Vec::new() }
    }

    /// Queues the candidates that a round has inserted. `frontier` has the round's rows by table.
    pub fn after_insertion(&mut self, frontier: &[Vec<RowId>], store: &Store) {
        for (place, pruning) in self.prunings.iter().enumerate() {
            let candidates = &store.tables[pruning.candidates as usize];
            for &id in &frontier[pruning.candidates as usize] {
                self.queue.entry((pruning.priority(candidates.words(id)), place)).or_default().push(id);
            }
        }
    }

    /// Makes the chosen rows pending whose candidates a round has overdeleted.
    pub fn after_overdeletion(&mut self, frontier: &[Vec<RowId>], store: &mut Store, pending: &mut [Vec<RowId>]) {
        for (place, pruning) in self.prunings.iter().enumerate() {
            let [candidates, chosen] = pruning.tables(store);
            for &candidate in &frontier[pruning.candidates as usize] {
                if let Some(id) = chosen.find(candidates.words(candidate), &pruning.whole) {
                    unchoose(chosen, id, &mut pending[pruning.chosen as usize]);
                }
            }
            self.overdeleted.extend(frontier[pruning.chosen as usize].iter().map(|&id| (place, id)));
        }
    }

    /// Once overdeletion has ended, queues the best candidate of each group that has lost a chosen row.
    pub fn rederive(&mut self, store: &Store, meter: &mut Meter) -> Metered {
        let tables = |pruning: &Pruning| [pruning.candidates, pruning.chosen].map(|it| &store.tables[it as usize]);
        let first_candidate = |(place, id): (usize, RowId)| {
            let pruning = &self.prunings[place];
            let [candidates, chosen] = tables(pruning);
            Some((place, candidates.first(pruning.candidates_by_group, chosen.words(id), &pruning.group)?))
        };
        let mut groups: Vec<_> = self.overdeleted.drain(..).filter_map(first_candidate).collect();
        groups.sort_unstable();
        groups.dedup();
        for (place, first) in groups {
            let (pruning, mut work) = (&self.prunings[place], COUNT_WORK);
            let [candidates, _] = tables(pruning);
            let present = present(candidates, pruning.candidates_by_group, Some(first), &mut work);
            if let Some((priority, id)) = present.map(|id| (pruning.priority(candidates.words(id)), id)).min() {
                self.queue.entry((priority, place)).or_default().push(id);
            }
            meter.spend(work)?;
        }
        self.sweep = i64::MIN;
        Ok(())
    }

    /// Takes the next candidates of equal priority, and makes those that improve on their groups pending as chosen
    /// rows. Returns whether there were any to take.
    pub fn choose(
        &mut self,
        store: &mut Store,
        pending: &mut [Vec<RowId>],
        batch: &mut Batch,
        meter: &mut Meter,
    ) -> Metered<bool> {
        let next = self.queue.range((self.sweep, 0)..).next().or(self.queue.first_key_value());
        let Some((&(priority, place), _)) = next else { return Ok(false) };
        let (pruning, tied) = (&self.prunings[place], self.queue.remove(&(priority, place)).unwrap_or_default());
        let [candidates, chosen] = pruning.tables(store);
        let (index, mut work) = (pruning.chosen_by_group, COUNT_WORK * tied.len());
        self.sweep = priority;
        let pending = &mut pending[pruning.chosen as usize];
        for tied in tied.chunks(BATCH_ROWS) {
            let before = size_of_table(chosen);
            candidates.prefetch(tied);
            for words in tied.iter().map(|&id| candidates.words(id)) {
                let leader = present(chosen, index, chosen.first(index, words, &pruning.group), &mut work).next();
                if leader.is_none_or(|leader| priority < pruning.priority(chosen.words(leader))) {
                    self.displaced.extend(leader.map(|leader| (place, leader)));
                    batch.push(words.iter().copied(), 1);
                }
            }
            chosen.drain(batch, |chosen, id, _| {
                chosen.move_to_front(index, id);
                if chosen.count(id) == 0 && chosen.update(id, |row| dred::count(row, 0, 1)) {
                    pending.push(id);
                }
            });
            meter.grow(size_of_table(chosen) - before)?;
        }
        meter.spend(work)?;
        meter.spend_on_indexes(pending.len(), chosen.index_count())?;
        Ok(true)
    }

    /// Whether enough rows have been displaced since so many were `collected`, and the next candidates would begin another sweep.
    pub fn has_displaced_and_swept(&self, collected: usize) -> bool {
        let last = || self.queue.last_key_value();
        self.displaced.len() > collected / COLLECTED_PER_DISPLACED
            && last().is_some_and(|(&(priority, _), _)| priority < self.sweep)
    }

    /// Once a collection has overdeleted, lets go of the absent rows, but for those that it [`needs`](Pruner::needs).
    /// A candidate that is rederived will be queued again.
    pub fn forget_absent(&mut self, store: &Store) {
        self.queue.retain(|&(_, place), tied| {
            let candidates = &store.tables[self.prunings[place].candidates as usize];
            tied.retain(|&id| candidates.flags(id) & NEW != 0);
            !tied.is_empty()
        });
        for (place, id) in &mut self.overdeleted {
            let pruning = &self.prunings[*place];
            *id = pruning.first_of_group(&store.tables[pruning.chosen as usize], *id);
        }
        self.overdeleted.sort_unstable();
        self.overdeleted.dedup();
        self.sweep = i64::MIN;
    }

    /// Whether a record must outlast a collection, as it may stand for its group among the overdeleted.
    pub fn needs(&self, id: TableId, table: &Table, row: RowId) -> bool {
        self.prunings.iter().any(|pruning| pruning.chosen == id && pruning.first_of_group(table, row) == row)
    }

    /// Makes the displaced rows pending for overdeletion. Returns whether there are any.
    pub fn drop_displaced(&mut self, store: &mut Store, pending: &mut [Vec<RowId>]) -> bool {
        for &(place, id) in &self.displaced {
            let chosen = self.prunings[place].chosen as usize;
            unchoose(&mut store.tables[chosen], id, &mut pending[chosen]);
        }
        !std::mem::take(&mut self.displaced).is_empty()
    }
}

/// Takes away a row's derivation, if it has one.
fn unchoose(chosen: &mut Table, id: RowId, pending: &mut Vec<RowId>) {
    if chosen.count(id) > 0 && chosen.update(id, |row| dred::count(row, 0, -1)) {
        pending.push(id);
    }
}

/// The present rows of a chain. Each row that is read adds to `work`.
fn present(table: &Table, index: IndexId, first: Option<RowId>, work: &mut usize) -> impl Iterator<Item = RowId> {
    successors(first, move |&id| table.next(index, id)).inspect(|_| *work += 1).filter(|&id| table.flags(id) & NEW != 0)
}
