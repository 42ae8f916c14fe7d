//! How a server's links serve its [pair](crate::consensus::pair).

use std::time::Duration;

use cutwater_runtime::{Fatal, Io, NodeId};
use cutwater_topology::Publisher;

use super::{Envelope, Peer, Peers};
use crate::consensus::pair::{Ends, Logs, Mate, Stance};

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

    /// Whether a mate's answer is all that a log needs to recover: by rule 3, or as the log is new.
    pub(crate) fn answers_for_both(&self, mate: NodeId, log: Publisher) -> bool {
        let is_kept = self.pairing.is_kept_by(mate, self.peers[&mate].stance()) == Some(true);
        is_kept && (self.does_without_third || self.is_new(log))
    }

    /// Whether no earlier process can have promised anything in a log, as its set did not have that yet.
    fn is_new(&self, log: Publisher) -> bool {
        self.earlier_logs.as_ref().is_some_and(|earlier| !earlier.contains(&log))
    }

    /// All that its seat has ever promised, once it knows. A new log cannot recover without the third, and need not.
    fn promised(&self, logs: &dyn Logs) -> Option<Ends> {
        let mut ends = logs.promised();
        ends.retain(|&log, end| end.is_some() || !self.is_new(log));
        self.earlier_logs.iter().flatten().for_each(|&log| _ = ends.entry(log).or_default());
        ends.into_iter().map(|(log, end)| Some((log, end?))).collect()
    }

    /// Takes an [`Envelope::Stance`].
    pub(crate) fn on_stance(&mut self, mate: NodeId, stance: Stance) {
        if let Some(admitted) = &mut self.peers.get_mut(&mate).expect("a peer").admitted {
            admitted.stance = Some(stance);
        }
    }

    /// Forms a pair once a mate has been silent for `pair_after`, and ends it once that is back. Call it at each tick.
    pub(crate) fn tick_pair(&mut self, io: &mut dyn Io, pair_after: Duration, logs: &dyn Logs) -> Result<(), Fatal> {
        let now = io.now();
        let mates = self.peers.iter().filter(|(_, peer)| peer.is_mate).map(|(&id, peer)| Mate {
            id,
            stance: peer.stance(),
            is_heard: peer.holds_its_seat(now),
            is_missed: now - peer.heard >= pair_after && !peer.holds_its_seat(now),
        });
        let Ok(mates) = <[Mate; 2]>::try_from(Vec::from_iter(mates)) else { return Ok(()) };
        let before = self.pairing.pair();
        let promised = mates.iter().any(|mate| mate.is_missed).then(|| self.promised(logs)).flatten();
        self.pairing.tick(io, mates, promised, logs)?;
        for (&id, mate) in self.peers.iter_mut().filter(|(_, peer)| peer.is_mate) {
            mate.tell_stance(self.pairing.stance_for(id));
        }
        if self.pairing.pair() == before { Ok(()) } else { self.review(io) }
    }
}
