//! The registers of a join, for a batch of *bindings* at once.
//!
//! A register holds one word that all bindings share, or a column. A step that drops or multiplies bindings begins a new *level*,
//! and notes only the parent of each. A column of an earlier level is brought down when a step needs it, which is late
//! materialization (Abadi et al., 2007). So a step costs nothing for the variables that it does not use.
//!
//! As in Prolog, a *trail* has what registers held before, so that the join can go back to a [`Mark`].

use std::cell::RefCell;

use cutwater_store::{
    buffer::Buffer,
    table::words::{Column, Columns, few, filter, join_words, select, split_numbers, split_words, word_at},
};

use crate::eval::code::Register;

thread_local! {
    /// All runs on a thread use the same lists, so a small one allocates none, and finds them in the cache.
    static SPARE: RefCell<Frame> = RefCell::default();
}

#[derive(Clone, Default)]
pub(crate) struct Frame {
    /// For each register its word, or else the place of its column.
    words: Vec<u32>,
    /// For each register the level of its column, or 0. Between joins, all are 0.
    homes: Vec<u32>,
    columns: Vec<Buffer>,
    /// From level 1 on. Level 0 has one binding, of the constants.
    levels: Vec<Level>,
    trail: Vec<(Register, u32, u32)>,
}

#[derive(Clone)]
struct Level {
    bindings: usize,
    /// A column of the binding that each comes from, in the level before.
    parents: Buffer,
    /// The same for earlier levels, as far as they have been needed.
    ancestors: Vec<(u32, Buffer)>,
}

/// A state to go back to.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mark {
    columns: usize,
    levels: usize,
    trail: usize,
}

/// The two columns of a number.
#[derive(Clone, Copy)]
pub(crate) struct Numbers<'a>([Column<'a>; 2]);

impl Numbers<'_> {
    #[inline(always)]
    pub fn get(self, binding: usize) -> i64 {
        join_words(&[word_at(self.0[0], binding), word_at(self.0[1], binding)])
    }

    /// The number that all bindings share, if they do. A step needs no list for that.
    #[inline(always)]
    pub fn only(self) -> Option<i64> {
        if let [&[low], &[high]] = self.0 { Some(join_words(&[low, high])) } else { None }
    }

    /// It is 1 if all bindings have the same.
    #[inline]
    pub fn len(self) -> usize {
        self.0[0].len().max(self.0[1].len())
    }
}

impl Frame {
    /// Takes the registers of some code, with its constants. They are moved, as they may be millions.
    pub fn begin(&mut self, registers: Vec<u32>) {
        SPARE.with_borrow_mut(|spare| std::mem::swap(self, spare));
        self.homes.resize(self.homes.len().max(registers.len()), 0);
        self.words = registers;
    }

    /// Gives them back as they were.
    pub fn end(&mut self) -> Vec<u32> {
        self.undo(Mark::default());
        let registers = std::mem::take(&mut self.words);
        SPARE.with_borrow_mut(|spare| std::mem::swap(self, spare));
        registers
    }

    /// How many bindings there are.
    #[inline]
    pub fn bindings(&self) -> usize {
        self.levels.last().map_or(1, |level| level.bindings)
    }

    #[inline]
    pub fn mark(&self) -> Mark {
        Mark { columns: self.columns.len(), levels: self.levels.len(), trail: self.trail.len() }
    }

    #[inline]
    pub fn undo(&mut self, mark: Mark) {
        for &(register, word, home) in self.trail[mark.trail..].iter().rev() {
            (self.words[register as usize], self.homes[register as usize]) = (word, home);
        }
        self.trail.truncate(mark.trail);
        self.columns.truncate(mark.columns);
        self.levels.truncate(mark.levels);
    }

    /// Goes on with so many new bindings, each a copy of its parent. Those ascend.
    #[inline]
    pub fn descend(&mut self, mut parents: Buffer, bindings: usize) {
        if bindings == 1 && self.levels.is_empty() {
            return;
        }
        if parents.first() == parents.last() {
            parents.truncate(1);
        }
        self.levels.push(Level { bindings, parents, ancestors: Vec::new() });
    }

