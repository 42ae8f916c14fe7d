//! Carries all the links of [`Service::Stream`] that one process dials to another over one connection, their *trunk*.
//!
//! A reader has a link for each stream that it follows, at each copy, and an evaluator has those for each view. Sockets of their own would
//! cost a file and a handshake each, and a packet for each at every cut. So each such link is a *channel* of a trunk, as in SSH (RFC 4254),
//! and what a turn has for one peer leaves in one write. Roles see only links, and both runtimes run this code.
//!
//! A channel keeps the whole contract of a link. It closes alone, or with its trunk. A trunk closes with its last channel, so a peer
//! that refuses all of them gets a new handshake.
//!
//! No channel holds up another. All that arrives is delivered, and it is the streams' credit that bounds it. Small messages are sent first.
//! Large ones wait in their channel's *backlog* while the trunk is full, and the backlogs take turns.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::{Event, Instant, Link, NodeId, Service, kib};

/// A message of up to this size overtakes the backlogs of other channels.
const SMALL_MESSAGE_BYTES: usize = kib(16);
/// A batch ends before the entry that would take it beyond this size. A backlog sends one batch in its turn.
const BATCH_BYTES: usize = kib(64);
/// Backlogs wait while the trunk has this much that its socket has not taken.
const TRUNK_BYTES: usize = kib(256);
/// Room for any encoded [`Entry`].
const ENTRY_BYTES: usize = 24;

/// The connections below the channels. Each carries messages as a link does.
pub(crate) trait Connections {
    fn send(&mut self, trunk: Link, batch: Vec<u8>);
    fn unsent(&self, trunk: Link) -> usize;
    fn set_quiet(&mut self, trunk: Link, is_quiet: bool);
    fn close(&mut self, trunk: Link);
    /// Writes what is queued on every connection, as far as there is room.
    fn flush(&mut self);
}

/// Whether the links of a service are channels.
pub(crate) fn is_multiplexed(service: Service) -> bool {
    service == Service::Stream
}

/// A trunk's message is a batch of these. A channel's *number* is the serial of its link at the dialer.
#[derive(Serialize, Deserialize)]
enum Entry {
    Open(u64),
    /// So many bytes follow.
    Message(u64, usize),
    Close(u64),
}

/// The channels of one process.
#[derive(Default)]
pub(crate) struct Channels {
    /// By the serial of their link. One stays until the role has closed it, or has been told that it is closed.
    channels: HashMap<u64, Channel>,
    last_serial: u64,
    trunks: HashMap<Link, Trunk>,
    /// The trunk that a new channel to each peer joins.
    dialed: HashMap<NodeId, Link>,
    /// The trunks that have something to send, and those that are to be closed.
    sending: BTreeSet<Link>,
    ended: Vec<Link>,
    events: VecDeque<(Link, Event)>,
}

struct Channel {
    trunk: Link,
    number: u64,
    is_quiet: bool,
    backlog: Batches,
}

#[derive(Default)]
struct Trunk {
    /// By the number of their channel.
    links: HashMap<u64, Link>,
    /// What is sent ahead of the backlogs.
    small: Batches,
    /// The serials of the channels that have a backlog, in the order of their turns.
    backlogged: VecDeque<u64>,
    /// Whether anything that is queued must wake the peer.
    is_loud: bool,
    /// When a large message last came on any of its channels.
    last_turn: Option<Instant>,
}

#[derive(Default)]
struct Batches(VecDeque<Vec<u8>>);

impl Channels {
    /// Opens a channel, and dials its trunk if there is none.
    pub(crate) fn connect(&mut self, peer: NodeId, dial: impl FnOnce() -> Link) -> Link {
        let trunk = *self.dialed.entry(peer).or_insert_with(dial);
        let link = self.add(trunk, self.last_serial + 1);
        self.announce(trunk, &Entry::Open(link.serial));
        link
    }

    /// The peer has moved, so no further channel joins the present trunk.
    pub(crate) fn on_moved(&mut self, peer: NodeId) {
        self.dialed.remove(&peer);
    }

    /// The connection that carries a link, unless that is a channel which has closed.
    pub(crate) fn connection(&self, link: Link) -> Option<Link> {
        if is_multiplexed(link.service) { Some(self.channels.get(&link.serial)?.trunk) } else { Some(link) }
    }

