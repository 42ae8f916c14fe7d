//! One replica's part in its log's Raft group.
//!
//! A leader sends entries while its own fsync is under way, and counts itself towards a majority only after it
//! (dissertation §10.2.1). A message that promises something about the disk, an acknowledgement or a vote, is held
//! until all that the replica wrote before it is durable (§3.8).
//!
//! # How raft-rs is used
//!
//! The library's supported interface is `RawNode`, with its cycle of `Ready` and `advance`. This module bypasses it,
//! and drives the inner [`Raft`] directly. A `Ready` hands over committed entries for the caller to apply, while a
//! replica here reads them from its store at its own pace, and may learn from a cut that they are committed. So
//! [`Group::drive`] does the work of `Ready` itself: it takes `msgs` and the unstable entries, and calls
//! `stable_entries` and `on_persist_entries`.
//!
//! It also writes state that the library makes public, but expects to change only by itself:
//!
//! | state | where | why |
//! |---|---|---|
//! | a peer's `Progress`, and `msgs` | [`Group::on_connect`] | the peer may have lost what it had acknowledged |
//! | a peer's `Progress` | `window` | the answer to a heartbeat is not always to bring one more append |
//! | `term`, `vote` | `enter_term_as_voted` | this replica may have voted in that term before its disk went back |
//! | `raft_log.committed` | [`Group::commit_if_present`] | a cut names only committed entries |
//! | `raft_log.applied` | `mark_committed_as_applied` | saves a scan for membership changes |
//! | `election_elapsed` | `leadership`, `sleep`, `enter_term_as_voted` | elections start in a fixed order, early after a disconnect, and never at a replica that cannot serve |
//!
//! So the code depends on the internals of raft-rs 0.7, and a new version needs each of these checked against its
//! source.

mod handover;
mod leadership;
mod sleep;
mod snapshots;
mod stopping;
mod transit;
mod window;

use std::{cell::Cell, collections::VecDeque, io, sync::Arc, time::Duration};

use bytes::Bytes;
use cutwater_protocol::{EntryId, LogEnd};
use cutwater_runtime::{Fatal, File, Io, NodeId};
use cutwater_topology::Publisher;
pub(crate) use leadership::Conditions;
use protobuf::Message as _;
use raft::{
    Config, INVALID_ID, Progress, Raft, StateRole,
    prelude::{Message, MessageType},
};

use self::{
    handover::{Handover, Probe},
    sleep::Sleep,
    transit::Transit,
};
pub(crate) use self::{
    sleep::SILENT_TICKS,
    transit::{Piece, Want, first_term},
};
use super::{
    Envelope, Members, PeerMessage, Peers,
    preference::Preference,
    raft_store::RaftStore,
    recovery::Recovery,
    transfer::{Loading, Transfer, offered_index},
};
use crate::storage::{Entry, EntryRange, LogStore, Lsn, Vote, Wal};

/// The time between two calls of [`Group::tick`].
pub(crate) const TICK: Duration = Duration::from_millis(100);
const HEARTBEAT_TICKS: usize = 2;
/// For how long after hearing its leader a follower votes for nobody else.
const LEASE_TICKS: usize = 10;
/// Replicas campaign this far apart after the lease, in their order. That needs no randomness, and splits no votes for
/// long.
const STAGGER_TICKS: usize = 2;
/// A snapshot of which no chunk has been fetched for this long is offered again, and may be replaced.
const SNAPSHOT_TIMEOUT_TICKS: u32 = 50;
/// A follower is sent at most this many messages ahead of its acknowledgements, each of about `APPEND_BYTES`.
const APPENDS_IN_FLIGHT: usize = 16;
const APPEND_BYTES: u64 = cutwater_runtime::kib(64) as u64;

