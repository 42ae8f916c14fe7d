//! The interner: each symbol in use is one 32-bit word, so that rows are flat and compare without their text.
//!
//! It does not count references, which would cost a cache miss for each column of each derived row. Its owner says
//! from time to time which words are still in use, and the others are then given to new symbols.
//!
//! Words are dense, and depend on the order of the calls alone. They say nothing about the order of their texts.
//!
//! A join may test millions of texts that it never stores. Those are *temporary*, and it frees them itself, so they count against
//! no limit.

pub mod collector;
mod texts;

use std::{
    hash::{BuildHasher, Hasher},
    ops::Range,
};

use foldhash::HashSet;
use prefetch_index::prefetch_index;

use self::texts::Texts;
use crate::{
    array::Array,
    buffer::Buffer,
    id_table::{AHEAD, IdTable, NONE},
    ids::Ids,
    parallel::{Parallelism, parallel_map},
    table::hash::{Seeded, digest},
};

/// What a symbol costs beyond its text: its entry, and its share of the hash table.
const ENTRY_BYTES: usize = 16;

/// How many texts have their cache misses together.
const BATCH_TEXTS: usize = 512;
/// A thread checks so many in a row.
const TASK_TEXTS: u32 = 64 << 10;
/// Texts often come in the order of their words. That is tried first, as long as it holds for all but one in so many.
const TEXTS_PER_MISS: usize = 16;
/// Fewer texts are not worth that, as the first two would each wait for the memory.
const FINGER_TEXTS: usize = 64;

/// Texts, and the words that stand for them.
#[derive(Debug, Default)]
pub struct Symbols {
    texts: Texts,
    ids: Ids,
    words: IdTable,
    /// By word, the [`digest`] of its text, if its owner wants those.
    digests: Option<Array<u32>>,
    temporary: HashSet<u32>,
    hasher: Seeded,
    text_bytes: usize,
    longest: usize,
    /// How many are new since the last step, which its collector tells it of.
    recent: usize,
}

crate::image_of_fields!(Symbols { texts, ids, words, digests, text_bytes, longest; temporary, hasher, recent });

impl Symbols {
    /// An interner that has [`Symbols::digests`].
    pub fn with_digests() -> Symbols {
        Symbols { digests: Some(Array::default()), ..Symbols::default() }
    }

    /// By word, the [`digest`] of its text. To fetch a text would take two cache misses, one after the other.
    #[inline]
    pub fn digests(&self) -> &[u32] {
        self.digests.as_deref().expect("an interner with digests")
    }

    /// The word for a text, which is new if the text is.
    #[inline]
    pub fn intern(&mut self, text: &[u8]) -> u32 {
        let word = self.intern_hashed(text, hash(&self.hasher, text));
        self.keep(&[word]);
        word
    }

    /// Interns several texts, faster than one by one.
    pub fn intern_all(&mut self, texts: &[&[u8]]) -> Buffer {
        let (mut words, count) = (Buffer::<u32>::new(), texts.len());
        while words.len() < count {
            let (first, mut misses) = (words.len(), 0);
            while count >= FINGER_TEXTS && words.len() < count && misses <= (words.len() - first) / TEXTS_PER_MISS {
                let (text, last) = (texts[words.len()], words.last().copied());
                let near = last.and_then(|last| [last + 1, last].into_iter().find(|&word| self.has_text(word, text)));
                misses += usize::from(near.is_none() && words.len() > first);
                words.push(near.unwrap_or_else(|| self.intern_hashed(text, hash(&self.hasher, text))));
            }
            let first = words.len();
            let hashes =
                Buffer::from_iter((first..count.min(first + BATCH_TEXTS)).map(|at| hash(&self.hasher, texts[at])));
            words.resize(first + hashes.len(), 0);
            self.words.buckets().likely(&hashes, &mut words[first..]);
            self.prefetch(&words[first..]);
            for (at, &hash) in (first..).zip(&*hashes) {
                if !self.has_text(words[at], texts[at]) {
                    words[at] = self.intern_hashed(texts[at], hash);
                }
            }
        }
        self.keep(&words);
        words
    }

    /// The word for each of several texts, or [`NONE`].
    pub fn find_all(&self, texts: &[&[u8]]) -> Vec<u32> {
        let mut words = vec![NONE; texts.len()];
        for (texts, words) in texts.chunks(BATCH_TEXTS).zip(words.chunks_mut(BATCH_TEXTS)) {
            let hashes = Buffer::from_iter(texts.iter().map(|text| hash(&self.hasher, text)));
            self.words.buckets().likely(&hashes, words);
            self.prefetch(words);
            for ((word, text), &hash) in words.iter_mut().zip(texts).zip(&*hashes) {
                if *word != NONE && !self.has_text(*word, text) {
                    *word = self.find(text, hash).unwrap_or(NONE);
                }
            }
        }
        words
    }

