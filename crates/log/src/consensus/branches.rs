//! The [branches](cutwater_protocol::History) on a log server's disk: those of its own set, and those that its peers' sets have taken.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use cutwater_protocol::{Branch, BranchId, Branches, ConfirmedWrite, EntryId, History};
use cutwater_runtime::{Disk, Incarnation, NodeId};
use cutwater_topology::Publisher;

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

/// A server's own history. Each change of its set's branches waits for the disk, which they are rare enough for. Those of other sets
/// are [saved together](OwnHistory::save_news).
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
    /// It rises whenever its branches may have changed.
    pub(super) version: u64,
    /// Whether it knows branches of other sets that its file lacks.
    has_news: bool,
    index: Index,
    me: NodeId,
}

/// A server of the cut log knows the branches of every start of every set. These are the few that concern a peer or a write.
#[derive(Default)]
struct Index {
    by_seat: BTreeMap<NodeId, BTreeSet<BranchId>>,
    untaken: BTreeSet<BranchId>,
    /// Those that are taken, and so are kept for good, in their [order](Branch::order).
    by_log: BTreeMap<Publisher, Vec<BranchId>>,
}

impl Index {
    /// Takes one of `all`, once more when it has been taken.
    fn add(&mut self, id: BranchId, all: &Branches) {
        let branch = &all[&id];
        branch.seats.keys().for_each(|&seat| _ = self.by_seat.entry(seat).or_default().insert(id));
        _ = if branch.is_taken { self.untaken.remove(&id) } else { self.untaken.insert(id) };
        for &log in branch.starts.keys().filter(|_| branch.is_taken) {
            let ids = self.by_log.entry(log).or_default();
            ids.insert(ids.iter().rposition(|it| all[it].order() <= branch.order()).map_or(0, |at| at + 1), id);
        }
    }

    fn of(all: &Branches) -> Index {
        let (mut index, mut ids) = (Index::default(), Vec::from_iter(all.keys().copied()));
        ids.sort_by_cached_key(|id| all[id].order());
        ids.into_iter().for_each(|id| index.add(id, all));
        index
    }
}

impl OwnHistory {
    pub(super) fn recover(disk: &dyn Disk, me: NodeId) -> Self {
        let (history, last_tenure, ran_last) = read(disk);
        OwnHistory {
            index: history.branches.as_ref().map(Index::of).unwrap_or_default(),
            history,
            last_tenure,
            branched: small_file::read(disk, BRANCHED).ok().flatten().unwrap_or_default(),
            ran_last: ran_last.unwrap_or(me),
            heard: Branches::new(),
            given_up: BTreeSet::new(),
            version: 0,
            has_news: false,
            me,
        }
    }

    /// The branches that concern a peer, unless it has no file of them.
    pub(super) fn for_peer(&self, peer: NodeId) -> Option<impl Iterator<Item = (BranchId, &Branch)>> {
        self.history.branches.is_some().then(|| self.of_seats([self.me, peer]))
    }

    /// As [`History::is_forked_from`], without a look at the branches of third sets.
    pub(super) fn is_forked_from(&self, theirs: &History) -> bool {
        if theirs.seats.is_empty() {
            return self.history.is_forked_from(theirs);
        }
        let mut shared = self.of_seats(theirs.seats.keys().copied());
        theirs.refutes(&self.history) || shared.any(|(id, branch)| self.history.refutes_by(id, branch, theirs))
    }

    /// Whether it has gone on without a write.
    pub(super) fn undoes(&self, write: &ConfirmedWrite) -> bool {
        let ids = self.index.by_log.get(&write.log).into_iter().flatten().rev();
        write.is_undone_by_latest(ids.filter_map(|&id| self.branch(id)))
    }

    /// Each of the branches in which any of these servers has a seat, once.
    fn of_seats(&self, seats: impl IntoIterator<Item = NodeId>) -> impl Iterator<Item = (BranchId, &Branch)> {
        let ids =
            BTreeSet::from_iter(seats.into_iter().filter_map(|seat| self.index.by_seat.get(&seat)).flatten().copied());
        ids.into_iter().filter_map(|id| self.branch(id))
    }

    fn branch(&self, id: BranchId) -> Option<(BranchId, &Branch)> {
        Some((id, self.history.branches.as_ref()?.get(&id)?))
    }

