//! The keys that are read along one path, by their hashes, each with its subscribers.
//!
//! Thousands of tenants take turns, so no lookup finds its memory cached. This table has its entries in one array, with linear probing,
//! which costs a single miss, and one that can be asked for ahead. Most keys have one subscriber, who is in the entry.

use std::{hash::BuildHasher, sync::LazyLock};

use cutwater_store::reserve;
use prefetch_index::prefetch_index;

/// A trigger of a query.
pub(crate) type SubscriberId = u32;
/// How often a subscriber reads a key. Once it reaches its maximum it stays there, for as long as the subscriber lives.
pub(crate) type Count = i32;
type Read = (SubscriberId, Count);

/// In place of a subscriber: the entry is free, or its count is the index of a list.
const FREE: SubscriberId = SubscriberId::MAX;
const SEVERAL: SubscriberId = FREE - 1;
/// A table is made half full. It is made anew once it is three quarters full, or has this many entries for each key.
const SHRINKAGE: usize = 8;

/// The hashes are no secret, so their places depend on one.
static MULTIPLIER: LazyLock<u64> = LazyLock::new(|| foldhash::quality::RandomState::default().hash_one(0) | 1);

#[derive(Default)]
pub(crate) struct Keys {
    entries: Box<[(u32, Read)]>,
    len: usize,
    /// Once a key has had several subscribers.
    several: Option<Box<Several>>,
}

#[derive(Default)]
struct Several {
    /// Each in the order of the subscribers. An empty one is free.
    lists: Vec<Vec<Read>>,
    free: Vec<Count>,
}

impl Keys {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn prefetch(&self, hash: u32) {
        prefetch_index(&self.entries, self.home(hash));
    }

    /// In the order of their subscribers.
    #[inline]
    pub fn reads(&self, hash: u32) -> &[Read] {
        match self.entries.get(self.place(hash)) {
            None | Some((_, (FREE, _))) => &[],
            Some(&(_, (SEVERAL, list))) => &self.several.as_ref().expect("a list").lists[list as usize],
            Some((_, only)) => std::slice::from_ref(only),
        }
    }

    /// In no order.
    pub fn hashes(&self) -> impl Iterator<Item = u32> {
        self.entries.iter().filter(|(_, read)| read.0 != FREE).map(|&(hash, _)| hash)
    }

    /// Changes the count of a subscriber's read of a key. Returns the count, and whether that read is new.
    #[inline]
    pub fn add(&mut self, hash: u32, subscriber: SubscriberId, change: Count) -> (Count, bool) {
        assert!(subscriber < SEVERAL, "the ids of subscribers are used up");
        let (count, is_new) = self.find_or_insert(hash, subscriber);
        if *count < Count::MAX {
            *count += change;
        }
        (*count, is_new)
    }

    /// Removes a subscriber's read of a key if its count is zero. Returns whether it did.
    pub fn remove_if_unread(&mut self, hash: u32, subscriber: SubscriberId) -> bool {
        let Ok(at) = self.reads(hash).binary_search(&(subscriber, 0)) else { return false };
        let place = self.place(hash);
        if let (SEVERAL, list) = self.entries[place].1 {
            self.several.get_or_insert_default().lists[list as usize].remove(at);
            self.tidy_list(place);
        } else {
            self.remove(place);
        }
        true
    }

    pub fn retain(&mut self, keep: impl Fn(SubscriberId) -> bool) {
        for place in 0..self.entries.len() {
            match self.entries[place].1 {
                (FREE, _) => {}
                (SEVERAL, list) => {
                    self.several.get_or_insert_default().lists[list as usize]
                        .retain(|&(subscriber, _)| keep(subscriber));
                    self.tidy_list(place);
                }
                (only, _) => self.entries[place].1.0 = if keep(only) { only } else { FREE },
            }
        }
        self.len = self.hashes().count();
        self.resize(self.len);
    }

