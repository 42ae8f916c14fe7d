//! Which links are admitted: only those to a process that is [of this cluster](crate::consensus::identity), is
//! [of this history](cutwater_protocol::History), and [has its seat](crate::consensus::tenure).
//!
//! A hello is followed, in its frame, by its sender's [`Standing`], and that is sent again whenever it changes, ahead of all that
//! depends on it. Until the two standings fit, the link is *pending*, and carries nothing else. A pending link does not disturb
//! the one that is admitted. Both ends judge by the same two standings, so whatever one sends, the other reads.
//!
//! A server takes its tenure only after the [roll call](crate::consensus::roll_call): see [`phase`]. Until then it has no admitted link, and so no
//! part in any log.
//!
//! A server of the cut log may have hundreds of peers. What one of another set says is [judged](Peers::hear) at once, at a cost that
//! goes by that set alone. What follows from it for the roll call and for other links waits for the next tick.

mod hosts;
mod phase;
mod resuming;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cutwater_protocol::{ArbiterWord, BranchNews, ClusterId, ConfirmedWrite, History, LogEnd, ToldBranches};
use cutwater_runtime::{Address, AddressBook, Fatal, Incarnation, Instant, Io, Link, NodeId};
use cutwater_topology::Publisher;
use serde::{Deserialize, Serialize};

pub(super) use self::{phase::Phase, resuming::HeardArbiter};
use super::{Envelope, Peer, Peers};
use crate::consensus::{
    Seal, Witness,
    identity::{Heard, Identity},
    note::Resumption,
    roll_call::{Answer, Holdings, Loss, Stage, Testimony},
    tenure::{Tenure, Tenures},
};
use crate::storage::{damaged, survey};

/// A process keeps others from its seat until it has been silent for this long.
const SEAT_HELD: Duration = Duration::from_secs(2);
/// A process that a mate turns away at this many ticks in a row has a rival, and not a predecessor that has just died.
const TICKS_TURNED_AWAY: u32 = 100;
/// A server whose disk has not saved a tenure within this time makes do with the third server's.
const SAVE_STALLED: Duration = Duration::from_secs(2);
/// A peer of another history that is still there has said hello again by then.
const FORK_REMEMBERED: Duration = Duration::from_secs(3);
/// What keeps a link pending is logged once in this many ticks.
const TICKS_BETWEEN_WARNINGS: u32 = 100;

/// What a server says of itself to one peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Standing {
    identity: Identity,
    seal: Seal,
    /// The logs of which its folder has lost entries, until it has caught up.
    damaged: BTreeSet<Publisher>,
    stage: Stage,
    /// That of its process, once it has one. The hello of a dialer has none.
    tenure: Option<Tenure>,
    /// Whether that is the first since its move.
    has_first_tenure: bool,
    /// The latest that its folder knows of its own seat.
    last_tenure: Option<Tenure>,
    /// Those that it knows of its mates.
    known: Tenures,
    /// The mates that it has heard to have branches in their folders, before any was taken.
    branched: BTreeMap<NodeId, Incarnation>,
    /// For a server that cannot be admitted before it has found those that have moved.
    moved: AddressBook,
    /// Whether it hears another process in the peer's seat.
    has_other: bool,
    /// Whether it hears none in the third.
    is_alone: bool,
    /// Whether it may yet [resume](crate::consensus::note), and what it has claimed for that.
    may_resume: bool,
    resumption: Option<Resumption>,
    /// From a server of the cut log to one of another set.
    arbiter: Option<ArbiterWord>,
    /// On an admitted link this has only the branches, and the next four are empty. After the hello the branches travel as [`BranchNews`].
    history: History,
    holdings: Holdings,
    /// Only in the hello.
    testimony: Testimony,
    /// The [writes](crate::consensus::confirmed) that it has heard of, each with its witness.
    confirmed: Vec<(Witness, ConfirmedWrite)>,
    /// The hosts that it has yet to hear since the peer's hello on this link: see [`summons`](crate::consensus::summons).
    unheard_hosts: Vec<String>,
    /// One that it has found. A server of the cut log also passes on that of another set.
    loss: Option<Loss>,
}

