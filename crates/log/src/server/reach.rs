//! Which log server the gateways reach best, so that a leader which they cannot dial gives way.
//!
//! Such a server may keep its links to its mates, as it has dialed those itself, and then no lease runs out. So each counts the gateways
//! that it has lately heard, and gossips that. One that hears fewer than a mate asks to lead no log. If that lasts, it transfers those that
//! it leads. Leadership only ever goes to a higher count, so a partial partition does not pass it to and fro.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::log::envelope::BEAT;
use cutwater_runtime::{Instant, Io, Link, NodeId};
use cutwater_topology::NodeKind;

use super::LogServer;

/// A gateway counts for so many beats after the last that has come.
const MISSED_BEATS: u32 = 3;
/// For how long a mate must hear more before each transfer. A log takes no write for about half of that if the mate declines.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Reach {
    /// When each gateway was last heard.
    heard: BTreeMap<NodeId, Instant>,
    /// How much had come at the last tick of each message that was not whole. A gateway's beats wait behind that.
    arriving: BTreeMap<Link, usize>,
    /// The mate that is to take over, and since when.
    successor: Option<(NodeId, Instant)>,
}

impl Reach {
    /// As of the last tick.
    pub(super) fn gateways(&self) -> usize {
        self.heard.len()
    }
}

impl LogServer {
    /// Anything has come from a client of the logs.
    pub(super) fn hear_client(&mut self, now: Instant, client: NodeId) {
        if self.catalog.layout.nodes.get(&client).is_some_and(|node| node.kind == NodeKind::Gateway) {
            self.reach.heard.insert(client, now);
        }
    }

    fn hear_long_messages(&mut self, io: &dyn Io) {
        let arriving = self.clients.keys().map(|&link| (link, io.arriving(link))).filter(|&(_, bytes)| bytes > 0);
        let before = std::mem::take(&mut self.reach.arriving);
        for (link, bytes) in Vec::from_iter(arriving) {
            if before.get(&link) != Some(&bytes) {
                self.hear_client(io.now(), link.peer);
            }
            self.reach.arriving.insert(link, bytes);
        }
    }

    /// At a tick: gives way if that is due. Returns whether more gateways reach a mate.
    pub(super) fn review_reach(&mut self, io: &dyn Io) -> bool {
        let (now, slack) = (io.now(), self.catalog.layout.slack);
        self.hear_long_messages(io);
        self.reach.heard.retain(|_, at| now - *at < BEAT * MISSED_BEATS + slack);
        // One that is leaving has to be relieved, however well it is reached.
        let mates =
            self.peers.mate_ids().filter(|it| !self.silent_mates.contains(it) && !self.catalog.leaving.contains(it));
        let mates = mates.filter_map(|mate| Some((mate, self.gossip.get(&mate)?)));
        let better = Vec::from_iter(mates.filter(|(_, gossip)| gossip.gateways > self.reach.gateways()));
        let is_avoided =
            |mate| self.replicas.first().is_some_and(|it| self.slow_peers.to_avoid(it.group.members) == Some(mate));
        let able = better.iter().filter(|&&(mate, gossip)| gossip.could_lead && !is_avoided(mate));
        let (best, is_outdone) =
            (able.max_by_key(|(_, gossip)| gossip.gateways).map(|&(mate, _)| mate), !better.is_empty());
        let since = self.reach.successor.map_or(now, |(_, since)| since);
        self.reach.successor = best.map(|mate| (mate, since));
        if let Some(mate) = best.filter(|_| now - since >= PATIENCE + slack) {
            self.reach.successor = None;
            self.give_way_to(mate);
        }
        is_outdone
    }

    fn give_way_to(&mut self, mate: NodeId) {
        for (index, replica) in self.replicas.iter_mut().enumerate().filter(|(_, it)| it.group.leads().is_some()) {
            tracing::warn!(
                "{:?}: more gateways reach {} than the leader",
                replica.log,
                self.catalog.layout.node(mate).name
            );
            self.resting.wake(index);
            replica.group.wake();
            replica.group.resign_to(mate);
        }
    }
}
