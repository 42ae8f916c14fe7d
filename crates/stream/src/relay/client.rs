//! A node's links to relays: one to each that it reads through, or that one of its readers does.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::Cut;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Service, decode_positional};
use cutwater_topology::Publisher;

use super::{Inputs, Notice, Report, SubscriptionId, Update, Watermark, Watermarks};
use crate::{Inlet, Outlet};

/// The least time between two attempts to reach a relay. Hundreds of nodes make them, and none needs to succeed.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);
/// The link to a relay is closed once the node has had no use for it for this long, or the relay has left this much unread.
const UNUSED_TIMEOUT: Duration = Duration::from_secs(5);
const UNSENT_BYTES: usize = cutwater_runtime::kib(64);

/// Connects a node's inlets and its outlet to relays.
#[derive(Default)]
pub struct RelayClient {
    relays: BTreeMap<NodeId, RelayLink>,
    linger: Duration,
    /// The relay through which all the node's inputs come, if there is one.
    only_relay: Option<NodeId>,
}

#[derive(Default)]
struct RelayLink {
    link: Option<Link>,
    dialed: Option<Instant>,
    used: Option<Instant>,
    /// Up to which cut the relay has answered for this node. `None` until it has been heard on this link.
    answered: Option<Cut>,
    /// The subscriptions that the node reads through it, and those that it knows of.
    inputs: Vec<SubscriptionId>,
    registered: Vec<SubscriptionId>,
    /// As in the last update.
    idle_after: Option<Cut>,
    /// Whether the node sleeps by its last notice.
    sleeps: bool,
    /// What it has yet to be told, and whether any of that is more than an `upper`.
    outputs: Watermarks,
    has_sent_directly: bool,
}

/// What a relay has said, for [`Inlet::on_relay_event`].
pub struct RelayEvent {
    relay: NodeId,
    /// `None` if its link has closed.
    inputs: Option<Watermarks>,
    sleeps: bool,
}

impl RelayEvent {
    /// Whether the reader sleeps from now on, if this is of the given relay.
    pub(super) fn sleep_by(&self, relay: NodeId) -> Option<bool> {
        (relay == self.relay).then_some(self.sleeps)
    }

    /// The watermark of a subscription, if that has changed.
    pub(super) fn news_of(&self, relay: NodeId, id: SubscriptionId) -> Option<Option<Watermark>> {
        match &self.inputs {
            _ if relay != self.relay => None,
            None => Some(None),
            Some(inputs) => inputs.binary_search_by_key(&id, |&(id, _)| id).ok().map(|index| inputs[index].1),
        }
    }
}

impl RelayClient {
    /// For a node that reads through relays. News of some of its inputs may `linger` there, until the others have some too.
    pub fn new(linger: Duration) -> RelayClient {
        RelayClient { linger, ..RelayClient::default() }
    }

    /// Takes an event on a link of `Service::Relay`.
    pub fn handle(&mut self, link: Link, event: Event) -> Result<RelayEvent, Fatal> {
        let relay = self.relays.get_mut(&link.peer).expect("a relay that has been dialed");
        let Event::Received(message) = event else {
            relay.on_closed();
            return Ok(RelayEvent { relay: link.peer, inputs: None, sleeps: false });
        };
        let Notice { inputs, answered, may_sleep } = decode_positional(&message)?;
        (relay.answered, relay.sleeps) = (Some(answered), may_sleep && relay.idle_after.is_some());
        Ok(RelayEvent { relay: link.peer, inputs: Some(inputs), sleeps: relay.sleeps })
    }

