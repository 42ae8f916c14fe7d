//! A queue whose middle is on disk, for what a node must know of every cut from the floor on.
//!
//! The floor may be held for days, and nearly all that is asked for is at one end. So only the oldest page, the latest few and a few
//! that were lately read are in memory, and 40 bytes for each other page. Those are in files without a name, which go with the
//! process. There are at most two, as a file takes no more pages once it has lost one.
//!
//! A page that cannot be written stays in memory until it can, so a full disk stops nothing.

use std::{cell::RefCell, collections::VecDeque, io, sync::Arc};

use serde::{Serialize, de::DeserializeOwned};

use crate::{Disk, File, IS_CRAMPED, record};

/// How many items a page has.
pub const PAGE_ITEMS: usize = if IS_CRAMPED { 2 } else { 128 };
/// The name that a file has for the moment in which it is made.
const FILE: &str = "pages";

/// Values in the order of their keys, which may repeat.
#[derive(Clone)]
pub struct PagedQueue<K, V> {
    /// At least one, unless there are no pages.
    oldest: VecDeque<(K, V)>,
    pages: VecDeque<Page<K>>,
    /// At least one, unless there are none at all.
    latest: VecDeque<(K, V)>,
    /// How many pages' worth of the latest items stay in memory, and how many pages that have been read.
    pages_in_memory: usize,
    /// The file to which the next page goes.
    file: Option<Arc<dyn File>>,
    /// How many pages have been taken from the front, which makes a page's number of its place.
    pages_taken: usize,
    /// By their numbers, the one that was used last at the back.
    cache: RefCell<VecDeque<(usize, Items<K, V>)>>,
}

type Items<K, V> = Arc<Vec<(K, V)>>;

#[derive(Clone)]
struct Page<K> {
    first: K,
    file: Arc<dyn File>,
    offset: u64,
    length: usize,
}

impl<K: Copy + Ord + Serialize + DeserializeOwned, V: Clone + Serialize + DeserializeOwned> PagedQueue<K, V> {
    /// An empty queue. It keeps so many pages of the latest items in memory, and as many that it has read.
    pub fn new(pages_in_memory: usize) -> Self {
        assert!(pages_in_memory > 0);
        let (oldest, pages, latest, cache) = Default::default();
        PagedQueue { oldest, pages, latest, pages_in_memory, file: None, pages_taken: 0, cache }
    }

    /// A queue of one item.
    pub fn starting_with(pages_in_memory: usize, key: K, value: V) -> Self {
        PagedQueue { latest: VecDeque::from([(key, value)]), ..PagedQueue::new(pages_in_memory) }
    }

    /// How many items it has.
    pub fn count(&self) -> usize {
        self.latest_start() + self.latest.len()
    }

    /// How many of those are in memory.
    pub fn count_in_memory(&self) -> usize {
        self.oldest.len() + self.cache.borrow().len() * PAGE_ITEMS + self.latest.len()
    }

    /// The first item.
    pub fn front(&self) -> Option<&(K, V)> {
        self.oldest.front().or(self.latest.front())
    }

    /// The last item.
    pub fn back(&self) -> Option<&(K, V)> {
        self.latest.back()
    }

    /// Adds an item whose key is not below the last.
    pub fn push(&mut self, disk: &dyn Disk, key: K, value: V) {
        self.latest.push_back((key, value));
        if self.latest.len().is_multiple_of(PAGE_ITEMS) {
            while self.latest.len() > self.pages_in_memory * PAGE_ITEMS && self.page_out(disk).is_ok() {}
            self.latest.shrink_to(2 * self.latest.len());
        }
    }

    /// Drops all before the last item whose key is at most this.
    pub fn trim(&mut self, key: K) -> io::Result<()> {
        let is_passed = |next: Option<&(K, V)>| next.is_some_and(|&(next, _)| next <= key);
        let passed = self.pages.partition_point(|page| page.first <= key);
        if is_passed(self.latest.front()) {
            self.oldest.clear();
            self.take_pages(self.pages.len());
            while is_passed(self.latest.get(1)) {
                self.latest.pop_front();
            }
        } else if passed > 0 {
            self.oldest = self.page(passed - 1)?.iter().cloned().collect();
            self.take_pages(passed);
        }
        while is_passed(self.oldest.get(1)) {
            self.oldest.pop_front();
        }
        Ok(())
    }

    /// The item at an index.
    pub fn get(&self, index: usize) -> io::Result<Option<(K, V)>> {
        if let Some(index) = index.checked_sub(self.latest_start()) {
            return Ok(self.latest.get(index).cloned());
        }
        match index.checked_sub(self.oldest.len()) {
            Some(index) => Ok(Some(self.page(index / PAGE_ITEMS)?[index % PAGE_ITEMS].clone())),
            None => Ok(self.oldest.get(index).cloned()),
        }
    }

    /// The last item whose key is at most this.
    pub fn at(&self, key: K) -> io::Result<Option<(K, V)>> {
        self.count_through(key)?.checked_sub(1).map_or(Ok(None), |index| self.get(index))
    }

    /// How many items have a key of at most this. It reads one page at most.
    pub fn count_through(&self, key: K) -> io::Result<usize> {
        self.search(|&(other, _)| other <= key, || Ok(self.pages.partition_point(|page| page.first <= key)))
    }

    /// How many items pass a test which, once one has failed it, all later ones fail.
    pub fn partition_point(&self, test: impl Fn(&V) -> bool) -> io::Result<usize> {
        let pages_begun = || {
            let (mut low, mut high) = (0, self.pages.len());
            while low < high {
                let middle = low.midpoint(high);
                (low, high) = if test(&self.page(middle)?[0].1) { (middle + 1, high) } else { (low, middle) };
            }
            Ok(low)
        };
        self.search(|(_, value)| test(value), pages_begun)
    }