pub(crate) struct Group {
    log: Publisher,
    pub(crate) members: Members,
    raft: Raft<RaftStore>,
    recovery: Option<Recovery>,
    /// Whether the replica could serve at once if it were elected.
    is_electable: bool,
    /// The log's last entry as of each write that is not yet durable.
    writes: VecDeque<(Lsn, EntryId)>,
    /// Messages that wait for a write to be durable.
    held_messages: VecDeque<(Lsn, Message)>,
    transfer: Option<Transfer>,
    /// The job of a transfer that was abandoned, which keeps its file open.
    abandoned: Option<Loading>,
    /// The ticks for which the snapshot still counts as being fetched by a follower.
    snapshot_in_flight_ticks: u32,
    catch_up: snapshots::CatchUp,
    /// The commit index in the leader's latest append.
    leader_commit: u64,
    preference: Preference,
    /// The replica that is too slow to lead.
    avoided: Option<u64>,
    /// The other follower's request for a pre-vote, if that has come within the lease, and how many ticks ago.
    early_pre_vote: Option<(Message, usize)>,
    handover: Option<Handover>,
    probe: Probe,
    /// Whether it has something that the write-ahead log shows only once that probe is done.
    is_ahead_of_wal: bool,
    sleep: Sleep,
    transit: Transit,
    /// For each follower, whether it has been sent an append beyond its window in this tick.
    has_resent: [bool; 3],
    ticks_kept_up: u32,
    ticks_resigning: u32,
    /// Whether its host is about to stop.
    is_stopping: bool,
    /// The last term in which it knew a leader, or was recovering.
    stable_term: u64,
    ticks_skipped: u64,
    /// The ticks for which another replica still counts as [ready](PeerMessage::ReadyToVote).
    peer_is_ready: usize,
    /// The layout's slack.
    slack_ticks: usize,
}

/// A round of reads for which the followers have confirmed their leader.
#[derive(Clone, Copy)]
pub(crate) struct ConfirmedRead {
    pub(crate) round: u64,
    /// The index that those reads must see.
    pub(crate) index: u64,
}

impl Group {
    /// A replica that is recovering. All of its store must be durable.
    pub(crate) fn new(
        log: Publisher,
        members: Members,
        me: NodeId,
        mut store: LogStore,
        slack: Duration,
    ) -> Result<Self, Fatal> {
        let id = members.id(me).expect("a replica is a member");
        if store.vote.term < store.end().term {
            store.vote = Vote { term: store.end().term, candidate: id };
        }
        let slack_ticks = slack.div_duration_f32(TICK).ceil() as usize;
        let lease_ticks = LEASE_TICKS + slack_ticks;
        let timeout = lease_ticks + (STAGGER_TICKS + slack_ticks) * id as usize;
        let config = Config {
            id,
            applied: store.archived(),
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: lease_ticks,
            // A range of one value makes the library's only random draw a constant.
            min_election_tick: timeout,
            max_election_tick: timeout + 1,
            pre_vote: true,
            check_quorum: true,
            max_inflight_msgs: APPENDS_IN_FLIGHT,
            max_size_per_msg: APPEND_BYTES,
            // The followers of other logs learn from each cut what is committed, and have no use for it earlier.
            skip_bcast_commit: log != Publisher::Cuts,
            ..Config::default()
        };
        let store = RaftStore { store, failure: Cell::new(None) };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Ok(Group {
            log,
            members,
            raft: Raft::new(&config, store, &logger).map_err(Fatal::config)?,
            recovery: Some(Recovery::default()),
            is_electable: false,
            writes: VecDeque::new(),
            held_messages: VecDeque::new(),
            transfer: None,
            abandoned: None,
            snapshot_in_flight_ticks: 0,
            catch_up: Default::default(),
            leader_commit: 0,
            preference: Preference::new(Members::FIRST),
            avoided: None,
            early_pre_vote: None,
            handover: None,
            probe: Probe::Done,
            is_ahead_of_wal: false,
            sleep: Sleep::Awake(0),
            transit: Transit::default(),
            has_resent: [false; 3],
            ticks_kept_up: 0,
            ticks_resigning: 0,
            is_stopping: false,
            stable_term: 0,
            ticks_skipped: 0,
            peer_is_ready: 0,
            slack_ticks,
        })
    }

