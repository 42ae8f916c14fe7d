//! Finds the replica that is too slow to lead: a gray failure (Huang et al., 2017), which Raft's timeouts do not
//! detect.
//!
//! A leader that answers late, or stalls most of the time, keeps its lease and delays every write. It cannot judge that
//! itself, and one follower cannot tell it from its own slowness or a bad link. So servers that share a log ping one
//! another, and say in their gossip whom they suspect. Two replicas that both suspect the third, and not each other,
//! *avoid* it: they elect one of themselves, as if it had died. It goes on as a follower. One that has [stalled](super::stalls), or has no link, is a
//! suspect too, until it is heard again.
//!
//! A replica is avoided only while the other two could do without it, so this never costs a log its last working
//! leader.

use std::{collections::BTreeMap, time::Duration};

use cutwater_runtime::{
    Instant, NodeId,
    slowness::{Penalty, Pings},
};

use super::{
    Envelope, Members, Peers, TICK,
    stalls::{Arrivals, StallTimeout},
};

/// For how long a peer stays a suspect after it was slow, the first time.
const FIRST_PENALTY: Duration = Duration::from_secs(2);

pub(crate) struct SlowPeers {
    me: NodeId,
    slack: Duration,
    /// The servers that share a log with this one.
    peers: BTreeMap<NodeId, Peer>,
    stall_timeout: StallTimeout,
    /// As of the last tick. A server that could not lead at once has no suspects.
    could_lead: bool,
    /// When it was to be polled next.
    due: Instant,
    /// As of the last poll.
    suspects: Vec<NodeId>,
}

struct Peer {
    /// `None` without a link.
    pings: Option<Pings>,
    arrivals: Arrivals,
    penalty: Penalty,
    /// Whom it suspects.
    suspects: Vec<NodeId>,
}

impl SlowPeers {
    pub(crate) fn new(me: NodeId, mates: impl Iterator<Item = NodeId>, slack: Duration) -> Self {
        let peer = |id| {
            (
                id,
                Peer {
                    pings: None,
                    arrivals: Arrivals::new(),
                    penalty: Penalty::new(FIRST_PENALTY),
                    suspects: Vec::new(),
                },
            )
        };
        let peers = mates.map(peer).collect();
        let stall_timeout = StallTimeout::new(slack);
        SlowPeers { me, slack, peers, stall_timeout, could_lead: false, due: Instant::NEVER, suspects: Vec::new() }
    }

    /// There is a new link to a server, or none any more.
    pub(crate) fn on_link_change(&mut self, node: NodeId, is_linked: bool) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.pings = is_linked.then(|| Pings::new(self.slack));
            peer.suspects.clear();
        }
    }

    /// Anything has come from a server.
    pub(crate) fn on_frame(&mut self, now: Instant, node: NodeId) {
        if let Some(Peer { pings: Some(pings), arrivals, .. }) = self.peers.get_mut(&node) {
            arrivals.on_frame(now, pings.unanswered(), &mut self.stall_timeout);
        }
    }

    pub(crate) fn on_pong(&mut self, now: Instant, node: NodeId) {
        if let Some(Peer { pings: Some(pings), .. }) = self.peers.get_mut(&node) {
            pings.hear_answer(now);
        }
    }

    /// A server has said whom it suspects. Returns whether that has changed.
    pub(crate) fn on_suspects(&mut self, node: NodeId, suspects: Vec<NodeId>) -> bool {
        let peer = self.peers.get_mut(&node).filter(|peer| peer.suspects != suspects);
        peer.map(|peer| peer.suspects = suspects).is_some()
    }

    /// Sends the pings, and finds the peers that are slow.
    pub(crate) fn tick(&mut self, now: Instant, slack: Duration, could_lead: bool, links: &mut Peers) {
        self.could_lead = could_lead;
        self.stall_timeout.decay(TICK);
        // It is the only timeout before an election, so it gets what a reader's two do.
        self.stall_timeout.slack = self.slack + 2 * slack;
        for (&node, peer) in &mut self.peers {
            peer.arrivals.tick();
            peer.pings.iter_mut().for_each(|pings| pings.set_crowded(!slack.is_zero()));
            if peer.pings.as_mut().is_some_and(|pings| pings.tick(now, now)) {
                links.send(node, &Envelope::Ping);
            }
        }
        // If nobody answers in time, the fault is most likely this server's own.
        if self.peers.values().any(Peer::is_prompt) {
            let slow = self.peers.values_mut().filter(|peer| peer.pings.as_ref().is_some_and(Pings::is_slow));
            slow.for_each(|peer| peer.penalty.impose(now));
        }
    }

    /// Pings the peers whose flow has broken off, and returns whether the suspects have changed.
    pub(crate) fn poll(&mut self, now: Instant, next_tick: Instant, links: &mut Peers) -> bool {
        // Its own pause then makes no peer seem to have stalled.
        self.stall_timeout.observe(now - std::mem::replace(&mut self.due, next_tick));
        let mut suspects = Vec::new();
        for (&node, Peer { pings, arrivals, penalty, .. }) in &mut self.peers {
            let mut has_stalled = pings.is_none();
            if let Some(pings) = pings {
                if pings.unanswered().is_none() && now >= arrivals.ping_due() {
                    pings.send(now);
                    links.send(node, &Envelope::Ping);
                }
                let stalls_at = pings.unanswered().map(|sent| arrivals.stalls_at(sent, &self.stall_timeout));
                match stalls_at.unwrap_or(arrivals.ping_due()) {
                    due if now < due => self.due = self.due.min(due),
                    _ => has_stalled = true,
                }
            }
            suspects.extend((self.could_lead && (has_stalled || penalty.is_in_force(now))).then_some(node));
        }
        std::mem::replace(&mut self.suspects, suspects) != self.suspects
    }

    /// When it is to be polled, which is at the next tick at the latest.
    pub(crate) fn due(&self) -> Instant {
        self.due
    }

    pub(crate) fn could_lead(&self) -> bool {
        self.could_lead
    }

    pub(crate) fn suspects(&self) -> &[NodeId] {
        &self.suspects
    }

    /// The replica of a log that the other two agree to avoid, if this is one of those two.
    pub(crate) fn to_avoid(&self, members: Members) -> Option<NodeId> {
        let [first, second] = members.other_than(self.me);
        let is_agreed = |&(slow, witness): &(NodeId, NodeId)| {
            let singles_out = |suspects: &[NodeId], other| suspects.contains(&slow) && !suspects.contains(&other);
            let peer = &self.peers[&witness];
            peer.is_prompt() && singles_out(&self.suspects, witness) && singles_out(&peer.suspects, self.me)
        };
        [(first, second), (second, first)].into_iter().find(is_agreed).map(|(slow, _)| slow)
    }
}

impl Peer {
    fn is_prompt(&self) -> bool {
        self.pings.as_ref().is_some_and(|pings| !pings.is_slow_now())
    }
}
