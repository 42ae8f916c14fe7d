//! Pairs: how two servers of a set go on through their own restarts while the third is down.
//!
//! A server that starts must hear both mates, as its disk may be old and it may have committed with either. One mate is enough only if
//! it was recorded beforehand that the server commits nothing without that one. So two servers that have both missed the third for a
//! while become *partners*, much as Kafka shrinks its in-sync replicas:
//!
//! 1. Each *pledges*, once all its logs have recovered: it shuts the third out of Raft, and tells the other a new nonce and where its logs end.
//! 2. Each records the pair of nonces on its disk, once that has all that its partner had. Every commit is then on both disks.
//! 3. A process that finds a pair of its incarnation on its disk keeps the pledge. It does without the third if its partner's disk has
//!    the same pair, and its partner still keeps the pledge as it answers for [recovery](super::recovery).
//! 4. A server with a pair exchanges no message of recovery with a partner that lacks it. It first takes the pair off its own disk.
//! 5. Both do that when either hears the third. Each lets the third in only once the other has done so too.
//!
//! So while a disk that has not gone back has a pair, its partner's disks either have never had it, or have nothing that it lacks.
//! `tests/pair_model` checks that, and that each rule is needed. The price is rule 5: a partner and the third cannot go on without the other partner.

use std::{collections::BTreeMap, io};

use cutwater_protocol::EntryId;
use cutwater_runtime::{Disk, Io, NodeId};
use cutwater_topology::Publisher;
use serde::{Deserialize, Serialize};

use crate::storage::small_file::{self, Writer};

const FILE: &str = "pair";

/// How far each of a server's logs has come.
pub(crate) type Ends = BTreeMap<Publisher, EntryId>;

/// One server's record of a pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Pair {
    pub(super) partner: NodeId,
    pub(super) own: u64,
    pub(super) theirs: u64,
}

impl Pair {
    /// As the partner records it, if this is the record of `server`.
    pub(super) fn mirrored(self, server: NodeId) -> Pair {
        Pair { partner: server, own: self.theirs, theirs: self.own }
    }

    fn is_kept_by(&self, stance: &Stance) -> bool {
        matches!(stance, Stance::Pledge { nonce, .. } if *nonce == self.theirs)
    }
}

/// What a server tells a mate: first on each link, and whenever it changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stance {
    /// It wants no pair with this mate.
    Open,
    /// It would pledge.
    MissesThird,
    /// The ends are those at the time of the pledge, unless an earlier process has made it.
    Pledge { nonce: u64, ends: Option<Ends> },
}

/// What a server knows of one mate at a tick.
#[derive(Clone, Copy)]
pub(super) struct Mate<'a> {
    pub(super) id: NodeId,
    /// Its latest on the present link.
    pub(super) stance: Option<&'a Stance>,
    /// Whether it has been heard just now.
    pub(super) is_heard: bool,
    /// Whether it has been silent for long enough to do without it.
    pub(super) is_missed: bool,
}

/// What a pair needs to know of a server's logs.
pub(crate) trait Logs {
    /// How far a partner's disk must come to have all that each has promised, or `None` for one that is recovering.
    fn promised(&self) -> BTreeMap<Publisher, Option<EntryId>>;

    /// Whether its own disk has come that far.
    fn have_saved(&self, ends: &Ends) -> bool;
}

enum State {
    /// With the mate that it would pledge to.
    Open(Option<NodeId>),
    /// No disk of this server has had this nonce, so it may take the pledge back unasked.
    Pledged {
        partner: NodeId,
        nonce: u64,
        ends: Ends,
    },
    /// The pair is on its disk, or on the way there.
    Paired(Pair, Option<Ends>),
    Ending(Pair),
}

/// One server's part in a pair.
pub(super) struct Pairing {
    state: State,
    file: Writer<Option<Pair>>,
}

impl Pairing {
    /// Reads the disk. A file that cannot be read is removed, or it might bring back a pair that has ended.
    pub(super) fn recover(disk: &dyn Disk, may_be_partner: impl Fn(NodeId) -> bool) -> io::Result<Pairing> {
        let found: Option<Option<Pair>> = small_file::read(disk, FILE).ok().flatten();
        let pair = found.flatten().filter(|pair| may_be_partner(pair.partner));
        if pair.is_none() && disk.list()?.iter().any(|name| name == FILE) {
            disk.remove(FILE).and_then(|()| disk.sync_names())?;
        }
        let state = pair.map_or(State::Open(None), |pair| State::Paired(pair, None));
        Ok(Pairing { state, file: Writer::new(FILE, pair) })
    }

