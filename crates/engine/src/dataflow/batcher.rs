//! Turns the updates that reach an index into its sorted batches.
//!
//! Differential dataflow's own batcher merges as the updates arrive, which copies each of a large batch a dozen times
//! and takes buffers for each small one. Nothing needs a batch before it is complete, so here it is sorted once.
//!
//! Beyond `WAITING_UPDATES`, updates that cancel or repeat take at most as much room as the rest.

use std::mem::take;

use differential_dataflow::{
    batcher::{Batcher, Extract, merge::Sealer},
    consolidation::consolidate_updates,
    lattice::Lattice,
    trace::implementations::ValBuilder,
};
use timely::progress::{Antichain, Timestamp, frontier::AntichainRef};

use super::{
    stage::WAITING_UPDATES,
    tuple::{Diff, Half, Update},
};

type Builder<T, H> = ValBuilder<H, H, T, Diff>;

/// The updates that are in no batch yet.
pub struct SortingBatcher<T, H> {
    updates: Vec<Update<T, H>>,
    limit: usize,
    /// The earliest times that the last batch left behind.
    incomplete: Antichain<T>,
}

impl<T, H> Default for SortingBatcher<T, H> {
    fn default() -> Self {
        SortingBatcher { updates: Vec::new(), limit: WAITING_UPDATES, incomplete: Antichain::new() }
    }
}

impl<T: Timestamp + Lattice, H: Half> Batcher<Vec<Update<T, H>>> for SortingBatcher<T, H> {
    fn insert(&mut self, message: &mut Vec<Update<T, H>>) {
        if self.updates.is_empty() {
            self.updates = take(message);
        }
        self.updates.append(message);
        if self.updates.len() > self.limit {
            consolidate_updates(&mut self.updates);
            self.limit = WAITING_UPDATES.max(2 * self.updates.len());
        }
    }
}

impl<T: Timestamp + Lattice, H: Half> Extract for SortingBatcher<T, H> {
    type Time = T;
    type Output = <Builder<T, H> as Sealer<Vec<Update<T, H>>>>::Output;

    fn extract(&mut self, upper: AntichainRef<T>) -> (Option<Self::Output>, AntichainRef<'_, T>) {
        let mut complete = take(&mut self.updates);
        self.updates = complete.extract_if(.., |(_, time, _)| upper.less_equal(time)).collect();
        self.limit = WAITING_UPDATES.max(2 * self.updates.len());
        self.incomplete = self.updates.iter().map(|(_, time, _)| time.clone()).collect();
        consolidate_updates(&mut complete);
        (Builder::seal(&mut vec![complete]), self.incomplete.borrow())
    }
}