/// A link on which the peer has said hello.
pub(super) struct Greeted {
    pub(super) link: Link,
    pub(super) address: Address,
    since: Instant,
    /// The peer's latest, but with its first testimony.
    standing: Standing,
    /// The latest that the peer was sent, and the branches.
    told: Option<Standing>,
    told_branches: ToldBranches,
    /// How many standings in a row have said that another process has this one's seat.
    turned_away: u32,
}

impl Greeted {
    pub(super) fn new(since: Instant, link: Link, address: Address, standing: Standing) -> Self {
        Greeted { link, address, since, standing, told: None, told_branches: ToldBranches::default(), turned_away: 0 }
    }

    pub(super) fn on_standing(&mut self, mut standing: Standing, news: Option<BranchNews>) {
        standing.history.branches = self.standing.history.branches.take();
        news.into_iter().for_each(|news| news.apply(&mut standing.history.branches));
        self.turned_away = if standing.has_other { self.turned_away + 1 } else { 0 };
        self.standing = Standing { testimony: std::mem::take(&mut self.standing.testimony), ..standing };
    }

    fn identity(&self) -> &Identity {
        &self.standing.identity
    }

    fn is_with(&self, own: &Identity) -> bool {
        own.is_with(self.identity())
    }

    fn answer(&self) -> Answer<'_> {
        let Standing { seal, ref damaged, stage, last_tenure, ref known, ref history, holdings, ref testimony, .. } =
            self.standing;
        Answer {
            folder: self.identity().folder,
            seal,
            damaged,
            incarnation: self.address.incarnation,
            stage,
            has_first_tenure: self.standing.has_first_tenure,
            branched: &self.standing.branched,
            last_tenure,
            known,
            history,
            holdings,
            testimony,
            unheard_hosts: &self.standing.unheard_hosts,
        }
    }
}

impl Peer {
    pub(super) fn holds_its_seat(&self, now: Instant) -> bool {
        self.admitted.is_some() && now - self.heard < SEAT_HELD
    }

