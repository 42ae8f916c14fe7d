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

use std::collections::BTreeMap;

use cutwater_plan::{Extreme, Subsumption};
use cutwater_store::{
    buffer::Buffer,
    table::{
        Group, IndexId, NEW, NONE, Table,
        hash::RowId,
        words::{BATCH_ROWS, borrow, join_words},
    },
};

use crate::{
    budget::{COUNT_WORK, Meter, Metered},
    eval::{
        dred,
        store::{Store, TableId, size_of_table},
    },
};

/// How many collected rows each displaced one pays for, and each that its successor replaces with it.
const COLLECTED_PER_DISPLACED: usize = 16;

/// The two tables of a pruned relation.
pub struct Pruning {
    pub candidates: TableId,
    pub chosen: TableId,
    best: Extreme,
    /// The offsets of the number, and of the group's words.
    number: u32,
    group: Box<[u32]>,
    /// In each table, the index on the group. The row that a group chose last is moved to the front.
    candidates_by_group: IndexId,
    chosen_by_group: IndexId,
}

impl Pruning {
    /// Adds the table of the chosen rows.
    pub fn new(candidates: TableId, Subsumption { column, best }: Subsumption, store: &mut Store) -> Pruning {
        let table = &store.tables[candidates as usize];
        let number = table.offsets(column);
        let group: Box<[u32]> = (0..table.width() as u32).filter(|offset| !number.contains(offset)).collect();
        let chosen = store.add_table(Table::new(table.kinds().into(), dred::PAYLOAD_WORDS));
        let [candidates_by_group, chosen_by_group] =
            [candidates, chosen].map(|table| store.tables[table as usize].index(&group, None));
        Pruning { candidates, chosen, best, number: number.start, group, candidates_by_group, chosen_by_group }
    }

    /// That of a row of either table. Lower is better.
    #[inline]
    fn priority(&self, table: &Table, id: RowId) -> i64 {
        self.best.key(join_words(&[table.word(id, self.number), table.word(id, self.number + 1)]))
    }

    /// For each of some rows of either table, its group in an index of either.
    fn groups(&self, (of, rows): (&Table, &[RowId]), (table, index): (&Table, IndexId)) -> Buffer<Group> {
        of.flags_of(rows);
        table.find_groups(index, &borrow(&of.columns(rows, self.group.iter().copied())))
    }

