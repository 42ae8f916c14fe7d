//! An array that grows and shrinks without being copied, once it is large.
//!
//! Copying a table of ten million rows would stop its evaluator for a tenth of a second, and take twice the memory meanwhile.
//! So a large array is a mapping of its own, which the kernel resizes. It asks for huge pages, which save most page faults
//! and misses of the TLB.

use std::ops::{Deref, DerefMut, Range};

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use memmap2::{Advice, MmapMut, RemapOptions};

use crate::{
    parallel::{Parallelism, parallel_map},
    ulimit::ulimit,
};

/// From this size on, a list of one step grows by this factor.
const LEAP_BYTES: usize = 256 << 10;
const LEAP: usize = 8;
/// An array is mapped from this size on, in multiples of a huge page.
const MAPPED_BYTES: usize = 2 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// It has huge pages from this size on. Below it, the unused part of the last would be too large a share.
const HUGE_BYTES: usize = 8 << 20;
/// One that is being filled gets so many huge pages at a time.
const PAGES_AHEAD: usize = 4;

/// Items that are plain data.
#[derive(Debug)]
pub enum Array<T> {
    /// On the heap.
    Small(Vec<T>),
    /// With the number of its items.
    Large(Box<MmapMut>, usize),
}

impl<T> Default for Array<T> {
    fn default() -> Self {
        Array::Small(Vec::new())
    }
}

impl<T: Pod> Array<T> {
    /// One of so many zeros.
    pub fn zeroed(length: usize) -> Self {
        let mut array = Array::default();
        array.grow(length);
        // One that fills its last huge page wastes nothing.
        if let (Array::Large(mapping, _), 0) = (&array, length * size_of::<T>() % HUGE_PAGE_BYTES) {
            _ = mapping.advise(Advice::HugePage);
        }
        array
    }

    /// Makes it at least this long. New items are zero, unless it has been longer before.
    #[inline]
    pub fn grow(&mut self, length: usize) {
        if length > self.len() {
            self.lengthen(length);
        }
    }

    /// Adds an item at its end.
    #[inline]
    pub fn push(&mut self, item: T) {
        let length = self.len();
        self.lengthen(length + 1);
        self[length] = item;
    }

    /// As [`Array::grow`], if all new items are about to be written.
    pub fn grow_eagerly(&mut self, length: usize) {
        let (old, is_empty) = (size_of_val(&**self), self.is_empty());
        if is_empty {
            *self = Array::zeroed(length)
        } else {
            self.grow(length)
        }
        if let Array::Large(mapping, _) = self {
            populate(mapping, old..length * size_of::<T>());
        }
    }

    /// As [`Array::grow`], if many more items may follow at once. [`Array::trim`] gives back what those have not taken.
    #[inline]
    pub fn grow_ahead(&mut self, length: usize) {
        if let Array::Large(mapping, _) = self
            && (HUGE_BYTES..length * size_of::<T>()).contains(&mapping.len())
        {
            let new = mapping.len()..mapped_bytes::<T>(length) + (PAGES_AHEAD - 1) * HUGE_PAGE_BYTES;
            resize(mapping, new.end);
            populate(mapping, new);
        }
        self.grow(length);
    }

    /// Gives back the huge pages that have no item.
    pub fn trim(&mut self) {
        if let Array::Large(mapping, items) = self
            && mapped_bytes::<T>(*items) < mapping.len()
        {
            resize(mapping, mapped_bytes::<T>(*items));
        }
    }

    #[inline]
    fn lengthen(&mut self, length: usize) {
        match self {
            Array::Small(items) if length <= items.capacity() => items.resize(length, T::zeroed()),
            Array::Large(mapping, items) if length * size_of::<T>() <= mapping.len() => *items = length,
            _ => self.reallocate(length),
        }
    }

    #[inline(never)]
    fn reallocate(&mut self, length: usize) {
        let capacity = capacity_for::<T>(length);
        match self {
            Array::Small(items) if capacity * size_of::<T>() < MAPPED_BYTES => {
                items.reserve_exact(capacity - items.len());
                items.resize(length, T::zeroed());
            }
            Array::Small(items) => {
                let mut mapping = MmapMut::map_anon(mapped_bytes::<T>(capacity)).expect("memory for a table");
                advise(&mapping);
                mapping[..size_of_val(&**items)].copy_from_slice(cast_slice(items));
                *self = Array::Large(Box::new(mapping), length);
            }
            Array::Large(mapping, items) => {
                resize(mapping, mapped_bytes::<T>(capacity));
                *items = length;
            }
        }
    }

