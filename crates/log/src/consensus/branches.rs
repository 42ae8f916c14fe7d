//! The [branches](cutwater_protocol::History) on a log server's disk: those of its own set, and those that its peers' sets have taken.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use cutwater_protocol::{Branch, BranchId, Branches, EntryId, History};
use cutwater_runtime::{Disk, Incarnation, NodeId};

use super::tenure::Tenure;
use crate::storage::small_file;

pub(super) const FILE: &str = "branches";
const BRANCHED: &str = "branched-mates";

/// The branches in a log server's folder, and its seats, without its logs.
pub fn read_history(disk: &dyn Disk) -> History {
    read(disk).0
}

/// Whether another server was the last to run in a folder, as in a clone of a mate's volume. Its seal speaks for that one alone.
pub(crate) fn is_of_another_server(disk: &dyn Disk, me: NodeId) -> bool {
    read(disk).2.is_some_and(|server| server != me)
}

/// A file that is damaged counts as missing.
fn read(disk: &dyn Disk) -> (History, Option<Tenure>, Option<NodeId>) {
    let Ok(Some((branches, seats, tenure, server))) = small_file::read(disk, FILE) else { return Default::default() };
    (History { branches: Some(branches), seats, ..History::default() }, tenure, Some(server))
}

/// A server's own history. Each change of its branches waits for the disk, which they are rare enough for.
pub(super) struct OwnHistory {
    pub(super) history: History,
    /// The latest that a process has had in this folder. It is saved before any peer hears of it.
    pub(super) last_tenure: Option<Tenure>,
    /// The mates that it has heard to have branches in their folders, before any was taken.
    pub(super) branched: BTreeMap<NodeId, Incarnation>,
    /// The server whose tenure that was.
    ran_last: NodeId,
    /// Those that it has heard of while it has no file. It does not claim to have all until it has heard both its mates.
    heard: Branches,
    /// Those that this process has given up. Two mates would otherwise go on taking one from each other.
    given_up: BTreeSet<BranchId>,
    /// Whether its branches may have changed since this was last cleared.
    pub(super) has_changed: bool,
    me: NodeId,
}

impl OwnHistory {
    pub(super) fn recover(disk: &dyn Disk, me: NodeId) -> Self {
        let (history, last_tenure, ran_last) = read(disk);
        OwnHistory {
            history,
            last_tenure,
            branched: small_file::read(disk, BRANCHED).ok().flatten().unwrap_or_default(),
            ran_last: ran_last.unwrap_or(me),
            heard: Branches::new(),
            given_up: BTreeSet::new(),
            has_changed: true,
            me,
        }
    }

    /// With only the branches that concern a peer.
    pub(super) fn for_peer(&self, peer: NodeId) -> History {
        let concerns = |branch: &Branch| [self.me, peer].iter().any(|server| branch.seats.contains_key(server));
        let of = |all: &Branches| all.iter().filter(|(_, it)| concerns(it)).map(|(&id, it)| (id, it.clone())).collect();
        let History { branches, logs, seats } = &self.history;
        History { branches: branches.as_ref().map(of), logs: logs.clone(), seats: seats.clone() }
    }

    /// Marks the branches in which it has committed an entry as taken. Returns whether there are new ones.
    pub(super) fn mark_taken(&mut self, disk: &dyn Disk) -> io::Result<bool> {
        let own = &self.history;
        let has_commit = |(log, start): (_, &EntryId)| own.logs.get(log).is_some_and(|it| it.committed > start.index);
        let taken = own
            .branches
            .iter()
            .flatten()
            .filter(|(_, it)| !it.is_taken && it.seats.contains_key(&self.me) && it.starts.iter().any(has_commit));
        let taken = Vec::from_iter(taken.map(|(&id, branch)| (id, Branch { is_taken: true, ..branch.clone() })));
        self.change(disk, taken, &[])
    }