    /// The first row, present or not, of each of those groups that has any. They are sorted, and each is listed once.
    fn heads(&self, (of, rows): (&Table, &[RowId]), (table, index): (&Table, IndexId)) -> Vec<RowId> {
        let groups = rows.chunks(BATCH_ROWS).flat_map(|rows| self.groups((of, rows), (table, index)).to_vec());
        let mut heads = Vec::from_iter(groups.filter_map(|group| table.groups(index).members(&group).first().copied()));
        heads.sort_unstable();
        heads.dedup();
        heads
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
    /// For each relation, the chosen rows that were overdeleted.
    overdeleted: Vec<Vec<RowId>>,
    /// The chosen rows that better ones have displaced, each with the place of its relation.
    displaced: Vec<(usize, RowId)>,
    replaced: Replaced,
}

/// The rows of a collection that the successors have replaced: the displaced ones, and what follows from them up to a chosen row or to
/// one that has another derivation. Unlike those further on they do not come back, and to derive them has cost as much as to delete them.
#[derive(Default)]
struct Replaced {
    displaced: usize,
    rows: usize,
    has_more: bool,
}

impl<'a> Pruner<'a> {
    pub fn new(prunings: &'a [Pruning]) -> Pruner<'a> {
        let overdeleted = vec![Vec::new(); prunings.len()];
        Pruner {
            prunings,
            queue: BTreeMap::new(),
            sweep: i64::MIN,
            overdeleted,
            displaced: Vec::new(),
            replaced: Replaced::default(),
        }
    }

    /// Queues the candidates that a round has inserted. `frontier` has the round's rows by table.
    pub fn after_insertion(&mut self, frontier: &[Vec<RowId>], store: &Store) {
        for (place, pruning) in self.prunings.iter().enumerate() {
            let candidates = &store.tables[pruning.candidates as usize];
            for &id in &frontier[pruning.candidates as usize] {
                self.queue.entry((pruning.priority(candidates, id), place)).or_default().push(id);
            }
        }
    }

    /// Makes the chosen rows pending whose candidates a round has overdeleted.
    pub fn after_overdeletion(&mut self, frontier: &[Vec<RowId>], store: &mut Store, pending: &mut [Vec<RowId>]) {
        if self.replaced.has_more {
            let has_chosen = self.prunings.iter().any(|pruning| !frontier[pruning.chosen as usize].is_empty());
            let is_derivable = |(rows, table): (&Vec<RowId>, &Table)| rows.iter().any(|&row| table.count(row) > 0);
            self.replaced.has_more =
                self.replaced.rows == 0 || !has_chosen && !frontier.iter().zip(&store.tables).any(is_derivable);
            self.replaced.rows += frontier.iter().map(Vec::len).sum::<usize>();
        }
        for (place, pruning) in self.prunings.iter().enumerate() {
            let [candidates, chosen] = pruning.tables(store);
            for rows in frontier[pruning.candidates as usize].chunks(BATCH_ROWS) {
                let found = chosen.find_all(&borrow(&candidates.columns(rows, 0..candidates.width() as u32)));
                for &id in found.iter().filter(|&&id| id != NONE) {
                    unchoose(chosen, id, &mut pending[pruning.chosen as usize]);
                }
            }
            self.overdeleted[place].extend(&frontier[pruning.chosen as usize]);
        }
    }

    /// Once overdeletion has ended, queues the best candidate of each group that has lost a chosen row.
    pub fn rederive(&mut self, store: &Store, meter: &mut Meter) -> Metered {
        for (place, pruning) in self.prunings.iter().enumerate() {
            let [candidates, chosen] = [pruning.candidates, pruning.chosen].map(|it| &store.tables[it as usize]);
            let (index, overdeleted) = (pruning.candidates_by_group, std::mem::take(&mut self.overdeleted[place]));
            for heads in pruning.heads((chosen, &overdeleted), (candidates, index)).chunks(BATCH_ROWS) {
                for group in pruning.groups((candidates, heads), (candidates, index)).iter() {
                    let members = candidates.groups(index).members(group);
                    let flags = candidates.flags_of(members);
                    let present = members.iter().zip(&*flags).filter(|&(_, flags)| flags & NEW != 0);
                    if let Some((priority, id)) = present.map(|(&id, _)| (pruning.priority(candidates, id), id)).min() {
                        self.queue.entry((priority, place)).or_default().push(id);
                    }
                    meter.spend(COUNT_WORK + members.len())?;
                }
            }
        }
        self.sweep = i64::MIN;
        Ok(())
    }

    /// Takes the next candidates of equal priority, and makes those that improve on their groups pending as chosen
    /// rows. Returns whether there were any to take.
    pub fn choose(&mut self, store: &mut Store, pending: &mut [Vec<RowId>], meter: &mut Meter) -> Metered<bool> {
        let next = self.queue.range((self.sweep, 0)..).next().or(self.queue.first_key_value());
        let Some((&(priority, place), _)) = next else { return Ok(false) };
        let (pruning, tied) = (&self.prunings[place], self.queue.remove(&(priority, place)).unwrap_or_default());
        let [candidates, chosen] = pruning.tables(store);
        let (index, mut work) = (pruning.chosen_by_group, COUNT_WORK * tied.len());
        self.sweep = priority;
        let pending = &mut pending[pruning.chosen as usize];
        for tied in tied.chunks(BATCH_ROWS) {
            let (before, mut better) = (size_of_table(chosen), Vec::new());
            for (&id, group) in tied.iter().zip(&*pruning.groups((candidates, tied), (chosen, index))) {
                let mut members = chosen.groups(index).members(group).iter().inspect(|_| work += 1);
                let leader = members.find(|&&id| chosen.flags(id) & NEW != 0).copied();
                if leader.is_none_or(|leader| priority < pruning.priority(chosen, leader)) {
                    self.displaced.extend(leader.map(|leader| (place, leader)));
                    better.push(id);
                }
            }
            if better.is_empty() {
                continue;
            }
            let ids =
                chosen.insert_all(&borrow(&candidates.columns(&better, 0..candidates.width() as u32)), better.len());
            ids.iter().for_each(|&id| chosen.move_to_front(index, id));
            chosen.update_all(&ids, |_, row| {
                if row.count() == 0 && dred::count(row, 0, 1) {
                    pending.push(row.id);
                }
            });
            meter.grow(size_of_table(chosen) - before)?;
        }
        meter.spend(work)?;
        meter.spend_on_indexes(pending.len(), chosen.index_count())?;
        Ok(true)
    }

    /// How many displaced rows pay for the last collection, which has removed so many.
    pub fn price_of(&self, collected: usize) -> usize {
        collected * self.replaced.displaced
            / (COLLECTED_PER_DISPLACED * self.replaced.rows.max(self.replaced.displaced))
    }

    /// Whether more than so many rows have been displaced, and the next candidates would begin another sweep.
    pub fn has_displaced_and_swept(&self, price: usize) -> bool {
        let last = || self.queue.last_key_value();
        self.displaced.len() > price && last().is_some_and(|(&(priority, _), _)| priority < self.sweep)
    }

    /// Once a collection has overdeleted, lets go of the absent rows, but for those that it [`needs`](Pruner::needs).
    /// A candidate that is rederived will be queued again.
    pub fn forget_absent(&mut self, store: &Store) {
        self.queue.retain(|&(_, place), tied| {
            let candidates = &store.tables[self.prunings[place].candidates as usize];
            tied.retain(|&id| candidates.flags(id) & NEW != 0);
            !tied.is_empty()
        });
        for (pruning, overdeleted) in self.prunings.iter().zip(&mut self.overdeleted) {
            let chosen = &store.tables[pruning.chosen as usize];
            *overdeleted = pruning.heads((chosen, overdeleted), (chosen, pruning.chosen_by_group));
        }
        self.sweep = i64::MIN;
    }

    /// Whether a record must outlast a collection, as it may stand for its group among the overdeleted.
    pub fn needs(&self, id: TableId, table: &Table, row: RowId) -> bool {
        self.prunings.iter().any(|pruning| pruning.chosen == id && table.groups(pruning.chosen_by_group).is_head(row))
    }

    /// Makes the displaced rows pending for overdeletion. Returns whether there are any.
    pub fn drop_displaced(&mut self, store: &mut Store, pending: &mut [Vec<RowId>]) -> bool {
        for &(place, id) in &self.displaced {
            let chosen = self.prunings[place].chosen as usize;
            unchoose(&mut store.tables[chosen], id, &mut pending[chosen]);
        }
        self.replaced = Replaced { displaced: self.displaced.len(), rows: 0, has_more: true };
        !std::mem::take(&mut self.displaced).is_empty()
    }
}

/// Takes away a row's derivation, if it has one.
fn unchoose(chosen: &mut Table, id: RowId, pending: &mut Vec<RowId>) {
    chosen.update_all(&[id], |_, row| {
        if row.count() > 0 && dred::count(row, 0, -1) {
            pending.push(id);
        }
    });
}