    /// Whether it has neither a log of this server's nor the cut log.
    fn is_of_another_set(&self) -> bool {
        !self.is_mate && !self.holds_cuts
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

    /// Its branches, and how far it has come.
    pub(crate) fn history(&self) -> &History {
        &self.own.history
    }

    /// A number that rises whenever its branches may have changed.
    pub(crate) fn history_version(&self) -> u64 {
        self.own.version
    }

    /// A witness knows of this write of this cluster.
    pub(crate) fn hear_confirmed(&mut self, witness: &Witness, write: &ConfirmedWrite) {
        self.confirmed.hear(witness, write, &self.own);
    }

    /// Whether its history has gone on without a write.
    pub(crate) fn undoes(&self, write: &ConfirmedWrite) -> bool {
        self.own.undoes(write)
    }

    /// Whether most of the cut log's servers have been found to be of this one's cluster and history. Until then its logs may be
    /// another's. One of those servers also needs its tenure, as the others would publish by its cuts.
    pub(crate) fn is_confirmed(&self) -> bool {
        self.is_confirmed && (self.tenure().is_some() || !self.holds_cuts())
    }

    /// Whether an event on a link may be judged by what [`Peers::set_logs`] says.
    pub(crate) fn needs_logs(&self, link: Link) -> bool {
        self.peers.get(&link.peer).is_some_and(|peer| peer.link() != Some(link))
    }

    /// Whether such an event may also be answered by a hello, or lead to a roll call, and so by what [`Peers::set_testimony`] says.
    pub(crate) fn needs_testimony(&self, link: Link) -> bool {
        let is_greeted = |peer: &Peer| peer.admitted.iter().chain(&peer.pending).any(|it| it.link == link);
        self.peers.get(&link.peer).is_some_and(|peer| !peer.is_of_another_set() || !link.dialed && !is_greeted(peer))
    }

    /// Says how far its logs have come.
    pub(crate) fn set_logs(&mut self, logs: BTreeMap<Publisher, LogEnd>, holdings: Holdings) {
        (self.own.history.logs, self.holdings) = (logs, holdings);
    }

    /// Says what it knows of all logs.
    pub(crate) fn set_testimony(&mut self, testimony: Testimony) {
        self.testimony = testimony;
    }

    /// Goes on saving the tenures and the seal. Call it at each poll, and say whether the logs `have_recovered`.
    pub(crate) fn save(&mut self, io: &mut dyn Io, have_recovered: bool) -> Result<(), Fatal> {
        if self.tenures_file.poll(io, &self.tenures)? {
            let saved = Envelope::Saved(self.tenures_file.durable().clone());
            self.peers.values_mut().filter(|peer| peer.is_mate).for_each(|mate| mate.send(&saved));
        }
        let is_whole = if self.tenure().is_some() { have_recovered } else { self.is_first_in_seat() };
        let mut has_changed = self.sealer.poll(io, is_whole)?;
        if let Phase::CatchingUp(tenure) = self.phase
            && have_recovered
            && self.sealer.seal == Seal::Intact
        {
            // A server without logs has none in doubt, but its marks would count against those that it gets later.
            self.damaged.clear();
            survey::finish_refilling(&*io.disk())?;
            damaged::remove_all(&*io.disk())?;
            self.enter(Phase::CaughtUp(tenure));
            has_changed = true;
        }
        if has_changed { self.review(io) } else { Ok(()) }
    }

    /// Takes an [`Envelope::Saved`].
    pub(crate) fn on_saved(&mut self, peer: NodeId, saved: Tenures) {
        self.peers.get_mut(&peer).expect("a peer").saved = saved;
    }

    /// Whether a mate's tenure is durable enough for recovery, by rule 1 of [tenures](crate::consensus::tenure).
    pub(crate) fn is_saved(&self, now: Instant, mate: NodeId, third: NodeId) -> bool {
        let (own, has_it) = (self.tenures_file.durable(), |saved: &Tenures| saved.of(mate) >= self.tenures.of(mate));
        let third = Some(&self.peers[&third]).filter(|third| third.admitted.is_some());
        // This disk would vouch for the next process as the first of its incarnation.
        let is_newcomer = own.incarnation(mate).is_some_and(|saved| Some(saved) < self.tenures.incarnation(mate));
        let has_stalled = self.tenures_file.waited(now) >= SAVE_STALLED;
        has_it(own) || has_stalled && !is_newcomer && third.is_some_and(|third| has_it(&third.saved))
    }

    /// Lets one [`TICK`](crate::consensus::TICK) pass.
    pub(crate) fn tick(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        self.ticks = (self.ticks + 1) % TICKS_BETWEEN_WARNINGS;
        for peer in self.peers.values_mut() {
            peer.forked.take_if(|(_, at)| io.now() - *at >= FORK_REMEMBERED);
            peer.pending.iter_mut().for_each(|pending| drop(pending.told.take_if(|told| told.has_other)));
            if self.ticks == 0 {
                warn_of(peer, &self.identity);
            }
        }
        if self.tenure().is_none() {
            self.sealer.check(&*io.disk())?;
            self.confirmed.tick();
        }
        self.tick_hosts(io)?;
        self.hear_cut_servers_as_arbiters(io.now());
        self.ask_arbiter(io);
        let is_settled = self.has_caught_up() && self.peers.values().all(|peer| peer.pending.is_none());
        let is_news = self.own.mark_taken(&*io.disk())? || self.told_loss.as_ref() != self.loss_to_tell(io.now());
        if is_settled && !is_news && !self.is_review_due { Ok(()) } else { self.review(io) }
    }

    /// Takes a hello, and answers it if the peer has dialed. One of another history takes no other's place.
    pub(super) fn on_hello(&mut self, io: &mut dyn Io, hello: Greeted) {
        let (link, is_forked) = (hello.link, self.is_forked(&hello));
        if !link.dialed {
            let has_other = self.peers[&link.peer].holds_its_seat(io.now());
            io.send(link, &(&self.own_address, Standing { has_other, ..self.hello(link.peer) }));
        }
        if let Phase::Starting { is_undone, .. } = &mut self.phase {
            *is_undone |= is_forked && hello.standing.history.has_undone_move(&self.own.history, self.me);
        }
        let peer = self.peers.get_mut(&link.peer).expect("a peer");
        if is_forked {
            io.flush();
            peer.refuse(io, &hello);
        } else if let Some(older) = peer.pending.replace(hello) {
            peer.close(io, older.link);
        }
    }

    /// Says hello on a link that this server has dialed. That may be read after its death, and so must claim no seat.
    pub(super) fn say_hello(&self, io: &mut dyn Io, link: Link) {
        io.send(link, &(&self.own_address, Standing { tenure: None, ..self.hello(link.peer) }));
    }

    /// Acts on a peer's new hello or standing.
    pub(super) fn hear(&mut self, io: &mut dyn Io, node: NodeId) -> Result<(), Fatal> {
        if !self.peers[&node].is_of_another_set() {
            return self.review(io);
        }
        self.is_review_due = true;
        self.refuse_if_forked(io, node);
        self.learn_from_standings(io, &[node])?;
        self.renew_note(io)?;
        // Two standings that answered each other would never rest while writes come.
        if self.admit(io, node) || self.peers[&node].pending.as_ref().is_some_and(|it| it.told.is_none()) {
            self.tell(io, node);
        }
        Ok(())
    }

    /// Acts on all standings, and tells the peers what has come of it.
    pub(super) fn review(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        self.is_review_due = false;
        let nodes = Vec::from_iter(self.peers.keys().copied());
        nodes.iter().for_each(|&node| self.refuse_if_forked(io, node));
        self.settle_identity(io)?;
        self.learn_from_standings(io, &nodes)?;
        self.own.save_news(&*io.disk())?;
        self.settle_tenure(io)?;
        self.renew_note(io)?;
        self.told_loss = self.loss_to_tell(io.now()).cloned();
        for node in nodes {
            self.admit(io, node);
            self.tell(io, node);
        }
        Ok(())
    }

    fn refuse_if_forked(&mut self, io: &mut dyn Io, node: NodeId) {
        if self.peers[&node].pending.as_ref().is_some_and(|pending| self.is_forked(pending)) {
            let peer = self.peers.get_mut(&node).expect("a peer");
            peer.pending.take().inspect(|pending| peer.refuse(io, pending));
        }
    }

    fn holds_cuts(&self) -> bool {
        self.servers[&Publisher::Cuts].contains(&self.me)
    }

    /// This server's standing for a new link, but for what it says of the peer's seat.
    pub(super) fn hello(&self, peer: NodeId) -> Standing {
        let mut hello = self.pending_standing(peer);
        hello.history.branches = self.own.for_peer(peer).map(|all| all.map(|(id, it)| (id, it.clone())).collect());
        let Testimony { heads, successions, roster, .. } = &self.testimony;
        let heads = self.for_peer(peer, heads).into_iter().map(|(&log, &head)| (log, head)).collect();
        let (successions, roster) = (successions.clone(), roster.clone().filter(|_| self.peers[&peer].holds_cuts));
        Standing { testimony: Testimony { heads, successions, roster, ..self.testimony }, ..hello }
    }

    /// What a map has for the logs that a peer wants to hear of in a roll call. It goes through the few, be those its own or the peer's.
    fn for_peer<'a, T>(&'a self, peer: NodeId, all: &'a BTreeMap<Publisher, T>) -> Vec<(&'a Publisher, &'a T)> {
        let Peer { holds_cuts, logs, .. } = &self.peers[&peer];
        if *holds_cuts {
            return all.iter().filter(|(log, _)| self.servers.contains_key(log) || self.moving.contains(log)).collect();
        }
        let wanted = BTreeSet::from_iter(logs.iter().chain(&self.moving));
        wanted.into_iter().filter_map(|log| all.get_key_value(log)).collect()
    }

