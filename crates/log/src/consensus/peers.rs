//! The transport among log servers: one link for each pair that needs one, which all their Raft groups share.
//!
//! Servers that share a log are linked, and each is linked to the cut log's three. So links grow with the number of
//! servers, and not with its square.
//!
//! A link joins one process to one process and never reopens, so it fences off whatever a peer sent before it
//! until that is answered. So a dead process's link that is accepted late carries nothing, and at worst makes the
//! running one dial again.
//!
//! A hello is its sender's address. No link is kept with a server that the [`Fence`] knows to have moved, and none is used
//! before its [`admission`].

mod admission;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    time::Duration,
};

use bytes::Bytes;
use cutwater_protocol::{Arbiter, BranchNews, ConfirmedWrite, EntryId, Epoch, Offer, log::Throttles};
use cutwater_runtime::{
    Address, AddressBook, Event, Fatal, Instant, Io, Link, NodeId, ReconnectingLink, Service, decode, decode_next,
    encode_into,
};
use cutwater_topology::{Catalog, Layout, NodeKind, Publisher};
use serde::{Deserialize, Serialize};

use self::admission::{Greeted, HeardArbiter, Phase, Standing};
use super::{
    ConfirmedWrites, HostWitnesses, Summons, Witness,
    branches::OwnHistory,
    fence::Fence,
    identity::Identity,
    note::{Coverage, Notepad, Resumption, Voucher},
    roll_call::{Holdings, Loss, Testimony},
    seal::Sealer,
    tenure::{self, Tenures},
};
use crate::{
    admission::{Neighbours, Usage},
    replica::CutsBefore11,
    storage::{SnapshotChunk, small_file::Writer},
};

/// Envelopes are sent together, in frames that end with the envelope that takes them to this size.
const FRAME_BYTES: usize = cutwater_runtime::kib(256);
/// Most are smaller than this, and need not grow.
const USUAL_FRAME_BYTES: usize = 4 << 10;
/// A link is closed if its peer leaves this much unread.
const UNSENT_BYTES: usize = cutwater_runtime::mib(512);
/// A mate gossips at each tick, so one that has sent nothing for this long is not heard.
const UNHEARD_AFTER: Duration = Duration::from_secs(2);

/// From one server to another. Any may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Envelope {
    /// Between two replicas of a log.
    Log(Publisher, PeerMessage),
    /// To the leader of the cut log: a log has just come this far.
    HeadAdvanced(Publisher, Offer),
    Gossip(Gossip),
    /// To be answered at once with `Pong`.
    Ping,
    Pong,
    /// The log servers that the sender knows to have moved. It comes first on a link, and again whenever it changes.
    Moved(AddressBook),
    /// In a frame of its own.
    Standing(Box<Standing>, Option<BranchNews>),
    /// At each check of the sender's disk: what its logs may yet write there.
    Usage(Usage),
    /// The answer to that, from one of the cut log's servers.
    Neighbours(Neighbours),
    /// To mates: the tenures that the sender's disk has.
    Saved(Tenures),
    /// To mates: what rows the sender's replica of a source has.
    Claim(Publisher, crate::replica::Claim),
    /// To the cut log's servers: a write that the sender is about to confirm.
    Confirmed(ConfirmedWrite),
    /// From the cut log's leader to all.
    Throttles(Throttles),
}

/// From one replica of a log to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    /// A message of raft-rs, in its own encoding.
    Raft(Bytes),
    /// From a replica that is recovering, to be answered with `RecoveryState`.
    RecoveryRequest,
    /// The sender's term and last entry.
    RecoveryState {
        term: u64,
        end: EntryId,
    },
    /// At each tick, from a replica without a leader: I could vote, and my disk would save that quickly.
    ReadyToVote,
    /// From the leader: this replica should lead.
    Prefer(u64),
    /// Send a chunk of the snapshot at this index.
    FetchSnapshotChunk {
        index: u64,
        chunk: u64,
    },
    SnapshotChunk {
        index: u64,
        chunk: SnapshotChunk,
    },
    /// At each tick, between the two that stay: my disk has synced since this replica was marked as leaving.
    Synced {
        leaver: u64,
    },
    /// At each tick: I am loading the snapshot at this index, or have yet to get the entries after it.
    KeepSnapshot {
        index: u64,
    },
    /// From the leader: I send no more heartbeats, and my log ends here.
    Sleep(EntryId),
    /// To the leader: send them again.
    Wake,
    /// At each tick: I am in this sealed term, on my disk too, and my log ends here.
    Sealed {
        term: u64,
        end: EntryId,
    },
}

