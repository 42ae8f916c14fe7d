//! The roll call: what a log server makes sure of after its start, before it takes part in anything.
//!
//! History never goes back within one cluster. A server that finds that it has, or may have, changes nothing and waits. Nothing
//! times out: it goes on once the right folders are back. There are four checks.
//!
//! 1. Two of each log's three folders are [sealed](super::seal), and have been found to lack nothing. Between them they have every write.
//! 2. Unless two of the three [remember](RollCall::two_remember) all that they have promised, seals are not enough, as snapshots
//!    of volumes keep them. The server then hears two sealed servers of the cut log, and one of those hears two of every set. The logs must have every entry
//!    that a cut names, and the cut log and the registry every cut and catalog that any of them knows, and each set
//!    every branch that it has taken. Two of the cut log's servers go
//!    on first, so after a stop of all, no set goes on while another is behind. A server that has moved since is not dialed, so the
//!    word of its host, a [`Succession`], stands in for its answer.
//! 3. In that case the cut log's servers also hear [every host](super::witnesses), and must have the latest cut that any has seen.
//!    A host counts if the catalog or the registry of any of the three names it. `tests/roster_model.rs` searches that.
//! 4. And each log must have the writes that [the gateways have confirmed](super::confirmed), which no cut may have named yet. For
//!    another set, two of the cut log's servers first [summon every host](super::summons).
//!
//! While two of a log's servers are starting, it commits nothing. So they know where it ends, and begin a
//! [branch](cutwater_protocol::History) there.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cutwater_protocol::{Branch, ConfirmedWrite, Cut, EntryId, History, Position, SeenCut, Succession};
use cutwater_runtime::{Incarnation, NodeId};
use cutwater_topology::{Publisher, Roster};
use serde::{Deserialize, Serialize};

use super::{
    ConfirmedWrites, HostWitnesses, Seal, Witness,
    identity::FolderId,
    tenure::{Tenure, Tenures},
};

/// What a server has on its disk, beside the ends of its logs. Its entries count whether or not they are known to be committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holdings {
    /// The last cut in its replica of the cut log.
    pub(crate) cut: Option<SeenCut>,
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
    /// The last version that has begun or concluded a move of logs, by that catalog, and whether one is under way.
    pub(crate) logs_moved_in: u64,
    pub(crate) are_logs_moving: bool,
    /// The moves that other hosts have told of, and that catalog lacks.
    pub(crate) successions: Vec<Succession>,
    /// Among the cut log's servers: that of the latest catalog which its host or its registry has.
    pub(crate) roster: Option<Arc<Roster>>,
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
    /// Whether its process has taken the first tenure of its incarnation.
    pub(super) has_first_tenure: bool,
    /// The latest that its folder knows of its own seat, and those of its mates.
    pub(super) last_tenure: Option<Tenure>,
    pub(super) known: &'a Tenures,
    pub(super) history: &'a History,
    /// The mates that it has heard to have branches in their folders, before any was taken.
    pub(super) branched: &'a BTreeMap<NodeId, Incarnation>,
    pub(super) holdings: Holdings,
    /// Its first on this link. A later one may be ahead of what the others have last said that they hold.
    pub(super) testimony: &'a Testimony,
    /// The hosts that it has yet to hear on behalf of the server that asks.
    pub(super) unheard_hosts: &'a [String],
}

/// Why a server does not go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Obstacle {
    /// These have yet to answer; or, if they are no mates, to answer from a sealed folder or to go on themselves.
    Unheard(BTreeSet<NodeId>),
    /// These hosts have yet to say which cuts they have seen, and which writes they have confirmed.
    UnheardHosts(Vec<String>),
    /// The hosts of these have yet to get a catalog with all the logs of their set.
    OldCatalogs(BTreeSet<NodeId>),
    /// A host that it does not know of may yet dial.
    Listening,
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
    /// None of the cut log's servers has a cut that a host has seen.
    BehindHost { servers: Vec<NodeId>, host: String, lacks: Lack },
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
    me: NodeId,
    /// It and its mates.
    set: BTreeSet<NodeId>,
    servers: &'a BTreeMap<Publisher, Vec<NodeId>>,
    own_logs: &'a BTreeSet<Publisher>,
    /// With its own.
    answers: BTreeMap<NodeId, Answer<'a>>,
    hosts: Option<&'a HostWitnesses>,
    confirmed: &'a ConfirmedWrites,
    /// Where each log ends in the answers that have it. This and the next are worked out once, so that no check goes through all answers for each log.
    ends: BTreeMap<Publisher, Vec<EntryId>>,
    outdated: BTreeSet<NodeId>,
}

