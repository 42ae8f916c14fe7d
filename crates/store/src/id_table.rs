//! A hash table of ids, for keys that are stored elsewhere.
//!
//! As in Folly's F14, a *bucket* is one cache line, and one comparison of its slots finds the likely id, with no branch. Each of the
//! fifteen slots has an id in its low bits, and in those that no id needs a *tag* from its hash. A full bucket counts the ids that have had
//! to pass it, so a deletion leaves no tombstone. The size depends on the number of keys alone, never on their hashes.
//!
//! A large table is resized in slices. Its *successor* is filled a few buckets for each change, and takes over once it has all.
//! Until then searches use the old table alone. A step that has paid for a whole pass fills the table anew instead.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use prefetch_index::prefetch_index;
use wide::{i8x16, i16x8, i32x4};

use crate::{
    array::Array,
    buffer::Buffer,
    parallel::{Parallelism, parallel_map},
};

/// Stands for a key that is not there.
pub const NONE: u32 = u32::MAX;
/// Stands for a key that may be beyond its bucket.
pub(crate) const UNSURE: u32 = u32::MAX - 1;
/// How many items ahead a loop asks for the memory that it will read.
pub(crate) const AHEAD: usize = 24;

const SLOTS: usize = 15;
/// The bits of a slot that are never the tag's. Each further one that ids come to need costs a pass over the table.
const LEAST_ID_MASK: u32 = (1 << 22) - 1;
/// A table grows at so many ids for each bucket, and shrinks at so few.
const MOST_LOAD: usize = 12;
const LEAST_LOAD: usize = 3;
/// From this many buckets on, a table grows by half and does not double.
const HUGE_BUCKETS: usize = 1 << 19;
/// A table of more buckets is resized in slices. Each change pays for so many buckets, of which a slice has at least so many.
const SLICED_BUCKETS: usize = 1 << 12;
const BUCKETS_PER_CHANGE: usize = 2;
const SLICE_BUCKETS: usize = 64;
/// A table is resized at once if its step has changed at least its size divided by this.
const UNSLICED_SHARE: usize = 16;
/// It is filled anew only if it has at least the ids below its bound divided by this, and so many at a time.
const DENSE_SHARE: usize = 4;
const REFILLED_IDS: usize = 1024;
/// Threads divide the hashes, and so the buckets, into so many ranges.
pub(crate) const RANGES: usize = 32;

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, align(64))]
struct Bucket {
    /// The vacant ones come last.
    slots: [u32; SLOTS],
    taken: u16,
    /// How many ids are beyond it and at home here or before. At its greatest value it stays.
    passed: u16,
}

/// The bits of a slot that are the id's.
#[derive(Clone, Copy, Debug)]
struct IdMask(u32);

crate::image_of_fields!(IdMask { 0 });

impl Default for IdMask {
    fn default() -> IdMask {
        IdMask(LEAST_ID_MASK)
    }
}

impl IdMask {
    #[inline(always)]
    fn slot(self, hash: u64, id: u32) -> u32 {
        debug_assert!(id <= self.0);
        hash as u32 & !self.0 | id
    }
}

impl Bucket {
    /// A bit for each slot that has the tag of a hash.
    #[inline(always)]
    fn matches(&self, mask: IdMask, hash: u64) -> u32 {
        let (ids, tag) = (i32x4::splat(mask.0 as i32), i32x4::splat(mask.slot(hash, mask.0) as i32));
        let quarter = |at: usize| (bytemuck::cast_ref::<Bucket, [i32x4; 4]>(self)[at] | ids).simd_eq(tag);
        let half = |at: usize| i16x8::from_i32x8_saturate(bytemuck::cast([quarter(at), quarter(at + 1)]));
        i8x16::from_i16x16_saturate(bytemuck::cast([half(0), half(2)])).to_bitmask() & ((1 << self.taken) - 1)
    }

    fn ids(&self, mask: IdMask) -> impl Iterator<Item = u32> {
        self.slots[..self.taken.into()].iter().map(move |slot| slot & mask.0)
    }
}

/// Hashes the keys of some ids.
pub(crate) trait Rehash: Fn(&[u32]) -> Buffer<u64> {}
impl<F: Fn(&[u32]) -> Buffer<u64>> Rehash for F {}

#[derive(Debug, Default)]
pub(crate) struct IdTable {
    buckets: Array<Bucket>,
    len: u32,
    mask: IdMask,
    successor: Option<Box<Successor>>,
}

crate::image_of_fields!(IdTable { buckets, len, mask, successor });

