//! How a log moves to another set of servers. The catalog is the master of Vertical Paxos (Lamport, Malkhi and Zhou, 2009): for each
//! *generation* it names one set, which alone uses the terms from `generation << 32` on. The term before those is the *sealed* one. Nobody
//! campaigns or follows in it, and [recovery](crate::consensus::recovery) carries it like any other. The rules are:
//!
//! 1. The replicas of the new set are *dormant*. They take no part in anything, and copy only what the old set has committed. So a copy is
//!    a prefix of the log whatever becomes of the move.
//! 2. The old leader takes no more writes, commits what it has, and enters the sealed term. So does each replica that hears of that.
//! 3. A replica *attests* the log's end if all its entries are committed, its sealed term is durable, and a mate has said the same of its
//!    own term on their present link, with no later entry. That is how an election is won, so nothing else is or will be committed.
//!    The word of each by itself is not enough: one may have lost its disk, and recovered, before the other was sealed.
//! 4. The catalog gives the log to the new set once three processes have that end on their disks, or else leaves it with the old one.
//!    Either set then enters the generation. Those three processes have promised nothing before, and so need no recovery.
//! 5. No replica that lacks the end campaigns.
//!
//! `tests/transit_model.rs` searches a model of this.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use cutwater_protocol::EntryId;
use cutwater_runtime::{Fatal, Io};
use protobuf::Message as _;
use raft::{
    GetEntriesContext, INVALID_ID, Storage as _,
    prelude::{Message, MessageType},
};
use serde::{Deserialize, Serialize};

use super::{Group, handover::Probe};
use crate::{
    consensus::{
        Members, PeerMessage, Peers,
        recovery::Recovery,
        transfer::{Transfer, offered_index},
    },
    storage::SnapshotChunk,
};

/// About so much is copied at a time.
const PIECE_BYTES: u64 = cutwater_runtime::kib(256) as u64;

/// A replica's part in the moves of its log.
#[derive(Default)]
pub(super) struct Transit {
    is_dormant: bool,
    /// The sealed term that it is to enter, if it leads.
    sealing: Option<u64>,
    /// The sealed term and the last entry of each mate that has told of them on its present link.
    sealed_mates: BTreeMap<u64, (u64, EntryId)>,
    /// Whether it has told of its own since the last tick.
    has_told: bool,
    /// Where the log ended when it came to this set.
    arrived_with: u64,
}

/// What a dormant replica asks of one of the old set.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Want {
    EntriesAfter(u64),
    Chunk {
        index: u64,
        chunk: u64,
    },
    /// While it loads a snapshot: that the entries after it be kept.
    Time,
}

/// The answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Piece {
    /// An append or the offer of a snapshot, as Raft would send it.
    Raft(Bytes),
    Chunk {
        index: u64,
        chunk: SnapshotChunk,
    },
}

pub(crate) fn first_term(generation: u64) -> u64 {
    generation << EntryId::GENERATION_SHIFT
}

fn is_sealed(term: u64) -> bool {
    term as u32 == u32::MAX
}

impl Group {
    pub(crate) fn is_dormant(&self) -> bool {
        self.transit.is_dormant
    }

    /// Whether it is dormant or sealed, and so has no part in Raft.
    pub(super) fn stands_still(&self) -> bool {
        self.is_dormant() || is_sealed(self.raft.term)
    }

    /// Whether it is dormant, or no later term than its sealed one has sent this.
    pub(super) fn is_deaf_to(&self, message: &Message) -> bool {
        self.is_dormant() || is_sealed(self.raft.term) && message.term <= self.raft.term
    }

    pub(super) fn is_sealing(&self) -> bool {
        self.transit.sealing.is_some_and(|term| term > self.raft.term)
    }

    /// Rule 5.
    pub(super) fn has_what_arrived(&self) -> bool {
        self.raft.raft_log.last_index() >= self.transit.arrived_with
    }

    /// The log is not its set's.
    pub(crate) fn make_dormant(&mut self) {
        if !self.is_dormant() {
            self.transit = Transit { is_dormant: true, ..Transit::default() };
            self.raft.become_follower(self.raft.term, INVALID_ID);
            self.held_messages.clear();
            (self.recovery, self.handover, self.probe) = (Some(Recovery::default()), None, Probe::Done);
            self.is_ahead_of_wal = false;
        }
    }

    /// The log is its set's in a generation, and came to that with so many entries. This is rule 4.
    pub(crate) fn enter_generation(&mut self, generation: u64, arrived_with: u64, has_promised_nothing: bool) {
        self.transit.arrived_with = arrived_with;
        if std::mem::take(&mut self.transit.is_dormant) {
            self.raft.become_follower(self.raft.term, INVALID_ID);
            self.leader_commit = 0;
            self.recovery.take_if(|_| has_promised_nothing);
        }
        if self.raft.term < first_term(generation) {
            self.enter_term_as_voted(first_term(generation));
            self.hasten_election();
        }
    }

    /// Says whether the log is to be sealed, for the move of some generation.
    pub(crate) fn seal_for(&mut self, generation: Option<u64>) {
        self.transit.sealing = generation.map(|generation| first_term(generation) - 1);
    }

    /// Rule 2, at a replica that has `applied` the entries up to an index.
    pub(crate) fn seal_if_drained(&mut self, applied: u64) {
        if self.is_sealing() && self.leads().is_some() && applied == self.raft.raft_log.last_index() {
            self.enter_term_as_voted(self.transit.sealing.expect("it is sealing"));
        }
    }