/// What a server tells its peers: at each tick those that share a log with it or hold the cut log, and the others when
/// they need to know whether it leads the cut log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Gossip {
    /// In milliseconds since 1970.
    pub(crate) clock: u64,
    pub(crate) heads: Vec<(Publisher, Offer)>,
    pub(crate) leads_cuts: bool,
    /// From that leader, once it has taken a cut of its own.
    pub(crate) cuts_before_11: Option<CutsBefore11>,
    /// The latest epoch that must end for a repair of its rows.
    pub(crate) outdated_epoch: Option<Epoch>,
    /// The space that is available on its disk.
    pub(crate) available_bytes: u64,
    /// The servers that it finds [slow](super::SlowPeers).
    pub(crate) suspects: Vec<NodeId>,
    /// How many gateways it has lately heard.
    pub(crate) gateways: usize,
    /// Whether it could take over its mates' logs at once.
    pub(crate) could_lead: bool,
}

/// What an event on a link means.
pub(crate) enum PeerEvent {
    Received(Vec<Envelope>),
    Disconnected,
}

pub(crate) struct Peers {
    peers: BTreeMap<NodeId, Peer>,
    me: NodeId,
    own_address: Address,
    fence: Fence,
    identity: Identity,
    /// Those of every log.
    servers: BTreeMap<Publisher, Vec<NodeId>>,
    own_logs: BTreeSet<Publisher>,
    /// The logs that are on their way to other servers.
    moving: BTreeSet<Publisher>,
    phase: Phase,
    /// Whether its mates knew only of its predecessor's tenures when it took its own.
    has_first_tenure: bool,
    sealer: Sealer,
    /// The logs of which its folder has lost entries, until it has caught up.
    damaged: BTreeSet<Publisher>,
    own: OwnHistory,
    holdings: Holdings,
    testimony: Testimony,
    /// The loss in its standing.
    told_loss: Option<Loss>,
    /// Those of its mates.
    tenures: Tenures,
    tenures_file: Writer<Tenures>,
    /// Until it has a tenure, this has its predecessor's note, for as long as it may resume by that.
    notepad: Notepad,
    /// What its own note is to have. Only a server with just two mates has a voucher.
    coverage: Coverage,
    voucher: Option<Voucher>,
    heard_arbiter: Option<HeardArbiter>,
    resumption: Option<Resumption>,
    /// For the servers of other sets.
    arbiter: Arbiter,
    /// For [`Peers::take_resumed`].
    resumed_logs: Option<Coverage>,
    /// Until its roll call is over, if that is to hear the hosts.
    pub(crate) hosts: Option<HostWitnesses>,
    /// If it has the cut log, and is to hear the hosts.
    pub(crate) summons: Option<Summons>,
    pub(crate) confirmed: ConfirmedWrites,
    may_found: bool,
    is_confirmed: bool,
    /// Whether a standing has come that no review has seen.
    is_review_due: bool,
    /// Since the last warnings.
    ticks: u32,
    /// The servers that have a new link since [`Peers::take_admitted`] was last called.
    newly_admitted: Vec<NodeId>,
    /// Likewise for [`Peers::take_shut_out`].
    newly_shut_out: Vec<NodeId>,
    /// The servers that have moved since [`Peers::take_moved`] was last called.
    newly_moved: Vec<NodeId>,
}