#[derive(Debug)]
struct Successor {
    buckets: Array<Bucket>,
    /// It has the ids of so many of the old buckets, and changes have paid for so many.
    copied: usize,
    paid: usize,
}

crate::image_of_fields!(Successor { buckets, copied, paid });

/// A table that is only searched.
#[derive(Clone, Copy)]
pub(crate) struct Buckets<'a>(&'a [Bucket], IdMask);

/// A table that is changed, and is not resized meanwhile.
pub(crate) struct Writer<'a> {
    buckets: &'a mut [Bucket],
    len: &'a mut u32,
    mask: &'a mut IdMask,
    successor: &'a mut [Bucket],
    copied: usize,
}

impl IdTable {
    /// A table that need not grow for this many keys.
    pub fn with_capacity(keys: usize) -> IdTable {
        IdTable { buckets: Array::zeroed(keys.div_ceil(MOST_LOAD)), ..IdTable::default() }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len as usize
    }

    /// Without its successor, which is there for a small part of its growth.
    #[inline]
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    #[inline(always)]
    pub fn buckets(&self) -> Buckets<'_> {
        Buckets(&self.buckets, self.mask)
    }

    #[inline(always)]
    pub fn writer(&mut self) -> Writer<'_> {
        let (successor, copied) = self.successor.as_mut().map_or((&mut [][..], 0), |it| (&mut it.buckets, it.copied));
        Writer { buckets: &mut self.buckets, len: &mut self.len, mask: &mut self.mask, successor, copied }
    }

    /// Makes room for at least one more id. Returns for how many of the `wanted` there is room.
    #[inline]
    pub fn make_room(&mut self, wanted: usize, rehash: impl Rehash) -> usize {
        match (MOST_LOAD * self.buckets.len()).saturating_sub(self.len()) {
            room if room > 0 && self.successor.is_none() => room.min(wanted),
            _ => self.grow(wanted, &rehash),
        }
    }

    /// The same in a step of so many `changes`, if it has those ids below a `bound` that are `listed`.
    ///
    /// To take them in their order reads their keys as they lie in memory, and the old buckets can go first.
    #[inline]
    pub fn make_room_among(
        &mut self,
        (wanted, changes): (usize, usize),
        (bound, is_listed): (u32, impl Fn(u32) -> bool),
        rehash: impl Rehash,
    ) -> usize {
        let (len, buckets) = (self.len(), self.buckets.len());
        if len >= MOST_LOAD * buckets
            && (buckets <= SLICED_BUCKETS || changes >= len / UNSLICED_SHARE)
            && len >= REFILLED_IDS.max(bound as usize / DENSE_SHARE)
        {
            self.refill((0..bound).filter(|&id| is_listed(id)), &rehash);
        }
        self.make_room(wanted, rehash)
    }

    #[cold]
    fn refill(&mut self, ids: impl Iterator<Item = u32>, rehash: &dyn Rehash) {
        let (buckets, mask, mut ids) = (grown(self.buckets.len()), self.mask, ids.peekable());
        (self.buckets, self.successor) = Default::default();
        self.buckets.grow_eagerly(buckets);
        let (buckets, mut left) = (&mut *self.buckets, self.len as usize);
        while ids.peek().is_some() {
            let ids = Buffer::from_iter(ids.by_ref().take(REFILLED_IDS));
            let hashes = rehash(&ids);
            hashes.iter().take(AHEAD).for_each(|&hash| Buckets(buckets, mask).prefetch(hash));
            for (at, (&hash, &id)) in hashes.iter().zip(&*ids).enumerate() {
                Buckets(buckets, mask).prefetch(hashes.get(at + AHEAD).copied().unwrap_or(hash));
                place(buckets, hash, mask.slot(hash, id));
            }
            left = left.wrapping_sub(ids.len());
        }
        assert_eq!(left, 0, "the ids that are listed are those of their hash table");
    }

    #[cold]
    fn grow(&mut self, wanted: usize, rehash: &dyn Rehash) -> usize {
        let buckets = self.buckets.len();
        let room =
            wanted.min(if buckets > SLICED_BUCKETS { SLICED_BUCKETS } else { MOST_LOAD * (grown(buckets) - buckets) });
        self.resize(grown(buckets), room, rehash);
        room
    }

    /// Grows at once, so that it need not for so many more ids.
    pub fn reserve(&mut self, more: usize, rehash: impl Rehash) {
        let buckets = (self.len() + more).div_ceil(MOST_LOAD - 1);
        if buckets > self.buckets.len() {
            let mut successor = Successor { buckets: Array::default(), copied: 0, paid: 0 };
            successor.buckets.grow_eagerly(buckets);
            self.successor = Some(Box::new(successor));
            self.resize(buckets, self.buckets.len(), &rehash);
        }
    }

    /// Adds so many `new` ids below a `bound`, whose keys are not here, in a step of so many `changes`. `entries` gives those of a range, with their hashes.
    pub fn extend_in_bulk(
        &mut self,
        (parallelism, new, bound, changes): (Parallelism, usize, u32, usize),
        entries: impl Fn(usize) -> Vec<(u64, u32)> + Sync,
        rehash: impl Rehash + Sync,
    ) {
        let sizes = std::iter::successors(Some(self.buckets.len()), |&buckets| Some(grown(buckets)));
        let buckets = { sizes }.find(|buckets| MOST_LOAD * buckets >= self.len() + new).expect("sizes have no end");
        if changes < self.len() / UNSLICED_SHARE && (buckets > self.buckets.len() || self.successor.is_some()) {
            for (hash, id) in (0..RANGES).flat_map(entries) {
                self.make_room(1, &rehash);
                self.writer().insert(hash, id);
            }
            return;
        }
        self.successor = None;
        self.writer().admit(bound);
        let (mask, len) = (self.mask, self.len());
        if buckets > self.buckets.len() {
            let old = std::mem::replace(&mut self.buckets, Array::zeroed(buckets));
            place_in_bulk(&mut self.buckets, mask, parallelism.for_bulk(len), |range| {
                old[buckets_of(range, old.len())].chunks(SLICE_BUCKETS).map(|slice| {
                    let ids = Vec::from_iter(slice.iter().flat_map(|it| it.ids(mask)));
                    rehash(&ids).iter().copied().zip(ids).collect()
                })
            });
        }
        place_in_bulk(&mut self.buckets, mask, parallelism.for_bulk(new), |range| [entries(range)]);
        self.len += new as u32;
    }

    /// After so many ids have been removed, shrinks if it is nearly empty.
    #[inline]
    pub fn shrink(&mut self, removed: usize, rehash: impl Rehash) {
        if self.len() + SLOTS < LEAST_LOAD * self.buckets.len() || self.successor.is_some() {
            self.resize(self.buckets.len() / 2, removed, &rehash);
        }
    }

    /// Begins a successor of so many buckets unless there is one, and copies as much as some changes pay for.
    fn resize(&mut self, buckets: usize, changes: usize, rehash: &dyn Rehash) {
        let new = || Box::new(Successor { buckets: Array::zeroed(buckets), copied: 0, paid: 0 });
        let (successor, old) = (self.successor.get_or_insert_with(new), &*self.buckets);
        successor.paid += if old.len() > SLICED_BUCKETS { BUCKETS_PER_CHANGE * changes } else { old.len() };
        let (mut ids, new, mask) = (Vec::new(), &mut *successor.buckets, self.mask);
        while successor.copied < successor.paid.min(old.len()) {
            ids.clear();
            for bucket in old[successor.copied..].iter().take(SLICE_BUCKETS) {
                ids.extend(bucket.slots.map(|slot| slot & mask.0));
                ids.truncate(ids.len() - SLOTS + usize::from(bucket.taken));
            }
            rehash(&ids).iter().zip(&ids).for_each(|(&hash, &id)| _ = place(new, hash, mask.slot(hash, id)));
            successor.copied += SLICE_BUCKETS;
        }
        if let Some(successor) = self.successor.take_if(|successor| successor.copied >= old.len()) {
            self.buckets = successor.buckets;
        }
    }
}

