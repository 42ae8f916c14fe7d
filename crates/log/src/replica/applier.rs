//! Turns committed entries into replies, and their effects into the deltas of cuts.
//!
//! A task that is large, or may wait for the files of a source's rows, takes the applier with it to another thread.

use std::{collections::VecDeque, io};

use cutwater_protocol::{Cut, Epoch, Stop, log::Reply};
use cutwater_rows::{Changes, STREAM_CHUNK_BYTES};
use cutwater_stream::{Delta, Draft, FirstSnapshot, Payload};

use super::{
    boundaries::CutBoundary,
    comparison::Fingerprint,
    row_reads::{ReadPage, RowRead},
};
use crate::{
    heap::Heap,
    machine::{Effects, Head, Pieces, State, StateMachine, Taken},
    storage::{CompressedRange, EntryRange, Image, LogFiles},
};

/// A task on another thread compresses each list of a source's rows that has this size.
const COMPRESSED_BYTES: usize = if cutwater_runtime::IS_CRAMPED { 1 } else { cutwater_runtime::kib(2) };
/// A task ends early once its effects come to this size, as small changes by key may delete long rows.
const TASK_EFFECTS_BYTES: usize = cutwater_runtime::mib(16);

pub(super) struct Applier {
    pub(super) state: State,
    /// Those of what comes after `published`.
    pub(super) effects: Effects,
    /// The head up to which the log is in the stream, or will be in its first snapshot.
    pub(super) published: Head,
    /// The cut that ends there, while the stream has only some of it. Each task adds one piece.
    pub(super) unfinished: Option<(Cut, Pieces)>,
}

/// Some entries to apply, and what can then be published.
pub(super) struct Task {
    pub(super) range: EntryRange,
    /// The stream has no use for the effects up to this head.
    pub(super) resume: Head,
    pub(super) publication: Option<Publication>,
    /// Whether to freeze the first state that is stable.
    pub(super) freezes: bool,
    /// These are made before the entries are applied.
    pub(super) reads: Vec<RowRead>,
}

pub(super) struct Publication {
    /// If given, the stream begins with this snapshot, whose cut ends at `resume`.
    pub(super) snapshot: Option<Draft>,
    /// The cuts to append.
    pub(super) boundaries: Vec<CutBoundary>,
}

#[derive(Default)]
pub(super) struct Outcome {
    /// For each entry, the log's head after it, its weight, and the reply.
    pub(super) replies: Vec<(Head, usize, Reply)>,
    /// The last of those heads at which a cut may end.
    pub(super) last_stable: Option<Head>,
    /// Of a source's rows, after some of the entries and the last.
    pub(super) fingerprints: VecDeque<Fingerprint>,
    /// Where cuts must end.
    pub(super) stops: Vec<Stop>,
    /// The cuts that the entries made, if this is the cut log.
    pub(super) new_cuts: Vec<(Epoch, CutBoundary)>,
    pub(super) snapshot: Option<FirstSnapshot>,
    pub(super) deltas: Vec<Delta<Payload>>,
    /// Some of the cut after those.
    pub(super) piece: Option<Delta<Payload>>,
    /// The next blocks of the archive.
    pub(super) blocks: Vec<CompressedRange>,
    /// If a state was to be frozen and one was stable: that, unless there was no room.
    pub(super) frozen: Option<Option<Image>>,
    pub(super) pages: Vec<ReadPage>,
}

impl Applier {
    pub(super) fn new(state: State, files: LogFiles) -> Self {
        Applier { published: state.head, effects: Effects::new(files, &state), unfinished: None, state }
    }

    /// Executes a task, and does what may wait for the disk. It compresses its deltas and some blocks, which all logs would
    /// otherwise do on one thread.
    pub(super) fn execute_and_tidy(&mut self, task: Task, blocks: &[EntryRange]) -> io::Result<Outcome> {
        let bytes = task.range.weight();
        self.state.prefetch(&task.range);
        let mut outcome = self.execute(task)?;
        if let StateMachine::Source(_) = self.state.machine {
            outcome.deltas.iter_mut().chain(&mut outcome.piece).for_each(compress);
        }
        outcome.blocks = blocks.iter().map(CompressedRange::new).collect();
        self.state.heap_mut().map_or(Ok(()), |heap| heap.tidy(bytes))?;
        self.effects.spill_if_large();
        Ok(outcome)
    }

    pub(super) fn execute(&mut self, mut task: Task) -> io::Result<Outcome> {
        let pages = task.reads.drain(..).map(|read| read.execute(&mut self.state)).collect::<io::Result<_>>()?;
        let mut outcome = Outcome { pages, ..Outcome::default() };
        let mut freeze = |state: &mut State| {
            if task.freezes && outcome.frozen.is_none() && state.is_stable() {
                outcome.frozen = Some(state.freeze()?);
            }
            io::Result::Ok(())
        };
        freeze(&mut self.state)?;
        let most = self.effects.weight() + TASK_EFFECTS_BYTES;
        for ((end, data), entry) in task.range.iter().zip(&task.range.entries) {
            if self.effects.weight() >= most {
                task.publication.take_if(|it| it.snapshot.is_some() && task.resume.end.index >= end.index);
                task.publication.iter_mut().for_each(|it| it.boundaries.retain(|cut| cut.head.end.index < end.index));
                break;
            }
            let reply = self.state.apply(end, data, &mut self.effects)?;
            outcome.replies.push((self.state.head, entry.weight(), reply));
            Fingerprint::of(&self.state).into_iter().for_each(|it| it.push_to(&mut outcome.fingerprints));
            freeze(&mut self.state)?;
            if self.state.is_stable() {
                outcome.last_stable = Some(self.state.head);
                self.effects.mark_stable(self.state.head.ordinal());
            }
            if let Some((epoch, boundary)) = self.latest_cut()
                && boundary.head.end == end
            {
                outcome.new_cuts.push((epoch, boundary));
            }
        }
        self.state.heap_mut().into_iter().for_each(Heap::forget_reads);
        outcome.stops = std::mem::take(&mut self.effects.stops);
        self.published = self.published.max(task.resume.min(self.state.head));
        self.effects.drop_through(self.published.ordinal());
        if let Some(publication) = task.publication {
            self.publish(publication, &mut outcome)?;
        }
        if let Some((cut, mut pieces)) = self.unfinished.take() {
            let (changes, is_last) = pieces.take_next()?;
            if is_last {
                outcome.deltas.push(self.delta(cut, changes));
            } else {
                (outcome.piece, self.unfinished) = (Some(self.delta(cut, changes)), Some((cut, pieces)));
            }
        }
        Ok(outcome)
    }