impl<'a> RollCall<'a> {
    pub(super) fn new(
        me: NodeId,
        set: BTreeSet<NodeId>,
        (servers, own_logs): (&'a BTreeMap<Publisher, Vec<NodeId>>, &'a BTreeSet<Publisher>),
        answers: BTreeMap<NodeId, Answer<'a>>,
        hosts: Option<&'a HostWitnesses>,
        confirmed: &'a ConfirmedWrites,
    ) -> Self {
        let mut ends = BTreeMap::<_, Vec<_>>::new();
        for (&log, own) in answers.values().flat_map(|answer| &answer.history.logs) {
            ends.entry(log).or_default().push(own.end);
        }
        let outdated = find_outdated(&answers);
        RollCall { me, set, servers, answers, hosts, confirmed, own_logs, ends, outdated }
    }

    /// Whether the server may go on.
    pub(super) fn check(&self) -> Result<(), Obstacle> {
        let cut_servers = &self.servers[&Publisher::Cuts];
        let members = Vec::from_iter(self.set.iter().copied());
        require_none(members.iter().filter(|server| !self.answers.contains_key(server)))?;
        if let Some((&log, servers)) = self.own_logs().find(|&(&log, servers)| !self.has_two_sealed(log, servers)) {
            let seals = self.heard(servers).map(|(server, answer)| (server, self.seal(log, server, answer)));
            return Err(Obstacle::Loss(Loss::Unsealed(seals.collect())));
        }
        if self.two_remember(&members) {
            return Ok(());
        }
        let holds_cuts = cut_servers.contains(&self.me);
        let asked = self.servers.iter().take_while(|&(&log, _)| holds_cuts || log == Publisher::Cuts);
        let lacking = asked.filter(|&(&log, servers)| !self.has_two_sealed(log, servers));
        require_none(lacking.flat_map(|(&log, servers)| servers.iter().filter(move |&&it| !self.is_sealed(log, it))))?;
        if !holds_cuts {
            self.check_places(cut_servers)?;
        }
        let has_gone_on = |server: &NodeId| self.answers.get(server).is_some_and(|it| it.stage > Stage::Starting);
        let do_cuts_go_on = cut_servers.iter().filter(|it| has_gone_on(it)).count() >= 2;
        let require_no_loss =
            |with_cuts| self.find_loss(&members, cut_servers, with_cuts).map(Obstacle::Loss).map_or(Ok(()), Err);
        require_no_loss(!do_cuts_go_on)?;
        self.hosts.map_or(Ok(()), |hosts| self.check_hosts(hosts, cut_servers))?;
        // The cut log's servers may get no later catalog before they go on. Their sources go back only with cuts that the hosts have seen.
        if !holds_cuts {
            // One alone may have run on while it was cut off, and have missed all that its mates wait for.
            require_none(cut_servers.iter().filter(|it| !do_cuts_go_on && !has_gone_on(it)))?;
            self.check_catalogs(cut_servers)?;
        }
        self.check_confirmed()?;
        // A cut log that goes on is often a little ahead of its servers' last word, so that must hide no other reason.
        if do_cuts_go_on { require_no_loss(true) } else { Ok(()) }
    }

    /// Its set may have gained or lost logs since its catalog. The cut log's hosts save that a move has begun before it can end, but only
    /// their registry is sure to have its end.
    fn check_places(&self, cut_servers: &[NodeId]) -> Result<(), Obstacle> {
        let own = self.answers[&self.me].testimony;
        let needed = |(_, it): (NodeId, &Answer)| match own.are_logs_moving || it.testimony.are_logs_moving {
            true => it.holdings.catalog,
            false => it.testimony.logs_moved_in,
        };
        let is_behind = self.heard(cut_servers).map(needed).any(|version| own.catalog < version);
        if is_behind { Err(Obstacle::OldCatalogs([self.me].into())) } else { Ok(()) }
    }

