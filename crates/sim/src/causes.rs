//! The checkers of `alone`. That every cut's diff is shown, and is exact, is promise 2.

use std::collections::BTreeSet;

use cutwater_protocol::{Cause, log::pages::Inclusion};
use cutwater_topology::SourceId;

use crate::{oracle::Oracle, promises::Record};

/// In a run with causes, this source is `alone` as a whole.
pub(crate) const ALONE_SOURCE: SourceId = SourceId(0);

impl Record<'_> {
    /// A transaction that is `alone` is the cause of its cut. In a cut with a cause, nothing else is new.
    pub(crate) fn what_is_alone_has_its_own_cut(&self, oracle: &Oracle) {
        let sources = || (0..self.logs.len()).map(SourceId);
        let owed = Vec::from_iter(sources().map(|source| self.owed_a_cut(source, oracle)));
        for (cut, after) in &self.cuts {
            let Some(before) = self.cuts.get(&cut.previous()) else { continue };
            let positions = |source| before.position(source).0 as usize + 1..=after.position(source).0 as usize;
            let new = Vec::from_iter(sources().flat_map(|source| positions(source).map(move |at| (source, at))));
            let Some(cause) = &after.cause else {
                let missed = new.iter().find(|(source, position)| owed[source.0].contains(position));
                assert_eq!(missed, None, "cut {cut} takes in a transaction that is alone, and has no cause");
                continue;
            };
            let &[(source, position)] = &new[..] else { panic!("cut {cut} has a cause, and takes in {new:?}") };
            let note = &self.logs[source.0][position - 1].transaction.note;
            assert_eq!(**cause, Cause { source, meta: note.meta.clone() }, "cut {cut} names another cause");
            assert!(note.alone || self.is_alone(source), "cut {cut} has a cause that was not alone");
            let [was, is] = [before, after].map(|vector| (vector.registry(), vector.time / 1000));
            assert_eq!(was, is, "cut {cut} has a cause, and another query, revision or second");
        }
    }

    /// A transaction that is read back with a cut is in that one, and not in the one before.
    pub(crate) fn the_log_names_the_right_cuts(&self) {
        for &(source, inclusion @ Inclusion { after, through, cut, time }) in &self.history.inclusions {
            let is_right = self.cuts.get(&cut).is_none_or(|it| (it.position(source), it.time) == (through, time))
                && self.cuts.get(&cut.previous()).is_none_or(|it| it.position(source) == after);
            assert!(is_right, "{source:?} is read back with the wrong {inclusion:?}");
        }
    }

    fn is_alone(&self, source: SourceId) -> bool {
        self.spec.has_causes && source == ALONE_SOURCE
    }

    /// The positions of the transactions that are `alone`, and have not waited behind a hold.
    fn owed_a_cut(&self, source: SourceId, oracle: &Oracle) -> BTreeSet<usize> {
        let (mut owed, mut holders, mut position) = (BTreeSet::new(), BTreeSet::new(), 0);
        for batch in self.logs[source.0].chunk_by(|a, b| a.batch == b.batch) {
            let was_free = holders.is_empty();
            for transaction in batch.iter().map(|write| &write.transaction) {
                position += 1;
                let is_by_source = was_free && self.is_alone(source) && oracle.changes_at(source.0, position);
                if holders.is_empty() && !transaction.continued && (transaction.note.alone || is_by_source) {
                    owed.insert(position);
                }
                let producer = transaction.idempotency_key.as_ref().map(|key| &key.producer);
                _ = if transaction.continued { holders.insert(producer) } else { holders.remove(&producer) };
            }
        }
        owed
    }
}
