//! Gives out ids, the lowest free one first. So rows that come together lie together, and an array can shrink from its end.

use smallvec::SmallVec;

/// So many free ids are kept in a list, which costs a small step fewer cache misses than a bitmap.
const FEW: usize = 128;

/// The ids in use are those below a bound, but for the free ones.
#[derive(Debug, Default)]
pub(crate) struct Ids {
    bound: u32,
    free: u32,
    /// Most tables of an evaluator never have one.
    list: Option<Box<FreeList>>,
}

crate::image_of_fields!(Ids { bound, free, list });

#[derive(Debug, Default)]
struct FreeList {
    /// The free ids are in the bitmap if there is one, and otherwise here, in descending order.
    few: SmallVec<[u32; 4]>,
    bitmap: Option<Box<Bitmap>>,
}

crate::image_of_fields!(FreeList { few, bitmap });

/// The free ids, in two levels, so that the lowest is found without a long scan.
#[derive(Debug, Default)]
struct Bitmap {
    words: Vec<u64>,
    /// A bit for each word that is not zero. None is set before the item `first`.
    summary: Vec<u64>,
    first: usize,
}

crate::image_of_fields!(Bitmap { words, summary, first });

impl Ids {
    /// A number above every id in use.
    #[inline]
    pub fn bound(&self) -> u32 {
        self.bound
    }

    /// What the bound is after so many more have been taken.
    #[inline]
    pub fn bound_after(&self, more: usize) -> usize {
        self.bound as usize + more.saturating_sub(self.free as usize)
    }

    #[inline]
    pub fn take(&mut self) -> u32 {
        if self.free == 0 {
            assert!(self.bound < i32::MAX as u32, "fewer than 2^31 rows or symbols");
            self.bound += 1;
            return self.bound - 1;
        }
        self.free -= 1;
        let list = self.list.as_mut().expect("a free id");
        list.few.pop().unwrap_or_else(|| list.bitmap.as_mut().expect("a free id").take_lowest())
    }

    /// Asks for the memory of the free ones.
    pub fn prefetch(&self) {
        self.list.as_deref().inspect(|list| crate::table::prefetch::prefetch(*list));
    }

    /// The one that is taken next, as a rule.
    pub fn likely_next(&self) -> u32 {
        self.list.as_ref().filter(|_| self.free > 0).and_then(|list| list.few.last().copied()).unwrap_or(self.bound)
    }

    /// Takes so many.
    pub fn take_many(&mut self, count: usize) -> Vec<u32> {
        let mut ids = Vec::with_capacity(count);
        ids.extend((0..count.min(self.free as usize)).map(|_| self.take()));
        let bound = self.bound as usize + count - ids.len();
        assert!(bound <= i32::MAX as usize, "fewer than 2^31 rows or symbols");
        ids.extend(std::mem::replace(&mut self.bound, bound as u32)..self.bound);
        ids
    }

    #[inline]
    pub fn free(&mut self, id: u32) {
        if id + 1 == self.bound {
            return self.lower_bound();
        }
        let list = self.list.get_or_insert_default();
        if self.free == 0 {
            list.bitmap = None;
        }
        self.free += 1;
        match &mut list.bitmap {
            Some(bitmap) => bitmap.insert(id),
            None if list.few.len() < FEW => list.few.insert(list.few.partition_point(|&other| other > id), id),
            None => {
                let bitmap = list.bitmap.insert(Box::default());
                std::mem::take(&mut list.few).into_iter().chain([id]).for_each(|id| bitmap.insert(id));
            }
        }
    }

    /// Frees the highest id, and forgets the free ones just below it.
    fn lower_bound(&mut self) {
        self.bound -= 1;
        while let Some(list) = self.list.as_mut().filter(|_| self.free > 0) {
            if list.few.first() == Some(&(self.bound - 1)) {
                list.few.remove(0);
            } else if !list.bitmap.as_mut().is_some_and(|bitmap| bitmap.remove(self.bound - 1)) {
                return;
            }
            (self.bound, self.free) = (self.bound - 1, self.free - 1);
        }
    }
}

impl Bitmap {
    #[inline]
    fn take_lowest(&mut self) -> u32 {
        while self.summary[self.first] == 0 {
            self.first += 1;
        }
        let word = 64 * self.first + self.summary[self.first].trailing_zeros() as usize;
        let id = 64 * word as u32 + self.words[word].trailing_zeros();
        self.remove(id);
        id
    }

    #[inline]
    fn insert(&mut self, id: u32) {
        let word = id as usize / 64;
        if word >= self.words.len() {
            self.words.resize(word + 1, 0);
            self.summary.resize(word / 64 + 1, 0);
        }
        self.words[word] |= 1 << (id % 64);
        self.summary[word / 64] |= 1 << (word % 64);
        self.first = self.first.min(word / 64);
    }

    /// Returns whether it had the id.
    #[inline]
    fn remove(&mut self, id: u32) -> bool {
        let at = id as usize / 64;
        let Some(word) = self.words.get_mut(at).filter(|word| **word & 1 << (id % 64) != 0) else { return false };
        *word ^= 1 << (id % 64);
        self.summary[at / 64] ^= u64::from(*word == 0) << (at % 64);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_lowest_free_id_is_taken_and_the_bound_follows_the_highest() {
        let (mut ids, random) = (Ids::default(), &mut fastrand::Rng::with_seed(1));
        let (mut taken, mut free) = (BTreeSet::new(), BTreeSet::from_iter(0..100_000));
        for _ in 0..20 {
            for _ in 0..random.usize(..5000) {
                let id = ids.take();
                assert_eq!(Some(id), free.pop_first());
                taken.insert(id);
            }
            let share = random.f64();
            let mut gone = Vec::from_iter(taken.extract_if(.., |_| random.f64() < share));
            random.shuffle(&mut gone);
            free.extend(gone.into_iter().inspect(|&id| ids.free(id)));
            assert_eq!(ids.bound(), taken.last().map_or(0, |last| last + 1));
        }
    }
}