    fn pending_standing(&self, peer: NodeId) -> Standing {
        let History { logs, seats, .. } = &self.own.history;
        Standing {
            history: History { branches: None, logs: logs.clone(), seats: seats.clone() },
            holdings: self.holdings,
            confirmed: self.for_peer(peer, self.confirmed.by_log()).into_iter().map(|(_, it)| it.clone()).collect(),
            unheard_hosts: self.unheard_hosts(peer, None),
            ..self.admitted_standing(peer)
        }
    }

    fn admitted_standing(&self, peer: NodeId) -> Standing {
        Standing {
            identity: self.identity.clone(),
            seal: self.sealer.seal,
            tenure: self.tenure(),
            damaged: self.damaged.clone(),
            stage: self.stage(),
            has_first_tenure: self.has_first_tenure,
            branched: self.own.branched.clone(),
            last_tenure: self.own.last_tenure,
            known: self.tenures.clone(),
            moved: self.fence.moved().clone(),
            has_other: false,
            is_alone: false,
            may_resume: self.may_resume(),
            resumption: self.resumption.clone(),
            arbiter: self.peers[&peer].is_of_another_set().then(|| self.arbiter.word(peer)),
            history: History::default(),
            holdings: Holdings::default(),
            testimony: Testimony::default(),
            confirmed: Vec::new(),
            unheard_hosts: Vec::new(),
            loss: self.told_loss.clone(),
        }
    }