    /// The word for a text that a join has made. If that is new, it is temporary, and `made` gains it.
    pub fn intern_temporary(&mut self, text: &[u8], made: &mut Vec<u32>) -> u32 {
        let (before, word) = (self.words.len(), self.intern_hashed(text, hash(&self.hasher, text)));
        if self.words.len() > before {
            self.temporary.insert(*made.push_mut(word));
        }
        word
    }

    /// These words go into rows, and are left to the collector from now on.
    #[inline]
    pub fn keep(&mut self, words: &[u32]) {
        if self.has_temporaries() {
            words.iter().for_each(|word| _ = self.temporary.remove(word));
        }
    }

    /// Whether any symbol is temporary.
    #[inline]
    pub fn has_temporaries(&self) -> bool {
        !self.temporary.is_empty()
    }

    /// Frees those of some words that are still temporary.
    pub fn free_temporaries(&mut self, made: &[u32]) {
        for word in made.iter().rev() {
            if self.temporary.remove(word) {
                self.free(*word, hash(&self.hasher, self.text(*word)));
            }
        }
        self.shrink(made);
    }

    /// The text of a word in use.
    #[inline(always)]
    pub fn text(&self, word: u32) -> &[u8] {
        text(&self.texts, word)
    }

    /// Asks for the memory of the texts of some words. Any will do.
    pub fn prefetch(&self, words: &[u32]) {
        prefetch(&self.texts, words);
    }

    /// A number above every word in use.
    pub fn bound(&self) -> usize {
        self.ids.bound() as usize
    }

    /// About how much memory the symbols take.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.words.len() * ENTRY_BYTES + self.text_bytes
    }

    /// What a text of this length adds to that.
    pub fn bytes_of(length: usize) -> usize {
        ENTRY_BYTES + length
    }

    /// Whether a text has a word.
    pub fn contains(&self, text: &[u8]) -> bool {
        self.word_of(text).is_some()
    }

    /// That word.
    pub fn word_of(&self, text: &[u8]) -> Option<u32> {
        self.find(text, hash(&self.hasher, text))
    }

    /// The length of the longest text that it has ever had.
    pub fn longest(&self) -> usize {
        self.longest
    }

    /// Whether it has as many texts as it counts, and each is where its hash says. One that has changed in memory is not.
    pub fn is_sound(&self, parallelism: Parallelism) -> bool {
        let (bound, buckets) = (self.ids.bound(), self.words.buckets());
        let counts = parallel_map(parallelism, (0..bound).step_by(TASK_TEXTS as usize), |first| {
            let words = first..bound.min(first.saturating_add(TASK_TEXTS));
            let words = Vec::from_iter(words.filter(|&word| self.texts.get(word).is_some()));
            let hashes = Vec::from_iter(words.iter().map(|&word| hash(&self.hasher, self.text(word))));
            let is_found = |(at, (&word, &hash)): (usize, (&u32, &u64))| {
                buckets.prefetch(hashes.get(at + AHEAD).copied().unwrap_or(hash));
                buckets.find(hash, |found| found == word).is_some()
            };
            words.iter().zip(&hashes).enumerate().all(is_found).then_some(words.len())
        });
        counts.into_iter().sum::<Option<usize>>() == Some(self.words.len())
    }

    /// Frees every symbol that is not `in_use`. Takes time in proportion to [`Symbols::bound`].
    pub fn retain(&mut self, in_use: impl FnMut(u32) -> bool) {
        self.retain_among(0..self.ids.bound(), in_use);
    }

    fn retain_among(&mut self, words: Range<u32>, mut in_use: impl FnMut(u32) -> bool) {
        for first in words.clone().step_by(BATCH_TEXTS) {
            let batch = first..words.end.min(first + BATCH_TEXTS as u32);
            let unused = Buffer::from_iter(batch.filter(|&word| self.texts.get(word).is_some() && !in_use(word)));
            let hashes = hashes(&self.texts, &self.hasher, &unused);
            for (at, (&word, &hash)) in unused.iter().zip(&*hashes).enumerate() {
                self.words.buckets().prefetch(hashes.get(at + AHEAD).copied().unwrap_or(hash));
                self.free(word, hash);
            }
            self.shrink(&unused);
        }
    }

    #[inline(always)]
    fn has_text(&self, word: u32, text: &[u8]) -> bool {
        self.texts.get(word).is_some_and(|own| same_text(own, text))
    }

    fn intern_hashed(&mut self, text: &[u8], hash: u64) -> u32 {
        self.find(text, hash).unwrap_or_else(|| {
            let listed = (self.ids.bound(), |word| self.texts.get(word).is_some());
            self.words
                .make_room_among((1, self.recent), listed, |words: &[u32]| hashes(&self.texts, &self.hasher, words));
            self.recent += 1;
            let word = self.ids.take();
            self.texts.set(word, text);
            if let Some(digests) = &mut self.digests {
                digests.grow(word as usize + 1);
                digests[word as usize] = digest(text);
            }
            self.words.writer().insert(hash, word);
            (self.text_bytes, self.longest) = (self.text_bytes + text.len(), self.longest.max(text.len()));
            word
        })
    }

    #[inline]
    fn find(&self, text: &[u8], hash: u64) -> Option<u32> {
        self.words.buckets().find(hash, |word| self.has_text(word, text))
    }

    fn free(&mut self, word: u32, hash: u64) {
        self.text_bytes -= self.text(word).len();
        self.words.writer().remove(hash, word);
        self.texts.free(word);
        self.ids.free(word);
    }

    /// Gives memory back, after these words have been freed.
    fn shrink(&mut self, freed: &[u32]) {
        self.texts.truncate(self.ids.bound());
        self.digests.iter_mut().for_each(|digests| digests.truncate(self.ids.bound() as usize));
        freed.iter().for_each(|&word| self.texts.compact(word));
        self.words.shrink(freed.len(), |words: &[u32]| hashes(&self.texts, &self.hasher, words));
    }
}

