//! A server's parts in a resumption by a [note](crate::consensus::note): it leaves one, it claims a tenure, and it vouches or arbitrates.

use std::{collections::BTreeSet, io, time::Duration};

use cutwater_protocol::{ArbiterWord, log::envelope::Notice};
use cutwater_runtime::{Instant, Io, Link, NodeId};

use super::{Greeted, Peer, Peers, Phase};
use crate::{
    consensus::{
        Seal,
        note::{Coverage, Note, Notepad, Resumption, Starts, Voucher},
        roll_call::Stage,
        tenure::Tenure,
    },
    storage::WalEnd,
};

/// An arbiter speaks once a second, and counts as gone after this long.
const ARBITER_HEARD: Duration = Duration::from_secs(3);

/// The arbiter that a server's note names, or is to name.
#[derive(Clone, Copy)]
pub(crate) struct HeardArbiter {
    word: ArbiterWord,
    at: Instant,
    /// That of a supervisor. A server of the cut log finds a claim in the standing.
    link: Option<Link>,
}

impl Peers {
    /// At the start, once the write-ahead log has been rewritten to this `end`: keeps the last process's note if the folder is sound.
    pub(crate) fn inherit_note(&mut self, io: &mut dyn Io, notepad: Notepad, end: WalEnd) -> io::Result<()> {
        self.notepad = notepad;
        let is_sound = self.sealer.seal == Seal::Intact && self.damaged.is_empty() && self.identity.cluster.is_some();
        let last = self.own.last_tenure.filter(|_| is_sound);
        match self.notepad.note().filter(|note| last.and_then(|last| last.next_after(io, note.tenure)).is_some()) {
            Some(note) => {
                self.tenures.learn_all(&note.known);
                self.notepad.on_rewritten(io, end)
            }
            None => self.notepad.write(io, None),
        }
    }

    /// Says what its folder has by now, and which servers are `leaving`. This comes before any of that is acknowledged.
    pub(crate) fn cover(&mut self, io: &mut dyn Io, coverage: Coverage, leaving: &BTreeSet<NodeId>) -> io::Result<()> {
        self.coverage = coverage;
        if let Some(mates) = self.two_mates() {
            let is_running = |mate: &Peer| {
                mate.holds_its_seat(io.now()) && mate.greeted().is_some_and(|it| it.standing.stage == Stage::CaughtUp)
            };
            let fitness = |mate: NodeId| (!leaving.contains(&mate), is_running(&self.peers[&mate]));
            let arbiter = self.heard_arbiter(io.now()).filter(|_| mates.map(fitness) == [(true, true); 2]);
            let mate = mates.into_iter().max_by_key(|&it| (fitness(it), self.voucher == Some(Voucher::Mate(it))));
            self.voucher = arbiter.map(|it| Voucher::Arbiter(it.word.id)).or(mate.map(Voucher::Mate));
        }
        self.renew_note(io)
    }

    /// Takes the word of a process on some host, with the link if that is a supervisor. It keeps to one arbiter for as long as that speaks.
    pub(crate) fn hear_arbiter(&mut self, at: Instant, host: &str, word: ArbiterWord, link: Option<Link>) {
        let is_wanted = match self.notepad.note().filter(|_| self.may_resume()) {
            Some(note) => note.arbiter() == Some(word.id),
            None => {
                self.heard_arbiter(at).is_none_or(|it| it.word.id == word.id)
                    && self.own_address.host != host
                    && self.mates().all(|mate| mate.is_some_and(|it| it.address.host != host))
            }
        };
        if is_wanted {
            self.heard_arbiter = Some(HeardArbiter { word, at, link });
        }
    }

    fn heard_arbiter(&self, now: Instant) -> Option<HeardArbiter> {
        self.heard_arbiter.filter(|it| now < it.at + ARBITER_HEARD)
    }

    /// The cut log's servers hear the supervisors. Any other has the cut log's servers for its arbiters.
    pub(super) fn hear_cut_servers_as_arbiters(&mut self, now: Instant) {
        let word = |peer: &Peer| {
            let greeted = peer.greeted().filter(|it| it.is_with(&self.identity))?;
            let at = if peer.admitted.is_some() { peer.heard } else { now };
            let is_heard = now < at + ARBITER_HEARD && (peer.admitted.is_some() || self.may_resume());
            is_heard.then(|| (at, greeted.address.host.clone(), greeted.standing.arbiter))
        };
        let servers = self.peers.values().filter(|peer| peer.holds_cuts && !peer.is_mate);
        for (at, host, word) in Vec::from_iter(servers.filter_map(word)) {
            word.into_iter().for_each(|word| self.hear_arbiter(at, &host, word, None));
        }
    }

