//! Tells a program that is too large from one whose processes have less memory than those that served its cuts.
//!
//! Under a `ulimit` that has been lowered, a copy is *starved*: it may be unable to replay what has been served, whatever its margin.
//! A gap there would void cursors. So the copy counts as one that is down, and the program waits for a process with more memory.
//!
//! That must never happen to a runaway, or under a `ulimit` that has always been low, as only a gap gets past those. So it takes proof:
//! a copy with more memory has reported that it finished the cut. That one *may* have finished it is not enough.
//!
//! Reports are forgotten as the hosts restart to raise the limit. So the fence of a starved program says that the proof was there.

use std::collections::BTreeMap;

use cutwater_protocol::{
    BranchId, Cut, Epoch,
    report::{Failure, PROCESS_MEMORY, Progress, Report},
};
use cutwater_topology::{Catalog, ProgramId};

use crate::machine::Cuts;

/// The bit of a fence's id which says that its program was starved.
const STARVED: u32 = 1;

#[derive(Default)]
pub(super) struct Ulimits {
    /// The last cut that a copy with so much memory is known to have finished.
    finished: BTreeMap<(ProgramId, u64), (Epoch, Cut)>,
    latest: Cut,
    /// The logged failures of starved programs, each at the cut of its fence.
    waiting: BTreeMap<ProgramId, Failure>,
}

impl Ulimits {
    pub(super) fn on_cut(&mut self, cuts: &Cuts) {
        self.latest = cuts.cut;
        self.finished.retain(|_, (_, last)| *last >= cuts.floor);
        self.waiting.clear();
        for (program, (failure, _)) in cuts.failures() {
            let is_fenced = cuts.lineage.fence_after(program, failure.cut.previous()) == Some(failure.cut);
            if is_fenced && cuts.lineage.branch_at(failure.cut).is_some_and(|id| id.0 as u32 & STARVED != 0) {
                self.waiting.insert(program, failure.clone());
            }
        }
    }

    pub(super) fn on_progress(&mut self, program: ProgramId, memory: u64, progress: Progress) {
        // After a restore, a copy may still tell of cuts that have been undone.
        let reached = (progress.epoch, progress.cut.min(self.latest));
        let last = self.finished.entry((program, memory)).or_insert(reached);
        *last = reached.max(*last);
    }

    /// Whether a copy with more memory than the one that has failed has finished the cut, or the log says so.
    pub(super) fn is_starved(&self, program: ProgramId, failure: &Failure, catalog: &Catalog) -> bool {
        if failure.is_of_work() || catalog.program(program).is_none_or(|it| it.memory <= failure.memory) {
            return false;
        }
        let mut roomier = self.finished.range((program, failure.memory + 1)..=(program, u64::MAX));
        roomier.any(|(_, &(epoch, last))| epoch == failure.epoch && failure.cut <= last)
            || self.waiting.get(&program).is_some_and(|it| failure.cut < it.cut && failure.memory <= it.memory)
    }
}

/// The id of a new fence.
pub(super) fn fence(program: ProgramId, is_starved: bool, random: u32) -> BranchId {
    BranchId::fence(program, if is_starved { random | STARVED } else { random & !STARVED })
}

/// What their `ulimit`s leave to the workers of a copy. Any one of them stops the rest, so the least counts.
pub(super) fn memory_of<'a>(workers: impl IntoIterator<Item = &'a Report>) -> u64 {
    let counters = workers.into_iter().flat_map(|report| &report.counters);
    counters.filter(|(name, _)| name == PROCESS_MEMORY).map(|&(_, bytes)| bytes).min().unwrap_or(u64::MAX)
}
