//! Counts many rows in a table on several threads.
//!
//! Each phase divides what it writes, and sorts its results for the next, as in a radix join (Manegold, Boncz and Kersten, 2002):
//! 1. Each *list* of rows is searched.
//! 2. Each *range* of hashes finds which of the missing rows repeat an earlier one.
//! 3. Each list makes the records of its new rows.
//! 4. Each range enters them in its part of the hash table, and each index in itself.
//! 5. Each *stripe* of records counts the rows that were not new.
//!
//! Ids, counts and groups come out as if one thread had taken the lists in turn. Only the touched rows are in another order.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use prefetch_index::prefetch_index;

use super::{
    NEW, NONE, Record, TOUCHED, Table,
    codec::Gathered,
    hash::{Hasher, RowId},
    record::LargeCounts,
    search::{Key, Keys, with_key},
    words::{Columns, few, word_at},
};
use crate::{
    array::reserve_ahead,
    id_table::{AHEAD, RANGES, range_of},
    parallel::{Parallelism, parallel_map},
};

const STRIPES: usize = 16;
/// A stripe has every sixteenth of at most so many blocks of records, so that neighbouring rows are spread too.
const BLOCKS: usize = 1 << 12;
/// In place of the id of a missing row that is not the first of its kind.
const REPEATED: RowId = NONE - 1;

/// Changes a row, which it is given with the number of its list and its place there. Returns whether to mark it.
pub trait Update: Fn(usize, usize, &mut Record) -> bool + Sync {}
impl<F: Fn(usize, usize, &mut Record) -> bool + Sync> Update for F {}

/// What [`Table::count_in_bulk`] has done.
pub struct Counted {
    /// The rows that were marked, in any order.
    pub marked: Vec<RowId>,
    new: Vec<RowId>,
    known: Vec<Striped>,
}

/// A row of a list, and the record that has it.
#[derive(Clone, Copy)]
struct Known {
    id: RowId,
    list: u32,
    at: u32,
}

type Striped = [Vec<Known>; STRIPES];

/// A row that the table lacks, by its list and its place among the missing rows of that.
#[derive(Clone, Copy)]
struct Missing {
    hash: u64,
    list: u32,
    number: u32,
}

/// The missing rows of a list.
struct Searched<'a> {
    /// Its columns, in the order of a record's words.
    columns: Columns<'a>,
    /// The place of each in the list, and in the end its id.
    places: Vec<u32>,
    ids: Vec<AtomicU32>,
    by_range: [Vec<Missing>; RANGES],
}

/// The missing rows of a range of hashes.
struct Distinct {
    firsts: Vec<Missing>,
    /// In place of an id, each has its place among the `firsts`.
    repeats: Vec<Known>,
    firsts_by_list: Vec<usize>,
}

/// What one thread's updates change beside their records.
#[derive(Default)]
struct Effects {
    large_counts: LargeCounts,
    touched: Vec<RowId>,
    marked: Vec<RowId>,
    present: i32,
}

impl Counted {
    /// The id of each row that was counted, in any order.
    pub fn ids(&self) -> impl Iterator<Item = RowId> {
        self.new.iter().copied().chain(self.known.iter().flatten().flatten().map(|known| known.id))
    }
}

impl Table {
    /// Inserts and updates each row of some lists, which have its words at these offsets. No index has a new row before
    /// [`Table::index_in_bulk`].
    pub fn count_in_bulk(
        &mut self,
        parallelism: Parallelism,
        (lists, offsets): (&[&Gathered], &[usize]),
        update: impl Update,
    ) -> Counted {
        let rows = lists.iter().map(|list| list.len()).sum::<usize>();
        let shift = (self.bound() as usize + rows).div_ceil(BLOCKS).next_power_of_two().ilog2();
        lists.iter().for_each(|list| self.widen_for(&list.columns(offsets.iter().copied())));
        let search = |(number, list)| self.search(number, (list, offsets), shift);
        let searched = parallel_map(parallelism.for_bulk(rows), (0..).zip(lists.iter().copied()), search);
        let (searched, mut known): (Vec<_>, Vec<_>) = searched.into_iter().unzip();

        let (for_new, mut marked) = (parallelism.for_bulk(searched.iter().map(|it| it.places.len()).sum()), Vec::new());
        let distinct = parallel_map(for_new, 0..RANGES, |range| Distinct::of(&searched, range));
        let (new, effects) = self.make_records(for_new, (&searched, &distinct), &update);
        self.absorb(effects, &mut marked);
        let id = |missing: &Missing| searched[missing.list as usize].ids[missing.number as usize].load(Relaxed);
        let (places, records) = (self.records.key_places(), self.records.rows());
        self.rows.extend_in_bulk(
            (parallelism, new.len(), self.ids.bound(), self.touched.len()),
            |range| distinct[range].firsts.iter().map(|first| (first.hash, id(first))).collect(),
            |ids: &[RowId]| with_key!(places, ids.len(), key => key.hashes(records, ids)),
        );
        let repeats = distinct.iter().map(|range| range.repeats.len()).sum();
        known.extend(parallel_map(parallelism.for_bulk(repeats), &distinct, |range| {
            let mut striped = Striped::default();
            let repeats = range.repeats.iter().map(|&it| Known { id: id(&range.firsts[it.id as usize]), ..it });
            repeats.for_each(|known| striped[stripe_of(known.id, shift)].push(known));
            striped
        }));

        let effects = self.update_stripes(parallelism.for_bulk(rows - new.len()), (&known, shift), &update);
        self.absorb(effects, &mut marked);
        self.measure();
        Counted { marked, new, known }
    }

