//! A gateway's health check: which gateways are healthy, and whether this one is slow.
//!
//! Each gateway pings the cut log's three replicas ten times a second, and says whether it is healthy. Each answer
//! lists the gateways that have lately said so. A ping is timed from when it was due, so a gateway that stalls finds
//! that out just as one does whose packets are late. If all three answers are late, the fault is the gateway's.
//! If two stay away, it is on the smaller side of a partition, or the cut log is down.

use std::time::Duration;

use cutwater_protocol::ping::{FRESH, Ping, Pong};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, ReconnectingLink, Service, decode, slowness::Pings};
use cutwater_topology::{Layout, Publisher};

/// The time between two pings.
const INTERVAL: Duration = Duration::from_millis(100);
/// A replica is out of reach once it has not answered for this long, not counting the gateway's own stalls.
const OUT_OF_REACH: Duration = Duration::from_millis(500);

/// Pings the cut log's replicas for one gateway.
pub struct Pinger {
    slack: Duration,
    replicas: Vec<(ReconnectingLink, Pings)>,
    /// For each, the ticks since its last answer.
    silent_ticks: [u32; 3],
    due: Instant,
    /// The latest answer, and when it came.
    latest: Option<(Pong, Instant)>,
}

impl Pinger {
    /// A pinger whose first pings are due at once.
    pub fn new(layout: &Layout) -> Self {
        let replica = |node| (ReconnectingLink::new(node, Service::Ping), Pings::new(layout.slack));
        let replicas = layout.copies(Publisher::Cuts).into_iter().map(replica).collect();
        Pinger { slack: layout.slack, replicas, silent_ticks: [0; 3], due: Instant::START, latest: None }
    }

    /// Takes an event on a link of `Service::Ping`.
    pub fn handle(&mut self, now: Instant, link: Link, event: Event) -> Result<(), Fatal> {
        let Some(at) = self.replicas.iter().position(|(dialer, _)| dialer.link() == Some(link)) else { return Ok(()) };
        let (dialer, pings) = &mut self.replicas[at];
        match event {
            Event::Received(message) => {
                pings.hear_answer(now);
                self.silent_ticks[at] = 0;
                self.latest = Some((decode(&message)?, now));
            }
            Event::Closed => {
                dialer.on_closed();
                *pings = Pings::new(self.slack);
            }
        }
        Ok(())
    }

    /// When to call [`Pinger::tick`].
    pub fn due(&self) -> Instant {
        self.due
    }

    /// Sends the pings that are due.
    pub fn tick(&mut self, io: &mut dyn Io, is_well: bool) {
        let is_calm = self.replicas.iter().any(|(_, pings)| pings.has_had_answer() && pings.is_calm());
        for (dialer, pings) in &mut self.replicas {
            dialer.dial(io);
            pings.set_crowded(!io.slack().is_zero());
            if let Some(link) = dialer.link().filter(|_| pings.tick(self.due, io.now())) {
                io.send(link, &Ping { is_well, is_calm });
            }
        }
        self.silent_ticks = self.silent_ticks.map(|ticks| ticks.saturating_add(1));
        self.due = if io.now() < self.due + INTERVAL { self.due } else { io.now() } + INTERVAL;
    }

    /// The longest round trip since the last call, of the middle one of the replicas. One that has not answered counts as the fastest.
    pub fn take_round_trip(&mut self) -> Duration {
        let mut times = Vec::from_iter(self.replicas.iter_mut().map(|(_, pings)| pings.take_longest()));
        times.sort();
        times[times.len() / 2]
    }

    /// Whether every replica that is up has been answering late for a while, and still is.
    pub fn is_slow(&self) -> bool {
        let mut up = self.replicas.iter().filter(|(_, pings)| pings.has_had_answer()).peekable();
        up.peek().is_some() && up.all(|(_, pings)| pings.is_slow() && pings.is_late())
    }

    /// Whether most of the replicas are out of reach.
    pub fn is_cut_off(&self) -> bool {
        self.silent_ticks.iter().filter(|&&ticks| INTERVAL * ticks > OUT_OF_REACH + self.slack).count() > 1
    }

    /// The latest answer, or an empty one if that is old.
    pub fn latest(&self, now: Instant) -> Pong {
        let fresh = self.latest.as_ref().filter(|(_, came)| now - *came < FRESH + self.slack);
        fresh.map(|(pong, _)| pong.clone()).unwrap_or_default()
    }
}