    pub(crate) fn send(&mut self, link: Link, message: &[u8]) {
        let Some(channel) = self.channels.get_mut(&link.serial) else { return };
        let Some(trunk) = self.trunks.get_mut(&channel.trunk) else { return };
        if trunk.is_idle() {
            self.sending.insert(channel.trunk);
        }
        trunk.is_loud |= !channel.is_quiet;
        let entry = Entry::Message(channel.number, message.len());
        if channel.backlog.0.is_empty() {
            if message.len() <= SMALL_MESSAGE_BYTES {
                return trunk.small.push(&entry, message);
            }
            trunk.backlogged.push_back(link.serial);
        }
        channel.backlog.push(&entry, message);
    }

    /// How many bytes wait in a link's backlog, or ahead of that for a flush.
    pub(crate) fn unsent(&self, link: Link) -> usize {
        let Some(channel) = self.channels.get(&link.serial).filter(|_| is_multiplexed(link.service)) else { return 0 };
        channel.backlog.bytes() + self.trunks.get(&channel.trunk).map_or(0, |trunk| trunk.small.bytes())
    }

    /// When one of the peer's backlogs last had its turn on a link's trunk.
    pub(crate) fn last_turn(&self, link: Link) -> Option<Instant> {
        self.trunks.get(&self.connection(link)?)?.last_turn
    }

    pub(crate) fn set_quiet(&mut self, link: Link, is_quiet: bool) {
        self.channels.get_mut(&link.serial).into_iter().for_each(|channel| channel.is_quiet = is_quiet);
    }

    pub(crate) fn close(&mut self, link: Link) {
        let Some(Channel { trunk, number, .. }) = self.remove(link) else { return };
        if !self.end_if_empty(trunk) {
            self.announce(trunk, &Entry::Close(number));
        }
    }

    /// Forgets every channel, as all connections have been closed.
    pub(crate) fn clear(&mut self) {
        *self = Channels { last_serial: self.last_serial, ..Channels::default() };
    }

    /// Writes what is queued. A backlog is left only behind a trunk that is full, and so is to be flushed again once it has room.
    pub(crate) fn flush(&mut self, connections: &mut impl Connections) {
        self.ended.drain(..).for_each(|trunk| connections.close(trunk));
        loop {
            self.sending.retain(|link| {
                let Some(trunk) = self.trunks.get_mut(link) else { return false };
                trunk.send(*link, &mut self.channels, connections);
                !trunk.is_idle()
            });
            connections.flush();
            if self.sending.iter().all(|&trunk| connections.unsent(trunk) >= TRUNK_BYTES) {
                return;
            }
        }
    }

    /// The next event for the role, given the source of the connections' events.
    pub(crate) fn next_event(
        &mut self,
        now: Instant,
        mut next: impl FnMut() -> Option<(Link, Event)>,
    ) -> Option<(Link, Event)> {
        loop {
            let Some((link, event)) = self.events.pop_front() else {
                match next()? {
                    (trunk, event) if is_multiplexed(trunk.service) => self.handle(now, trunk, event),
                    other => return Some(other),
                }
                continue;
            };
            if !self.channels.contains_key(&link.serial) {
                continue;
            }
            // A dialer that has closed a channel keeps the trunk only if it has opened another, which may still be on its way.
            if matches!(event, Event::Closed)
                && let Some(channel) = self.remove(link)
                && link.dialed
            {
                self.end_if_empty(channel.trunk);
            }
            return Some((link, event));
        }
    }

    fn handle(&mut self, now: Instant, trunk: Link, event: Event) {
        let is_open = match event {
            _ if self.ended.contains(&trunk) => return,
            Event::Received(batch) => self
                .receive(now, trunk, &batch)
                .inspect_err(|error| tracing::warn!(?trunk, %error, "a link is closed for what came on it"))
                .is_ok(),
            Event::Closed => false,
        };
        if !is_open {
            let mut links = Vec::from_iter(self.end(trunk).links.into_values());
            links.sort_unstable();
            self.events.extend(links.into_iter().map(|link| (link, Event::Closed)));
        }
    }

