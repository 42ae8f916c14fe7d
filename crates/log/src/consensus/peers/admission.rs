//! Which links are admitted: only those to a process that is [of this cluster](crate::consensus::identity), and that
//! [has its seat](crate::consensus::tenure).
//!
//! A hello is followed, in its frame, by its sender's [`Standing`], and that is sent again whenever it changes, ahead of all that
//! depends on it. Until the two standings fit, the link is *pending*, and carries nothing else. A pending link does not disturb
//! the one that is admitted. Both ends judge by the same two standings, so whatever one sends, the other reads.

use std::{io, time::Duration};

use cutwater_protocol::ClusterId;
use cutwater_runtime::{Address, AddressBook, Fatal, Instant, Io, Link, NodeId};
use serde::{Deserialize, Serialize};

use super::{Envelope, Peer, Peers};
use crate::consensus::{
    identity::{Heard, Identity, refilled_at},
    tenure::{Tenure, Tenures, retire},
};

/// A process keeps others from its seat until it has been silent for this long.
const SEAT_HELD: Duration = Duration::from_secs(2);
/// A process that a mate turns away at this many ticks in a row has a rival, and not a predecessor that has just died.
const TICKS_TURNED_AWAY: u32 = 100;
/// A server whose disk has not saved a tenure within this time makes do with the third server's.
const SAVE_STALLED: Duration = Duration::from_secs(2);
/// For this long after its start, a blank server does not join on the word of servers that have news of several moves.
const MATES_AWAITED: Duration = Duration::from_secs(5);
/// What keeps a server waiting is logged once in this many ticks.
const TICKS_BETWEEN_WARNINGS: u32 = 100;

/// What a server says of itself to one peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Standing {
    identity: Identity,
    /// That of its process, once it has one.
    tenure: Option<Tenure>,
    /// Those that it knows of its mates.
    known: Tenures,
    /// For a server that cannot be admitted before it has found those that have moved.
    moved: AddressBook,
    /// Whether it hears another process in the peer's seat.
    has_other: bool,
}

/// How a server has come to have another history than one that has moved.
pub(super) enum Split {
    /// Its cluster has gone on from folders that are older than the moves.
    PutBack,
    /// It was refilled after the moves, from a folder that they had left behind.
    Refilled,
}

/// A link on which the peer has said hello.
pub(super) struct Greeted {
    pub(super) link: Link,
    pub(super) address: Address,
    /// The peer's latest.
    pub(super) standing: Standing,
    /// The latest that the peer was sent.
    pub(super) told: Option<Standing>,
    /// How many standings in a row have said that another process has this one's seat.
    pub(super) turned_away: u32,
}

impl Greeted {
    pub(super) fn on_standing(&mut self, standing: Standing) {
        self.turned_away = if standing.has_other { self.turned_away + 1 } else { 0 };
        self.standing = standing;
    }

    fn identity(&self) -> &Identity {
        &self.standing.identity
    }

    /// Whether it has a cluster, and has yet to hear its mates.
    fn has_only_restarted(&self) -> bool {
        self.identity().cluster.is_some() && self.standing.tenure.is_none()
    }

    fn is_with(&self, own: &Identity) -> bool {
        own.is_with(self.identity())
    }
}

impl Peer {
    fn holds_its_seat(&self, now: Instant) -> bool {
        self.admitted.is_some() && now - self.heard < SEAT_HELD
    }

    /// The link that speaks for it.
    fn greeted(&self) -> Option<&Greeted> {
        self.admitted.as_ref().or(self.pending.as_ref())
    }
}

impl Peers {
    /// The cluster that this server belongs to, once it knows.
    pub(crate) fn cluster(&self) -> Option<ClusterId> {
        self.identity.cluster
    }

    /// Whether most of the cut log's servers have been found to be of this one's cluster. Until then its logs may be another's.
    pub(crate) fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Goes on saving the tenures, and tells the mates what has been saved.
    pub(crate) fn save_tenures(&mut self, io: &mut dyn Io) -> io::Result<()> {
        if self.tenures_file.poll(io, &self.tenures)? {
            let saved = Envelope::Saved(self.tenures_file.durable().clone());
            self.peers.values_mut().filter(|peer| peer.is_mate).for_each(|mate| mate.send(&saved));
        }
        Ok(())
    }

    /// Takes an [`Envelope::Saved`].
    pub(crate) fn on_saved(&mut self, peer: NodeId, saved: Tenures) {
        self.peers.get_mut(&peer).expect("a peer").saved = saved;
    }