    /// It stops at a cut that comes in pieces.
    fn publish(&mut self, Publication { snapshot, boundaries }: Publication, outcome: &mut Outcome) -> io::Result<()> {
        if let Some(draft) = snapshot {
            let rows = self.state.rows_before(&self.effects)?;
            outcome.snapshot = Some(draft.write(rows.map(|rows| Ok(self.coded(rows?))))?);
        }
        for CutBoundary { cut, head } in boundaries {
            self.published = self.published.max(head);
            match self.effects.take_through(head.ordinal()) {
                Taken::Whole(changes) => outcome.deltas.push(self.delta(cut, changes)),
                Taken::InPieces(pieces) => {
                    self.unfinished = Some((cut, pieces));
                    break;
                }
            }
        }
        Ok(())
    }

    fn delta(&self, cut: Cut, changes: Vec<(usize, Changes)>) -> Delta<Payload> {
        let coded = changes.into_iter().map(|rows| self.coded(rows));
        Delta { cut, changes: coded.map(|(relation, rows)| (relation, rows.into())).collect() }
    }

    /// A source's rows go to evaluators, which read columns. Those of the other logs are read one by one.
    fn coded(&self, (relation, rows): (usize, Changes)) -> (usize, Changes) {
        (relation, if let StateMachine::Source(_) = self.state.machine { rows.coded(STREAM_CHUNK_BYTES) } else { rows })
    }

    /// If this is the cut log, its latest cut.
    pub(super) fn latest_cut(&self) -> Option<(Epoch, CutBoundary)> {
        let StateMachine::Cuts(cuts) = &self.state.machine else { return None };
        Some((cuts.epoch?, CutBoundary { cut: cuts.cut, head: Head { end: cuts.entry, ..Head::default() } }))
    }
}

fn compress(delta: &mut Delta<Payload>) {
    for (relation, rows) in std::mem::take(&mut delta.changes) {
        let parts =
            if rows.size() < COMPRESSED_BYTES { vec![rows] } else { Payload::compress(&[rows.into_changes()], None) };
        delta.changes.extend(parts.into_iter().map(|part| (relation, part)));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cutwater_protocol::log::batch::{BatchBuilder, Header};
    use cutwater_rows::{Row, Sign, Value};
    use cutwater_runtime::simulated::SimulatedDisk;
    use cutwater_topology::{Publisher, SourceId};

    use super::*;
    use crate::storage::Entry;

    #[test]
    fn a_task_applies_only_some_of_many_small_writes_that_delete_long_rows_by_their_keys() {
        let entries = |sign, text: Value| {
            Vec::from_iter((0..50).map(|key: i64| {
                let list = [(0, Changes::from_iter([(sign, Row::from_bytes(&Row::encode([key.into(), text])))]))];
                let (mut batch, (deletes, inserts)) =
                    (BatchBuilder::default(), list.split_at((sign == Sign::Delete).into()));
                batch.declare_key(0, &[0]);
                batch.push_transaction(deletes, inserts);
                Entry { term: 1, data: batch.finish(Header::default()).into_parts().1 }
            }))
        };
        let mut state = State::new(Publisher::Source(SourceId(0)));
        let inserts = entries(Sign::Insert, Value::Symbol(&vec![b'a'; 1 << 20]));
        state.replay(&EntryRange { after: state.head.end, entries: inserts }, |_, _| {}).unwrap();
        let deletes = EntryRange { after: state.head.end, entries: entries(Sign::Delete, Value::NULL) };
        let mut applier = Applier::new(state, LogFiles::new(Arc::new(SimulatedDisk::new(0)), "log".to_owned()));
        let (first, mut deltas) = (applier.state.head, Vec::new());
        let cut_after = |count: u64| {
            let mut head = first;
            (head.end.index, head.position.0) = (head.end.index + count, head.position.0 + count);
            CutBoundary { cut: Cut(count), head }
        };
        while applier.state.rows() > 0 {
            let boundaries = (deltas.len() as u64 + 1..=10).map(|cut| cut_after(5 * cut)).collect();
            let (range, before) =
                (deletes.clone().between(applier.state.head.end.index, u64::MAX), applier.state.rows());
            let publication = Some(Publication { snapshot: None, boundaries });
            let (resume, reads) = (applier.published, Vec::new());
            let outcome = applier.execute(Task { range, resume, publication, freezes: false, reads });
            deltas.extend(outcome.unwrap().deltas);
            assert!((1..=16).contains(&(before - applier.state.rows())));
        }
        let growth = |delta: Delta<Payload>| delta.changes.into_iter().map(|(_, it)| it.into_changes().growth()).sum();
        assert_eq!(Vec::<i64>::from_iter(deltas.into_iter().map(growth)), [-5; 10]);
    }
}