    fn receive(&mut self, now: Instant, trunk: Link, batch: &Bytes) -> postcard::Result<()> {
        let mut rest = &batch[..];
        while !rest.is_empty() {
            let (entry, after) = postcard::take_from_bytes(rest)?;
            rest = after;
            let (number, event) = match entry {
                Entry::Open(number) => {
                    self.add(trunk, number);
                    continue;
                }
                Entry::Message(number, length) => {
                    let message = rest.split_off(..length).ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
                    if length > SMALL_MESSAGE_BYTES {
                        self.trunks.entry(trunk).and_modify(|trunk| trunk.last_turn = Some(now));
                    }
                    (number, Event::Received(batch.slice_ref(message)))
                }
                Entry::Close(number) => (number, Event::Closed),
            };
            // This end may have closed the channel meanwhile.
            let link = self.trunks.get(&trunk).and_then(|trunk| trunk.links.get(&number));
            self.events.extend(link.map(|&link| (link, event)));
        }
        Ok(())
    }

    fn add(&mut self, trunk: Link, number: u64) -> Link {
        self.last_serial += 1;
        let link = Link { serial: self.last_serial, ..trunk };
        self.channels.insert(link.serial, Channel { trunk, number, is_quiet: false, backlog: Batches::default() });
        self.trunks.entry(trunk).or_default().links.insert(number, link);
        link
    }

    /// Forgets a channel, and returns it if its trunk is still open.
    fn remove(&mut self, link: Link) -> Option<Channel> {
        let channel = self.channels.remove(&link.serial)?;
        self.trunks.get_mut(&channel.trunk)?.links.remove(&channel.number);
        Some(channel)
    }

    fn announce(&mut self, link: Link, entry: &Entry) {
        let trunk = self.trunks.get_mut(&link).expect("a trunk that is open");
        trunk.small.push(entry, &[]);
        trunk.is_loud = true;
        self.sending.insert(link);
    }

    fn end_if_empty(&mut self, trunk: Link) -> bool {
        let is_empty = self.trunks[&trunk].links.is_empty();
        if is_empty {
            self.end(trunk);
        }
        is_empty
    }

    fn end(&mut self, trunk: Link) -> Trunk {
        if self.dialed.get(&trunk.peer) == Some(&trunk) {
            self.dialed.remove(&trunk.peer);
        }
        self.ended.push(trunk);
        self.trunks.remove(&trunk).unwrap_or_default()
    }
}

impl Trunk {
    fn is_idle(&self) -> bool {
        self.small.0.is_empty() && self.backlogged.is_empty()
    }

    /// Hands its connection the small messages, and as much of the backlogs as there is room for.
    fn send(&mut self, link: Link, channels: &mut HashMap<u64, Channel>, connections: &mut impl Connections) {
        // What an earlier flush has left may have to wake the peer too.
        connections.set_quiet(link, !self.is_loud && connections.unsent(link) == 0);
        self.small.0.drain(..).for_each(|batch| connections.send(link, batch));
        while let Some(serial) = self.backlogged.pop_front_if(|_| connections.unsent(link) < TRUNK_BYTES) {
            let Some(Channel { backlog, .. }) = channels.get_mut(&serial) else { continue };
            connections.send(link, backlog.0.pop_front().expect("a channel that has a backlog"));
            self.backlogged.extend((!backlog.0.is_empty()).then_some(serial));
        }
        self.is_loud &= !self.is_idle();
    }
}

impl Batches {
    fn push(&mut self, entry: &Entry, message: &[u8]) {
        let mut buffer = [0; ENTRY_BYTES];
        let entry = postcard::to_slice(entry, &mut buffer).expect("room for any entry");
        let length = entry.len() + message.len();
        if self.0.back().is_none_or(|batch| batch.len() + length > BATCH_BYTES) {
            // A small message, such as the progress that ends a cut, often follows.
            self.0.push_back(Vec::with_capacity(length + 2 * ENTRY_BYTES));
        }
        let batch = self.0.back_mut().expect("a batch with room");
        batch.extend_from_slice(entry);
        batch.extend_from_slice(message);
    }

    fn bytes(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }
}

#[cfg(test)]
mod tests;