    /// Makes it at most this long, and gives back the memory that it has far too much.
    pub fn truncate(&mut self, length: usize) {
        match self {
            Array::Small(items) => {
                items.truncate(length);
                shrink(items);
            }
            Array::Large(_, items) if length >= *items => {}
            Array::Large(..) if 2 * length * size_of::<T>() < MAPPED_BYTES => {
                *self = Array::Small(self[..length].to_vec())
            }
            Array::Large(mapping, items) => {
                if mapped_bytes::<T>(grown(grown(length))) < mapping.len() {
                    resize(mapping, mapped_bytes::<T>(length));
                }
                *items = length;
            }
        }
    }
}

impl<T: Pod> Deref for Array<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        match self {
            Array::Small(items) => items,
            Array::Large(mapping, items) => cast_slice(&mapping[..items * size_of::<T>()]),
        }
    }
}

impl<T: Pod> DerefMut for Array<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        match self {
            Array::Small(items) => items,
            Array::Large(mapping, items) => cast_slice_mut(&mut mapping[..*items * size_of::<T>()]),
        }
    }
}

fn mapped_bytes<T>(items: usize) -> usize {
    (items * size_of::<T>()).next_multiple_of(HUGE_PAGE_BYTES)
}

#[allow(unsafe_code)]
fn resize(mapping: &mut MmapMut, bytes: usize) {
    // SAFETY: `remap` is unsafe because a mapping could come to reach beyond the end of its file. This one has no file.
    unsafe { mapping.remap(bytes, RemapOptions::new().may_move(true)) }.expect("memory for a table");
    advise(mapping);
}

/// Has spare cores take the page faults of some bytes. Those can cost more than to fill them: a virtual machine may first have to get
/// the memory from its host.
fn populate(mapping: &MmapMut, bytes: Range<usize>) {
    let pages = bytes.start / HUGE_PAGE_BYTES..bytes.end / HUGE_PAGE_BYTES;
    let threads = Parallelism::default().with_at_most(pages.len()).on_spare_cores();
    let populate = |page| _ = mapping.advise_range(Advice::PopulateWrite, page * HUGE_PAGE_BYTES, HUGE_PAGE_BYTES);
    parallel_map(threads, pages.filter(|_| threads.threads > 1), populate);
}

fn advise(mapping: &MmapMut) {
    if mapping.len() >= HUGE_BYTES {
        // mimalloc disables them for the whole process. A kernel without them refuses, which costs only time.
        _ = rustix::thread::disable_transparent_huge_pages(false);
        _ = mapping.advise(Advice::HugePage);
    }
}

fn grown(length: usize) -> usize {
    length + length / 4
}

/// A small array's unused part shares pages with other blocks and so takes real memory. So it doubles in four steps, which are the
/// sizes to which mimalloc would round it anyway.
fn capacity_for<T>(length: usize) -> usize {
    let bytes = length * size_of::<T>();
    bytes.next_multiple_of(bytes.next_power_of_two().div_ceil(8)) / size_of::<T>()
}

/// Makes room for so many more items in a list that is to last. It grows by a quarter at most.
#[inline]
pub fn reserve<T>(items: &mut Vec<T>, more: usize) {
    if items.len() + more > items.capacity() {
        items.reserve_exact(capacity_for::<T>(items.len() + more) - items.len());
    }
}

/// The same in a list that goes with its step. A long one leaps, as capacity costs nothing until it is used, while each move
/// costs page faults. Under a `ulimit` it only doubles.
#[inline]
pub(crate) fn reserve_ahead<T>(items: &mut Vec<T>, more: usize) {
    if items.len() + more > items.capacity() {
        let leaps = size_of_val(&**items) >= LEAP_BYTES && ulimit().is_none();
        items.reserve(if leaps { more + (LEAP - 1) * items.len() } else { more });
    }
}

/// Gives back the memory of a list that is half empty, unless that is little.
pub(crate) fn shrink<T>(items: &mut Vec<T>) {
    if items.capacity() > 2 * items.len() + 64 / size_of::<T>() {
        items.shrink_to(grown(items.len()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_array_that_has_grown_ahead_keeps_its_items_and_gives_back_the_rest() {
        let (mut array, length) = (Array::<u32>::default(), 3 * HUGE_BYTES / 4 + 1);
        for at in 0..length {
            array.grow_ahead(at + 1);
            array[at] = at as u32;
        }
        array.trim();
        assert!(array.iter().copied().eq(0..length as u32));
        assert!(matches!(array, Array::Large(mapping, _) if mapping.len() == 3 * HUGE_BYTES + HUGE_PAGE_BYTES));
    }

    #[test]
    fn items_outlast_growing_and_shrinking_across_the_size_of_a_mapping() {
        let mut array = Array::<u32>::default();
        for length in [3, 1000, MAPPED_BYTES / 4 + 1, MAPPED_BYTES * 2, MAPPED_BYTES / 2, MAPPED_BYTES, 7] {
            let kept = array.len().min(length);
            array.grow(length);
            array.truncate(length);
            (kept..length).for_each(|at| array[at] = at as u32);
            assert!(array.iter().copied().eq(0..length as u32));
        }
    }
}
