//! Leader election (Raft §5.2) and leadership transfer (dissertation §3.10): when a replica campaigns, and when it asks
//! to lead.
//!
//! Raft avoids split votes by random timeouts. Here replicas campaign in a fixed order, so that a run is deterministic,
//! and only one that could serve at once ever campaigns. Failed elections back off, so one succeeds however slow the
//! disks are.
//!
//! The *lease* is the time after hearing from its leader for which a follower refuses to vote (dissertation §4.2.3). No
//! read relies on it, so clocks affect only how soon a leader is found.

use cutwater_runtime::NodeId;
use raft::{
    INVALID_ID, StateRole,
    prelude::{Message, MessageType},
};

use super::{Group, LEASE_TICKS, STAGGER_TICKS};
use crate::consensus::{Members, PeerMessage, Peers};

/// After elections that failed, at most this many ticks go by for each that counts, if two replicas are ready to vote.
const MAX_TICKS_SKIPPED: u64 = 7;
/// For how long the preferred replica must have kept up before it asks to lead.
const KEPT_UP_TICKS: u32 = 30;
/// A follower that keeps up asks this often to relieve a leader that is to move.
const RELIEF_TICKS: u32 = 15;
/// A leader whose disk has stalled turns to a follower this often. It takes no write for about half of that if the follower declines.
const RESIGN_TICKS: u32 = 20;

/// What a group needs to know of its replica and its server at each tick.
#[derive(Clone, Copy)]
pub(crate) struct Conditions {
    /// Whether it has applied enough to serve at once. If not, it does not campaign.
    pub(crate) is_electable: bool,
    /// Whether its server has no log to catch up with. Only after a while of that does it ask to take over.
    pub(crate) server_is_caught_up: bool,
    /// Whether a vote would take long to save.
    pub(crate) disk_is_slow: bool,
    /// Whether its disk has stopped while those of others go on.
    pub(crate) disk_has_stalled: bool,
}

impl Group {
    /// A write has come from the zone of the replicas for which `is_near` holds.
    pub(crate) fn count_write(&mut self, is_near: impl Fn(NodeId) -> bool) {
        self.preference.count(|id| is_near(self.members.node(id)));
    }

    /// The link to a server has closed. If that is the leader, it has most likely died, and its lease is cut short.
    pub(crate) fn on_disconnect(&mut self, node: NodeId) {
        if self.members.id(node) == Some(self.raft.leader_id) {
            self.replace_leader();
        }
    }

    /// A majority has just come together. If it knows no leader, it campaigns within a few ticks, in its turn.
    pub(crate) fn hasten_election(&mut self) {
        if !self.knows_leader() && !self.is_recovering() {
            let soon = self.raft.randomized_election_timeout() - self.raft.id as usize;
            self.raft.election_elapsed = self.raft.election_elapsed.max(soon);
        }
    }

    /// Names the replica that is [too slow](crate::consensus::SlowPeers) to lead, if any. If it leads, an election
    /// starts.
    pub(crate) fn avoid(&mut self, node: Option<NodeId>) {
        let avoided = node.and_then(|node| self.members.id(node));
        if std::mem::replace(&mut self.avoided, avoided) != avoided && avoided == Some(self.raft.leader_id) {
            tracing::info!("{:?}: the leader is slow", self.log);
            self.wake();
            self.replace_leader();
        }
    }

    /// Whether a message is one by which an avoided replica leads or asks to, or one that the [handover](super::handover) keeps
    /// out. Raft allows any message to be lost.
    pub(super) fn ignores(&self, message: &Message) -> bool {
        use MessageType::{MsgAppend, MsgHeartbeat, MsgRequestPreVote, MsgSnapshot, MsgTransferLeader};
        if let Some(leaver) = self.shut_out() {
            // However slow the other replica is, there is no third to turn to.
            return message.from == leaver;
        }
        if message.msg_type == MsgTransferLeader && self.leaver() == Some(message.from) {
            return true;
        }
        self.avoided == Some(message.from)
            && matches!(
                message.msg_type,
                MsgAppend | MsgHeartbeat | MsgSnapshot | MsgRequestPreVote | MsgTransferLeader
            )
    }

