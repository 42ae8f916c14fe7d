//! Sends a node's [`Report`] to the cut log, about once a second.
//!
//! Reports go to all three replicas, so that a new leader knows as much as the old one did.

use cutwater_protocol::{
    GapNotice,
    report::{INTERVAL, Notice, Report},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, ReconnectingLink, Service, decode, encode};
use cutwater_topology::{Catalog, Publisher};

/// No report is queued behind this many bytes that a replica has not taken.
const UNSENT_BYTES: usize = cutwater_runtime::kib(16);

/// Sends a node's reports.
pub struct Reporter {
    replicas: Vec<ReconnectingLink>,
    catalog: u64,
    due: Instant,
    has_jitter: bool,
}

impl Reporter {
    /// A reporter whose first report is due at once.
    pub fn new(catalog: &Catalog) -> Self {
        let dialer = |replica| ReconnectingLink::new(replica, Service::Report);
        let replicas = catalog.layout.copies(Publisher::Cuts).into_iter().map(dialer).collect();
        Reporter { replicas, catalog: catalog.version, due: Instant::START, has_jitter: false }
    }

    /// The same, at intervals that vary by a tenth. Hundreds of nodes that report when a cut wakes them would otherwise all do so at once.
    pub fn with_jitter(self) -> Self {
        Reporter { has_jitter: true, ..self }
    }

    /// The node has a later catalog, and says so at once.
    pub fn reconfigure(&mut self, catalog: &Catalog) {
        self.catalog = catalog.version;
        self.expedite();
    }

    /// Takes an event on a link of `Service::Report` that this node dialed. Returns a program's gaps, if it brings those.
    pub fn handle(&mut self, io: &mut dyn Io, link: Link, event: &Event) -> Result<Option<GapNotice>, Fatal> {
        match event {
            Event::Received(message) => match decode(message)? {
                Notice::Gaps(notice) => return Ok(Some(*notice)),
                Notice::Crowded => io.renew_slack(),
            },
            Event::Closed => {
                self.replicas.iter_mut().filter(|it| it.link() == Some(link)).for_each(|it| it.on_closed())
            }
        }
        Ok(None)
    }

    /// Closes its links, so that whatever comes on one from now on follows the next report.
    pub fn reconnect(&mut self, io: &mut dyn Io) {
        for replica in &mut self.replicas {
            replica.link().into_iter().for_each(|link| io.close(link));
            replica.on_closed();
        }
        self.expedite();
    }

    /// Makes the next report due at once.
    pub fn expedite(&mut self) {
        self.due = Instant::START;
    }

    /// Sends a report if one is due, and only then calls `report`. Says when to be polled again.
    pub fn poll(&mut self, io: &mut dyn Io, report: impl FnOnce() -> Report) -> Instant {
        if io.now() >= self.due {
            let percent = if self.has_jitter { 90 + io.random() % 21 } else { 100 };
            self.due = io.now() + INTERVAL * percent as u32 / 100;
            let report = Report {
                incarnation: io.incarnation(),
                catalog: self.catalog,
                build: io.build(),
                cpu_wait: io.cpu_wait(),
                cpu_time: io.cpu_time(),
                slack_lasts: io.slack_lasts(),
                ..report()
            };
            let report = encode(&report);
            for replica in &mut self.replicas {
                replica.dial(io);
                if let Some(link) = replica.link().filter(|&link| io.unsent(link) < UNSENT_BYTES) {
                    io.send_bytes(link, &report);
                }
            }
        }
        self.due
    }
}