    /// A server says where a log ends only once its catalog has that log, and no check comes after the roll call.
    fn check_catalogs(&self, cut_servers: &[NodeId]) -> Result<(), Obstacle> {
        let named = self.heard(cut_servers).flat_map(|(_, answer)| answer.testimony.heads.keys());
        let named = BTreeSet::from_iter(named.chain(self.confirmed.iter().map(|(_, write)| &write.log)));
        let lacking = |log| {
            let servers = self.servers.get(log).map_or(std::slice::from_ref(&self.me), Vec::as_slice);
            self.heard(servers).filter(move |(_, it)| !it.history.logs.contains_key(log)).map(|(server, _)| server)
        };
        let behind = BTreeSet::from_iter(named.into_iter().flat_map(lacking));
        if behind.is_empty() { Ok(()) } else { Err(Obstacle::OldCatalogs(behind)) }
    }

    /// Whether two processes of each of its logs have all that was ever promised from their seats, whatever their disks were at their
    /// starts. A process that has caught up does. So does the first after a move, as the handover leaves nothing to its seat.
    fn two_remember(&self, members: &[NodeId]) -> bool {
        let without_logs = self.own_logs().next().is_none().then_some(members);
        self.own_logs().map(|(_, servers)| servers.as_slice()).chain(without_logs).all(|servers| {
            let caught_up = Vec::from_iter(self.heard(servers).filter(|(_, it)| it.stage == Stage::CaughtUp));
            let [(_, mate)] = caught_up[..] else { return caught_up.len() > 1 };
            self.heard(servers).any(|(server, it)| match it.stage {
                // No process takes part before both its mates know of its tenure.
                Stage::Starting => mate.known.incarnation(server).is_some_and(|last| last < it.incarnation),
                Stage::CatchingUp => it.has_first_tenure,
                Stage::Undone | Stage::CaughtUp => false,
            })
        })
    }

    fn check_hosts(&self, hosts: &HostWitnesses, cut_servers: &[NodeId]) -> Result<(), Obstacle> {
        // A cluster that has yet to take its first cut needs only its log hosts.
        let Some(last) = self.heard(cut_servers).filter_map(|(_, it)| it.holdings.cut).max() else { return Ok(()) };
        // Another set may have gone on without it, though the cut log has taken no cut since.
        let is_leftover = |host: &str| self.successions().any(|it| it.address.host == host && self.is_undone(it));
        if let Some((host, seen)) = hosts.ahead_of(last).find(|(host, _)| !is_leftover(host)) {
            let (servers, lacks) = (cut_servers.to_vec(), Lack::Cuts { has: last.cut, known: seen.cut });
            return Err(Obstacle::Loss(Loss::BehindHost { servers, host: host.to_owned(), lacks }));
        }
        // Its logs may have confirmed writes before it saw any cut of theirs.
        for (server, answer) in self.heard(cut_servers) {
            if let Some(host) = hosts.without_move(server, answer.history).find(|host| !is_leftover(host)) {
                let (servers, host) = (cut_servers.to_vec(), host.to_owned());
                return Err(Obstacle::Loss(Loss::BehindHost { servers, host, lacks: Lack::Branch }));
            }
        }
        let rosters = self.heard(cut_servers).filter_map(|(_, it)| it.testimony.roster.as_deref());
        match hosts.unheard(rosters, cut_servers.iter().all(|&server| self.is_sealed(Publisher::Cuts, server))) {
            unheard if !unheard.is_empty() => Err(Obstacle::UnheardHosts(unheard)),
            _ if hosts.is_listening() => Err(Obstacle::Listening),
            _ => Ok(()),
        }
    }

    /// Only its own logs stand still, so that what their servers have last said of them can be held against a write.
    fn check_confirmed(&self) -> Result<(), Obstacle> {
        let ends = |log, servers| self.heard(servers).filter_map(move |(_, it)| Some(it.history.logs.get(&log)?.end));
        for (witness, write) in self.confirmed.iter() {
            let ConfirmedWrite { log, entry, position, .. } = *write;
            let Some(servers) = self.servers.get(&log).filter(|servers| servers.contains(&self.me)) else { continue };
            if !self.is_held(servers, log, entry) && !self.answers.values().any(|it| write.is_undone_by(it.history)) {
                let (servers, lacks) = (servers.clone(), Lack::Entries { log, position });
                return Err(Obstacle::Loss(match witness.clone() {
                    Witness::Server(witness) => Loss::Behind { servers, witness, lacks },
                    Witness::Host(host) => Loss::BehindHost { servers, host, lacks },
                }));
            }
        }
        let has_begun = || self.own_logs().any(|(&log, servers)| ends(log, servers).any(|end| end.index > 0));
        // A cluster that is founded or restored needs only its log hosts.
        let has_run = self.answers[&self.me].last_tenure.is_some();
        if let Some(unheard) = self.unheard_hosts().filter(|_| has_run && has_begun()) {
            return Err(Obstacle::UnheardHosts(unheard.to_vec()));
        }
        if self.confirmed.is_listening() && has_begun() { Err(Obstacle::Listening) } else { Ok(()) }
    }

