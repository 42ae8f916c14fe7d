//! Simulated links: each direction is a queue whose messages arrive in order, each queue with its own delays.
//!
//! The two ends learn of a link's death apart, and what was under way may still arrive after its sender has given up.
//! A partition holds messages back, and breaks the link if it lasts.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use fastrand::Rng;

use super::{
    machine::identity,
    scheduler::{Action, Scheduler},
};
use crate::{Event, Link, NodeId, Service};

/// How long it takes to give up on a machine that does not answer.
pub(super) const TIMEOUT: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(10);
/// How long it takes to send again what a partition held back.
const RETRANSMISSION: Range<Duration> = Duration::ZERO..Duration::from_millis(600);

/// The dialing end is even, and the other end is the next number. It is also the serial of the end's [`Link`].
pub(super) type EndId = usize;

#[derive(Default)]
pub(super) struct Links {
    /// A link is forgotten once both of its ends are closed.
    ends: BTreeMap<EndId, End>,
    next: EndId,
    /// How many links a machine has dialed to another for a service.
    dialed: BTreeMap<[u64; 3], u64>,
    /// The pairs of which the second does not hear the first.
    blocked: BTreeSet<(NodeId, NodeId)>,
}

struct End {
    /// Its machine, and that of the other end.
    node: NodeId,
    peer: NodeId,
    link: Link,
    state: State,
    /// Decides what happens to the messages that this end sends, and when it notices a break.
    rng: Rng,
    /// What is on its way to this end, and when it is due.
    in_flight: VecDeque<(Duration, Event)>,
    in_flight_bytes: usize,
    is_arrival_scheduled: bool,
    /// Whether nothing more can be sent to this end.
    severed: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// Nothing has reached it yet, so it belongs to no process of its node.
    Unseen,
    Open,
    Closed,
}

impl Links {
    pub(super) fn connect(&mut self, scheduler: &mut Scheduler, from: NodeId, to: NodeId, service: Service) -> Link {
        let id = self.next;
        self.next += 2;
        let route = [from.0 as u64, to.0 as u64, service as u64];
        let count = self.dialed.entry(route).or_default();
        *count += 1;
        let mut rng = scheduler.generator(&[route[0], route[1], route[2], *count]);
        for (id, node, peer, state) in [(id, from, to, State::Open), (id + 1, to, from, State::Unseen)] {
            let link = Link { serial: id as u64, peer: identity(peer).0, service, dialed: state == State::Open };
            let in_flight = VecDeque::new();
            let end = End {
                node,
                peer,
                link,
                state,
                rng: rng.fork(),
                in_flight,
                in_flight_bytes: 0,
                is_arrival_scheduled: false,
                severed: false,
            };
            self.ends.insert(id, end);
        }
        // Even a link on which nothing is sent finds out whether its peer is there.
        let due = scheduler.after(&mut rng, |latencies| &latencies.message);
        self.schedule_arrival(scheduler, id + 1, due);
        if self.partitioned(id) {
            scheduler.schedule_within(&mut rng, TIMEOUT, Action::Timeout(id));
        }
        self.ends[&id].link
    }

    pub(super) fn is_open(&self, link: Link) -> bool {
        self.ends.get(&(link.serial as EndId)).is_some_and(|end| end.state == State::Open)
    }

    /// The generator of an end whose link is not yet forgotten.
    pub(super) fn rng(&mut self, id: EndId) -> &mut Rng {
        &mut self.ends.get_mut(&id).expect("an end of a link").rng
    }

    pub(super) fn is_unseen(&self, id: EndId) -> bool {
        self.ends.get(&id).is_some_and(|end| end.state == State::Unseen)
    }

    /// Puts an event on its way from one end to the other.
    pub(super) fn send(&mut self, scheduler: &mut Scheduler, from: EndId, due: Duration, event: Event) {
        let Some(end) = self.ends.get_mut(&(from ^ 1)).filter(|end| !end.severed) else { return };
        end.in_flight_bytes += size(&event);
        end.in_flight.push_back((due, event));
        self.schedule_arrival(scheduler, from ^ 1, due);
    }

    /// How many bytes are on their way from an end.
    pub(super) fn bytes_in_flight(&self, from: EndId) -> usize {
        self.ends.get(&(from ^ 1)).map_or(0, |end| end.in_flight_bytes)
    }

    /// Closes an end. The other hears of it after what was under way, or some of that.
    pub(super) fn close(&mut self, scheduler: &mut Scheduler, id: EndId) {
        if self.ends.get(&id).is_some_and(|end| end.state != State::Closed) {
            if self.rng(id).bool() {
                self.lose_suffix(id ^ 1);
            }
            let due = scheduler.after(self.rng(id), |latencies| &latencies.message);
            self.send(scheduler, id, due, Event::Closed);
            self.abandon(id);
        }
    }

