//! Tells the cut log's leader how far this server's logs have come, so that the next cut includes that.
//!
//! The leader needs only one head of each log for a cut, and would otherwise get a packet for every commit in the
//! cluster. So a server leaves a gap between its messages, which grows with the number of servers. The leader then gets
//! about the same number in any cluster, and a server that is seldom written to still reports at once.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::Offer;
use cutwater_runtime::{Instant, NodeId};
use cutwater_topology::{Layout, NodeKind, Publisher};

use crate::consensus::{Envelope, Gossip, Peers};

/// What each server that does not hold the cut log adds to the gap.
const GAP_PER_SERVER: Duration = Duration::from_micros(400);

pub(crate) struct HeadNotifier {
    gap: Duration,
    unsent: BTreeMap<Publisher, Offer>,
    /// When the gap after the last message ends.
    next: Instant,
}

impl HeadNotifier {
    pub(crate) fn new(layout: &Layout) -> Self {
        let mut notifier = HeadNotifier { gap: Duration::ZERO, unsent: BTreeMap::new(), next: Instant::START };
        notifier.follow(layout);
        notifier
    }

    /// Takes a later layout, which may have another number of servers.
    pub(crate) fn follow(&mut self, layout: &Layout) {
        let is_counted = |kind: &NodeKind| matches!(kind, NodeKind::Log { logs } if !logs.contains(&Publisher::Cuts));
        let servers = layout.nodes.values().filter(|node| is_counted(&node.kind)).count();
        self.gap = GAP_PER_SERVER * servers as u32;
    }

    /// A log that this server leads has come further.
    pub(crate) fn push(&mut self, log: Publisher, offer: Offer) {
        self.unsent.entry(log).or_default().extend(offer);
    }

    /// Sends the heads, if it may, to the peers whose gossip says that they lead the cut log. Says when to be polled again.
    pub(crate) fn poll(&mut self, now: Instant, gossip: &BTreeMap<NodeId, Gossip>, peers: &mut Peers) -> Instant {
        if self.unsent.is_empty() {
            return Instant::NEVER;
        }
        if now < self.next {
            return self.next;
        }
        self.next = now + self.gap;
        while let Some((log, offer)) = self.unsent.pop_first() {
            for (&leader, _) in gossip.iter().filter(|(_, gossip)| gossip.leads_cuts) {
                peers.send(leader, &Envelope::HeadAdvanced(log, offer.clone()));
            }
        }
        Instant::NEVER
    }
}
