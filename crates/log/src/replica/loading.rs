//! How a source's replica reads its state back, on another thread: from the latest checkpoint that its stream can go on from.
//!
//! A stream needs the effects of every entry after its last cut, and one that begins afresh those from the floor on. So a replica
//! whose stream has been lost or has fallen behind goes back to an earlier checkpoint, or to its snapshot, and replays.

use std::io;

use cutwater_runtime::{Io, Job};
use cutwater_stream::Outlet;

use super::{ApplierSlot, Replica};
use crate::{
    heap::Heap,
    machine::State,
    storage::{Checkpoint, Loaded, is_damage},
};

impl Replica {
    /// Starts to read the latest state up to an ordinal; or without one, the latest that its stream is known to have passed.
    pub(super) fn begin_loading(&mut self, io: &mut dyn Io, outlet: &Outlet, through: Option<u64>) -> io::Result<()> {
        let (store, published) = (self.group.store(), self.published(outlet));
        let fits =
            |it: &&Checkpoint| through.map_or(Some(it.published) <= published, |ordinal| it.head.ordinal() <= ordinal);
        let checkpoint = store.checkpoints().iter().rfind(fits);
        let heap = Heap::new(store.files.clone(), io.random());
        match checkpoint.map(Checkpoint::open).transpose()?.or_else(|| store.snapshot().cloned()) {
            Some(snapshot) => {
                let ordinal = checkpoint.map(|checkpoint| checkpoint.head.ordinal());
                self.applier = ApplierSlot::Loading(Job::start(io, move || snapshot.load(heap)), ordinal);
            }
            None => self.start_from(State::new(self.log).with_heap(heap)),
        }
        Ok(())
    }

    /// Takes what was read from the snapshot, or from the `checkpoint` at an ordinal.
    pub(super) fn finish_loading(
        &mut self,
        io: &mut dyn Io,
        read: io::Result<Loaded>,
        checkpoint: Option<u64>,
    ) -> io::Result<()> {
        if let Ok(Loaded { suspects, .. }) = &read
            && !suspects.is_empty()
        {
            self.read_doubts()?;
            self.housekeeping.has_repaired = true;
            // The later checkpoints may have gone on from these rows as they were before their repair.
            self.group.store_mut().remove_checkpoints(|it| Some(it.head.ordinal()) > checkpoint)?;
        }
        let Some(ordinal) = checkpoint else { return read.map(|loaded| self.start_from(loaded.state)) };
        match read {
            Ok(Loaded { state, anchors, .. }) if self.group.commit_if_present(state.head.end) => {
                let positions = self.positions.with_anchors(&*io.disk(), anchors, state.head);
                self.start_from(state);
                self.positions = positions;
            }
            Err(error) if !is_damage(&error) => return Err(error),
            _ => {
                self.group.store_mut().remove_checkpoints(|checkpoint| checkpoint.head.ordinal() == ordinal)?;
                self.applier = ApplierSlot::Unloaded(Some(ordinal));
            }
        }
        Ok(())
    }

    /// Gives up its state if the stream cannot go on from that, and can from an earlier one. The snapshot must not be moving.
    pub(super) fn rewind_for_stream(&mut self, io: &mut dyn Io, outlet: &Outlet) -> io::Result<()> {
        let (ApplierSlot::Local(applier), Some(boundaries)) = (&self.applier, &self.boundaries) else { return Ok(()) };
        let resume_point = |head| boundaries.resume_point(self.published(outlet), head);
        if resume_point(applier.published)?.is_some() {
            return Ok(());
        }
        let Some(earlier) = resume_point(self.positions.base)? else { return Ok(()) };
        tracing::info!("{:?}: replays its entries, as its stream goes on from cut {}", self.log, earlier.boundary.cut);
        let old = std::mem::replace(&mut self.applier, ApplierSlot::Unloaded(Some(earlier.boundary.head.ordinal())));
        io.spawn(Box::new(move || drop(old)));
        Ok(())
    }
}