    /// The log, as of the last [`Group::drive`].
    pub(crate) fn store(&self) -> &LogStore {
        &self.raft.store().store
    }

    pub(crate) fn store_mut(&mut self) -> &mut LogStore {
        &mut self.raft.mut_store().store
    }

    pub(crate) fn term(&self) -> u64 {
        self.raft.term
    }

    /// The term in which it leads, if it does.
    pub(crate) fn leads(&self) -> Option<u64> {
        (self.raft.state == StateRole::Leader).then_some(self.raft.term)
    }

    pub(crate) fn committed(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub(crate) fn log_end(&self) -> LogEnd {
        LogEnd { end: self.store().end(), committed: self.committed(), term: self.raft.term }
    }

    /// How many entries it has beyond those that are known to be committed.
    pub(crate) fn uncommitted(&self) -> u64 {
        self.raft.raft_log.last_index() - self.committed()
    }

    pub(crate) fn is_recovering(&self) -> bool {
        self.recovery.is_some()
    }

    /// Does without recovery, as its store has all that its seat has promised.
    pub(crate) fn resume(&mut self) {
        self.recovery = None;
    }

    /// Whether a folder that reaches the write-ahead log's durable end has all that this seat has promised.
    pub(crate) fn is_covered_by_wal(&self) -> bool {
        !self.is_recovering() && !self.is_ahead_of_wal
    }

    /// Whether it is recovering, knows its target, and is being sent the entries up to there.
    pub(crate) fn is_catching_up(&self) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.target().is_some())
    }

    /// Whether the log has an entry that a cut names. If so, it is committed up to there, whatever the leader has said.
    pub(crate) fn commit_if_present(&mut self, end: EntryId) -> bool {
        let is_present = self.store().contains(end);
        if is_present {
            self.raft.raft_log.commit_to(end.index);
        }
        is_present
    }

    /// Whether [`Group::propose`] may be called: it leads, and is neither handing over nor sealing.
    pub(crate) fn takes_proposals(&self) -> bool {
        self.leads().is_some() && self.raft.lead_transferee.is_none() && !self.is_sealing()
    }

    /// Appends at least one entry, and returns the id of the first.
    pub(crate) fn propose(&mut self, data: impl Iterator<Item = Bytes>) -> EntryId {
        let first = EntryId { term: self.raft.term, index: self.raft.raft_log.last_index() + 1 };
        let mut message = self.local(MessageType::MsgPropose);
        message.entries = data.map(raft_entry).collect();
        self.raft.step(message).expect("a leader that takes proposals");
        first
    }

    /// Starts a round of ReadIndex (dissertation §6.4), which asks the followers whether it still leads. Returns false
    /// if it cannot yet, as nothing of its term is committed.
    pub(crate) fn begin_read(&mut self, round: u64) -> bool {
        if self.leads().is_none() || !self.raft.commit_to_current_term() {
            return false;
        }
        let mut message = self.local(MessageType::MsgReadIndex);
        message.entries.push(raft_entry(Bytes::copy_from_slice(&round.to_le_bytes())));
        self.step(message);
        true
    }

    /// The latest round of reads that the followers have confirmed.
    pub(crate) fn confirmed_read(&mut self) -> Option<ConfirmedRead> {
        let read = self.raft.read_states.drain(..).next_back()?;
        let round = u64::from_le_bytes(read.request_ctx.try_into().expect("a round's number"));
        Some(ConfirmedRead { round, index: read.index })
    }

    /// There is a new link to a server, which may have restarted with any disk. This is guard 2 of
    /// [recovery](super::recovery).
    pub(crate) fn on_connect(&mut self, node: NodeId, peers: &mut Peers) -> io::Result<()> {
        let Some(peer) = self.members.id(node).filter(|_| !self.is_dormant()) else { return Ok(()) };
        self.forget_seal_of(peer);
        self.raft.msgs.retain(|message| message.to != peer);
        self.held_messages.retain(|(_, message)| message.to != peer);
        self.early_pre_vote = None;
        let mut progress = Progress::new(self.raft.raft_log.last_index() + 1, APPENDS_IN_FLIGHT);
        progress.recent_active = true;
        *self.raft.mut_prs().get_mut(peer).expect("a member") = progress;
        if self.is_recovering() {
            self.send_to(peers, peer, PeerMessage::RecoveryRequest);
        }
        self.abandon_transfer_if(|transfer| transfer.offer.from == peer)
    }

    /// Another process has a server's seat, so its answer is void, as after a move.
    pub(crate) fn on_shut_out(&mut self, node: NodeId) {
        self.members.id(node).into_iter().for_each(|peer| self.forget_seal_of(peer));
        if let Some((recovery, peer)) = self.recovery.as_mut().zip(self.members.id(node)) {
            recovery.forget_answer(peer);
        }
    }

    /// A server has moved. This is rule 3 of the [fence](super::fence).
    pub(crate) fn on_moved(&mut self, node: NodeId) {
        self.on_shut_out(node);
        if self.leaver() == self.members.id(node) {
            self.handover = None;
        }
    }

    /// Handles a message from another replica.
    pub(crate) fn on_message(
        &mut self,
        io: &mut dyn Io,
        node: NodeId,
        message: PeerMessage,
        wal: &Wal,
        peers: &mut Peers,
    ) -> Result<(), Fatal> {
        let from = self.members.id(node).ok_or_else(|| Fatal::protocol("a Raft message from no member"))?;
        if self.is_dormant() {
            return Ok(());
        } else if !matches!(message, PeerMessage::Raft(_)) {
            self.wake();
        }
        match message {
            PeerMessage::Raft(bytes) => {
                let message = Message::parse_from_carllerche_bytes(&bytes).map_err(Fatal::malformed::<Message>)?;
                self.wake_by(&message);
                if message.entries.is_empty() || !wal.is_full() {
                    self.receive(io, message, peers)?;
                }
            }
            PeerMessage::RecoveryRequest => {
                let end = self.end_to_recover(wal.is_slow(io.now()));
                self.send_to(peers, from, PeerMessage::RecoveryState { term: self.raft.term, end });
            }
            PeerMessage::RecoveryState { term, end } => {
                if self.recovery.as_mut().is_some_and(|recovery| recovery.on_answer(from, end))
                    && term >= self.raft.term
                {
                    self.enter_term_as_voted(term);
                }
            }
            PeerMessage::ReadyToVote => self.peer_is_ready = self.raft.election_timeout(),
            PeerMessage::Synced { leaver } => self.on_stayer_synced(leaver),
            PeerMessage::Prefer(id) => self.preference = Preference::new(id),
            PeerMessage::FetchSnapshotChunk { index, chunk } => {
                if let Some(snapshot) = self.store().snapshot().filter(|_| self.store().base().index == index) {
                    self.send_to(peers, from, PeerMessage::SnapshotChunk { index, chunk: snapshot.chunk(chunk)? });
                    self.snapshot_in_flight_ticks = SNAPSHOT_TIMEOUT_TICKS;
                } else {
                    // A compaction that ran as it was offered has replaced it. The next offer must come before another can begin.
                    self.withdraw_offer(from, |offered| offered == index);
                }
            }
            PeerMessage::Sleep(end) => self.on_sleep(from, end),
            PeerMessage::Wake => {}
            PeerMessage::Sealed { term, end } => self.on_sealed(from, term, end),
            PeerMessage::KeepSnapshot { index } => self.keep_snapshot(index),
            PeerMessage::SnapshotChunk { index, chunk } => {
                if let Some(transfer) = &mut self.transfer
                    && transfer.receive(io, from, index, &chunk)?
                {
                    self.fetch(peers);
                }
            }
        }
        Ok(())
    }

    /// Does what a `Ready` would ask for: gives the write-ahead log what is new, and sends what may be sent.
    pub(crate) fn drive(&mut self, wal: &mut Wal, peers: &mut Peers) -> io::Result<()> {
        self.write(wal);
        while let Some((_, end)) = self.writes.pop_front_if(|(lsn, _)| *lsn <= wal.durable()) {
            self.raft.on_persist_entries(end.index, end.term);
        }
        if matches!(self.probe, Probe::Written(lsn) if lsn <= wal.durable()) {
            (self.probe, self.is_ahead_of_wal) = (Probe::Done, false);
        }
        if let Some(target) = self.recovery.as_ref().and_then(Recovery::target)
            && self.store().at(self.raft.raft_log.persisted) >= Some(target)
            // A mate's disk may be lost from then on, and with it the only durable seal.
            && (!self.stands_still() || self.writes.is_empty())
        {
            tracing::debug!("{:?}: recovered", self.log);
            self.recovery = None;
            // No note may cover it before its term is durable too.
            if let Some(&(lsn, _)) = self.writes.back().filter(|_| self.probe != Probe::Wanted) {
                self.probe = Probe::Written(lsn);
            }
            self.is_ahead_of_wal = self.probe != Probe::Done;
        }
        let last_write = self.writes.back().map_or(wal.durable(), |&(lsn, _)| lsn);
        self.tell_of_seal(peers, false);
        if self.is_dormant() {
            self.raft.msgs.clear();
        }
        for message in std::mem::take(&mut self.raft.msgs) {
            use MessageType::{MsgAppendResponse, MsgRequestVote, MsgRequestVoteResponse};
            match message.msg_type {
                MsgAppendResponse | MsgRequestVote | MsgRequestVoteResponse => self.hold(last_write, message),
                _ => self.send(peers, &message),
            }
        }
        while let Some((_, message)) = self.held_messages.pop_front_if(|(lsn, _)| *lsn <= wal.durable()) {
            self.send(peers, &message);
        }
        self.raft.store().failure.take().map_or(Ok(()), Err)
    }

    /// Whether it has nothing to write or send, and waits for no disk.
    pub(crate) fn is_at_rest(&self) -> bool {
        let is_written = self.raft.raft_log.unstable_entries().is_empty() && self.writes.is_empty();
        let is_sent = self.raft.msgs.is_empty() && self.held_messages.is_empty();
        is_written && is_sent && self.probe == Probe::Done && self.recovery.is_none() && self.transfer.is_none()
    }

    /// Rewrites to a new write-ahead log what is not in the archive, and returns the archive's files to sync.
    pub(crate) fn checkpoint(&mut self, wal: &mut Wal) -> io::Result<Vec<Arc<dyn File>>> {
        self.write(wal);
        let committed = self.committed();
        let (tail, archives) = self.store_mut().checkpoint(committed)?;
        wal.write(self.log, self.store().vote, &tail);
        Ok(archives)
    }

    fn receive(&mut self, io: &mut dyn Io, message: Message, peers: &mut Peers) -> Result<(), Fatal> {
        let is_barred = self.recovery.as_ref().is_some_and(|recovery| !recovery.admits(&message));
        if is_barred || self.ignores(&message) || self.is_deaf_to(&message) {
            return Ok(());
        }
        self.note_sender(message.from);
        let current = message.term >= self.raft.term;
        match message.msg_type {
            MessageType::MsgTimeoutNow if !self.is_electable => return Ok(()),
            MessageType::MsgRequestPreVote if self.is_following() => {
                self.on_pre_vote(message);
                return Ok(());
            }
            MessageType::MsgHeartbeatResponse => {
                self.on_heartbeat_response(message);
                return Ok(());
            }
            MessageType::MsgAppend if current => self.leader_commit = message.commit,
            MessageType::MsgSnapshot if current => {
                let index = offered_index(&message);
                let is_present = self.raft.raft_log.match_term(index, message.get_snapshot().get_metadata().term);
                if !is_present && index >= self.committed() {
                    return Ok(self.accept_offer(io, message, peers)?);
                }
            }
            _ => {}
        }
        self.step(message);
        Ok(())
    }

    /// How far a peer must [recover](super::recovery) for this replica's sake. What is only in memory, and not known to be
    /// committed, has been promised to nobody. A slow disk leaves that out, as it may never let this replica lead and send it.
    fn end_to_recover(&self, disk_is_slow: bool) -> EntryId {
        let log = &self.raft.raft_log;
        let promised = self.store().at(log.persisted.max(log.committed)).filter(|_| disk_is_slow);
        promised.unwrap_or_else(|| EntryId { term: log.last_term(), index: log.last_index() })
    }

    /// Enters a term in which this replica may have voted before it restarted. This is guard 3 of
    /// [recovery](super::recovery).
    fn enter_term_as_voted(&mut self, term: u64) {
        let elapsed = self.raft.election_elapsed;
        self.raft.become_follower(term, INVALID_ID);
        self.raft.vote = self.raft.id;
        self.raft.election_elapsed = elapsed;
        self.stable_term = term;
    }

    fn write(&mut self, wal: &mut Wal) {
        let vote = Vote { term: self.raft.term, candidate: self.raft.vote };
        let unstable = self.raft.raft_log.unstable_entries();
        let is_probe = self.probe == Probe::Wanted && !self.is_recovering();
        if unstable.is_empty() && vote == self.store().vote && !is_probe {
            return;
        }
        let after = self.store().at(self.raft.raft_log.unstable.offset - 1).expect("the entry before the new ones");
        let entries = unstable.iter().map(|entry| Entry { term: entry.term, data: entry.data.clone() }).collect();
        let range = EntryRange { after, entries };
        let end = range.end();
        let lsn = wal.write(self.log, vote, &range);
        self.writes.push_back((lsn, end));
        if is_probe {
            self.probe = Probe::Written(lsn);
        }
        self.store_mut().vote = vote;
        if !range.entries.is_empty() {
            self.store_mut().append(range);
            self.raft.raft_log.stable_entries(end.index, end.term);
        }
    }

    /// Holds a message until a write is durable. An acknowledgement makes an earlier one of the same batch needless.
    fn hold(&mut self, lsn: Lsn, message: Message) {
        let is_ack = |held: &Message| held.msg_type == MessageType::MsgAppendResponse && !held.reject;
        self.held_messages.pop_back_if(|(earlier, held)| {
            let same = (*earlier, held.to, held.term) == (lsn, message.to, message.term);
            same && is_ack(held) && is_ack(&message) && held.index <= message.index
        });
        self.held_messages.push_back((lsn, message));
    }

    fn send(&mut self, peers: &mut Peers, message: &Message) {
        if message.msg_type == MessageType::MsgSnapshot {
            self.snapshot_in_flight_ticks = SNAPSHOT_TIMEOUT_TICKS;
        }
        if self.shut_out() != Some(message.to) {
            let bytes = message.write_to_bytes().expect("every message can be encoded");
            self.send_to(peers, message.to, PeerMessage::Raft(bytes.into()));
        }
    }

    fn broadcast(&self, peers: &mut Peers, message: &PeerMessage) {
        for id in Members::IDS {
            if id != self.raft.id {
                self.send_to(peers, id, message.clone());
            }
        }
    }

    fn send_to(&self, peers: &mut Peers, to: u64, message: PeerMessage) {
        peers.send(self.members.node(to), &Envelope::Log(self.log, message));
    }

    fn step(&mut self, message: Message) {
        self.mark_committed_as_applied();
        let before = self.raft.term;
        self.raft.step(message).expect("only a proposal can be refused");
        // The terms that it skips were the elections of others, which have not failed here.
        self.stable_term += (self.raft.term - before).saturating_sub(1);
    }

    /// Before it campaigns, the library reads all unapplied entries in search of a membership change. There never is
    /// one.
    fn mark_committed_as_applied(&mut self) {
        self.raft.raft_log.applied = self.committed();
    }

    fn local(&self, msg_type: MessageType) -> Message {
        Message { msg_type, from: self.raft.id, ..Message::default() }
    }
}

fn raft_entry(data: Bytes) -> raft::prelude::Entry {
    raft::prelude::Entry { data, ..Default::default() }
}
