//! Checks everything that the client sees, in every test, against the promises.
//!
//! Each write inserts a *mark*, a row that is its own and is never deleted. So a source has as many marks as its position
//! says, unless a write was lost or applied twice.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
};

use cutwater_log_client::{CutFollower, CutVector};
use cutwater_protocol::{
    Cut, Epoch, Position,
    log::{Reply, Request, Transaction},
};
use cutwater_rows::{Row, Sign};
use cutwater_stream::Delta;
use cutwater_topology::{Publisher, SourceId};

/// The relation of the marks.
pub const MARKS: usize = 0;

type Mark = Vec<u8>;

/// A stream's rows at one cut.
#[derive(Default)]
pub struct Rows {
    relations: BTreeMap<usize, BTreeSet<Vec<u8>>>,
    digest: u64,
}

impl Rows {
    pub fn of(&self, relation: usize) -> impl ExactSizeIterator<Item = Row<'_>> {
        self.relations.get(&relation).map(BTreeSet::iter).unwrap_or_default().map(|row| Row::from_bytes(row))
    }

    pub fn apply(&mut self, delta: &Delta) {
        for (relation, changes) in &delta.changes {
            let rows = self.relations.entry(*relation).or_default();
            for (sign, row) in changes.iter() {
                let exact = match sign {
                    Sign::Insert => rows.insert(row.as_bytes().to_vec()),
                    Sign::Delete => rows.remove(row.as_bytes()),
                };
                assert!(exact, "cut {} has {sign:?} of {row:?}, which changes nothing", delta.cut);
                let mut hasher = DefaultHasher::new();
                (relation, row).hash(&mut hasher);
                self.digest ^= hasher.finish();
            }
        }
    }
}

#[derive(Default)]
pub struct Checker {
    /// The writes that have not been answered, by id.
    pending: BTreeMap<u64, (SourceId, Vec<Mark>)>,
    follows: BTreeMap<Mark, Vec<(SourceId, Position)>>,
    pub acknowledged: BTreeMap<(SourceId, Position), Mark>,
    points: BTreeMap<(Epoch, Cut), Arc<CutVector>>,
    digests: BTreeMap<(Publisher, Epoch, Cut), u64>,
}

impl Checker {
    pub fn sent(&mut self, request_id: u64, request: &Request) {
        if let Request::Write { source, batch } = request {
            let marks = Vec::from_iter(batch.transactions().iter().map(mark_of));
            self.follows.extend(marks.iter().map(|mark| (mark.clone(), batch.header().follows.clone())));
            self.pending.insert(request_id, (*source, marks));
        }
    }

    pub fn answered(&mut self, request_id: u64, reply: &Reply) {
        let (Some((source, marks)), Reply::Written(last, _)) = (self.pending.remove(&request_id), reply) else {
            return;
        };
        for (position, mark) in (last.0 + 1 - marks.len() as u64..).map(Position).zip(marks) {
            let first = self.acknowledged.entry((source, position)).or_insert(mark.clone());
            assert_eq!(*first, mark, "two writes were acknowledged at {position:?} of {source:?}");
        }
    }

    /// A cut always names the same, and no later cut has an earlier time or a smaller position.
    pub fn follow(&mut self, cut_follower: &CutFollower, sources: usize) {
        let Some((epoch, latest)) = cut_follower.epoch().zip(cut_follower.latest()) else { return };
        for cut in (0..=latest.0).rev().map(Cut) {
            let Some(point) = cut_follower.at(cut) else { return };
            if let Some(before) = cut_follower.at(cut.previous()) {
                let positions: Vec<_> = (0..sources).map(|id| (SourceId(id), before.position(SourceId(id)))).collect();
                assert!(point.time >= before.time && point.includes(&positions), "cut {cut} goes back");
            }
            if let Some(known) = self.points.insert((epoch, cut), point.clone()) {
                return assert_eq!(known, point, "cut {cut} has changed");
            }
        }
    }

    /// Every replica has the same rows at a cut: those of exactly the writes up to its position.
    pub fn read(&mut self, log: Publisher, epoch: Epoch, delta: &Delta, rows: &Rows) {
        let cut = delta.cut;
        let digest = *self.digests.entry((log, epoch, cut)).or_insert(rows.digest);
        assert_eq!(digest, rows.digest, "the replicas of {log:?} differ at cut {cut}");
        let (Publisher::Source(source), Some(point)) = (log, self.points.get(&(epoch, cut))) else { return };
        let position = point.position(source);
        assert_eq!(rows.of(MARKS).len() as u64, position.0, "the writes in cut {cut} of {log:?}");
        if let Some(mark) = self.acknowledged.get(&(source, position)) {
            assert!(rows.relations[&MARKS].contains(mark), "cut {cut} of {log:?} lacks its last write");
        }
        for (_, marks) in delta.changes.iter().filter(|(relation, _)| *relation == MARKS) {
            let premature = marks
                .iter()
                .find(|(_, mark)| self.follows.get(mark.as_bytes()).is_some_and(|follows| !point.includes(follows)));
            assert_eq!(premature, None, "cut {cut} lacks what a write in it follows");
        }
    }

    /// Whether a source's rows include every write to it that was acknowledged.
    pub fn is_all_in(&self, source: SourceId, rows: &Rows) -> bool {
        let acknowledged = self.acknowledged.range((source, Position(0))..=(source, Position(u64::MAX)));
        acknowledged.rev().all(|(_, mark)| rows.relations.get(&MARKS).is_some_and(|marks| marks.contains(mark)))
    }
}

fn mark_of(transaction: &Transaction) -> Mark {
    let (_, marks) = transaction.inserts.iter().find(|(relation, _)| *relation == MARKS).expect("a write with a mark");
    marks.iter().next().expect("a mark").1.as_bytes().to_vec()
}
