//! The difference that a revision makes to one view: a running tally of its new rows less its old ones.
//!
//! A view is the union of some relations, and its rows are counted. So the relations that it has both before and after cancel
//! out, and are not read again. Nothing here changes an answer, or can stop the evaluator, until the view takes the tally.

use cutwater_protocol::Cut;
use cutwater_rows::{ChangesBuilder, Partition, Tally, Value};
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
        for delta in self.stream.release_round(limit, ROUND_BYTES) {
            if size(&delta) > ROUND_BYTES {
                let mut tally = std::mem::take(&mut self.tally);
                self.counting = Some(Job::start(io, move || {
                    count_in_partitions(&mut tally, delta);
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

/// The same for a large delta. Most rows of two versions cancel out, and do so several times as fast in a tally that fits the
/// processor's cache. So the rows are first divided by their hashes, as in a partitioned hash join.
fn count_in_partitions(tally: &mut Tally, delta: Delta) {
    let count = size(&delta).div_ceil(ROUND_BYTES);
    let mut partitions = vec![ChangesBuilder::default(); count];
    for (label, changes) in delta.changes {
        changes.for_each(|sign, row| {
            let index = Partition::index_of(row.values().map(Value::partition_hash), count as u32);
            partitions[index as usize].push(if label == GAINED { sign } else { -sign }, row);
        });
    }
    for mut partition in partitions {
        let mut net = Tally::default();
        net.add_all(&partition.finish());
        tally.add_all(&net.to_changes());
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, ops::Range};

    use cutwater_rows::Sign;

    use super::*;

    #[test]
    fn counting_in_partitions_gives_the_same_tally() {
        let rows = |sign, numbers: Range<i64>| {
            let mut rows = ChangesBuilder::default();
            numbers.for_each(|number| rows.push_values(sign, ["a tenant".into(), number.into()]));
            rows.finish()
        };
        let changes = vec![
            (GAINED, rows(Sign::Insert, 0..40_000)),
            (GAINED, rows(Sign::Insert, 0..10)),
            (LOST, rows(Sign::Insert, 5..40_100)),
            (LOST, rows(Sign::Delete, 500..600)),
        ];
        let (delta, mut plain) = (Delta { cut: Cut(1), changes }, Tally::default());
        plain.add_all(&rows(Sign::Insert, 40_050..40_200));
        let mut partitioned = plain.clone();
        count(&mut plain, &delta);
        count_in_partitions(&mut partitioned, delta);
        let counts = |tally: &Tally| BTreeMap::from_iter(tally.iter().map(|(row, n)| (format!("{row:?}"), n)));
        assert_eq!(counts(&partitioned), counts(&plain));
    }
}
