//! A link to one node that is opened again whenever it closes, without hammering a node that is down.

use std::time::Duration;

use crate::{Instant, Io, Link, NodeId, Service};

/// The least time between two attempts to connect.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

/// Keeps a link to one node.
pub struct ReconnectingLink {
    peer: NodeId,
    service: Service,
    link: Option<Link>,
    next_attempt: Instant,
}

impl ReconnectingLink {
    /// One whose first attempt is due at once.
    pub fn new(peer: NodeId, service: Service) -> Self {
        ReconnectingLink { peer, service, link: None, next_attempt: Instant::START }
    }

    /// The node that it dials.
    pub fn peer(&self) -> NodeId {
        self.peer
    }

    /// The link, unless it is known to have closed.
    pub fn link(&self) -> Option<Link> {
        self.link
    }

    /// Opens a link if there is none and one is due, and returns it.
    pub fn dial(&mut self, io: &mut dyn Io) -> Option<Link> {
        if io.now() < self.deadline() {
            return None;
        }
        self.next_attempt = io.now() + RECONNECT_INTERVAL;
        self.link = Some(io.connect(self.peer, self.service));
        self.link
    }

    /// The link has closed.
    pub fn on_closed(&mut self) {
        self.link = None;
    }

    /// When to call [`ReconnectingLink::dial`].
    pub fn deadline(&self) -> Instant {
        if self.link.is_some() { Instant::NEVER } else { self.next_attempt }
    }
}