struct Peer {
    /// Whether it shares a log with this server.
    is_mate: bool,
    holds_cuts: bool,
    logs: Vec<Publisher>,
    /// If it is for this server to dial.
    dialer: Option<ReconnectingLink>,
    /// The link that is in use.
    admitted: Option<Greeted>,
    /// The newest link that may yet be.
    pending: Option<Greeted>,
    /// Where a hello of another history has lately come from, and when.
    forked: Option<(Address, Instant)>,
    /// When anything last came on the admitted link.
    heard: Instant,
    /// The tenures that it has said on that link to be on its disk.
    saved: Tenures,
    frames: Vec<Vec<u8>>,
}

impl Peers {
    pub(crate) fn new(
        io: &mut dyn Io,
        layout: &Layout,
        me: NodeId,
        identity: Identity,
        has_entries: bool,
        damaged: BTreeSet<Publisher>,
        may_found: bool,
    ) -> Result<Self, Fatal> {
        let tenures = Tenures::recover(&*io.disk());
        let own = OwnHistory::recover(&*io.disk(), me);
        let mut peers = Peers {
            peers: BTreeMap::new(),
            me,
            own_address: layout.node(me).address(),
            fence: Fence::recover(io)?,
            identity: identity.with_entries(has_entries),
            servers: BTreeMap::new(),
            own_logs: BTreeSet::new(),
            moving: BTreeSet::new(),
            phase: Phase::Starting { obstacle: None, since: io.now(), is_undone: false },
            has_first_tenure: false,
            sealer: Sealer::recover(io, has_entries)?,
            damaged,
            own,
            holdings: Holdings::default(),
            testimony: Testimony::default(),
            confirmed: ConfirmedWrites::default(),
            told_loss: None,
            tenures_file: Writer::new(tenure::FILE, tenures.clone()),
            tenures,
            notepad: Notepad::default(),
            coverage: Coverage::default(),
            voucher: None,
            heard_arbiter: None,
            arbiter: Arbiter::new(io),
            resumption: None,
            resumed_logs: None,
            hosts: None,
            summons: None,
            may_found,
            is_confirmed: false,
            is_review_due: false,
            ticks: 0,
            newly_admitted: Vec::new(),
            newly_shut_out: Vec::new(),
            newly_moved: Vec::new(),
        };
        peers.follow(io, layout)?;
        Ok(peers)
    }

    /// Takes note of which log servers there are in a layout, which logs they have, and which have moved.
    pub(crate) fn follow(&mut self, io: &mut dyn Io, layout: &Layout) -> io::Result<()> {
        let (me, set) = (self.me, layout.set_of(self.me));
        self.own_logs = layout.logs_at(me).iter().copied().collect();
        let own = &self.own_logs;
        for (id, mut peer) in self.peers.extract_if(.., |id, _| !layout.nodes.contains_key(id)) {
            let greeted = peer.admitted.iter().chain(&peer.pending).map(|greeted| greeted.link);
            let links = BTreeSet::from_iter(greeted.chain(peer.dialer.as_ref().and_then(ReconnectingLink::link)));
            links.into_iter().for_each(|link| drop(peer.close(io, link)));
            self.newly_shut_out.push(id);
        }
        for (id, _) in layout.iter().filter(|&(id, node)| id != me && matches!(node.kind, NodeKind::Log { .. })) {
            let (logs, is_new) = (layout.logs_at(id), !self.peers.contains_key(&id));
            let is_mate = is_new && (set.contains(&id) || logs.iter().any(|log| own.contains(log)));
            let holds_cuts = logs.contains(&Publisher::Cuts);
            if is_new && (is_mate || holds_cuts || own.contains(&Publisher::Cuts)) {
                let dialer = (me < id).then(|| ReconnectingLink::new(id, Service::Replication));
                let (admitted, pending, forked, saved, frames) = Default::default();
                let peer = Peer {
                    is_mate,
                    holds_cuts,
                    logs: Vec::new(),
                    dialer,
                    admitted,
                    pending,
                    forked,
                    heard: Instant::START,
                    saved,
                    frames,
                };
                self.peers.insert(id, peer);
            }
            self.peers.entry(id).and_modify(|peer| logs.clone_into(&mut peer.logs));
        }
        self.servers.clear();
        for (id, node) in layout.iter() {
            let NodeKind::Log { logs } = &node.kind else { continue };
            logs.iter().for_each(|&log| self.servers.entry(log).or_default().push(id));
        }
        let is_log_server = |&(node, _): &(NodeId, &Address)| matches!(layout.node(node).kind, NodeKind::Log { .. });
        let addresses = layout.addresses();
        self.learn(io, &addresses.iter().filter(is_log_server).map(|(node, address)| (node, address.clone())).collect())
    }

