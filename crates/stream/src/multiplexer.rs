//! The multiplexer: merges a fan-in's input streams into one serial order of cuts.
//!
//! Two arms of a diamond deliver the same cut at different times. Releasing one without the other would show a state
//! that the sources were never in, so a cut waits here until every input has reached it. This is barrier alignment as
//! in Flink (Carbone et al., "Lightweight Asynchronous Snapshots for Distributed Dataflows", 2015), with a barrier
//! after every cut.
//!
//! The inputs' snapshots may be of different cuts. The first release is a snapshot of them all at the latest of those,
//! with the deltas up to there folded in. After it, cuts are released once each, in order. More of an input is wanted
//! only while less than `WINDOW_BYTES` of it is held, or while the next cut waits for it.
//!
//! A reader may take the rows of a large cut *early*, while the rest is still coming. If an input then has to send that
//! cut anew, all rows that left early are *withdrawn*, and every input that they came from sends the cut anew as well.
//!
//! Such a reader takes its first release early too, and adds it up itself. So for it little of an input is ever held here.

use std::collections::{BTreeMap, VecDeque};

use cutwater_protocol::Cut;
use cutwater_rows::Tally;

use crate::{
    Delta, Payload,
    frame::{CHUNK_BYTES, Chunk, GAP},
};

const WINDOW_BYTES: usize = cutwater_runtime::kib(256);
/// A reader that takes rows early is not sent more of the next cut while it has left this much of it.
const EARLY_WINDOW_BYTES: usize = 16 * WINDOW_BYTES;
const SAMPLED_CHUNKS: usize = 16;

pub(crate) struct Multiplexer {
    buffers: Vec<InputBuffer>,
    state: State,
    /// Whether the reader adds up the rows of the snapshot itself, so that they need not be folded here.
    pub(crate) is_summed: bool,
    /// Whether the reader takes rows early, those of the first release too.
    pub(crate) is_taken_early: bool,
}

enum State {
    /// The first release will be at `start` or later.
    Loading { start: Cut },
    /// All up to `upper` has been released.
    Flowing { upper: Cut },
}

/// What has come of one input, and has not been released.
#[derive(Default)]
struct InputBuffer {
    /// The last cut that has come whole; `None` until the snapshot has.
    upper: Option<Cut>,
    /// The cut of its snapshot, once that has begun.
    since: Option<Cut>,
    chunks: VecDeque<Chunk>,
    bytes: usize,
    /// The last cut of which rows have been released early, since the last release.
    early: Option<Cut>,
    /// While loading, the net effect of the changes between the snapshot and the start, by relation.
    folded: BTreeMap<usize, Tally>,
    /// And those that need no folding: the snapshot, or large cuts that the reader will add up.
    unfolded: Vec<Chunk>,
}

impl InputBuffer {
    fn take_through(&mut self, cut: Cut) -> Option<Chunk> {
        let chunk = self.chunks.pop_front_if(|chunk| chunk.cut <= cut)?;
        self.bytes -= chunk.weight();
        Some(chunk)
    }

    /// The next rows up to a cut, if it holds many. The marks of gaps stay for the first release.
    fn take_early_through(&mut self, cut: Cut) -> Option<Chunk> {
        while self.bytes >= CHUNK_BYTES {
            let chunk = self.take_through(cut)?;
            self.early = Some(chunk.cut);
            if chunk.relation != GAP {
                return Some(chunk);
            }
            self.unfolded.push(chunk);
        }
        None
    }

    /// Folding millions of rows would hold up all else that the reader's thread does, so it is avoided where it can be.
    fn fold_through(&mut self, cut: Cut, is_summed: bool) {
        let is_large = self.bytes > 2 * WINDOW_BYTES;
        while let Some(chunk) = self.take_through(cut) {
            if Some(chunk.cut) == self.since || is_summed && is_large {
                self.unfolded.push(chunk);
            } else {
                self.fold(chunk);
            }
        }
    }

    fn fold(&mut self, chunk: Chunk) {
        self.folded.entry(chunk.relation).or_default().add_all(&chunk.changes.into_changes());
    }

    /// Takes the rows that have been deleted since out of the snapshot, and those deletes out of the net effect.
    fn cancel_deletes(&mut self) {
        for (&relation, net) in self.folded.iter_mut().filter(|(_, net)| net.iter().any(|(_, count)| count < 0)) {
            for Chunk { changes, .. } in self.unfolded.iter_mut().filter(|chunk| chunk.relation == relation) {
                *changes = net.cancel(&changes.clone().into_changes()).into();
            }
        }
        self.unfolded.retain(|chunk| chunk.changes.size() > 0);
    }
}