    /// Whether a mate's tenure is durable enough for recovery, by rule 1 of [tenures](crate::consensus::tenure).
    pub(crate) fn is_saved(&self, now: Instant, mate: NodeId, third: NodeId) -> bool {
        let has_it = |saved: &Tenures| saved.of(mate) >= self.tenures.of(mate);
        let third = Some(&self.peers[&third]).filter(|third| third.admitted.is_some());
        has_it(self.tenures_file.durable())
            || self.tenures_file.waited(now) >= SAVE_STALLED && third.is_some_and(|third| has_it(&third.saved))
    }

    /// Lets one [`TICK`](crate::consensus::TICK) pass.
    pub(crate) fn tick(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        self.ticks = (self.ticks + 1) % TICKS_BETWEEN_WARNINGS;
        for pending in self.peers.values_mut().filter_map(|peer| peer.pending.as_mut()) {
            pending.told.take_if(|told| told.has_other);
            if self.ticks == 0 {
                warn_of(pending, &self.identity);
            }
        }
        if self.ticks == 0 {
            self.peers.values_mut().filter_map(|peer| peer.split.take()).for_each(warn_of_split);
        }
        let is_settled = self.peers.values().all(|peer| peer.pending.is_none());
        if is_settled && self.identity.cluster.is_some() { Ok(()) } else { self.review(io) }
    }

    /// Why a hello is of [another history](crate::consensus::fence) than this folder, if it is, and so must not be answered.
    pub(super) fn split_from(&self, io: &mut dyn Io, hello: &Greeted) -> io::Result<Option<Split>> {
        let matters = (self.identity.is_blank || hello.is_with(&self.identity)) && self.has_several_moves(hello);
        let Some(theirs) = matters.then_some(&hello.standing) else { return Ok(None) };
        let refilled_at = refilled_at(&*io.disk())?;
        let mut newcomers = self
            .fence
            .unknown(&theirs.moved)
            .filter_map(|(seat, to)| theirs.known.of(seat).filter(|it| it.incarnation == to.incarnation));
        if newcomers.any(|tenure| refilled_at > Some(tenure.taken_at())) {
            return Ok(Some(Split::Refilled));
        }
        let is_undone = self.peers.iter().any(|(&seat, peer)| {
            let linked = peer.admitted.as_ref().and_then(|admitted| admitted.standing.tenure);
            let overheard = theirs.identity.cluster.and_then(|cluster| self.overheard.get(&(cluster, seat)).copied());
            let latest = self.tenures.of(seat).max(linked).map(Tenure::taken_at).max(overheard);
            let told = theirs.known.of(seat).map(Tenure::taken_at);
            told.is_some() && latest > told
        });
        Ok(is_undone.then_some(Split::PutBack))
    }

    /// Whether a peer has news of several moves.
    fn has_several_moves(&self, greeted: &Greeted) -> bool {
        self.fence.unknown(&greeted.standing.moved).count() > 1
    }

    /// While this server is blank, notes the tenures in a peer's standing, and closes the pending links that they show to be undone.
    pub(super) fn overhear(&mut self, io: &mut dyn Io, from: NodeId, standing: &Standing) -> io::Result<()> {
        let Some(cluster) = standing.identity.cluster.filter(|_| self.identity.is_blank) else { return Ok(()) };
        let seats = Vec::from_iter(self.peers.keys().copied());
        for &seat in &seats {
            if let Some(tenure) = standing.known.of(seat).max(standing.tenure.filter(|_| seat == from)) {
                let latest = self.overheard.entry((cluster, seat)).or_insert(tenure.taken_at());
                *latest = tenure.taken_at().max(*latest);
            }
        }
        for seat in seats {
            if let Some(pending @ &Greeted { link, .. }) = self.peers[&seat].pending.as_ref()
                && self.split_from(io, pending)?.is_some()
            {
                self.peers.get_mut(&seat).expect("a peer").close(io, link);
            }
        }
        Ok(())
    }

    /// Whether a hello is from the predecessor of one that this blank server has yet to judge, and must not take its place.
    pub(super) fn is_outranked(&self, hello: &Greeted) -> bool {
        let outranks = |it: &Greeted| it.address.incarnation > hello.address.incarnation && self.has_several_moves(it);
        self.identity.is_blank && self.peers[&hello.link.peer].pending.as_ref().is_some_and(outranks)
    }

    /// Whether this server is blank, and gives its mates time to show that the moves it has heard of were undone.
    fn awaits_mates(&self, now: Instant) -> bool {
        let mut pending = self.peers.values().filter_map(|peer| peer.pending.as_ref());
        self.identity.is_blank && now - self.started < MATES_AWAITED && pending.any(|it| self.has_several_moves(it))
    }

