//! What a server of the cut log needs of the hosts: for [its own start](crate::consensus::witnesses), and for
//! [that of another set](crate::consensus::absences).

use std::io;

use cutwater_runtime::{Instant, Io, NodeId};

use super::Peers;
use crate::consensus::{HostWitnesses, Waiver, absences::Contact, roll_call::Stage};

impl Peers {
    /// Lets one tick pass, and takes the operator's waiver if any start has a use for one.
    pub(super) fn tick_hosts(&mut self, io: &mut dyn Io) -> io::Result<()> {
        let nodes = Vec::from_iter(self.peers.keys().copied());
        let is_back = |node: &NodeId| self.peers[node].pending.is_some() && self.has_lost_touch(*node);
        let starting = Vec::from_iter(nodes.iter().copied().filter(is_back));
        self.hosts.iter_mut().for_each(HostWitnesses::tick);
        self.absences.iter_mut().for_each(|absences| absences.tick(io, &starting));
        nodes.into_iter().for_each(|node| self.observe(io.now(), node));
        if self.hosts.is_some() || starting.iter().any(|&node| !self.unheard_hosts(node).is_empty()) {
            let waived = Waiver(&*io.disk()).take()?;
            self.hosts.iter_mut().for_each(|hosts| hosts.waive(&waived));
            self.absences.iter_mut().for_each(|absences| absences.waive(&waived));
        }
        Ok(())
    }

    /// Takes note of the link that there is to a peer.
    pub(super) fn observe(&mut self, now: Instant, node: NodeId) {
        let peer = &self.peers[&node];
        let contact = match &peer.admitted {
            Some(admitted) if admitted.standing.stage == Stage::CaughtUp => Some(Contact::CaughtUp),
            Some(_) => Some(Contact::CatchingUp),
            None => peer.pending.as_ref().map(|pending| Contact::Greeted(pending.link)),
        };
        self.absences.iter_mut().for_each(|absences| absences.observe(now, node, contact, peer.heard));
    }

    /// The hosts that may know of writes to a peer's logs which this server does not.
    pub(super) fn unheard_hosts(&self, node: NodeId) -> Vec<String> {
        self.absences.as_ref().filter(|_| self.has_lost_touch(node)).map_or(Vec::new(), |it| it.unheard(node))
    }

    /// A server of the cut log hears the hosts by itself.
    fn has_lost_touch(&self, node: NodeId) -> bool {
        let Some(absences) = self.absences.as_ref().filter(|_| !self.peers[&node].holds_cuts) else { return false };
        let mut logs = self.servers.values().filter(|servers| servers.contains(&node));
        logs.any(|servers| absences.has_lost_touch(servers.iter().copied().filter(|&it| it != self.me)))
    }
}