#[inline(always)]
fn text(texts: &Texts, word: u32) -> &[u8] {
    texts.get(word).expect("no symbol is freed while in use")
}

fn prefetch(texts: &Texts, words: &[u32]) {
    words.iter().take(AHEAD).for_each(|&word| texts.prefetch(word));
    for (at, &word) in words.iter().enumerate() {
        texts.prefetch(words.get(at + AHEAD).copied().unwrap_or(word));
        texts.get(word).into_iter().for_each(prefetch_text);
    }
}

/// Asks for the start, the middle and the end of a text.
#[inline(always)]
pub(crate) fn prefetch_text(text: &[u8]) {
    if let Some(last) = text.len().checked_sub(1) {
        [0, last / 2, last].into_iter().for_each(|at| prefetch_index(text, at));
    }
}

#[inline]
fn hash(state: &Seeded, text: &[u8]) -> u64 {
    let mut hasher = state.0.build_hasher();
    hasher.write(text);
    hasher.finish()
}

fn hashes(texts: &Texts, state: &Seeded, words: &[u32]) -> Buffer<u64> {
    prefetch(texts, words);
    words.iter().map(|&word| hash(state, text(texts, word))).collect()
}

/// `a == b`, without a call of `memcmp` for the lengths that names tend to have.
#[inline(always)]
pub fn same_text(a: &[u8], b: &[u8]) -> bool {
    fn same_ends<const N: usize>(a: &[u8], b: &[u8]) -> bool {
        a.first_chunk::<N>() == b.first_chunk() && a.last_chunk::<N>() == b.last_chunk()
    }
    match a.len() {
        length if length != b.len() => false,
        4..8 => same_ends::<4>(a, b),
        8..16 => same_ends::<8>(a, b),
        16..32 => same_ends::<16>(a, b),
        _ => a == b,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_texts_have_one_word() {
        let mut symbols = Symbols::default();
        let texts = [0, 1, 253, 254, 255, 1000].map(|length| vec![b'a'; length]);
        for _ in 0..2 {
            for (word, text) in (0..).zip(&texts) {
                assert_eq!(symbols.intern(text), word);
                assert_eq!(symbols.text(word), text);
            }
        }
    }

    #[test]
    fn texts_that_differ_in_any_byte_are_not_the_same() {
        for (length, at) in (0..40).flat_map(|length| (0..length).map(move |at| (length, at))) {
            let [text, mut other] = [(); 2].map(|_| vec![b'a'; length]);
            assert!(same_text(&text, &other));
            other[at] = b'b';
            assert!(!same_text(&text, &other));
        }
    }

    #[test]
    fn churn_reuses_words_and_memory() {
        let mut symbols = Symbols::default();
        let kept = symbols.intern(b"kept");
        let bytes = symbols.bytes();
        for round in 0..100 {
            for n in 0..10 {
                assert!(symbols.intern(format!("a symbol that is never seen again: {round} {n}").as_bytes()) <= 10);
            }
            symbols.retain(|word| word == kept);
        }
        assert_eq!((symbols.intern(b"kept"), symbols.bound(), symbols.bytes()), (kept, 1, bytes));
    }
}
