//! Notices a tenant that will never catch up.
//!
//! Its queries may keep within their budget at each cut, and still need more than the time between two. It would then hold
//! the floor back for all, until the disks were full.
//!
//! Its work since it last had nothing to do is divided into stretches, so a slow or paused machine makes them no shorter.
//! One that ends further behind than it began may be a storm, or a replay. Several in a row are the tenant's doing.

use cutwater_engine::Budget;

/// A stretch is so many times the work that a query may do for one cut.
const STRETCH_BUDGETS: u64 = 4;
/// How many stretches in a row a tenant may lose ground.
const LOSSES_ALLOWED: u32 = 2;

pub(super) struct Stamina {
    stretch_work: u64,
    /// Where the present stretch began, unless the tenant has been idle since its last turn.
    start: Option<Standing>,
    losses: u32,
}

/// Where a tenant stands after a turn.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    /// All the work that it has ever done.
    pub(super) work: u64,
    pub(super) cuts_behind: u64,
}

/// How a stretch has ended.
#[derive(PartialEq)]
pub(super) enum Stretch {
    Borne,
    /// The tenant has to do with less.
    TooMuch,
}

impl Stamina {
    pub(super) fn new(budget: Budget) -> Self {
        Stamina { stretch_work: budget.work.saturating_mul(STRETCH_BUDGETS), start: None, losses: 0 }
    }

    /// The tenant has done all that it can.
    pub(super) fn rest(&mut self) {
        self.start = None;
        self.losses = 0;
    }

    /// A turn is over, and perhaps a stretch with it.
    pub(super) fn note(&mut self, now: Standing) -> Option<Stretch> {
        let start = *self.start.get_or_insert(now);
        if now.work - start.work < self.stretch_work {
            return None;
        }
        self.start = Some(now);
        self.losses = if now.cuts_behind > start.cuts_behind { self.losses + 1 } else { 0 };
        Some(if self.losses > LOSSES_ALLOWED { Stretch::TooMuch } else { Stretch::Borne })
    }
}
