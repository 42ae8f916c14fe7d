//! Which gateways are healthy, by their latest pings. Each ping is answered with that list.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::ping::{FRESH, Ping, Pong};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, decode};
use cutwater_topology::Layout;

/// The gateways that have lately said that they are healthy.
pub(crate) struct GatewayList {
    fresh: Duration,
    /// Each one's latest ping, and when it came.
    pings: BTreeMap<NodeId, (Ping, Instant)>,
}

impl GatewayList {
    pub(crate) fn new(layout: &Layout) -> Self {
        GatewayList { fresh: FRESH + layout.slack, pings: BTreeMap::new() }
    }

    /// Takes an event on a link of `Service::Ping`.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let Event::Received(message) = event else {
            self.pings.remove(&link.peer);
            return Ok(());
        };
        let now = io.now();
        self.pings.insert(link.peer, (decode(&message)?, now));
        self.pings.retain(|_, (ping, came)| ping.is_well && now - *came < self.fresh);
        let calm = self.pings.values().filter(|(ping, _)| ping.is_calm).count();
        io.send(link, &Pong { well: self.pings.keys().copied().collect(), calm });
        Ok(())
    }
}