    /// Lets one [`TICK`](super::TICK) pass.
    pub(crate) fn tick(&mut self, conditions: Conditions, peers: &mut Peers) {
        let Conditions { is_electable, server_is_caught_up, disk_is_slow, disk_has_stalled } = conditions;
        self.is_electable = is_electable && !self.is_recovering() && self.has_what_arrived() && !self.stands_still();
        if self.is_dormant() {
            return;
        }
        self.has_resent = [false; 3];
        self.tell_of_seal(peers, true);
        self.early_pre_vote.iter_mut().for_each(|(_, age)| *age += 1);
        self.early_pre_vote.take_if(|(_, age)| *age > LEASE_TICKS);
        if self.is_recovering() {
            self.broadcast(peers, &PeerMessage::RecoveryRequest);
        }
        self.tick_election_clock(disk_is_slow, peers);
        if self.leads().is_some()
            && let Some(id) = self.preference.tick()
        {
            self.broadcast(peers, &PeerMessage::Prefer(id));
        }
        self.reclaim_leadership(server_is_caught_up, disk_is_slow);
        self.resign_if(disk_has_stalled);
        self.resign_if_stopping();
        self.tick_sleep(peers);
        self.tick_handover(peers);
        self.ask_to_keep_snapshot(peers);
        self.expire_snapshot_in_flight();
    }

    /// Whether it has entries that are committed, and not yet on its own disk.
    pub(crate) fn is_outrun(&self) -> bool {
        self.committed() > self.raft.raft_log.persisted
    }

    pub(crate) fn knows_leader(&self) -> bool {
        self.raft.leader_id != INVALID_ID
    }

    /// The timer after which a replica campaigns, and by which a leader sends its heartbeats.
    fn tick_election_clock(&mut self, disk_is_slow: bool, peers: &mut Peers) {
        if self.raft.leader_id != INVALID_ID || self.is_recovering() {
            self.stable_term = self.raft.term;
        }
        let is_ready = !disk_is_slow && (!self.is_recovering() || self.is_catching_up());
        if is_ready && self.raft.leader_id == INVALID_ID {
            self.broadcast(peers, &PeerMessage::ReadyToVote);
        }
        self.peer_is_ready = self.peer_is_ready.saturating_sub(1);
        if self.ticks_skipped < self.ticks_to_skip(is_ready && self.peer_is_ready > 0) {
            self.ticks_skipped += 1;
        } else if self.is_electable && !self.would_spoil_an_election() || self.leads().is_some() {
            self.ticks_skipped = 0;
            self.mark_committed_as_applied();
            self.raft.tick();
            // By now the other follower's lease has run out too, even if it ticks or hears a little later.
            let leases_over = self.raft.election_timeout() + self.slack_ticks + 1;
            if self.is_following() && self.raft.election_elapsed == leases_over {
                self.replace_leader();
            }
        } else {
            // Capped, so that replicas that become electable together still campaign in their order.
            self.raft.election_elapsed = (self.raft.election_elapsed + 1).min(self.raft.election_timeout());
        }
    }

    /// Whether its vote for itself is still unsaved, while another replica is ready. To campaign again would only raise the term.
    fn would_spoil_an_election(&self) -> bool {
        self.peer_is_ready > 0
            && self.held_messages.iter().any(|(_, held)| held.msg_type == MessageType::MsgRequestVote)
    }

    pub(crate) fn is_following(&self) -> bool {
        self.raft.state == StateRole::Follower && self.raft.leader_id != INVALID_ID
    }

