//! The texts of symbols, by word.
//!
//! The texts of neighbouring words lie end to end in a *page*, so a text costs four bytes beyond its own. A page is compacted by
//! itself once it has much garbage, so no more than a page is ever copied.

use prefetch_index::prefetch_index;

use crate::array::{Array, reserve, shrink};

const PAGE_WORDS: usize = 256;
/// An entry has its text's length plus one in so many bits, and above them where that starts. It is 0 for a free word.
const LENGTH_BITS: u32 = 8;
/// In place of the length, this says that the text has an allocation of its own, whose number is in place of the start.
const LONG: u32 = (1 << LENGTH_BITS) - 1;
/// A page is compacted once its size divided by this is garbage.
const GARBAGE_SHARE: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Texts {
    entries: Array<u32>,
    pages: Vec<Page>,
}

crate::image_of_fields!(Texts { entries, pages });

#[derive(Debug, Default)]
struct Page {
    bytes: Vec<u8>,
    long: Vec<Box<[u8]>>,
    garbage: usize,
}

crate::image_of_fields!(Page { bytes, long, garbage });

impl Texts {
    #[inline(always)]
    pub fn get(&self, word: u32) -> Option<&[u8]> {
        let entry = *self.entries.get(word as usize)?;
        let (page, start) = (&self.pages[word as usize / PAGE_WORDS], (entry >> LENGTH_BITS) as usize);
        match entry & LONG {
            0 => None,
            LONG => Some(&page.long[start]),
            length => Some(&page.bytes[start..start + length as usize - 1]),
        }
    }

    /// Asks for the memory that tells where a text is. Any word will do.
    #[inline(always)]
    pub fn prefetch(&self, word: u32) {
        let word = (word as usize).min(self.entries.len().saturating_sub(1));
        prefetch_index(&*self.entries, word);
        prefetch_index(&self.pages, word / PAGE_WORDS);
    }

    /// Gives a text to a word that is free, or is the next.
    #[inline]
    pub fn set(&mut self, word: u32, text: &[u8]) {
        let word = word as usize;
        self.entries.grow(word + 1);
        if word / PAGE_WORDS == self.pages.len() {
            // It is likely to be as large as the last, which is full.
            let bytes = self.pages.last_mut().map_or(0, |last| (last.bytes.shrink_to_fit(), last.bytes.len()).1);
            reserve(&mut self.pages, 1);
            self.pages.push(Page { bytes: Vec::with_capacity(bytes), ..Page::default() });
        }
        let Page { bytes, long, .. } = &mut self.pages[word / PAGE_WORDS];
        self.entries[word] = if text.len() + 1 < LONG as usize {
            reserve(bytes, text.len());
            bytes.extend_from_slice(text);
            ((bytes.len() - text.len()) as u32) << LENGTH_BITS | (text.len() as u32 + 1)
        } else {
            long.resize(long.len().max(word % PAGE_WORDS + 1), Box::default());
            long[word % PAGE_WORDS] = text.into();
            ((word % PAGE_WORDS) as u32) << LENGTH_BITS | LONG
        };
    }

    pub fn free(&mut self, word: u32) {
        let (entry, number) = (std::mem::take(&mut self.entries[word as usize]), word as usize / PAGE_WORDS);
        let page = &mut self.pages[number];
        match entry & LONG {
            LONG => page.long[(entry >> LENGTH_BITS) as usize] = Box::default(),
            length => page.garbage += length as usize - 1,
        }
    }

    /// Compacts the page of a word, if it has much garbage.
    pub fn compact(&mut self, word: u32) {
        let number = word as usize / PAGE_WORDS;
        let Some(page) = self.pages.get_mut(number).filter(|it| it.garbage > it.bytes.len() / GARBAGE_SHARE) else {
            return;
        };
        let mut bytes = Vec::with_capacity(page.bytes.len() - page.garbage);
        for entry in self.entries[number * PAGE_WORDS..].iter_mut().take(PAGE_WORDS) {
            if let length @ 1..LONG = *entry & LONG {
                let start = std::mem::replace(entry, (bytes.len() as u32) << LENGTH_BITS | length) >> LENGTH_BITS;
                bytes.extend_from_slice(&page.bytes[start as usize..][..length as usize - 1]);
            }
        }
        (page.bytes, page.garbage) = (bytes, 0);
    }

    /// Forgets the words from this one on, which are free.
    pub fn truncate(&mut self, bound: u32) {
        self.entries.truncate(bound as usize);
        self.pages.truncate((bound as usize).div_ceil(PAGE_WORDS));
        shrink(&mut self.pages);
    }
}
