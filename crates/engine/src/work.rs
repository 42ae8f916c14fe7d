//! The limit on a program's work for one cut, which ends a step that takes time and no memory.
//!
//! No limit tells a long step from an endless one. So it is generous, grows with what the program holds, and is multiplied for a
//! *load*, the first transaction, which does at once what many cuts have done. Whoever runs the evaluator says by how much, and
//! may change its mind meanwhile.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

/// The work that each byte which a program holds adds to its limit.
const WORK_PER_BYTE: u64 = 16;

/// How many times its limit a load may take. Clones share the number, so one thread can end another's evaluation.
#[derive(Clone, Debug)]
pub struct Patience(Arc<AtomicU64>);

impl Patience {
    /// What a load gets of which nothing else is known.
    pub const LOAD: u64 = 64;

    /// A load may take so many times the limit of any other cut.
    pub fn new(times: u64) -> Patience {
        Patience(Arc::new(times.into()))
    }

    /// Lowers it to this, if it is higher.
    pub fn lower_to(&self, times: u64) {
        self.0.fetch_min(times, Relaxed);
    }

    /// Allows no more work at all, be it for a load or not. The evaluation ends within milliseconds.
    pub fn end(&self) {
        self.lower_to(0);
    }

    /// What it is now.
    pub fn times(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// How much work a program may do for one cut, in the units of a tenant's budget.
#[derive(Clone, Debug)]
pub struct WorkLimit {
    /// That of a program which holds nothing.
    pub base: u64,
    /// The factor for a load.
    pub patience: Patience,
}

impl WorkLimit {
    /// No limit, until the patience ends.
    pub fn until(patience: Patience) -> WorkLimit {
        WorkLimit { base: u64::MAX, patience }
    }

    /// Whether an evaluator that holds so much may do so much work for one cut.
    pub fn allows(&self, work: u64, held_bytes: u64, is_load: bool) -> bool {
        let times = if is_load { self.patience.times() } else { self.patience.times().min(1) };
        work < self.base.saturating_add(held_bytes.saturating_mul(WORK_PER_BYTE)).saturating_mul(times)
    }
}
