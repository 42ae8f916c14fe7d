//! Which history a log server's folder holds.
//!
//! If all three folders of a set go back together, and no other server knows better, that is a restart bit for bit. The set then
//! uses terms and indexes again, and Raft could not tell a folder of the history that was undone from its own. So before a set
//! goes on from a stop, it syncs a [`Branch`]: a random id, with where its logs and seats were. That is a timeline in PostgreSQL.
//!
//! Every member has a branch on its disk before it has anything that came after it. So a folder that lacks one, and has gone
//! beyond its start, is of another history.

use std::{collections::BTreeMap, sync::Arc};

use cutwater_runtime::{Address, Incarnation, NodeId};
use cutwater_topology::Publisher;
use serde::{Deserialize, Serialize};

use crate::{BranchId, Cut, EntryId, Epoch, Lineage};

/// The branches that a folder has, and how far it has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// `None` if it has never run, or has lost their file. It is then taken to lack none.
    pub branches: Option<Branches>,
    /// Its logs.
    pub logs: BTreeMap<Publisher, LogEnd>,
    /// The latest incarnation of each server of its set that it has run beside.
    pub seats: BTreeMap<NodeId, Incarnation>,
}

/// Branches by their ids.
pub type Branches = BTreeMap<BranchId, Branch>;

/// How far one replica has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEnd {
    /// Its last entry.
    pub end: EntryId,
    /// The index up to which it knows its entries to be committed.
    pub committed: u64,
    /// The latest term that it knows of.
    pub term: u64,
}

/// Where a set of log servers has gone on from a stop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// For each log, the latest term that a replica knew of, and the index at which the furthest ended.
    pub starts: Arc<BTreeMap<Publisher, EntryId>>,
    /// The incarnations of its servers.
    pub seats: BTreeMap<NodeId, Incarnation>,
    /// Whether something has been committed after its start. Until then it may be given up, as the others may never have heard of it.
    pub is_taken: bool,
}

impl History {
    /// Whether it has something that came after a branch's start. An entry of an earlier term that is not known to be committed
    /// does not count: an old disk of the same history may have one that the set has never had.
    pub fn is_beyond(&self, branch: &Branch) -> bool {
        let mut logs = branch.starts.iter().filter_map(|(log, start)| Some((self.logs.get(log)?, start)));
        if branch.seats.iter().any(|(seat, then)| self.seats.get(seat) > Some(then)) {
            return logs.next().is_some();
        }
        // Another set may have one of the branch's logs by a move.
        let is_of_its_set = self.seats.is_empty() || branch.seats.keys().any(|seat| self.seats.contains_key(seat));
        is_of_its_set && logs.any(|(own, start)| own.end.term > start.term || own.committed > start.index)
    }

    /// The same, with only the branches in which some servers have a seat.
    pub fn of_seats(&self, is_wanted: impl Fn(NodeId) -> bool) -> History {
        let concerns = |branch: &Branch| branch.seats.keys().any(|&seat| is_wanted(seat));
        let of = |all: &Branches| all.iter().filter(|(_, it)| concerns(it)).map(|(&id, it)| (id, it.clone())).collect();
        History { branches: self.branches.as_ref().map(of), logs: self.logs.clone(), seats: self.seats.clone() }
    }

    /// Whether it has gone on without a branch.
    pub fn has_bypassed(&self, id: BranchId, branch: &Branch) -> bool {
        self.branches.as_ref().is_some_and(|own| !own.contains_key(&id)) && self.is_beyond(branch)
    }

    /// Whether two folders of one cluster have different histories. Each may have confirmed writes that the other lacks.
    pub fn is_forked_from(&self, other: &History) -> bool {
        self.refutes(other) || other.refutes(self)
    }

    /// Whether it has gone on with an earlier incarnation of a server, whose folder is `other`. That move has then been undone.
    pub fn has_undone_move(&self, other: &History, server: NodeId) -> bool {
        let is_earlier =
            |branch: &Branch| branch.seats.get(&server).is_some_and(|it| Some(it) < other.seats.get(&server));
        let mut branches = self.branches.iter().flatten();
        branches.any(|(&id, branch)| branch.is_taken && is_earlier(branch) && other.has_bypassed(id, branch))
    }

    /// Whether it has used any of its branches that another has gone on without.
    pub fn refutes(&self, other: &History) -> bool {
        self.branches.iter().flatten().any(|(&id, branch)| self.refutes_by(id, branch, other))
    }