    /// Those that keep a second of the cut log's servers from having heard all. One alone may have a catalog that lacks a host.
    fn unheard_hosts(&self) -> Option<&[String]> {
        let mut lists = Vec::from_iter(self.heard(&self.servers[&Publisher::Cuts]).map(|(_, it)| it.unheard_hosts));
        lists.sort_by_key(|hosts| hosts.len());
        lists.get(1).copied().filter(|hosts| !hosts.is_empty())
    }

    /// Whether a server has an entry that was committed, or one of the log's may have it among its parked logs. The catalog may not
    /// know where the log has moved.
    fn is_held(&self, servers: &[NodeId], log: Publisher, named: EntryId) -> bool {
        self.ends_of(log).any(|end| end >= named && end.index >= named.index)
            || self.heard(servers).any(|(_, it)| it.holdings.has_parked_logs && !it.history.logs.contains_key(&log))
    }

    fn ends_of(&self, log: Publisher) -> impl Iterator<Item = EntryId> {
        self.ends.get(&log).into_iter().flatten().copied()
    }

    fn successions(&self) -> impl Iterator<Item = &Succession> {
        self.answers.values().flat_map(|answer| &answer.testimony.successions)
    }

    fn is_undone(&self, succession: &Succession) -> bool {
        self.answers.values().any(|answer| succession.is_undone_by(answer.history))
    }

    fn own_logs(&self) -> impl Iterator<Item = (&Publisher, &Vec<NodeId>)> {
        self.own_logs.iter().map(|log| (log, &self.servers[log]))
    }

    /// The branch that the server is to begin once it may go on, for the logs of which another server is starting too.
    pub(super) fn branch(&self) -> Option<Branch> {
        let (mut starts, mut seats) = (BTreeMap::new(), BTreeMap::new());
        for (&log, servers) in self.own_logs() {
            let replicas = || self.heard(servers).filter(|(_, answer)| answer.history.logs.contains_key(&log));
            if replicas().count() == 3 && replicas().filter(|(_, answer)| answer.stage <= Stage::Starting).count() >= 2
            {
                let ends = || replicas().map(|(_, answer)| answer.history.logs[&log]);
                let (term, furthest) = ends().map(|it| it.term).max().zip(ends().map(|it| it.end).max())?;
                starts.insert(log, EntryId { term, index: furthest.index });
                seats.extend(replicas().map(|(server, answer)| (server, answer.incarnation)));
            }
        }
        (!starts.is_empty()).then(|| Branch { starts: starts.into(), seats, is_taken: false })
    }

