//! Keeps the history from filling the disk.
//!
//! The budget of bytes counts what a tenant has now, but its diffs are kept for the retention. So the history leaves a reserve
//! free on a disk of any size, and what does not fit there waits in memory. A tenant may have only as much of it as there is
//! still room for. However many tenants there are, some room is then left, and those with short histories never notice.
//!
//! A tenant that has more is held back at once, which costs only time: the disk may be full for a moment, or of something
//! else. A query is given up only when that has lasted.

use std::{io, time::Duration};

use cutwater_engine::Budget;
use cutwater_shell::{Io, Moment};

use super::{
    news::News,
    tenant::{History, Tenant, TenantId},
};

/// The disk is looked at this often, and whenever a step's worth of the history has come, gone or been written.
const INTERVAL: Duration = Duration::from_secs(1);
const STEPS_PER_BUDGET: usize = 64;
/// The reserve is more than a log server's, which may be on the same disk.
const RESERVES_PER_BUDGET: usize = 2;
/// On a small or full disk, there is room in memory until the whole history comes to so many budgets. A lone tenant may have
/// as much as it leaves, so none is held back before the history has one.
const MEMORY_BUDGETS: usize = 2;
/// How long a tenant may be kept behind before it loses a query. A runaway must end within two minutes.
const PATIENCE: Duration = Duration::from_secs(80);

pub(super) struct Curb {
    budget: usize,
    next_look: Moment,
    /// The history's size at the last look, and how much of it was in memory.
    seen: (usize, usize),
    /// Whether the history may be written to the disk.
    may_spill: bool,
    /// The tenants that are held back.
    pub(super) held: Vec<TenantId>,
}

impl Curb {
    pub(super) fn new(budget: Budget) -> Self {
        let budget = budget.bytes as usize;
        Curb { budget, next_look: Moment::START, seen: (0, 0), may_spill: true, held: Vec::new() }
    }

    /// Whether it is time for [`Curb::look`].
    pub(super) fn is_due(&self, now: Moment, history: &History) -> bool {
        let change = history.size().abs_diff(self.seen.0).max(history.resident().abs_diff(self.seen.1));
        now >= self.next_look || change >= self.step()
    }

    /// Moves some of the history to the disk, if there is room. Returns whether there is more to do at once.
    pub(super) fn spill(&self, history: &mut History) -> io::Result<bool> {
        Ok(self.may_spill && history.spill()? || self.next_look == Moment::START)
    }

    /// Decides anew which tenants are held back. Returns those that were until now, as they may have work to do.
    pub(super) fn look<'a>(
        &mut self,
        io: &mut dyn Io,
        history: &mut History,
        tenants: impl ExactSizeIterator<Item = &'a mut Tenant>,
        news: &mut Vec<News>,
    ) -> io::Result<Vec<TenantId>> {
        let (on_disk, resident) = (history.on_disk(), history.resident());
        let free = io.disk().free_bytes()? as usize;
        let reserve = self.budget / RESERVES_PER_BUDGET;
        let room_in_memory = (MEMORY_BUDGETS * self.budget).saturating_sub(on_disk + resident);
        let room = free.saturating_sub(reserve + resident).max(room_in_memory);
        self.may_spill = free > reserve;
        self.next_look = io.now() + INTERVAL;
        self.seen = (history.size(), resident);
        let were_held = std::mem::take(&mut self.held);
        if on_disk + resident <= room && were_held.is_empty() {
            return Ok(were_held);
        }

        // With no room at all, the lesser tenants go on for as long as memory allows.
        let share = if resident > self.budget { room } else { room.max(on_disk / tenants.len().max(1) / 2) };
        let longest = self.hold(io.now(), share, history, tenants);
        // Neither histories nor logs take the last of a disk, so then something else has, and no query is to blame.
        if free < self.step() {
            return Ok(were_held);
        }
        let overdue = longest.filter(|tenant| tenant.behind_since.is_some_and(|since| io.now() - since >= PATIENCE));
        // What has been dropped, but still takes room, is treated as one more tenant's and goes first.
        let is_wasteful = on_disk + resident - history.size() > room;
        if (is_wasteful || overdue.is_some()) && history.sweep(free)? {
            self.next_look = Moment::START;
        } else if let Some(tenant) = overdue {
            tenant.curb_history(share / 2, history, news);
            self.next_look = Moment::START;
        }
        Ok(were_held)
    }

    /// Holds back the tenants that have more than a share, and lets the others go on. Returns the one that has most.
    fn hold<'a>(
        &mut self,
        now: Moment,
        share: usize,
        history: &History,
        tenants: impl Iterator<Item = &'a mut Tenant>,
    ) -> Option<&'a mut Tenant> {
        let (mut most, mut longest) = (share, None);
        for tenant in tenants {
            let size = tenant.history_size(history);
            tenant.hold(size > share, now);
            self.held.extend((size > share).then_some(tenant.id));
            if size > most {
                (most, longest) = (size, Some(tenant));
            }
        }
        longest
    }

    fn step(&self) -> usize {
        self.budget / STEPS_PER_BUDGET
    }
}