    /// The same for one of them. If the other has seats, only a branch with one of those can show that.
    pub fn refutes_by(&self, id: BranchId, branch: &Branch, other: &History) -> bool {
        (branch.is_taken || self.is_beyond(branch)) && other.has_bypassed(id, branch)
    }
}

/// What a link has been told of some branches. They grow with each start, so it is sent only what has changed.
#[derive(Default)]
pub struct ToldBranches(Option<BTreeMap<BranchId, bool>>);

/// How some branches have changed since a link was last told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BranchNews {
    /// Those that are new, or newly taken.
    changed: Branches,
    /// Those that were given up. `None` if the others are all that there are.
    given_up: Option<Vec<BranchId>>,
}

impl ToldBranches {
    /// What has yet to be told of `all` there are, if anything. It counts as told from now on.
    pub fn news<'a>(&mut self, all: impl Iterator<Item = (BranchId, &'a Branch)>) -> Option<BranchNews> {
        let (mut before, mut changed) = (self.0.take(), Branches::new());
        let told = all.map(|(id, branch)| {
            if before.as_mut().and_then(|before| before.remove(&id)) != Some(branch.is_taken) {
                changed.insert(id, branch.clone());
            }
            (id, branch.is_taken)
        });
        self.0 = Some(told.collect());
        let given_up = before.map(|before| Vec::from_iter(before.into_keys()));
        (!changed.is_empty() || given_up != Some(Vec::new())).then_some(BranchNews { changed, given_up })
    }
}

impl BranchNews {
    /// Brings what the link has carried before up to date.
    pub fn apply(self, branches: &mut Option<Branches>) {
        let branches = branches.get_or_insert_default();
        branches.retain(|id, _| self.given_up.as_ref().is_some_and(|given_up| !given_up.contains(id)));
        branches.extend(self.changed);
    }
}

/// A cut that a host has heard of, and so one that was committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SeenCut {
    /// Its epoch. Each cluster has another.
    pub epoch: Epoch,
    /// When it was taken, in milliseconds since 1970.
    pub time: u64,
    /// Its number.
    pub cut: Cut,
    /// Its branch in the [`Lineage`].
    pub branch: Option<BranchId>,
}

impl SeenCut {
    /// Whether it was taken after another of its cluster. Along one history neither time nor number goes back, whatever the clocks
    /// do. The time comes first so that a history which was given up, and has the higher numbers, is before the one that has gone on.
    pub fn is_after(self, other: SeenCut) -> bool {
        self.epoch == other.epoch && (self.time, self.cut) > (other.time, other.cut)
    }

    /// Whether a history of its cluster has gone on without it, going by that one's `latest` cut and lineage. A replica that only lags
    /// never shows that.
    pub fn is_undone_by(self, latest: SeenCut, lineage: &Lineage) -> bool {
        match self.cut <= latest.cut {
            true => self.epoch == latest.epoch && lineage.branch_at(self.cut) != self.branch,
            false => latest.is_after(self),
        }
    }
}

/// What the host to which a log server has moved tells all others. Hosts that have all gone back to before the move dial only the
/// predecessor, and would otherwise go on without what the newcomer has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// Which server.
    pub server: NodeId,
    /// Where it is now.
    pub address: Address,
    /// The version of that host's catalog.
    pub catalog: u64,
    /// The latest branches in its folder that are from before the move.
    branches: Vec<BranchId>,
    /// How many earlier ones it has.
    unnamed: usize,
}

impl Succession {
    /// It names at most so many branches, to fit into a datagram.
    const NAMED_BRANCHES: usize = 64;

    /// That of a server which has run at an address, as `history` shows.
    pub fn new(server: NodeId, address: Address, catalog: u64, history: &History) -> Succession {
        let bare = Succession { server, address, catalog, branches: Vec::new(), unnamed: 0 };
        let mut earlier = Vec::from_iter(history.branches.iter().flatten().filter(|(_, it)| bare.comes_after(it)));
        earlier.sort_by_key(|(_, branch)| &branch.starts);
        let unnamed = earlier.len().saturating_sub(Self::NAMED_BRANCHES);
        Succession { branches: earlier[unnamed..].iter().map(|&(&id, _)| id).collect(), unnamed, ..bare }
    }

    /// Whether a history has gone on with a predecessor in a branch that the newcomer lacks. That is then only a leftover.
    pub fn is_undone_by(&self, history: &History) -> bool {
        let used = history.branches.iter().flatten().filter(|(_, it)| it.is_taken || history.is_beyond(it));
        used.filter(|(id, it)| self.comes_after(it) && !self.branches.contains(id)).count() > self.unnamed
    }