    /// Drops the bindings for which a condition fails. It is asked for `length`: for each, or for one that stands for all.
    /// Returns whether any is left.
    #[inline(always)]
    pub fn retain(&mut self, length: usize, mut holds: impl FnMut(usize) -> bool) -> bool {
        if length == 1 {
            return holds(0);
        }
        let kept = filter(length, holds);
        let bindings = kept.len();
        if (1..length).contains(&bindings) {
            self.descend(kept, bindings);
        }
        bindings > 0
    }

    /// Gives a register a word for each binding, or one for all.
    #[inline]
    pub fn bind(&mut self, register: Register, column: Buffer) {
        if let [word] = column[..] {
            return self.set(register, word, 0);
        }
        self.set(register, self.columns.len() as u32, self.levels.len() as u32);
        self.columns.push(column);
    }

    /// The same with one word.
    #[inline]
    pub fn bind_word(&mut self, register: Register, word: u32) {
        self.set(register, word, 0);
    }

    /// The same with the two registers of a number.
    pub fn bind_numbers(&mut self, register: Register, numbers: &[i64]) {
        match *numbers {
            [number] => (register..).zip(split_words(number)).for_each(|(register, word)| self.set(register, word, 0)),
            _ => (register..).zip(split_numbers(numbers)).for_each(|(register, column)| self.bind(register, column)),
        }
    }

    /// Brings a register down to the present bindings, so that it can be read.
    #[inline]
    pub fn load(&mut self, register: Register) {
        let home = self.homes[register as usize];
        if home != 0 && home as usize != self.levels.len() {
            self.bring_down(register, home);
        }
    }

    /// The same with the two of a number.
    #[inline]
    pub fn load_number(&mut self, register: Register) {
        self.load(register);
        self.load(register + 1);
    }

    /// A register that has been loaded.
    #[inline]
    pub fn column(&self, register: Register) -> Column<'_> {
        let (word, home) = (&self.words[register as usize], self.homes[register as usize] as usize);
        debug_assert!(home == 0 || home == self.levels.len(), "a register was read without being loaded");
        if home == 0 { std::slice::from_ref(word) } else { &self.columns[*word as usize] }
    }

    /// A number that has been loaded.
    #[inline]
    pub fn numbers(&self, register: Register) -> Numbers<'_> {
        Numbers([self.column(register), self.column(register + 1)])
    }

    /// Loads and reads some registers.
    #[inline]
    pub fn read(&mut self, registers: &[Register]) -> Columns<'_> {
        registers.iter().for_each(|&register| self.load(register));
        few(registers.iter().map(|&register| self.column(register)))
    }

    /// The same with some numbers.
    #[inline]
    pub fn read_numbers<const N: usize>(&mut self, registers: [Register; N]) -> [Numbers<'_>; N] {
        registers.iter().for_each(|&register| self.load_number(register));
        registers.map(|register| self.numbers(register))
    }

    #[inline]
    fn set(&mut self, register: Register, word: u32, home: u32) {
        let at = register as usize;
        self.trail.push((
            register,
            std::mem::replace(&mut self.words[at], word),
            std::mem::replace(&mut self.homes[at], home),
        ));
    }

    fn bring_down(&mut self, register: Register, home: u32) {
        let last = self.levels.len() as u32;
        let (mut reached, nearest) = self.nearest_ancestors(last, home);
        let mut composed = None::<Buffer>;
        while reached > home {
            let further;
            (reached, further) = self.nearest_ancestors(reached, home);
            composed = Some(select(further, composed.as_ref().map_or(nearest, |it| it)));
        }
        let column =
            select(&self.columns[self.words[register as usize] as usize], composed.as_ref().map_or(nearest, |it| it));
        self.levels[last as usize - 1].ancestors.extend(composed.map(|ancestors| (home, ancestors)));
        self.bind(register, column);
    }

    /// Of the ancestors that a level knows, the earliest that are not before `home`, with their level.
    fn nearest_ancestors(&self, level: u32, home: u32) -> (u32, Column<'_>) {
        let Level { parents, ancestors, .. } = &self.levels[level as usize - 1];
        let known = ancestors.iter().filter(|(of, _)| *of >= home).min_by_key(|(of, _)| *of);
        known.map_or((level - 1, parents), |(of, ancestors)| (*of, ancestors))
    }
}
