//! What a server of the cut log needs of the hosts: for [its own start](crate::consensus::witnesses), and for
//! [that of another set](crate::consensus::summons).

use std::io;

use cutwater_runtime::{Instant, Io, NodeId};

use super::{Peer, Peers};
use crate::consensus::{HostWitnesses, Waiver, roll_call::Stage};

impl Peers {
    /// Lets one tick pass, and takes the operator's waiver if any start has a use for one.
    pub(super) fn tick_hosts(&mut self, io: &mut dyn Io) -> io::Result<()> {
        self.hosts.iter_mut().for_each(HostWitnesses::tick);
        let Some(summons) = &mut self.summons else { return Ok(()) };
        let starting = || self.peers.iter().filter_map(|(&node, peer)| Some((node, peer.starting_since()?)));
        if let Some(latest) = starting().map(|(_, since)| since).max() {
            summons.send(io, latest);
        }
        if self.hosts.is_some()
            || starting()
                .any(|(node, since)| !summons.unheard(node, Some(since), self.testimony.roster.as_deref()).is_empty())
        {
            let waived = Waiver(&*io.disk()).take()?;
            self.hosts.iter_mut().for_each(|hosts| hosts.waive(&waived));
            let awaited = self.peers.iter().filter(|(_, peer)| peer.admitted.is_none() || peer.pending.is_some());
            awaited.for_each(|(&node, _)| summons.waive(node, &waived));
        }
        Ok(())
    }

    /// The hosts that may know of writes to a peer's logs which this server does not, given when that peer has `greeted` it.
    pub(super) fn unheard_hosts(&self, node: NodeId, greeted: Option<Instant>) -> Vec<String> {
        let summons = self.summons.as_ref().filter(|_| !self.peers[&node].holds_cuts);
        summons.map_or(Vec::new(), |it| it.unheard(node, greeted, self.testimony.roster.as_deref()))
    }
}

impl Peer {
    /// When it has said hello, if it has yet to pass its roll call. A server of the cut log hears the hosts by itself.
    pub(super) fn starting_since(&self) -> Option<Instant> {
        let pending = self.pending.as_ref().filter(|it| !self.holds_cuts && it.standing.stage <= Stage::Starting);
        pending.map(|it| it.since)
    }
}
