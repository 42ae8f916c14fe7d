//! An idle group sleeps: it gets no ticks, and so sends no heartbeats, like a quiesced range of CockroachDB.
//!
//! The leader begins that, once its followers have all its entries. Any message or request ends it. So does a change in which mates
//! the server hears, which stands in for the heartbeats. A follower that is awake by itself asks its leader to wake.
//!
//! To Raft this is a clock that stands still, so safety does not depend on it.

use cutwater_protocol::EntryId;
use cutwater_runtime::NodeId;

use super::Group;
use crate::consensus::{Members, PeerMessage, Peers};

/// A leader sleeps after so many ticks without a request.
const IDLE_TICKS: u32 = 20;
/// A mate that has sent nothing for so many ticks is silent. That much of a lease has then passed.
pub(crate) const SILENT_TICKS: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sleep {
    /// With the ticks since it had something to do.
    Awake(u32),
    Asleep,
    /// It follows a leader that may be asleep.
    WakingLeader,
}

impl Group {
    pub(crate) fn is_asleep(&self) -> bool {
        self.sleep == Sleep::Asleep
    }

    /// Has it tick again, and for a while.
    pub(crate) fn wake(&mut self) {
        self.sleep = if self.is_following() && !matches!(self.sleep, Sleep::Awake(_)) {
            Sleep::WakingLeader
        } else {
            Sleep::Awake(0)
        };
    }

    /// The same, as these mates are silent now.
    pub(crate) fn wake_for(&mut self, silent: &[NodeId]) {
        if self.is_asleep() && self.is_following() && silent.contains(&self.members.node(self.raft.leader_id)) {
            self.raft.election_elapsed = SILENT_TICKS as usize;
        }
        self.wake();
    }

    /// Whether it leads, has long been idle, and has a majority that needs nothing, with no replica missing but a `silent` one.
    pub(crate) fn is_drowsy(&self, silent: &[NodeId]) -> bool {
        let heard = || Members::IDS.into_iter().filter(|&id| !silent.contains(&self.members.node(id)));
        let has_all = |id| self.raft.prs().get(id).is_some_and(|it| it.matched == self.raft.raft_log.last_index());
        matches!(self.sleep, Sleep::Awake(IDLE_TICKS..))
            && self.takes_proposals()
            && self.is_idle()
            && heard().count() > 1
            && heard().all(has_all)
    }

    /// Call it in place of a tick, if it [is drowsy](Group::is_drowsy).
    pub(crate) fn fall_asleep(&mut self, peers: &mut Peers) {
        self.sleep = Sleep::Asleep;
        self.broadcast(peers, &PeerMessage::Sleep(self.store().end()));
    }

    /// Another replica has fallen asleep, with this last entry.
    pub(super) fn on_sleep(&mut self, from: u64, end: EntryId) {
        let agrees = from == self.raft.leader_id && end == self.store().end() && end.term == self.raft.term;
        if agrees && self.is_idle() && self.preference.id != self.raft.id && self.avoided != Some(from) {
            (self.sleep, self.raft.election_elapsed) = (Sleep::Asleep, 0);
        } else {
            self.sleep = Sleep::WakingLeader;
        }
    }

    /// A Raft message has come. The answer to a heartbeat may cross the leader's word that it sleeps.
    pub(super) fn wake_by(&mut self, message: &raft::prelude::Message) {
        if message.from == self.raft.leader_id {
            self.sleep = Sleep::Awake(0);
        } else if message.msg_type != raft::prelude::MessageType::MsgHeartbeatResponse {
            self.wake();
        }
    }

    pub(super) fn tick_sleep(&mut self, peers: &mut Peers) {
        match self.sleep {
            Sleep::WakingLeader if self.is_following() => self.send_to(peers, self.raft.leader_id, PeerMessage::Wake),
            Sleep::Awake(ticks) => self.sleep = Sleep::Awake(ticks.saturating_add(1)),
            Sleep::WakingLeader | Sleep::Asleep => self.sleep = Sleep::Awake(0),
        }
    }

    fn is_idle(&self) -> bool {
        self.is_at_rest()
            && self.uncommitted() == 0
            && self.handover.is_none()
            && !self.is_stopping
            && !self.has_snapshot_in_flight()
    }
}
