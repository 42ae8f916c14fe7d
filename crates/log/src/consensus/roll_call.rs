//! The roll call: what a log server makes sure of after its start, before it takes part in anything.
//!
//! History never goes back within one cluster. A server that finds that it has, or may have, changes nothing and waits. Nothing
//! times out: it goes on once the right folders are back. There are two checks.
//!
//! 1. Two of each log's three folders are [sealed](super::seal), and have been found to lack nothing. Between them they have every write.
//! 2. Unless both its mates have caught up since their own starts, seals are not enough, as snapshots of volumes keep them. The
//!    server then hears two sealed servers of the cut log, and one of those hears two of every set. The logs must have every entry
//!    that a cut names, and the cut log and the registry every cut and catalog that any of them knows, and each set
//!    every branch that it has taken. The cut log's servers go
//!    on first, so after a stop of all, no set goes on while another is behind. A server that has moved since is not dialed, so the
//!    word of its host, a [`Succession`], stands in for its answer.
//!
//! A server hears both its mates, unless it and one of them have sealed folders with the same [pair](super::pair). The third is then *excused*.
//! One that has answered is still a witness. But unless its logs go beyond the partners', their recovery does not wait for it.
//!
//! While two of a log's servers are starting, it commits nothing. So they know where it ends, and begin a
//! [branch](cutwater_protocol::History) there.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_protocol::{Branch, Cut, EntryId, History, Position, Succession};
use cutwater_runtime::{Incarnation, NodeId};
use cutwater_topology::Publisher;
use serde::{Deserialize, Serialize};

use super::{
    Seal,
    identity::FolderId,
    pair::Pair,
    tenure::{Tenure, Tenures},
};

/// What a server has on its disk, beside the ends of its logs. Its entries count whether or not they are known to be committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holdings {
    /// The last cut in its replica of the cut log.
    pub(crate) cut: Cut,
    /// The version of the last catalog in its replica of the registry.
    pub(crate) catalog: u64,
    /// Whether it has the files of a source that its host's catalog lacks.
    pub(crate) has_parked_logs: bool,
}

/// What a server knows to have been committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Testimony {
    /// The furthest entry of each log that it has a cut or word of, with the position there.
    pub(crate) heads: BTreeMap<Publisher, (EntryId, Position)>,
    /// The latest cut that it has heard of.
    pub(crate) cut: Cut,
    /// The version of its host's catalog.
    pub(crate) catalog: u64,
    /// The moves that other hosts have told of, and that catalog lacks.
    pub(crate) successions: Vec<Succession>,
}

/// How far a process has come, as it tells its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Stage {
    /// It is starting, and knows that its move was undone.
    Undone,
    Starting,
    /// From here on it has a tenure.
    CatchingUp,
    CaughtUp,
}

/// What one server has answered.
#[derive(Clone, Copy)]
pub(super) struct Answer<'a> {
    pub(super) folder: FolderId,
    pub(super) seal: Seal,
    pub(super) damaged: &'a BTreeSet<Publisher>,
    pub(super) incarnation: Incarnation,
    pub(super) stage: Stage,
    /// The latest that its folder knows of its own seat, and those of its mates.
    pub(super) last_tenure: Option<Tenure>,
    pub(super) known: &'a Tenures,
    pub(super) pair: Option<Pair>,
    pub(super) history: &'a History,
    pub(super) holdings: Holdings,
    /// Its first on this link. A later one may be ahead of what the others have last said that they hold.
    pub(super) testimony: &'a Testimony,
}

/// Why a server does not go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Obstacle {
    /// These have yet to answer; or, if they are no mates, to answer from a sealed folder or to go on themselves.
    Unheard(BTreeSet<NodeId>),
    /// It takes other folders, or the operator.
    Loss(Loss),
}

/// What shows that history has gone back, or may have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Loss {
    /// Fewer than two of a log's three folders are sealed.
    Unsealed(Vec<(NodeId, Seal)>),
    /// None of some servers has what a witness knows.
    Behind { servers: Vec<NodeId>, witness: NodeId, lacks: Lack },
    /// None of the registry's servers has the catalog of the host that a server has moved to.
    Moved { servers: Vec<NodeId>, server: NodeId, host: String },
    /// The folders of two servers have different histories.
    Forked(NodeId, NodeId),
}

/// What is lacking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lack {
    Entries {
        log: Publisher,
        position: Position,
    },
    /// All that came after a start of theirs.
    Branch,
    Cuts {
        has: Cut,
        known: Cut,
    },
    Catalog {
        has: u64,
        known: u64,
    },
}