    /// Closes an end without telling the other.
    pub(super) fn abandon(&mut self, id: EndId) {
        let Some(end) = self.ends.get_mut(&id) else { return };
        end.state = State::Closed;
        end.severed = true;
        end.in_flight_bytes = 0;
        end.in_flight.clear();
        if self.ends[&(id ^ 1)].state == State::Closed {
            self.ends.remove(&id);
            self.ends.remove(&(id ^ 1));
        }
    }

    /// Breaks a link. Each end gets some of what was under way, and notices after a while of its own.
    pub(super) fn sever(&mut self, scheduler: &mut Scheduler, id: EndId, noticed: Range<Duration>) {
        for id in [id, id ^ 1] {
            self.lose_suffix(id);
            if let Some(end) = self.ends.get_mut(&id) {
                end.severed = true;
                scheduler.schedule_within(&mut end.rng, noticed.clone(), Action::Reset(id));
            }
        }
    }

    /// The node at an end.
    pub(super) fn node(&self, id: EndId) -> Option<NodeId> {
        self.ends.get(&id).map(|end| end.node)
    }

    /// The ends that a node has open.
    pub(super) fn open_at(&self, node: NodeId) -> Vec<EndId> {
        self.ends.iter().filter(|(_, end)| end.node == node && end.state == State::Open).map(|(&id, _)| id).collect()
    }

    /// Moves what is due at an end to the inbox of its node, or refuses the link if the node is down and so has none.
    pub(super) fn arrive(&mut self, scheduler: &mut Scheduler, id: EndId, inbox: Option<&mut VecDeque<(Link, Event)>>) {
        let Some(end) = self.ends.get_mut(&id) else { return };
        end.is_arrival_scheduled = false;
        if self.blocked.contains(&(end.peer, end.node)) {
            return;
        }
        let Some(inbox) = inbox else { return self.close(scheduler, id) };
        while let Some((_, event)) = end.in_flight.pop_front_if(|(due, _)| *due <= scheduler.now) {
            if matches!((&event, end.state), (Event::Closed, State::Unseen)) {
                return self.abandon(id);
            }
            end.in_flight_bytes -= size(&event);
            end.state = State::Open;
            inbox.push_back((end.link, event));
        }
        if let Some(&(due, _)) = end.in_flight.front() {
            self.schedule_arrival(scheduler, id, due);
        }
    }

    /// An end gives up on its link. Returns the link if a role is to be told.
    pub(super) fn reset(&mut self, id: EndId) -> Option<Link> {
        let end = self.ends.get_mut(&id)?;
        if end.state != State::Open {
            self.abandon(id);
            return None;
        }
        end.in_flight.clear();
        end.in_flight_bytes = 0;
        Some(end.link)
    }

    pub(super) fn block(&mut self, scheduler: &mut Scheduler, from: NodeId, to: NodeId) {
        if from != to && self.blocked.insert((from, to)) {
            for (&id, end) in self.ends.iter_mut().filter(|(_, end)| (end.peer, end.node) == (from, to)) {
                scheduler.schedule_within(&mut end.rng, TIMEOUT, Action::Timeout(id));
            }
        }
    }

    pub(super) fn unblock_all(&mut self, scheduler: &mut Scheduler) {
        let blocked = std::mem::take(&mut self.blocked);
        for (&id, end) in self.ends.iter_mut().filter(|(_, end)| blocked.contains(&(end.peer, end.node))) {
            if !std::mem::replace(&mut end.is_arrival_scheduled, true) {
                scheduler.schedule_within(&mut end.rng, RETRANSMISSION, Action::Arrival(id));
            }
        }
    }

    /// Whether either direction of a link is blocked.
    pub(super) fn partitioned(&self, id: EndId) -> bool {
        let blocked = |end: &End| self.blocked.contains(&(end.peer, end.node));
        [id, id ^ 1].iter().any(|id| self.ends.get(id).is_some_and(blocked))
    }

    fn lose_suffix(&mut self, to: EndId) {
        let Some(end) = self.ends.get_mut(&to) else { return };
        end.in_flight.truncate(end.rng.usize(..=end.in_flight.len()));
        end.in_flight_bytes = end.in_flight.iter().map(|(_, event)| size(event)).sum();
    }

    fn schedule_arrival(&mut self, scheduler: &mut Scheduler, id: EndId, due: Duration) {
        if self.ends.get_mut(&id).is_some_and(|end| !std::mem::replace(&mut end.is_arrival_scheduled, true)) {
            scheduler.schedule(due, Action::Arrival(id));
        }
    }
}

pub(super) fn size(event: &Event) -> usize {
    match event {
        Event::Received(message) => message.len(),
        Event::Closed => 0,
    }
}