impl Buckets<'_> {
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// The id with this hash that `matches`.
    #[inline(always)]
    pub fn find(self, hash: u64, matches: impl Fn(u32) -> bool) -> Option<u32> {
        locate(self, hash, matches).map(|(bucket, slot)| self.0[bucket].slots[slot] & self.1.0)
    }

    /// For each hash, the first id in its bucket that has its tag. Otherwise [`NONE`], or [`UNSURE`].
    pub fn likely(self, hashes: &[u64], ids: &mut [u32]) {
        let Buckets(buckets, mask) = self;
        if buckets.is_empty() {
            return ids.fill(NONE);
        }
        hashes.iter().take(AHEAD).for_each(|&hash| self.prefetch(hash));
        for (at, (&hash, id)) in hashes.iter().zip(ids).enumerate() {
            self.prefetch(hashes.get(at + AHEAD).copied().unwrap_or(hash));
            let bucket = &buckets[home(hash, buckets.len())];
            let matches = bucket.matches(mask, hash);
            let first = bucket.slots[((matches | 1 << (SLOTS - 1)).trailing_zeros() as usize).min(SLOTS - 1)] & mask.0;
            *id = std::hint::select_unpredictable(matches == 0, NONE - u32::from(bucket.passed > 0), first);
        }
    }

    #[inline(always)]
    pub fn prefetch(self, hash: u64) {
        prefetch_index(self.0, home(hash, self.0.len()));
    }
}