/// The answers so far.
pub(super) struct RollCall<'a> {
    pub(super) me: NodeId,
    pub(super) servers: &'a BTreeMap<Publisher, Vec<NodeId>>,
    /// With its own.
    pub(super) answers: BTreeMap<NodeId, Answer<'a>>,
}

impl RollCall<'_> {
    /// Whether the server may go on.
    pub(super) fn check(&self) -> Result<(), Obstacle> {
        let cut_servers = &self.servers[&Publisher::Cuts];
        let mut members = BTreeSet::from_iter(self.own_logs().flat_map(|(_, servers)| servers).copied());
        self.excused().inspect(|third| _ = members.remove(third));
        let members = Vec::from_iter(members);
        require_none(members.iter().filter(|server| !self.answers.contains_key(server)))?;
        if let Some((&log, servers)) = self.own_logs().find(|&(&log, servers)| !self.has_two_sealed(log, servers)) {
            let seals = self.heard(servers).map(|(server, answer)| (server, self.seal(log, server, answer)));
            return Err(Obstacle::Loss(Loss::Unsealed(seals.collect())));
        }
        if members.iter().all(|&server| server == self.me || self.answers[&server].stage == Stage::CaughtUp) {
            return Ok(());
        }
        let holds_cuts = cut_servers.contains(&self.me);
        let asked = self.servers.iter().filter(|&(&log, _)| holds_cuts || log == Publisher::Cuts);
        let lacking = asked.filter(|&(&log, servers)| !self.has_two_sealed(log, servers));
        require_none(lacking.flat_map(|(&log, servers)| servers.iter().filter(move |&&it| !self.is_sealed(log, it))))?;
        if let Some(loss) = self.find_loss(&members, cut_servers) {
            return Err(Obstacle::Loss(loss));
        }
        let may_go_on = holds_cuts || self.heard(cut_servers).any(|(_, answer)| answer.stage > Stage::Starting);
        require_none(cut_servers.iter().filter(|_| !may_go_on))
    }

    /// The mate that has not answered, and need not.
    pub(super) fn excused(&self) -> Option<NodeId> {
        let pair = self.answers[&self.me].pair?;
        let mut members = self.own_logs().flat_map(|(_, servers)| servers).copied();
        members.find(|server| !self.answers.contains_key(server)).filter(|_| self.is_enough(pair))
    }

    /// Whether both partners have sealed folders with a pair, and the third has shown no entry beyond theirs.
    pub(super) fn is_enough(&self, pair: Pair) -> bool {
        let partners = [self.me, pair.partner];
        let end = |log, servers| self.heard(servers).filter_map(|(_, it)| Some(it.history.logs.get(&log)?.end)).max();
        self.answers.get(&pair.partner).is_some_and(|partner| partner.pair == Some(pair.mirrored(self.me)))
            && self
                .own_logs()
                .all(|(&log, all)| self.has_two_sealed(log, &partners) && end(log, all) == end(log, &partners))
    }

    /// The logs that the server or a mate has, unless one of them has files of a log that its catalog lacks.
    pub(super) fn logs_of_set(&self) -> Option<BTreeSet<Publisher>> {
        let answers = BTreeMap::from_iter(self.own_logs().flat_map(|(_, servers)| self.heard(servers)));
        let logs = answers.values().flat_map(|answer| answer.history.logs.keys().copied());
        answers.values().all(|answer| !answer.holdings.has_parked_logs).then(|| logs.collect())
    }

    fn own_logs(&self) -> impl Iterator<Item = (&Publisher, &Vec<NodeId>)> {
        self.servers.iter().filter(|(_, servers)| servers.contains(&self.me))
    }

    /// The branch that the server is to begin once it may go on, for the logs of which another server is starting too.
    pub(super) fn branch(&self) -> Option<Branch> {
        // One that is excused may have moved meanwhile, and would not be of another history for that.
        let seats = BTreeMap::from_iter(self.excused().map(|third| (third, Incarnation(u32::MAX))));
        let (present, mut branch) = (3 - seats.len(), Branch { starts: BTreeMap::new(), seats, is_taken: false });
        for &log in self.answers[&self.me].history.logs.keys() {
            let replicas = || self.answers.iter().filter(|(_, answer)| answer.history.logs.contains_key(&log));
            if replicas().count() == present
                && replicas().filter(|(_, answer)| answer.stage <= Stage::Starting).count() >= 2
            {
                let ends = || replicas().map(|(_, answer)| answer.history.logs[&log]);
                let (term, furthest) = ends().map(|it| it.term).max().zip(ends().map(|it| it.end).max())?;
                branch.starts.insert(log, EntryId { term, index: furthest.index });
                branch.seats.extend(replicas().map(|(&server, answer)| (server, answer.incarnation)));
            }
        }
        (!branch.starts.is_empty()).then_some(branch)
    }

    /// A log that its own catalog lacks is taken to be of the `members` of its set. Only the cut log's servers hear of others.
    fn find_loss(&self, members: &[NodeId], cut_servers: &[NodeId]) -> Option<Loss> {
        let cut = self.heard(cut_servers).map(|(_, answer)| answer.holdings.cut).max()?;
        let catalog = self.heard(cut_servers).map(|(_, answer)| answer.holdings.catalog).max()?;
        let servers_of = |log| self.servers.get(&log).map_or(members, Vec::as_slice);
        let is_held = |log, named: EntryId| {
            // Its catalog is behind, and that log's servers check it.
            let is_unknown = cut_servers.contains(&self.me) && !self.servers.contains_key(&log);
            is_unknown
                || self.heard(servers_of(log)).any(|(_, answer)| match answer.history.logs.get(&log) {
                    Some(own) => own.end >= named && own.end.index >= named.index,
                    None => answer.holdings.has_parked_logs,
                })
        };
        // A server that has only heard of a branch may have it by now, but nothing that came after it.
        let is_lost = |branch: &&Branch| {
            let mut logs = branch.starts.iter().map(|(log, start)| (log, start, servers_of(*log)));
            branch.is_taken
                && logs.all(|(log, start, servers)| {
                    let ends_by_then =
                        |answer: &Answer| answer.history.logs.get(log).is_none_or(|it| it.end.index <= start.index);
                    self.has_two_sealed(*log, servers) && self.heard(servers).all(|(_, answer)| ends_by_then(answer))
                })
        };
        let lost_branch = || {
            let mut witnesses = self.answers.iter().flat_map(|(witness, answer)| {
                let lost = answer.history.branches.iter().flat_map(|all| all.values()).filter(is_lost);
                lost.filter(|branch| !branch.seats.contains_key(witness)).map(|branch| (*witness, branch))
            });
            let (witness, branch) = witnesses.next()?;
            Some(Loss::Behind { servers: branch.seats.keys().copied().collect(), witness, lacks: Lack::Branch })
        };
        let lost_entry = self.answers.iter().find_map(|(&witness, Answer { testimony, .. })| {
            let (servers, lacks) = match testimony.heads.iter().find(|&(&log, &(named, _))| !is_held(log, named)) {
                Some((&log, &(_, position))) => (servers_of(log), Lack::Entries { log, position }),
                None if testimony.cut > cut => (cut_servers, Lack::Cuts { has: cut, known: testimony.cut }),
                None if testimony.catalog > catalog => {
                    (cut_servers, Lack::Catalog { has: catalog, known: testimony.catalog })
                }
                None => return None,
            };
            Some(Loss::Behind { servers: self.heard(servers).map(|(server, _)| server).collect(), witness, lacks })
        });
        // Only the cut log's servers hear every set, and so every branch that shows a caller to be a leftover.
        let lost_move = || {
            let is_undone = |it: &Succession| self.answers.values().any(|answer| it.is_undone_by(answer.history));
            let mut told = self.answers.values().flat_map(|answer| &answer.testimony.successions);
            let lost = told.find(|it| cut_servers.contains(&self.me) && it.catalog > catalog && !is_undone(it))?;
            let servers = self.heard(cut_servers).map(|(server, _)| server).collect();
            Some(Loss::Moved { servers, server: lost.server, host: lost.address.host.clone() })
        };
        lost_entry.or_else(lost_branch).or_else(lost_move)
    }

    fn heard(&self, servers: &[NodeId]) -> impl Iterator<Item = (NodeId, &Answer<'_>)> {
        servers.iter().filter_map(|server| Some((*server, self.answers.get(server)?)))
    }

    fn has_two_sealed(&self, log: Publisher, servers: &[NodeId]) -> bool {
        servers.iter().filter(|&&server| self.is_sealed(log, server)).count() >= 2
    }

    fn is_sealed(&self, log: Publisher, server: NodeId) -> bool {
        self.answers.get(&server).is_some_and(|answer| self.seal(log, server, answer) == Seal::Intact)
    }

    fn seal(&self, log: Publisher, server: NodeId, answer: &Answer) -> Seal {
        let lacks_entries = || answer.damaged.contains(&log) || self.is_outdated(server);
        if answer.seal == Seal::Intact && lacks_entries() { Seal::Damaged } else { answer.seal }
    }

    /// Whether a server is known to have run in another folder since it ran in this one, as in a copy that was resealed. One of an
    /// earlier format does not say when that was, but lacks the branch that its server has taken since. Nor does it name its
    /// server, so of two with one id only one counts.
    pub(super) fn is_outdated(&self, server: NodeId) -> bool {
        let Answer { last_tenure, incarnation, folder, .. } = self.answers[&server];
        let has_same_id =
            |(&other, it): (&NodeId, &Answer)| it.folder == folder && (other < server || it.last_tenure.is_some());
        if last_tenure.is_none() && self.answers.iter().any(has_same_id) {
            return true;
        }
        self.answers.values().any(|&Answer { known, history, .. }| {
            // The witness may have stopped between its first entry in a branch and marking that as taken.
            let is_used = |branch: &Branch| branch.is_taken || history.is_beyond(branch);
            let is_its = |branch: &Branch| is_used(branch) && branch.seats.get(&server) == Some(&incarnation);
            match last_tenure {
                Some(_) => known.of(server) > last_tenure,
                None => history.branches.iter().flat_map(|all| all.values()).any(is_its),
            }
        })
    }
}

