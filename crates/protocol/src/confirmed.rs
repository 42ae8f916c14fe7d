//! What a gateway remembers of a write that it has confirmed. While a source is held, or the cut log is down, no cut names that.

use std::sync::Arc;

use cutwater_runtime::NodeId;
use cutwater_topology::Publisher;
use serde::{Deserialize, Serialize};

use crate::{Branch, BranchId, ClusterId, EntryId, History, Position, SeenCut};

/// What a witness notes.
#[derive(Clone, Debug)]
pub enum Seen {
    /// It has heard of a cut.
    Cut(SeenCut),
    /// It confirms a write.
    Write(ConfirmedWrite),
}

/// An entry that a log's leader has answered a write for, and so one that was committed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConfirmedWrite {
    /// Its log.
    pub log: Publisher,
    /// Its entry.
    pub entry: EntryId,
    /// The position that its client was told.
    pub position: Position,
    /// That of the leader.
    pub ancestry: Arc<Ancestry>,
}

impl ConfirmedWrite {
    /// Whether a history of its cluster has gone on without it: in a branch that starts before it, and that its leader lacked.
    pub fn is_undone_by(&self, history: &History) -> bool {
        history.branches.iter().flatten().any(|(id, branch)| self.may_lack(branch) && self.is_undone_in(*id, branch))
    }

    /// The same, given only the branches of its log, from the latest in their [`order`](Branch::order) back. It looks at few of them.
    pub fn is_undone_by_latest<'a>(&self, branches: impl Iterator<Item = (BranchId, &'a Branch)>) -> bool {
        branches.take_while(|(_, branch)| self.may_lack(branch)).any(|(id, branch)| self.is_undone_in(id, branch))
    }

    fn may_lack(&self, branch: &Branch) -> bool {
        branch.order() > self.ancestry.last_unnamed
    }

    fn is_undone_in(&self, id: BranchId, branch: &Branch) -> bool {
        // The set that a log has moved to lacks the branches of the one before.
        let starts_before =
            |start: &EntryId| start.index < self.entry.index && start.generation() >= self.entry.generation();
        branch.is_taken
            && !self.ancestry.branches.contains(&id)
            && branch.starts.get(&self.log).is_some_and(starts_before)
    }
}

/// Which history a server's logs are of, in few bytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ancestry {
    /// Its cluster.
    pub cluster: ClusterId,
    /// The latest branches of its set.
    branches: Vec<BranchId>,
    /// The [order](Branch::order) of the one before those.
    last_unnamed: Option<(Publisher, EntryId)>,
}

impl Ancestry {
    /// A start of a set makes up to three.
    const NAMED_BRANCHES: usize = 24;

    /// That of a server with this history.
    pub fn new(cluster: ClusterId, server: NodeId, history: &History) -> Ancestry {
        let mut own =
            Vec::from_iter(history.branches.iter().flatten().filter(|(_, it)| it.seats.contains_key(&server)));
        own.sort_by_key(|(_, branch)| branch.order());
        // Those from before a lower log has moved here come after any that is yet to begin, and so are all named.
        let first = history.logs.keys().next();
        let below = own.partition_point(|(_, it)| first.is_none_or(|first| it.starts.keys().next() <= Some(first)));
        let (unnamed, named) = own.split_at(below.saturating_sub(Self::NAMED_BRANCHES));
        let last_unnamed = unnamed.last().and_then(|(_, branch)| branch.order());
        Ancestry { cluster, branches: named.iter().map(|&(&id, _)| id).collect(), last_unnamed }
    }
}

impl Branch {
    /// The start of its first log, which falls along the branches of one set only when a lower log has moved there.
    pub fn order(&self) -> Option<(Publisher, EntryId)> {
        self.starts.first_key_value().map(|(&log, &start)| (log, start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of its branches has an id, and starts at an index.
    fn history(branches: impl Iterator<Item = (u64, u64)>) -> History {
        let branch = |index| Branch {
            starts: Arc::new([(Publisher::Registry, EntryId { term: index, index })].into()),
            seats: [(NodeId(0), Default::default())].into(),
            is_taken: true,
        };
        History { branches: Some(branches.map(|(id, at)| (BranchId(id), branch(at))).collect()), ..History::default() }
    }

    #[test]
    fn a_write_is_undone_only_by_a_later_start_before_it_however_many_came_earlier() {
        for starts in [0, 1, 24, 200] {
            let earlier = || (0..starts).map(|n| (!n, n / 3));
            let ancestry = Arc::new(Ancestry::new(ClusterId(1), NodeId(0), &history(earlier())));
            let entry = EntryId { term: 300, index: 500 };
            let write = ConfirmedWrite { log: Publisher::Registry, entry, position: Position(1), ancestry };
            assert!(!write.is_undone_by(&history(earlier())));
            let verdicts = [499, 500, 501].map(|at| write.is_undone_by(&history(earlier().chain([(7, at)]))));
            assert_eq!(verdicts, [true, false, false], "{starts}");
        }
    }

    /// Bug 1310.
    #[test]
    fn a_write_is_undone_though_a_lower_log_has_moved_to_its_set_since_many_starts() {
        let (arrived, entry) = (Publisher::Cuts, EntryId { term: 300, index: 500 });
        let mut own = history((0..200).map(|n| (!n, n)));
        own.logs.insert(arrived, crate::LogEnd { end: entry, committed: 500, term: 300 });
        let ancestry = Arc::new(Ancestry::new(ClusterId(1), NodeId(0), &own));
        let write = ConfirmedWrite { log: Publisher::Registry, entry, position: Position(1), ancestry };
        assert!(!write.is_undone_by(&own));
        let mut later = history([(7, 499)].into_iter()).branches.unwrap();
        later.values_mut().for_each(|it| _ = Arc::make_mut(&mut it.starts).insert(arrived, entry));
        own.branches.as_mut().unwrap().extend(later);
        assert!(write.is_undone_by(&own));
    }
}