    #[inline]
    fn find_or_insert(&mut self, hash: u32, subscriber: SubscriberId) -> (&mut Count, bool) {
        if 4 * (self.len + 1) > 3 * self.entries.len() {
            self.resize(self.len + 1);
        }
        let (own, read) = &mut self.entries[self.place(hash)];
        if read.0 == FREE {
            (*own, *read, self.len) = (hash, (subscriber, 0), self.len + 1);
            return (&mut read.1, true);
        } else if read.0 == subscriber {
            return (&mut read.1, false);
        }
        let Several { lists, free } = &mut **self.several.get_or_insert_default();
        if read.0 != SEVERAL {
            let list = free.pop().unwrap_or_else(|| {
                reserve(lists, 1);
                lists.push(Vec::new());
                lists.len() as Count - 1
            });
            lists[list as usize].reserve_exact(2);
            lists[list as usize].push(std::mem::replace(read, (SEVERAL, list)));
        }
        let list = &mut lists[read.1 as usize];
        match list.binary_search_by_key(&subscriber, |&(subscriber, _)| subscriber) {
            Ok(at) => (&mut list[at].1, false),
            Err(at) => (&mut list.insert_mut(at, (subscriber, 0)).1, true),
        }
    }

    /// Gives back the memory of a list that has shrunk. Its last read goes into its entry.
    fn tidy_list(&mut self, place: usize) {
        let (_, read) = &mut self.entries[place];
        let Several { lists, free } = &mut **self.several.get_or_insert_default();
        let list = &mut lists[read.1 as usize];
        if list.len() < 2 {
            free.push(read.1);
            *read = std::mem::take(list).pop().unwrap_or((FREE, 0));
        } else if list.capacity() > SHRINKAGE * list.len() {
            list.shrink_to(2 * list.len());
        }
    }

    /// Frees an entry, and moves up those that had to pass it (Knuth's algorithm R).
    fn remove(&mut self, mut hole: usize) {
        let (size, mut place) = (self.entries.len(), self.next(hole));
        while self.entries[place].1.0 != FREE {
            let distance = |from: usize| if from <= place { place - from } else { place + size - from };
            if distance(self.home(self.entries[place].0)) >= distance(hole) {
                (self.entries[hole], hole) = (self.entries[place], place);
            }
            place = self.next(place);
        }
        (self.entries[hole].1, self.len) = ((FREE, 0), self.len - 1);
        if size > SHRINKAGE * (self.len + 1) {
            self.resize(self.len);
        }
    }

    /// Makes it anew for so many keys, without free lists.
    fn resize(&mut self, keys: usize) {
        let new = Keys { entries: vec![(0, (FREE, 0)); 2 * keys].into(), len: self.len, ..Keys::default() };
        let Keys { entries, mut several, .. } = std::mem::replace(self, new);
        for (hash, mut read) in entries.into_iter().filter(|(_, read)| read.0 != FREE) {
            if read.0 == SEVERAL {
                let [old, new] = [&mut several, &mut self.several].map(|it| &mut it.get_or_insert_default().lists);
                reserve(new, 1);
                new.push(std::mem::take(&mut old[read.1 as usize]));
                read.1 = new.len() as Count - 1;
            }
            self.entries[self.place(hash)] = (hash, read);
        }
    }

    /// That of the entry with a hash, or else of the free one that it would take.
    #[inline]
    fn place(&self, hash: u32) -> usize {
        let mut place = self.home(hash);
        while self.entries.get(place).is_some_and(|&(own, read)| read.0 != FREE && own != hash) {
            place = self.next(place);
        }
        place
    }

    #[inline]
    fn home(&self, hash: u32) -> usize {
        ((u128::from(MULTIPLIER.wrapping_mul(hash.into())) * self.entries.len() as u128) >> u64::BITS) as usize
    }

    #[inline]
    fn next(&self, place: usize) -> usize {
        if place + 1 < self.entries.len() { place + 1 } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_has_been_made_too_often_to_count_never_ends() {
        let mut keys = Keys::default();
        keys.add(7, 0, Count::MAX - 1);
        let counts = [-1, 1, 1, 1, -Count::MAX].map(|change| keys.add(7, 0, change).0);
        assert_eq!(counts, [Count::MAX - 2, Count::MAX - 1, Count::MAX, Count::MAX, Count::MAX]);
        assert!(!keys.remove_if_unread(7, 0));
    }
}
