//! The symbols that a join has made, and that no row holds yet.
//!
//! A join may test millions of texts that it never stores. Each is freed as soon as its register gets the next, so it
//! counts against no limit, however much is evaluated at once.

use super::Symbols;

/// The place of a value among those that a join has at hand.
pub type Register = u32;

/// Each with a register that holds it. Only the step that makes a symbol writes such a word to a register.
#[derive(Default)]
pub struct Temporaries(Vec<(Register, u32)>);

impl Temporaries {
    /// How many there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether there is none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The word of a text that is about to be stored in a register.
    pub fn intern(&mut self, text: &[u8], register: Register, symbols: &mut Symbols) -> u32 {
        let (before, word) = (symbols.bytes(), symbols.intern(text));
        let is_temporary = symbols.bytes() > before || self.has(word);
        let replaced = self.0.iter().position(|&(of, _)| of == register).map(|at| self.0.swap_remove(at).1);
        self.0.extend(is_temporary.then_some((register, word)));
        if let Some(replaced) = replaced.filter(|&replaced| !self.has(replaced)) {
            symbols.free(replaced);
        }
        word
    }

    /// The words in some registers go into a row, and are left to the collector from now on.
    #[inline(never)]
    pub fn keep(&mut self, of_row: &[Register], registers: &[u32]) {
        let is_in_row = |&&(of, word): &&(Register, u32)| registers[of as usize] == word && of_row.contains(&of);
        while let Some(&(_, kept)) = self.0.iter().find(is_in_row) {
            self.0.retain(|&(_, word)| word != kept);
        }
    }

    /// Leaves all to the collector, as rows that were fetched may hold any.
    pub fn keep_all(&mut self) {
        self.0.clear();
    }

    /// Frees all, once no join needs its registers.
    pub fn free_all(&mut self, symbols: &mut Symbols) {
        while let Some((_, word)) = self.0.pop() {
            if !self.has(word) {
                symbols.free(word);
            }
        }
    }

    fn has(&self, word: u32) -> bool {
        self.0.iter().any(|&(_, held)| held == word)
    }
}