    /// Acts on all standings, and tells the peers what has come of it.
    pub(super) fn review(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        if self.awaits_mates(io.now()) {
            return Ok(());
        }
        self.settle_identity(io)?;
        self.learn_from_standings(io)?;
        self.settle_tenure(io)?;
        for node in Vec::from_iter(self.peers.keys().copied()) {
            self.admit(io, node);
            self.tell(io, node);
        }
        Ok(())
    }

    /// This server's, but for what it says of a peer's seat.
    pub(super) fn standing(&self) -> Standing {
        let (identity, known, moved) = (self.identity.clone(), self.tenures.clone(), self.fence.moved().clone());
        Standing { identity, tenure: self.tenure, known, moved, has_other: false }
    }

    /// Says hello on a link that this server has dialed. That may be read after its death, and so must claim no seat.
    pub(super) fn say_hello(&self, io: &mut dyn Io, link: Link) {
        io.send(link, &(&self.own_address, Standing { tenure: None, ..self.standing() }));
    }

    /// Answers the hello on a link that a peer has dialed.
    pub(super) fn answer_hello(&self, io: &mut dyn Io, link: Link) {
        let has_other = self.peers[&link.peer].holds_its_seat(io.now());
        io.send(link, &(&self.own_address, Standing { has_other, ..self.standing() }));
    }

    /// What speaks for each of the cut log's other servers.
    fn cut_servers(&self) -> impl Iterator<Item = Option<&Greeted>> {
        self.peers.values().filter(|peer| peer.holds_cuts).map(Peer::greeted)
    }

    fn settle_identity(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let of = |is_wanted: fn(&Peer) -> bool| {
            Vec::from_iter(
                self.peers.values().filter(|peer| is_wanted(peer)).map(|peer| peer.greeted().map(Greeted::identity)),
            )
        };
        let (cut_servers, mates, all) = (of(|it| it.holds_cuts), of(|it| it.is_mate), of(|_| true));
        self.has_had_blank_mate |= cut_servers.len() == 2 && cut_servers.iter().flatten().any(|it| it.is_blank);
        let is_in_doubt = |it: &Greeted| it.address.host != self.own_address.host && it.has_only_restarted();
        let lone_is_in_doubt = self.cut_servers().flatten().any(is_in_doubt);
        let heard = Heard { cut_servers, mates, all, has_had_blank_mate: self.has_had_blank_mate, lone_is_in_doubt };
        if self.is_founder && self.peers.values().all(|peer| peer.greeted().is_some()) {
            self.identity.found(&*io.disk(), &heard, self.may_found)?;
        }
        self.identity.settle(io, &heard, self.is_trusted)?;
        let against = self.cut_servers().filter(|it| !it.is_some_and(|it| it.is_with(&self.identity))).count();
        self.is_confirmed |= against < 2;
        Ok(())
    }

    /// Takes what servers of this cluster know of seats. What others know serves only to find the peers, while this process lives.
    fn learn_from_standings(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let mates = Vec::from_iter(self.peers.iter().filter(|(_, peer)| peer.is_mate).map(|(&node, _)| node));
        let (mut addresses, mut succeeded) = (AddressBook::default(), Vec::new());
        for (&node, peer) in &self.peers {
            for greeted in peer.admitted.iter().chain(&peer.pending) {
                let is_with = greeted.is_with(&self.identity);
                if is_with {
                    addresses.learn(node, &greeted.address);
                }
                let standing = &greeted.standing;
                if is_with || self.identity.cluster.is_none() {
                    standing.moved.iter().for_each(|(node, address)| io.set_address(node, address));
                }
                let said = |seat| if seat == node { standing.tenure } else { standing.known.of(seat) };
                succeeded.extend(mates.iter().filter(|&&seat| is_with && self.tenures.learn(seat, said(seat))));
            }
        }
        for node in succeeded {
            self.peers.get_mut(&node).expect("a mate").shut_out(io);
            self.newly_shut_out.push(node);
        }
        Ok(self.learn(io, &addresses)?)
    }

