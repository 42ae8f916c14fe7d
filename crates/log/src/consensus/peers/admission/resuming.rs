//! A server's three parts in a resumption by a [note](crate::consensus::note): it leaves one, it claims a tenure, and it vouches.

use std::{collections::BTreeSet, io};

use cutwater_runtime::{Instant, Io, NodeId};

use super::{Greeted, Peer, Peers, Phase};
use crate::{
    consensus::{
        Seal,
        note::{Coverage, Note, Resumption},
        roll_call::Stage,
        tenure::Tenure,
    },
    storage::WalEnd,
};

impl Peers {
    /// At the start: keeps the last process's note if the folder is sound, and its write-ahead log was `found` to reach that.
    pub(crate) fn inherit_note(&mut self, io: &mut dyn Io, found: WalEnd, now: WalEnd) -> io::Result<()> {
        self.notepad.inherit(io, found, now)?;
        let is_sound = self.sealer.seal == Seal::Intact && self.damaged.is_empty() && self.identity.cluster.is_some();
        let last = self.own.last_tenure.filter(|_| is_sound);
        match self.notepad.note().filter(|note| last.and_then(|last| last.next_after(io, note.tenure)).is_some()) {
            Some(note) => self.tenures.learn_all(&note.known),
            None => self.notepad.write(io, None)?,
        }
        Ok(())
    }

    /// Says what its folder has by now, and which servers are `leaving`. This comes before any of that is acknowledged.
    pub(crate) fn cover(&mut self, io: &mut dyn Io, coverage: Coverage, leaving: &BTreeSet<NodeId>) -> io::Result<()> {
        self.coverage = coverage;
        if let Some(mates) = self.two_mates() {
            let is_running = |mate: &Peer| {
                mate.holds_its_seat(io.now()) && mate.greeted().is_some_and(|it| it.standing.stage == Stage::CaughtUp)
            };
            let fitness =
                |mate: &NodeId| (!leaving.contains(mate), is_running(&self.peers[mate]), self.voucher == Some(*mate));
            self.voucher = mates.into_iter().max_by_key(fitness);
        }
        self.renew_note(io)
    }

    /// Which of its logs need no recovery, once, if it has resumed.
    pub(crate) fn take_resumed(&mut self) -> Option<Coverage> {
        self.resumed_logs.take()
    }

    /// It must have every tenure that the process has told of, or its successor could vouch for one note twice.
    pub(super) fn renew_note(&mut self, io: &mut dyn Io) -> io::Result<()> {
        // One that has resumed has a note already, and any other has given up its predecessor's.
        let is_whole = self.has_caught_up() || self.notepad.note().is_some();
        let Some((tenure, voucher)) = self.tenure().zip(self.voucher).filter(|_| is_whole) else { return Ok(()) };
        let (coverage, known) = (self.coverage, &self.tenures);
        let is_current =
            |it: &Note| (it.coverage, it.tenure, it.voucher, &it.known) == (coverage, tenure, voucher, known);
        if self.notepad.note().is_some_and(is_current) {
            return Ok(());
        }
        self.notepad.write(io, Some(Note { coverage, tenure, voucher, known: known.clone() }))
    }

    pub(super) fn may_resume(&self) -> bool {
        self.tenure().is_none() && self.notepad.note().is_some()
    }

    /// Whether no mate but this one is heard in its seat.
    pub(crate) fn is_alone_with(&self, now: Instant, mate: NodeId) -> bool {
        self.peers.iter().all(|(&node, peer)| node == mate || !peer.is_mate || !peer.holds_its_seat(now))
    }

    /// The tenure that this server grants a mate, if that has asked for one and may have it.
    pub(super) fn grant(&self, greeted: &Greeted) -> Option<Tenure> {
        let (seat, Resumption { voucher, after, tenure }) = (greeted.link.peer, greeted.standing.resumption?);
        let may_vouch = voucher == self.me && self.has_caught_up() && self.is_witness(greeted);
        (may_vouch && self.tenures.of(seat) == Some(after)).then_some(tenure)
    }

    /// While it [may resume](Peers::may_resume): takes the next step, or gives that up once it can start as usual. The mates know of
    /// no later tenure of its seat than the `latest`.
    pub(super) fn try_resuming(&mut self, io: &mut dyn Io, latest: Option<Tenure>) -> io::Result<()> {
        let Some(&Note { coverage, tenure: after, voucher, .. }) = self.notepad.note() else { return Ok(()) };
        if let Some(Resumption { tenure, .. }) = self.resumption.take_if(|it| latest == Some(it.tenure)) {
            tracing::info!("goes on without one of its mates, as its folder has all that its last process had noted");
            (self.hosts, self.resumed_logs) = (None, Some(coverage));
            (self.coverage, self.voucher) = (coverage, Some(voucher));
            self.enter(Phase::CatchingUp(tenure));
            return Ok(());
        }
        let heard = |peer: &Peer| peer.greeted().is_some_and(|it| self.is_witness(it));
        let hears_both = self.peers.values().filter(|peer| peer.is_mate).all(heard);
        let both_run = self.mates().all(|mate| mate.is_some_and(|it| it.standing.stage > Stage::Starting));
        let vouching = self.peers.get(&voucher).filter(|peer| heard(peer)).and_then(Peer::greeted);
        let vouching =
            vouching.map(|it| &it.standing).filter(|it| it.stage == Stage::CaughtUp && latest == Some(after));
        if hears_both && (vouching.is_none() || both_run && self.resumption.is_none()) {
            self.resumption = None;
            return self.notepad.write(io, None);
        }
        if self.resumption.is_none()
            && vouching.is_some_and(|it| it.is_alone && !it.has_other)
            && let Some(tenure) = self.own.last_tenure.and_then(|last| last.next_after(io, after))
        {
            self.own.run_beside(&*io.disk(), tenure, self.seats(), None)?;
            self.resumption = Some(Resumption { voucher, after, tenure });
        }
        Ok(())
    }

    fn two_mates(&self) -> Option<[NodeId; 2]> {
        let mut mates = self.peers.iter().filter(|(_, peer)| peer.is_mate).map(|(&node, _)| node);
        mates.next().zip(mates.next()).filter(|_| mates.next().is_none()).map(Into::into)
    }
}