    /// A log that its own catalog lacks is taken to be of the `members` of its set. Only the cut log's servers hear of others.
    /// Only `with_cuts` are the last cut and the last catalog compared.
    fn find_loss(&self, members: &[NodeId], cut_servers: &[NodeId], with_cuts: bool) -> Option<Loss> {
        let cut = self.heard(cut_servers).map(|(_, answer)| answer.holdings.cut.map_or(Cut(0), |it| it.cut)).max()?;
        let catalog = self.heard(cut_servers).map(|(_, answer)| answer.holdings.catalog).max()?;
        let servers_of = |log| self.servers.get(&log).map_or(members, Vec::as_slice);
        let is_held = |log, named: EntryId| {
            // Its catalog is behind, and that log's servers check it.
            let is_unknown = cut_servers.contains(&self.me) && !self.servers.contains_key(&log);
            let is_of_others = !cut_servers.contains(&self.me) && !servers_of(log).contains(&self.me);
            is_unknown || is_of_others || self.is_held(servers_of(log), log, named)
        };
        // A server that has only heard of a branch may have it by now, but nothing that came after it.
        let is_lost = |branch: &&Branch| {
            let mut logs = branch.starts.iter().map(|(log, start)| (log, start, servers_of(*log)));
            branch.is_taken
                && logs.all(|(log, start, servers)| {
                    self.ends_of(*log).all(|end| end.index <= start.index) && self.has_two_sealed(*log, servers)
                })
        };
        let lost_branch = || {
            let mut witnesses = self.answers.iter().flat_map(|(witness, answer)| {
                let all = answer.history.branches.iter().flat_map(|all| all.values());
                all.filter(|branch| !branch.seats.contains_key(witness))
                    .filter(is_lost)
                    .map(|branch| (*witness, branch))
            });
            let (witness, branch) = witnesses.next()?;
            Some(Loss::Behind { servers: branch.seats.keys().copied().collect(), witness, lacks: Lack::Branch })
        };
        let lost_entry = self.answers.iter().find_map(|(&witness, Answer { testimony, .. })| {
            let (servers, lacks) = match testimony.heads.iter().find(|&(&log, &(named, _))| !is_held(log, named)) {
                Some((&log, &(_, position))) => (servers_of(log), Lack::Entries { log, position }),
                None if !with_cuts => return None,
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
            let lost = self
                .successions()
                .find(|it| cut_servers.contains(&self.me) && it.catalog > catalog && !self.is_undone(it))?;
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

    /// Whether a server is known to have run in another folder since it ran in this one, as in a copy that was resealed.
    pub(super) fn is_outdated(&self, server: NodeId) -> bool {
        self.outdated.contains(&server)
    }
}

/// A folder of an earlier format does not say when its server ran in it, but lacks the branch that the server has begun since. Nor does it name its
/// server, so of two with one id only one counts.
fn find_outdated(answers: &BTreeMap<NodeId, Answer>) -> BTreeSet<NodeId> {
    let (mut known, mut branched) = (Tenures::default(), BTreeSet::new());
    let mut by_folder = BTreeMap::<FolderId, Vec<(NodeId, &Answer)>>::new();
    let has_any_without_tenure = answers.values().any(|answer| answer.last_tenure.is_none());
    for (&server, answer) in answers {
        known.learn_all(answer.known);
        by_folder.entry(answer.folder).or_default().push((server, answer));
        let branches = answer.history.branches.iter().flat_map(|all| all.values()).filter(|_| has_any_without_tenure);
        // The witness may have stopped between its first entry in a branch and marking that as taken.
        let used = branches.filter(|branch| branch.is_taken || answer.history.is_beyond(branch));
        branched.extend(used.flat_map(|branch| &branch.seats).chain(answer.branched));
    }
    let is_outdated = |&(&server, answer): &(&NodeId, &Answer)| {
        let has_same_id = |&(other, it): &(NodeId, &Answer)| other < server || it.last_tenure.is_some();
        match answer.last_tenure {
            last_tenure @ Some(_) => known.of(server) > last_tenure,
            None if by_folder[&answer.folder].iter().any(has_same_id) => true,
            None => branched.contains(&(&server, &answer.incarnation)),
        }
    };
    answers.iter().filter(is_outdated).map(|(&server, _)| server).collect()
}

fn require_none<'a>(unheard: impl Iterator<Item = &'a NodeId>) -> Result<(), Obstacle> {
    let unheard = BTreeSet::from_iter(unheard.copied());
    if unheard.is_empty() { Ok(()) } else { Err(Obstacle::Unheard(unheard)) }
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::{Ancestry, BranchId, ClusterId, LogEnd};
    use cutwater_runtime::simulated::SimulatedDisk;
    use cutwater_topology::SourceId;

    use super::*;
    use crate::consensus::branches::OwnHistory;

    const SOURCE: Publisher = Publisher::Source(SourceId(0));

    /// What one server of two sets has heard. The first three have the cut log, which ends at cut 1, and the others an empty source.
    fn check(
        me: usize,
        stages: [Stage; 6],
        testimonies: [Testimony; 6],
        confirmed: &ConfirmedWrites,
    ) -> Result<(), Obstacle> {
        let (sets, logs) = ([[0, 1, 2], [3, 4, 5]].map(|set| set.map(NodeId)), [Publisher::Cuts, SOURCE]);
        let servers = logs.into_iter().zip(sets.map(Vec::from)).collect();
        let empty = LogEnd { end: EntryId::default(), committed: 0, term: 0 };
        let histories = logs.map(|log| History { logs: [(log, empty)].into(), ..History::default() });
        let (damaged, known, branched, hosts) = Default::default();
        let cut = SeenCut { epoch: Default::default(), time: 0, cut: Cut(1), branch: None };
        let answer = |at: usize| Answer {
            folder: FolderId(at as _),
            seal: Seal::Intact,
            damaged: &damaged,
            incarnation: Incarnation(0),
            stage: stages[at],
            has_first_tenure: false,
            branched: &branched,
            last_tenure: None,
            known: &known,
            history: &histories[at / 3],
            holdings: Holdings { cut: Some(cut), catalog: 2, has_parked_logs: false },
            testimony: &testimonies[at],
            unheard_hosts: &[],
        };
        let answers = (0..6).map(|at| (NodeId(at), answer(at))).collect();
        let (own_logs, hosts) = ([logs[me / 3]].into(), Some(&hosts).filter(|_| me < 3));
        RollCall::new(NodeId(me), sets[me / 3].into(), (&servers, &own_logs), answers, hosts, confirmed).check()
    }

    /// The first so many have caught up, and the others are starting.
    fn running(count: usize) -> [Stage; 6] {
        std::array::from_fn(|at| if at < count { Stage::CaughtUp } else { Stage::Starting })
    }

    /// Bug 1291.
    #[test]
    fn a_server_of_the_cut_log_waits_for_a_host_that_any_of_the_three_knows() {
        let roster = Roster { version: 2, witnesses: ["joined".to_owned()].into(), ..Roster::default() };
        for (knowing, count) in [(0, 0), (0, 1), (1, 1), (2, 0)] {
            let mut testimonies = <[Testimony; 6]>::default();
            testimonies[knowing].roster = Some(roster.clone().into());
            let waits = Err(Obstacle::UnheardHosts(vec!["joined".to_owned()]));
            assert_eq!(check(2, running(count), testimonies, &Default::default()), waits);
        }
        assert_eq!(check(2, running(0), Default::default(), &Default::default()), Ok(()));
    }

    /// Bug 1291.
    #[test]
    fn a_source_goes_on_only_after_two_servers_of_the_cut_log() {
        let beside = |count| check(3, running(count), Default::default(), &Default::default());
        assert_eq!(beside(1), Err(Obstacle::Unheard([1, 2].map(NodeId).into())));
        assert_eq!(beside(2), Ok(()));
    }

    /// Bug 1273.
    #[test]
    fn a_cut_log_that_goes_on_is_blamed_only_if_nothing_else_is_in_the_way() {
        let ancestry = Ancestry::new(ClusterId(1), NodeId(3), &History::default()).into();
        let (entry, position) = (EntryId { term: 1, index: 4 }, Position(3));
        let (write, mut confirmed) =
            (ConfirmedWrite { log: SOURCE, entry, position, ancestry }, ConfirmedWrites::default());
        let history = OwnHistory::recover(&SimulatedDisk::new(0), NodeId(3));
        confirmed.hear(&Witness::Server(NodeId(0)), &write, &history);
        let lack = |count, confirmed| {
            let mut testimonies = <[Testimony; 6]>::default();
            testimonies[3].cut = Cut(2);
            match check(3, running(count), testimonies, confirmed) {
                Err(Obstacle::Loss(Loss::Behind { lacks, .. })) => lacks,
                other => panic!("{other:?}"),
            }
        };
        let (cuts, none) = (Lack::Cuts { has: Cut(1), known: Cut(2) }, ConfirmedWrites::default());
        assert_eq!(lack(3, &confirmed), Lack::Entries { log: SOURCE, position });
        assert_eq!([lack(0, &confirmed), lack(3, &none)], [cuts; 2]);
    }

    #[test]
    fn a_folder_of_an_earlier_format_is_outdated_once_a_mate_has_an_entry_in_their_branch() {
        let [old, witness] = [0, 1].map(NodeId);
        let start = EntryId { term: 1, index: 5 };
        let seats = BTreeMap::from([old, witness].map(|server| (server, Incarnation(0))));
        let branch =
            Branch { starts: BTreeMap::from([(Publisher::Cuts, start)]).into(), seats: seats.clone(), is_taken: false };
        let (damaged, known, testimony, none, branched) = Default::default();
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
                has_first_tenure: false,
                branched: &branched,
                last_tenure: None,
                known: &known,
                history,
                holdings: Holdings::default(),
                testimony: &testimony,
                unheard_hosts: &[],
            };
            let answers = [(old, answer(0, &none)), (witness, answer(1, &history))].into();
            assert_eq!(find_outdated(&answers).contains(&old), is_outdated);
        }
    }
}