    /// Takes a tenure once the mates let it, and stops when another process has a later one.
    fn settle_tenure(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let mates = || self.peers.values().filter(|peer| peer.is_mate);
        let heard = Vec::from_iter(mates().filter_map(Peer::greeted).filter(|it| it.is_with(&self.identity)));
        let standings = || heard.iter().map(|greeted| &greeted.standing);
        let latest = standings().filter_map(|standing| standing.known.of(self.me)).max();
        if self.tenure.is_some() {
            // One that has moved is for its supervisor to stop.
            let is_succeeded = latest > self.tenure && latest.is_some_and(|it| it.incarnation == io.incarnation());
            return if is_succeeded { Err(Fatal::Succeeded) } else { Ok(()) };
        }
        if self.has_entries && heard.iter().any(|greeted| greeted.turned_away >= TICKS_TURNED_AWAY) {
            return Err(retire(io));
        }
        // Its tenure tells two blank mates that they may be refilled from it.
        let is_blank = |it: Option<&Greeted>| it.is_some_and(|it| it.identity().is_blank);
        let is_last = self.identity.cluster.is_some() && self.cut_servers().map(is_blank).eq([true; 2]);
        let needed = if self.is_trusted { usize::from(!is_last) } else { mates().count() };
        let awaits_founding = self.identity.is_blank && heard.iter().all(|it| it.identity().is_blank);
        if heard.len() >= needed && !awaits_founding && !standings().any(|standing| standing.has_other) {
            self.tenure = Tenure::after(io, latest);
            self.identity.is_blank = false;
        }
        Ok(())
    }

    /// Closes a peer's link if that is no longer fit, and admits its pending one if that has become so.
    fn admit(&mut self, io: &mut dyn Io, node: NodeId) {
        let Peers { peers, identity, tenure, tenures, .. } = self;
        let peer = peers.get_mut(&node).expect("a peer");
        if peer.admitted.as_ref().is_some_and(|admitted| !admitted.is_with(identity)) {
            peer.shut_out(io);
            self.newly_shut_out.push(node);
        }
        let has_seat =
            |standing: &Standing| tenure.and(standing.tenure).is_some() && standing.tenure >= tenures.of(node);
        let is_fit = |it: &mut Greeted| it.is_with(identity) && has_seat(&it.standing);
        let Some(greeted) = peer.pending.take_if(is_fit) else { return };
        peer.shut_out(io);
        (peer.admitted, peer.heard, peer.saved) = (Some(greeted), io.now(), Tenures::default());
        peer.frames.clear();
        peer.send(&Envelope::Moved(self.fence.moved().clone()));
        if peer.is_mate {
            peer.send(&Envelope::Saved(self.tenures_file.durable().clone()));
        }
        identity.is_blank = false;
        self.newly_admitted.push(node);
    }

    /// Sends a peer this server's standing, if that has changed. It overtakes what is queued.
    fn tell(&mut self, io: &mut dyn Io, node: NodeId) {
        let own = self.standing();
        let peer = self.peers.get_mut(&node).expect("a peer");
        let is_held = peer.holds_its_seat(io.now());
        for (greeted, has_other) in [(&mut peer.admitted, false), (&mut peer.pending, is_held)] {
            let standing = Standing { has_other, ..own.clone() };
            if let Some(greeted) = greeted
                && greeted.told.replace(standing.clone()).as_ref() != Some(&standing)
            {
                io.send(greeted.link, &Envelope::Standing(standing));
            }
        }
    }
}

/// Tells the operator why a link stays pending, if that is for the operator to end.
fn warn_of(pending: &Greeted, own: &Identity) {
    let Greeted { address: Address { host, port, .. }, turned_away, .. } = pending;
    let theirs = pending.identity();
    if *turned_away >= TICKS_TURNED_AWAY {
        tracing::warn!(
            "another machine runs this log server under this host's name: this one waits until that is stopped"
        );
    } else if !(own.is_with(theirs) || own.is_blank || theirs.is_blank) {
        tracing::warn!(
            "this log server has {own}, and that at {host}:{port} has {theirs}, so they do not work together. Start the host \
             that is wrong on its own folder or, if both other replicas of its logs are right, on an empty one"
        );
    } else if own.is_blank && theirs.cluster.is_some() {
        tracing::warn!(
            "this log server's folder is empty, and that at {host}:{port} has {theirs}. It joins once the cut log's servers are \
             up and name that cluster. If that folder is left from an earlier cluster, start its host on an empty one. If it is \
             the last of the cut log's three, and the log servers have not moved to other hosts, run `cutwater trust-disk` on it. \
             If all three are lost, restore a backup, or run `cutwater trust-disk` on one of their hosts"
        );
    }
}

fn warn_of_split((Address { host, port, .. }, split): (Address, Split)) {
    match split {
        Split::PutBack => tracing::warn!(
            "the log server at {host}:{port} had moved there before this one's cluster went on from old folders, so they do not \
             work together. Stop that host, or start it on an empty folder"
        ),
        Split::Refilled => tracing::warn!(
            "the log server at {host}:{port} had moved there before this one was refilled from a folder that knew nothing of it, \
             so they do not work together. To rejoin its cluster, start this host on an empty folder: what this server has \
             acknowledged stays only in the present one"
        ),
    }
}