    pub(super) fn on_sealed(&mut self, from: u64, term: u64, end: EntryId) {
        if term > self.raft.term {
            self.enter_term_as_voted(term);
        }
        self.transit.sealed_mates.insert(from, (term, end));
    }

    pub(super) fn forget_seal_of(&mut self, mate: u64) {
        self.transit.sealed_mates.remove(&mate);
    }

    /// Tells the mates that it is sealed: as soon as that is durable, and `again` at each tick.
    pub(super) fn tell_of_seal(&mut self, peers: &mut Peers, again: bool) {
        self.transit.has_told &= !again;
        if self.is_durably_sealed() && !std::mem::replace(&mut self.transit.has_told, true) {
            self.broadcast(peers, &PeerMessage::Sealed { term: self.raft.term, end: self.store().end() });
        }
    }

    /// Rule 3, for the move of some generation.
    pub(crate) fn attested_end(&self, generation: u64) -> Option<EntryId> {
        let (term, end) = (first_term(generation) - 1, self.committed_end()?);
        let is_seconded =
            self.transit.sealed_mates.values().any(|&(its_term, its_end)| its_term == term && its_end <= end);
        (self.raft.term == term && self.is_durably_sealed() && is_seconded).then_some(end)
    }

    /// Its last entry, if that is durable and known to be committed.
    pub(crate) fn committed_end(&self) -> Option<EntryId> {
        (self.uncommitted() == 0 && self.is_written()).then(|| self.store().end())
    }

    fn is_durably_sealed(&self) -> bool {
        is_sealed(self.raft.term) && !self.is_recovering() && self.is_written() && self.probe == Probe::Done
    }

    fn is_written(&self) -> bool {
        let has_unstable = !self.raft.raft_log.unstable_entries().is_empty();
        !has_unstable && self.writes.is_empty() && self.store().vote.term == self.raft.term
    }

    /// What it is to copy next for the move of some generation. Nothing while it waits for its disk, or if that move is long over.
    pub(crate) fn want(&self, generation: u64) -> Option<Want> {
        let want = match self.transfer.as_ref().map(Transfer::request) {
            Some(Some(PeerMessage::FetchSnapshotChunk { index, chunk })) => Want::Chunk { index, chunk },
            Some(_) => Want::Time,
            None => Want::EntriesAfter(self.committed()),
        };
        (self.is_dormant() && self.is_written() && self.raft.term < first_term(generation)).then_some(want)
    }

    /// Rule 1, at a replica of the old set. It compacts nothing meanwhile.
    pub(crate) fn give(&mut self, want: Want) -> io::Result<Option<Piece>> {
        self.wake();
        self.keep_snapshot(self.store().base().index);
        let (log, committed) = (&self.raft.raft_log, self.committed());
        let message = match want {
            Want::EntriesAfter(after) if after < self.store().base().index => {
                let snapshot = self.raft.store().snapshot(0, 0).expect("it only names the snapshot");
                Message { msg_type: MessageType::MsgSnapshot, snapshot: Some(snapshot).into(), ..Message::default() }
            }
            Want::EntriesAfter(index) if index <= committed => {
                let entries = log.slice(index + 1, committed + 1, PIECE_BYTES, GetEntriesContext::empty(false));
                let (Ok(entries), Ok(log_term)) = (entries, log.term(index)) else { return Ok(None) };
                let (msg_type, entries) = (MessageType::MsgAppend, entries.into());
                Message { msg_type, index, log_term, entries, commit: committed, ..Message::default() }
            }
            Want::Chunk { index, chunk } => {
                let snapshot = self.store().snapshot().filter(|_| self.store().base().index == index);
                return snapshot.map(|it| Ok(Piece::Chunk { index, chunk: it.chunk(chunk)? })).transpose();
            }
            Want::EntriesAfter(_) | Want::Time => return Ok(None),
        };
        Ok(Some(Piece::Raft(message.write_to_bytes().expect("every message can be encoded").into())))
    }

    /// Takes a piece as if from a leader in the sealed term. Returns whether it now has all that its giver knew to be committed.
    pub(crate) fn take(&mut self, io: &mut dyn Io, generation: u64, piece: Piece) -> Result<bool, Fatal> {
        let from = Members::IDS[self.raft.id as usize % 3];
        match piece {
            Piece::Raft(bytes) => {
                let message = Message::parse_from_carllerche_bytes(&bytes).map_err(Fatal::malformed::<Message>)?;
                let message = Message { from, to: self.raft.id, term: first_term(generation) - 1, ..message };
                if message.msg_type == MessageType::MsgAppend {
                    let commit = message.commit;
                    self.step(message);
                    return Ok(self.committed() >= commit);
                } else if offered_index(&message) > self.committed() && !self.needs_snapshot() {
                    self.transfer = Some(Transfer::start(io, &self.store().files, message)?);
                }
            }
            Piece::Chunk { index, chunk } => {
                self.transfer.as_mut().map_or(Ok(false), |transfer| transfer.receive(io, from, index, &chunk))?;
            }
        }
        Ok(false)
    }

    /// It turns to another giver, whose snapshot has other bytes, or takes no more pieces.
    pub(crate) fn leave_giver(&mut self) -> io::Result<()> {
        self.abandon_transfer_if(|transfer| transfer.loading.is_none())
    }
}