    /// Sends its claim to a supervisor that has yet to grant it.
    pub(super) fn ask_arbiter(&self, io: &mut dyn Io) {
        if let Some(Resumption { claim, .. }) = &self.resumption
            && let Some(HeardArbiter { word, link: Some(link), .. }) = self.heard_arbiter(io.now())
            && word.granted != Some(claim.tenure)
        {
            io.send(link, &Notice::Claim(claim.clone()));
        }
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
        self.notepad
            .write(io, Some(Note { coverage, tenure, voucher, known: known.clone(), starts: Starts::default() }))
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
        let (seat, Resumption { claim, mate }) = (greeted.link.peer, greeted.standing.resumption.as_ref()?);
        let may_vouch = *mate == Some(self.me) && self.has_caught_up() && self.is_witness(greeted);
        (may_vouch && claim.after.contains(&self.tenures.of(seat)?)).then_some(claim.tenure)
    }

    /// While it [may resume](Peers::may_resume): takes the next step, or gives that up once it can start as usual. The mates know of
    /// no later tenure of its seat than the `latest`.
    pub(super) fn try_resuming(&mut self, io: &mut dyn Io, latest: Option<Tenure>) -> io::Result<()> {
        self.hear_cut_servers_as_arbiters(io.now());
        let Some(note @ &Note { coverage, tenure: noted, voucher, .. }) = self.notepad.note() else { return Ok(()) };
        if let Some(Resumption { claim, mate }) = self.resumption.take_if(|it| latest == Some(it.claim.tenure)) {
            tracing::info!("goes on without one of its mates, as its folder has all that its last process had noted");
            (self.hosts, self.resumed_logs) = (None, Some(coverage));
            (self.coverage, self.voucher) = (coverage, Some(mate.map_or(voucher, Voucher::Mate)));
            self.enter(Phase::CatchingUp(claim.tenure));
            return Ok(());
        }
        let heard = |peer: &Peer| peer.greeted().is_some_and(|it| self.is_witness(it));
        let hears_both = self.peers.values().filter(|peer| peer.is_mate).all(heard);
        let both_run = self.mates().all(|mate| mate.is_some_and(|it| it.standing.stage > Stage::Starting));
        let is_unused = latest.is_some_and(|latest| note.tenures().contains(&latest));
        let is_named = |it: &Greeted| note.arbiter().is_some() || voucher == Voucher::Mate(it.link.peer);
        let can_vouch = |it: &&Greeted| is_named(it) && self.is_witness(it) && it.standing.stage == Stage::CaughtUp;
        let vouching =
            self.mates().flatten().filter(can_vouch).max_by_key(|it| it.standing.is_alone).filter(|_| is_unused);
        let granted = self.heard_arbiter.and_then(|it| it.word.granted);
        let is_cleared = |claimed: Option<Tenure>| note.arbiter().is_none() || claimed.is_some() && claimed == granted;
        let (claimed, mate) = (self.resumption.as_ref().map(|it| it.claim.tenure), vouching.map(|it| it.link.peer));
        let (mate, is_free) = (
            mate.filter(|_| is_cleared(claimed)),
            vouching.is_some_and(|it| it.standing.is_alone && !it.standing.has_other),
        );
        if hears_both && (mate.is_none() || both_run && claimed.is_none()) {
            self.resumption = None;
            return self.notepad.write(io, None);
        }
        if let Some(resumption) = &mut self.resumption {
            resumption.mate = mate.or(resumption.mate);
        } else if is_free && let Some(tenure) = self.own.last_tenure.and_then(|last| last.next_after(io, noted)) {
            self.own.run_beside(&*io.disk(), tenure, self.seats(), None)?;
            self.resumption = Some(Resumption { claim: self.notepad.claim(io, tenure)?, mate });
        }
        Ok(())
    }

    fn two_mates(&self) -> Option<[NodeId; 2]> {
        let mut mates = self.peers.iter().filter(|(_, peer)| peer.is_mate).map(|(&node, _)| node);
        mates.next().zip(mates.next()).filter(|_| mates.next().is_none()).map(Into::into)
    }
}