    /// Names all the inlets that are to read through relays, and the relay for each publisher. It takes effect at the next poll.
    pub fn route<'a>(
        &mut self,
        io: &mut dyn Io,
        inlets: impl IntoIterator<Item = &'a mut Inlet>,
        relay_of: impl Fn(Publisher) -> Option<NodeId>,
    ) {
        self.relays.values_mut().for_each(|relay| relay.inputs.clear());
        let mut count = 0;
        for follower in inlets.into_iter().flat_map(Inlet::followers_mut) {
            count += 1;
            let Some((link, node)) = follower.subscription().zip(relay_of(follower.publisher())) else {
                follower.route.set_muted(io, false);
                continue;
            };
            self.relays.entry(node).or_default().inputs.push(follower.route.through(io, link, node));
        }
        self.only_relay = self.relays.iter().find(|(_, relay)| relay.inputs.len() == count).map(|(&node, _)| node);
    }

    /// Tells the relays what has changed, of the inlets and of an outlet that has just served its readers.
    ///
    /// `idle_after` is the last cut of the outlet's stream, if from there that changes only when the inlets' rows do.
    pub fn poll(&mut self, io: &mut dyn Io, mut outlet: Option<&mut Outlet>, idle_after: Option<Cut>) {
        for Report { relay, news, is_bare } in outlet.iter_mut().flat_map(|outlet| outlet.take_reports()) {
            let relay = self.relays.entry(relay).or_default();
            relay.outputs.push(news);
            relay.has_sent_directly |= !is_bare;
        }
        // A reader that gets its progress otherwise needs this node to run at every cut.
        let proxy = self.only_relay.filter(|&relay| outlet.is_some_and(|outlet| outlet.is_muted_for(relay)));
        for (&node, relay) in &mut self.relays {
            relay.send(io, node, self.linger, idle_after.filter(|_| proxy == Some(node)));
        }
    }

    /// Wakes an inlet that sleeps, if the last poll has found that its node must run at every cut again. It is then to be polled at once.
    pub fn wake(&mut self, inlet: &mut Inlet) -> bool {
        let is_over = |relay: &mut RelayLink| relay.idle_after.is_none() && std::mem::take(&mut relay.sleeps);
        let wakes = self.relays.values_mut().any(is_over);
        if wakes {
            inlet.followers_mut().iter_mut().for_each(|follower| follower.route.wake());
        }
        wakes
    }

    pub(crate) fn link(&self, relay: NodeId) -> Option<Link> {
        self.relays.get(&relay)?.link
    }
}

impl RelayLink {
    fn send(&mut self, io: &mut dyn Io, node: NodeId, linger: Duration, idle_after: Option<Cut>) {
        let (outputs, has_sent_directly) =
            (std::mem::take(&mut self.outputs), std::mem::take(&mut self.has_sent_directly));
        if !outputs.is_empty() || !self.inputs.is_empty() {
            self.used = Some(io.now());
            self.dial(io, node);
        }
        // Every watermark moves with the next cut, and is reported then.
        let Some((link, answered)) = self.link.zip(self.answered) else { return };
        if io.unsent(link) >= UNSENT_BYTES || self.used.is_none_or(|used| io.now() - used >= UNUSED_TIMEOUT) {
            io.close(link);
            return self.on_closed();
        }
        let is_known = match idle_after {
            Some(written) => self.idle_after.is_some_and(|known| written <= known.max(answered)) && !has_sent_directly,
            None => self.idle_after.is_none() && outputs.is_empty(),
        };
        let inputs = (self.inputs != self.registered).then(|| Inputs { ids: self.inputs.clone(), linger });
        if is_known && inputs.is_none() {
            return;
        }
        if inputs.is_some() {
            self.registered.clone_from(&self.inputs);
        }
        self.idle_after = idle_after;
        io.send_positional(link, &Update { inputs, outputs, idle_after });
    }

    fn dial(&mut self, io: &mut dyn Io, node: NodeId) {
        if self.link.is_none() && self.dialed.is_none_or(|dialed| io.now() - dialed >= RECONNECT_INTERVAL) {
            let link = io.connect(node, Service::Relay);
            io.send_positional(link, &Update::default());
            (self.link, self.dialed) = (Some(link), Some(io.now()));
        }
    }

    fn on_closed(&mut self) {
        let inputs = std::mem::take(&mut self.inputs);
        *self = RelayLink { dialed: self.dialed, sleeps: self.sleeps, inputs, ..RelayLink::default() };
    }
}
