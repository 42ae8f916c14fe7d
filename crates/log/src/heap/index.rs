//! From the hash of a row, or of its key, to where the row lies: open addressing with linear probing, in slots of 8 bytes.
//!
//! A slot has enough of the hash to find its place, so the index grows without reading a row. It is divided into parts of unequal
//! size, each of which grows by a quarter on its own. So no growth holds up a write, and a row takes about 11 bytes.

use cutwater_store::parallel::{Parallelism, parallel_map};

use super::{
    LOOKUP_BATCH,
    segments::{ID_BITS, RowId},
};

const PARTS: usize = 256;
/// A part grows when so many of each hundred slots are taken.
const FULL_PERCENT: usize = 85;
const PAGE_SLOTS: usize = 128;
const VACANT: u64 = 0;

pub(super) struct Index(Vec<Part>);

struct Part {
    /// The high bits of a hash, and then an id plus one.
    slots: Slots,
    len: usize,
}

fn slot(hash: u64, id: RowId) -> u64 {
    debug_assert!(id.0 + 1 < 1 << ID_BITS, "no segment has a number that large");
    hash >> ID_BITS << ID_BITS | (id.0 + 1)
}

fn id_in(slot: u64) -> RowId {
    RowId(slot % (1 << ID_BITS) - 1)
}

impl Index {
    /// One that need hardly grow for so many rows.
    pub(super) fn with_room(rows: u64) -> Index {
        let least = rows as usize / PARTS * 100 / FULL_PERCENT * 33 / 32 + 4;
        Index((0..PARTS).map(|number| Part::new(least + least * number / (4 * PARTS))).collect())
    }

    /// The rows that may have this hash.
    pub(super) fn candidates(&self, hash: u64) -> impl Iterator<Item = RowId> {
        let part = &self.0[hash as usize % PARTS];
        let taken = part.probe(hash).map(|at| part.slots[at]).take_while(|&slot| slot != VACANT);
        taken.filter(move |slot| slot >> ID_BITS == hash >> ID_BITS).map(id_in)
    }

    /// Loads the first slot of each hash, so that their cache misses overlap.
    pub(super) fn touch(&self, hashes: impl Iterator<Item = u64>) {
        let first = |hash: u64| self.0[hash as usize % PARTS].first(hash);
        std::hint::black_box(hashes.fold(0, |all, hash| all ^ first(hash)));
    }

    pub(super) fn insert(&mut self, hash: u64, id: RowId) {
        let part = &mut self.0[hash as usize % PARTS];
        part.make_room(hash);
        part.put(slot(hash, id));
    }

    /// Inserts, in order, the rows that have no [candidates](Index::candidates), and returns the others by id. Each thread fills some parts.
    pub(super) fn insert_distinct(&mut self, rows: &[&[(u64, RowId)]], parallelism: Parallelism) -> Vec<RowId> {
        let share = PARTS.div_ceil(parallelism.threads);
        let rest = parallel_map(parallelism, (0..).step_by(share).zip(self.0.chunks_mut(share)), |(first, parts)| {
            let number = |hash: u64| (hash as usize % PARTS).wrapping_sub(first);
            let mut own = rows.iter().copied().flatten().copied().filter(|&(hash, _)| number(hash) < share).peekable();
            let (mut batch, mut rest) = (Vec::new(), Vec::new());
            while own.peek().is_some() {
                batch.extend(own.by_ref().take(LOOKUP_BATCH));
                std::hint::black_box(batch.iter().fold(0, |all, &(hash, _)| all ^ parts[number(hash)].first(hash)));
                let refused = batch.drain(..).filter(|&(hash, id)| !parts[number(hash)].put_distinct(hash, id));
                rest.extend(refused.map(|(_, id)| id));
            }
            rest
        });
        let mut rest = rest.concat();
        rest.sort_unstable();
        rest
    }

