//! The difference that a revision makes to one view: a running tally of its new rows less its old ones.
//!
//! A view is the union of some relations, and its rows are counted. So the relations that it has both before and after cancel
//! out, and are not read again. Nothing here changes an answer, or can stop the evaluator, until the view takes the tally.

use cutwater_protocol::Cut;
use cutwater_rows::Tally;
use cutwater_runtime::{Io, Job};
use cutwater_stream::{Delta, Inlet};
use cutwater_topology::{Output, RevisionId};

use super::input::{InputStream, ROUND_BYTES, size};

/// The labels of the relations that the view gains, and of those that it loses.
pub(super) const GAINED: usize = 0;
pub(super) const LOST: usize = 1;

pub(super) struct Difference {
    pub(super) revision: RevisionId,
    /// The view's relations in that revision.
    pub(super) from: Vec<Output>,
    /// The revision's first cut, once the registry has shown it.
    pub(super) at: Option<Cut>,
    pub(super) stream: InputStream,
    tally: Tally,
    /// Has the tally while it counts a large delta.
    counting: Option<Job<Tally>>,
    /// The view's own cut when the snapshot had been counted.
    target: Option<Cut>,
}

impl Difference {
    pub(super) fn new(revision: RevisionId, from: Vec<Output>, at: Option<Cut>, inlet: Inlet) -> Self {
        let stream = InputStream::new(inlet.summed());
        Difference { revision, from, at, stream, tally: Tally::default(), counting: None, target: None }
    }

    pub(super) fn has_more(&self, limit: Cut) -> bool {
        self.counting.is_none() && self.stream.has_more(limit)
    }

    /// Counts one round's worth of the cuts up to `limit`, while the view itself has come to `view_cut`.
    pub(super) fn advance(&mut self, io: &mut dyn Io, limit: Cut, view_cut: Option<Cut>) {
        if let Some(job) = &mut self.counting {
            let Some(tally) = job.finished() else { return };
            (self.tally, self.counting) = (tally, None);
        }
        self.target = self.target.or(self.stream.cut().and(view_cut));
        for delta in self.stream.release_round(limit) {
            if size(&delta) > ROUND_BYTES {
                let mut tally = std::mem::take(&mut self.tally);
                self.counting = Some(Job::start(io, move || {
                    count(&mut tally, &delta);
                    tally
                }));
            } else {
                count(&mut self.tally, &delta);
            }
        }
    }

    /// The cut that the tally is of.
    pub(super) fn cut(&self) -> Option<Cut> {
        self.stream.cut().filter(|_| self.counting.is_none())
    }

    /// Whether the view could switch without a wait.
    pub(super) fn has_caught_up(&self) -> bool {
        self.target.is_some() && self.cut() >= self.target
    }

    pub(super) fn into_tally(self, io: &mut dyn Io) -> Tally {
        self.stream.inlet.close(io);
        self.tally
    }
}

fn count(tally: &mut Tally, delta: &Delta) {
    for (label, changes) in &delta.changes {
        if *label == GAINED { tally.add_all(changes) } else { tally.subtract_all(changes) }
    }
}