    fn comes_after(&self, branch: &Branch) -> bool {
        branch.seats.get(&self.server).is_some_and(|&then| then < self.address.incarnation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A folder with some branches that all start at term 2 and index 10, whose log ends in a term and is committed up to an index.
    fn folder(branches: &[u64], term: u64, committed: u64) -> History {
        let starts = Arc::new([(Publisher::Cuts, EntryId { term: 2, index: 10 })].into());
        let branch = Branch { starts, seats: [(NodeId(0), Incarnation(0))].into(), is_taken: false };
        History {
            branches: Some(branches.iter().map(|&id| (BranchId(id), branch.clone())).collect()),
            logs: [(Publisher::Cuts, LogEnd { end: EntryId { term, index: 20 }, committed, term })].into(),
            seats: BTreeMap::new(),
        }
    }

    #[test]
    fn a_folder_is_forked_only_if_it_has_gone_beyond_a_branch_that_it_lacks() {
        let present = folder(&[1], 3, 15);
        let moved = History { seats: [(NodeId(0), Incarnation(1))].into(), ..folder(&[], 2, 10) };
        for (other, is_forked) in [
            (folder(&[1], 4, 20), false),
            (folder(&[], 2, 10), false),
            (folder(&[2], 2, 10), false),
            (History { branches: None, ..folder(&[], 3, 15) }, false),
            (folder(&[], 2, 11), true),
            (folder(&[], 3, 10), true),
            (folder(&[2], 3, 15), true),
            (moved, true),
        ] {
            assert_eq!([present.is_forked_from(&other), other.is_forked_from(&present)], [is_forked; 2], "{other:?}");
        }
    }

    #[test]
    fn a_link_is_sent_only_the_branches_that_have_changed() {
        let of = |ids: &[u64]| folder(ids, 2, 10).branches.unwrap();
        let mut taken = of(&[1, 3]);
        taken.values_mut().take(1).for_each(|branch| branch.is_taken = true);
        let (mut told, mut heard) = (ToldBranches::default(), Some(of(&[9])));
        for (own, sent) in [
            (of(&[]), Some(0)),
            (of(&[1, 2]), Some(2)),
            (of(&[1, 2]), None),
            (of(&[1, 2, 3]), Some(1)),
            (of(&[1, 3]), Some(0)),
            (taken, Some(1)),
        ] {
            let news = told.news(own.iter().map(|(&id, branch)| (id, branch)));
            assert_eq!(news.as_ref().map(|news| news.changed.len()), sent);
            news.into_iter().for_each(|news| news.apply(&mut heard));
            assert_eq!(heard, Some(own));
        }
    }

    #[test]
    fn a_cut_is_undone_once_another_has_its_number_or_an_earlier_one_a_later_time() {
        let seen = |cut, time, id| SeenCut { epoch: Epoch::default(), time, cut: Cut(cut), branch: Some(BranchId(id)) };
        let mut lineage = Lineage::default();
        lineage.push(Cut(1), BranchId(7));
        lineage.push(Cut(5), BranchId(8));
        for (cut, is_undone) in [
            (seen(4, 40, 7), false),
            (seen(6, 100, 8), false),
            (seen(9, 100, 9), false),
            (SeenCut { epoch: Epoch { began: 1, nonce: 1 }, ..seen(5, 50, 7) }, false),
            (seen(5, 50, 7), true),
            (seen(5, 500, 7), true),
            (seen(9, 90, 7), true),
        ] {
            assert_eq!(cut.is_undone_by(seen(6, 100, 8), &lineage), is_undone, "{cut:?}");
        }
    }

    #[test]
    fn a_move_is_undone_only_by_a_branch_that_the_newcomer_lacks_however_many_it_has() {
        let after = |restarts: u64| {
            let branch = |term| Branch {
                starts: Arc::new([(Publisher::Cuts, EntryId { term, index: term })].into()),
                seats: [(NodeId(0), Incarnation(0))].into(),
                is_taken: true,
            };
            History { branches: Some((0..restarts).map(|n| (BranchId(!n), branch(n))).collect()), ..History::default() }
        };
        for restarts in [1, 64, 200] {
            let address = Address { incarnation: Incarnation(1), ..Address::default() };
            let succession = Succession::new(NodeId(0), address, 3, &after(restarts));
            let verdicts = [restarts - 1, restarts, restarts + 1].map(|own| succession.is_undone_by(&after(own)));
            assert_eq!(verdicts, [false, false, true], "{restarts}");
        }
    }
}