    /// Closes the hole by moving later slots back (Knuth's algorithm R), so that there are no tombstones.
    pub(super) fn remove(&mut self, hash: u64, id: RowId) {
        let part = &mut self.0[hash as usize % PARTS];
        let mut hole = part.place_of(slot(hash, id));
        let (mut at, size) = (part.next(hole), part.slots.len());
        while part.slots[at] != VACANT {
            let distance = |from: usize| if at >= from { at - from } else { at + size - from };
            if distance(part.home(part.slots[at])) >= distance(hole) {
                (part.slots[hole], hole) = (part.slots[at], at);
            }
            at = part.next(at);
        }
        (part.slots[hole], part.len) = (VACANT, part.len - 1);
    }

    /// A row has moved, or another with its key has taken its place.
    pub(super) fn replace(&mut self, hash: u64, old: RowId, new: RowId) {
        let part = &mut self.0[hash as usize % PARTS];
        let at = part.place_of(slot(hash, old));
        part.slots[at] = slot(hash, new);
    }

    /// All its rows, in the order in which they lie.
    pub(super) fn into_ids(self) -> Vec<RowId> {
        let slots = self.0.into_iter().flat_map(|part| part.slots.into_taken());
        let mut ids = Vec::from_iter(slots.map(id_in));
        ids.sort_unstable();
        ids
    }
}

impl Part {
    fn new(size: usize) -> Part {
        Part { slots: Slots::new(size), len: 0 }
    }

    fn home(&self, hash: u64) -> usize {
        (((hash >> ID_BITS) * self.slots.len() as u64) >> (u64::BITS - ID_BITS)) as usize
    }

    fn next(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }

    fn probe(&self, hash: u64) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(self.home(hash)), |&at| Some(self.next(at)))
    }

    fn place_of(&self, slot: u64) -> usize {
        let mut taken = self.probe(slot).take_while(|&at| self.slots[at] != VACANT);
        taken.find(|&at| self.slots[at] == slot).expect("every live row is in the index")
    }

    fn first(&self, hash: u64) -> u64 {
        self.slots[self.home(hash)]
    }

    /// Grows, if one more row would fill it.
    fn make_room(&mut self, hash: u64) {
        if (self.len + 1) * 100 > self.slots.len() * FULL_PERCENT {
            let old = std::mem::replace(self, Part::new(self.slots.len() * 5 / 4 + 2 + hash as usize % 4));
            old.slots.into_taken().for_each(|slot| self.put(slot));
        }
    }

    /// Takes a row unless another may have its hash, and returns whether it has.
    fn put_distinct(&mut self, hash: u64, id: RowId) -> bool {
        self.make_room(hash);
        let stops = |&at: &usize| self.slots[at] == VACANT || self.slots[at] >> ID_BITS == hash >> ID_BITS;
        let at = self.probe(hash).find(stops).expect("no part is full");
        let is_vacant = self.slots[at] == VACANT;
        if is_vacant {
            (self.slots[at], self.len) = (slot(hash, id), self.len + 1);
        }
        is_vacant
    }

    fn put(&mut self, slot: u64) {
        let at = self.probe(slot).find(|&at| self.slots[at] == VACANT).expect("no part is full");
        (self.slots[at], self.len) = (slot, self.len + 1);
    }
}

/// An array in pages of one size, so that the allocator can give what one part frees to any other that grows.
struct Slots {
    pages: Box<[Box<[u64]>]>,
    len: usize,
}

impl Slots {
    fn new(len: usize) -> Slots {
        let page = |start: usize| vec![VACANT; PAGE_SLOTS.min(len - start)].into();
        Slots { pages: (0..len).step_by(PAGE_SLOTS).map(page).collect(), len }
    }

    fn len(&self) -> usize {
        self.len
    }

    fn into_taken(self) -> impl Iterator<Item = u64> {
        self.pages.into_iter().flatten().filter(|&slot| slot != VACANT)
    }
}

impl std::ops::Index<usize> for Slots {
    type Output = u64;

    fn index(&self, at: usize) -> &u64 {
        &self.pages[at / PAGE_SLOTS][at % PAGE_SLOTS]
    }
}

impl std::ops::IndexMut<usize> for Slots {
    fn index_mut(&mut self, at: usize) -> &mut u64 {
        &mut self.pages[at / PAGE_SLOTS][at % PAGE_SLOTS]
    }
}
