//! Takes an evaluator through cuts whose results the stream has already, many as one transaction. Of those results it keeps only a digest.

use std::io;

use cutwater_engine::{DeltaRules, Evaluator, Part};
use cutwater_plan::RelationId;
use cutwater_rows::Digest;
use cutwater_runtime::{Disk, mib};
use cutwater_stream::{Arrival, Lists, Payload, SpillingTally};

/// Rows are decompressed and counted about so many bytes at a time.
const COUNTED_BYTES: usize = mib(64);

/// The rows of some cuts, and perhaps some of the next.
#[derive(Default)]
pub(super) struct Backlog {
    pub(super) lists: Lists,
    /// How many of those are of whole cuts.
    whole: usize,
    bytes: u64,
}

impl Backlog {
    pub(super) fn add(&mut self, arrival: Arrival) {
        match arrival {
            Arrival::Rows(input, rows) => self.push(input, rows),
            Arrival::Withdrawn => {
                self.bytes -= self.lists.drain(self.whole..).map(|(_, rows)| rows.size() as u64).sum::<u64>()
            }
            Arrival::Cut(delta) => {
                delta.changes.into_iter().for_each(|(input, rows)| self.push(input, rows));
                self.whole = self.lists.len();
            }
        }
    }

    pub(super) fn push(&mut self, input: usize, rows: Payload) {
        self.bytes += rows.size() as u64;
        self.lists.push((input, rows));
    }

    /// The size of its rows, when they are not compressed.
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }
}

/// An evaluator between transactions, and the digest of all its outputs.
pub(super) struct Replay {
    pub(super) evaluator: Box<DeltaRules>,
    pub(super) digest: Digest,
}

impl Replay {
    pub(super) fn new(evaluator: Box<DeltaRules>, digest: Digest) -> Replay {
        Replay { evaluator, digest }
    }

    /// Evaluates the rows of a load, a part at a time, and commits that.
    pub(super) fn load(mut self, mut rows: SpillingTally, disk: &dyn Disk) -> io::Result<Replay> {
        while let Some(lists) = rows.take_part(disk)? {
            self.push(lists);
            self.count();
        }
        self.commit()
    }

    /// Evaluates some rows as one transaction, and commits that.
    pub(super) fn apply(mut self, mut rows: Backlog) -> io::Result<Replay> {
        rows.lists.sort_by_key(|&(input, _)| input);
        self.push(rows.lists);
        self.commit()
    }

    fn push(&mut self, lists: Lists) {
        let mut queued = 0;
        for (input, rows) in lists {
            if queued >= COUNTED_BYTES {
                self.count();
                queued = 0;
            }
            queued += rows.size();
            self.evaluator.push(Part::Rows(RelationId(input), rows.into_changes()));
        }
    }

    fn count(&mut self) {
        assert_eq!(self.evaluator.pull(), None, "a result without a cut");
    }

    fn commit(mut self) -> io::Result<Replay> {
        self.evaluator.push(Part::End);
        while let Some(part) = self.evaluator.pull() {
            if let Part::Rows(output, rows) = part {
                self.digest = self.digest + Digest::of(output.0, &rows);
            }
        }
        self.evaluator.exhausted().map_or(Ok(self), |exhausted| Err(io::Error::other(exhausted)))
    }
}

pub(super) fn doubt<T>(reason: &str) -> io::Result<T> {
    Err(io::Error::other(reason))
}