    /// Whether a peer is of another history. A folder that has yet to join goes by the branches of the others that it hears.
    fn is_forked(&self, greeted: &Greeted) -> bool {
        let theirs = &greeted.standing.history;
        if self.identity.is_blank {
            let others = self.peers.values().filter_map(Peer::greeted).filter(|it| it.is_with(greeted.identity()));
            let mut taken = others.flat_map(|it| it.standing.history.branches.iter().flatten());
            return greeted.standing.stage == Stage::Undone
                || taken.any(|(&id, branch)| branch.is_taken && theirs.has_bypassed(id, branch));
        }
        greeted.is_with(&self.identity) && self.own.is_forked_from(theirs)
    }

    /// Whether a peer's word counts in a roll call: it is of this cluster or has none, and is not known to have a successor.
    fn is_witness(&self, greeted: &Greeted) -> bool {
        let is_succeeded = self.tenures.of(greeted.link.peer).is_some_and(|latest| {
            greeted.address.incarnation < latest.incarnation || greeted.standing.tenure.is_some_and(|it| it < latest)
        });
        !is_succeeded && (greeted.is_with(&self.identity) || self.identity.is_blank || greeted.identity().is_blank)
    }

    fn mates(&self) -> impl Iterator<Item = Option<&Greeted>> {
        self.peers.values().filter(|peer| peer.is_mate).map(Peer::greeted)
    }

    fn settle_identity(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        let of = |is_wanted: fn(&Peer) -> bool| {
            let wanted = self.peers.values().filter(|peer| is_wanted(peer));
            Vec::from_iter(wanted.map(|peer| peer.greeted().map(Greeted::identity)))
        };
        let (cut_servers, mates, all) = (of(|it| it.holds_cuts), of(|it| it.is_mate), of(|_| true));
        let heard = Heard { cut_servers, mates, all, is_sealed: self.sealer.seal == Seal::Intact };
        if self.servers[&Publisher::Cuts][0] == self.me {
            self.identity.found(&*io.disk(), &heard, self.may_found)?;
        }
        self.identity.settle(io, &heard)?;
        let against = heard.cut_servers.iter().filter(|it| !it.is_some_and(|it| self.identity.is_with(it))).count();
        self.is_confirmed |= against < 2;
        Ok(())
    }

    /// Takes what servers of this cluster know of branches and seats. What others know serves only to find the peers, while this
    /// process lives.
    fn learn_from_standings(&mut self, io: &mut dyn Io, nodes: &[NodeId]) -> Result<(), Fatal> {
        let mates = Vec::from_iter(self.peers.iter().filter(|(_, peer)| peer.is_mate).map(|(&node, _)| node));
        let (mut addresses, mut succeeded) = (AddressBook::default(), Vec::new());
        for (node, peer) in nodes.iter().map(|node| (*node, &self.peers[node])) {
            for greeted @ Greeted { standing, .. } in peer.admitted.iter().chain(&peer.pending) {
                let is_with = greeted.is_with(&self.identity);
                if is_with {
                    self.own.learn(&*io.disk(), &standing.history)?;
                    addresses.learn(node, &greeted.address);
                    standing.resumption.iter().for_each(|it| self.arbiter.hear(node, &it.claim));
                    standing.confirmed.iter().for_each(|(by, it)| self.confirmed.hear(by, it, &self.own));
                }
                if is_with || self.identity.cluster.is_none() {
                    standing.moved.iter().for_each(|(node, address)| io.set_address(node, address));
                }
                if let Some(tenure) = standing.tenure.filter(|_| is_with && peer.is_mate) {
                    self.own.note_branched(&*io.disk(), node, tenure.incarnation)?;
                }
                let own = standing.tenure.or_else(|| self.grant(greeted));
                let said = |seat| if seat == node { own } else { standing.known.of(seat) };
                succeeded.extend(mates.iter().filter(|&&seat| is_with && self.tenures.learn(seat, said(seat))));
            }
        }
        if let Some(tenure) = self.tenure() {
            self.own.run_beside(&*io.disk(), tenure, self.seats(), None)?;
        }
        for node in succeeded {
            self.peers.get_mut(&node).expect("a mate").shut_out(io);
            self.newly_shut_out.push(node);
        }
        Ok(self.learn(io, &addresses)?)
    }

