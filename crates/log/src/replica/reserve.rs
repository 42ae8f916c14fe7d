//! What a replica may yet write to its disk, even if its log admits nothing more.

use cutwater_protocol::log::batch::Batch;

use super::Replica;
use crate::admission::{HoldPart, Reserve};

/// A write up to this size may be one that has no rows.
const SMALL_WRITE_BYTES: usize = cutwater_runtime::kib(16);

/// The sizes by which a replica's reserve goes. All are plain, as the stream is not compressed.
#[derive(Default)]
pub(super) struct Sizes {
    /// Its rows, as of the last task.
    pub(super) rows: u64,
    /// The effects that waited for a cut then.
    pub(super) effects: u64,
    /// The entries that a hold keeps out of the cuts, as of the last [`Replica::reserve`].
    held: u64,
}

impl Replica {
    /// Works out its reserve.
    pub(crate) fn reserve(&mut self) -> Reserve {
        let store = self.group.store();
        let (unarchived, unapplied) = (store.bytes_after(store.archived()), store.bytes_after(self.head().end.index));
        // No state of the log, at the floor or later, has more than was ever put into it.
        let largest_state = store.plain_bytes() + unarchived;
        self.sizes.held = if self.holds.is_held() { store.bytes_after(self.last_stable.end.index) } else { 0 };
        // One cut takes in all of a hold, and so only deletes rows from before it, and inserts those from its end.
        let unpublished = self.sizes.effects.min(largest_state.saturating_sub(self.sizes.held) + self.sizes.rows);
        let due = unarchived + unpublished + unapplied;
        // A source's rows are written once they are applied, and its snapshots share them.
        let own_snapshot = if self.is_source() { unapplied } else { store.bytes() + unarchived };
        let (snapshots, deletions) = (own_snapshot + largest_state, self.sizes.rows + unapplied);
        Reserve { total: due + snapshots + deletions, due }
    }

    /// About what it has on its disk: its own files, and its snapshot and entries again in its stream.
    pub(crate) fn bytes_stored(&self) -> u64 {
        self.group.store().bytes() + self.group.store().plain_bytes()
    }

    /// What a write has to do with a hold. One without rows may be what lets the holder go on, as by emptying a relation.
    pub(crate) fn hold_part(&self, batch: &Batch) -> HoldPart {
        match (self.holds.holder_of(batch.header()), batch.header().continued) {
            (Some(_), false) => HoldPart::Release,
            (None, _) if self.holds.is_held() && has_rows(batch) => HoldPart::Behind(self.sizes.held),
            _ => HoldPart::None,
        }
    }
}

pub(super) fn has_rows(batch: &Batch) -> bool {
    let mut found = batch.size() > SMALL_WRITE_BYTES;
    if !found {
        batch.for_each_change(|_, _| found = true);
    }
    found
}