    /// Takes note of which logs are on their way.
    pub(crate) fn follow_moves(&mut self, catalog: &Catalog) {
        self.moving = catalog.logs.moving.iter().flat_map(|it| it.to.keys().copied().map(Publisher::Source)).collect();
    }

    /// The servers of its set, or with which it shares a log.
    pub(crate) fn mate_ids(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.is_mate).map(|(&id, _)| id)
    }

    /// The servers that have a new link, perhaps after a restart. Nothing more comes of any earlier one.
    pub(crate) fn take_admitted(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.newly_admitted)
    }

    /// The servers whose process no longer counts, as another has its seat. Their links are closed, without an event.
    pub(crate) fn take_shut_out(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.newly_shut_out)
    }

    /// The servers that are newly known to have moved. Their old links are closed, without an event.
    pub(crate) fn take_moved(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.newly_moved)
    }

    /// Takes an [`Envelope::Moved`].
    pub(crate) fn on_moved(&mut self, io: &mut dyn Io, moved: &AddressBook) -> io::Result<()> {
        self.learn(io, moved)
    }

    /// The mates that have no link with this server, or are silent on it.
    pub(crate) fn unheard_mates(&self, now: Instant) -> Vec<NodeId> {
        self.mates_silent_for(now, UNHEARD_AFTER)
    }

    /// The same for another length of silence.
    pub(crate) fn mates_silent_for(&self, now: Instant, silence: Duration) -> Vec<NodeId> {
        let is_heard = |peer: &Peer| peer.admitted.is_some() && now < peer.heard + silence;
        self.peers.iter().filter(|(_, peer)| peer.is_mate && !is_heard(peer)).map(|(&id, _)| id).collect()
    }

    /// The log servers that are known to have moved.
    pub(crate) fn moved(&self) -> &AddressBook {
        self.fence.moved()
    }

    fn learn(&mut self, io: &mut dyn Io, addresses: &AddressBook) -> io::Result<()> {
        let news = self.fence.learn(io, addresses)?;
        if !news.is_empty() {
            for (node, peer) in &mut self.peers {
                let latest = self.fence.moved().incarnation(*node);
                let earlier = peer.admitted.iter().chain(&peer.pending).filter(|it| it.address.incarnation < latest);
                for link in Vec::from_iter(earlier.map(|greeted| greeted.link)) {
                    peer.close(io, link);
                }
                peer.send(&Envelope::Moved(self.fence.moved().clone()));
            }
        }
        self.newly_moved.extend(news);
        Ok(())
    }

    /// Takes an event on a link of `Service::Replication`.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<PeerEvent, Fatal> {
        // It has been removed, or is yet to be heard of.
        let Some(peer) = self.peers.get_mut(&link.peer) else {
            io.close(link);
            return Ok(PeerEvent::Received(Vec::new()));
        };
        let Event::Received(frame) = event else { return Ok(peer.on_closed(link)) };
        let is_admitted = peer.link() == Some(link);
        if is_admitted {
            peer.heard = io.now();
        }
        if let Some(greeted) = peer.admitted.iter_mut().chain(&mut peer.pending).find(|it| it.link == link) {
            let mut envelopes = decode_envelopes(&frame)?;
            let Some(Envelope::Standing(standing, news)) = envelopes.pop_if(|it| matches!(it, Envelope::Standing(..)))
            else {
                return Ok(PeerEvent::Received(if is_admitted { envelopes } else { Vec::new() }));
            };
            greeted.on_standing(*standing, news);
        } else {
            let (address, standing): (Address, Standing) = decode(&frame)?;
            if address.incarnation < self.fence.moved().incarnation(link.peer) {
                return Ok(peer.close(io, link));
            }
            let hello = Greeted::new(io.now(), link, address, standing);
            self.on_hello(io, hello);
        }
        self.hear(io, link.peer)?;
        Ok(PeerEvent::Received(Vec::new()))
    }

    /// Queues an envelope, if there is a link.
    pub(crate) fn send(&mut self, to: NodeId, envelope: &Envelope) {
        self.peers.get_mut(&to).into_iter().for_each(|peer| peer.send(envelope));
    }

    /// Sends the cut log's servers a write that is about to be confirmed, ahead of its answer. Those without a link hear of it on the next.
    pub(crate) fn tell_confirmed(&mut self, io: &mut dyn Io, write: ConfirmedWrite) {
        self.hear_confirmed(&Witness::Server(self.me), &write);
        let envelope = Envelope::Confirmed(write);
        self.peers.values_mut().filter(|peer| peer.holds_cuts).for_each(|peer| peer.send(&envelope));
        self.flush(io);
        io.flush();
    }

    /// Queues gossip for the peers that want it at each tick, or for all.
    pub(crate) fn gossip(&mut self, gossip: Gossip, to_all: bool) {
        self.broadcast(&Envelope::Gossip(gossip), to_all);
    }

    /// Queues an envelope for the peers that share a log with this server or hold the cut log, or for all.
    pub(crate) fn broadcast(&mut self, envelope: &Envelope, to_all: bool) {
        for peer in self.peers.values_mut().filter(|peer| to_all || peer.is_mate || peer.holds_cuts) {
            peer.send(envelope);
        }
    }

    /// Sends what is queued, and dials.
    pub(crate) fn flush(&mut self, io: &mut dyn Io) -> Instant {
        let (mut deadline, mut dialed) = (Instant::NEVER, Vec::new());
        for peer in self.peers.values_mut() {
            if let Some(link) = peer.link().filter(|_| !peer.frames.is_empty()) {
                for frame in peer.frames.drain(..) {
                    io.send_bytes(link, &frame);
                }
                if io.unsent(link) > UNSENT_BYTES {
                    peer.close(io, link);
                }
            }
            if let Some(dialer) = &mut peer.dialer {
                dialed.extend(dialer.dial(io));
                deadline = deadline.min(dialer.deadline());
            }
        }
        for link in dialed {
            self.say_hello(io, link);
        }
        deadline
    }
}