    /// As [`Table::update_all`] for ids that ascend, with a range of the records for each thread. Returns the rows that were marked, in order.
    #[inline(always)]
    pub fn update_ascending(
        &mut self,
        threads: Option<Parallelism>,
        ids: &[RowId],
        update: impl Fn(&mut Record) -> bool + Sync,
    ) -> Vec<RowId> {
        let mut marked = Vec::new();
        let Some(parallelism) = threads else {
            self.update_all(ids, |_, row| marked.extend(update(row).then_some(row.id)));
            return marked;
        };
        let (stride, payload) = (self.records.stride as usize, self.records.payload as usize);
        let (mut words, mut end) = (&mut *self.records.words, 0);
        let ranges = ids.chunks(ids.len().div_ceil(RANGES).max(1)).map(|ids| {
            let start = std::mem::replace(&mut end, ids[ids.len() - 1] + 1);
            let large_counts = self.records.large_counts.extract(|id| (start..end).contains(&id));
            let words = words.split_off_mut(..(end - start) as usize * stride).expect("ids that ascend");
            (ids, start, words, Effects { large_counts, ..Effects::default() })
        });
        let effects = parallel_map(parallelism.for_bulk(ids.len()), ranges, |(ids, start, words, mut effects)| {
            for &id in ids {
                effects.update(id, &mut words[(id - start) as usize * stride..][..=payload], &update);
            }
            effects
        });
        self.absorb(effects, &mut marked);
        marked
    }

    /// As [`Table::index_new_rows`], with the indexes side by side.
    pub fn index_in_bulk(&mut self, parallelism: Parallelism) {
        let bound = self.bound();
        if let Some(new) = self.unindexed.take_if(|new| !new.is_empty()) {
            parallel_map(parallelism.for_bulk(new.len()), &mut self.indexes, |it| it.add(&self.records, &new, bound));
            self.measure();
        }
    }

