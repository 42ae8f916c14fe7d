//! What a search may use: work, which is spent, and memory, which is charged before it is taken and given back with its value.

use std::{cell::Cell, rc::Rc};

/// The search needs more than it was allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OverLimit {
    /// Of work. No further step can be taken.
    Work,
    /// Of memory. Another step may fit.
    Memory,
}

/// What is left of both. A unit of work is about one row visited.
pub struct Allowance {
    work: u64,
    is_wanted: Box<dyn Fn() -> bool>,
    bytes: Rc<Cell<u64>>,
}

/// Some memory, until this is dropped.
#[derive(Debug)]
pub(super) struct Charge {
    bytes: u64,
    left: Rc<Cell<u64>>,
}

impl Allowance {
    /// `work` is for all steps together, and `bytes` for the search with its latest step. Once the explanation is no longer
    /// wanted, it is as if the work were spent.
    pub fn new(work: u64, bytes: u64, is_wanted: impl Fn() -> bool + 'static) -> Self {
        Allowance { work, is_wanted: Box::new(is_wanted), bytes: Rc::new(bytes.into()) }
    }

    pub(super) fn spend(&mut self, work: usize) -> Result<(), OverLimit> {
        self.work = self.work.saturating_sub(work as u64);
        if self.work == 0 || !(self.is_wanted)() { Err(OverLimit::Work) } else { Ok(()) }
    }

    pub(super) fn charge(&self, bytes: usize) -> Result<Charge, OverLimit> {
        self.bytes.set(self.bytes.get().checked_sub(bytes as u64).ok_or(OverLimit::Memory)?);
        Ok(Charge { bytes: bytes as u64, left: self.bytes.clone() })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.left.set(self.left.get() + self.bytes);
    }
}