impl Peer {
    /// Closes the link of a hello that is of another history.
    fn refuse(&mut self, io: &mut dyn Io, hello: &Greeted) {
        self.forked = Some((hello.address.clone(), io.now()));
        self.close(io, hello.link);
    }

    fn link(&self) -> Option<Link> {
        self.admitted.as_ref().map(|admitted| admitted.link)
    }

    /// Closes the admitted link, if there is one.
    fn shut_out(&mut self, io: &mut dyn Io) {
        if let Some(link) = self.link() {
            self.close(io, link);
        }
    }

    fn send(&mut self, envelope: &Envelope) {
        if self.admitted.is_some() {
            let open = self.frames.pop_if(|frame| frame.len() < FRAME_BYTES);
            let mut frame = open.unwrap_or_else(|| Vec::with_capacity(USUAL_FRAME_BYTES));
            encode_into(&mut frame, envelope);
            self.frames.push(frame);
        }
    }

    fn close(&mut self, io: &mut dyn Io, link: Link) -> PeerEvent {
        io.close(link);
        self.on_closed(link)
    }

    fn on_closed(&mut self, link: Link) -> PeerEvent {
        if let Some(dialer) = &mut self.dialer
            && dialer.link() == Some(link)
        {
            dialer.on_closed();
        }
        self.pending.take_if(|pending| pending.link == link);
        if self.admitted.take_if(|admitted| admitted.link == link).is_none() {
            return PeerEvent::Received(Vec::new());
        }
        PeerEvent::Disconnected
    }
}