    fn search<'a>(&self, list: u32, (rows, offsets): (&'a Gathered, &[usize]), shift: u32) -> (Searched<'a>, Striped) {
        let (mut places, mut by_range, mut striped) = <(Vec<u32>, [Vec<_>; RANGES], Striped)>::default();
        let (hasher, mut first) = (Hasher::get(), 0);
        for (columns, count) in rows.batches(offsets.iter().copied()) {
            let keys = Keys::new(&self.records, (0..).zip(columns.iter().copied()));
            let ids = self.find_keys(&keys);
            with_key!(keys.places, keys.count, key => for (row, at) in (0..count).zip(first..) {
                let id = word_at(&ids, row);
                if id == NONE {
                    let hash = key.hash(hasher, key.nth(&keys.words, row.min(keys.count - 1)));
                    by_range[range_of(hash)].push(Missing { hash, list, number: places.len() as u32 });
                    places.push(at);
                } else {
                    striped[stripe_of(id, shift)].push(Known { id, list, at });
                }
            });
            first += count as u32;
        }
        let offset_of = |place| self.records.places.iter().position(|&own| own as usize == place).expect("a word");
        let columns = rows.columns(self.records.key_places().into_iter().map(|place| offsets[offset_of(place)]));
        (Searched { columns, ids: places.iter().map(|_| NONE.into()).collect(), places, by_range }, striped)
    }

    /// Returns their ids, which ascend from list to list.
    fn make_records(
        &mut self,
        parallelism: Parallelism,
        (searched, distinct): (&[Searched], &[Distinct]),
        update: &impl Update,
    ) -> (Vec<RowId>, Vec<Effects>) {
        let count = distinct.iter().map(|range| range.firsts.len()).sum();
        let new = self.ids.take_many(count);
        let (stride, payload) = (self.records.stride as usize, self.records.payload as usize);
        self.records.words.grow(self.ids.bound() as usize * stride);
        let unindexed = (!self.indexes.is_empty()).then(|| &mut **self.unindexed.get_or_insert_default());
        for listed in [&mut self.touched].into_iter().chain(unindexed) {
            reserve_ahead(listed, count);
            listed.extend_from_slice(&new);
        }
        let (mut words, mut ids, mut end) = (&mut *self.records.words, &new[..], 0);
        let tasks = searched.iter().enumerate().filter_map(|(list, searched)| {
            let ids = ids.split_off(..distinct.iter().map(|range| range.firsts_by_list[list]).sum())?;
            let start = std::mem::replace(&mut end, *ids.last()? as usize + 1);
            Some((list, searched, ids, start, words.split_off_mut(..(end - start) * stride)?))
        });
        let effects = parallel_map(parallelism, tasks, |(list, searched, ids, start, words)| {
            let (missing, mut effects) = (searched.places.iter().zip(&searched.ids), Effects::default());
            let columns = &searched.columns[..];
            for ((&at, slot), &id) in missing.filter(|(_, slot)| slot.load(Relaxed) == NONE).zip(ids) {
                let (front, row) = words[(id as usize - start) * stride..][..stride].split_at_mut(1 + payload);
                row.iter_mut().zip(columns).for_each(|(word, column)| *word = word_at(column, at as usize));
                front.iter_mut().enumerate().for_each(|(place, word)| *word = if place == 0 { TOUCHED } else { 0 });
                effects.update(id, front, |row| update(list, at as usize, row));
                slot.store(id, Relaxed);
            }
            effects
        });
        (new, effects)
    }

    fn update_stripes(
        &mut self,
        parallelism: Parallelism,
        (known, shift): (&[Striped], u32),
        update: &impl Update,
    ) -> Vec<Effects> {
        let (stride, payload) = (self.records.stride as usize, self.records.payload as usize);
        let mut stripes = few((0..STRIPES).map(|stripe| {
            let large_counts = self.records.large_counts.extract(|id| stripe_of(id, shift) == stripe);
            (stripe, Vec::new(), Effects { large_counts, ..Effects::default() })
        }));
        for (number, block) in self.records.words.chunks_mut(stride << shift).enumerate() {
            stripes[number % STRIPES].1.push(block);
        }
        let place = |id: RowId| ((id >> shift) as usize / STRIPES, (id & ((1 << shift) - 1)) as usize * stride);
        parallel_map(parallelism, stripes, |(stripe, mut blocks, mut effects)| {
            for rows in known.iter().map(|striped| &striped[stripe]) {
                for (number, &Known { id, list, at }) in rows.iter().enumerate() {
                    let (block, start) = place(rows.get(number + AHEAD).map_or(id, |later| later.id));
                    prefetch_index(&*blocks[block], start);
                    let (block, start) = place(id);
                    effects.update(id, &mut blocks[block][start..][..=payload], |row| {
                        update(list as usize, at as usize, row)
                    });
                }
            }
            effects
        })
    }

    fn absorb(&mut self, effects: Vec<Effects>, marked: &mut Vec<RowId>) {
        for effects in effects {
            self.records.large_counts.append(effects.large_counts);
            reserve_ahead(&mut self.touched, effects.touched.len());
            self.touched.extend(effects.touched);
            marked.extend(effects.marked);
            self.present = self.present.wrapping_add_signed(effects.present);
        }
    }
}

impl Distinct {
    fn of(lists: &[Searched], range: usize) -> Distinct {
        let count = lists.iter().map(|list| list.by_range[range].len()).sum::<usize>();
        let (mut firsts, mut repeats) = (Vec::<Missing>::with_capacity(count), Vec::new());
        let (mut slots, mut firsts_by_list) = (vec![NONE; (3 * count).next_power_of_two()], vec![0; lists.len()]);
        let place = |missing: Missing| lists[missing.list as usize].places[missing.number as usize];
        let words =
            |it: Missing| lists[it.list as usize].columns.iter().map(move |column| word_at(column, place(it) as usize));
        for &missing in lists.iter().flat_map(|list| &list.by_range[range]) {
            let (mask, list) = (slots.len() - 1, missing.list);
            let is_other = |&first: &Missing| first.hash != missing.hash || words(first).ne(words(missing));
            let mut slot = missing.hash as usize & mask;
            while firsts.get(slots[slot] as usize).is_some_and(is_other) {
                slot = (slot + 1) & mask;
            }
            if slots[slot] == NONE {
                slots[slot] = firsts.len() as u32;
                firsts.push(missing);
                firsts_by_list[list as usize] += 1;
            } else {
                lists[list as usize].ids[missing.number as usize].store(REPEATED, Relaxed);
                repeats.push(Known { id: slots[slot], list, at: place(missing) });
            }
        }
        Distinct { firsts, repeats, firsts_by_list }
    }
}

impl Effects {
    /// Updates the record that has this state and payload.
    #[inline(always)]
    fn update(&mut self, id: RowId, words: &mut [u32], update: impl FnOnce(&mut Record) -> bool) {
        let (state, payload) = words.split_first_mut().expect("a state");
        let mut row = Record { id, state: *state, payload, large_counts: &mut self.large_counts };
        if update(&mut row) {
            self.marked.push(id);
        }
        if row.state & !*state & TOUCHED != 0 {
            self.touched.push(id);
        }
        self.present += i32::from(row.state & NEW != 0) - i32::from(*state & NEW != 0);
        *state = row.state;
    }
}

#[inline(always)]
fn stripe_of(id: RowId, shift: u32) -> usize {
    (id >> shift) as usize % STRIPES
}