    /// Marks the branches in which it has committed an entry as taken. Returns whether there are new ones.
    pub(super) fn mark_taken(&mut self, disk: &dyn Disk) -> io::Result<bool> {
        let own = &self.history;
        let has_commit = |(log, start): (_, &EntryId)| own.logs.get(log).is_some_and(|it| it.committed > start.index);
        let taken = self.of_seats([self.me]).filter(|(_, it)| !it.is_taken && it.starts.iter().any(has_commit));
        let taken = Vec::from_iter(taken.map(|(id, branch)| (id, Branch { is_taken: true, ..branch.clone() })));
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
        let untaken = self.index.untaken.iter().copied();
        let bypassed = untaken.filter(|id| known.get(id).is_some_and(|it| theirs.has_bypassed(*id, it)));
        self.change(disk, news, &Vec::from_iter(bypassed)).map(drop)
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
        let known = self.history.branches.get_or_insert_with(|| std::mem::take(&mut self.heard));
        if let Some((id, branch)) = begun {
            known.insert(id, branch);
            self.index.add(id, known);
        }
        (self.history.seats, self.last_tenure, self.ran_last) = (seats, Some(tenure), self.me);
        self.save(disk)
    }

    /// A mate has a tenure, and so has saved its branches. It may commit with the third before this server has any entry of theirs, and
    /// only this then shows that a copy of its folder from before there were branches is outdated.
    pub(super) fn note_branched(&mut self, disk: &dyn Disk, mate: NodeId, incarnation: Incarnation) -> io::Result<()> {
        let is_needed = self.history.logs.values().any(|log| log.end.index > 0)
            && !self.of_seats([mate]).any(|(_, branch)| branch.is_taken);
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
        let is_own = !removed.is_empty() || added.iter().any(|(_, branch)| branch.seats.contains_key(&self.me));
        known.retain(|id, _| !removed.contains(id));
        for (id, branch) in added {
            known.insert(id, branch);
            self.index.add(id, known);
        }
        self.given_up.extend(removed);
        self.has_news = true;
        if is_own { self.save(disk).map(|()| true) } else { Ok(true) }
    }

    /// Saves what it has learned of other sets.
    pub(super) fn save_news(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.has_news { self.save(disk) } else { Ok(()) }
    }

    fn save(&mut self, disk: &dyn Disk) -> io::Result<()> {
        (self.version, self.has_news) = (self.version + 1, false);
        let History { branches, seats, .. } = &self.history;
        branches
            .iter()
            .try_for_each(|branches| small_file::write(disk, FILE, &(branches, seats, self.last_tenure, self.ran_last)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cutwater_protocol::{Ancestry, ClusterId, LogEnd, Position};
    use cutwater_runtime::simulated::SimulatedDisk;
    use cutwater_topology::SourceId;

    use super::*;

    #[test]
    fn the_few_branches_that_it_looks_at_judge_a_write_as_all_do_and_outlast_a_restart() {
        let (disk, mut rng, me) = (SimulatedDisk::new(0), fastrand::Rng::with_seed(1059), NodeId(0));
        let (log, at) = (|set| Publisher::Source(SourceId(set)), |index| EntryId { term: 1, index });
        let mut starts = Vec::from_iter((1..4).flat_map(|set| (0..60).map(move |start| (set, 2 * start))));
        rng.shuffle(&mut starts);
        let branch = |&(set, index): &(usize, u64)| {
            let (starts, seats) = (Arc::new([(log(set), at(index))].into()), [(NodeId(set), Incarnation(0))].into());
            (BranchId(index * 7919 % 1000 + 1000 * set as u64), Branch { starts, seats, is_taken: true })
        };
        let of = |branches| History { branches: Some(branches), ..History::default() };
        let mut own = OwnHistory { history: of(Branches::new()), ..OwnHistory::recover(&disk, me) };
        starts.iter().for_each(|start| own.learn(&disk, &of([branch(start)].into())).unwrap());
        assert_eq!(own.version, 0, "other sets' branches are saved together");
        own.save_news(&disk).unwrap();
        let (restarted, mut undone) = (OwnHistory::recover(&disk, me), 0);
        for (known, index) in (0..125).step_by(5).flat_map(|known| (known..known + 6).map(move |index| (known, index)))
        {
            let history = of(starts.iter().filter(|&&(_, start)| start < known).map(branch).collect());
            let ancestry = Arc::new(Ancestry::new(ClusterId(1), NodeId(2), &history));
            let write = ConfirmedWrite { log: log(2), entry: at(index), position: Position(1), ancestry };
            assert_eq!([own.undoes(&write), restarted.undoes(&write)], [write.is_undone_by(&own.history); 2]);
            undone += usize::from(own.undoes(&write));
        }
        assert!((25..125).contains(&undone), "{undone}");
        assert_eq!(restarted.for_peer(NodeId(2)).unwrap().count(), 60);
    }

    #[test]
    fn a_branch_that_was_given_up_is_not_taken_back_from_a_mate() {
        let (me, id, at) = (NodeId(1), BranchId(7), |index| EntryId { term: 1, index });
        let disk = SimulatedDisk::new(0);
        let (starts, seats) = (Arc::new([(Publisher::Cuts, at(5))].into()), BTreeMap::from([(me, Incarnation(0))]));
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