    /// The pair that is on its disk, and is to stay there.
    pub(super) fn pair(&self) -> Option<Pair> {
        self.wanted().filter(|&pair| *self.file.durable() == Some(pair))
    }

    /// The only mate that it exchanges Raft's messages with, if it shuts out the other.
    pub(super) fn partner(&self) -> Option<NodeId> {
        match self.state {
            State::Open(_) => None,
            State::Pledged { partner, .. } => Some(partner),
            State::Paired(pair, _) | State::Ending(pair) => Some(pair.partner),
        }
    }

    pub(super) fn stance_for(&self, mate: NodeId) -> Stance {
        match &self.state {
            State::Open(wanted) if *wanted == Some(mate) => Stance::MissesThird,
            _ if self.partner() != Some(mate) => Stance::Open,
            State::Pledged { nonce, ends, .. } => Stance::Pledge { nonce: *nonce, ends: Some(ends.clone()) },
            State::Paired(pair, ends) => Stance::Pledge { nonce: pair.own, ends: ends.clone() },
            _ => self.maybe_on_disk().map_or(Stance::Open, |pair| Stance::Pledge { nonce: pair.own, ends: None }),
        }
    }

    /// Whether its disk may have a pair with a mate, and if so whether that mate is known to keep its pledge. See rules 3 and 4.
    pub(super) fn is_kept_by(&self, mate: NodeId, stance: Option<&Stance>) -> Option<bool> {
        let pair = self.maybe_on_disk().filter(|pair| pair.partner == mate)?;
        Some(stance.is_some_and(|stance| pair.is_kept_by(stance)))
    }

    /// Takes the next step, if one is due. It pledges only once it knows what it has `promised`. Each mate is then to be told its stance.
    pub(super) fn tick(
        &mut self,
        io: &mut dyn Io,
        [one, other]: [Mate; 2],
        promised: Option<Ends>,
        logs: &dyn Logs,
    ) -> io::Result<()> {
        let is_one = self.partner().map_or(other.is_missed, |partner| partner == one.id);
        let (partner, third) = if is_one { (one, other) } else { (other, one) };
        if let Some(next) = self.next(io, partner, third, promised, logs) {
            self.state = next;
        }
        self.file.poll(io, &self.wanted()).map(drop)
    }

    fn next(
        &self,
        io: &mut dyn Io,
        partner: Mate,
        third: Mate,
        promised: Option<Ends>,
        logs: &dyn Logs,
    ) -> Option<State> {
        match (&self.state, partner.stance) {
            (State::Open(_), stance) => Some(match (promised.filter(|_| third.is_missed), stance) {
                (Some(ends), Some(Stance::MissesThird | Stance::Pledge { ends: Some(_), .. })) => {
                    State::Pledged { partner: partner.id, nonce: io.random(), ends }
                }
                (ends, _) => State::Open(ends.map(|_| partner.id)),
            }),
            (State::Pledged { .. }, stance) if !third.is_missed || stance == Some(&Stance::Open) => {
                Some(State::Open(None))
            }
            (State::Pledged { nonce: own, ends, .. }, Some(Stance::Pledge { nonce, ends: Some(theirs) })) => {
                let pair = Pair { partner: partner.id, own: *own, theirs: *nonce };
                logs.have_saved(theirs).then(|| State::Paired(pair, Some(ends.clone())))
            }
            // While its partner is away the pair cannot end, and that one may need it to return.
            (&State::Paired(pair, _), Some(stance)) => {
                (!pair.is_kept_by(stance) || third.is_heard && partner.is_heard).then_some(State::Ending(pair))
            }
            (State::Ending(pair), Some(stance)) => {
                (self.maybe_on_disk().is_none() && !pair.is_kept_by(stance)).then_some(State::Open(None))
            }
            _ => None,
        }
    }

    fn wanted(&self) -> Option<Pair> {
        if let State::Paired(pair, _) = self.state { Some(pair) } else { None }
    }

    fn maybe_on_disk(&self) -> Option<Pair> {
        match self.state {
            State::Ending(pair) if self.file.durable().is_some() || self.file.is_writing() => Some(pair),
            _ => self.wanted(),
        }
    }
}