impl Multiplexer {
    /// A multiplexer whose snapshot is as early as the inputs allow.
    pub(crate) fn new(inputs: usize) -> Self {
        Multiplexer {
            buffers: (0..inputs).map(|_| InputBuffer::default()).collect(),
            state: State::Loading { start: Cut(0) },
            is_summed: false,
            is_taken_early: false,
        }
    }

    /// A multiplexer without a snapshot, for a reader that has all up to the cut `upper`.
    pub(crate) fn after(inputs: usize, upper: Cut) -> Self {
        let buffer = |_| InputBuffer { upper: Some(upper), ..InputBuffer::default() };
        Multiplexer { buffers: (0..inputs).map(buffer).collect(), state: State::Flowing { upper }, ..Self::new(0) }
    }

    /// Before any input has begun: has it release nothing before the cut `start`.
    pub(crate) fn resume_at(&mut self, start: Cut) {
        self.state = State::Loading { start };
    }

    /// The last cut that has come whole from an input.
    pub(crate) fn upper(&self, input: usize) -> Option<Cut> {
        self.buffers[input].upper
    }

    /// The size of all the rows that have come and have not been released, when they are not compressed.
    pub(crate) fn held_bytes(&self) -> usize {
        let chunks = self.buffers.iter().flat_map(|buffer| buffer.chunks.iter().chain(&buffer.unfolded));
        let folded = self.buffers.iter().flat_map(|buffer| buffer.folded.values());
        chunks.map(|chunk| chunk.changes.size()).chain(folded.map(Tally::size)).sum()
    }

    /// About how many those are. A compressed chunk does not tell, so it goes by a few.
    pub(crate) fn held_rows(&self) -> usize {
        let chunks = Vec::from_iter(self.buffers.iter().flat_map(|it| it.chunks.iter().chain(&it.unfolded)));
        let rows_in = |like: &[&Chunk]| {
            let sample = like.iter().map(|it| &it.changes).max_by_key(|it| it.size()).expect("a chunk");
            let bytes = like.iter().map(|it| it.changes.size()).sum::<usize>();
            bytes * sample.clone().into_changes().len() / sample.size().max(1)
        };
        let folded = self.buffers.iter().flat_map(|buffer| buffer.folded.values());
        chunks.chunks(chunks.len() / SAMPLED_CHUNKS + 1).map(rows_in).chain(folded.map(Tally::len)).sum()
    }

    /// The last cut that has been released.
    pub(crate) fn released(&self) -> Option<Cut> {
        if let State::Flowing { upper } = self.state { Some(upper) } else { None }
    }

    /// An input starts with its snapshot at `since`.
    pub(crate) fn begin(&mut self, input: usize, since: Cut) {
        let State::Loading { start } = &mut self.state else { panic!("a snapshot after the first release") };
        *start = since.max(*start);
        self.buffers[input] = InputBuffer { since: Some(since), ..InputBuffer::default() };
    }

    /// Some changes have come that take an input's snapshot back to its cut.
    pub(crate) fn undo(&mut self, input: usize, chunk: Chunk) {
        if self.is_taken_early { self.receive(input, chunk) } else { self.buffers[input].fold(chunk) }
    }

    /// While it loads, the cut that the first release will have, unless an input begins later.
    pub(crate) fn wanted(&self) -> Option<Cut> {
        if let State::Loading { start } = self.state { Some(start) } else { None }
    }

    /// The same, once every input has begun.
    pub(crate) fn start(&self) -> Option<Cut> {
        self.wanted().filter(|_| self.buffers.iter().all(|buffer| buffer.since.is_some()))
    }

    /// Some rows of an input have come, and so every earlier cut is whole.
    pub(crate) fn receive(&mut self, input: usize, chunk: Chunk) {
        let buffer = &mut self.buffers[input];
        assert!(buffer.upper < Some(chunk.cut), "rows of cut {} after it was whole", chunk.cut);
        if Some(chunk.cut) > buffer.since {
            buffer.upper = Some(chunk.cut.previous());
        }
        buffer.bytes += chunk.weight();
        buffer.chunks.push_back(chunk);
    }

    /// An input has sent all of its rows up to a cut.
    pub(crate) fn advance(&mut self, input: usize, upper: Cut) {
        let buffer = &mut self.buffers[input];
        assert!(buffer.upper <= Some(upper), "progress went back to cut {upper}");
        buffer.upper = Some(upper);
    }

    /// Forgets what has come of an input's unfinished cut, as another copy will send that cut from its start.
    pub(crate) fn rewind(&mut self, input: usize) {
        let buffer = &mut self.buffers[input];
        while let Some(chunk) = buffer.chunks.pop_back_if(|chunk| Some(chunk.cut) > buffer.upper) {
            buffer.bytes -= chunk.weight();
        }
    }