fn decode_envelopes(mut frame: &[u8]) -> Result<Vec<Envelope>, Fatal> {
    let mut envelopes = Vec::new();
    while !frame.is_empty() {
        envelopes.push(decode_next(&mut frame)?);
    }
    Ok(envelopes)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cutwater_runtime::{Incarnation, Role, simulated::World};
    use cutwater_topology::Node;

    use super::*;
    use crate::consensus::TICK;

    /// Keeps the envelopes that it receives. Once it has caught up it dials no more, so that the test can.
    struct Server(Peers, Vec<Envelope>);

    impl Role for Server {
        fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
            if !(link.dialed && self.0.has_caught_up())
                && let PeerEvent::Received(envelopes) = self.0.handle(io, link, event)?
            {
                for envelope in envelopes {
                    match envelope {
                        Envelope::Moved(moved) => self.0.on_moved(io, &moved)?,
                        Envelope::Saved(_) => {}
                        other => self.1.push(other),
                    }
                }
            }
            Ok(())
        }

        fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
            let have_recovered = io.now() > Instant::START + Duration::from_secs(1);
            self.0.save(io, have_recovered)?;
            Ok(if self.0.has_caught_up() { Instant::NEVER } else { self.0.flush(io).min(io.now() + TICK) })
        }
    }

    fn three_servers(world: &mut World) -> [NodeId; 3] {
        let servers = [0, 1, 2].map(|me| {
            let node = Node {
                name: String::new(),
                host: String::new(),
                zone: None,
                port: 0,
                incarnation: Default::default(),
                kind: NodeKind::Log { logs: vec![Publisher::Cuts] },
            };
            let layout = Layout { nodes: Layout::number(vec![node; 3]), ..Layout::default() };
            world.add("log", move |io| {
                let identity = Identity::recover(io)?;
                Ok(Server(Peers::new(io, &layout, NodeId(me), identity, true, BTreeSet::new(), true)?, Vec::new()))
            })
        });
        world.run_for(Duration::from_secs(2));
        servers
    }

    fn send(world: &mut World, from: NodeId, link: Link, message: &impl Serialize) {
        world.with(from, |_: &mut Server, io| io.send(link, message));
        world.run_for(Duration::from_secs(1));
    }

    fn greet(world: &mut World, dialer: NodeId, listener: NodeId, hello: &Address) -> Link {
        let link = world.with(dialer, |_: &mut Server, io| io.connect(listener, Service::Replication));
        let standing = world.role::<Server>(dialer).0.hello(listener);
        send(world, dialer, link, &(hello, standing));
        link
    }

    fn after_a_move() -> Address {
        Address { incarnation: Incarnation(1), ..Address::default() }
    }

    #[test]
    fn nothing_is_received_on_an_earlier_link_once_a_later_one_has_said_hello() {
        let world = &mut World::new(1);
        let [dialer, _, listener] = three_servers(world);
        let [earlier, later] = [(); 2].map(|()| greet(world, dialer, listener, &Address::default()));
        send(world, dialer, earlier, &Envelope::Log(Publisher::Cuts, PeerMessage::RecoveryRequest));
        send(world, dialer, later, &Envelope::Log(Publisher::Registry, PeerMessage::RecoveryRequest));
        assert!(matches!(world.role::<Server>(listener).1[..], [Envelope::Log(Publisher::Registry, _)]));
    }

    #[test]
    fn a_server_is_shut_out_once_a_peer_tells_of_its_move() {
        let world = &mut World::new(1);
        let [old, teller, listener] = three_servers(world);
        let [from_old, from_teller] = [old, teller].map(|dialer| greet(world, dialer, listener, &Address::default()));
        send(world, old, from_old, &Envelope::Ping);
        send(world, teller, from_teller, &Envelope::Moved(AddressBook::from_iter([(old, after_a_move())])));
        send(world, old, from_old, &Envelope::Pong);
        assert!(matches!(world.role::<Server>(listener).1[..], [Envelope::Ping]));
    }
}