    /// How many ticks go by for each that counts. Each election that fails gives the next more time, in case votes are
    /// slow to save: a little more at first, and then twice as much, unless two replicas have no need of that.
    fn ticks_to_skip(&self, two_are_ready: bool) -> u64 {
        let failed_elections = (self.raft.term - self.stable_term).saturating_sub(1);
        let doublings = if two_are_ready { 0 } else { failed_elections.saturating_sub(MAX_TICKS_SKIPPED) };
        failed_elections.min(MAX_TICKS_SKIPPED) << doublings.min(u32::BITS.into())
    }

    /// Starts to replace the leader. Its first successor campaigns now, and again at the next tick in case the other
    /// follower is that late to notice. The second campaigns `STAGGER_TICKS` after that, unless it has voted by then.
    fn replace_leader(&mut self) {
        let first = Members::IDS.into_iter().find(|&id| id != self.raft.leader_id) == Some(self.raft.id);
        let ticks = 1 + if first { 0 } else { STAGGER_TICKS + self.slack_ticks };
        let soon = self.raft.election_timeout().max(self.raft.randomized_election_timeout() - ticks);
        self.raft.election_elapsed = self.raft.election_elapsed.max(soon);
        if first && self.is_electable && !self.stands_still() {
            self.step(self.local(MessageType::MsgHup));
        } else if let Some((request, _)) = self.early_pre_vote.take() {
            self.on_pre_vote(request);
        }
    }

    /// At a follower, takes a request for a pre-vote. Its lease may be about to be cut short, so one that comes within that is kept.
    /// After the lease it campaigns at once if the other's log is too short to win.
    pub(super) fn on_pre_vote(&mut self, request: Message) {
        let is_early = self.raft.election_elapsed < self.raft.election_timeout();
        self.early_pre_vote = is_early.then(|| (request.clone(), 0));
        let is_behind = !self.raft.raft_log.is_up_to_date(request.index, request.log_term);
        self.step(request);
        if is_behind && !is_early && self.is_electable {
            self.step(self.local(MessageType::MsgHup));
        }
    }

    /// Transfers the leadership, to each follower in turn. They commit without the leader's disk, so nothing else would
    /// depose it, and it can keep only so much in memory.
    fn resign_if(&mut self, disk_has_stalled: bool) {
        if !disk_has_stalled || self.leads().is_none() {
            self.ticks_resigning = 0;
            return;
        }
        if self.ticks_resigning.is_multiple_of(RESIGN_TICKS) {
            let may_lead = |&id: &u64| id != self.raft.id && Some(id) != self.leaver();
            let mut followers = Members::IDS.into_iter().filter(may_lead).cycle();
            let from = followers.nth((self.ticks_resigning / RESIGN_TICKS % 2) as usize).expect("a follower stays");
            tracing::warn!("{:?}: the leader's disk has stalled", self.log);
            self.step(Message { from, ..self.local(MessageType::MsgTransferLeader) });
        }
        self.ticks_resigning += 1;
    }

    /// Asks for a leadership transfer to the preferred replica, which spreads the logs evenly again after a failure; or away from
    /// a leader that is to move.
    fn reclaim_leadership(&mut self, server_is_caught_up: bool, disk_is_slow: bool) {
        let able = server_is_caught_up && self.is_electable && self.is_following() && !self.is_stopping;
        let keeping_up = able && self.raft.raft_log.last_index() >= self.leader_commit;
        self.ticks_kept_up = if keeping_up { (self.ticks_kept_up + 1) % KEPT_UP_TICKS } else { 0 };
        let is_due = if self.leaver() == Some(self.raft.leader_id) {
            // The two followers ask at different times, as a second request calls off the transfer for the first.
            self.ticks_kept_up % RELIEF_TICKS == RELIEF_TICKS / 3 * (self.raft.id as u32 - 1)
        } else {
            self.ticks_kept_up == 0 && self.raft.id == self.preference.id && !disk_is_slow
        };
        if keeping_up && is_due {
            self.step(self.local(MessageType::MsgTransferLeader));
        }
    }
}