    /// Closes a peer's link if that is no longer fit, and admits its pending one if that has become so. Returns whether it has.
    fn admit(&mut self, io: &mut dyn Io, node: NodeId) -> bool {
        let own_tenure = self.tenure();
        let Peers { peers, identity, tenures, own, .. } = self;
        let peer = peers.get_mut(&node).expect("a peer");
        if peer.admitted.as_ref().is_some_and(|admitted| !admitted.is_with(identity)) {
            peer.shut_out(io);
            self.newly_shut_out.push(node);
        }
        let has_seat = |it: &Standing| own_tenure.and(it.tenure).is_some() && it.tenure >= tenures.of(node);
        // A branch that was begun on stale answers must be given up first, and only a pending link shows that it was.
        let agrees =
            |it: &Standing| !it.history.branches.iter().flatten().any(|(&id, it)| own.history.has_bypassed(id, it));
        let is_fit = |it: &mut Greeted| it.is_with(identity) && has_seat(&it.standing) && agrees(&it.standing);
        let Some(greeted) = peer.pending.take_if(is_fit) else { return false };
        peer.shut_out(io);
        (peer.admitted, peer.heard, peer.saved) = (Some(greeted), io.now(), Tenures::default());
        peer.frames.clear();
        peer.send(&Envelope::Moved(self.fence.moved().clone()));
        if peer.is_mate {
            peer.send(&Envelope::Saved(self.tenures_file.durable().clone()));
        }
        self.summons.iter_mut().for_each(|summons| summons.on_admitted(node));
        self.newly_admitted.push(node);
        true
    }

    /// Sends a peer this server's standing, if that has changed. It overtakes what is queued.
    fn tell(&mut self, io: &mut dyn Io, node: NodeId) {
        let peer = &self.peers[&node];
        let admitted = peer.admitted.is_some().then(|| self.admitted_standing(node));
        let pending = peer.pending.is_some().then(|| Standing {
            has_other: peer.holds_its_seat(io.now()),
            is_alone: peer.is_mate && self.is_alone_with(io.now(), node),
            unheard_hosts: self.unheard_hosts(node, peer.starting_since()),
            ..self.pending_standing(node)
        });
        let peer = self.peers.get_mut(&node).expect("a peer");
        for (greeted, standing) in peer.admitted.iter_mut().zip(admitted).chain(peer.pending.iter_mut().zip(pending)) {
            let news = self.own.for_peer(node).and_then(|all| greeted.told_branches.news(all));
            if news.is_some() || greeted.told.as_ref() != Some(&standing) {
                io.send(greeted.link, &Envelope::Standing(Box::new(greeted.told.insert(standing).clone()), news));
            }
        }
    }
}

/// Tells the operator why a peer has no link, if that is for the operator to end.
fn warn_of(peer: &Peer, own: &Identity) {
    if let Some((Address { host, port, .. }, _)) = &peer.forked {
        tracing::warn!(
            "the log server at {host}:{port} has another history than this one, as when folders were put back and the cluster went \
             on from them. They do not work together. Stop the host that is wrong, or start it on an empty folder"
        );
    }
    let Some(pending) = &peer.pending else { return };
    let (Greeted { address: Address { host, port, .. }, turned_away, .. }, theirs) = (pending, pending.identity());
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
            "this log server's folder is empty, and that at {host}:{port} has {theirs}. It joins once two of the cut log's \
             servers name that cluster. If that folder is left from an earlier cluster, start its host on an empty one"
        );
    }
}
