//! The handover: before a replica moves, the two that stay make sure that neither has a write which the other lacks.
//!
//! A write is on two disks of three, and a replica that moves starts empty. If that one had a write's second copy, one lost disk
//! would then lose the write. So the catalog first marks it as *leaving*, and it moves only once both others have *taken over*.
//! That needs nothing of the leaver, which may be dead.
//!
//! A replica takes over by shutting the leaver out of Raft, so that the two commit nothing more together, and then
//!
//! - as a follower of the other that stays, by having an entry of that one's term on disk, and so all that earlier terms committed;
//! - as the leader, once its log, as it was when it shut the leaver out, is on its own disk and on the other's.
//!
//! Whichever of the two does so in the later term, or else the leader, thereby vouches for every entry that the leaver has helped to
//! commit. A leaver that leads is first asked to transfer its leadership.
//!
//! In an idle log none of that needs a sync, so a disk that hangs would go unnoticed. A replica therefore first *probes* its disk: it
//! writes its vote again, and does nothing until that is durable. It also does so as a drain begins, in time to prevent the mark.
//! It waits for word of the other's probe too, as heartbeats need no disk.
//!
//! A log that has shut one replica out has none to spare. So a leader does that only when the other has just caught up, as in the
//! rounds by which Raft adds a server (dissertation §4.2.1), and lets the leaver in again if the last round takes too long. What has
//! been taken over stays so, through restarts too, for as long as the catalog has the mark.

use cutwater_protocol::EntryId;
use cutwater_runtime::NodeId;

use super::Group;
use crate::{
    consensus::{Members, PeerMessage, Peers},
    storage::Lsn,
};

/// The last round may take twice as long as the one before it, and so many ticks more.
const SPARE_TICKS: usize = 5;
/// What comes within so many ticks of the mark may have been sent before it, by a replica that has since stopped.
const IN_FLIGHT_TICKS: usize = 2;

/// A replica's part in the move of another.
pub(super) struct Handover {
    leaver: u64,
    /// Since the mark.
    ticks: usize,
    /// Whether the other that stays has sent a Raft message since the mark.
    has_heard_stayer: bool,
    /// Whether a probe that began after the mark has ended.
    has_synced: bool,
    /// Whether the other that stays has said so of its own.
    has_stayer_synced: bool,
    /// Whether it has taken over, or may have before it restarted.
    is_irrevocable: bool,
    has_taken_over: bool,
    round: Option<Round>,
}

/// A write whose only purpose is to show that the disk answers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Probe {
    Wanted,
    Written(Lsn),
    Done,
}

/// A leader's wait for the other that stays.
#[derive(Clone, Copy)]
struct Round {
    /// The leader's last entry when the round began.
    end: EntryId,
    ticks: usize,
    /// If the leaver is shut out, for how many ticks at most.
    limit: Option<usize>,
}

impl Group {
    /// Names the other replica that is to move, if any. An earlier process may have taken over from it if it `was_marked_at_start`.
    pub(crate) fn set_leaver(&mut self, node: Option<NodeId>, was_marked_at_start: bool) {
        let leaver = node.and_then(|node| self.members.id(node)).filter(|&id| id != self.raft.id && !self.is_dormant());
        if leaver != self.leaver() {
            self.handover = leaver.map(|leaver| Handover {
                leaver,
                ticks: 0,
                has_heard_stayer: false,
                has_synced: false,
                has_stayer_synced: false,
                is_irrevocable: was_marked_at_start,
                has_taken_over: false,
                round: None,
            });
            if leaver.is_some() {
                self.probe_disk();
            }
        }
    }

    /// Has it sync its disk, once it has recovered, though it may have nothing to write.
    pub(crate) fn probe_disk(&mut self) {
        self.probe = Probe::Wanted;
    }

    /// Whether another replica is to move, and this one has yet to take over from it.
    pub(crate) fn is_taking_over(&self) -> bool {
        self.handover.as_ref().is_some_and(|handover| !handover.has_taken_over)
    }

    pub(super) fn leaver(&self) -> Option<u64> {
        self.handover.as_ref().map(|handover| handover.leaver)
    }

    /// The replica with which no Raft message is exchanged.
    ///
    /// One that is recovering lets in a leaver whose log it cannot do without. There is no such log once both have taken over.
    pub(super) fn shut_out(&self) -> Option<u64> {
        let Handover { leaver, is_irrevocable, round, .. } = *self.handover.as_ref()?;
        let is_needed = self.recovery.as_ref().is_some_and(|it| it.depends_on(leaver, self.durable_end()));
        (is_irrevocable && !is_needed || round.is_some_and(|round| round.limit.is_some())).then_some(leaver)
    }

    pub(super) fn note_sender(&mut self, from: u64) {
        if let Some(handover) = &mut self.handover {
            handover.has_heard_stayer |= from != handover.leaver && handover.ticks >= IN_FLIGHT_TICKS;
        }
    }

    pub(super) fn on_stayer_synced(&mut self, leaver: u64) {
        if let Some(handover) = self.handover.as_mut().filter(|handover| handover.leaver == leaver) {
            handover.has_stayer_synced = true;
        }
    }

    pub(super) fn tick_handover(&mut self, peers: &mut Peers) {
        let Some(handover) = &mut self.handover else { return };
        handover.ticks += 1;
        handover.has_synced |= self.probe == Probe::Done;
        let Handover { leaver, has_heard_stayer, has_synced, has_stayer_synced, has_taken_over, round, .. } = *handover;
        let stayer = Members::third(self.raft.id, leaver);
        if has_synced {
            self.send_to(peers, stayer, PeerMessage::Synced { leaver });
        }
        let have_both_synced = has_synced && has_stayer_synced;
        if has_taken_over || !has_heard_stayer || !have_both_synced {
            return;
        }
        let (round, has_taken_over) = if self.leads().is_some() {
            self.next_round(round.filter(|round| round.end.term == self.raft.term), stayer)
        } else {
            let follows_stayer = self.raft.leader_id == stayer;
            (None, follows_stayer && !self.is_recovering() && self.durable_end().term == self.raft.term)
        };
        let handover = self.handover.as_mut().expect("a handover");
        (handover.round, handover.has_taken_over) = (round, has_taken_over);
        handover.is_irrevocable |= has_taken_over;
    }

    /// At the leader: the round after this tick, and whether the last is over.
    fn next_round(&self, round: Option<Round>, stayer: u64) -> (Option<Round>, bool) {
        let end = EntryId { term: self.raft.term, index: self.raft.raft_log.last_index() };
        let begin = |limit| Some(Round { end, ticks: 0, limit });
        let Some(round) = round else { return (begin(None), false) };
        let matched = self.raft.prs().get(stayer).expect("a member").matched;
        let is_over = matched.min(self.raft.raft_log.persisted) >= round.end.index;
        match round.limit {
            None if is_over => (begin(Some(2 * round.ticks + SPARE_TICKS + self.slack_ticks)), false),
            Some(_) if is_over => (None, true),
            Some(limit) if round.ticks >= limit => (begin(None), false),
            _ => (Some(Round { ticks: round.ticks + 1, ..round }), false),
        }
    }

    pub(crate) fn durable_end(&self) -> EntryId {
        self.store().at(self.raft.raft_log.persisted).unwrap_or_default()
    }
}
