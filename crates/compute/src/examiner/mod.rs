//! The examiner: a role that is idle until somebody wants to look inside the network.
//!
//! While idle it follows only the progress of the cut log, several cuts at a time.

use std::sync::Arc;

use cutwater_log_client::Reporter;
use cutwater_protocol::{
    Cut,
    report::{Progress, Report},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, Service};
use cutwater_stream::{Inlet, Input};
use cutwater_topology::{Layout, Network, Publisher};

/// The role of an examiner.
pub struct Examiner {
    cuts: Inlet,
    latest: Option<Cut>,
    reporter: Reporter,
}

impl Examiner {
    /// The node `me`.
    pub fn new(_network: Arc<Network>, layout: Arc<Layout>, me: NodeId) -> Self {
        let cuts = Inlet::new(Input::partitions(&layout, me, Publisher::Cuts, &[]));
        Examiner { cuts, latest: None, reporter: Reporter::new(&layout) }
    }
}

impl Role for Examiner {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match (link.service, link.dialed) {
            (Service::Stream, true) => self.cuts.handle(io, link, event)?,
            (Service::Report, true) => self.reporter.handle(link, &event),
            _ => io.close(link),
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        while let Some(delta) = self.cuts.release() {
            self.latest = Some(delta.cut);
        }
        let progress = self.cuts.epoch().zip(self.latest).map(|(epoch, cut)| Progress { epoch, cut, needs: cut });
        let report = || Report { progress, waiting_for: Some(Publisher::Cuts), ..Report::default() };
        Ok(self.reporter.poll(io, report).min(self.cuts.poll(io)))
    }
}
