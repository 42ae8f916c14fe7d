//! How a server's links serve its [pair](crate::consensus::pair).

use std::time::Duration;

use cutwater_runtime::{Fatal, Io, NodeId};

use super::{Envelope, Peer, Peers};
use crate::consensus::pair::{Logs, Mate, Stance};

impl Peer {
    fn stance(&self) -> Option<&Stance> {
        self.admitted.as_ref()?.stance.as_ref()
    }

    /// Sends a mate this server's stance, unless its link has had that.
    pub(super) fn tell_stance(&mut self, stance: Stance) {
        if let Some(admitted) = self.admitted.as_mut().filter(|it| it.told_stance.as_ref() != Some(&stance)) {
            admitted.told_stance = Some(stance.clone());
            self.send(&Envelope::Stance(stance));
        }
    }
}

impl Peers {
    /// The mate with which it has a pair on its disk.
    pub(crate) fn partner(&self) -> Option<NodeId> {
        self.pairing.pair().map(|pair| pair.partner)
    }

    /// Whether it exchanges no message of Raft with a mate.
    pub(crate) fn excludes(&self, mate: NodeId) -> bool {
        self.pairing.partner().is_some_and(|partner| partner != mate)
    }

    /// Whether it may exchange messages of recovery with a mate, by rule 4.
    pub(crate) fn agrees_on_pair(&self, mate: NodeId) -> bool {
        self.pairing.is_kept_by(mate, self.peers[&mate].stance()) != Some(false)
    }

    /// Whether a mate's answer is all that its logs need to recover, by rule 3.
    pub(crate) fn answers_for_both(&self, mate: NodeId) -> bool {
        self.does_without_third && self.pairing.is_kept_by(mate, self.peers[&mate].stance()) == Some(true)
    }

    /// Takes an [`Envelope::Stance`].
    pub(crate) fn on_stance(&mut self, mate: NodeId, stance: Stance) {
        if let Some(admitted) = &mut self.peers.get_mut(&mate).expect("a peer").admitted {
            admitted.stance = Some(stance);
        }
    }

    /// Forms a pair once a mate has been silent for `pair_after`, and ends it once that is back. Call it at each tick.
    pub(crate) fn tick_pair(&mut self, io: &mut dyn Io, pair_after: Duration, logs: &dyn Logs) -> Result<(), Fatal> {
        // A later catalog may have a log in which an earlier process has made promises.
        let (now, has_all_logs) = (io.now(), self.testimony.catalog >= self.catalog_of_mates);
        let mates = self.peers.iter().filter(|(_, peer)| peer.is_mate).map(|(&id, peer)| Mate {
            id,
            stance: peer.stance(),
            is_heard: peer.holds_its_seat(now),
            is_missed: now - peer.heard >= pair_after && !peer.holds_its_seat(now) && has_all_logs,
        });
        let Ok(mates) = Vec::from_iter(mates).try_into() else { return Ok(()) };
        let before = self.pairing.pair();
        self.pairing.tick(io, mates, logs)?;
        for (&id, mate) in self.peers.iter_mut().filter(|(_, peer)| peer.is_mate) {
            mate.tell_stance(self.pairing.stance_for(id));
        }
        if self.pairing.pair() == before { Ok(()) } else { self.review(io) }
    }
}