    /// Takes the branches of a peer that is not forked, and gives up those that its set has gone on without.
    pub(super) fn learn(&mut self, disk: &dyn Disk, theirs: &History) -> io::Result<()> {
        let known = self.history.branches.as_ref().unwrap_or(&self.heard);
        let is_news = |(id, branch): &(&BranchId, &Branch)| match known.get(id) {
            Some(own) => branch.is_taken && !own.is_taken,
            None if self.given_up.contains(id) => branch.is_taken,
            None => branch.is_taken || branch.seats.contains_key(&self.me) && !self.history.has_bypassed(**id, branch),
        };
        let news = Vec::from_iter(theirs.branches.iter().flatten().filter(is_news).map(|(&id, it)| (id, it.clone())));
        let bypassed = known.iter().filter(|&(&id, branch)| !branch.is_taken && theirs.has_bypassed(id, branch));
        self.change(disk, news, &Vec::from_iter(bypassed.map(|(&id, _)| id))).map(drop)
    }

    /// It runs under a tenure beside these incarnations, having heard both its mates, and may have `begun` a branch.
    pub(super) fn run_beside(
        &mut self,
        disk: &dyn Disk,
        tenure: Tenure,
        seats: BTreeMap<NodeId, Incarnation>,
        begun: Option<(BranchId, Branch)>,
    ) -> io::Result<()> {
        if self.last_tenure == Some(tenure) && self.history.seats == seats {
            return Ok(());
        }
        self.history.branches.get_or_insert_with(|| std::mem::take(&mut self.heard)).extend(begun);
        (self.history.seats, self.last_tenure, self.ran_last) = (seats, Some(tenure), self.me);
        self.save(disk)
    }

    /// A mate has a tenure, and so has saved its branches. It may commit with the third before this server has any entry of theirs, and
    /// only this then shows that a copy of its folder from before there were branches is outdated.
    pub(super) fn note_branched(&mut self, disk: &dyn Disk, mate: NodeId, incarnation: Incarnation) -> io::Result<()> {
        let mut branches = self.history.branches.iter().flatten();
        let is_needed = self.history.logs.values().any(|log| log.end.index > 0)
            && !branches.any(|(_, branch)| branch.is_taken && branch.seats.contains_key(&mate));
        if is_needed && self.branched.get(&mate) < Some(&incarnation) {
            self.branched.insert(mate, incarnation);
            small_file::write(disk, BRANCHED, &self.branched)?;
        }
        Ok(())
    }

    fn change(&mut self, disk: &dyn Disk, added: Vec<(BranchId, Branch)>, removed: &[BranchId]) -> io::Result<bool> {
        if added.is_empty() && removed.is_empty() {
            return Ok(false);
        }
        let known = self.history.branches.as_mut().unwrap_or(&mut self.heard);
        known.retain(|id, _| !removed.contains(id));
        known.extend(added);
        self.given_up.extend(removed);
        self.save(disk).map(|()| true)
    }

    fn save(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.has_changed = true;
        let History { branches, seats, .. } = &self.history;
        branches
            .iter()
            .try_for_each(|branches| small_file::write(disk, FILE, &(branches, seats, self.last_tenure, self.ran_last)))
    }
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::LogEnd;
    use cutwater_runtime::simulated::SimulatedDisk;
    use cutwater_topology::Publisher;

    use super::*;

    #[test]
    fn a_branch_that_was_given_up_is_not_taken_back_from_a_mate() {
        let (me, id, at) = (NodeId(1), BranchId(7), |index| EntryId { term: 1, index });
        let disk = SimulatedDisk::new(0);
        let (starts, seats) = ([(Publisher::Cuts, at(5))].into(), BTreeMap::from([(me, Incarnation(0))]));
        let branch = Branch { starts, seats: seats.clone(), is_taken: false };
        let mate = History { branches: Some([(id, branch)].into()), ..History::default() };
        let logs = [(Publisher::Cuts, LogEnd { end: at(9), committed: 9, term: 1 })].into();
        let leader = History { branches: Some(Branches::new()), logs, seats };
        let mut own = OwnHistory::recover(&disk, me);
        for (heard, has_it) in [(&mate, true), (&leader, false), (&mate, false)] {
            own.learn(&disk, heard).unwrap();
            assert_eq!(own.heard.contains_key(&id), has_it);
        }
    }
}