    /// `pages_begun` says of how many pages the first item passes. It is called only if neither end has the answer.
    fn search(
        &self,
        test: impl Fn(&(K, V)) -> bool,
        pages_begun: impl FnOnce() -> io::Result<usize>,
    ) -> io::Result<usize> {
        // Most searches end at one of the last two, and a bisection would miss the cache at each step.
        if let Some(later) = self.latest.iter().rev().take(2).position(&test) {
            return Ok(self.count() - later);
        }
        if self.latest.front().is_some_and(&test) {
            return Ok(self.latest_start() + self.latest.partition_point(test));
        }
        let begun = if self.oldest.back().is_some_and(&test) { pages_begun()? } else { 0 };
        match begun.checked_sub(1) {
            Some(last) => Ok(self.oldest.len() + last * PAGE_ITEMS + self.page(last)?.partition_point(test)),
            None => Ok(self.oldest.partition_point(test)),
        }
    }

    fn latest_start(&self) -> usize {
        self.oldest.len() + self.pages.len() * PAGE_ITEMS
    }

    fn take_pages(&mut self, count: usize) {
        let is_written_to = |page: &Page<K>| self.file.as_ref().is_some_and(|file| Arc::ptr_eq(file, &page.file));
        if self.pages.range(..count).next_back().is_some_and(is_written_to) {
            self.file = None;
        }
        self.pages.drain(..count);
        self.pages_taken += count;
    }

    fn page_out(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.oldest.is_empty() {
            self.oldest.extend(self.latest.drain(..PAGE_ITEMS));
            return Ok(());
        }
        let file = match &self.file {
            Some(file) => file.clone(),
            None => disk.create(FILE).and_then(|file| disk.remove(FILE).map(|()| file))?,
        };
        let items = Vec::from_iter(self.latest.range(..PAGE_ITEMS));
        let (mut bytes, offset) = (Vec::new(), file.size());
        record::put(
            &mut bytes,
            &lz4_flex::block::compress_prepend_size(&postcard::to_stdvec(&items).map_err(io::Error::other)?),
        );
        file.append(&bytes)?;
        self.pages.push_back(Page { first: items[0].0, file: file.clone(), offset, length: bytes.len() });
        self.latest.drain(..PAGE_ITEMS);
        self.file = Some(file);
        Ok(())
    }

    fn page(&self, place: usize) -> io::Result<Items<K, V>> {
        let (number, mut cache) = (self.pages_taken + place, self.cache.borrow_mut());
        let items = match cache.iter().position(|&(cached, _)| cached == number).and_then(|at| cache.remove(at)) {
            Some((_, items)) => items,
            None => {
                let Page { ref file, offset, length, .. } = self.pages[place];
                let bytes = lz4_flex::block::decompress_size_prepended(&record::read(&**file, offset, length)?);
                Arc::new(postcard::from_bytes(&bytes.map_err(io::Error::other)?).map_err(io::Error::other)?)
            }
        };
        if cache.len() == self.pages_in_memory {
            cache.pop_front();
        }
        cache.push_back((number, items.clone()));
        Ok(items)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::simulated::SimulatedDisk;

    #[test]
    fn it_answers_as_a_queue_in_memory_does_also_while_the_disk_is_full() {
        for seed in 0..20 {
            let (mut rng, disk) = (fastrand::Rng::with_seed(seed), SimulatedDisk::new(seed));
            let (mut paged, mut plain, mut key) = (PagedQueue::new(2), VecDeque::new(), 0);
            for _ in 0..200 {
                disk.limit_free_bytes((rng.u8(..8) == 0).then(|| rng.u64(..50)));
                for _ in 0..rng.usize(..2 * PAGE_ITEMS) {
                    key += rng.u64(..3);
                    paged.push(&disk, key, 2 * key);
                    plain.push_back((key, 2 * key));
                }
                let first = plain.front().map_or(0, |&(first, _)| first);
                let (sought, index) = (rng.u64(first.saturating_sub(1)..=key + 1), rng.usize(..=plain.len()));
                let count = plain.partition_point(|&(key, _)| key <= sought);
                assert_eq!(paged.count_through(sought).unwrap(), count);
                assert_eq!(paged.partition_point(|&value| value <= 2 * sought).unwrap(), count);
                assert_eq!(paged.get(index).unwrap().as_ref(), plain.get(index));
                if rng.u8(..10) == 0 {
                    paged.trim(sought).unwrap();
                    plain.drain(..count.saturating_sub(1));
                }
                assert_eq!((paged.front(), paged.back(), paged.count()), (plain.front(), plain.back(), plain.len()));
                assert!(BTreeSet::from_iter(paged.pages.iter().map(|page| Arc::as_ptr(&page.file).addr())).len() <= 2);
            }
        }
    }

    #[test]
    fn few_items_are_in_memory_once_the_disk_has_room_again() {
        let (disk, mut queue) = (SimulatedDisk::new(0), PagedQueue::new(2));
        disk.limit_free_bytes(Some(0));
        (0..50 * PAGE_ITEMS).for_each(|key| queue.push(&disk, key, ()));
        disk.repair();
        (50 * PAGE_ITEMS..100 * PAGE_ITEMS).for_each(|key| queue.push(&disk, key, ()));
        (0..100 * PAGE_ITEMS).for_each(|key| assert_eq!(queue.at(key).unwrap(), Some((key, ()))));
        assert!(queue.count_in_memory() <= 6 * PAGE_ITEMS);
        assert_eq!(disk.list().unwrap(), [""; 0]);
    }
}
