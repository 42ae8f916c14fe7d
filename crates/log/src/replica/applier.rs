//! Turns committed entries into replies, and their effects into the deltas of cuts.
//!
//! This is all computation and no I/O, so a large task can take the applier with it to another thread.

use cutwater_protocol::{Cut, Epoch, Lineage, log::Reply};
use cutwater_rows::{Changes, STREAM_CHUNK_BYTES};
use cutwater_stream::Delta;

use super::boundaries::CutBoundary;
use crate::{
    machine::{Effects, Head, State, StateMachine},
    storage::EntryRange,
};

pub(super) struct Applier {
    pub(super) state: State,
    /// Those of the entries after `published_index`.
    pub(super) effects: Effects,
    /// The index up to which entries are in the stream, or will be in its first snapshot.
    pub(super) published_index: u64,
}

/// Some entries to apply, and what can then be published.
pub(super) struct Task {
    pub(super) range: EntryRange,
    /// The stream has no use for the effects of the entries up to this index.
    pub(super) resume_index: u64,
    pub(super) publication: Option<Publication>,
}

pub(super) struct Publication {
    pub(super) epoch: Epoch,
    pub(super) lineage: Lineage,
    /// If given, the stream begins with a snapshot at this cut, which ends at `resume_index`.
    pub(super) snapshot_cut: Option<Cut>,
    /// The cuts to append.
    pub(super) boundaries: Vec<CutBoundary>,
}

#[derive(Default)]
pub(super) struct Outcome {
    /// For each entry, the log's head after it, and the reply.
    pub(super) replies: Vec<(Head, Reply)>,
    /// The last of those heads at which a cut may end.
    pub(super) last_stable: Option<Head>,
    /// The cuts that the entries made, if this is the cut log.
    pub(super) new_cuts: Vec<(Epoch, CutBoundary)>,
    pub(super) snapshot: Option<(Epoch, Lineage, Delta)>,
    pub(super) deltas: Vec<Delta>,
}

impl Applier {
    pub(super) fn new(state: State) -> Self {
        Applier { published_index: state.head.end.index, effects: Effects::default(), state }
    }

    pub(super) fn execute(&mut self, task: Task) -> Outcome {
        let mut outcome = Outcome::default();
        for (end, data) in task.range.iter() {
            let reply = self.state.apply(end, data, &mut self.effects);
            outcome.replies.push((self.state.head, reply));
            if self.state.is_stable() {
                outcome.last_stable = Some(self.state.head);
            }
            if let Some((epoch, boundary)) = self.latest_cut()
                && boundary.head.end == end
            {
                outcome.new_cuts.push((epoch, boundary));
            }
        }
        self.published_index = self.published_index.max(task.resume_index.min(self.state.head.end.index));
        self.effects.drop_through(self.published_index);
        let Some(Publication { epoch, lineage, snapshot_cut, boundaries }) = task.publication else { return outcome };
        if let Some(cut) = snapshot_cut {
            let mut rows = Effects::default();
            self.state.list_rows(&mut rows);
            self.effects.undo_in(&mut rows);
            outcome.snapshot = Some((epoch, lineage, Delta { cut, changes: self.coded(rows.take_through(u64::MAX)) }));
        }
        for CutBoundary { cut, head } in boundaries {
            self.published_index = self.published_index.max(head.end.index);
            let changes = self.effects.take_through(head.end.index);
            outcome.deltas.push(Delta { cut, changes: self.coded(changes) });
        }
        outcome
    }

    /// A source's rows go to evaluators, which read columns. Those of the other logs are read one by one.
    fn coded(&self, mut changes: Vec<(usize, Changes)>) -> Vec<(usize, Changes)> {
        if let StateMachine::Source(_) = self.state.machine {
            changes.iter_mut().for_each(|(_, rows)| *rows = rows.coded(STREAM_CHUNK_BYTES));
        }
        changes
    }

    /// If this is the cut log, its latest cut.
    pub(super) fn latest_cut(&self) -> Option<(Epoch, CutBoundary)> {
        let StateMachine::Cuts(cuts) = &self.state.machine else { return None };
        Some((cuts.epoch?, CutBoundary { cut: cuts.cut, head: Head { end: cuts.entry, ..Head::default() } }))
    }
}
