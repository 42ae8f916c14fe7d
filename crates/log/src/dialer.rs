//! A link to one node that is opened again whenever it closes, without hammering a node that is down.

use std::time::Duration;

use cutwater_shell::{Io, Link, Moment, NodeId, Service};

/// The least time between two attempts to connect.
const REDIAL: Duration = Duration::from_millis(100);

/// Keeps a link to one node.
pub struct Dialer {
    peer: NodeId,
    service: Service,
    link: Option<Link>,
    next_attempt: Moment,
}

impl Dialer {
    /// A dialer whose first attempt is due at once.
    pub fn new(peer: NodeId, service: Service) -> Self {
        Dialer { peer, service, link: None, next_attempt: Moment::START }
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
        self.next_attempt = io.now() + REDIAL;
        self.link = Some(io.connect(self.peer, self.service));
        self.link
    }

    /// The link has closed.
    pub fn hung_up(&mut self) {
        self.link = None;
    }

    /// When to call [`Dialer::dial`].
    pub fn deadline(&self) -> Moment {
        if self.link.is_some() { Moment::NEVER } else { self.next_attempt }
    }
}
