//! A link to one node that is opened again whenever it closes, without hammering a node that is down.

use std::time::Duration;

use cutwater_shell::{Io, Link, Moment, NodeId, Service};

/// The least time between two attempts to connect.
const REDIAL: Duration = Duration::from_millis(100);

pub(crate) struct Dialer {
    peer: NodeId,
    service: Service,
    link: Option<Link>,
    next_attempt: Moment,
}

impl Dialer {
    pub(crate) fn new(peer: NodeId, service: Service) -> Self {
        Dialer { peer, service, link: None, next_attempt: Moment::START }
    }

    /// The link, unless it is known to have closed.
    pub(crate) fn link(&self) -> Option<Link> {
        self.link
    }

    /// Opens a link if there is none and one is due, and returns it.
    pub(crate) fn dial(&mut self, io: &mut dyn Io) -> Option<Link> {
        if io.now() < self.deadline() {
            return None;
        }
        self.next_attempt = io.now() + REDIAL;
        self.link = Some(io.connect(self.peer, self.service));
        self.link
    }

    /// The link has closed.
    pub(crate) fn hung_up(&mut self) {
        self.link = None;
    }

    /// When to call [`Dialer::dial`].
    pub(crate) fn deadline(&self) -> Moment {
        if self.link.is_some() { Moment::NEVER } else { self.next_attempt }
    }
}