impl Writer<'_> {
    #[inline(always)]
    pub fn buckets(&self) -> Buckets<'_> {
        Buckets(self.buckets, *self.mask)
    }

    /// Adds an id whose key is not here, and for which room has been made.
    #[inline(always)]
    pub fn insert(&mut self, hash: u64, id: u32) {
        *self.len += 1;
        let slot = self.admit(id).slot(hash, id);
        if place(self.buckets, hash, slot) < self.copied {
            place(self.successor, hash, slot);
        }
    }

    /// Shortens the tags, if they leave no room for an id.
    #[inline(always)]
    fn admit(&mut self, id: u32) -> IdMask {
        if id > self.mask.0 {
            *self.mask = widen([self.buckets, self.successor], *self.mask, id);
        }
        *self.mask
    }

    /// Replaces the id that stands for a key.
    pub fn replace(&mut self, hash: u64, old: u32, new: u32) {
        let new = self.admit(new).slot(hash, new);
        self.change(hash, old, |buckets, bucket, slot| buckets[bucket].slots[slot] = new);
    }

    /// Removes an id that is here.
    #[inline]
    pub fn remove(&mut self, hash: u64, id: u32) {
        *self.len -= 1;
        self.change(hash, id, |buckets, found, slot| {
            let bucket = &mut buckets[found];
            bucket.taken -= 1;
            bucket.slots[slot] = bucket.slots[usize::from(bucket.taken)];
            let mut at = home(hash, buckets.len());
            while at != found {
                buckets[at].passed -= u16::from(buckets[at].passed < u16::MAX);
                at = after(at, buckets.len());
            }
        });
    }

    /// Changes the slot of an id, and that in the successor if it has one.
    #[inline(always)]
    fn change(&mut self, hash: u64, id: u32, change: impl Fn(&mut [Bucket], usize, usize)) {
        for buckets in [&mut *self.buckets, &mut *self.successor] {
            let (bucket, slot) =
                locate(Buckets(buckets, *self.mask), hash, |other| other == id).expect("an id is in its hash table");
            change(buckets, bucket, slot);
            if bucket >= self.copied {
                return;
            }
        }
    }
}

#[cold]
fn widen(tables: [&mut [Bucket]; 2], old: IdMask, id: u32) -> IdMask {
    let new = IdMask(u32::MAX >> id.leading_zeros());
    tables.into_iter().flatten().flat_map(|bucket| &mut bucket.slots).for_each(|slot| *slot &= old.0 | !new.0);
    new
}

/// The bucket and the slot of the id with this hash that `matches`.
#[inline(always)]
fn locate(Buckets(buckets, mask): Buckets, hash: u64, matches: impl Fn(u32) -> bool) -> Option<(usize, usize)> {
    let first = home(hash, buckets.len());
    let mut at = first;
    loop {
        let bucket = buckets.get(at)?;
        let mut slots = bucket.matches(mask, hash);
        while slots != 0 {
            let slot = slots.trailing_zeros() as usize;
            if matches(bucket.slots[slot] & mask.0) {
                return Some((at, slot));
            }
            slots &= slots - 1;
        }
        at = after(at, buckets.len());
        if bucket.passed == 0 || at == first {
            return None;
        }
    }
}

/// Puts a tagged id into the first bucket that has room. Returns that bucket.
#[inline(always)]
fn place(buckets: &mut [Bucket], hash: u64, tagged: u32) -> usize {
    place_from(buckets, home(hash, buckets.len()), tagged)
}

#[inline(always)]
fn place_from(buckets: &mut [Bucket], mut at: usize, tagged: u32) -> usize {
    loop {
        let bucket = &mut buckets[at];
        let slot = usize::from(bucket.taken);
        if slot < SLOTS {
            (bucket.slots[slot], bucket.taken) = (tagged, bucket.taken + 1);
            return at;
        }
        bucket.passed = bucket.passed.saturating_add(1);
        at = after(at, buckets.len());
    }
}