fn require_none<'a>(unheard: impl Iterator<Item = &'a NodeId>) -> Result<(), Obstacle> {
    let unheard = BTreeSet::from_iter(unheard.copied());
    if unheard.is_empty() { Ok(()) } else { Err(Obstacle::Unheard(unheard)) }
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::{BranchId, LogEnd};

    use super::*;

    #[test]
    fn a_pair_is_enough_unless_a_partner_is_unsealed_or_the_third_has_more() {
        let [me, partner, third] = [0, 1, 2].map(NodeId);
        let (pair, servers) =
            (Pair { partner, own: 1, theirs: 2 }, [(Publisher::Cuts, vec![me, partner, third])].into());
        let (damaged, known, testimony) = Default::default();
        let history = |index| {
            let end = LogEnd { end: EntryId { term: 1, index }, committed: 0, term: 1 };
            History { logs: [(Publisher::Cuts, end)].into(), ..History::default() }
        };
        for (ends, seal, is_enough) in
            [([4, 5, 5], Seal::Intact, true), ([4, 5, 6], Seal::Intact, false), ([4, 5, 3], Seal::Missing, false)]
        {
            let (histories, pairs) = (ends.map(history), [Some(pair), Some(pair.mirrored(me)), None]);
            let answer = |server: NodeId| Answer {
                folder: FolderId(server.0 as _),
                seal: if server == partner { seal } else { Seal::Intact },
                damaged: &damaged,
                incarnation: Incarnation(0),
                stage: Stage::Starting,
                last_tenure: None,
                known: &known,
                pair: pairs[server.0],
                history: &histories[server.0],
                holdings: Holdings::default(),
                testimony: &testimony,
            };
            let answers = [me, partner, third].map(|server| (server, answer(server))).into();
            assert_eq!(RollCall { me, servers: &servers, answers }.is_enough(pair), is_enough, "{ends:?}");
        }
    }

    #[test]
    fn a_folder_of_an_earlier_format_is_outdated_once_a_mate_has_an_entry_in_their_branch() {
        let [old, witness] = [0, 1].map(NodeId);
        let start = EntryId { term: 1, index: 5 };
        let seats = BTreeMap::from([old, witness].map(|server| (server, Incarnation(0))));
        let branch = Branch { starts: [(Publisher::Cuts, start)].into(), seats: seats.clone(), is_taken: false };
        let (damaged, known, testimony, servers, none) = Default::default();
        for (end, is_outdated) in [(start, false), (EntryId { term: 2, index: 6 }, true)] {
            let logs = [(Publisher::Cuts, LogEnd { end, committed: 5, term: end.term })].into();
            let history =
                History { branches: Some([(BranchId(7), branch.clone())].into()), logs, seats: seats.clone() };
            let answer = |folder, history| Answer {
                folder: FolderId(folder),
                seal: Seal::Intact,
                damaged: &damaged,
                incarnation: Incarnation(0),
                stage: Stage::Starting,
                last_tenure: None,
                known: &known,
                pair: None,
                history,
                holdings: Holdings::default(),
                testimony: &testimony,
            };
            let answers = [(old, answer(0, &none)), (witness, answer(1, &history))].into();
            assert_eq!(RollCall { me: old, servers: &servers, answers }.is_outdated(old), is_outdated);
        }
    }
}