    /// A chunk of the next cut, which its release will then lack. It comes only from an input that holds much of that
    /// cut.
    pub(crate) fn release_early(&mut self) -> Option<Chunk> {
        let upper = match self.state {
            State::Flowing { upper } => upper,
            State::Loading { start } => return self.buffers.iter_mut().find_map(|it| it.take_early_through(start)),
        };
        // One chunk stays, so that the cut is not taken for one without rows.
        let can_release = |buffer: &InputBuffer| {
            buffer.bytes >= CHUNK_BYTES && buffer.chunks.get(1).is_some_and(|it| it.cut == upper.next())
        };
        let buffer = self.buffers.iter_mut().find(|buffer| can_release(buffer))?;
        buffer.early = Some(upper.next());
        buffer.take_through(upper.next())
    }

    /// Call it before [`Multiplexer::rewind`]. If rows of that input's unfinished cut have been released early, forgets
    /// all that is held of every input that has released any, and returns those inputs. Before the first release, they begin anew.
    pub(crate) fn withdraw(&mut self, input: usize) -> Vec<usize> {
        if self.buffers[input].early <= self.buffers[input].upper {
            return Vec::new();
        }
        let withdrawn: Vec<_> = (0..self.buffers.len()).filter(|&input| self.buffers[input].early.is_some()).collect();
        let upper = self.released();
        for &other in &withdrawn {
            let InputBuffer { since, .. } = self.buffers[other];
            self.buffers[other] = InputBuffer { upper, since, ..InputBuffer::default() };
        }
        withdrawn
    }

    /// Whether the next cut waits for an input.
    pub(crate) fn waits_for(&self, input: usize) -> bool {
        matches!(self.state, State::Flowing { upper } if self.buffers[input].upper == Some(upper))
    }

    /// Whether more of an input should be asked for.
    pub(crate) fn wants(&self, input: usize) -> bool {
        let buffer = &self.buffers[input];
        let holds_no_whole_cut = buffer.chunks.front().is_none_or(|chunk| Some(chunk.cut) > buffer.upper);
        let is_last = || buffer.upper.is_none() || buffer.upper == self.reached();
        let waits_for_reader = self.is_taken_early && buffer.bytes >= EARLY_WINDOW_BYTES && buffer.chunks.len() > 1;
        buffer.bytes < WINDOW_BYTES || (holds_no_whole_cut && is_last() && !waits_for_reader)
    }

    /// The next cut that has rows, or else the last cut that every input has reached, without rows.
    /// After the snapshot, it is as if no input had come beyond `limit`.
    pub(crate) fn release(&mut self, limit: Cut) -> Option<Delta<Payload>> {
        let delta = match self.state {
            State::Loading { start } => self.load(start)?,
            State::Flowing { upper } => {
                let reached = self.reached().map(|reached| reached.min(limit)).filter(|&reached| reached > upper)?;
                let cut =
                    self.buffers.iter().filter_map(|buffer| Some(buffer.chunks.front()?.cut)).fold(reached, Cut::min);
                let mut changes = Vec::new();
                for buffer in &mut self.buffers {
                    while let Some(chunk) = buffer.take_through(cut) {
                        changes.push((chunk.relation, chunk.changes));
                    }
                }
                Delta { cut, changes }
            }
        };
        self.state = State::Flowing { upper: delta.cut };
        self.buffers.iter_mut().for_each(|buffer| buffer.early = None);
        Some(delta)
    }

    /// Folds in what has come up to `start`, and gives the snapshot there once every input has reached it.
    fn load(&mut self, start: Cut) -> Option<Delta<Payload>> {
        for buffer in &mut self.buffers {
            // Only whole cuts are folded, as an unfinished one may yet be rewound.
            if let Some(upper) = buffer.upper.filter(|_| !self.is_taken_early) {
                buffer.fold_through(upper.min(start), self.is_summed);
            }
        }
        if self.reached() < Some(start) {
            return None;
        }
        let mut changes = Vec::new();
        for buffer in &mut self.buffers {
            if !self.is_summed {
                buffer.cancel_deletes();
            }
            let unfolded = std::mem::take(&mut buffer.unfolded).into_iter();
            let rest = std::iter::from_fn(|| buffer.take_through(start));
            changes.extend(unfolded.chain(rest).map(|it| (it.relation, it.changes)));
            let folded = std::mem::take(&mut buffer.folded).into_iter().filter(|(_, rows)| !rows.is_empty());
            changes.extend(folded.map(|(relation, rows)| (relation, rows.to_changes().into())));
        }
        Some(Delta { cut: start, changes })
    }

    /// The last cut that every input has reached.
    pub(crate) fn reached(&self) -> Option<Cut> {
        self.buffers.iter().map(|buffer| buffer.upper).min().flatten()
    }
}

#[cfg(test)]
mod tests;