/// The same with lists of ids for each range. Those that would leave their range's buckets are placed last, by one thread.
fn place_in_bulk<L: IntoIterator<Item = Vec<(u64, u32)>>>(
    buckets: &mut [Bucket],
    mask: IdMask,
    parallelism: Parallelism,
    lists: impl Fn(usize) -> L + Sync,
) {
    let (all, mut rest) = (buckets.len(), &mut *buckets);
    let parts = (0..RANGES).map(|range| (range, rest.split_off_mut(..buckets_of(range, all).len()).expect("a part")));
    let left = parallel_map(parallelism, parts, |(range, own)| {
        let (first, mut left) = (buckets_of(range, all).start, Vec::new());
        for entries in lists(range) {
            for (at, &(hash, id)) in entries.iter().enumerate() {
                prefetch_index(&*own, home(entries.get(at + AHEAD).map_or(hash, |it| it.0), all).saturating_sub(first));
                let from = own.get_mut(home(hash, all).wrapping_sub(first)..).unwrap_or_default();
                match from.iter().any(|bucket| usize::from(bucket.taken) < SLOTS) {
                    true => _ = place_from(from, 0, mask.slot(hash, id)),
                    false => left.push((hash, id)),
                }
            }
        }
        left
    });
    left.into_iter().flatten().for_each(|(hash, id)| _ = place(buckets, hash, mask.slot(hash, id)));
}

#[inline(always)]
pub(crate) fn range_of(hash: u64) -> usize {
    home(hash, RANGES)
}

fn buckets_of(range: usize, buckets: usize) -> Range<usize> {
    range * buckets / RANGES..(range + 1) * buckets / RANGES
}

/// A small table is cheap to hash again, and doubles in two steps.
fn grown(buckets: usize) -> usize {
    match buckets {
        ..2 => buckets + 1,
        2..SLICED_BUCKETS => buckets + (1 << (buckets.ilog2() - 1)),
        SLICED_BUCKETS..HUGE_BUCKETS => 2 * buckets,
        HUGE_BUCKETS.. => buckets + buckets / 2,
    }
}

/// Where a search starts. By the high bits, so that keys keep their order when the table is resized.
#[inline(always)]
fn home(hash: u64, buckets: usize) -> usize {
    (((hash >> 32) * buckets as u64) >> 32) as usize
}

#[inline(always)]
fn after(at: usize, buckets: usize) -> usize {
    if at + 1 == buckets { 0 } else { at + 1 }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Some ids have one of a few hashes, whose buckets overflow, also around the end.
    fn hash(id: u32) -> u64 {
        if id < 90 { [u64::MAX, 0, 1 << 63][id as usize % 3] } else { fastrand::Rng::with_seed(id.into()).u64(..) }
    }

    #[test]
    fn ids_that_need_ever_more_bits_leave_the_earlier_ones_findable_also_within_a_resize() {
        let (mut table, rehash) = (IdTable::default(), |ids: &[u32]| ids.iter().copied().map(hash).collect());
        let (mut ids, mut large) = (Vec::new(), (22..31).map(|bits| 1 << bits));
        for small in 0..200_000 {
            table.make_room(1, rehash);
            let id = table.successor.as_ref().filter(|_| small % 500 == 0).and_then(|_| large.next()).unwrap_or(small);
            table.writer().insert(hash(id), *ids.push_mut(id));
        }
        assert_eq!(large.next(), None);
        assert!(ids.into_iter().all(|id| table.buckets().find(hash(id), |other| other == id) == Some(id)));
    }

    #[test]
    fn ids_that_come_and_go_are_found_while_a_table_grows_and_shrinks_in_slices() {
        let (mut table, random) = (IdTable::default(), &mut fastrand::Rng::with_seed(1));
        let (mut is_there, rehash) = (vec![false; 200_000], |ids: &[u32]| ids.iter().copied().map(hash).collect());
        let (mut most_bytes, mut sliced) = (0, [0; 2]);
        for (phase, share) in [0.9, 0.01].into_iter().enumerate() {
            for turn in 0..1_000_000 {
                let id = random.u32(..(50 + turn + 200_000 * phase as u32).min(200_000));
                assert_eq!(table.buckets().find(hash(id), |other| other == id).is_some(), is_there[id as usize]);
                let stays = random.f64() < share;
                match (std::mem::replace(&mut is_there[id as usize], stays), stays) {
                    (false, true) => {
                        table.make_room(1, rehash);
                        table.writer().insert(hash(id), id);
                    }
                    (true, false) => {
                        table.writer().remove(hash(id), id);
                        table.shrink(1, rehash);
                    }
                    _ => {}
                }
                sliced[phase] += usize::from(table.successor.is_some());
                most_bytes = table.bytes().max(most_bytes);
            }
        }
        assert!(sliced.iter().all(|&turns| turns > 1000) && table.bytes() < most_bytes / 8, "{sliced:?}");
    }
}
